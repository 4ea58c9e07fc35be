#pragma once

#include "cluster/node_directory.h"
#include "coordinator/downloads/take_reader.h"
#include "coordinator/http/api_router.h"
#include "coordinator/http/rate_limiter.h"
#include "coordinator/sharing/annotation_queue.h"
#include "protocol/api/sharing.pb.h"

namespace cuckoo::coordinator {

api::SavedMix make_saved_mix_view(const api::Mix& mix);
/// Fails with kPermissionDenied unless `link` is the token of a singer that `take` still has.
Status check_participant(const pb::LinkClaims& link, const api::Take& take);

/// The routes that read and replace a take's saved mix.
class SavedMixApi {
 public:
  /// With participants' tokens, per take. Each save can cost a render.
  static constexpr int kSavesPerSecond = 1;
  static constexpr int kSaveBurst = 10;

  SavedMixApi(const Scheduler& scheduler, const cluster::NodeDirectory& directory,
              store::StoreClient& store, TakeReader& reader, AnnotationQueue& queue)
      : scheduler_(scheduler),
        directory_(directory),
        store_(store),
        reader_(reader),
        queue_(queue) {}

  void add_routes(ApiRouter& router);

 private:
  ApiReply get_mix(ApiRequest request);
  ApiReply save_mix(ApiRequest request);

  const Scheduler& scheduler_;
  const cluster::NodeDirectory& directory_;
  store::StoreClient& store_;
  TakeReader& reader_;
  AnnotationQueue& queue_;
  RateLimiter limiter_{kSavesPerSecond, kSaveBurst};
};

}  // namespace cuckoo::coordinator
