#pragma once

#include <optional>
#include <string>

#include "mixer/failover/peer_clock.h"
#include "mixer/failover/peer_rpc.pb.h"

namespace cuckoo::mixer {

/// What a mixer knows of one peer.
struct PeerState {
  std::string rack;
  /// Absent until the peer answers, and whenever its last poll failed.
  std::optional<pb::PeerStatus> status;
  /// From the last answer; 0 before the first.
  uint32_t seat_limit = 0;
  double load_share = 0;
  /// Its last poll failed.
  bool is_silent = false;
  /// It is silent, in a lost rack. Shares leave it out before its registration ends.
  bool is_lost = false;
  PeerClock clock;
};

}  // namespace cuckoo::mixer
