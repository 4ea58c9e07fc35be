#include "mixer/engine/calibration.h"

#include <algorithm>
#include <numeric>
#include <random>

#include "audio/synthetic_voice.h"
#include "mixer/engine/offline_room.h"

namespace cuckoo::engine {

std::vector<Duration> measure_frame_costs(EngineKind kind, const CostScenario& scenario,
                                          const std::function<Duration()>& read_time) {
  const size_t member_count = std::reduce(scenario.room_sizes.begin(), scenario.room_sizes.end());
  const std::unique_ptr<MixEngine> engine = create_mix_engine(kind, member_count);
  std::vector<OfflineRoom> rooms;
  std::vector<RoomJob> jobs;
  jobs.reserve(scenario.room_sizes.size());
  for (const size_t size : scenario.room_sizes) {
    jobs.push_back({.members = rooms.emplace_back(*engine, size).get_members()});
  }

  std::vector<Duration> costs;
  for (int frame = 0; frame < scenario.frame_count; ++frame) {
    std::minstd_rand offsets;
    for (OfflineRoom& room : rooms) {
      for (size_t i = 0; i < room.get_members().size(); ++i) {
        room.set_input(i, scenario.packets[(offsets() + frame) % scenario.packets.size()]);
      }
    }
    const Duration start = read_time();
    for (size_t first = 0; first < jobs.size(); first += scenario.rooms_per_call) {
      engine->mix_rooms(
          std::span(jobs).subspan(first, std::min(scenario.rooms_per_call, jobs.size() - first)));
    }
    costs.emplace_back((read_time() - start) / member_count);
  }
  std::ranges::sort(costs);
  return costs;
}

Duration measure_member_cost(EngineKind kind,
                             const std::function<Duration()>& read_thread_cpu_time) {
  // Loud voices keep the limiter busy. Prediction and 80 kbit/s are the most that a sender can make
  // a seat cost.
  std::vector<audio::Packet> packets = audio::encode_stream(audio::synthesize_voice(1, 150, 0.9F),
                                                            {.complexity = 5, .bitrate = 80000});
  CostScenario scenario{.packets = packets,
                        .room_sizes = std::vector<size_t>(32, kMaxSeats),
                        .rooms_per_call = 3,
                        .frame_count = 9};
  if (kind == EngineKind::kMdct) {
    for (size_t i = 0; i < packets.size(); i += 10) packets[i].clear();
    // The faster engine has time for more members.
    scenario.room_sizes.resize(63, kMaxSeats);
  }
  return measure_frame_costs(kind, scenario, read_thread_cpu_time).front();
}

}  // namespace cuckoo::engine
