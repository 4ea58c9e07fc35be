#include "mixer/commands/ambiguous_leave.h"

#include "mixer/commands/former_instances.h"
#include "protocol/capture.h"
#include "protocol/record_users.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {

bool is_anonymous_leave(const pb::RoomCommandRequest& request) {
  const pb::Command& command = request.command();
  return command.kind() == pb::COMMAND_LEAVE && command.flag() && request.has_issuer() &&
         request.instance_id() == 0 &&
         (command.user_id().empty() || command.user_id() == request.issuer().user_id());
}

Status check_resumption_order(const pb::RoomRecord& record, const pb::RoomJoinRequest& request,
                              RoomTime now) {
  // Bounds the wait of a run whose estimate of the room clock is behind.
  constexpr Duration kMaxRefusalTime = 30s;
  const pb::RoomEvent* leave = protocol::find_last_user_event(record, request.claims().user_id());
  const pb::JoinRequest& join = request.join();
  if (!join.is_resumption() || join.room_time_ns() == 0 || leave == nullptr ||
      !leave->is_resumable())
    return {};
  const RoomTime leave_time = get_tick_start(leave->tick() + protocol::kCaptureSkewTicks);
  if (RoomTime(Duration(join.room_time_ns())) > leave_time || now > leave_time + kMaxRefusalTime)
    return {};
  return Error{ErrorCode::kUnavailable, "the resumption's room_time_ns precedes the user's leave"};
}

void AmbiguousLeaveGuard::record_declaration(const pb::Member& member, uint32_t take_number) {
  Declaration& declaration = declarations_.at(member.seat_index());
  if (declaration.instance_id != member.instance_id()) declaration = {member.instance_id()};
  declaration.take_number = std::max(declaration.take_number, take_number);
}

bool AmbiguousLeaveGuard::may_owe_declaration(const pb::RoomRecord& record,
                                              const pb::Member& member) const {
  const Declaration& declaration = declarations_.at(member.seat_index());
  const uint32_t declared_number =
      declaration.instance_id == member.instance_id() ? declaration.take_number : 0;
  const auto is_owed_take = [&](const pb::TakeDescription& take) {
    return take.number() > declared_number;
  };
  const auto is_owed_capture = [&](const pb::RoomRecord::UnsettledCapture& capture) {
    return capture.instance_id() == member.instance_id() && capture.take_number() > declared_number;
  };
  return std::ranges::any_of(record.open_takes(), is_owed_take) ||
         std::ranges::any_of(record.unsettled_captures(), is_owed_capture);
}

Result<pb::RoomEvent> AmbiguousLeaveGuard::check_decision(const pb::RoomRecord& record,
                                                          const RoomSnapshot& snapshot,
                                                          Result<pb::RoomEvent> decision) const {
  if (!decision || decision->sequence() != 0) return decision;
  const pb::Member& member = *protocol::find_member(record.state(), decision->command().user_id());
  if (!has_displaced_instance(record, member.user_id())) return decision;
  // Before its own leave, a run stops capturing.
  const RoomSnapshot::Seat& seat = snapshot.seats.at(member.seat_index());
  if (seat.join_sequence != member.join_sequence() || (seat.is_connected() && seat.is_capturing)) {
    return Error{ErrorCode::kUnavailable,
                 "the leave has no Instance-Id, and the app instance with the seat is not leaving"};
  }
  // A run that is silent or offline looks the same whether or not it is leaving.
  decision->set_is_resumable(true);
  if (may_owe_declaration(record, member)) decision->set_keeps_capture_windows(true);
  return decision;
}

}  // namespace cuckoo::mixer
