#include "mixer/commands/ambiguous_leave.h"

#include "mixer/commands/former_instances.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {

bool is_anonymous_leave(const pb::RoomCommandRequest& request) {
  const pb::Command& command = request.command();
  return command.kind() == pb::COMMAND_LEAVE && command.flag() && request.has_issuer() &&
         request.instance_id() == 0 &&
         (command.user_id().empty() || command.user_id() == request.issuer().user_id());
}

void AmbiguousLeaveGuard::record_declaration(const pb::Member& member, uint32_t take_number) {
  Declaration& declaration = declarations_.at(member.seat_index());
  if (declaration.instance_id != member.instance_id()) declaration = {member.instance_id()};
  declaration.take_number = std::max(declaration.take_number, take_number);
}

bool AmbiguousLeaveGuard::owes_declaration(const pb::Member& member, uint32_t take_number) const {
  const Declaration& declaration = declarations_.at(member.seat_index());
  return take_number != 0 && member.role() != pb::ROLE_LISTENER &&
         (declaration.instance_id != member.instance_id() || declaration.take_number < take_number);
}

Result<pb::RoomEvent> AmbiguousLeaveGuard::check_decision(const pb::RoomRecord& record,
                                                          const RoomSnapshot& snapshot,
                                                          Result<pb::RoomEvent> decision) const {
  if (!decision || decision->sequence() != 0) return decision;
  const pb::Member& member = *protocol::find_member(record.state(), decision->command().user_id());
  if (!has_displaced_instance(record, member.user_id())) return decision;
  // Before its own leave, a run stops capturing and declares the take that is recording.
  const RoomSnapshot::Seat& seat = snapshot.seats.at(member.seat_index());
  if (seat.join_sequence != member.join_sequence() || (seat.is_connected() && seat.is_capturing) ||
      owes_declaration(member, record.state().take_number())) {
    return Error{ErrorCode::kUnavailable,
                 "the leave has no Instance-Id, and the app instance with the seat is not leaving"};
  }
  // A run that captures nothing behaves the same whether or not it is leaving.
  decision->set_is_resumable(true);
  return decision;
}

}  // namespace cuckoo::mixer
