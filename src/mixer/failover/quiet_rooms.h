#pragma once

#include <bitset>
#include <map>

#include "base/semaphore.h"
#include "mixer/failover/stall_record.h"
#include "mixer/realtime/room_view.h"

namespace cuckoo::mixer {

class MixRoom;
class ThreadHandle;
struct MixerContext;

inline constexpr Duration kMaintenanceInterval = 250ms;
/// A primary reviews its standbys and updates its link reports once a second, unless it has no
/// connected member and the mixer's seats and peers need no change.
inline constexpr Duration kMaxActivePrimarySkipTime = 1s - kMaintenanceInterval;
/// Rooms whose maintenance rounds are due in one step share a wake-up.
inline constexpr Duration kMaintenanceStep = kMaintenanceInterval / 5;

/// Returns when the round after one that begins at `now` is due.
Time get_next_round_time(Time now);

/// The state in which a maintenance round has left a room with nothing to decide.
struct QuietState {
  /// True if the room still has this state, and its other mixers are all connected.
  [[nodiscard]] bool matches_snapshot(const RoomSnapshot& snapshot) const;

  protocol::Epoch epoch = 0;
  uint32_t sequence = 0;
  bool is_primary = false;
  /// A longer gap starts a round, so that the standbys learn of it before this mixer can crash.
  uint32_t longest_gap_frame_sum = 0;
  std::bitset<kMaxSeats> connected_seats;
};

std::bitset<kMaxSeats> get_connected_seats(const RoomSnapshot& snapshot);

/// Lets rooms skip maintenance rounds while nothing happens to them. At the time of a skipped
/// round, one task checks all such rooms of a mix thread, without visiting their controllers. It
/// also advertises a stall of the control thread for them, so that lateness creates no work.
class QuietRooms {
 public:
  /// A round that is to run now.
  struct Round {
    Duration lateness{};
    /// The planned time of the rounds that were skipped before it.
    Duration skipped_time{};
    /// As of the last round before it.
    StallRecord stalls;
  };

  explicit QuietRooms(const MixerContext& context) : context_(context) {}

  /// Skips the rounds from `due_time` on, for at most `max_skipped_time`. Resolves at the first one
  /// that finds the room out of `state`, or the mixer short of etcd, stores or seats.
  Future<Round> skip_rounds(ThreadHandle& thread, std::shared_ptr<MixRoom> room, QuietState state,
                            StallRecord stalls, Time due_time, Duration max_skipped_time);

  /// A round holds a permit while it waits for its thread's snapshot. However many rooms are due,
  /// rounds then take only a part of each iteration of the event loop, and commands get the rest.
  Semaphore& get_round_permits(const ThreadHandle& thread);

 private:
  struct Entry {
    RoomId room_id = 0;
    std::shared_ptr<MixRoom> room;
    QuietState state;
    StallRecord stalls;
    Duration max_skipped_time{};
    Duration skipped_time{};
    Promise<Round> promise;
    bool is_quiet = true;
  };

  std::vector<Entry>& get_batch(ThreadHandle& thread, Time due_time);
  Detached check_batch(ThreadHandle& thread, Time due_time);
  /// True if a primary on the thread may have to replace a standby or to move.
  bool may_placements_change(size_t thread_index);
  /// Removes the entries that are not quiet, and starts their rounds.
  static void start_rounds(std::vector<Entry>& entries, Duration lateness);

  const MixerContext& context_;
  uint64_t directory_version_ = 0;
  Time directory_change_time_ = Time::min();
  /// By the time of their next check and the index of their thread.
  std::map<std::pair<Time, size_t>, std::vector<Entry>> batches_;
  /// By the index of their thread.
  std::map<size_t, Semaphore> round_permits_;
};

}  // namespace cuckoo::mixer
