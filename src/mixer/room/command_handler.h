#pragma once

#include "mixer/commands/former_clock.h"
#include "mixer/commands/request_limits.h"
#include "mixer/failover/record_replicator.h"
#include "mixer/room/seat_reservation.h"
#include "mixer/window_saver.h"

namespace cuckoo::mixer {

/// Checks a room's commands and joins, proposes them to its log, and makes their replies.
class CommandHandler {
 public:
  CommandHandler(HostedRoom& room, FenceKeeper& fence_keeper, WindowSaver& window_saver,
                 RoomTimeouts& timeouts, const TimeoutProposer& timeout_proposer,
                 const RecordReplicator& replicator, SeatReservation& seats)
      : room_(room),
        fence_keeper_(fence_keeper),
        window_saver_(window_saver),
        timeouts_(timeouts),
        timeout_proposer_(timeout_proposer),
        replicator_(replicator),
        seats_(seats) {}

  Future<Result<pb::RoomEvent>> apply_command(pb::RoomCommandRequest request);
  Future<Result<pb::JoinGrant>> join_member(pb::RoomJoinRequest request);

 private:
  Future<Result<pb::RoomEvent>> propose_command(const pb::RoomCommandRequest& request);
  /// Delays `outcome` until the stores have the capture windows too, unless they are down or slow.
  Future<Result<pb::RoomEvent>> await_saved_windows(Future<Result<pb::RoomEvent>> outcome);

  HostedRoom& room_;
  MixerContext& context_ = room_.get_context();
  FenceKeeper& fence_keeper_;
  WindowSaver& window_saver_;
  RoomTimeouts& timeouts_;
  const TimeoutProposer& timeout_proposer_;
  const RecordReplicator& replicator_;
  SeatReservation& seats_;
  FormerClockGuard former_clock_guard_;
  RequestLimits limits_;
};

}  // namespace cuckoo::mixer
