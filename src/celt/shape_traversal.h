#pragma once

#include <algorithm>
#include <span>
#include <utility>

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
  /// The half that is coded second adds to its budget what the frame has left above this.
  int inheritance_threshold_eighths;

  [[nodiscard]] bool needs_split() const { return budget_eighths > level->max_unsplit_eighths; }
};

/// Steps through the split angles and codewords of one frame in bitstream order and tracks their
/// budgets, which depend on the bits used so far. `Coder` reads, writes or plans the symbols:
///   static constexpr bool kIsDecoder;  // Otherwise block counts and gains are not tracked.
///   int get_block_count(int band);     // Decoders only.
///   int get_used_eighths();
///   int code_angle(const Tables&, const Partition&, const AngleQuantizer&);  // Returns the step.
///   void code_vector(const Tables&, const Partition&, const Codebook&);      // May have 0 pulses.
template <typename Coder>
class ShapeTraversal {
 public:
  /// The shapes must end before the coder position total_eighths.
  void start_frame(const Coder& coder, const Allocation& allocation, int total_eighths) {
    coder_ = coder;
    allocation_ = &allocation;
    total_eighths_ = total_eighths;
    scheduled_eighths_ = coder_.get_used_eighths() + allocation.excess_eighths;
    stack_[0] = {.level = &kSentinelLevel, .inheritance_threshold_eighths = total_eighths};
    band_ = 0;
    bands_left_ = allocation.coded_band_count;
  }

  [[nodiscard]] const Coder& get_coder() const { return coder_; }
  [[nodiscard]] bool has_bands_left() const { return bands_left_ > 0; }
  [[nodiscard]] bool is_within_band() const { return top_ != stack_.data(); }
  [[nodiscard]] bool needs_split() const { return top_->needs_split(); }

  void start_band(const Tables& tables) {
    const int used = coder_.get_used_eighths();
    const int balance = scheduled_eighths_ - used;
    const int share = balance / std::min(bands_left_, 3);
    const int allocated = allocation_->shape_eighths[band_];
    const int budget = std::min(std::min(allocated + share, total_eighths_ - used), 16383);
    remaining_eighths_ = total_eighths_ - used - 1;
    scheduled_eighths_ += allocated;

    top_ = &stack_[1];
    top_->level = tables.levels[band_].data();
    top_->first_bin = kBandStart[band_];
    top_->budget_eighths = std::max(budget, 0);

    if constexpr (Coder::kIsDecoder) {
      top_->block_count = coder_.get_block_count(band_);
      top_->gain = 1;
    }
    ++band_;
    --bands_left_;
  }

  /// Codes an angle, and replaces the current partition with its halves.
  void split_partition(const Tables& tables) {
    const Partition whole = *top_;
    const AngleQuantizer& quantizer = select_quantizer(tables, whole);
    const int used_before = coder_.get_used_eighths();
    const SplitAngle& angle = quantizer.angles[coder_.code_angle(tables, whole, quantizer)];
    const int angle_cost = coder_.get_used_eighths() - used_before;
    const int remaining = remaining_eighths_ -= angle_cost;

    const int budget = whole.budget_eighths - angle_cost;
    const int lower_budget =
        std::min(std::max(budget - compute_budget_difference(whole, angle), 0) >> 1, budget);
    // The half with the larger budget is coded first.
    const int first_budget = std::max(lower_budget, budget - lower_budget);
    const int first_index = first_budget != lower_budget;
    const int half_dimension = whole.level->dimension >> 1;
    Partition& second = *top_;
    Partition& first = *++top_;
    first.level = second.level = whole.level + 1;
    first.first_bin = whole.first_bin + first_index * half_dimension;
    second.first_bin = whole.first_bin + half_dimension - first_index * half_dimension;
    first.budget_eighths = first_budget;
    second.budget_eighths = budget - first_budget;
    // A half with a gain of 0 inherits nothing.
    second.inheritance_threshold_eighths =
        angle.interval_width > 1 ? remaining - first_budget + 24 : remaining;
    if constexpr (Coder::kIsDecoder) {
      first.block_count = second.block_count = (whole.block_count + 1) >> 1;
      first.gain = whole.gain * angle.gains[first_index];
      second.gain = whole.gain * angle.gains[1 - first_index];
    }
  }

  /// Codes the current partition as one codeword, and moves to the band's next partition.
  void code_partition(const Tables& tables) {
    const Partition& partition = *top_--;
    const CodebookFamily& family = *partition.level->family;
    const int budget = std::min(partition.budget_eighths, CodebookFamily::kMaxCostEighths);
    const Codebook* codebook = &family.codebooks[family.nearest_codebook[budget]];
    while (codebook->cost_eighths > remaining_eighths_ && codebook->pulse_count > 0) [[unlikely]] {
      --codebook;
    }
    remaining_eighths_ -= codebook->cost_eighths;
    top_->budget_eighths += std::max(remaining_eighths_ - top_->inheritance_threshold_eighths, 0);
    coder_.code_vector(tables, partition, *codebook);
  }

 private:
  static const AngleQuantizer& select_quantizer(const Tables& tables, const Partition& partition) {
    const PartitionLevel& level = *partition.level;
    const auto share = static_cast<int>(
        uint64_t{level.degrees_of_freedom_reciprocal} * partition.budget_eighths >> 32);
    return tables.angle_quantizers[std::min(share + (level.log_half_eighths >> 1) - 4,
                                            Tables::kMaxAngleEighths)];
  }

  /// How much more budget the upper half gets than the lower one.
  static int compute_budget_difference(const Partition& partition, const SplitAngle& angle) {
    const int half_dimension = partition.level->dimension >> 1;
    const int difference = ((half_dimension - 1) * angle.log_tangent + 128) >> 8;
    if (!Coder::kIsDecoder || partition.block_count == 1) return difference;
    // The halves are consecutive in time, and temporal masking favors the quieter one.
    const int depth = partition.level->depth;
    return angle.log_tangent > 0 ? difference - (difference >> (2 + depth))
                                 : std::min(difference + (half_dimension >> depth), 0);
  }

  static constexpr PartitionLevel kSentinelLevel{};

  Coder coder_;
  const Allocation* allocation_;
  Partition* top_;
  int total_eighths_;
  /// The coder position if every band so far had used exactly its allocation.
  int scheduled_eighths_;
  int remaining_eighths_;
  int band_;
  int bands_left_;
  /// The band's uncoded partitions, above a sentinel whose budget stays 0.
  std::array<Partition, kMaxSplitDepth + 2> stack_;
};

inline constexpr size_t kMaxInterleavedFrames = 64;

/// Runs up to kMaxInterleavedFrames started traversals to their ends.
///
/// One frame's steps form a long dependency chain, and their order is unpredictable. Running the
/// same kind of step for many frames in one loop lets the CPU overlap the chains, and replaces the
/// branches with appends to work lists.
template <typename Coder>
void run_traversals(const Tables& tables, std::span<ShapeTraversal<Coder>> traversals) {
  using Entry = ShapeTraversal<Coder>*;
  const auto append_if = [](bool condition, Entry entry, Entry*& end) {
    *end = entry;
    end += condition;
  };
  Entry band_list[kMaxInterleavedFrames + 1];
  Entry split_list[kMaxInterleavedFrames + 1];
  Entry codeword_list[kMaxInterleavedFrames + 1];
  Entry* band_end = band_list;
  Entry* split_end = split_list;
  Entry* codeword_end = codeword_list;
  for (ShapeTraversal<Coder>& traversal : traversals) *band_end++ = &traversal;

  // Each loop refills its own list in place, behind the entry that it is reading.
  while (band_end != band_list || split_end != split_list || codeword_end != codeword_list) {
    for (const Entry traversal : std::span(band_list, std::exchange(band_end, band_list))) {
      traversal->start_band(tables);
      append_if(traversal->needs_split(), traversal, split_end);
      append_if(!traversal->needs_split(), traversal, codeword_end);
    }
    for (const Entry traversal : std::span(split_list, std::exchange(split_end, split_list))) {
      traversal->split_partition(tables);
      append_if(traversal->needs_split(), traversal, split_end);
      append_if(!traversal->needs_split(), traversal, codeword_end);
    }
    for (const Entry traversal :
         std::span(codeword_list, std::exchange(codeword_end, codeword_list))) {
      traversal->code_partition(tables);
      const bool is_within_band = traversal->is_within_band();
      const bool needs_split = traversal->needs_split();
      const bool has_bands_left = traversal->has_bands_left();
      append_if(needs_split, traversal, split_end);
      append_if(is_within_band & !needs_split, traversal, codeword_end);
      append_if(!is_within_band & has_bands_left, traversal, band_end);
    }
  }
}

}  // namespace cuckoo::celt
