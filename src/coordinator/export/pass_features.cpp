#include "coordinator/export/pass_features.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "audio/signal.h"
#include "coordinator/export/packet_decoder.h"
#include "coordinator/export/pitch.h"

namespace cuckoo::exporting {
namespace {

constexpr int kSpectrumFrames = 4;
constexpr int kSpectrumDecimation = 12;
using SpectrumWindow = std::array<float, kSpectrumFrames * kFrameSamples / kSpectrumDecimation>;

/// A windowed cosine and sine for each bin.
std::vector<SpectrumWindow> make_spectrum_basis() {
  std::vector<SpectrumWindow> basis(2 * PassFeatures::Spectrum().size());
  for (size_t row = 0; row < basis.size(); ++row) {
    const double frequency_hz = 75 + 25 * std::floor(static_cast<double>(row) / 2);
    for (size_t index = 0; index < basis[row].size(); ++index) {
      const auto position = static_cast<double>(index);
      const double phase =
          2 * std::numbers::pi * frequency_hz * position * kSpectrumDecimation / kSampleRate;
      const double window =
          std::sin(std::numbers::pi * position / static_cast<double>(basis[row].size()));
      basis[row][index] =
          static_cast<float>(window * window * (row % 2 == 0 ? std::cos(phase) : std::sin(phase)));
    }
  }
  return basis;
}

}  // namespace

PassFeatures::PassFeatures(std::span<const std::string> packets)
    : samples_(decode_packets(packets)), powers_(packets.size()), spectra_(packets.size()) {
  for (size_t index = 0; index < packets.size(); ++index) {
    const auto frame = std::span(samples_).subspan(index * kFrameSamples, kFrameSamples);
    if (!packets[index].empty())
      powers_[index] = audio::compute_dot_product(frame, frame) / kFrameSamples;
  }
}

float PassFeatures::get_power(int index) const {
  return index >= 0 && index < std::ssize(powers_) ? powers_[index] : 0;
}

float PassFeatures::find_max_power(int index, int radius) const {
  float power = 0;
  for (int other = index - radius; other < index + radius; ++other)
    power = std::max(power, get_power(other));
  return power;
}

bool PassFeatures::has_pitch(int index) const {
  return index > 0 && get_power(index) > 0 &&
         exporting::has_pitch(std::span(samples_)
                                  .subspan(size_t{kFrameSamples} * (index - 1))
                                  .first<2 * kFrameSamples>());
}

const PassFeatures::Spectrum& PassFeatures::get_spectrum(int index) {
  static constexpr Spectrum kSilence{};
  static const std::vector<SpectrumWindow> basis = make_spectrum_basis();
  if (index + 1 < kSpectrumFrames || get_power(index) == 0) return kSilence;
  std::optional<Spectrum>& spectrum = spectra_[index];
  if (spectrum) return *spectrum;
  SpectrumWindow window;
  const float* sample = &samples_[size_t{kFrameSamples} * (index + 1 - kSpectrumFrames)];
  for (float& value : window) {
    value = std::accumulate(sample, sample + kSpectrumDecimation, 0.0F);
    sample += kSpectrumDecimation;
  }
  Spectrum powers{};
  for (size_t row = 0; row < basis.size(); ++row) {
    const float product = audio::compute_dot_product(window, basis[row]);
    powers[row / 2] += product * product;
  }
  return spectrum.emplace(powers);
}

}  // namespace cuckoo::exporting
