#pragma once

#include "harness/workload/workload.h"

namespace cuckoo::load {

/// How long members talk before each song.
inline constexpr Duration kTalkDuration = 1s;

enum class StepKind { kPause, kSeek, kJoin, kLeave };

struct SongPlan {
  Duration duration{};
  std::multimap<Duration, StepKind> steps;  ///< By time since the song's start.
};

struct RoomPlan {
  /// The seats of the advertised capacity that the room takes.
  [[nodiscard]] int get_seat_price() const;

  size_t room_index = 0;
  const workload::RoomGroup* group = nullptr;
  uint64_t seed = 0;
  Duration start_time{};
  /// When a song that is still playing is stopped: just after the workload's duration.
  Duration stop_time{};
  size_t singer_count = 0;
  size_t listener_count = 0;
  /// The most members that the room will have at once.
  size_t seat_count = 0;
  /// Members are numbered across the whole workload, those who join later included.
  size_t first_member_index = 0;
  size_t member_count = 0;
  bool has_audio_path = false;
  std::vector<SongPlan> songs;
};

/// Returns every room of `workload`, which must outlive them. The result depends only on the
/// arguments, so all shards agree on it. Groups without audio_fraction share
/// `default_audio_room_count` rooms with the audio path, at least one each.
std::vector<RoomPlan> plan_rooms(const workload::Workload& workload, size_t advertised_seats,
                                 size_t default_audio_room_count);

/// Returns `workload` with its groups, in the same proportions, scaled to `load_fraction` of
/// `advertised_seats`.
workload::Workload scale_workload(workload::Workload workload, size_t advertised_seats,
                                  double load_fraction);

/// Returns about how many frames all members of `room` capture together.
size_t estimate_frame_count(const RoomPlan& room);

}  // namespace cuckoo::load
