#pragma once

#include "mixer/realtime/peer_table.h"
#include "mixer/realtime/room_view.h"

namespace cuckoo::mixer {

/// Until when a room's frames may have been captured for this mixer to save them. A mixer that was
/// replaced unnoticed lacks its successor's mutes, removals and joins.
///
/// The lease renews itself until one of the room's mixers is lost or this thread stalls. From then
/// on the control thread must renew it.
class SaveLease {
 public:
  /// Less than the shortest time from a second join's announcement to the new run's first frame.
  static constexpr Duration kDuration = 440ms;

  /// At `check_time`, this mixer had missed no event.
  void renew(Time check_time) { end_time_ = std::max(end_time_, check_time + kDuration); }
  /// At `check_time`, this mixer had not been replaced.
  void start_self_renewal(Time check_time) { self_renewal_start_time_ = check_time; }
  void stop_self_renewal() { self_renewal_start_time_.reset(); }
  [[nodiscard]] bool is_self_renewing(const PeerTable& peers) const {
    return self_renewal_start_time_ >= peers.get_long_stall_end_time();
  }

  bool check_capture_time(Time now, Time capture_time, const PeerTable& peers,
                          const RoomView& view) {
    if (now + kDuration - kSelfRenewalInterval > end_time_ && is_self_renewing(peers)) {
      const auto is_lost = [&](const RoomView::Mixer& mixer) {
        return peers.is_lost(now, mixer.id);
      };
      std::ranges::any_of(view.mixers, is_lost) ? stop_self_renewal() : renew(now);
    }
    return capture_time < end_time_;
  }

 private:
  static constexpr Duration kSelfRenewalInterval = 100ms;

  Time end_time_ = Time::min();
  std::optional<Time> self_renewal_start_time_ = Time::min();
};

}  // namespace cuckoo::mixer
