#include "harness/workload/workload.h"

#include <charconv>

namespace cuckoo::workload {

song_clock::DeadlineOptions ClusterSpec::get_deadline_options() const {
  song_clock::DeadlineOptions options;
  options.rule = song_clock::parse_delay_rule(delay_rule).value_or(options.rule);
  if (fixed_margin_ms > 0) options.fixed_margin = from_milliseconds(fixed_margin_ms);
  if (late_frame_cost_ms > 0) options.late_frame_cost = from_milliseconds(late_frame_cost_ms);
  return options;
}

std::optional<size_t> Fault::get_target_index() const {
  const std::string selector = get_target_selector();
  const char* selector_end = selector.data() + selector.size();
  size_t index = 0;
  const auto [end, error] = std::from_chars(selector.data(), selector_end, index);
  if (error != std::errc() || end != selector_end) return std::nullopt;
  return index;
}

}  // namespace cuckoo::workload
