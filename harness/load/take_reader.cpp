#include "harness/load/take_reader.h"

#include "harness/history/hash.h"

namespace cuckoo::load {

Future<Result<history::TakeContent>> read_take(api_client::ApiClient api, TakeId take_id,
                                               uint32_t revision) {
  const Result<api::Take> take = co_await api.get_take(take_id, revision);
  if (!take) co_return take.error();
  history::TakeContent content{.revision = take->revision()};
  for (const api::Stem& stem : take->stems()) {
    for (const api::FrameRun& hole : stem.holes()) {
      content.holes.push_back(
          {stem.member_id(), hole.segment(), hole.first_frame_index(), hole.frame_count()});
    }
  }
  for (const pb::Participant& participant : take->description().participants()) {
    if (participant.is_complete()) content.complete_members.push_back(participant.member_id());
  }
  for (std::string page_token;;) {
    const Result<api::FramePage> page =
        co_await api.list_frames(take_id, page_token, content.revision);
    if (!page) co_return page.error();
    for (const api::Frame& frame : page->frames()) {
      content.frames.push_back({frame.member_id(),
                                {frame.segment(), frame.frame_index(), take_id.number},
                                history::hash_payload(as_byte_span(frame.payload()))});
    }
    if (!page->has_next_page_token()) co_return content;
    page_token = page->next_page_token();
  }
}

Future<Status> download_mix(api_client::ApiClient api, http::Client& http_client, TakeId take_id,
                            std::ostream* output) {
  constexpr Duration kTimeout = 30s;
  const api::NewLink new_link;
  const Result<api::Link> link = co_await api.create_link(take_id, new_link);
  if (!link) co_return link.error();
  const http::Request request{.target = link->mix_path()};
  const Result<http::Response> response =
      co_await http_client.open_stream(api.get_preferred_origin(), request, kTimeout, kTimeout);
  if (!response) co_return response.error();
  if (response->status != 200) co_return api::parse_error_response(*response);
  while (true) {
    const Result<std::string> part = co_await response->body_reader();
    if (!part) co_return part.error();
    if (part->empty()) co_return Status();
    if (output != nullptr) *output << *part;
  }
}

}  // namespace cuckoo::load
