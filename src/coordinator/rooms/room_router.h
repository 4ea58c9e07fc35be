#pragma once

#include "base/token_bucket.h"
#include "coordinator/http/request_limiter.h"
#include "coordinator/index/room_locator.h"
#include "coordinator/recovery/room_recovery.h"

namespace cuckoo::coordinator {

/// Delivers idempotent requests to a room's primary, and follows the room to a new primary while a
/// request is unanswered. An error other than kUnknownOutcome means that no attempt took effect or
/// still can.
class RoomRouter {
 public:
  /// The limit for a command or a join.
  static constexpr Duration kTimeout = 3s;

  RoomRouter(Environment environment, MixerMonitor& monitor, RoomLocator& locator,
             RoomRecovery& recovery)
      : environment_(environment), monitor_(monitor), locator_(locator), recovery_(recovery) {}

  /// A retry gets the first result even if the room has been deleted since.
  Future<Result<pb::RoomEvent>> send_command(pb::RoomCommandRequest request);
  /// Recovers the room first if it is lost.
  Future<Result<pb::JoinGrant>> join_room(const pb::RoomJoinRequest& request);
  /// With `reader`, fails with kPermissionDenied unless that ticket is a seated member's.
  Future<Result<pb::RoomStatus>> get_room_status(RoomId room_id, Duration timeout,
                                                 const pb::TicketClaims* reader = nullptr);

  /// True while commands and joins are being shed.
  [[nodiscard]] bool is_overloaded() const { return limiter_.is_overloaded(); }
  /// True while commands and joins queue, so that a new room's would only lengthen the queue.
  [[nodiscard]] bool has_backlog() const { return limiter_.has_backlog(); }

 private:
  /// An overload queues here and not in etcd, where it would delay lease renewals and turn writes
  /// into timeouts.
  static constexpr size_t kMaxConcurrentDeliveries = 256;

  template <typename Request, typename Response>
  class Delivery;

  template <typename Response, typename Request>
  Future<Result<Response>> deliver_with_permit(RoomId room_id, Request request,
                                               std::optional<RoomTimeEstimate> estimate);

  Environment environment_;
  MixerMonitor& monitor_;
  RoomLocator& locator_;
  RoomRecovery& recovery_;
  RequestLimiter limiter_{environment_.scheduler, kMaxConcurrentDeliveries};
  size_t pending_read_count_ = 0;
  /// In an overload every delivery is slow, and waiting at the standbys of all would add to it.
  TokenBucket takeover_wait_limit_{50, 200};
  /// Likewise for the reads that find the standbys or guard against a stalled watch.
  TokenBucket read_limit_{70, 600};
};

}  // namespace cuckoo::coordinator
