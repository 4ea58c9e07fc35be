#include "audio/celt/tables.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <complex>
#include <limits>
#include <numbers>
#include <random>
#include <utility>
#include <vector>

#include "audio/celt/mdct.h"
#include "base/check.h"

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
  return distribution;
}

EnergyDistributions build_energy_distributions(int band) {
  constexpr int kSymbolCount = EnergyDistributions::kTreeSymbolCount;
  EnergyDistributions distributions{.rows = {build_energy_distribution(kInterParameters[band]),
                                             build_energy_distribution(kIntraParameters[band])}};
  size_t node = 2;
  for (int step = kSymbolCount / 2; step > 0; step /= 2) {
    for (const EnergyDistribution& row : distributions.rows) {
      for (int symbol = step; symbol < kSymbolCount; symbol += 2 * step)
        distributions.search_tree[node++] = row.cumulative[symbol] - 1;
    }
  }
  return distributions;
}

/// [n][k] is U(n, k); see CountRow.
using CountMatrix = std::vector<std::array<uint32_t, 2 * kMaxPulseCount + 1>>;

CountMatrix compute_counts() {
  CountMatrix counts(kMaxBandWidth + 1);
  counts[0][0] = 1;
  for (size_t n = 1; n < counts.size(); ++n) {
    for (size_t k = 1; k < counts[n].size(); ++k) {
      const uint64_t count = uint64_t{counts[n - 1][k]} + counts[n][k - 1] + counts[n - 1][k - 1];
      counts[n][k] = std::min<uint64_t>(count, std::numeric_limits<uint32_t>::max());
    }
  }
  return counts;
}

template <int kPulseLimit, size_t kRowCount>
void fill_count_rows(const CountMatrix& counts,
                     std::array<CountRow<kPulseLimit>, kRowCount>& rows) {
  for (size_t n = 1; n + 1 < kRowCount; ++n) {
    std::copy_n(counts[n].begin(), kPulseLimit + 1, rows[n].counts.begin());
    size_t node = 0;
    for (int step = kPulseLimit / 2; step > 0; step /= 2) {
      for (int k = step; k < kPulseLimit; k += 2 * step)
        rows[n].search_tree[node++] = (counts[n][k] - 1) ^ kSignBit;
    }
  }
}

/// Whether Tables::count_rows have a row for `dimension` that covers `pulses`.
bool has_count_row(const Tables& tables, size_t dimension, int pulses) {
  return std::apply(
      [&](const auto&... rows) {
        return ((pulses < rows[0].kLimit && dimension + 1 < rows.size()) || ...);
      },
      tables.count_rows);
}

/// The standard rounds codebook_size up to 16 significant bits before it takes the logarithm.
int compute_cost_eighths(uint64_t codebook_size) {
  const auto shift = static_cast<int>(std::bit_width(codebook_size >> 16));
  const uint64_t mantissa = ((codebook_size - 1) >> shift) + 1;
  return static_cast<int>(8 * shift + std::ceil(8 * std::log2(mantissa)));
}

void fill_codebooks(Tables& tables, const CountMatrix& count_matrix, size_t dimension_index) {
  const int dimension = tables.dimensions[dimension_index];
  const auto& counts = count_matrix[dimension];
  Tables::CodebookRow& nearest = tables.nearest_codebooks[dimension_index];
  Tables::CodebookRow& affordable = tables.affordable_codebooks[dimension_index];
  nearest.fill(kEmptyCodebook);
  affordable = nearest;
  int previous_cost = 0;

  // The permitted pulse counts are those with at most four significant bits.
  for (uint32_t pulses = 1; pulses <= kMaxPulseCount;
       pulses += std::max(1U, std::bit_floor(pulses) / 8)) {
    const uint64_t size = uint64_t{counts[pulses]} + counts[pulses + 1];
    if (size > std::numeric_limits<uint32_t>::max()) break;
    CUCKOO_CHECK(has_count_row(tables, dimension, static_cast<int>(pulses)));
    const int cost = compute_cost_eighths(size);
    const uint32_t raw_bit_count = std::bit_width((size - 1) >> 8);
    const uint32_t symbol_count = ((size - 1) >> raw_bit_count) + 1;
    const uint32_t codebook = pulses | cost << kCodebookCostShift |
                              raw_bit_count << kCodebookRawBitsShift |
                              symbol_count << kCodebookSymbolsShift;
    std::fill(nearest.begin() + (previous_cost + cost) / 2 + 1, nearest.end(), codebook);
    std::fill(affordable.begin() + cost, affordable.end(), codebook);
    previous_cost = cost;
  }
}

int find_or_add_dimension(Tables& tables, const CountMatrix& counts, int dimension) {
  int index = 0;
  while (tables.dimensions.at(index) != dimension && tables.dimensions[index] != 0) ++index;
  if (std::exchange(tables.dimensions[index], dimension) == 0)
    fill_codebooks(tables, counts, index);
  return index;
}

void fill_partition_levels(Tables& tables, const CountMatrix& counts) {
  for (int band = 0; band < kBandCount; ++band) {
    for (int depth = 0; depth <= get_max_split_depth(band); ++depth) {
      const int dimension = get_band_width(band) >> depth;
      const int index = find_or_add_dimension(tables, counts, dimension);
      const auto max_cost =
          static_cast<int>(tables.affordable_codebooks[index].back() >> kCodebookCostShift & 0x1FF);
      tables.levels[band][depth] = {
          .dimension = dimension,
          .dimension_index = index,
          .max_unsplit_eighths =
              depth < get_max_split_depth(band) ? max_cost + 11 : std::numeric_limits<int>::max(),
          .share_factor = 1 / static_cast<float>(dimension - 1),
          .angle_offset_eighths = std::max((kLogWidthEighths[band] - 8 * depth) / 2 - 8, 0)};
    }
  }
}

}  // namespace

Tables::Tables() {
  const CountMatrix counts = compute_counts();
  std::apply([&](auto&... rows) { (fill_count_rows(counts, rows), ...); }, count_rows);
  fill_partition_levels(*this, counts);
  post_filter_weights.fill(1);
  for (int i = -kWindowPaddingSamples; i < 2 * kOverlapSamples; ++i) {
    const float window = i < kOverlapSamples ? 0 : compute_window(i - kOverlapSamples);
    post_filter_weights[kWindowPaddingSamples + i] = window * window;
    previous_post_filter_weights[kWindowPaddingSamples + i] = i < 0 ? 0 : 1 - window * window;
  }
  for (int bin = 0; bin < kBinCount; ++bin) {
    const float frequency =
        std::numbers::pi_v<float> * (static_cast<float>(bin) + 0.5F) / kFrameSamples;
    deemphasis_gains.bins[bin] = 1 / std::abs(1.0F - std::polar(kPreemphasis, frequency));
  }
  for (int band = 0; band < kBandCount; ++band) {
    const float center_gain = deemphasis_gains.bins[kBandStart[band] + get_band_width(band) / 2];
    // A coefficient is the amplitude of a cosine, whose RMS is 2^-0.5 of that.
    log_level_offsets[band] = kEnergyOffset[band] + std::log2(center_gain) - 0.5F;

    energy_distributions[band] = build_energy_distributions(band);
  }
  std::mt19937 random(1);
  for (float& value : noise) value = random() % 2 == 0 ? 1 : -1;
}

const Tables& get_tables() {
  static const Tables tables;
  return tables;
}

}  // namespace cuckoo::celt
