#include "coordinator/downloads/take_reader.h"

#include <fmt/core.h>

#include "base/check.h"
#include "coordinator/http/api_router.h"
#include "coordinator/http/api_views.h"
#include "coordinator/index/room_index.h"
#include "coordinator/timeout.h"
#include "mixer/commands/room_record.h"
#include "store/client/stem_ranges.h"

namespace cuckoo::coordinator {
namespace {

/// Finished takes stay readable without etcd, after this delay.
constexpr Duration kRecordReadTimeout = 500ms;
/// How long the read of a sealed take waits for its mixer to remove it from the room's record.
constexpr Duration kRecordUpdateTimeout = 1500ms;

const pb::TakeDescription* find_listed_take(const Result<VersionedRecord>& room, uint32_t number) {
  return room ? mixer::find_open_take(room->record, number) : nullptr;
}

/// A page token: `Count` numbers, each followed by a dot, and then a suffix: the store's own token,
/// or a revision above 1.
template <size_t Count>
struct PagePosition {
  std::array<uint32_t, Count> numbers{};
  std::string suffix;
};

template <size_t Count>
Result<PagePosition<Count>> parse_page_token(std::string_view token) {
  PagePosition<Count> position;
  if (token.empty()) return position;
  for (uint32_t& number : position.numbers) {
    const size_t size = token.find('.');
    const auto value = api::parse_number<uint32_t>(token.substr(0, size));
    if (!value || size == std::string_view::npos) return make_page_token_error();
    number = *value;
    token.remove_prefix(size + 1);
  }
  position.suffix = token;
  return position;
}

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

/// A saved frame shows that an abandoned take was played up to it. Stores list holes only up to
/// `abandoned_tick`. Requires stems whose ranges are not truncated.
void extend_abandoned_holes(pb::Manifest& manifest) {
  pb::TakeDescription description = manifest.description();
  const auto& segments = description.segments();
  int64_t end_tick = description.abandoned_tick();
  for (const pb::Stem& stem : manifest.stems()) {
    if (stem.ranges().empty()) continue;
    const pb::FrameRange& range = *stem.ranges().rbegin();
    const auto segment = std::ranges::find(segments, range.segment(), &pb::Segment::sequence);
    if (segment == segments.end() || segment + 1 == segments.end()) continue;
    const int64_t range_end_tick = int64_t{segment->start_tick()} + range.first_frame_index() +
                                   range.frame_count() - segment->start_frame_index();
    end_tick = std::max(end_tick, std::min<int64_t>(range_end_tick, segment[1].start_tick()));
  }
  description.set_abandoned_tick(end_tick);
  for (pb::Stem& stem : *manifest.mutable_stems())
    store::restore_stem_ranges(description, stem.ranges(), stem);
}

}  // namespace

Error convert_stem_error(Error error) {
  if (error.code != ErrorCode::kNotFound) return error;
  return {ErrorCode::kUnavailable, "the take has changed during the request: " + error.message};
}

Result<api::FramePage> parse_frame_page(const Result<std::string>& bytes) {
  if (!bytes) return bytes.error();
  api::FramePage page;
  CUCKOO_CHECK(page.ParseFromString(*bytes));
  return page;
}

TakeReader::TakeReader(Scheduler& scheduler, cluster::KeyValueStore& key_value_store,
                       store::StoreClient& store)
    : scheduler_(scheduler),
      key_value_store_(key_value_store),
      store_(store),
      scanned_stems_(scheduler, [](const std::string& bytes) { return bytes.size(); }),
      snapshots_(scheduler, store, [this](TakeId take_id, uint32_t revision) {
        return read_sealed_take(take_id, revision, RangeListing::kComplete);
      }) {}

Future<Result<std::string>> TakeReader::scan_stem(TakeId take_id, uint32_t revision,
                                                  MemberId member_id) {
  pb::Stem stem;
  for (Stamp stamp;;) {
    const Result<pb::StemPage> page =
        co_await store_.read_stem(take_id, member_id, stamp, store::kMaxFramesPerPage, revision);
    if (!page) co_return convert_stem_error(page.error());
    for (const store::StemFrame& frame : store::list_stem_frames(*page))
      protocol::append_position(*stem.mutable_ranges(), frame.stamp.segment,
                                frame.stamp.frame_index);
    if (!page->has_more()) co_return stem.SerializeAsString();
    stamp = store::get_next_stamp(*page);
  }
}

Future<Status> TakeReader::restore_truncated_stems(TakeId take_id, pb::Manifest* manifest) {
  for (pb::Stem& stem : *manifest->mutable_stems()) {
    if (!stem.are_ranges_truncated()) continue;
    Future<Result<std::string>> pending_scan = scanned_stems_.get_or_render(
        stem.sha256(), [] { return false; },
        [&](const AbandonmentCheck&) {
          return scan_stem(take_id, manifest->revision(), stem.member_id());
        });
    const Result<std::string> bytes = co_await pending_scan;
    if (!bytes) co_return bytes.error();
    pb::Stem scanned;
    CUCKOO_CHECK(scanned.ParseFromString(*bytes));
    store::restore_stem_ranges(manifest->description(), std::move(*scanned.mutable_ranges()), stem);
  }
  co_return Status();
}

Future<Result<api::Take>> TakeReader::get_take(TakeId take_id, uint32_t revision,
                                               RangeListing listing) {
  auto pending_room = read_room_record(key_value_store_, take_id.room_id);
  co_await wait_until_ready(scheduler_, pending_room, kRecordReadTimeout);
  std::optional<Error> store_error;
  if (!pending_room.is_ready()) {
    Result<api::Take> take = co_await read_sealed_take(take_id, revision, listing);
    if (take) co_return std::move(take);
    if (!take.has_error(ErrorCode::kNotFound)) store_error = take.error();
  }
  // Only etcd knows an open take, so the read gets its full timeout.
  const Result<VersionedRecord> room = co_await pending_room;
  const pb::TakeDescription* open_take = find_listed_take(room, take_id.number);
  if (open_take != nullptr && !open_take->is_sealing()) co_return make_open_take_view(*open_take);
  if (store_error) co_return *store_error;
  // The take can have been sealed since the stores were last asked.
  Result<api::Take> take = co_await read_sealed_take(take_id, revision, listing);
  if (open_take != nullptr && take.has_error(ErrorCode::kNotFound)) {
    if (revision != store::kNewestRevision) {
      const Result<pb::Manifest> newest = co_await store_.get_manifest(take_id);
      if (newest && newest->revision() < revision) co_return std::move(take);
    }
    const Result<bool> is_deleted = co_await store_.is_take_deleted(take_id);
    if (!is_deleted) co_return is_deleted.error();
    if (!*is_deleted) co_return make_open_take_view(*open_take);
  }
  if (open_take != nullptr && take) co_await wait_for_record_update(take_id);
  const bool may_be_open = !room && !room.has_error(ErrorCode::kNotFound);
  if (may_be_open && take.has_error(ErrorCode::kNotFound)) co_return room.error();
  if (room || !take.has_error(ErrorCode::kNotFound)) co_return std::move(take);
  const Result<bool> is_open = co_await store_.is_take_open(take_id);
  if (!is_open) co_return is_open.error();
  if (*is_open) {
    co_return Error{ErrorCode::kUnavailable,
                    fmt::format("take {} has lost its room's record and is not sealed yet",
                                format_take_id(take_id))};
  }
  // The take can have been sealed between the last two reads.
  co_return co_await read_sealed_take(take_id, revision, listing);
}

Future<> TakeReader::wait_for_record_update(TakeId take_id) {
  const Time deadline = scheduler_.now() + kRecordUpdateTimeout;
  for (Duration delay = 20ms; scheduler_.now() + delay < deadline; delay *= 2) {
    co_await scheduler_.sleep_for(delay);
    auto room = read_room_record(key_value_store_, take_id.room_id);
    co_await wait_until_ready(scheduler_, room, deadline - scheduler_.now());
    if (!room.is_ready() || find_listed_take(room.take_value(), take_id.number) == nullptr) break;
  }
  co_return Unit();
}

Future<Result<api::Take>> TakeReader::read_sealed_take(TakeId take_id, uint32_t revision,
                                                       RangeListing listing) {
  Result<pb::Manifest> manifest = co_await store_.get_manifest(take_id, revision);
  if (!manifest) co_return manifest.error();
  if (listing == RangeListing::kComplete) {
    const Status status = co_await restore_truncated_stems(take_id, &*manifest);
    if (!status) co_return status.error();
    if (manifest->description().has_abandoned_tick()) extend_abandoned_holes(*manifest);
  }
  co_return make_finished_take_view(*manifest);
}

Future<Result<api::Take>> TakeReader::get_finished_take(TakeId take_id, uint32_t revision,
                                                        RangeListing listing) {
  Result<api::Take> take = co_await get_take(take_id, revision, listing);
  if (!take || take->state() == api::TAKE_STATE_FINISHED) co_return std::move(take);
  co_return Error{ErrorCode::kConflict,
                  fmt::format("take {} is not finished: its state is {}", take->take_id(),
                              api::format_enum(take->state()))};
}

Future<Result<SnapshotPointer>> TakeReader::get_snapshot(TakeId take_id, uint32_t revision) {
  const Result<SnapshotPointer> snapshot = co_await snapshots_.get_snapshot(take_id, revision);
  if (!snapshot.has_error(ErrorCode::kNotFound)) co_return snapshot;
  // The take can be open, or have finished since the read.
  const Result<api::Take> take = co_await get_finished_take(take_id, revision);
  if (!take) co_return take.error();
  co_return co_await snapshots_.get_snapshot(take_id, revision);
}

Future<Result<SnapshotPointer>> TakeReader::get_snapshot(const ApiRequest& request) {
  if (request.take_snapshot)
    return make_ready_future<Result<SnapshotPointer>>(request.take_snapshot);
  return get_snapshot(request.take_id, request.revision);
}

Future<Result<api::TakePage>> TakeReader::list_room_takes(RoomId room_id, std::string page_token,
                                                          size_t limit) {
  const auto position = parse_page_token<1>(page_token);
  if (!position) co_return position.error();
  // The record is read first, so a take that finishes meanwhile is in one of the two answers.
  const auto room = co_await read_room_record(key_value_store_, room_id);
  if (!room && !room.has_error(ErrorCode::kNotFound)) co_return room.error();
  // After a loss of etcd, only the stores know the open takes.
  Result<std::vector<TakeId>> orphaned_ids = std::vector<TakeId>();
  if (!room) orphaned_ids = co_await store_.list_open_takes(room_id);
  if (!orphaned_ids) co_return orphaned_ids.error();
  const auto finished = co_await store_.list_room_takes(room_id, position->suffix, limit);
  if (!finished) co_return finished.error();

  const uint32_t after_number = position->numbers[0];
  std::map<uint32_t, api::TakeSummary> summaries;
  for (const pb::Manifest& manifest : finished->manifests) {
    summaries[manifest.description().number()] = make_take_summary(manifest);
  }
  api::TakePage page;
  uint32_t last_number = std::numeric_limits<uint32_t>::max();
  if (!finished->next_page_token.empty()) {
    last_number = summaries.empty() ? after_number : summaries.rbegin()->first;
    page.set_next_page_token(fmt::format("{}.{}", last_number, finished->next_page_token));
  }
  if (room) {
    for (const pb::TakeDescription& take : room->record.open_takes()) {
      if (take.number() <= after_number || take.number() > last_number) continue;
      api::TakeSummary summary = make_take_summary(take, get_open_take_state(take));
      // Unlike a listing, get_take() copies a seal that only one replica has, so it cannot go back.
      if (take.is_sealing()) {
        const TakeId take_id{room_id, take.number()};
        const Result<api::Take> view = co_await get_take(take_id);
        if (view.has_error(ErrorCode::kNotFound)) {
          summaries.erase(take.number());
          continue;
        }
        if (!view) co_return view.error();
        summary = make_take_summary(view->description(), view->state());
        summary.set_frame_count(view->frame_count());
      }
      summaries.insert_or_assign(take.number(), std::move(summary));
    }
  }
  for (const TakeId take_id : *orphaned_ids) {
    if (take_id.number <= after_number || take_id.number > last_number ||
        summaries.contains(take_id.number))
      continue;
    const Result<bool> is_deleted = co_await store_.is_take_deleted(take_id);
    if (!is_deleted) co_return is_deleted.error();
    if (*is_deleted) continue;
    api::TakeSummary& summary = summaries[take_id.number];
    summary.set_take_id(format_take_id(take_id));
    summary.set_state(api::TAKE_STATE_SAVING);
  }
  for (auto& [number, summary] : summaries) *page.add_takes() = std::move(summary);
  co_return page;
}

Future<Result<std::string>> TakeReader::list_frames(TakeId take_id, uint32_t revision,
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
  const Result<api::Take> take = co_await get_finished_take(take_id, revision);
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

Future<Result<std::string>> TakeReader::read_frames(TakeId take_id, exporting::FrameRange range,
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
