#include "emulation/link/link_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numbers>
#include <utility>

#include "base/frame.h"
#include "base/text.h"

namespace cuckoo::emulation {
namespace {
constexpr std::string_view kWhitespace = " \t\r\n";
constexpr float kMaxTraceDelayMs = 600'000;
}  // namespace

Result<DelayTrace> parse_delay_trace(std::string_view text) {
  text = remove_byte_order_mark(text);
  DelayTrace trace;
  size_t start = text.find_first_not_of(kWhitespace);
  while (start != std::string_view::npos) {
    const std::string_view word =
        text.substr(start, text.find_first_of(kWhitespace, start) - start);
    const auto [end, error] = std::from_chars(word.begin(), word.end(), trace.emplace_back());
    if (error != std::errc() || end != word.end() ||
        !(std::abs(trace.back()) <= kMaxTraceDelayMs)) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("trace value {} is {}, not -1 or a delay of at most {} ms",
                               trace.size(), quote_text(word), kMaxTraceDelayMs)};
    }
    start = text.find_first_not_of(kWhitespace, start + word.size());
  }
  if (trace.empty()) return Error{ErrorCode::kInvalidArgument, "the trace is empty"};
  return trace;
}

Duration compute_base_round_trip(const LinkProfile& profile) {
  DelayTrace trace = profile.trace ? *profile.trace : DelayTrace{0};
  const auto median = trace.begin() + std::ssize(trace) / 2;
  std::ranges::nth_element(trace, median);
  return from_milliseconds(2 * (profile.delay_ms + std::max(*median, 0.0F)) +
                           profile.uplink_extra_delay_ms);
}

LinkModel::LinkModel(Direction direction, uint64_t seed)
    : direction_(direction), random_(seed), stall_phase_(random_.draw_fraction()) {
  if (direction == Direction::kDownlink) random_();
  direction_seed_ = random_();
  random_ = SeededRandom(direction_seed_);
  period_offset_ = from_seconds(1e6 * random_.draw_fraction());
}

bool LinkModel::draw_event(double percent) {
  return percent > 0 && random_.draw_fraction() * 100 < percent;
}

bool LinkModel::draw_loss(const LinkProfile& profile, int64_t step_count) {
  if (profile.loss_burst_frames < 1 || profile.loss_percent >= 100) {
    return draw_event(profile.loss_percent);
  }
  // A two-state Markov chain that steps once per period, so that extra packets, such as resends, do
  // not shorten a burst. After n steps it has kept eigenvalue^n of its distance from the mean.
  if (step_count <= 0) return is_in_loss_burst_;
  const double mean = profile.loss_percent / 100;
  const double eigenvalue = 1 - 1 / std::max(profile.loss_burst_frames * (1 - mean), mean);
  const double memory = step_count == 1 ? eigenvalue : std::pow(eigenvalue, step_count);
  is_in_loss_burst_ = draw_event(100 * (mean + ((is_in_loss_burst_ ? 1 : 0) - mean) * memory));
  return is_in_loss_burst_;
}

double LinkModel::draw_jitter_ms(const LinkProfile& profile) {
  if (profile.jitter_ms == 0) return 0;
  const double uniform = 1 - random_.draw_fraction();
  if (profile.jitter_distribution == JitterDistribution::kPareto) {
    return profile.jitter_ms * 2 / std::numbers::sqrt3 * (1 / std::cbrt(uniform) - 1);
  }
  // Box-Muller, because std::normal_distribution's output differs between standard libraries.
  return profile.jitter_ms * std::sqrt(-2 * std::log(uniform)) *
         std::cos(2 * std::numbers::pi * random_.draw_fraction());
}

PacketOutcome LinkModel::draw_outcome(const LinkProfile& profile, Time send_time) {
  const int64_t period_index = (send_time.time_since_epoch() + period_offset_) / kFrameDuration;
  const int64_t step_count = period_index - last_period_index_;
  if (step_count > 0) {
    last_period_index_ = period_index;
    random_ = SeededRandom(SeededRandom(direction_seed_ + period_index)());
  }
  PacketOutcome outcome{.is_lost = draw_loss(profile, step_count),
                        .is_held = draw_event(profile.reorder_percent),
                        .is_duplicated = draw_event(profile.duplicate_percent)};
  double delay_ms = profile.delay_ms + draw_jitter_ms(profile);
  if (direction_ == Direction::kUplink) delay_ms += profile.uplink_extra_delay_ms;
  if (profile.trace) {
    const float trace_ms = (*profile.trace)[period_index % profile.trace->size()];
    outcome.is_lost |= trace_ms < 0;
    delay_ms += trace_ms;
  }
  outcome.delay = from_milliseconds(std::max(delay_ms, 0.0));
  if (outcome.is_held) outcome.delay += kFrameDuration;
  if (const Duration stall = get_remaining_stall(profile, send_time); stall > 0s) {
    outcome.delay += stall;
    outcome.is_held = true;
  }
  return outcome;
}

Duration LinkModel::get_remaining_stall(const LinkProfile& profile, Time now) const {
  if (now < stall_end_) return stall_end_ - now;
  if (profile.stall_every_s == 0) return {};
  const Duration phase = from_seconds(profile.stall_every_s * stall_phase_);
  const Duration elapsed = (now.time_since_epoch() + phase) % from_seconds(profile.stall_every_s);
  return std::max(from_milliseconds(profile.stall_ms) - elapsed, Duration());
}

}  // namespace cuckoo::emulation
