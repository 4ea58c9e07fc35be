#pragma once

#include <complex>
#include <span>
#include <vector>

namespace cuckoo::echo {

using Complex = std::complex<float>;

/// Returns `first` * conj(`second`), without the checks for infinity of std::complex's operator.
inline Complex multiply_conjugate(Complex first, Complex second) {
  return {first.real() * second.real() + first.imag() * second.imag(),
          first.imag() * second.real() - first.real() * second.imag()};
}

/// Multiplies `samples` by a Hann window.
void apply_taper(std::span<float> samples);

/// A radix-2 FFT, which transforms two real signals at once.
class SpectrumPair {
 public:
  /// `size` is a power of two.
  explicit SpectrumPair(size_t size);

  /// Pads both with zeros.
  void transform_signals(std::span<const float> first, std::span<const float> second);
  /// `bin` is above 0 and below half the size. Both spectra are scaled by 2.
  [[nodiscard]] std::pair<Complex, Complex> get_bins(size_t bin) const;
  /// Replaces `values`, which has the constructor's size, by its discrete Fourier transform.
  void transform_in_place(std::span<Complex> values) const;

 private:
  /// The conjugates of the twiddle factors.
  std::vector<Complex> roots_;
  std::vector<Complex> values_;
};

}  // namespace cuckoo::echo
