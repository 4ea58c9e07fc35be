#pragma once

#include "client/spool/upload_channel.h"
#include "protocol/room.pb.h"

namespace cuckoo::session {

/// A member's requests to the coordinators. The implementation holds the ticket. Each call
/// resolves within a few seconds, and moves to another coordinator if one does not answer.
class ControlChannel : public spool::UploadChannel {
 public:
  virtual Future<Result<pb::JoinGrant>> join_room(pb::JoinRequest request) = 0;
  /// Any error but kUnknownOutcome means that this call did not and will not apply the command.
  virtual Future<Result<pb::RoomEvent>> send_command(pb::Command command) = 0;
  /// True if the last attempt of any call got no response at all.
  [[nodiscard]] virtual bool is_offline() const { return false; }
};

}  // namespace cuckoo::session
