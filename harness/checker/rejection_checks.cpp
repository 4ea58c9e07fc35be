// A rejected command needs a cause that the history shows.

#include <set>
#include <span>

#include "harness/checker/room_checks.h"
#include "protocol/room.pb.h"

namespace cuckoo::checker {
namespace {

using history::CommandRecord;

// The lowest limits of docs/api.md.
constexpr double kCommandBurstSize = 10;
constexpr double kCommandsPerSecond = 2;
constexpr ptrdiff_t kMaxUnfinishedTakes = 8;

bool is_playback_change(uint32_t kind) {
  return kind == pb::COMMAND_PLAY || kind == pb::COMMAND_PAUSE || kind == pb::COMMAND_STOP ||
         kind == pb::COMMAND_CLOSE;
}

/// Returns each play, pause, stop or close that can have been the latest during `period`.
std::set<uint32_t> find_possible_states(const RoomView& room, Period period) {
  // By sequence number: the kind, and the period in which it was committed.
  std::map<uint32_t, std::pair<uint32_t, Period>> changes;
  for (const auto& [sequence, event] : room.events) {
    if (is_playback_change(event.command_kind) && !room.commands.contains(event.command_id))
      changes[sequence] = {event.command_kind, {event.time - kNodeRecoveryTime, event.time}};
  }
  std::set<uint32_t> unordered_kinds;
  for (const CommandRecord& command : room.records.commands) {
    if (!is_playback_change(command.kind)) continue;
    if (command.request.error_code == 0) {
      changes[command.sequence] = {command.kind, command.request.interval};
    } else if (has_error(command, ErrorCode::kUnknownOutcome) &&
               command.request.interval.start <= period.end) {
      unordered_kinds.insert(command.kind);
    }
  }
  std::set<uint32_t> kinds{pb::COMMAND_STOP};
  for (const auto& [sequence, change] : changes) {
    if (change.second.end < period.start) kinds.clear();
    if (change.second.start <= period.end) kinds.insert(change.first);
  }
  kinds.merge(unordered_kinds);
  return kinds;
}

bool may_conflict(const RoomView& room, const CommandRecord& command,
                  const std::set<uint32_t>& states) {
  const Period period(command.request.interval);
  const auto is_unfinished = [&](const history::TakeHistory& take) {
    const auto segment = room.segments.find(take.number);
    return take.finish_time > period.start &&
           (segment == room.segments.end() || segment->second.time < period.end);
  };
  switch (command.kind) {
    case pb::COMMAND_PLAY:
      return states.contains(pb::COMMAND_PLAY) ||
             std::ranges::count_if(room.records.takes, is_unfinished) >= kMaxUnfinishedTakes;
    case pb::COMMAND_PAUSE:
      return states.contains(pb::COMMAND_PAUSE) || states.contains(pb::COMMAND_STOP);
    case pb::COMMAND_STOP:
      return states.contains(pb::COMMAND_STOP);
    default:
      return false;
  }
}

/// A request that has timed out can still reach the primary, and the command's event then shows it.
Duration find_last_arrival_time(const RoomView& room, const CommandRecord& command) {
  Duration time = command.request.interval.end;
  if (!has_error(command, ErrorCode::kUnknownOutcome)) return time;
  for (const auto& [sequence, event] : room.events) {
    if (event.command_id == command.id) time = std::max<Duration>(time, event.time);
  }
  return time;
}

/// Whether some run of commands up to the answer to `command` can have emptied a token bucket.
bool may_exceed_rate(const RoomView& room, const CommandRecord& command) {
  const std::vector<CommandRecord>& commands = room.records.commands;
  const auto end = std::ranges::partition_point(commands, [&](const CommandRecord& other) {
    return other.request.interval.start <= command.request.interval.end;
  });
  const Duration send_time = command.request.interval.start;
  std::vector<Duration> spans;
  for (const CommandRecord& other : std::span(commands.begin(), end))
    spans.push_back(std::max(send_time - find_last_arrival_time(room, other), Duration()));
  std::ranges::sort(spans);
  for (size_t index = 0; index < spans.size(); ++index) {
    if (static_cast<double>(index + 1) >
        kCommandBurstSize + kCommandsPerSecond * to_seconds(spans[index])) {
      return true;
    }
  }
  return false;
}

/// The history does not name a command's sender, who may be any member that lost its seat.
bool may_sender_have_left(const RoomView& room, Period period) {
  return std::ranges::any_of(room.clients, [&](const ClientView& client) {
    return period.contains(client.records.end_time) ||
           client.has_event(history::ClientEventKind::kOutage,
                            period.widen_by(kNodeRecoveryTime, 0s));
  });
}

bool has_cause(const RoomView& room, const CommandRecord& command) {
  if (has_error(command, ErrorCode::kRateLimited)) return may_exceed_rate(room, command);
  const std::set<uint32_t> states = find_possible_states(room, command.request.interval);
  if (states.contains(pb::COMMAND_CLOSE)) return true;
  if (has_error(command, ErrorCode::kConflict)) return may_conflict(room, command, states);
  return has_error(command, ErrorCode::kPermissionDenied) &&
         may_sender_have_left(room, command.request.interval);
}

}  // namespace

void check_rejections(RoomView& room) {
  for (const CommandRecord& command : room.records.commands) {
    if (command.request.error_code == 0 || is_server_error(command) || has_cause(room, command))
      continue;
    room.add_violation(Check::kCommandOrder, command.request.interval.start, nullptr,
                       "command {:x} of kind {} was rejected with code {} without a cause",
                       command.id, command.kind, command.request.error_code);
  }
}

}  // namespace cuckoo::checker
