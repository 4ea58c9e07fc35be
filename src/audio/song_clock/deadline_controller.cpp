#include "audio/song_clock/deadline_controller.h"

#include <algorithm>

namespace cuckoo::song_clock {
namespace {

/// A seat that has sent nothing for this long does not affect the deadline.
constexpr uint32_t kInactivityTicks = 100;
constexpr int kMinSampleCount = 3;
/// Until a window is this long, each of its late frames updates the deadline at once.
constexpr int kNewSeatSampleCount = 25;
/// Members learn each deadline one tick ahead, and stretch their playout at these rates.
constexpr Duration kMaxGrowthPerTick = 10ms;
constexpr Duration kMaxShrinkPerTick = 2ms;
constexpr Duration kMinDeadline = -100ms;
/// Bounds a singer's reported lead, which is untrusted.
constexpr Duration kMaxLeadMagnitude = 10s;
/// Applies to a new room, and after a takeover.
constexpr int kHoldTicks = 100;

constexpr Duration kPooledBinWidth = 500us;
constexpr int kPooledBinCount = 801;

}  // namespace

DeadlineController::DeadlineController(const DeadlineOptions& options, Preset preset)
    : policy_(make_delay_policy(options, preset)), hold_tick_count_(kHoldTicks) {}

void DeadlineController::record_arrival(size_t seat_index, Duration lateness, Duration lead) {
  Seat& seat = seats_[seat_index];
  seat.lead = std::clamp(lead, -kMaxLeadMagnitude, kMaxLeadMagnitude);
  seat.last_arrival_tick_count = tick_count_;
  // The pooled cost can leave the deadline below a seat's budget for many consecutive frames.
  const bool has_missed_deadline =
      policy_.rule == DelayRule::kCost && lateness > target_ && lateness <= policy_.cap;
  // The sum is the link's own delay, so the window stays valid when the lead changes.
  const bool has_stepped = seat.uplink.record_delay(lateness + seat.lead, has_missed_deadline);
  const bool is_new = seat.uplink.get_sample_count() <= kNewSeatSampleCount;
  if (has_stepped || (is_new && lateness > target_)) is_update_due_ = true;
}

void DeadlineController::reset_seat(size_t seat_index) { seats_[seat_index] = {}; }

Duration DeadlineController::advance_tick() {
  if (++tick_count_ % kUpdateIntervalTicks == 0 || is_update_due_) update_target();
  if (hold_tick_count_ > 0) --hold_tick_count_;
  deadline_ += std::clamp(target_ - deadline_, -kMaxShrinkPerTick, kMaxGrowthPerTick);
  return deadline_;
}

void DeadlineController::set_deadline(Duration deadline) {
  deadline_ = target_ = std::clamp(deadline, kMinDeadline, policy_.cap);
  hold_tick_count_ = kHoldTicks;
  is_inherited_ = true;
}

Duration DeadlineController::get_suggested_lead(size_t seat_index) const {
  const DelayEstimator& uplink = seats_[seat_index].uplink;
  return uplink.get_sample_count() < kMinSampleCount ? 0ns : uplink.get_budget();
}

bool DeadlineController::is_active(const Seat& seat) const {
  return seat.uplink.get_sample_count() >= kMinSampleCount &&
         tick_count_ - seat.last_arrival_tick_count < kInactivityTicks;
}

void DeadlineController::update_target() {
  is_update_due_ = false;
  for (Seat& seat : seats_) seat.uplink.update_budget(policy_);
  const auto target =
      policy_.rule == DelayRule::kCost ? choose_by_pooled_cost() : choose_by_slowest_seat();
  const Duration min_target = hold_tick_count_ > 0 ? deadline_ : kMinDeadline;
  if (target) target_ = std::clamp(*target, min_target, policy_.cap);
}

// A longer deadline delays every singer, so one singer's late frames weigh 1 / active_count.
// Frames beyond the cap are late whatever the deadline, and so do not influence it.
std::optional<Duration> DeadlineController::choose_by_pooled_cost() const {
  std::array<uint32_t, kPooledBinCount> costs_us{};
  int64_t lowest_bin = kPooledBinCount;
  int64_t highest_bin = -1;
  int active_count = 0;
  for (const Seat& seat : seats_) {
    if (!is_active(seat)) continue;
    ++active_count;
    // An inherited deadline covers the tail that a short window's margin extrapolates, unless the
    // route has changed since.
    const bool is_covered = is_inherited_ && hold_tick_count_ > 0 && !seat.uplink.has_restarted();
    const Duration margin = is_covered ? policy_.safety_margin : seat.uplink.get_margin();
    seat.uplink.visit_bins(policy_, [&](Duration delay, Duration cost) {
      const Duration lateness = delay + margin - seat.lead;
      if (lateness > policy_.cap) return;
      const auto bin =
          std::clamp<int64_t>((lateness - kMinDeadline + kPooledBinWidth / 2) / kPooledBinWidth, 0,
                              kPooledBinCount - 1);
      costs_us[bin] += cost / 1us;
      lowest_bin = std::min(lowest_bin, bin);
      highest_bin = std::max(highest_bin, bin);
    });
  }
  if (highest_bin < 0) return std::nullopt;
  CostMinimizer minimizer;
  const Duration cost_per_us = Duration(1us) / active_count;
  for (int64_t bin = lowest_bin; bin <= highest_bin; ++bin) {
    minimizer.add_frames(kMinDeadline + kPooledBinWidth * bin, cost_per_us * costs_us[bin]);
  }
  return minimizer.get_best_delay();
}

std::optional<Duration> DeadlineController::choose_by_slowest_seat() const {
  std::optional<Duration> slowest;
  for (const Seat& seat : seats_) {
    if (!is_active(seat)) continue;
    slowest = std::max(slowest.value_or(kMinDeadline), seat.uplink.get_budget() - seat.lead);
  }
  return slowest;
}

}  // namespace cuckoo::song_clock
