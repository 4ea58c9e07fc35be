#pragma once

#include <cmath>
#include <optional>
#include <string_view>

#include "base/time.h"

namespace cuckoo::song_clock {

/// Has the values of pb::Preset.
enum class Preset { kBalanced, kLowLatency, kSmooth };

/// How a link's delay budget follows from its recent delays. kCost has the least lag at equal
/// concealment, so kFixed is off. It gains constant lag; choose it on a network whose jitter is
/// known. See journal/deadline.md.
enum class DelayRule {
  kCost,   ///< Minimizes delay + late_frame_cost * percentage of late frames.
  kFixed,  ///< The minimum delay plus `fixed_margin`.
};

/// Accepts "cost" and "fixed".
std::optional<DelayRule> parse_delay_rule(std::string_view name);

struct DeadlineOptions {
  DelayRule rule = DelayRule::kCost;
  Duration fixed_margin = 30ms;
  /// Overrides the preset's DelayPolicy::late_frame_cost.
  std::optional<Duration> late_frame_cost;
};

struct DelayPolicy {
  DelayRule rule = DelayRule::kCost;
  Duration fixed_margin{};
  /// The delay that is as bad as 1% of frames being late.
  Duration late_frame_cost{};
  /// Added to each kCost budget, for delays that the window has not seen.
  Duration safety_margin{};
  /// The largest deadline, and the most by which a budget exceeds its link's minimum delay.
  Duration cap{};
  /// Waiting for a frame is worth steeply less once its one-way delay exceeds this. That lowers the
  /// lag of the slowest links, and conceals more of their frames.
  Duration discount_threshold = Duration::max();

  /// Returns what remains of the `cost` of late frames whose one-way delay is `delay`.
  [[nodiscard]] Duration discount_cost(Duration cost, Duration delay) const {
    if (delay <= discount_threshold) return cost;
    constexpr int kExponent = 6;
    const double weight = std::pow(to_seconds(discount_threshold) / to_seconds(delay), kExponent);
    return std::chrono::duration_cast<Duration>(cost * weight);
  }
};

DelayPolicy make_delay_policy(const DeadlineOptions& options, Preset preset);

}  // namespace cuckoo::song_clock
