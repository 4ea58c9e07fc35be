#pragma once

#include "cluster/request_limiter.h"
#include "coordinator/index/room_locator.h"
#include "coordinator/recovery/room_recovery.h"
#include "coordinator/retry_budget.h"

namespace cuckoo::coordinator {

/// Delivers idempotent requests to a room's primary, and follows the room to a new primary while a
/// request is unanswered. An error other than kUnknownOutcome means that no attempt took effect or
/// still can.
class RoomRouter {
 public:
  /// The limit for a command or a join.
  static constexpr Duration kTimeout = 3s;

  /// Returns true once nobody waits for the answer. Can be null.
  using AbandonmentCheck = std::function<bool()>;

  RoomRouter(Environment environment, const cluster::NodeDirectory& directory,
             MixerMonitor& monitor, RoomLocator& locator, RoomRecovery& recovery)
      : environment_(environment),
        monitor_(monitor),
        locator_(locator),
        recovery_(recovery),
        hedge_budget_(environment.scheduler, directory, kHedgeBudget),
        read_budget_(environment.scheduler, directory, kReadBudget) {}

  /// A retry gets the first result even if the room has been deleted since.
  Future<Result<pb::RoomEvent>> send_command(pb::RoomCommandRequest request,
                                             AbandonmentCheck is_abandoned = nullptr);
  /// Recovers the room first if it is lost.
  Future<Result<pb::JoinGrant>> join_room(const pb::RoomJoinRequest& request,
                                          AbandonmentCheck is_abandoned);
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
  /// A token lets one slow delivery poll the index and wait at the standbys.
  static constexpr RetryBudget::Options kHedgeBudget{
      .tokens_per_success = 0.1, .cluster_tokens_per_second = 150, .cluster_burst = 600};
  /// A token is one read of etcd that guards against a stalled watch.
  static constexpr RetryBudget::Options kReadBudget{
      .tokens_per_success = 0.02, .cluster_tokens_per_second = 30, .cluster_burst = 150};

  template <typename Request, typename Response>
  class Delivery;

  template <typename Response, typename Request>
  Future<Result<Response>> deliver_with_permit(RoomId room_id, Request request,
                                               std::optional<RoomTimeEstimate> estimate,
                                               AbandonmentCheck is_abandoned);

  Environment environment_;
  MixerMonitor& monitor_;
  RoomLocator& locator_;
  RoomRecovery& recovery_;
  cluster::RequestLimiter limiter_{environment_.scheduler, kMaxConcurrentDeliveries};
  RetryBudget hedge_budget_;
  RetryBudget read_budget_;
};

}  // namespace cuckoo::coordinator
