#pragma once

#include "coordinator/downloads/take_reader.h"
#include "coordinator/http/api_router.h"

namespace cuckoo::coordinator {

Status check_revocation(const pb::LinkClaims& link, const pb::TakeAnnotations& annotations);
Status check_revocation(const pb::LinkClaims& link, const TakeSnapshot& snapshot);

/// Serves the requests that have a link: refuses a revoked one, and lets a CDN cache what it may.
class LinkAccess {
 public:
  LinkAccess(const Scheduler& scheduler, TakeReader& reader, Duration cdn_max_age)
      : scheduler_(scheduler), reader_(reader), cdn_max_age_(cdn_max_age) {}

  /// Returns null for an open take, whose links cannot be revoked yet.
  Future<Result<SnapshotPointer>> check_link(pb::LinkClaims link, uint32_t revision);
  /// Sets request.take_snapshot, and calls the handler of `route`.
  ApiReply serve_request(const Route& route, ApiRequest request);

 private:
  const Scheduler& scheduler_;
  TakeReader& reader_;
  Duration cdn_max_age_;
};

}  // namespace cuckoo::coordinator
