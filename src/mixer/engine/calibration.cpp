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
  costs.erase(costs.begin(), costs.begin() + scenario.warm_up_frame_count);
  std::ranges::sort(costs);
  return costs;
}

// Loud voices keep the limiter busy.
CostProbe::CostProbe(EngineKind kind)
    : kind_(kind),
      packets_(audio::encode_stream(audio::synthesize_voice(1, 150, 0.9F),
                                    audio::kUplinkEncoderSettings)) {
  if (kind != EngineKind::kMdct) return;
  for (size_t index = 0; index < packets_.size(); index += 10) packets_[index].clear();
}

Duration CostProbe::measure_member_cost(
    const std::function<Duration()>& read_thread_cpu_time) const {
  // The faster engine has time for more members.
  const size_t room_count = kind_ == EngineKind::kMdct ? 64 : 8;
  const CostScenario scenario{.packets = packets_,
                              .room_sizes = std::vector<size_t>(room_count, kMaxSeats),
                              .rooms_per_call = 4,
                              .frame_count = 4,
                              .warm_up_frame_count = 1};
  return measure_frame_costs(kind_, scenario, read_thread_cpu_time).front();
}

}  // namespace cuckoo::engine
