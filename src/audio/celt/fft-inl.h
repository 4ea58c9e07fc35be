#if defined(CUCKOO_CELT_FFT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_FFT_INL_H
#undef CUCKOO_CELT_FFT_INL_H
#else
#define CUCKOO_CELT_FFT_INL_H
#endif

#include <complex>
#include <numbers>

#include "audio/celt/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// Forward discrete Fourier transforms of fixed sizes, one transform per lane.

struct ComplexLanes {
  FloatLanes real;
  FloatLanes imaginary;

  ComplexLanes() = default;
  HWY_INLINE ComplexLanes(FloatLanes real, FloatLanes imaginary)
      : real(real), imaginary(imaginary) {}
  // GCC compiles the default copies of this size to copies through memory.
  // NOLINTBEGIN(modernize-use-equals-default)
  HWY_INLINE ComplexLanes(const ComplexLanes& other)
      : real(other.real), imaginary(other.imaginary) {}
  HWY_INLINE ComplexLanes& operator=(const ComplexLanes& other) {
    real = other.real;
    imaginary = other.imaginary;
    return *this;
  }
  // NOLINTEND(modernize-use-equals-default)

  HWY_INLINE ComplexLanes operator+(const ComplexLanes& other) const {
    return {real + other.real, imaginary + other.imaginary};
  }
  HWY_INLINE ComplexLanes operator-(const ComplexLanes& other) const {
    return {real - other.real, imaginary - other.imaginary};
  }
  HWY_INLINE ComplexLanes operator*(float factor) const {
    return {real * factor, imaginary * factor};
  }
  HWY_INLINE ComplexLanes operator*(const ComplexLanes& other) const {
    return {real * other.real - imaginary * other.imaginary,
            real * other.imaginary + imaginary * other.real};
  }
  HWY_INLINE ComplexLanes operator*(const std::complex<float>& factor) const {
    return *this * ComplexLanes{factor.real() - FloatLanes{}, factor.imag() - FloatLanes{}};
  }
};

/// Sets `lower` to even - i weight odd, and `upper` to even + i weight odd.
HWY_INLINE void combine_conjugates(ComplexLanes even, ComplexLanes odd, float weight,
                                   ComplexLanes& lower, ComplexLanes& upper) {
  lower = {even.real + weight * odd.imaginary, even.imaginary - weight * odd.real};
  upper = {even.real - weight * odd.imaginary, even.imaginary + weight * odd.real};
}

HWY_INLINE void compute_dft(ComplexLanes (&points)[2]) {
  const ComplexLanes difference = points[0] - points[1];
  points[0] = points[0] + points[1];
  points[1] = difference;
}

HWY_INLINE void compute_dft(ComplexLanes (&points)[3]) {
  const ComplexLanes sum = points[1] + points[2];
  combine_conjugates(points[0] - sum * 0.5F, points[1] - points[2],
                     std::numbers::sqrt3_v<float> / 2, points[1], points[2]);
  points[0] = points[0] + sum;
}

HWY_INLINE void compute_dft(ComplexLanes (&points)[4]) {
  const ComplexLanes even_sum = points[0] + points[2];
  const ComplexLanes odd_sum = points[1] + points[3];
  combine_conjugates(points[0] - points[2], points[1] - points[3], 1, points[1], points[3]);
  points[0] = even_sum + odd_sum;
  points[2] = even_sum - odd_sum;
}

HWY_INLINE void compute_dft(ComplexLanes (&points)[5]) {
  constexpr float kCosine72 = 0.309016994F;
  constexpr float kCosine144 = -0.5F - kCosine72;
  constexpr float kSine72 = 0.951056516F;
  constexpr float kSineRatio = 2 * kCosine72;  // sin 144 / sin 72
  ComplexLanes outer[] = {points[1], points[4]};
  ComplexLanes inner[] = {points[2], points[3]};
  compute_dft(outer);
  compute_dft(inner);
  combine_conjugates(points[0] + outer[0] * kCosine72 + inner[0] * kCosine144,
                     outer[1] + inner[1] * kSineRatio, kSine72, points[1], points[4]);
  combine_conjugates(points[0] + outer[0] * kCosine144 + inner[0] * kCosine72,
                     outer[1] * kSineRatio - inner[1], kSine72, points[2], points[3]);
  points[0] = points[0] + outer[0] + inner[0];
}

HWY_INLINE void compute_dft(ComplexLanes (&points)[16]) {
  constexpr float kCosine = 0.923879533F;
  constexpr float kSine = 0.382683432F;
  constexpr float kDiagonal = std::numbers::sqrt2_v<float> / 2;
  constexpr std::complex<float> kTwiddles[3][3] = {
      {{kCosine, -kSine}, {kDiagonal, -kDiagonal}, {kSine, -kCosine}},
      {{kDiagonal, -kDiagonal}, {0, -1}, {-kDiagonal, -kDiagonal}},
      {{kSine, -kCosine}, {-kDiagonal, -kDiagonal}, {-kCosine, kSine}}};
  ComplexLanes rows[4][4];
#pragma GCC unroll 4
  for (int i = 0; i < 4; ++i) {
    ComplexLanes column[] = {points[i], points[i + 4], points[i + 8], points[i + 12]};
    compute_dft(column);
#pragma GCC unroll 4
    for (int k = 0; k < 4; ++k)
      rows[k][i] = i > 0 && k > 0 ? column[k] * kTwiddles[k - 1][i - 1] : column[k];
  }
#pragma GCC unroll 4
  for (int k = 0; k < 4; ++k) {
    compute_dft(rows[k]);
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) points[k + 4 * i] = rows[k][i];
  }
}

/// The indices of the prime-factor algorithm, which needs no twiddle factors. It transforms the
/// columns of a matrix and then its rows. The two sizes must be coprime.
template <int kRowCount, int kColumnCount>
struct FactoredIndices {
  constexpr FactoredIndices() {
    constexpr int kSize = kRowCount * kColumnCount;
    for (int i = 0; i < kSize; ++i) {
      const int row = i % kRowCount;
      const int column = i % kColumnCount;
      inputs[row][column] = (row * kColumnCount + column * kRowCount) % kSize;
      outputs[row][column] = i;
    }
  }

  uint8_t inputs[kRowCount][kColumnCount]{};
  uint8_t outputs[kRowCount][kColumnCount]{};
};

template <int kSize>
  requires(kSize == 6 || kSize == 12)
HWY_INLINE void compute_dft(ComplexLanes (&points)[kSize]) {
  constexpr FactoredIndices<3, kSize / 3> kIndices;
  ComplexLanes rows[3][kSize / 3];
#pragma GCC unroll 4
  for (int i = 0; i < kSize / 3; ++i) {
    ComplexLanes column[] = {points[kIndices.inputs[0][i]], points[kIndices.inputs[1][i]],
                             points[kIndices.inputs[2][i]]};
    compute_dft(column);
    for (int row = 0; row < 3; ++row) rows[row][i] = column[row];
  }
#pragma GCC unroll 3
  for (int row = 0; row < 3; ++row) {
    compute_dft(rows[row]);
    for (int i = 0; i < kSize / 3; ++i) points[kIndices.outputs[row][i]] = rows[row][i];
  }
}

/// For a kSize of 30 or 60. Calls points.load_point(index, call_index) for all inputs, and then
/// points.store_point(index, call_index, value). Tables by call_index need no address arithmetic.
/// Unrolled, the loops would overflow the instruction cache.
template <int kSize>
HWY_INLINE void compute_large_dft(const auto& points) {
  static constexpr FactoredIndices<5, kSize / 5> kIndices;
  ComplexLanes columns[kSize / 5][5];
#pragma GCC unroll 1
  for (int i = 0; i < kSize / 5; ++i) {
    ComplexLanes column[5];
#pragma GCC unroll 5
    for (int row = 0; row < 5; ++row)
      column[row] = points.load_point(kIndices.inputs[row][i], 5 * i + row);
    compute_dft(column);
    for (int row = 0; row < 5; ++row) columns[i][row] = column[row];
  }
#pragma GCC unroll 1
  for (int row = 0; row < 5; ++row) {
    ComplexLanes values[kSize / 5];
    for (int i = 0; i < kSize / 5; ++i) values[i] = columns[i][row];
    compute_dft(values);
#pragma GCC unroll 12
    for (int i = 0; i < kSize / 5; ++i)
      points.store_point(kIndices.outputs[row][i], row * (kSize / 5) + i, values[i]);
  }
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
