#include "harness/checker/checker.h"

#include "harness/checker/room_checks.h"
#include "harness/history/codec.h"
#include "platform/parallel.h"

namespace cuckoo::checker {
namespace {

constexpr Duration kJoinTimeout = 5s;

void count_client(RoomView& room, const ClientView& client) {
  const history::ClientHistory& records = client.records;
  room.group.frames_sent += records.captures.size();
  room.group.uplink_bytes += records.uplink_bytes;
  room.group.downlink_bytes += records.downlink_bytes;
  if (client.presence.start >= client.presence.end) return;
  room.group.rejoin_count += records.joins.size() - 1;
  room.group.member_milliseconds +=
      (client.get_end_tick() - client.first_tick) * kFrameDuration / 1ms;
  if (records.description.is_singer) {
    ++room.group.singer_count_changes[static_cast<int32_t>(client.presence.start / 100ms)];
    --room.group.singer_count_changes[static_cast<int32_t>(client.presence.end / 100ms)];
  }
}

/// A member of an admitted room is neither kept out nor evicted.
void check_membership(RoomView& room, const ClientView& client) {
  const history::ClientHistory& records = client.records;
  const Period lifetime(records.start_time, client.presence.end);
  if (client.is_disconnected(lifetime)) return;
  if (records.joins.empty()) {
    if (lifetime.end - lifetime.start > kJoinTimeout &&
        is_cluster_healthy(room.run, {lifetime.end - kJoinTimeout, lifetime.end})) {
      room.add_violation(Check::kAdmission, lifetime.start, &client, "never joined");
    }
  } else if (records.end_reason == history::EndReason::kFailed) {
    room.add_violation(Check::kAdmission, records.end_time, &client, "was evicted: {}",
                       records.error_message);
  }
}

void count_failovers(RoomView& room) {
  for (const Failover& failover : room.failovers) {
    if (failover.takeover_time) ++room.group.takeover_count;
    if (!failover.fault_index) {
      ++room.group.false_takeover_count;
    } else if (failover.start < room.records.close_time) {
      ++room.summary.faults[*failover.fault_index].room_count;
    }
  }
}

/// Rooms do not flap and clients do not reconnect, as far as the workload expects that.
void check_stability(RoomView& room) {
  const history::Expectations& limits = room.run.expectations;
  uint32_t takeover_count = 0;
  for (const Failover& failover : room.failovers) {
    if (!failover.takeover_time || ++takeover_count <= limits.max_takeovers_per_room) continue;
    room.add_violation(Check::kFailoverGap, *failover.takeover_time, nullptr,
                       "takeover {} exceeds max_takeovers_per_room", takeover_count);
  }
  for (const ClientView& client : room.clients) {
    const std::vector<history::ReconnectRecord>& reconnects = client.records.reconnects;
    for (size_t index = limits.max_reconnects_per_client; index < reconnects.size(); ++index) {
      // A member that missed the closing of its room learns of it from a coordinator.
      if (reconnects[index].time >= client.records.end_time) break;
      room.add_violation(Check::kFailoverGap, reconnects[index].time, &client,
                         "reconnect {} exceeds max_reconnects_per_client", index + 1);
    }
  }
}

uint64_t count_violations(const Summary& summary) {
  uint64_t violation_count = 0;
  for (const CheckResult& check : summary.checks) violation_count += check.violation_count;
  return violation_count;
}

void summarize_room(const history::RoomHistory& records, const history::RunHistory& run,
                    Summary& summary) {
  const uint64_t earlier_violation_count = count_violations(summary);
  RoomView room(records, run, summary);
  ++(records.room_id != 0 ? room.group.rooms_admitted : room.group.rooms_refused);
  for (const ClientView& client : room.clients) {
    count_client(room, client);
    check_membership(room, client);
  }
  count_failovers(room);
  check_stability(room);
  check_audio(room);
  check_mixes(room);
  check_timeline(room);
  check_commands(room);
  check_rejections(room);
  check_takes(room);
  check_revisions(room);
  const Quality quality = check_playout_quality(room);
  merge_quality(room.group.quality, quality);
  summary.rooms.push_back({records.room_index, records.room_id, records.group_name,
                           records.seat_count, records.admission, records.close_time,
                           quality.lag.get_percentile_ms(0.99), quality.concealed,
                           count_violations(summary) - earlier_violation_count});
}

}  // namespace

Summary summarize_history(const history::History& history, size_t thread_count) {
  std::vector<Summary> parts(std::max<size_t>(thread_count, 1));
  platform::run_in_parallel(history.rooms.size(), parts.size(), [&](size_t index, size_t thread) {
    summarize_room(history.rooms[index], history.run, parts[thread]);
  });
  Summary summary{history.run, {history.run.shard_index}};
  for (const Summary& part : parts) merge_summary(summary, part);
  std::ranges::sort(summary.rooms, {}, &RoomFigures::room_index);
  return summary;
}

Status merge_shard(Summary& total, const Summary& shard) {
  const auto get_identity = [](const history::RunHistory& run) {
    return std::tie(run.workload_name, run.seed, run.is_simulated, run.shard_count, run.duration);
  };
  if (get_identity(total.run) != get_identity(shard.run)) {
    return Error{ErrorCode::kInvalidArgument,
                 "the shards differ in workload name, seed, mode, shard count or duration"};
  }
  // Summaries refer to faults by index, and were checked against their own shard's list.
  const auto encode_faults = [](const history::RunHistory& run) {
    return history::encode_value(std::pair(run.faults, run.leaderless_intervals));
  };
  if (encode_faults(total.run) != encode_faults(shard.run)) {
    return Error{ErrorCode::kInvalidArgument,
                 "the shards differ in their faults; run the same add-faults command on each"};
  }
  for (const uint32_t index : shard.shard_indexes) {
    if (std::ranges::count(total.shard_indexes, index) > 0) {
      return Error{ErrorCode::kInvalidArgument, fmt::format("shard {} was given twice", index)};
    }
  }
  merge_summary(total, shard);
  return {};
}

}  // namespace cuckoo::checker
