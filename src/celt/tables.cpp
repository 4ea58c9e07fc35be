#include "celt/tables.h"

#include <algorithm>
#include <cmath>
#include <complex>
#include <limits>
#include <numbers>
#include <random>

#include "celt/mdct.h"
#include "common/check.h"

namespace cuckoo::celt {
namespace {

struct LaplaceParameters {
  uint32_t zero_probability;  // In 1/256.
  uint32_t decay;             // In 1/256.
};

constexpr PerBand<LaplaceParameters> kInterParameters = {
    {{42, 121}, {96, 66},  {108, 43}, {111, 40}, {117, 44}, {123, 32}, {120, 36},
     {119, 33}, {127, 33}, {134, 34}, {139, 21}, {147, 23}, {152, 20}, {158, 25},
     {154, 26}, {166, 21}, {173, 16}, {184, 13}, {184, 10}, {150, 13}, {139, 15}}};
constexpr PerBand<LaplaceParameters> kIntraParameters = {
    {{22, 178}, {63, 114}, {74, 82},  {84, 83},  {92, 82},  {103, 62}, {96, 72},
     {96, 67},  {101, 73}, {107, 72}, {113, 55}, {118, 52}, {125, 52}, {118, 52},
     {117, 55}, {135, 49}, {137, 39}, {157, 32}, {145, 29}, {97, 33},  {77, 40}}};

int32_t compute_information(double inverse_probability) {
  return static_cast<int32_t>(
      std::lround(std::log2(inverse_probability) * (8 << kInformationShift)));
}

EnergyDistribution build_energy_distribution(const LaplaceParameters& parameters) {
  constexpr uint32_t kTotal = EnergyDistribution::kTotal;
  EnergyDistribution distribution{};
  auto& cumulative = distribution.cumulative;
  cumulative[1] = parameters.zero_probability << 7;
  // Every other residual has a frequency of 1 plus a geometrically decaying part.
  uint32_t decaying = (kTotal - 32 - cumulative[1]) * (256 - parameters.decay) >> 9;
  for (int symbol = 1; symbol < EnergyDistribution::kSymbolCount; ++symbol) {
    cumulative[symbol + 1] = std::min(cumulative[symbol] + decaying + 1, kTotal);
    if (symbol % 2 == 0) decaying = decaying * parameters.decay >> 8;
  }
  cumulative.back() = kTotal;
  for (size_t i = 0; i < distribution.first_symbol.size(); ++i) {
    const auto* next = std::ranges::upper_bound(cumulative, i << EnergyDistribution::kLookupShift);
    distribution.first_symbol[i] = next - cumulative.begin() - 1;
  }
  return distribution;
}

void fill_positive_counts(Tables& tables) {
  auto& counts = tables.positive_counts;
  counts[0][0] = 1;
  for (size_t n = 1; n < counts.size(); ++n) {
    for (size_t k = 1; k < counts[n].size(); ++k) {
      const uint64_t count = uint64_t{counts[n - 1][k]} + counts[n][k - 1] + counts[n - 1][k - 1];
      counts[n][k] = std::min<uint64_t>(count, std::numeric_limits<uint32_t>::max());
    }
  }
}

/// The standard rounds codebook_size up to 16 significant bits before it takes the logarithm.
int16_t compute_cost_eighths(uint64_t codebook_size) {
  const auto shift = static_cast<int>(std::bit_width(codebook_size >> 16));
  const uint64_t mantissa = ((codebook_size - 1) >> shift) + 1;
  return static_cast<int16_t>(8 * shift + std::ceil(8 * std::log2(mantissa)));
}

void fill_codebooks(const Tables::CountRow& positive_counts, CodebookFamily& family) {
  family.codebook_count = 1;
  // The permitted pulse counts are those with at most four significant bits.
  for (uint32_t pulses = 1; pulses <= kMaxPulseCount;
       pulses += std::max(1U, std::bit_floor(pulses) / 8)) {
    const uint64_t size = uint64_t{positive_counts[pulses]} + positive_counts[pulses + 1];
    if (size > std::numeric_limits<uint32_t>::max()) break;
    const UniformCode code(size);
    family.codebooks[family.codebook_count++] = {
        .index_code = code,
        .pulse_count = static_cast<int16_t>(pulses),
        .cost_eighths = compute_cost_eighths(size),
        .information = compute_information(std::ldexp(code.total.count, code.raw_bit_count))};
  }
  int upper = 1;
  for (int budget = 0; budget <= CodebookFamily::kMaxCostEighths; ++budget) {
    const auto get_cost = [&](int index) { return family.codebooks[index].cost_eighths; };
    while (upper + 1 < family.codebook_count && get_cost(upper) < budget) ++upper;
    family.nearest_codebook[budget] = upper - (2 * budget <= get_cost(upper - 1) + get_cost(upper));
  }
}

const CodebookFamily& find_or_add_family(Tables& tables, int dimension) {
  auto* family = std::ranges::find_if(tables.families, [&](const CodebookFamily& candidate) {
    return candidate.dimension == dimension || candidate.dimension == 0;
  });
  CUCKOO_CHECK(family != tables.families.end());
  if (family->dimension == 0) {
    family->dimension = dimension;
    family->index = static_cast<int>(family - tables.families.begin());
    fill_codebooks(tables.positive_counts[dimension], *family);
  }
  return *family;
}

void fill_partition_levels(Tables& tables, int band) {
  for (int depth = 0;; ++depth) {
    PartitionLevel& level = tables.levels[band][depth];
    level.dimension = get_band_width(band) >> depth;
    level.depth = depth;
    const CodebookFamily& family = find_or_add_family(tables, level.dimension);
    level.family = &family;
    if (depth == kMaxSplitDepth || level.dimension == 2) {
      level.max_unsplit_eighths = std::numeric_limits<int>::max();
      return;
    }
    level.max_unsplit_eighths = family.codebooks[family.codebook_count - 1].cost_eighths + 11;
    level.log_half_eighths = kLogWidthEighths[band] - 8 * (depth + 1);
    level.degrees_of_freedom_reciprocal = (uint64_t{1} << 32) / (level.dimension - 1) + 1;
  }
}

int multiply_q15(int left, int right) { return (left * right + (1 << 14)) >> 15; }

// The allocation depends on the next two polynomials, so their rounding is normative.

/// `angle` is in 1/16384 of 90 degrees.
int compute_cosine_q15(int angle) {
  const int square = (angle * angle + (1 << 12)) >> 13;
  int sum = 0;
  for (const int coefficient : {-626, 8277, -7651}) sum = multiply_q15(square, sum + coefficient);
  return (1 << 15) - square + sum;
}

/// log2(value) in 1/2048, plus a constant.
int compute_log_q11(unsigned value) {
  const auto exponent = static_cast<int>(std::bit_width(value));
  const auto mantissa = static_cast<int>(value << (15 - exponent));
  return (exponent << 11) + multiply_q15(mantissa, multiply_q15(mantissa, -2597) + 7932);
}

SplitAngle build_split_angle(int step, int step_count) {
  constexpr int32_t kInfiniteLogTangent = 1 << 24;
  if (step == 0) return {{1, 0}, -kInfiniteLogTangent};
  if (step == step_count) return {{0, 1}, kInfiniteLogTangent};
  const int angle = step * 16384 / step_count;
  const int cosine = compute_cosine_q15(angle);
  const int sine = compute_cosine_q15(16384 - angle);
  return {{static_cast<float>(cosine) / 32768, static_cast<float>(sine) / 32768},
          compute_log_q11(sine) - compute_log_q11(cosine)};
}

AngleQuantizer build_angle_quantizer(int step_count, std::vector<SplitAngle>& storage) {
  uint32_t total = 0;
  for (int step = 0; step <= step_count; ++step) {
    SplitAngle& angle = storage.emplace_back(build_split_angle(step, step_count));
    angle.interval_low = total;
    angle.interval_width = std::min(step, step_count - step) + 1;
    total += angle.interval_width;
  }
  return {step_count, compute_information(total), SymbolTotal(total), storage.data()};
}

void fill_angle_quantizers(Tables& tables) {
  for (int width = 1; width <= AngleQuantizer::kMaxIntervalWidth; ++width) {
    tables.width_information[width] = compute_information(width);
    tables.triangular_steps.insert(tables.triangular_steps.end(), width, width - 1);
  }
  AngleQuantizer quantizer;
  for (int eighths = 0; eighths <= Tables::kMaxAngleEighths; ++eighths) {
    const int step_count = (static_cast<int>(std::exp2(eighths / 8.0)) + 1) & ~1;
    if (step_count != quantizer.step_count) {
      quantizer = build_angle_quantizer(step_count, tables.angle_storage[eighths]);
    }
    tables.angle_quantizers[eighths] = quantizer;
  }
}

void fill_post_filter_weights(Tables& tables) {
  tables.post_filter_weights.fill(1);
  for (int i = 0; i < 2 * kOverlapSamples; ++i) {
    const float window = i < kOverlapSamples ? 0 : compute_window(i - kOverlapSamples);
    tables.post_filter_weights[i] = window * window;
    tables.previous_post_filter_weights[i] = 1 - window * window;
  }
}

}  // namespace

RatioAngles::RatioAngles() {
  for (int i = 0; i < kEntryCount; ++i) {
    const auto center = std::bit_cast<float>((2 * (kFirstKey + i) + 1) << (kDroppedBits - 1));
    angles_[i] = std::lround(std::atan(std::sqrt(center)) * (1 << 16) / std::numbers::pi);
  }
}

Tables::Tables() {
  fill_positive_counts(*this);
  fill_angle_quantizers(*this);
  fill_post_filter_weights(*this);
  for (int bin = 0; bin < kBinCount; ++bin) {
    const float frequency =
        std::numbers::pi_v<float> * (static_cast<float>(bin) + 0.5F) / kFrameSamples;
    deemphasis_gains.bins[bin] = 1 / std::abs(1.0F - std::polar(kPreemphasis, frequency));
  }
  for (int band = 0; band < kBandCount; ++band) {
    const float center_gain = deemphasis_gains.bins[kBandStart[band] + get_band_width(band) / 2];
    // A coefficient is the amplitude of a cosine, whose RMS is 2^-0.5 of that.
    log_level_offsets[band] = kEnergyOffset[band] + std::log2(center_gain) - 0.5F;
    fill_partition_levels(*this, band);
    inter_energy[band] = build_energy_distribution(kInterParameters[band]);
    intra_energy[band] = build_energy_distribution(kIntraParameters[band]);
  }
  std::mt19937 random(1);
  for (float& value : noise) value = random() % 2 == 0 ? 1 : -1;
}

const Tables& get_tables() {
  static const Tables tables;
  return tables;
}

}  // namespace cuckoo::celt
