#include "harness/load/room_plan.h"

#include <algorithm>
#include <cmath>

#include "harness/markers/marker.h"
#include "protocol/room_state.h"

namespace cuckoo::load {
namespace {

/// The last songs end at ten times the peak's rate of finishing takes, not all in one instant.
constexpr Duration kStopInterval = 500us;
constexpr size_t kMinSingerCount = 2;

SongPlan plan_song(const workload::RoomGroup& group, Duration remaining_time, Random& random) {
  SongPlan song{group.song_s ? from_seconds(group.song_s->draw_value(random)) : Duration(24h)};
  const workload::CommandRates& rates = group.commands_per_minute;
  for (const auto& [kind, rate] : {std::pair{StepKind::kPause, rates.pause},
                                   {StepKind::kSeek, rates.seek},
                                   {StepKind::kJoin, rates.join},
                                   {StepKind::kLeave, rates.leave}}) {
    for (double time_s = 0; rate > 0;) {
      time_s -= std::log(1 - random.draw_fraction()) * 60 / rate;
      if (time_s >= to_seconds(std::min(song.duration, remaining_time))) break;
      song.steps.emplace(from_seconds(time_s), kind);
    }
  }
  return song;
}

/// Removes the joins and leaves that would pass the room's size limits, and counts its seats.
void limit_membership(RoomPlan& room) {
  size_t singer_count = room.singer_count;
  room.member_count = singer_count + room.listener_count;
  room.seat_count = std::max(room.member_count, kMinSingerCount);
  for (SongPlan& song : room.songs) {
    std::erase_if(song.steps, [&](const auto& step) {
      if (step.second == StepKind::kLeave) {
        if (singer_count <= kMinSingerCount) return true;
        --singer_count;
      } else if (step.second == StepKind::kJoin) {
        if (singer_count + room.listener_count == kMaxSeats) return true;
        room.seat_count = std::max(room.seat_count, ++singer_count + room.listener_count);
        ++room.member_count;
      }
      return false;
    });
  }
}

RoomPlan plan_room(const workload::Workload& workload, const workload::RoomGroup& group,
                   size_t room_index) {
  SeededRandom random(markers::derive_seed(workload.seed, room_index));
  const Duration run_duration = from_seconds(workload.duration_s);
  RoomPlan room{.room_index = room_index,
                .group = &group,
                .seed = random(),
                .start_time = from_seconds(group.start_s.draw_value(random)),
                .stop_time = run_duration + kStopInterval * static_cast<int64_t>(room_index),
                .singer_count = workload::draw_weighted(group.singers, random)};
  room.listener_count = std::min(group.listeners, kMaxSeats - room.singer_count);
  Duration remaining_time = run_duration - room.start_time;
  while (room.songs.size() < group.songs && remaining_time > 0s) {
    room.songs.push_back(plan_song(group, remaining_time, random));
    remaining_time -= room.songs.back().duration + kTalkDuration;
  }
  limit_membership(room);
  return room;
}

void choose_audio_rooms(std::vector<RoomPlan>& rooms, const workload::RoomGroup& group,
                        double default_fraction, Random& random) {
  std::vector<RoomPlan*> candidates;
  for (RoomPlan& room : rooms) {
    if (room.group == &group) candidates.push_back(&room);
  }
  const auto count = static_cast<size_t>(std::ceil(group.audio_fraction.value_or(default_fraction) *
                                                   static_cast<double>(candidates.size())));
  for (size_t index = 0; index < std::min(count, candidates.size()); ++index) {
    std::swap(candidates[index], candidates[index + random.draw_index(candidates.size() - index)]);
    candidates[index]->has_audio_path = true;
  }
}

}  // namespace

int RoomPlan::get_seat_price() const {
  pb::RoomSettings settings;
  settings.set_seat_count(seat_count);
  settings.set_codec_profile(group->codec_profile);
  return protocol::get_seat_price(settings);
}

std::vector<RoomPlan> plan_rooms(const workload::Workload& workload, size_t advertised_seats,
                                 size_t default_audio_room_count) {
  std::vector<RoomPlan> rooms;
  size_t member_count = 0;
  for (const workload::RoomGroup& group : workload.rooms) {
    double free_seats = group.capacity_fraction * static_cast<double>(advertised_seats);
    for (size_t index = 0; group.count == 0 || index < group.count; ++index) {
      RoomPlan room = plan_room(workload, group, rooms.size());
      free_seats -= room.get_seat_price();
      if (group.count == 0 && free_seats < 0 && index > 0) break;
      room.first_member_index = member_count;
      member_count += room.member_count;
      rooms.push_back(std::move(room));
    }
  }
  SeededRandom random(workload.seed);
  const double default_fraction =
      static_cast<double>(default_audio_room_count) / static_cast<double>(rooms.size());
  for (const workload::RoomGroup& group : workload.rooms) {
    choose_audio_rooms(rooms, group, default_fraction, random);
  }
  return rooms;
}

workload::Workload scale_workload(workload::Workload workload, size_t advertised_seats,
                                  double load_fraction) {
  std::map<const workload::RoomGroup*, double> group_seats;
  double total_seats = 0;
  for (const RoomPlan& room : plan_rooms(workload, advertised_seats, 0)) {
    group_seats[room.group] += static_cast<double>(room.seat_count);
    total_seats += static_cast<double>(room.seat_count);
  }
  for (workload::RoomGroup& group : workload.rooms) {
    group.count = 0;
    group.capacity_fraction = load_fraction * group_seats[&group] / total_seats;
  }
  // The last rooms of a full cluster may not fit.
  workload.expect.refused_rooms.reset();
  return workload;
}

size_t estimate_frame_count(const RoomPlan& room) {
  constexpr Duration kClosingDuration = 2s;
  Duration duration{};
  for (const SongPlan& song : room.songs) duration += kTalkDuration + song.duration;
  const Duration max_duration = std::max(room.stop_time - room.start_time, Duration());
  if (room.songs.empty() || duration > max_duration) duration = max_duration;
  return room.seat_count * ((duration + kClosingDuration) / kFrameDuration);
}

}  // namespace cuckoo::load
