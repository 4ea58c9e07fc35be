#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "celt/mode.h"
#include "celt/range_coding.h"

namespace cuckoo::celt {

/// The unit of `information` fields, which hold -log2 of a symbol's probability, is 1/8 bit
/// divided by 2^kInformationShift.
inline constexpr int kInformationShift = 16;

/// The Laplace distribution of one band's coarse energy residual (section 4.3.2.1). Symbols 0, 1,
/// 2, 3, ... stand for residuals 0, -1, 1, -2, ...
struct EnergyDistribution {
  static constexpr uint32_t kTotal = 1U << 15;
  /// The last symbol stands for all residuals beyond 276 dB, which no signal produces.
  static constexpr int kSymbolCount = 94;
  static constexpr int kLookupShift = 7;

  std::array<uint16_t, kSymbolCount + 1> cumulative;
  /// The symbol whose interval contains (index << kLookupShift).
  std::array<uint8_t, (kTotal >> kLookupShift)> first_symbol;

  [[nodiscard]] SymbolInterval get_interval(int symbol) const {
    const uint32_t low = cumulative[symbol];
    return {low, cumulative[symbol + 1] - low};
  }
};

/// All integer vectors of one dimension whose magnitudes sum to pulse_count (section 4.3.4.2).
struct Codebook {
  UniformCode index_code;
  int16_t pulse_count = 0;
  /// What the allocation charges for one codeword.
  int16_t cost_eighths = 0;
  int32_t information = 0;
};

inline constexpr int kMaxPulseCount = 128;
/// The number of distinct dimensions among bands and their repeated halves.
inline constexpr int kDimensionCount = 22;

/// The codebooks of one dimension, by increasing pulse count, starting with zero pulses.
struct CodebookFamily {
  static constexpr int kMaxCostEighths = 257;

  int dimension = 0;
  /// The index of this family in Tables::families.
  int index = 0;
  int codebook_count = 0;
  /// The index of the codebook whose cost is nearest to each budget (section 4.3.4.1).
  std::array<uint8_t, kMaxCostEighths + 1> nearest_codebook;
  std::array<Codebook, 41> codebooks;
};

/// One quantized value of the angle that divides a vector's norm between its halves.
struct SplitAngle {
  /// The cosine and the sine: the gains of the lower and the upper half.
  std::array<float, 2> gains;
  /// log2 of the tangent in 1/2048, rounded as the standard requires. At 0 and 90 degrees it is
  /// large enough to give one half the whole budget.
  int32_t log_tangent;
  /// Under the triangular distribution.
  uint16_t interval_low;
  uint16_t interval_width;
};

/// Divides 90 degrees into step_count steps, an even number.
struct AngleQuantizer {
  static constexpr int kMaxStepCount = 256;
  static constexpr int kMaxIntervalWidth = kMaxStepCount / 2 + 1;

  int step_count = 0;
  /// Of an interval of width 1.
  int32_t information = 0;
  SymbolTotal triangular_total;
  /// step_count + 1 entries.
  const SplitAngle* angles = nullptr;
};

/// A table of atan(sqrt(energy_ratio)), indexed by the leading bits of the ratio.
class RatioAngles {
 public:
  RatioAngles();

  /// Returns a fraction of 90 degrees.
  [[nodiscard]] int get_angle_q15(float energy_ratio) const {
    const int index = (std::bit_cast<int32_t>(energy_ratio) >> kDroppedBits) - kFirstKey;
    return angles_[std::min(std::max(index, 0), kEntryCount - 1)];
  }

 private:
  static constexpr int kDroppedBits = 17;
  static constexpr int kFirstKey = std::bit_cast<int32_t>(0x1p-18F) >> kDroppedBits;
  static constexpr int kEntryCount = (std::bit_cast<int32_t>(0x1p18F) >> kDroppedBits) - kFirstKey;

  std::array<uint16_t, kEntryCount> angles_{};
};

/// What is fixed about the vectors that result from halving one band a given number of times.
struct PartitionLevel {
  const CodebookFamily* family = nullptr;
  int dimension = 0;
  /// How many times the band was halved.
  int depth = 0;
  /// A vector with a larger budget is split (section 4.3.4.4).
  int max_unsplit_eighths = 0;
  /// log2 of the dimension of a half.
  int log_half_eighths = 0;
  /// 2^32 / (dimension - 1), rounded up.
  uint32_t degrees_of_freedom_reciprocal = 0;
};

/// Lookup tables, computed once from the definitions in RFC 6716.
struct Tables {
  static constexpr int kMaxAngleEighths = 64;
  using CountRow = std::array<uint32_t, kMaxPulseCount + kMaxLanes>;

  Tables();
  Tables(const Tables&) = delete;

  /// [n][k] is the number of vectors of dimension n with k pulses whose first element is positive.
  /// It saturates at 2^32 - 1. A codebook has [n][k] + [n][k + 1] codewords.
  alignas(64) std::array<CountRow, kMaxBandWidth + 1> positive_counts{};
  std::array<CodebookFamily, kDimensionCount> families{};
  PerBand<std::array<PartitionLevel, kMaxSplitDepth + 1>> levels{};
  /// By the angle's resolution in 1/8 bits.
  std::array<AngleQuantizer, kMaxAngleEighths + 1> angle_quantizers{};
  std::array<std::vector<SplitAngle>, kMaxAngleEighths + 1> angle_storage;
  /// By the width of an angle's interval, how much less information it has than one of width 1.
  std::array<int32_t, AngleQuantizer::kMaxIntervalWidth + 1> width_information{};
  /// The step whose interval contains each value in the lower half of a triangular distribution.
  std::vector<uint8_t> triangular_steps;
  RatioAngles ratio_angles;
  PerBand<EnergyDistribution> inter_energy{};
  PerBand<EnergyDistribution> intra_energy{};
  /// The magnitude response of the de-emphasis filter.
  Spectrum deemphasis_gains{};
  /// Converts the energy of a band to log2 of its RMS amplitude after de-emphasis.
  PerBand<float> log_level_offsets{};
  /// The weights of a frame's own post-filter and of the previous frame's, from the start of the
  /// frame's first overlap to the end of its last.
  std::array<float, kFrameSamples + kOverlapSamples> post_filter_weights{};
  std::array<float, 2 * kOverlapSamples> previous_post_filter_weights{};
  /// Pseudorandom values of 1 and -1.
  std::array<float, 1024 + kMaxBandWidth> noise{};
};

/// The first call allocates.
const Tables& get_tables();

}  // namespace cuckoo::celt
