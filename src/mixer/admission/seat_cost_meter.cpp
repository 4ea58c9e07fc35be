#include "mixer/admission/seat_cost_meter.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

// These are parts of the thread's share of a core.

/// The writer and control threads need the rest.
constexpr double kMaxLoad = 0.8;
/// Wake-ups and empty vector lanes, which do not grow with the seats.
constexpr double kFixedLoad = 0.12;
/// A lower load says little about a full thread.
constexpr double kMinMeasuredLoad = 0.25;

/// Load beyond this multiple of the calibrated price, as from a flood, does not grow with the
/// seats.
constexpr double kMaxPriceFactor = 3;

}  // namespace

SeatCostMeter::SeatCostMeter(int calibrated_seat_limit, double core_share)
    : calibrated_seat_limit_(calibrated_seat_limit), core_share_(core_share) {
  estimates_.fill(calibrated_seat_limit);
}

void SeatCostMeter::add_sample(const Sample& sample) {
  if (last_sample_ && sample.time > last_sample_->time) {
    std::shift_right(estimates_.begin(), estimates_.end(), 1);
    estimates_.front() = estimate_seat_limit(*last_sample_, sample);
  }
  last_sample_ = sample;
}

int SeatCostMeter::get_seat_limit() const {
  auto estimates = estimates_;
  std::ranges::sort(estimates);
  return std::clamp(estimates[estimates.size() / 2], 0, calibrated_seat_limit_);
}

int SeatCostMeter::estimate_seat_limit(const Sample& first, const Sample& last) const {
  const double load = to_seconds(last.busy_time - first.busy_time) /
                      to_seconds(last.time - first.time) / core_share_;
  if (load < kMinMeasuredLoad) return calibrated_seat_limit_;
  const int seat_count = std::max({first.used_seat_count, last.used_seat_count, 1});
  const double load_per_seat = std::min((load - kFixedLoad) / seat_count,
                                        kMaxPriceFactor * kMaxLoad / calibrated_seat_limit_);
  return seat_count + static_cast<int>((kMaxLoad - load) / load_per_seat);
}

}  // namespace cuckoo::mixer
