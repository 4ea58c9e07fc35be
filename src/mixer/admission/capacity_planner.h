#pragma once

#include "mixer/admission/unreported_seats.h"
#include "mixer/failover/peer_set.h"

namespace cuckoo::mixer {

/// Accounts for the seats that this mixer serves, against its threads' capacity and its
/// peers' quotas.
///
/// Each peer may name a thread as first standby for that peer's load share of the thread's
/// capacity, and the thread keeps a reserve for the largest shares. So standbys need no
/// negotiation.
class CapacityPlanner {
 public:
  /// What one room takes. Empty unless this mixer is its primary.
  struct Reservation {
    size_t thread_index = 0;
    int seat_count = 0;
    uint32_t first_standby_id = 0;
    bool is_moving = false;
    /// The endpoint to which the room is being handed over, or 0.
    uint32_t drain_target_id = 0;
  };

  /// What a room would take here if its primary failed. Empty unless this is its first standby.
  struct StandbyReservation {
    size_t thread_index = 0;
    int seat_count = 0;
    uint32_t primary_id = 0;
  };

  /// A peer's thread that can be a standby.
  struct Candidate {
    const pb::PeerStatus::Thread* thread = nullptr;
    std::string_view rack;
    /// The quota that the peer thread grants this mixer, minus what is used.
    int unused_quota = 0;
    int free_standby_seats = std::numeric_limits<int>::max();
    /// At most 0 if the peer lacks the stores and another has them: a room would leave it again.
    int seats_below_limit = 0;
  };

  CapacityPlanner(const PeerSet& peers, size_t thread_count, int thread_seat_limit);

  /// Returns the least loaded thread that can admit a new room.
  [[nodiscard]] std::optional<size_t> choose_thread(int seat_count) const;
  /// The same for an existing room, which may use the failover reserve.
  [[nodiscard]] std::optional<size_t> choose_recovery_thread(int seat_count) const;
  [[nodiscard]] size_t find_least_loaded_thread() const;

  /// Counts the seats against the space that `standby` last reported.
  void record_new_standby(const pb::MixerEndpoint& standby, int seat_count);

  /// True if the thread is above its capacity and a peer has free seats for the room, besides those
  /// of the rooms that are moving already. StandbySelector then names that peer. Moves
  /// begin only at a large imbalance, and then continue until the thread is within its capacity.
  bool try_start_move(size_t thread_index, int seat_count);
  /// True if the thread stays above its seat limit after the moves that have begun, and a peer has
  /// the room's seats below its own.
  [[nodiscard]] bool needs_urgent_move(size_t thread_index, int seat_count) const;

  void replace_reservation(Reservation& reservation, const Reservation& replacement);
  /// `primary` is null if the room has this mixer in another role, or in none.
  void replace_standby_reservation(StandbyReservation& reservation, size_t thread_index,
                                   int seat_count, const pb::MixerEndpoint* primary);
  /// The time that tunnels and browsers take, in seats, is deducted from the mixer's capacity.
  void set_tunnel_seats(int seat_count) { tunnel_seats_ = seat_count; }
  /// `seat_limit` is SeatCostMeter's. It only refuses new rooms, because moves would add work.
  void set_measured_seat_limit(size_t thread_index, int seat_limit) {
    measured_seat_limits_[thread_index] = seat_limit;
  }

  [[nodiscard]] int get_thread_capacity() const;
  [[nodiscard]] int get_free_seats(size_t thread_index) const {
    return get_thread_capacity() - thread_seats_[thread_index];
  }
  /// True if the thread can serve `seat_count` more seats on time, using its failover reserve.
  [[nodiscard]] bool has_reserve(size_t thread_index, int seat_count) const {
    return seat_count <= count_seats_below_limit(thread_index);
  }
  /// The same for any peer to which the thread can hand a room.
  [[nodiscard]] bool has_peer_reserve(size_t thread_index, int seat_count) const;
  [[nodiscard]] int count_seats_below_limit(size_t thread_index) const {
    return thread_seat_limit_ - thread_seats_[thread_index];
  }
  [[nodiscard]] int get_seat_capacity() const;
  [[nodiscard]] int get_reserved_seats() const;
  /// The largest loss, up to the reserved one, for which every thread has the free seats.
  [[nodiscard]] pb::MixerLoss find_covered_loss() const;

  [[nodiscard]] int get_thread_seats(size_t thread_index) const {
    return thread_seats_[thread_index];
  }
  [[nodiscard]] int get_first_standby_seats(const pb::PeerStatus::Thread& thread) const;
  /// Seats that go or have gone from this mixer to `thread`, and are not in its status yet.
  [[nodiscard]] int count_outgoing_seats(const pb::PeerStatus::Thread& thread) const;
  [[nodiscard]] std::vector<Candidate> list_candidates(size_t thread_index) const;

 private:
  /// The rooms of one primary that have the same thread of this mixer as their first standby.
  struct StandbyRooms {
    pb::MixerEndpoint primary;
    int seat_count = 0;
  };

  /// The seats that the thread is about to take over from primaries that are gone. The failover
  /// reserve is for the remaining peers, so it no longer has them.
  [[nodiscard]] int count_orphaned_seats(size_t thread_index) const;
  [[nodiscard]] int compute_thread_capacity(pb::MixerLoss loss) const;
  /// The thread's capacity, in proportion to its measured seat limit.
  [[nodiscard]] int compute_measured_capacity(size_t thread_index) const;
  /// Negative while the peers together hold seats above their capacity, which will move here.
  [[nodiscard]] int sum_peer_free_seats() const;

  const PeerSet& peers_;
  const int thread_seat_limit_;
  int tunnel_seats_ = 0;
  std::vector<int> measured_seat_limits_;
  std::vector<int> thread_seats_;
  std::vector<int> moving_seats_;
  std::vector<bool> is_rebalancing_;
  /// Both by the id of a peer's endpoint.
  std::map<uint32_t, int> first_standby_seats_;
  std::map<uint32_t, int> drain_target_seats_;
  /// By the index of the thread and the id of the primary.
  std::map<std::pair<size_t, uint32_t>, StandbyRooms> standby_rooms_;
  UnreportedSeats handed_over_seats_;
  UnreportedSeats new_standby_seats_;
};

}  // namespace cuckoo::mixer
