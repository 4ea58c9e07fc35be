#include "coordinator/sharing/link_access.h"

#include <fmt/core.h>

#include "store/client/take_annotations.h"

namespace cuckoo::coordinator {

Status check_revocation(const pb::LinkClaims& link, const pb::TakeAnnotations& annotations) {
  if (!store::is_link_revoked(annotations, link.generation(), link.id(), link.generation_nonce()))
    return {};
  return Error{ErrorCode::kPermissionDenied, "the link has been revoked"};
}

Status check_revocation(const pb::LinkClaims& link, const TakeSnapshot& snapshot) {
  return check_revocation(link, snapshot.version.annotations);
}

Future<Result<SnapshotPointer>> LinkAccess::check_link(pb::LinkClaims link, uint32_t revision) {
  const TakeId take_id{link.room_id(), link.take_number()};
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(take_id, revision);
  if (!snapshot && revision != store::kNewestRevision) {
    // The error can describe the take's revisions, which a revoked link must not learn.
    const Result<SnapshotPointer> newest = co_await check_link(link, store::kNewestRevision);
    if (!newest) co_return newest;
  }
  if (snapshot.has_error(ErrorCode::kConflict)) co_return SnapshotPointer();
  if (!snapshot) co_return snapshot;
  if (const Status status = check_revocation(link, **snapshot); !status) co_return status.error();
  co_return snapshot;
}

ApiReply LinkAccess::serve_request(const Route& route, ApiRequest request) {
  const Result<SnapshotPointer> snapshot = co_await check_link(*request.link, request.revision);
  if (!snapshot) co_return snapshot.error();
  request.take_snapshot = *snapshot;
  const bool is_cacheable = *snapshot && cdn_max_age_ != 0s && route.method == "GET" &&
                            (request.revision != 0 || request.query.contains("version"));
  const int64_t read_unix_ms = to_unix_ms(scheduler_.get_wall_time());
  const int64_t end_unix_ms =
      std::min(request.link->expires_unix_ms(), read_unix_ms + cdn_max_age_ / 1ms);
  ApiReply reply = route.handler(std::move(request));
  Result<http::Response> response = co_await reply;
  // The time counts from the read, so a slow render does not extend it.
  const int64_t max_age_s =
      (end_unix_ms - std::max(read_unix_ms, to_unix_ms(scheduler_.get_wall_time())) + 999) / 1000;
  if (is_cacheable && response && response->status / 100 == 2 && max_age_s > 0)
    response->headers["cache-control"] = fmt::format("public, max-age={}", max_age_s);
  co_return std::move(response);
}

}  // namespace cuckoo::coordinator
