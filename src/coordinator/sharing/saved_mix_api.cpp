#include "coordinator/sharing/saved_mix_api.h"

#include <fmt/format.h>

#include "coordinator/export/mix_settings.h"
#include "coordinator/http/preconditions.h"
#include "coordinator/older_coordinators.h"
#include "coordinator/sharing/link_access.h"
#include "store/client/annotation_writes.h"

namespace cuckoo::coordinator {
namespace {

http::Response make_saved_mix_response(const api::Mix& mix) {
  const api::SavedMix view = make_saved_mix_view(mix);
  http::Response response = api::make_json_response(view);
  response.headers["etag"] = view.etag();
  return response;
}

}  // namespace

api::SavedMix make_saved_mix_view(const api::Mix& mix) {
  const protocol::Key digest = protocol::compute_sha256(as_byte_span(mix.SerializeAsString()));
  api::SavedMix view;
  *view.mutable_mix() = mix;
  view.set_etag(fmt::format("\"{:02x}\"", fmt::join(std::span(digest).first<16>(), "")));
  return view;
}

Status check_participant(const pb::LinkClaims& link, const api::Take& take) {
  if (link.has_member_id() &&
      std::ranges::count(take.stems(), link.member_id(), &api::Stem::member_id) != 0)
    return {};
  return Error{ErrorCode::kPermissionDenied,
               "saving the mix needs the participant_token of one of the take's singers"};
}

void SavedMixApi::add_routes(ApiRouter& router) {
  const std::string path = "/v1/takes/{take_id}/saved-mix";
  router.add_route(
      {"GET", path, std::bind_front(&SavedMixApi::get_mix, this), {}, Access::kApiKeyOrAnyLink});
  router.add_route({.method = "PUT",
                    .path = path,
                    .handler = std::bind_front(&SavedMixApi::save_mix, this),
                    .access = Access::kApiKeyOrAnyLink,
                    .checks_preconditions = true});
}

ApiReply SavedMixApi::get_mix(ApiRequest request) {
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(request);
  if (!snapshot) co_return snapshot.error();
  co_return make_saved_mix_response((*snapshot)->mix);
}

ApiReply SavedMixApi::save_mix(ApiRequest request) {
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(request);
  if (!snapshot) co_return snapshot.error();
  const api::Take& take = (*snapshot)->take;
  Status status = request.link ? check_participant(*request.link, take) : Status();
  if (!status) co_return status.error();
  if (request.http.body.empty())
    co_return Error{ErrorCode::kInvalidArgument, "the body must be a mix; {} is the automatic one"};
  const auto mix = request.parse_body<api::Mix>();
  if (!mix) co_return mix.error();
  status = exporting::validate_mix(*mix, take);
  if (status) status = check_no_older_coordinator(directory_);
  if (!status) co_return status.error();
  if (request.link && !limiter_.try_consume(scheduler_.now(), take.take_id())) {
    co_return Error{ErrorCode::kRateLimited,
                    fmt::format("a take's singers can save its mix {} time a second, {} at once",
                                kSavesPerSecond, kSaveBurst)};
  }
  const Preconditions preconditions(request.http);
  const auto accepts_current = [&](const std::string& stored_mix) {
    return preconditions.is_match(make_saved_mix_view(parse_saved_mix(stored_mix, take)).etag());
  };
  // So that a save that waits across its link's revocation cannot replace a later mix.
  const auto check_access = [&](const pb::TakeAnnotations& annotations) {
    return request.link ? check_revocation(*request.link, annotations) : Status();
  };
  const std::function<Future<Status>()> write = [&] {
    return store::save_mix(store_, request.take_id, mix->SerializeAsString(), accepts_current,
                           check_access);
  };
  status = co_await queue_.run_write(request.take_id, write);
  if (status.has_error(ErrorCode::kConflict)) co_return make_precondition_failure();
  if (!status) co_return status.error();
  co_return make_saved_mix_response(*mix);
}

}  // namespace cuckoo::coordinator
