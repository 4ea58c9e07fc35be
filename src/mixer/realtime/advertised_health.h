#pragma once

#include "mixer/realtime/overload_detector.h"
#include "protocol/media_packets.h"

namespace cuckoo::mixer {

/// The health of a mixer whose control thread does not run, and last reported `as_primary`.
constexpr protocol::Health get_stalled_health(protocol::Health as_primary, bool is_primary) {
  if (!is_primary) return {.is_draining = true};
  return {.is_draining = as_primary.is_draining, .has_lost_etcd = true, .has_lost_stores = true};
}

/// The health that a mixer advertises to one room's members, in each of its two roles.
class AdvertisedHealth {
 public:
  /// Returns true if the rank of the health as a standby has risen.
  bool set_health(protocol::Health as_primary, protocol::Health as_standby) {
    as_primary_ = as_primary;
    is_expired_ = false;
    return std::exchange(as_standby_, as_standby).get_rank() < as_standby.get_rank();
  }
  /// A standby that a command needs accepts the room although it is short of CPU. Returns true if
  /// the need is new.
  bool set_needed(bool is_needed) { return !std::exchange(is_needed_, is_needed) && is_needed; }
  /// The health was last set on behalf of a hung control thread.
  void mark_expired() { is_expired_ = true; }

  [[nodiscard]] bool is_expired() const { return is_expired_; }
  /// Without an overload of the thread.
  [[nodiscard]] protocol::Health get_primary_health() const { return as_primary_; }
  [[nodiscard]] protocol::Health get_health(const OverloadDetector& overload, bool is_primary,
                                            bool is_mixing) const {
    protocol::Health health = is_primary ? as_primary_ : as_standby_;
    health.is_overloaded = overload.was_just_overloaded() ||
                           (!is_primary && (overload.lacks_seats(is_mixing) ||
                                            (overload.is_short_of_cpu() && !is_needed_)));
    return health;
  }

 private:
  protocol::Health as_primary_;
  protocol::Health as_standby_{.is_draining = true};
  bool is_expired_ = false;
  bool is_needed_ = false;
};

}  // namespace cuckoo::mixer
