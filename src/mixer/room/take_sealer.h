#pragma once

#include <set>

#include "mixer/commands/room_timeouts.h"
#include "mixer/room/hosted_room.h"
#include "mixer/take_links.h"

namespace cuckoo::mixer {

/// Has the stores seal a room's takes, and then finishes them in the room's record.
class TakeSealer {
 public:
  TakeSealer(HostedRoom& room, const RoomTimeouts& timeouts, const TakeLinks& take_links)
      : room_(room), timeouts_(timeouts), take_links_(take_links) {}

  /// Starts the seals that the record calls for, unless they are running.
  void start_seals();
  /// The room's record is gone from etcd. The seals continue after the room's removal.
  void seal_lost_takes();
  /// False if start_seals() has a seal to start or to retry.
  [[nodiscard]] bool are_seals_running() const;

 private:
  Detached seal_take(pb::TakeDescription take);

  HostedRoom& room_;
  MixerContext& context_ = room_.get_context();
  const RoomTimeouts& timeouts_;
  const TakeLinks& take_links_;
  std::set<uint32_t> sealing_take_numbers_;
  /// Those of them that wait for their retry.
  int failed_seal_count_ = 0;
};

}  // namespace cuckoo::mixer
