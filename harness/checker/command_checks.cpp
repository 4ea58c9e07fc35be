#include "harness/checker/room_checks.h"

namespace cuckoo::checker {
namespace {

using history::CommandRecord;
using history::EventRecord;

Duration measure_leaderless_time(const history::RunHistory& run, Period period) {
  std::vector<Period> outages(run.leaderless_intervals.begin(), run.leaderless_intervals.end());
  std::ranges::sort(outages, {}, &Period::start);
  Duration total{};
  for (const Period outage : outages) {
    total += std::max<Duration>(
        0s, std::min(period.end, outage.end) - std::max(period.start, outage.start));
    // Outages can overlap.
    period.start = std::max(period.start, outage.end);
  }
  return total;
}

Histogram& choose_latency_histogram(RoomView& room, Period period) {
  const bool crosses_failover = std::ranges::any_of(room.failovers, [&](const Failover& failover) {
    return failover.get_period().overlaps(period);
  });
  for (const history::FaultRecord& fault : room.run.faults) {
    if (room.run.expectations.max_slow_etcd_command_ms > 0 &&
        disrupts_role(fault, history::NodeRole::kCoordinator) && fault.action == "slow_disk" &&
        Period(fault.interval).widen_by(0s, kNodeRecoveryTime).overlaps(period)) {
      return room.summary.slow_etcd_command_latency;
    }
  }
  return crosses_failover ? room.summary.failover_command_latency : room.summary.command_latency;
}

void add_command_latency(RoomView& room, const ClientView& client, Period period) {
  if (period.start < client.presence.start || room.has_disconnected_client(period)) {
    return;
  }
  const Duration latency = period.end - period.start - measure_leaderless_time(room.run, period);
  choose_latency_histogram(room, period).add_value(history::to_timestamp(latency));
}

void check_applied_events(RoomView& room, const ClientView& client) {
  const EventRecord* previous = nullptr;
  for (const EventRecord& event : client.records.events) {
    if (previous != nullptr && event.sequence != previous->sequence + (event.is_snapshot ? 0 : 1)) {
      // A member who lost its seat in an outage joins anew, which starts a new run.
      const bool is_new_membership =
          event.is_snapshot && event.sequence > previous->sequence &&
          client.has_event(history::ClientEventKind::kOutage, {previous->time, event.time});
      if (!is_new_membership) {
        room.add_violation(
            Check::kCommandOrder, event.time, &client, "applied {} {} after sequence number {}",
            event.is_snapshot ? "a snapshot at" : "event", event.sequence, previous->sequence);
      }
    }
    previous = &event;
    if (event.is_snapshot) continue;
    const EventRecord& first = room.events.at(event.sequence);
    if (event.command_id != first.command_id || event.event_hash != first.event_hash) {
      room.add_violation(Check::kCommandOrder, event.time, &client,
                         "event {} (command {:x}) differs from another member's (command {:x})",
                         event.sequence, event.command_id, first.command_id);
    }
    if (const auto command = room.commands.find(event.command_id); command != room.commands.end()) {
      room.add_cases(Check::kCommandOrder);
      add_command_latency(room, client, {command->second->request.interval.start, event.time});
    }
  }
}

/// A member who stays connected must not stop short of a command that was acknowledged.
void check_delivery(RoomView& room, const CommandRecord& command) {
  constexpr Duration kDeliveryTimeout = 5s;
  const Period period = Period(command.request.interval).widen_by(0s, kDeliveryTimeout);
  if (!is_cluster_healthy(room.run, period)) return;
  for (const ClientView& client : room.clients) {
    if (client.presence.contains(period.start) && client.presence.contains(period.end) &&
        !client.is_disconnected(period) && !client.records.events.empty() &&
        client.records.events.back().sequence < command.sequence) {
      room.add_conditional_violation(Check::kCommandOrder, period.start, &client,
                                     "never applied acknowledged event {}", command.sequence);
    }
  }
}

void check_outcome(RoomView& room, const CommandRecord& command,
                   std::optional<uint32_t> applied_sequence) {
  const Period period(command.request.interval);
  if (command.request.error_code == 0) {
    if (applied_sequence ? applied_sequence != command.sequence
                         : room.events.contains(command.sequence)) {
      room.add_violation(Check::kCommandOrder, period.end, nullptr,
                         "command {:x} was acknowledged as event {}, which members saw otherwise",
                         command.id, command.sequence);
    }
    return check_delivery(room, command);
  }
  if (applied_sequence && !has_error(command, ErrorCode::kUnknownOutcome)) {
    room.add_violation(Check::kCommandOrder, period.end, nullptr,
                       "command {:x} was rejected with code {} but applied as event {}", command.id,
                       command.request.error_code, *applied_sequence);
  }
  if (is_server_error(command) && period.end != history::kNever &&
      is_cluster_healthy(room.run, period) && !room.has_disconnected_client(period)) {
    if (has_error(command, ErrorCode::kUnknownOutcome)) {
      return room.add_conditional_violation(
          Check::kCommandOrder, period.start, nullptr,
          "command {:x} of kind {} timed out on a healthy cluster", command.id, command.kind);
    }
    room.add_violation(Check::kCommandOrder, period.start, nullptr,
                       "command {:x} of kind {} failed with code {} on a healthy cluster",
                       command.id, command.kind, command.request.error_code);
  }
}

/// `ordered` holds the applied commands by sequence number.
void check_real_time_order(RoomView& room,
                           const std::map<uint32_t, const CommandRecord*>& ordered) {
  const CommandRecord* latest_sent = nullptr;
  for (const auto& [sequence, command] : ordered) {
    const history::Interval interval = command->request.interval;
    if (latest_sent == nullptr || interval.start > latest_sent->request.interval.start) {
      latest_sent = command;
    } else if (command->request.error_code == 0 &&
               interval.end < latest_sent->request.interval.start) {
      room.add_violation(Check::kCommandOrder, interval.end, nullptr,
                         "event {} was acknowledged before command {:x} was sent, but follows it",
                         sequence, latest_sent->id);
    }
  }
}

}  // namespace

void check_commands(RoomView& room) {
  for (const ClientView& client : room.clients) check_applied_events(room, client);

  std::map<uint64_t, std::optional<uint32_t>> sequences_by_command;
  for (const auto& [sequence, event] : room.events) {
    const std::optional<uint32_t> earlier =
        std::exchange(sequences_by_command[event.command_id], sequence);
    if (earlier && event.command_id != 0) {
      room.add_violation(Check::kCommandOrder, event.time, nullptr,
                         "command {:x} was applied as events {} and {}", event.command_id, *earlier,
                         sequence);
    }
  }
  std::map<uint32_t, const CommandRecord*> ordered;
  for (const CommandRecord& command : room.records.commands) {
    const std::optional<uint32_t> sequence = sequences_by_command[command.id];
    check_outcome(room, command, sequence);
    if (sequence || command.request.error_code == 0) {
      ordered[sequence.value_or(command.sequence)] = &command;
    }
  }
  check_real_time_order(room, ordered);
}

}  // namespace cuckoo::checker
