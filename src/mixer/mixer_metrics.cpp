#include "mixer/mixer_metrics.h"

#include <fmt/format.h>

#include "audio/song_clock/delay_policy.h"
#include "audio/song_clock/steering.h"

namespace cuckoo::mixer {

void ControlStatistics::count_command(const Result<pb::RoomEvent>& outcome, Duration duration) {
  if (outcome) {
    ++applied_commands;
  } else if (outcome.has_error(ErrorCode::kUnknownOutcome)) {
    ++unknown_commands;
  } else {
    ++rejected_commands;
  }
  slow_commands += duration > 1s;
  command_latencies.add_latency(duration);
}

void ControlStatistics::count_room(const pb::RoomState& state, const RoomSnapshot& snapshot) {
  rooms_missing_standbys += state.placement().mixers_size() < 3 ||
                            snapshot.lost_mixer_ids != decltype(snapshot.lost_mixer_ids){};
  const auto preset = static_cast<song_clock::Preset>(state.settings().preset());
  rooms_near_deadline_cap +=
      snapshot.deadline > 0.8 * song_clock::make_delay_policy({}, preset).cap;
  for (const RoomSnapshot::Seat& seat : snapshot.seats) {
    drifting_members +=
        seat.is_connected() && std::abs(seat.report.drift_ppm * 1e-6) > song_clock::kMaxNormalSkew;
  }
}

void append_mixer_metrics(const pb::MixerLoad& load, const ControlStatistics& control,
                          std::span<const ThreadCounters> threads, Metrics& metrics) {
  const auto add_metric = [&](std::string_view name, std::string help, auto value) {
    metrics.push_back(
        {fmt::format("cuckoo_mixer_{}", name), std::move(help), static_cast<double>(value)});
  };
  const auto sum_counter = [&](uint64_t ThreadCounters::* counter) {
    uint64_t sum = 0;
    for (const ThreadCounters& counters : threads) sum += counters.*counter;
    return sum;
  };
  add_metric("seat_capacity", "Seats that the mixer admits", load.seat_capacity());
  add_metric("reserved_seats", "Seats of the rooms that it serves", load.reserved_seats());
  add_metric("rooms", "Rooms of which it is the primary", load.room_count());
  add_metric("standby_rooms", "Rooms of which it is a standby", load.standby_room_count());
  add_metric("members", "Members of the rooms that it serves", load.member_count());
  add_metric("heartbeat_peers", "Mix threads with which it exchanges heartbeats",
             sum_counter(&ThreadCounters::heartbeat_peers));
  add_metric("received_packets_total", "Datagrams received",
             sum_counter(&ThreadCounters::received_packets));
  add_metric("rejected_packets_total", "Malformed, forged, replayed or excess datagrams",
             sum_counter(&ThreadCounters::rejected_packets));
  add_metric("sent_mixes_total", "Mix frames sent", sum_counter(&ThreadCounters::sent_mixes));
  add_metric("late_mixes_total", "Mix frames begun over 5 ms late, or skipped",
             sum_counter(&ThreadCounters::late_mixes));
  add_metric("overloaded_seconds_total", "Time for which mix threads were too slow for their rooms",
             to_seconds(sum_counter(&ThreadCounters::overloaded_heartbeats) * kHeartbeatInterval));
  add_metric("mixed_frames_total", "Singers' frames that met the deadline",
             sum_counter(&ThreadCounters::mixed_frames));
  add_metric("concealed_frames_total", "Singers' frames that were concealed",
             sum_counter(&ThreadCounters::concealed_frames));
  add_metric("misaligned_frames_total",
             "Frames concealed because they were sung at another song position than the room's",
             sum_counter(&ThreadCounters::misaligned_frames));
  add_metric("refused_frames_total",
             "Frames concealed because they were invalid or outside their room's codec_profile",
             sum_counter(&ThreadCounters::refused_frames));
  add_metric("shed_frames_total", "Frames that clients were left to resend",
             sum_counter(&ThreadCounters::shed_frames));
  add_metric("relayed_mixes_total", "Mixes sent through a standby to a member who is cut off",
             sum_counter(&ThreadCounters::relayed_mixes));
  add_metric("backups_total", "Times that it began to mix a room of another mixer",
             sum_counter(&ThreadCounters::backups));
  add_metric("takeovers_total", "Rooms taken over from a failed primary", load.takeover_count());
  add_metric("handovers_total", "Rooms received from a draining primary",
             sum_counter(&ThreadCounters::handovers));
  add_metric("admission_closed", "1 while rooms are refused whatever the free seats",
             !load.refusal_reason().empty());
  add_metric("applied_commands_total", "Commands applied", control.applied_commands);
  add_metric("rejected_commands_total", "Commands rejected", control.rejected_commands);
  add_metric("unknown_commands_total", "Commands of unknown outcome", control.unknown_commands);
  add_metric("slow_commands_total", "Commands that took over 1 s", control.slow_commands);
  control.command_latencies.collect_metrics(
      {"cuckoo_mixer_command_seconds", "Time from a command's arrival to its outcome"}, metrics);
  add_metric("rooms_missing_standbys", "Rooms with fewer than two reachable standbys",
             control.rooms_missing_standbys);
  add_metric("rooms_near_deadline_cap", "Rooms whose deadline is above 80% of their preset's cap",
             control.rooms_near_deadline_cap);
  add_metric("drifting_members", "Members who report a skew of over 500 ppm",
             control.drifting_members);
  add_metric("oldest_unfinished_take_seconds", "Time since the stop of the oldest unfinished take",
             to_seconds(control.oldest_unfinished_take));
}

}  // namespace cuckoo::mixer
