#include "protocol/window_runs.h"

#include <algorithm>

namespace cuckoo::protocol {

std::vector<WindowRun> list_window_runs(const pb::CaptureWindow& window) {
  std::vector<WindowRun> runs;
  int64_t tick = window.first_tick();
  const int run_count = std::min(window.run_tags_size(), window.run_tick_counts_size());
  for (int index = 0; index < run_count; ++index) {
    runs.push_back({window.run_tags(index), tick, tick + window.run_tick_counts(index)});
    tick = runs.back().end_tick;
  }
  const int64_t end_tick = window.has_end_tick() ? window.end_tick() : INT64_MAX;
  if (runs.empty() || tick < end_tick)
    runs.push_back({get_run_tag(window.instance_id()), tick, end_tick});
  return runs;
}

std::vector<WindowRun> list_allowed_runs(const pb::CaptureWindow& window) {
  const std::vector<WindowRun> runs = list_window_runs(window);
  std::vector<WindowRun> allowed_runs;
  const auto allow_ticks = [&](int64_t first_tick, int64_t end_tick) {
    for (auto run = std::ranges::upper_bound(runs, first_tick, {}, &WindowRun::end_tick);
         run != runs.end() && run->first_tick < end_tick; ++run) {
      allowed_runs.push_back(
          {run->tag, std::max(run->first_tick, first_tick), std::min(run->end_tick, end_tick)});
    }
  };
  int64_t tick = window.first_tick();
  for (int index = 0; index + 1 < window.gap_tick_counts_size(); index += 2) {
    const int64_t gap_tick = tick + window.gap_tick_counts(index);
    allow_ticks(tick, gap_tick);
    tick = gap_tick + window.gap_tick_counts(index + 1);
  }
  allow_ticks(tick, window.has_end_tick() ? window.end_tick() : INT64_MAX);
  return allowed_runs;
}

}  // namespace cuckoo::protocol
