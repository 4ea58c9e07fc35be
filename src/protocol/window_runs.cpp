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

}  // namespace cuckoo::protocol
