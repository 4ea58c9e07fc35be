#pragma once

#include "coordinator/placement/room_discarder.h"
#include "coordinator/retry_budget.h"

namespace cuckoo::coordinator {

/// A member's reading of the room clock.
struct RoomTimeEstimate {
  int64_t room_time_ns = 0;  ///< 0: unknown.
  Time received_at;
  /// The member has lost the room's mixers too, so that their silence is enough to place it again.
  bool has_lost_mixers = false;
};

/// True if admitted rooms need the cluster's free seats: those that have lost their mixers, which
/// no mixer knows of, or those of mixers that are above their capacity, of which a mixer sees only
/// its peers.
bool are_free_seats_needed(const MixerMonitor& monitor, uint32_t seat_count);

/// Finds a primary for a room. It offers the room to the less loaded of two random mixers, and to
/// another whenever one refuses or is slow. Mixers decide, so a stale load only costs an offer.
class RoomPlacer {
 public:
  RoomPlacer(Environment environment, const cluster::NodeDirectory& directory,
             MixerMonitor& monitor, CreationKeys& keys)
      : environment_(environment),
        monitor_(monitor),
        discarder_(environment, monitor, keys),
        hedge_budget_(environment.scheduler, directory, kHedgeBudget) {}

  /// Resolves by `deadline`, with kRateLimited if the mixers are overloaded. A room that a mixer
  /// admits after that is closed again. `offer` has the settings, the lease, and the key to claim,
  /// if any. The placer keeps the id that it currently offers in `offer->room_id`.
  Future<Result<pb::RoomState>> create_room(const std::shared_ptr<pb::CreateRoomRequest>& offer,
                                            Time deadline);

  /// Gives a new primary to a room whose mixers have all gone, unless another caller already has.
  /// Sets the room id, the lost epoch and the times of `request`.
  Future<Result<pb::RoomState>> recover_room(const pb::RoomState& state, RoomTimeEstimate estimate,
                                             pb::RecoverRoomRequest request);

 private:
  /// A token is one offer beside an unanswered one.
  static constexpr RetryBudget::Options kHedgeBudget{
      .tokens_per_success = 0.1, .cluster_tokens_per_second = 30, .cluster_burst = 600};

  class Search;

  Environment environment_;
  MixerMonitor& monitor_;
  RoomDiscarder discarder_;
  RetryBudget hedge_budget_;
};

}  // namespace cuckoo::coordinator
