#pragma once

#include <array>
#include <cstdint>
#include <tuple>

#include "audio/celt/mode.h"

namespace cuckoo::celt {

/// The Laplace distribution of one band's coarse energy residual (section 4.3.2.1). Symbols 0, 1,
/// 2, 3, ... stand for residuals 0, -1, 1, -2, ...
struct EnergyDistribution {
  static constexpr int kLogTotal = 15;
  static constexpr uint32_t kTotal = 1U << kLogTotal;
  /// The last symbol stands for all residuals beyond 276 dB, which no signal produces.
  static constexpr int kSymbolCount = 94;

  std::array<uint16_t, kSymbolCount + 1> cumulative;
};

/// One band's distributions.
struct alignas(64) EnergyDistributions {
  static constexpr int kTreeSymbolCount = 16;

  /// cumulative[symbol] - 1 for the symbols below kTreeSymbolCount, as a binary search tree in
  /// breadth-first order. Its root is element 1, which stands for the choice of a row.
  std::array<uint32_t, 2 * kTreeSymbolCount> search_tree;
  /// With inter-frame prediction, and without.
  std::array<EnergyDistribution, 2> rows;
};

inline constexpr int kMaxPulseCount = 128;
/// The number of distinct dimensions among bands and their repeated halves.
inline constexpr int kDimensionCount = 22;
inline constexpr int kMaxCostEighths = 256;

// A codebook holds all integer vectors of one dimension whose magnitudes sum to a pulse count
// (section 4.3.4.2). It is described by one word with these fields, from the lowest bit: the pulse
// count; what the allocation charges for a codeword; and how a codeword's index is coded, which is
// as a number of raw bits below one of a number of equally likely symbols.
inline constexpr int kCodebookCostShift = 8;
inline constexpr int kCodebookRawBitsShift = 17;
inline constexpr int kCodebookSymbolsShift = 22;

/// Without pulses there is no symbol. A count of 2 keeps the unused division valid.
inline constexpr int kEmptyCodebook = 2 << kCodebookSymbolsShift;

inline constexpr uint32_t kSignBit = 1U << 31;

/// U(n, k) is the number of vectors of dimension n with k pulses whose first element is positive,
/// saturated at 2^32 - 1. A codebook has U(n, k) + U(n, k + 1) codewords. A row serves one n and
/// every k below kPulseLimit.
template <int kPulseLimit>
struct alignas(64) CountRow {
  static constexpr int kLimit = kPulseLimit;

  std::array<uint32_t, kPulseLimit + 1> counts;
  /// (counts[k] - 1) ^ kSignBit from k = 1, for signed comparisons, as a binary search tree in
  /// breadth-first order.
  std::array<uint32_t, kPulseLimit - 1> search_tree;
};

/// By n. The last row is padding for vector loads.
template <int kPulseLimit, int kMaxDimension>
using CountRows = std::array<CountRow<kPulseLimit>, kMaxDimension + 2>;

/// What is fixed about the partitions of one band that result from the same number of halvings.
struct PartitionLevel {
  int dimension;
  int dimension_index;
  /// A vector with a larger budget is split (section 4.3.4.4).
  int max_unsplit_eighths;
  /// A split angle's resolution is the budget times share_factor, plus angle_offset_eighths.
  float share_factor;
  int angle_offset_eighths;
};

/// Lookup tables, computed once from the definitions in RFC 6716.
struct Tables {
  using CodebookRow = std::array<uint32_t, kMaxCostEighths + 1>;

  Tables();
  Tables(const Tables&) = delete;

  /// Only short vectors can have many pulses, since a codebook has under 2^32 codewords.
  std::tuple<CountRows<8, kMaxBandWidth>, CountRows<16, 24>, CountRows<32, 12>, CountRows<64, 8>,
             CountRows<2 * kMaxPulseCount, 6>>
      count_rows{};
  std::array<int, kDimensionCount> dimensions{};
  /// By dimension index and budget, the codebook with the nearest cost (section 4.3.4.1).
  std::array<CodebookRow, kDimensionCount> nearest_codebooks{};
  /// The same for the largest codebook that costs at most the budget.
  std::array<CodebookRow, kDimensionCount> affordable_codebooks{};
  /// By band and by the number of halvings.
  PerBand<std::array<PartitionLevel, kMaxSplitDepth + 1>> levels{};
  PerBand<EnergyDistributions> energy_distributions{};
  /// The magnitude response of the de-emphasis filter.
  Spectrum deemphasis_gains{};
  /// The weights of a frame's own post-filter and of the previous frame's, from the start of the
  /// frame's padded window. After these they are 1 and 0.
  std::array<float, 256> post_filter_weights{};
  std::array<float, 256> previous_post_filter_weights{};
  /// Converts the energy of a band to log2 of its RMS amplitude after de-emphasis.
  PerBand<float> log_level_offsets{};
  /// Pseudorandom values of 1 and -1.
  std::array<float, 1024 + kMaxBandWidth> noise{};
};

const Tables& get_tables();

}  // namespace cuckoo::celt
