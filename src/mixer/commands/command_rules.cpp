#include "mixer/commands/command_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "base/text.h"
#include "mixer/commands/capture_windows.h"
#include "mixer/commands/command_history.h"
#include "mixer/commands/former_instances.h"
#include "mixer/commands/invitations.h"
#include "mixer/commands/restrictions.h"
#include "mixer/commands/room_record.h"
#include "mixer/commands/unsettled_captures.h"
#include "protocol/instance_hash.h"
#include "protocol/record_users.h"
#include "protocol/ticket.h"

namespace cuckoo::mixer {
namespace {

constexpr int kMaxOpenTakes = 8;
constexpr int kMaxTakeSegments = 2000;
constexpr int kMaxTakeParticipants = 64;
constexpr int kMaxRunsPerParticipant = 256;
constexpr int kMaxRevocations = 256;
constexpr char kUnseatedMessage[] = "the ticket's user has no seat in the room; join it first";
constexpr char kReplacedMessage[] = "the same user has joined the room from another app instance";

Error make_conflict(std::string message) { return {ErrorCode::kConflict, std::move(message)}; }
Error make_denial(std::string message) {
  return {ErrorCode::kPermissionDenied, std::move(message)};
}
Error make_invalid(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

/// Returns the member whose seat `claims` may use, or null. A guest's ticket uses only a seat of
/// its own role.
const pb::Member* find_ticket_member(const pb::RoomRecord& record, const pb::TicketClaims& claims) {
  const pb::Member* member = protocol::find_member(record.state(), claims.user_id());
  const bool has_other_role =
      member != nullptr && claims.invitation_id() != 0 && member->role() != claims.role();
  return has_other_role ? nullptr : member;
}

Status check_permission(const pb::RoomRecord& record, const pb::RoomCommandRequest& request,
                        const pb::Command& command) {
  const pb::TicketClaims& issuer = request.issuer();
  if (Status status = check_ticket(record, issuer); !status) return status;
  // A repeated leave is a conflict.
  const bool is_own_leave =
      command.kind() == pb::COMMAND_LEAVE && command.user_id() == issuer.user_id();
  const pb::Member* member = protocol::find_member(record.state(), issuer.user_id());
  if (member != nullptr && request.instance_id() != 0 &&
      request.instance_id() != member->instance_id()) {
    return is_own_leave ? make_conflict(kReplacedMessage) : make_denial(kReplacedMessage);
  }
  if (!is_own_leave && find_ticket_member(record, issuer) == nullptr)
    return make_denial(kUnseatedMessage);
  if (command.kind() == pb::COMMAND_INVITE && command.new_invitation().role() == pb::ROLE_HOST)
    return make_denial("only the backend may invite a host");
  if (command.kind() == pb::COMMAND_INVITE || command.kind() == pb::COMMAND_REVOKE_INVITATION ||
      command.revokes_invitation())
    return check_inviter(record, issuer, request.coordinator_unix_ms());
  if (issuer.role() == pb::ROLE_HOST) return {};
  switch (command.kind()) {
    case pb::COMMAND_LEAVE:
    case pb::COMMAND_SET_READY:
    case pb::COMMAND_SET_MUTED:
    case pb::COMMAND_SET_GAIN:
      if (command.user_id() == issuer.user_id()) return check_restriction(record, issuer, command);
      return make_denial("only a host may send this command for another member");
    case pb::COMMAND_REMOVE:
    case pb::COMMAND_CLOSE:
      return make_denial("only a host may remove a member or close the room");
    default:
      if (issuer.role() == pb::ROLE_LISTENER)
        return make_denial("a listener may not control the song");
      if (record.state().settings().only_hosts_command())
        return make_denial("only a host may control the song in this room");
      return {};
  }
}

/// Returns `request`'s command with only the fields that its kind uses, or why they are invalid.
Result<pb::Command> read_command(const pb::RoomCommandRequest& request) {
  const pb::Command& input = request.command();
  if (input.id() == 0) return make_invalid("the command's id must not be 0");
  pb::Command command;
  command.set_id(input.id());
  command.set_kind(input.kind());
  switch (input.kind()) {
    case pb::COMMAND_PLAY:
    case pb::COMMAND_PAUSE:
    case pb::COMMAND_STOP:
    case pb::COMMAND_CLOSE:
      return command;
    case pb::COMMAND_SEEK:
      if (input.frame_index() >= protocol::kMaxFrameIndex)
        return make_invalid("the seek position must be under 4 hours");
      command.set_frame_index(input.frame_index());
      return command;
    case pb::COMMAND_SET_SONG:
      if (std::max(input.song().id().size(), input.song().track_hash().size()) >
          protocol::kMaxSongFieldBytes) {
        return make_invalid(
            fmt::format("the song's id and track_hash must each be at most {} bytes",
                        protocol::kMaxSongFieldBytes));
      }
      if (input.song().frame_count() > protocol::kMaxFrameIndex)
        return make_invalid("the song's length must be at most 4 hours");
      *command.mutable_song() = input.song();
      command.DiscardUnknownFields();
      return command;
    case pb::COMMAND_SET_GAIN:
      if (!(input.gain_db() >= protocol::kMinGainDb && input.gain_db() <= protocol::kMaxGainDb)) {
        return make_invalid(fmt::format("gain_db is {} but must be from {} to {}", input.gain_db(),
                                        protocol::kMinGainDb, protocol::kMaxGainDb));
      }
      command.set_gain_db(input.gain_db());
      break;
    case pb::COMMAND_LEAVE:
    case pb::COMMAND_SET_READY:
    case pb::COMMAND_SET_MUTED:
      command.set_flag(input.flag());
      break;
    case pb::COMMAND_REMOVE:
      if (input.revokes_invitation()) command.set_revokes_invitation(true);
      break;
    case pb::COMMAND_INVITE:
      *command.mutable_new_invitation() = input.new_invitation();
      if (request.has_issuer()) command.set_invitation_id(request.issuer().invitation_id());
      return command;
    case pb::COMMAND_REVOKE_INVITATION:
      if (!input.has_invitation_id()) return make_invalid("invitation_id is required");
      command.set_invitation_id(input.invitation_id());
      return command;
    default:
      return make_invalid(
          fmt::format("command kind {} cannot be sent to a room", static_cast<int>(input.kind())));
  }
  command.set_user_id(input.user_id().empty() ? request.issuer().user_id() : input.user_id());
  if (command.user_id().empty() || command.user_id().size() > protocol::kMaxUserIdBytes) {
    return make_invalid(fmt::format("user_id must be 1 to {} bytes", protocol::kMaxUserIdBytes));
  }
  return command;
}

Error make_repeated_rejection(ErrorCode code) {
  return {code, "an earlier attempt of this command was rejected"};
}

Status check_segment_limit(const pb::RoomRecord& record) {
  const pb::TakeDescription* take = find_open_take(record, record.state().take_number());
  if (take != nullptr && take->segments_size() >= kMaxTakeSegments) {
    return make_conflict(fmt::format("a take has at most {} plays, pauses and seeks; stop it first",
                                     kMaxTakeSegments));
  }
  return {};
}

Status check_capture_gap_limit(const pb::RoomRecord& record, const std::string& user_id) {
  bool is_at_limit = false;
  const auto check_windows = [&](const pb::Participant& participant, bool is_stopped) {
    is_at_limit |= !may_be_capturing(participant) &&
                   count_capture_gaps(participant) >=
                       kMaxCaptureGaps + (is_stopped ? kMaxCaptureGapsAfterStop : 0);
  };
  for (const pb::TakeDescription& take : record.open_takes()) {
    const auto participant =
        std::ranges::find(take.participants(), user_id, &pb::Participant::user_id);
    if (participant != take.participants().end() && !take.is_sealing())
      check_windows(*participant, take.stop_sequence() != 0);
  }
  for (const auto& capture : record.unsettled_captures()) {
    if (protocol::is_instance_of_user(capture, user_id))
      check_windows(describe_windows(0, capture).participants(0), true);
  }
  if (!is_at_limit) return {};
  return make_conflict(
      fmt::format("a singer returns from at most {} mutes and leaves in one take; stop it first",
                  kMaxCaptureGaps));
}

Status check_state(const pb::RoomRecord& record, const pb::Command& command) {
  const pb::RoomState& state = record.state();
  if (state.is_closed()) return make_conflict("the room is closed");
  if (Status status = check_invitation_state(record, command); !status) return status;
  switch (command.kind()) {
    case pb::COMMAND_PLAY:
      if (state.playback() == pb::PLAYBACK_PLAYING)
        return make_conflict("the song is already playing");
      if (state.take_number() == 0 && record.open_takes_size() >= kMaxOpenTakes) {
        return make_conflict(fmt::format("{} earlier takes are still being saved", kMaxOpenTakes));
      }
      return check_segment_limit(record);
    case pb::COMMAND_PAUSE:
      if (state.playback() != pb::PLAYBACK_PLAYING) return make_conflict("no song is playing");
      return check_segment_limit(record);
    case pb::COMMAND_SEEK:
      if (state.song().frame_count() != 0 && command.frame_index() >= state.song().frame_count()) {
        return make_invalid("the seek position is past the end of the song");
      }
      return check_segment_limit(record);
    case pb::COMMAND_STOP:
      return state.playback() == pb::PLAYBACK_STOPPED ? make_conflict("the room is already stopped")
                                                      : Status();
    case pb::COMMAND_SET_SONG:
      return state.playback() != pb::PLAYBACK_STOPPED
                 ? make_conflict("the song can change only while the room is stopped")
                 : Status();
    case pb::COMMAND_CLOSE:
    case pb::COMMAND_INVITE:
    case pb::COMMAND_REVOKE_INVITATION:
      return {};
    case pb::COMMAND_REMOVE:
      if (record.revocations_size() < kMaxRevocations ||
          protocol::find_user_entry(record, record.revocations(), command.user_id()) !=
              record.revocations().end())
        return {};
      return make_conflict(
          fmt::format("at most {} users can be removed from one room", kMaxRevocations));
    default:
      if (protocol::find_member(state, command.user_id()) != nullptr) return {};
      // A singer whose seat has timed out may be singing on.
      if (command.kind() == pb::COMMAND_SET_MUTED &&
          find_timed_out_instance(record, command.user_id()) != nullptr)
        return {};
      return make_conflict(
          fmt::format("user {} is not in the room", quote_text(command.user_id())));
  }
}

/// A host's own mute or gain binds nobody, except that it replaces what was imposed on that host.
bool is_imposed(const pb::RoomRecord& record, const pb::RoomCommandRequest& request,
                const pb::Command& command) {
  if (command.kind() != pb::COMMAND_SET_MUTED && command.kind() != pb::COMMAND_SET_GAIN)
    return false;
  return command.user_id() != request.issuer().user_id() ||
         (request.issuer().role() == pb::ROLE_HOST && is_restricted(record, command.user_id()));
}

/// True if a command, not a timeout, took the user's seat.
bool was_unseated_by_command(const pb::RoomRecord& record, const std::string& user_id) {
  bool is_by_command = false;
  for (const pb::RoomEvent& event : record.recent_events()) {
    const pb::Command& command = event.command();
    if (command.kind() == pb::COMMAND_LEAVE && command.user_id() == user_id)
      is_by_command = command.id() != 0;
  }
  return is_by_command;
}

/// Decides whether a run that does not have the user's seat may take it.
Status check_instance(const pb::RoomRecord& record, const pb::TicketClaims& claims,
                      const pb::JoinRequest& join) {
  const std::string& user_id = claims.user_id();
  const uint64_t current_id = get_current_instance_id(record, user_id);
  const bool has_timed_out = current_id == join.instance_id();
  const bool has_ended = has_instance_ended(record, user_id, join.instance_id());
  if (!join.is_resumption() && (has_ended || has_timed_out))
    return make_denial("this app instance has joined before, and has left or been replaced");
  if (!has_ended && is_join_cancelled(record, user_id, join.instance_id()))
    return make_denial("this app instance has ended");
  if (has_timed_out) return {};
  if (join.is_resumption() && current_id != 0) return make_denial(kReplacedMessage);
  const uint32_t dropped_sequence = get_dropped_instance_sequence(record, user_id);
  // A run that the record does not list may have lost its seat under an earlier release.
  if (join.is_resumption() &&
      (has_ended || dropped_sequence != 0 || was_unseated_by_command(record, user_id)))
    return make_denial("the member has left the room");
  if (claims.issued_sequence() < dropped_sequence) {
    return make_denial(
        "too many app instances have ended in the room since the ticket was issued; get a new one");
  }
  return record.state().is_closed() ? make_conflict("the room is closed") : Status();
}

Status check_singer_limits(const pb::RoomRecord& record, const pb::RoomJoinRequest& request) {
  const pb::TakeDescription* take = find_open_take(record, record.state().take_number());
  if (take == nullptr || request.claims().role() == pb::ROLE_LISTENER) return {};
  const auto participant = std::ranges::find(take->participants(), request.claims().user_id(),
                                             &pb::Participant::user_id);
  if (participant == take->participants().end()) {
    if (take->participants_size() < kMaxTakeParticipants) return {};
    return make_conflict(
        fmt::format("a take has at most {} singers; join after it", kMaxTakeParticipants));
  }
  if (participant->declarations_size() < kMaxRunsPerParticipant ||
      has_declaration(*participant, request.join().instance_id()))
    return {};
  return make_conflict(fmt::format(
      "a take has at most {} app instances of one singer; join after it", kMaxRunsPerParticipant));
}

Result<pb::Member> assign_seat(const pb::RoomRecord& record, const std::string& user_id) {
  const pb::RoomState& state = record.state();
  if (std::cmp_greater_equal(state.members_size(), state.settings().seat_count())) {
    return make_conflict(
        fmt::format("all {} seats of the room are taken", state.settings().seat_count()));
  }
  unsigned taken_seats = 0;
  for (const pb::Member& other : state.members()) taken_seats |= 1U << other.seat_index();
  pb::Member member;
  member.set_seat_index(std::countr_one(taken_seats));
  restore_restriction(record, user_id, member);
  for (const pb::TakeDescription& take : record.open_takes()) {
    const auto participant =
        std::ranges::find(take.participants(), user_id, &pb::Participant::user_id);
    if (participant != take.participants().end()) member.set_id(participant->member_id());
  }
  if (member.id() == 0) member.set_id(state.sequence() + 1);
  return member;
}

}  // namespace

pb::RoomEvent make_mixer_event(pb::CommandKind kind) {
  pb::RoomEvent event;
  event.mutable_command()->set_kind(kind);
  return event;
}

Status check_ticket(const pb::RoomRecord& record, const pb::TicketClaims& claims) {
  const auto revocation = protocol::find_user_entry(record, record.revocations(), claims.user_id());
  if (revocation != record.revocations().end() && claims.issued_sequence() < revocation->sequence())
    return make_denial(std::string(protocol::kRevokedTicketMessage));
  return {};
}

Status check_seated_member(const pb::RoomRecord& record, const pb::TicketClaims& claims) {
  if (Status status = check_ticket(record, claims); !status) return status;
  if (find_ticket_member(record, claims) != nullptr) return {};
  return make_denial(kUnseatedMessage);
}

Status check_command_fields(const pb::RoomCommandRequest& request) {
  const Result<pb::Command> command = read_command(request);
  return command ? Status() : command.error();
}

Result<pb::RoomEvent> decide_command(const pb::RoomRecord& record,
                                     const pb::RoomCommandRequest& request) {
  const Result<pb::Command> command = read_command(request);
  if (!command) return command.error();
  if (request.cancels_join()) return make_conflict("the app instance has ended");
  const bool is_from_member = request.has_issuer();
  if (auto event = find_applied_event(record, *command, is_from_member)) return std::move(*event);
  Status status = is_from_member ? check_permission(record, request, *command) : Status();
  if (status) status = check_state(record, *command);
  if (status && command->kind() == pb::COMMAND_SET_MUTED && !command->flag())
    status = check_capture_gap_limit(record, command->user_id());
  const std::optional<ErrorCode> rejection = find_rejection(record, command->id(), is_from_member);
  if (rejection && !status.has_error(*rejection)) return make_repeated_rejection(*rejection);
  if (!status) return status.error();
  pb::RoomEvent event;
  *event.mutable_command() = *command;
  if (is_from_member) event.set_is_from_member(true);
  if (command->kind() == pb::COMMAND_INVITE)
    event.set_coordinator_unix_ms(request.coordinator_unix_ms());
  event.set_is_imposed(is_imposed(record, request, *command));
  if (event.is_imposed()) status = check_restriction_count(record, *command);
  if (!status) return status.error();
  return event;
}

std::optional<Result<pb::RoomEvent>> find_first_result(const pb::RoomRecord& results,
                                                       const pb::RoomCommandRequest& request) {
  const Result<pb::Command> command = read_command(request);
  if (!command) return std::nullopt;
  if (auto event = find_applied_event(results, *command, request.has_issuer())) return event;
  if (const auto code = find_rejection(results, command->id(), request.has_issuer()))
    return make_repeated_rejection(*code);
  return std::nullopt;
}

Result<pb::RoomEvent> decide_join(const pb::RoomRecord& record,
                                  const pb::RoomJoinRequest& request) {
  const pb::TicketClaims& claims = request.claims();
  if (claims.user_id().size() > protocol::kMaxUserIdBytes ||
      claims.name().size() > protocol::kMaxNameBytes) {
    return make_invalid("the ticket's user_id or name is too long");
  }
  if (const Status status = check_ticket(record, claims); !status) return status.error();
  pb::RoomEvent event = make_mixer_event(pb::COMMAND_JOIN);
  const pb::Member* seated = protocol::find_member(record.state(), claims.user_id());
  if (seated != nullptr && seated->instance_id() == request.join().instance_id()) {
    event.set_sequence(seated->join_sequence());
    return event;
  }
  if (request.is_ticket_expired())
    return Error{ErrorCode::kUnauthenticated, "the ticket has expired, and its run has no seat"};
  if (const Status status = check_instance(record, claims, request.join()); !status)
    return status.error();
  if (const Status status = check_guest_join(record, request); !status) return status.error();
  if (const Status status = check_singer_limits(record, request); !status) return status.error();

  Result<pb::Member> member =
      seated != nullptr ? Result<pb::Member>(*seated) : assign_seat(record, claims.user_id());
  if (!member) return member.error();
  const auto* timed_out = find_timed_out_instance(record, claims.user_id());
  if (timed_out != nullptr && request.join().is_resumption()) {
    member->set_is_muted(member->is_muted() || timed_out->is_muted());
    member->set_gain_db(timed_out->gain_db());
  } else if (seated == nullptr && has_inherited_mute(record, claims)) {
    member->set_is_muted(true);
  }
  if (!check_capture_gap_limit(record, claims.user_id())) member->set_is_muted(true);
  member->set_user_id(claims.user_id());
  member->set_name(claims.name());
  member->set_is_name_public(claims.is_name_public());
  member->set_role(claims.role());
  member->clear_invitation_id();
  if (claims.invitation_id() != 0) member->set_invitation_id(claims.invitation_id());
  member->set_join_sequence(record.state().sequence() + 1);
  member->set_instance_id(request.join().instance_id());
  event.mutable_command()->set_user_id(claims.user_id());
  *event.mutable_member() = *member;
  return event;
}

}  // namespace cuckoo::mixer
