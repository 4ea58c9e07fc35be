#include "audio/song_clock/delay_policy.h"

namespace cuckoo::song_clock {
namespace {

DelayPolicy get_preset_policy(Preset preset) {
  switch (preset) {
    case Preset::kLowLatency:
      return {.late_frame_cost = 12ms,
              .safety_margin = 250us,
              .cap = 100ms,
              .discount_threshold = 35ms};
    case Preset::kSmooth:
      return {.late_frame_cost = 50ms, .safety_margin = 10ms, .cap = 300ms};
    default:
      return {.late_frame_cost = 12ms, .safety_margin = 250us, .cap = 200ms};
  }
}

}  // namespace

std::optional<DelayRule> parse_delay_rule(std::string_view name) {
  if (name == "cost") return DelayRule::kCost;
  if (name == "fixed") return DelayRule::kFixed;
  return std::nullopt;
}

DelayPolicy make_delay_policy(const DeadlineOptions& options, Preset preset) {
  DelayPolicy policy = get_preset_policy(preset);
  policy.rule = options.rule;
  policy.fixed_margin = options.fixed_margin;
  policy.late_frame_cost = options.late_frame_cost.value_or(policy.late_frame_cost);
  return policy;
}

}  // namespace cuckoo::song_clock
