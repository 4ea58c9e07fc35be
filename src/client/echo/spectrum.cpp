#include "client/echo/spectrum.h"

#include <numbers>

namespace cuckoo::echo {

void apply_taper(std::span<float> samples) {
  const float step = 2 * std::numbers::pi_v<float> / static_cast<float>(samples.size());
  for (size_t i = 0; i < samples.size(); ++i)
    samples[i] *= (1 - std::cos(step * static_cast<float>(i))) / 2;
}

SpectrumPair::SpectrumPair(size_t size) : roots_(size / 2), values_(size) {
  const float step = 2 * std::numbers::pi_v<float> / static_cast<float>(size);
  for (size_t i = 0; i < roots_.size(); ++i)
    roots_[i] = std::polar(1.0F, step * static_cast<float>(i));
}

void SpectrumPair::transform_signals(std::span<const float> first, std::span<const float> second) {
  for (size_t i = 0; i < values_.size(); ++i)
    values_[i] = {i < first.size() ? first[i] : 0, i < second.size() ? second[i] : 0};
  transform_in_place(values_);
}

std::pair<Complex, Complex> SpectrumPair::get_bins(size_t bin) const {
  const Complex mirrored = std::conj(values_[values_.size() - bin]);
  const Complex difference = values_[bin] - mirrored;
  return {values_[bin] + mirrored, {difference.imag(), -difference.real()}};
}

void SpectrumPair::transform_in_place(std::span<Complex> values) const {
  const size_t size = values.size();
  for (size_t index = 1, reversed = 0; index < size; ++index) {
    size_t bit = size / 2;
    for (; (reversed & bit) != 0; bit /= 2) reversed ^= bit;
    reversed |= bit;
    if (index < reversed) std::swap(values[index], values[reversed]);
  }
  for (size_t half = 1; half < size; half *= 2) {
    const size_t stride = size / (2 * half);
    for (size_t start = 0; start < size; start += 2 * half) {
      for (size_t i = 0; i < half; ++i) {
        const Complex even = values[start + i];
        const Complex odd = multiply_conjugate(values[start + half + i], roots_[i * stride]);
        values[start + i] = {even.real() + odd.real(), even.imag() + odd.imag()};
        values[start + half + i] = {even.real() - odd.real(), even.imag() - odd.imag()};
      }
    }
  }
}

}  // namespace cuckoo::echo
