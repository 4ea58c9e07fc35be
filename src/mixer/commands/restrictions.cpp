#include "mixer/commands/restrictions.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/record_users.h"

namespace cuckoo::mixer {
namespace {

using Restriction = pb::RoomRecord::Restriction;

constexpr int kMaxRestrictions = 256;

/// Returns an empty restriction if the user has none.
const Restriction& get_restriction(const pb::RoomRecord& record, const std::string& user_id) {
  const auto found = protocol::find_user_entry(record, record.restrictions(), user_id);
  return found == record.restrictions().end() ? Restriction::default_instance() : *found;
}

}  // namespace

Status check_restriction(const pb::RoomRecord& record, const pb::TicketClaims& issuer,
                         const pb::Command& command) {
  const Restriction& restriction = get_restriction(record, command.user_id());
  if (command.kind() == pb::COMMAND_SET_MUTED && !command.flag() &&
      (restriction.is_muted() || has_inherited_mute(record, issuer)))
    return Error{ErrorCode::kPermissionDenied, "only a host may undo a host's mute"};
  if (command.kind() == pb::COMMAND_SET_GAIN && restriction.has_max_gain_db() &&
      command.gain_db() > restriction.max_gain_db()) {
    return Error{ErrorCode::kPermissionDenied,
                 fmt::format("gain_db is {}, but a host has limited it to {}", command.gain_db(),
                             restriction.max_gain_db())};
  }
  return {};
}

Status check_restriction_count(const pb::RoomRecord& record, const pb::Command& command) {
  if (record.restrictions_size() < kMaxRestrictions || is_restricted(record, command.user_id()))
    return {};
  return Error{ErrorCode::kConflict,
               fmt::format("hosts can set the mute or gain of at most {} users in one room",
                           kMaxRestrictions)};
}

bool is_restricted(const pb::RoomRecord& record, const std::string& user_id) {
  return protocol::find_user_entry(record, record.restrictions(), user_id) !=
         record.restrictions().end();
}

bool has_imposed_mute(const pb::RoomRecord& record, const std::string& user_id) {
  return get_restriction(record, user_id).is_muted();
}

bool has_inherited_mute(const pb::RoomRecord& record, const pb::TicketClaims& claims) {
  return std::ranges::any_of(claims.muted_user_ids(), [&](const std::string& user_id) {
    return has_imposed_mute(record, user_id);
  });
}

void record_restriction(pb::RoomRecord& record, const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  Restriction restriction = get_restriction(record, command.user_id());
  restriction.set_user_id(command.user_id());
  if (command.kind() == pb::COMMAND_SET_MUTED) {
    restriction.set_is_muted(command.flag());
  } else {
    restriction.set_max_gain_db(command.gain_db());
  }
  auto& restrictions = *record.mutable_restrictions();
  const auto earlier = protocol::find_user_entry(record, restrictions, command.user_id());
  if (earlier != restrictions.end()) restrictions.erase(earlier);
  if (restriction.is_muted() || restriction.has_max_gain_db())
    *restrictions.Add() = std::move(restriction);
}

void restore_restriction(const pb::RoomRecord& record, const std::string& user_id,
                         pb::Member& member) {
  const Restriction& restriction = get_restriction(record, user_id);
  member.set_is_muted(restriction.is_muted());
  member.set_gain_db(restriction.max_gain_db());
}

}  // namespace cuckoo::mixer
