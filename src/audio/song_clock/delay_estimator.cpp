#include "audio/song_clock/delay_estimator.h"

#include <algorithm>
#include <bit>

#include "base/frame.h"

namespace cuckoo::song_clock {
namespace {

/// This many consecutive late frames within kLevelShiftSpread of each other mean a new route. The
/// frames released after a stall differ by 20 ms each, and so do not qualify.
constexpr int kLevelShiftFrames = 4;
constexpr Duration kLevelShiftSpread = 20ms;

// A link is new for this many frames. journal/deadline.md has the tuning of these constants.
constexpr int kNewLinkFrames = 500;
constexpr int kTailPerAsymmetry = 6;
/// Bin edges and sampling noise alone cause this much asymmetry.
constexpr Duration kAsymmetryTolerance = 1500us;
/// Fewer frames do not show the shape of the jitter, so it is predicted from the median delay.
constexpr int kMinShapeFrames = 20;
/// Links with a median delay up to this are assumed to be wired, and to have little jitter.
constexpr Duration kWiredDelay = 10ms;
/// Just covers a loss repair, which arrives with the next frame.
constexpr Duration kMaxPredictedJitter = kFrameDuration + 2ms;

}  // namespace

int DelayEstimator::get_bin(Duration delay) {
  const Duration clamped = std::clamp(delay, Duration(0), get_bin_start(kBinCount - 1));
  const auto scaled = static_cast<unsigned>(clamped / kFirstBinWidth) + kBinsPerOctave;
  const auto octave = static_cast<int>(std::bit_width(scaled / kBinsPerOctave)) - 1;
  return (octave - 1) * kBinsPerOctave + static_cast<int>(scaled >> octave);
}

bool DelayEstimator::record_delay(Duration delay, bool has_missed_deadline) {
  append_bin(get_bin(delay));
  const bool is_late = budget_ > 0ns && (delay > budget_ || has_missed_deadline);
  consecutive_late_count_ = is_late ? std::min(consecutive_late_count_ + 1, kLevelShiftFrames) : 0;
  return consecutive_late_count_ == kLevelShiftFrames && restart_on_level_shift();
}

void DelayEstimator::append_bin(int bin) {
  if (sample_count_ == kWindowFrames) {
    --counts_[window_[next_index_]];
  } else {
    ++sample_count_;
  }
  window_[next_index_] = static_cast<uint8_t>(bin);
  next_index_ = (next_index_ + 1) % kWindowFrames;
  ++counts_[bin];
  lowest_bin_ = std::min(lowest_bin_, bin);
  highest_bin_ = std::max(highest_bin_, bin);
}

int DelayEstimator::get_recent_bin(int age) const {
  return window_[(next_index_ + kWindowFrames - 1 - age) % kWindowFrames];
}

bool DelayEstimator::restart_on_level_shift() {
  std::array<int, kLevelShiftFrames> bins;
  for (int age = 0; age < kLevelShiftFrames; ++age) bins[age] = get_recent_bin(age);
  const auto [lowest, highest] = std::ranges::minmax(bins);
  // The last bin is unbounded, so it hides the spread of a long stall.
  if (highest == kBinCount - 1) return false;
  if (get_bin_start(highest) - get_bin_start(lowest) > kLevelShiftSpread) return false;
  *this = DelayEstimator();
  has_restarted_ = true;
  for (const int bin : bins) append_bin(bin);
  budget_ = get_bin_start(highest + 1);
  return true;
}

void DelayEstimator::update_budget(const DelayPolicy& policy) {
  if (sample_count_ == 0) return;
  while (counts_[lowest_bin_] == 0) ++lowest_bin_;
  while (counts_[highest_bin_] == 0) --highest_bin_;
  const Duration minimum = get_bin_start(lowest_bin_ + 1);
  const Duration limit = minimum + policy.cap;
  switch (policy.rule) {
    case DelayRule::kCost:
      budget_ = choose_by_cost(policy, limit);
      // A short window has not seen the tail yet, so it is extrapolated from the spread.
      margin_ = policy.safety_margin + (budget_ - minimum + 1ms) * 10 / (sample_count_ + 10);
      if (sample_count_ < kNewLinkFrames && !has_restarted_)
        margin_ = std::max(margin_, predict_budget(minimum) - budget_);
      budget_ += margin_;
      break;
    case DelayRule::kFixed:
      budget_ = minimum + policy.fixed_margin;
      break;
  }
}

Duration DelayEstimator::choose_by_cost(const DelayPolicy& policy, Duration limit) const {
  CostMinimizer minimizer;
  visit_bins(policy, [&](Duration delay, Duration cost) {
    if (delay <= limit) minimizer.add_frames(delay, cost);
  });
  return minimizer.get_best_delay();
}

Duration DelayEstimator::get_percentile(int percent) const {
  int bin = lowest_bin_;
  for (int count = 0; count * 100 < sample_count_ * percent; ++bin) count += counts_[bin];
  return get_bin_start(bin);
}

// Jitter that reaches further above its median than below has a long tail, which takes hundreds of
// frames to observe. By then a play command has fixed the lead.
Duration DelayEstimator::predict_budget(Duration minimum) const {
  // The cost rule has already excluded the frames above budget_, such as those of a stall.
  const Duration median = std::min(get_percentile(50), budget_);
  const Duration upper_spread = std::min(get_percentile(95), budget_) - median;
  const Duration asymmetry = upper_spread - (median - minimum) - kAsymmetryTolerance;
  Duration jitter = upper_spread + kTailPerAsymmetry * std::max(asymmetry, 0ns);
  if (sample_count_ < kMinShapeFrames) jitter = std::max(jitter, median - kWiredDelay);
  return median + std::min(jitter, kMaxPredictedJitter);
}

}  // namespace cuckoo::song_clock
