#pragma once

#include <algorithm>

#include "celt/allocation.h"
#include "celt/tables.h"

namespace cuckoo::celt {

/// A band, or a part of one that results from halving it (RFC 6716, section 4.3.4.4).
struct Partition {
  const PartitionLevel* level;
  int first_bin;
  int budget_eighths;
  /// The number of time blocks that the partition spans.
  int block_count;
  /// The partition's norm, relative to that of its band.
  float gain;

  [[nodiscard]] bool needs_split() const { return budget_eighths > level->max_unsplit_eighths; }
};

/// Visits the split angles and codewords of a frame in bitstream order and tracks their budgets,
/// which depend on the bits used so far. `Coder` reads, writes or plans the symbols:
///   int get_used_eighths();
///   int code_angle(const Partition&, const AngleQuantizer&);  // Returns the angle's step.
///   void code_vector(const Partition&, const Codebook&);      // pulse_count may be 0.
template <typename Coder>
class ShapeTraversal {
 public:
  ShapeTraversal(const Tables& tables, Coder& coder)
      : tables_(tables), coder_(coder), used_eighths_(coder.get_used_eighths()) {}

  [[gnu::always_inline]] void code_bands(const Allocation& allocation,
                                         const PerBand<uint8_t>& block_counts, int total_eighths) {
    // What would have been used by now if every band had used exactly its allocation.
    int scheduled = used_eighths_ + allocation.excess_eighths;
    for (int band = 0; band < allocation.coded_band_count; ++band) {
      const int used = used_eighths_;
      const int bands_left = allocation.coded_band_count - band;
      const int balance = scheduled - used;
      const int share = bands_left >= 3 ? balance / 3 : bands_left == 2 ? balance / 2 : balance;
      const int budget = std::min(allocation.shape_eighths[band] + share, total_eighths - used);
      remaining_eighths_ = total_eighths - used - 1;
      code_band({tables_.levels[band].data(), kBandStart[band],
                 std::min(std::max(budget, 0), 16383), block_counts[band], 1});
      scheduled += allocation.shape_eighths[band];
      used_eighths_ = coder_.get_used_eighths();
    }
  }

 private:
  /// The half of a split that is coded second.
  struct DeferredHalf {
    Partition partition;
    /// The half inherits what remains above this when its turn comes.
    int inheritance_threshold_eighths;
  };

  [[gnu::always_inline]] void code_band(Partition partition) {
    std::array<DeferredHalf, kMaxSplitDepth> stack;
    int depth = 0;
    while (true) {
      while (partition.needs_split()) {
        split_partition(partition, stack[depth++]);
      }
      code_leaf(partition);
      if (depth == 0) return;
      const DeferredHalf& half = stack[--depth];
      partition = half.partition;
      partition.budget_eighths +=
          std::max(remaining_eighths_ - half.inheritance_threshold_eighths, 0);
      if (partition.needs_split()) used_eighths_ = coder_.get_used_eighths();
    }
  }

  [[nodiscard]] const AngleQuantizer& select_quantizer(const Partition& partition) const {
    const PartitionLevel& level = *partition.level;
    const auto share = static_cast<int>(
        uint64_t{level.degrees_of_freedom_reciprocal} * partition.budget_eighths >> 32);
    return tables_.angle_quantizers[std::min(share + (level.log_half_eighths >> 1) - 4,
                                             Tables::kMaxAngleEighths)];
  }

  /// How much more budget the upper half gets than the lower one.
  static int compute_budget_difference(const Partition& partition, const AngleQuantizer& quantizer,
                                       int step) {
    const int half_dimension = partition.level->dimension >> 1;
    const int difference = ((half_dimension - 1) * quantizer.angles[step].log_tangent + 128) >> 8;
    if (partition.block_count == 1) return difference;
    // The halves are consecutive in time, and temporal masking favors the quieter one.
    const int depth = partition.level->depth;
    return 2 * step > quantizer.step_count ? difference - (difference >> (2 + depth))
                                           : std::min(difference + (half_dimension >> depth), 0);
  }

  /// Codes the angle, then replaces `partition` with the half that has the larger budget.
  [[gnu::always_inline]] void split_partition(Partition& partition, DeferredHalf& deferred) {
    const AngleQuantizer& quantizer = select_quantizer(partition);

    const int step = coder_.code_angle(partition, quantizer);
    const int angle_cost = coder_.get_used_eighths() - used_eighths_;
    used_eighths_ += angle_cost;
    remaining_eighths_ -= angle_cost;

    const int budget = partition.budget_eighths - angle_cost;
    const int difference = compute_budget_difference(partition, quantizer, step);
    const int lower_budget = std::min(std::max(budget - difference, 0) >> 1, budget);
    const int first_budget = std::max(lower_budget, budget - lower_budget);
    const int first = first_budget != lower_budget;
    const PartitionLevel* level = partition.level + 1;
    const int block_count = (partition.block_count + 1) >> 1;
    const std::array<float, 2>& gains = quantizer.angles[step].gains;

    deferred.partition = {level, partition.first_bin + (1 - first) * level->dimension,
                          budget - first_budget, block_count, partition.gain * gains[1 - first]};
    deferred.inheritance_threshold_eighths =
        gains[1 - first] > 0 ? remaining_eighths_ - first_budget + 24 : remaining_eighths_;
    partition = {level, partition.first_bin + first * level->dimension, first_budget, block_count,
                 partition.gain * gains[first]};
  }

  [[gnu::always_inline]] void code_leaf(const Partition& partition) {
    const CodebookFamily& family = *partition.level->family;
    const int budget = std::min(partition.budget_eighths, CodebookFamily::kMaxCostEighths);
    const Codebook* codebook = &family.codebooks[family.nearest_codebook[budget]];
    while (codebook->cost_eighths > remaining_eighths_ && codebook->pulse_count > 0) --codebook;
    remaining_eighths_ -= codebook->cost_eighths;
    coder_.code_vector(partition, *codebook);
  }

  const Tables& tables_;
  Coder& coder_;
  int used_eighths_;
  int remaining_eighths_ = 0;
};

}  // namespace cuckoo::celt
