#pragma once

#include <map>

#include "coordinator/downloads/take_reader.h"
#include "coordinator/http/api_router.h"
#include "coordinator/http/rate_limiter.h"

namespace cuckoo::coordinator {

/// The route by which a client adds the frames that no mixer saved, and its declaration, to a take.
class UploadApi {
 public:
  UploadApi(const Scheduler& scheduler, TakeReader& take_reader, store::StoreClient& store);

  void add_routes(ApiRouter& router);

 private:
  ApiReply admit_upload(ApiRequest request);
  ApiReply receive_upload(ApiRequest request);
  ApiReply list_undeclared_takes(pb::UploadClaims claims, uint32_t after_number);
  /// Fails with kPermissionDenied if the take is deleted, so that a client can tell it from a take
  /// that may still turn up.
  Future<Result<api::Take>> read_take(TakeId take_id);

  const Scheduler& scheduler_;
  TakeReader& take_reader_;
  store::StoreClient& store_;
  RateLimiter rate_limiter_;
  /// By room and user.
  std::map<std::string, int> active_request_counts_;
};

}  // namespace cuckoo::coordinator
