#include "harness/checker/histogram.h"

#include <cmath>

namespace cuckoo::checker {

void Histogram::merge_from(const Histogram& other) {
  bins.resize(std::max(bins.size(), other.bins.size()));
  for (size_t index = 0; index < other.bins.size(); ++index) bins[index] += other.bins[index];
  count += other.count;
  maximum = std::max(maximum, other.maximum);
}

double Histogram::get_percentile_ms(double fraction) const {
  const double rank = std::ceil(fraction * static_cast<double>(count));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bins.size(); ++index) {
    cumulative_count += bins[index];
    if (static_cast<double>(cumulative_count) < rank) continue;
    const int shift = std::max(0, static_cast<int>(index >> kPrecisionBits) - 1);
    const size_t mantissa = index - (static_cast<size_t>(shift) << kPrecisionBits);
    const double upper_bound = std::ldexp(static_cast<double>(mantissa + 1), shift) - 1;
    return std::min(upper_bound / Timestamp(1ms).count(), to_milliseconds(maximum));
  }
  return to_milliseconds(maximum);
}

}  // namespace cuckoo::checker
