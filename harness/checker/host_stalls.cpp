#include "harness/checker/host_stalls.h"

#include "harness/checker/failovers.h"

namespace cuckoo::checker {

Duration measure_stalled_time(const history::CpuProbeRecord& probe, Period period) {
  Duration total{};
  auto stall = std::ranges::partition_point(
      probe.stalls, [&](Period candidate) { return candidate.end <= period.start; });
  for (; stall != probe.stalls.end() && stall->start < period.end; ++stall) {
    total +=
        std::min<Duration>(period.end, stall->end) - std::max<Duration>(period.start, stall->start);
  }
  return total;
}

bool is_probe_confirmed(const history::CpuProbeRecord& probe) {
  constexpr Duration kStealCounterTick = 10ms;
  return probe.priority > probe.mixer_priority &&
         probe.steal_time + kStealCounterTick >=
             measure_stalled_time(probe, {Duration::min(), Duration::max()});
}

bool is_covered_by_stall(const history::RunHistory& run, const history::RoomHistory& room,
                         const history::MixRecord& mix, Duration due_time) {
  const auto port = room.mixer_ports.find(mix.mixer_id);
  if (port == room.mixer_ports.end() || mix.departure_time < due_time) return false;
  const std::string node_id = get_node_id(room, mix.mixer_id);
  const auto probe = std::ranges::find_if(run.cpu_probes, [&](const auto& candidate) {
    return candidate.media_port == port->second && candidate.node_id == node_id;
  });
  if (probe == run.cpu_probes.end()) return false;
  const Duration window_start = due_time / kTimelinessWindow * kTimelinessWindow;
  const Period window(window_start,
                      std::min<Duration>(window_start + kTimelinessWindow, run.duration));
  const Duration stalled_time = measure_stalled_time(*probe, {due_time, mix.departure_time});
  return mix.departure_time - due_time - stalled_time <= kMaxMixLateness &&
         measure_stalled_time(*probe, window) * 100 <= window.end - window.start &&
         is_probe_confirmed(*probe);
}

}  // namespace cuckoo::checker
