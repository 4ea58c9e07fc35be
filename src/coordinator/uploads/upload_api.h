#pragma once

#include <map>

#include "coordinator/downloads/take_reader.h"
#include "coordinator/http/api_router.h"
#include "coordinator/http/rate_limiter.h"
#include "coordinator/index/room_index.h"
#include "coordinator/rooms/room_router.h"
#include "coordinator/uploads/upload_rules.h"

namespace cuckoo::coordinator {

/// The route by which a client adds the frames that no mixer saved, and its declaration, to a take.
class UploadApi {
 public:
  UploadApi(Scheduler& scheduler, cluster::KeyValueStore& key_value_store, TakeReader& take_reader,
            store::StoreClient& store, RoomRouter& room_router, const Authenticator& authenticator,
            Duration max_overrun);

  void add_routes(ApiRouter& router);

 private:
  ApiReply admit_upload(ApiRequest request);
  ApiReply receive_upload(ApiRequest request);
  /// A client deletes the frames that are refused, so this fails rather than refuse any by an event
  /// that can still move. The arguments of these three must outlive the call.
  Future<Result<UploadPlan>> make_final_plan(const pb::UploadClaims& claims,
                                             const pb::UploadRequest& upload);
  Future<Result<UploadPlan>> make_plan(const pb::UploadClaims& claims,
                                       const pb::UploadRequest& upload);
  /// `take` must have the capture windows of its room's record.
  Future<Result<UploadPlan>> plan_for_take(api::Take take, const pb::UploadClaims& claims,
                                           const pb::UploadRequest& upload);
  /// True if the take has neither a room's record nor a revision.
  Future<bool> is_take_undescribed(TakeId take_id);
  /// Succeeds too if the instance has no seat.
  Future<Status> free_seat(pb::UploadClaims claims, uint64_t command_id);
  /// Returns the room's record. It first cancels the joins of an instance without a seat, unless
  /// the record has no space for that, or the instance may resume and `has_instance_ended` is
  /// false.
  Future<Result<VersionedRecord>> read_record_after_join(pb::UploadClaims claims,
                                                         bool has_instance_ended);
  ApiReply list_undeclared_takes(pb::UploadClaims claims, uint32_t after_number,
                                 bool has_instance_ended);
  /// Fails with kPermissionDenied if the take is deleted, so that a client can tell it from a take
  /// that may still turn up.
  Future<Result<api::Take>> read_take(TakeId take_id, RangeListing listing);
  /// Returns a lower bound of the room clock, once the take's own ticks have contradicted the wall
  /// clocks. It starts at the take's last tick, and advances with the monotonic clock.
  std::optional<int64_t> find_reached_tick(const pb::TakeDescription& description,
                                           const pb::UploadClaims& claims);

  Scheduler& scheduler_;
  cluster::KeyValueStore& key_value_store_;
  TakeReader& take_reader_;
  store::StoreClient& store_;
  RoomRouter& room_router_;
  const Authenticator& authenticator_;
  const Duration max_overrun_;
  RateLimiter rate_limiter_;
  /// By room and user.
  std::map<std::string, int> active_request_counts_;
  /// The latest possible time of tick 0, for the takes that find_reached_tick() applies to.
  std::map<TakeId, Time> clock_origins_;
};

}  // namespace cuckoo::coordinator
