#include "coordinator/downloads/take_api.h"

#include "coordinator/http/api_views.h"
#include "protocol/room_state.h"

namespace cuckoo::coordinator {
namespace {

constexpr int64_t kMaxFramesPerRead = 3000;
/// Bounds what raw reads take from the stores and from the event loop.
constexpr size_t kMaxConcurrentFrameReads = 8;

Result<http::Response> make_frames_response(const ApiRequest& request, Result<std::string> page) {
  if (!page) return page.error();
  if (http::get_header(request.http.headers, "accept") != api::kProtobufContentType)
    return api::make_json_response(*parse_frame_page(page));
  return http::Response{.headers = {{"content-type", api::kProtobufContentType}},
                        .body = std::move(*page)};
}

}  // namespace

TakeApi::TakeApi(Scheduler& scheduler, store::StoreClient& store, TakeReader& reader,
                 FrameReader& frame_reader)
    : store_(store),
      reader_(reader),
      frame_reader_(frame_reader),
      frame_reads_(scheduler, kMaxConcurrentFrameReads) {}

void TakeApi::add_routes(ApiRouter& router) {
  const auto bind = [this](auto method) { return std::bind_front(method, this); };
  const std::vector<std::string> paging = {"limit", "page_token"};
  router.add_route({"GET", "/v1/rooms/{room_id}/takes", bind(&TakeApi::list_room_takes), paging});
  router.add_route(
      {"GET", "/v1/users/{user_id}/takes", bind(&TakeApi::list_finished_takes), paging});
  router.add_route({"GET", "/v1/takes", bind(&TakeApi::list_finished_takes), paging});
  router.add_route({"GET",
                    "/v1/takes/{take_id}",
                    bind(&TakeApi::get_take),
                    {"revision"},
                    Access::kApiKeyOrAnyLink});
  router.add_route({"GET",
                    "/v1/takes/{take_id}/frames",
                    bind(&TakeApi::list_frames),
                    {"page_token", "revision"}});
  router.add_route({"GET",
                    "/v1/takes/{take_id}/stems/{member_id}/frames",
                    bind(&TakeApi::read_frames),
                    {"segment", "first_frame_index", "frame_count", "revision"}});
}

ApiReply TakeApi::list_room_takes(ApiRequest request) {
  const Result<int64_t> limit = request.get_page_limit();
  if (!limit) co_return limit.error();
  const auto page =
      co_await reader_.list_room_takes(request.room_id, request.get_text("page_token"),
                                       std::min<size_t>(*limit, store::kMaxTakesPerPage));
  if (!page) co_return page.error();
  co_return api::make_json_response(*page);
}

ApiReply TakeApi::list_finished_takes(ApiRequest request) {
  const Result<int64_t> limit = request.get_page_limit();
  if (!limit) co_return limit.error();
  const std::string page_token = request.get_text("page_token");
  const size_t take_count = std::min<size_t>(*limit, store::kMaxTakesPerPage);
  auto listing = request.user_id.empty()
                     ? store_.list_all_takes(page_token, take_count)
                     : store_.list_user_takes(request.user_id, page_token, take_count);
  const Result<store::TakePage> takes = co_await listing;
  if (!takes) co_return takes.error();
  api::TakePage page;
  for (const pb::Manifest& manifest : takes->manifests)
    *page.add_takes() = summarize_listed_take(*takes, manifest);
  if (!takes->next_page_token.empty()) page.set_next_page_token(takes->next_page_token);
  co_return api::make_json_response(page);
}

ApiReply TakeApi::get_take(ApiRequest request) {
  auto pending_take =
      request.take_snapshot
          ? make_ready_future<Result<api::Take>>(request.take_snapshot->take)
          : reader_.get_take(request.take_id, request.revision, RangeListing::kComplete);
  Result<api::Take> take = co_await pending_take;
  if (!take) co_return take.error();
  if (request.link) redact_for_link(*take->mutable_description());
  co_return api::make_json_response(*take);
}

ApiReply TakeApi::list_frames(ApiRequest request) {
  co_await frame_reads_.acquire_permit();
  auto page = co_await frame_reader_.list_frames(request.take_id, request.revision,
                                                 request.get_text("page_token"));
  frame_reads_.release_permit();
  co_return make_frames_response(request, std::move(page));
}

ApiReply TakeApi::read_frames(ApiRequest request) {
  const auto segment = request.get_integer("segment", 0, std::numeric_limits<uint32_t>::max());
  if (!segment) co_return segment.error();
  const auto first_index = request.get_integer("first_frame_index", 0, exporting::kMaxTakeFrames);
  if (!first_index) co_return first_index.error();
  const auto frame_count = request.get_integer("frame_count", 1, kMaxFramesPerRead);
  if (!frame_count) co_return frame_count.error();
  const exporting::FrameRange range{request.member_id, static_cast<uint32_t>(*segment),
                                    static_cast<uint32_t>(*first_index),
                                    static_cast<uint32_t>(*frame_count)};
  for (bool is_known_finished = false;; is_known_finished = true) {
    co_await frame_reads_.acquire_permit();
    auto page = co_await frame_reader_.read_frames(request.take_id, range, request.revision);
    frame_reads_.release_permit();
    if (is_known_finished || !page.has_error(ErrorCode::kNotFound))
      co_return make_frames_response(request, std::move(page));
    // The take can be open, or have finished since the read.
    const Result<api::Take> take =
        co_await reader_.get_finished_take(request.take_id, request.revision);
    if (!take) co_return take.error();
  }
}

}  // namespace cuckoo::coordinator
