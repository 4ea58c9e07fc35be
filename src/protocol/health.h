#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace cuckoo::protocol {

/// A member stays with a primary that lacks etcd for at most this long without asking a
/// coordinator. A room that was placed again waits as long for its members before any command.
inline constexpr Duration kMemberLeaseDuration = 15s;

/// Orders mixers by their fitness to be a room's primary. Only comparisons are meaningful.
enum class HealthRank : uint8_t {
  kDraining = 0,
  kRefusesRooms = 1,
  kOverloaded = 3,
  kFull = 4,
};

/// True if the mixer is only overloaded or without etcd, which often ends by itself.
constexpr bool is_transient(HealthRank rank) { return rank == HealthRank::kOverloaded; }

/// What limits a mixer's fitness to be one room's primary. The default is full health.
struct Health {
  bool operator==(const Health&) const = default;

  /// The loss of the stores weighs more than that of etcd.
  [[nodiscard]] constexpr HealthRank get_rank() const {
    if (is_draining) return HealthRank::kDraining;
    if (refuses_rooms) return HealthRank::kRefusesRooms;
    const auto rank = static_cast<HealthRank>(static_cast<int>(HealthRank::kFull) -
                                              (has_lost_etcd ? 1 : 0) - (has_lost_stores ? 2 : 0));
    return is_overloaded ? std::min(rank, HealthRank::kOverloaded) : rank;
  }

  bool is_draining = false;
  /// A standby that takes a room only from a draining primary.
  bool refuses_rooms = false;
  bool is_overloaded = false;
  bool has_lost_etcd = false;
  bool has_lost_stores = false;
  /// It has lost etcd and most of its peers, so its rooms may have to be placed again.
  bool is_isolated = false;
};

/// Requires the rank of a primary that is not overloaded.
constexpr bool implies_etcd_loss(HealthRank rank) {
  return rank == Health{.has_lost_etcd = true}.get_rank() ||
         rank == Health{.has_lost_etcd = true, .has_lost_stores = true}.get_rank();
}

}  // namespace cuckoo::protocol
