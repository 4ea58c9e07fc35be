#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "harness/history/records.h"

namespace cuckoo::checker {

using history::Timestamp;

/// A mergeable distribution of durations. Percentiles are rounded up by at most 0.2%; the maximum
/// is exact. Negative values count as zero.
struct Histogram {
  static constexpr int kPrecisionBits = 9;

  std::vector<uint64_t> bins;
  uint64_t count = 0;
  Timestamp maximum{};
  CUCKOO_FIELDS(bins, count, maximum)

  void add_value(Timestamp value) {
    const auto units = static_cast<uint32_t>(std::max(value.count(), 0));
    const int shift = std::max(0, static_cast<int>(std::bit_width(units)) - 1 - kPrecisionBits);
    const size_t index = (static_cast<size_t>(shift) << kPrecisionBits) + (units >> shift);
    if (index >= bins.size()) bins.resize(index + 1);
    ++bins[index];
    ++count;
    maximum = std::max(maximum, value);
  }

  void merge_from(const Histogram& other);

  /// `fraction` 1 gives the maximum. Returns 0 if the histogram is empty.
  [[nodiscard]] double get_percentile_ms(double fraction) const;
};

}  // namespace cuckoo::checker
