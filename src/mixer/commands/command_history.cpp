#include "mixer/commands/command_history.h"

#include <xxhash.h>

#include <algorithm>

#include "protocol/instance_hash.h"
#include "protocol/record_users.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {
namespace {

using PastCommand = pb::RoomRecord::PastCommand;
using PastCommands = google::protobuf::RepeatedPtrField<PastCommand>;

constexpr Tick kRetryPeriodTicks = 10min / kFrameDuration;
/// Each list keeps this many entries of any age.
constexpr int kMinPastCommands = 32;
/// Bounds what members can add to each list, and so to every write of the record.
constexpr int kMaxPastMemberCommands = 256;

/// Leaves out the user id, which an erasure removes from an event.
uint32_t hash_command(pb::Command command) {
  command.clear_user_id();
  const std::string bytes = command.SerializeAsString();
  return static_cast<uint32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

/// Release 0.2.0 reads only this, with 16 bits of the user id.
uint32_t hash_command_and_user(const pb::Command& command) {
  const std::string& user_id = command.user_id();
  return hash_command(command) ^
         (user_id.empty() ? 0U
                          : static_cast<uint16_t>(XXH3_64bits(user_id.data(), user_id.size())));
}

uint64_t hash_user(const pb::Command& command) {
  return protocol::hash_instance(command.user_id(), command.id());
}

bool has_same_hashes(const PastCommand& past, const pb::Command& command) {
  if (past.has_user_hash() && past.user_hash() != hash_user(command)) return false;
  // The hash lacks the user if the event had lost its user id before its result was retained.
  return past.command_hash() == hash_command_and_user(command) ||
         past.command_hash() == hash_command(command);
}

void append_past_command(PastCommands& commands, const PastCommand& command, Tick last_skip_tick,
                         Tick current_tick) {
  *commands.Add() = command;
  while (commands.size() > kMinPastCommands &&
         std::max(commands[0].tick(), last_skip_tick) + kRetryPeriodTicks < current_tick)
    commands.erase(commands.begin());
  if (std::ranges::count(commands, true, &PastCommand::is_from_member) > kMaxPastMemberCommands)
    commands.erase(std::ranges::find(commands, true, &PastCommand::is_from_member));
}

const PastCommand* find_past_command(const PastCommands& commands, uint64_t id,
                                     bool is_from_member) {
  const auto found = std::ranges::find_if(commands, [&](const PastCommand& command) {
    return command.id() == id && (is_from_member || !command.is_from_member());
  });
  return found == commands.end() ? nullptr : &*found;
}

Error make_reused_id_error() {
  return {ErrorCode::kConflict, "the command's id was used for a different command"};
}

}  // namespace

void retain_result(pb::RoomRecord& record, const pb::RoomEvent& event, Tick current_tick) {
  if (event.command().id() == 0 ||
      std::ranges::count(record.applied_commands(), event.sequence(), &PastCommand::sequence) > 0)
    return;
  PastCommand command;
  command.set_id(event.command().id());
  command.set_tick(event.tick());
  command.set_is_from_member(event.is_from_member());
  command.set_command_hash(hash_command_and_user(event.command()));
  if (!event.command().user_id().empty()) command.set_user_hash(hash_user(event.command()));
  command.set_sequence(event.sequence());
  if (event.has_segment()) *command.mutable_segment() = event.segment();
  command.set_is_imposed(event.is_imposed());
  command.set_is_capture_position_unknown(event.is_capture_position_unknown());
  append_past_command(*record.mutable_applied_commands(), command, record.last_skip_tick(),
                      current_tick);
}

void record_event(pb::RoomRecord& record, const pb::RoomEvent& event) {
  auto& events = *record.mutable_recent_events();
  *events.Add() = event;
  if (events.size() <= protocol::kRecentEventCount) return;
  retain_result(record, events[0], event.tick());
  events.erase(events.begin());
}

pb::RoomRecord extract_results(const pb::RoomRecord& record) {
  pb::RoomRecord results;
  *results.mutable_applied_commands() = record.applied_commands();
  *results.mutable_rejected_commands() = record.rejected_commands();
  *results.mutable_rejected_command_ids() = record.rejected_command_ids();
  // The recent events count at any age, so no entry may expire.
  for (const pb::RoomEvent& event : record.recent_events())
    retain_result(results, event, /*current_tick=*/0);
  return results;
}

void record_rejection(pb::RoomRecord& record, const PastCommand& rejection) {
  if (rejection.id() != 0 && !find_rejection(record, rejection.id(), rejection.is_from_member()))
    append_past_command(*record.mutable_rejected_commands(), rejection, record.last_skip_tick(),
                        rejection.tick());
}

std::optional<Result<pb::RoomEvent>> find_applied_event(const pb::RoomRecord& record,
                                                        const pb::Command& command,
                                                        bool is_from_member) {
  const PastCommand* past =
      find_past_command(record.applied_commands(), command.id(), is_from_member);
  const bool is_same_hash = past == nullptr || has_same_hashes(*past, command);
  for (const pb::RoomEvent& event : record.recent_events()) {
    if (event.command().id() != command.id() || (event.is_from_member() && !is_from_member))
      continue;
    if (event.command().SerializeAsString() == command.SerializeAsString()) return event;
    if (protocol::is_user_erased(event) && is_same_hash &&
        hash_command(event.command()) == hash_command(command))
      return event;
    return make_reused_id_error();
  }
  if (past == nullptr) return std::nullopt;
  if (!is_same_hash) return make_reused_id_error();
  pb::RoomEvent event;
  event.set_sequence(past->sequence());
  *event.mutable_command() = command;
  if (past->has_segment()) *event.mutable_segment() = past->segment();
  event.set_tick(past->tick());
  event.set_is_imposed(past->is_imposed());
  if (past->is_capture_position_unknown()) event.set_is_capture_position_unknown(true);
  if (past->is_from_member()) event.set_is_from_member(true);
  return event;
}

std::optional<ErrorCode> find_rejection(const pb::RoomRecord& record, uint64_t command_id,
                                        bool is_from_member) {
  if (const PastCommand* past =
          find_past_command(record.rejected_commands(), command_id, is_from_member))
    return static_cast<ErrorCode>(past->error_code());
  const auto& ids = record.rejected_command_ids();
  if (std::count(ids.begin(), ids.end(), command_id) > 0) return ErrorCode::kConflict;
  return std::nullopt;
}

}  // namespace cuckoo::mixer
