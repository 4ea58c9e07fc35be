#include "coordinator/downloads/frame_reader.h"

#include <fmt/core.h>

#include "base/check.h"
#include "coordinator/downloads/page_position.h"
#include "coordinator/downloads/stem_error.h"
#include "store/client/stem_ranges.h"

namespace cuckoo::coordinator {
namespace {

/// Concatenated messages merge, so one reused frame serializes them all without an allocation.
void append_frames(MemberId member_id, const pb::StemPage& stem_page,
                   std::optional<Stamp> end_stamp, std::string& page_bytes) {
  api::FramePage page;
  api::Frame& view = *page.add_frames();
  view.set_member_id(member_id);
  page_bytes.reserve(page_bytes.size() + stem_page.payloads().size() * 9 / 8);
  for (const store::StemFrame& frame : store::list_stem_frames(stem_page)) {
    if (end_stamp && frame.stamp >= *end_stamp) break;
    view.set_segment(frame.stamp.segment);
    view.set_frame_index(frame.stamp.frame_index);
    view.mutable_payload()->assign(frame.payload);
    page.AppendToString(&page_bytes);
  }
}

}  // namespace

Result<api::FramePage> parse_frame_page(const Result<std::string>& bytes) {
  if (!bytes) return bytes.error();
  api::FramePage page;
  CUCKOO_CHECK(page.ParseFromString(*bytes));
  return page;
}

FrameReader::FrameReader(store::StoreClient& store, TakeReader& take_reader)
    : store_(store), take_reader_(take_reader) {}

Future<Result<std::string>> FrameReader::list_frames(TakeId take_id, uint32_t revision,
                                                     std::string page_token) {
  const auto position = parse_page_token<3>(page_token);
  if (!position) co_return position.error();
  const auto& numbers = position->numbers;
  if (!page_token.empty()) {
    const auto token_revision =
        position->suffix.empty() ? 1 : api::parse_number<uint32_t>(position->suffix);
    if (revision == store::kNewestRevision) revision = token_revision.value_or(0);
    if (revision == 0 || revision != token_revision) co_return make_page_token_error();
  }
  auto pending_take = page_token.empty() ? take_reader_.get_finished_take(take_id, revision)
                                         : take_reader_.reread_finished_take(take_id, revision);
  const Result<api::Take> take = co_await pending_take;
  if (!take) co_return take.error();
  revision = take->revision();
  const std::string suffix = revision == 1 ? "" : std::to_string(revision);
  const auto stem = std::ranges::lower_bound(take->stems(), numbers[0], {}, &api::Stem::member_id);
  api::FramePage page;
  if (stem == take->stems().end()) co_return page.SerializeAsString();
  const MemberId member_id = stem->member_id();
  const Stamp first_stamp = member_id == numbers[0] ? Stamp{numbers[1], numbers[2]} : Stamp{};
  Result<pb::StemPage> stem_page = co_await store_.read_stem(take_id, member_id, first_stamp,
                                                             store::kMaxFramesPerPage, revision);
  if (!stem_page) co_return convert_stem_error(stem_page.error());
  if (stem_page->has_more()) {
    const Stamp next = store::get_next_stamp(*stem_page);
    page.set_next_page_token(
        fmt::format("{}.{}.{}.{}", member_id, next.segment, next.frame_index, suffix));
  } else if (stem + 1 != take->stems().end()) {
    page.set_next_page_token(fmt::format("{}.0.0.{}", member_id + 1, suffix));
  }
  std::string page_bytes = page.SerializeAsString();
  append_frames(member_id, *stem_page, std::nullopt, page_bytes);
  co_return std::move(page_bytes);
}

Future<Result<std::string>> FrameReader::read_frames(TakeId take_id, exporting::FrameRange range,
                                                     uint32_t revision) {
  const Stamp end_stamp{range.segment, range.first_frame_index + range.frame_count};
  std::string page_bytes;
  for (Stamp stamp{range.segment, range.first_frame_index}; stamp < end_stamp;) {
    Result<pb::StemPage> stem_page = co_await store_.read_stem(
        take_id, range.member_id, stamp, end_stamp.frame_index - stamp.frame_index, revision);
    if (!stem_page) co_return stem_page.error();
    append_frames(range.member_id, *stem_page, end_stamp, page_bytes);
    if (!stem_page->has_more()) break;
    stamp = store::get_next_stamp(*stem_page);
  }
  co_return std::move(page_bytes);
}

}  // namespace cuckoo::coordinator
