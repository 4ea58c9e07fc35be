#include "harness/markers/marker.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <tuple>
#include <vector>

#include "base/random.h"

namespace cuckoo::markers {
namespace {

/// The symbol's period. The rest of the frame is a cyclic prefix and suffix, which keep the symbol
/// clear of the 120 samples that Opus overlaps with a neighbouring, possibly concealed, frame.
constexpr int kSymbolSamples = 720;
constexpr int kSymbolStart = 120;
constexpr int kRampSamples = 72;
constexpr double kRadiansPerSample = 2 * std::numbers::pi / kSymbolSamples;

/// Carriers are 66.7 Hz apart.
struct Band {
  size_t first_carrier;
  size_t carrier_count;
  float carrier_amplitude;
};

/// Edges follow CELT's bands, each of which is normalized and quantized alone, so that a loud voice
/// adds little coding noise to another's marker. Higher bands get fewer bits and so more carriers.
/// Lower bands are louder, because the coding noise of the sung harmonics reaches them.
constexpr std::array<Band, kMaxSeats> kBands = {{{145, 34, 0.006F},
                                                 {121, 22, 0.007F},
                                                 {181, 52, 0.005F},
                                                 {67, 16, 0.009F},
                                                 {85, 16, 0.008F},
                                                 {49, 16, 0.011F},
                                                 {103, 16, 0.008F},
                                                 {31, 16, 0.016F}}};
constexpr size_t kCarrierLimit = 233;

using Symbol = std::array<float, kSymbolSamples>;

struct CarrierWave {
  Symbol cosine;
  Symbol sine;
};

const CarrierWave& get_carrier_wave(size_t carrier) {
  static const std::vector<CarrierWave> waves = [] {
    std::vector<CarrierWave> table(kCarrierLimit);
    for (size_t index = 0; index < kCarrierLimit; ++index) {
      for (size_t i = 0; i < kSymbolSamples; ++i) {
        const double phase = kRadiansPerSample * static_cast<double>(index * i % kSymbolSamples);
        table[index].cosine[i] = static_cast<float>(std::cos(phase));
        table[index].sine[i] = static_cast<float>(std::sin(phase));
      }
    }
    return table;
  }();
  return waves[carrier];
}

/// The QPSK value of each carrier of one marker in turn.
class CodeSequence {
 public:
  explicit CodeSequence(MarkerId id) : random_(derive_seed(id.voice_seed, id.frame_index)) {}

  std::complex<float> draw_value() {
    constexpr float kComponent = std::numbers::sqrt2_v<float> / 2;
    const uint64_t bits = random_();
    return {(bits & 1) != 0 ? kComponent : -kComponent, (bits & 2) != 0 ? kComponent : -kComponent};
  }

 private:
  SeededRandom random_;
};

float compute_dot_product(const float* samples, const Symbol& wave) {
  // Independent sums let the compiler vectorize without reassociating.
  std::array<float, 16> sums{};
  for (size_t i = 0; i < kSymbolSamples; i += sums.size()) {
    for (size_t lane = 0; lane < sums.size(); ++lane) {
      sums[lane] += samples[i + lane] * wave[i + lane];
    }
  }
  return std::accumulate(sums.begin(), sums.end(), 0.0F);
}

}  // namespace

uint64_t derive_seed(uint64_t seed, uint64_t index) {
  return SeededRandom(SeededRandom(seed)() ^ index)();
}

void add_marker(MarkerId id, size_t seat_index, std::span<float, kFrameSamples> samples) {
  const Band band = kBands.at(seat_index);
  CodeSequence code(id);
  Symbol symbol{};
  for (size_t index = 0; index < band.carrier_count; ++index) {
    const CarrierWave& wave = get_carrier_wave(band.first_carrier + index);
    const std::complex<float> value = band.carrier_amplitude * code.draw_value();
    for (size_t i = 0; i < kSymbolSamples; ++i) {
      symbol[i] += value.real() * wave.cosine[i] - value.imag() * wave.sine[i];
    }
  }
  for (int i = 0; i < kFrameSamples; ++i) {
    const float ramp =
        static_cast<float>(std::min({i, kFrameSamples - i, kRampSamples})) / kRampSamples;
    samples[i] +=
        ramp * ramp * (3 - 2 * ramp) * symbol[(i + kSymbolSamples - kSymbolStart) % kSymbolSamples];
  }
}

BandSpectrum::BandSpectrum(std::span<const float, kFrameSamples> samples, size_t seat_index)
    : carrier_count_(kBands.at(seat_index).carrier_count) {
  // The second difference attenuates the sung harmonics, which the rectangular window would
  // otherwise spread into the band. Its zero-phase response is divided out below.
  Symbol filtered;
  for (size_t i = 0; i < kSymbolSamples; ++i) {
    const size_t center = kSymbolStart + i;
    filtered[i] = 2 * samples[center] - samples[center - 1] - samples[center + 1];
  }
  for (size_t index = 0; index < carrier_count_; ++index) {
    const CarrierWave& wave = get_carrier_wave(kBands[seat_index].first_carrier + index);
    const float gain =
        (2 - 2 * wave.cosine[1]) * kBands[seat_index].carrier_amplitude * kSymbolSamples / 2;
    carriers_[index] = {compute_dot_product(filtered.data(), wave.cosine) / gain,
                        -compute_dot_product(filtered.data(), wave.sine) / gain};
    energy_ += std::norm(carriers_[index]);
  }
}

double BandSpectrum::get_level() const {
  return std::sqrt(energy_ / static_cast<double>(carrier_count_));
}

MarkerMatch BandSpectrum::match_marker(MarkerId id, int max_offset_samples) const {
  if (!(energy_ > 0)) return {};
  CodeSequence code(id);
  std::array<std::complex<float>, kMaxCarriers> products;
  for (size_t index = 0; index < carrier_count_; ++index) {
    products[index] = carriers_[index] * std::conj(code.draw_value());
  }
  // A delay rotates each carrier in proportion to its frequency.
  const auto compute_power = [&](int offset) {
    const CarrierWave& rotation = get_carrier_wave(std::abs(offset));
    const float sign = offset < 0 ? -1 : 1;
    float real = 0;
    float imaginary = 0;
    for (size_t index = 0; index < carrier_count_; ++index) {
      const float cosine = rotation.cosine[index];
      const float sine = sign * rotation.sine[index];
      real += products[index].real() * cosine - products[index].imag() * sine;
      imaginary += products[index].real() * sine + products[index].imag() * cosine;
    }
    return real * real + imaginary * imaginary;
  };
  int best_offset = 0;
  float best_power = 0;
  const auto search_offsets = [&](int center, int radius, int step) {
    for (int offset = center - radius; offset <= center + radius; offset += step) {
      const float power = compute_power(offset);
      if (power > best_power) std::tie(best_power, best_offset) = std::pair(power, offset);
    }
  };
  search_offsets(0, std::min(max_offset_samples, kSymbolStart), 4);
  search_offsets(best_offset, 2, 1);

  const auto count = static_cast<double>(carrier_count_);
  const double unexplained_share = std::max(1e-6, 1 - best_power / (energy_ * count));
  return {static_cast<double>(best_offset), -(count - 1) * std::log10(unexplained_share)};
}

}  // namespace cuckoo::markers
