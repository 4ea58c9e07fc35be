#include "celt/mdct.h"

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "celt/mdct.cpp"
#include <hwy/foreach_target.h>

#include "celt/simd-inl.h"

// A DCT-IV of size N is a complex FFT of size N/2 on the points x[2n] + i x[N-1-2n], with the same
// rotation before and after it. Output k is then X[2k] - i X[N-1-2k]. The MDCT is the negated
// DCT-IV of the reversed folded samples.
HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

constexpr int kLongPoints = kFrameSamples / 2;
constexpr int kShortSamples = kFrameSamples / kShortBlockCount;
constexpr int kShortPoints = kShortSamples / 2;

/// A row-major complex matrix of any shape that fits.
struct alignas(64) Matrix {
  std::array<float, 512> real;
  std::array<float, 512> imaginary;

  /// Sets an element to the unit number at minus `turns` full turns.
  void set_rotation(int index, double turns) {
    real[index] = static_cast<float>(std::cos(2 * std::numbers::pi * turns));
    imaginary[index] = static_cast<float>(-std::sin(2 * std::numbers::pi * turns));
  }

  /// Multiplies the first kLongPoints elements by those of `factors`.
  HWY_INLINE void multiply_elements(const Matrix& HWY_RESTRICT factors) {
    for (int i = 0; i < kLongPoints; ++i) {
      const float product_real = real[i] * factors.real[i] - imaginary[i] * factors.imaginary[i];
      imaginary[i] = real[i] * factors.imaginary[i] + imaginary[i] * factors.real[i];
      real[i] = product_real;
    }
  }
};

/// One pass of a Stockham FFT down all columns of a matrix. kLength is the size of the remaining
/// transforms and kStride is their number.
template <int kRadix, int kLength, int kStride, int kColumns>
class FftPass {
 public:
  FftPass() {
    for (int row = 0; row < kRadix; ++row) {
      roots_[row] = std::polar(1.0, -2 * std::numbers::pi * row / kRadix);
      for (int group = 0; group < kGroups; ++group) {
        twiddles_[group][row] = std::polar(1.0, -2 * std::numbers::pi * row * group / kLength);
      }
    }
  }

  void transform_columns(const Matrix& input, Matrix& HWY_RESTRICT output) const {
    for (int group = 0; group < kGroups; ++group) {
      for (int offset = 0; offset < kSpan; offset += hn::MaxLanes(Tag())) {
        compute_butterfly(input, group, offset, output);
      }
    }
  }

 private:
  static constexpr int kGroups = kLength / kRadix;
  /// The number of consecutive elements that share their weights.
  static constexpr int kSpan = kStride * kColumns;
  using Tag = hn::CappedTag<float, kSpan % kMaxLanes == 0 ? kMaxLanes : kColumns>;
  using Vector = hn::Vec<Tag>;

  HWY_INLINE void compute_butterfly(const Matrix& input, int group, int offset,
                                    Matrix& output) const {
    const Tag tag;
    Vector real[kRadix];
    Vector imaginary[kRadix];
    for (int i = 0; i < kRadix; ++i) {
      real[i] = hn::Load(tag, &input.real[(group + i * kGroups) * kSpan + offset]);
      imaginary[i] = hn::Load(tag, &input.imaginary[(group + i * kGroups) * kSpan + offset]);
    }
    // Rows i and kRadix - i have conjugate weights, so only their sum and difference are needed.
    constexpr int kPairCount = (kRadix - 1) / 2;
    for (int i = 1; i <= kPairCount; ++i) {
      replace_by_sum_and_difference(real[i], real[kRadix - i]);
      replace_by_sum_and_difference(imaginary[i], imaginary[kRadix - i]);
    }
#pragma GCC unroll 4
    for (int row = 0; 2 * row <= kRadix; ++row) {
      Vector even_real = real[0];
      Vector even_imaginary = imaginary[0];
      for (int i = 1; 2 * i <= kRadix; ++i) {
        const Vector cosine = hn::Set(tag, roots_[i * row % kRadix].real());
        even_real = hn::MulAdd(real[i], cosine, even_real);
        even_imaginary = hn::MulAdd(imaginary[i], cosine, even_imaginary);
      }
      if (row >= 1 && row <= kPairCount) {
        Vector odd_real = hn::Zero(tag);
        Vector odd_imaginary = hn::Zero(tag);
        for (int i = 1; i <= kPairCount; ++i) {
          const Vector sine = hn::Set(tag, roots_[i * row % kRadix].imag());
          odd_real = hn::NegMulAdd(imaginary[kRadix - i], sine, odd_real);
          odd_imaginary = hn::MulAdd(real[kRadix - i], sine, odd_imaginary);
        }
        replace_by_sum_and_difference(even_real, odd_real);
        replace_by_sum_and_difference(even_imaginary, odd_imaginary);
        store_row(odd_real, odd_imaginary, group, kRadix - row, offset, output);
      }
      store_row(even_real, even_imaginary, group, row, offset, output);
    }
  }

  static HWY_INLINE void replace_by_sum_and_difference(Vector& first, Vector& second) {
    const Vector difference = hn::Sub(first, second);
    first = hn::Add(first, second);
    second = difference;
  }

  HWY_INLINE void store_row(Vector real, Vector imaginary, int group, int row, int offset,
                            Matrix& output) const {
    const Tag tag;
    if (kGroups > 1 && row > 0) {
      const Vector cosine = hn::Set(tag, twiddles_[group][row].real());
      const Vector sine = hn::Set(tag, twiddles_[group][row].imag());
      const Vector rotated_real = hn::NegMulAdd(imaginary, sine, hn::Mul(real, cosine));
      imaginary = hn::MulAdd(real, sine, hn::Mul(imaginary, cosine));
      real = rotated_real;
    }
    hn::Store(real, tag, &output.real[(group * kRadix + row) * kSpan + offset]);
    hn::Store(imaginary, tag, &output.imaginary[(group * kRadix + row) * kSpan + offset]);
  }

  std::complex<float> roots_[kRadix];
  std::complex<float> twiddles_[kGroups][kRadix];
};

/// Transposes 32 rows of 16 columns.
HWY_INLINE void transpose_matrix(const float* input, float* output) {
  for (int row = 0; row < 32; row += kLanes) {
    for (int column = 0; column < 16; column += kLanes) {
      Floats square[kLanes];
      for (int i = 0; i < kLanes; ++i)
        square[i] = hn::Load(kFloats, input + (row + i) * 16 + column);
      transpose_square(square);
      for (int i = 0; i < kLanes; ++i)
        hn::Store(square[i], kFloats, output + (column + i) * 32 + row);
    }
  }
}

/// The rotations and the FFT of a long block: 16 FFTs of size 30, then 30 FFTs of size 16.
class LongTransform {
 public:
  LongTransform() {
    for (int i = 0; i < kLongPoints; ++i) {
      const int row = i / 16;
      rotations_.set_rotation(i, (i + 0.125) / (2 * kFrameSamples));
      twiddles_.set_rotation(i, 1.0 * row * (i % 16) / kLongPoints);
    }
  }

  void transform_points(Matrix& points) const {
    Matrix scratch;
    std::fill(points.real.begin() + kLongPoints, points.real.end(), 0);
    std::fill(points.imaginary.begin() + kLongPoints, points.imaginary.end(), 0);
    points.multiply_elements(rotations_);
    first_pass_.transform_columns(points, scratch);
    second_pass_.transform_columns(scratch, points);
    points.multiply_elements(twiddles_);
    transpose_matrix(points.real.data(), scratch.real.data());
    transpose_matrix(points.imaginary.data(), scratch.imaginary.data());
    third_pass_.transform_columns(scratch, points);
    fourth_pass_.transform_columns(points, scratch);
    // Each row's two padding columns are overwritten by the next row.
    for (int i = 0; i < 512; i += kLanes) {
      const int destination = i - i / 32 * 2;
      hn::StoreU(hn::Load(kFloats, &scratch.real[i]), kFloats, &points.real[destination]);
      hn::StoreU(hn::Load(kFloats, &scratch.imaginary[i]), kFloats, &points.imaginary[destination]);
    }
    points.multiply_elements(rotations_);
  }

 private:
  Matrix rotations_{};
  Matrix twiddles_{};
  FftPass<5, 30, 1, 16> first_pass_;
  FftPass<6, 6, 5, 16> second_pass_;
  FftPass<4, 16, 1, 32> third_pass_;
  FftPass<4, 4, 4, 32> fourth_pass_;
};

/// The rotations and the FFTs of all short blocks, one block per column.
class ShortTransform {
 public:
  ShortTransform() {
    for (int i = 0; i < kLongPoints; ++i) {
      const int row = i / kShortBlockCount;
      rotations_.set_rotation(i, (row + 0.125) / (2 * kShortSamples));
    }
  }

  /// Overwrites `points` too.
  void transform_points(Matrix& points, Matrix& output) const {
    points.multiply_elements(rotations_);
    first_pass_.transform_columns(points, output);
    second_pass_.transform_columns(output, points);
    third_pass_.transform_columns(points, output);
    output.multiply_elements(rotations_);
  }

 private:
  Matrix rotations_{};
  FftPass<4, 60, 1, kShortBlockCount> first_pass_;
  FftPass<3, 15, 4, kShortBlockCount> second_pass_;
  FftPass<5, 5, 12, kShortBlockCount> third_pass_;
};

struct Transforms {
  Transforms() {
    for (int i = 0; i < kOverlapSamples; ++i) window[i] = compute_window(i);
  }

  LongTransform long_block;
  ShortTransform short_blocks;
  std::array<float, kOverlapSamples> window{};
};

const Transforms& get_transforms() {
  static const Transforms transforms;
  return transforms;
}

/// `direction` is 1 to unfold and -1 to fold.
void rotate_boundary(float* HWY_RESTRICT boundary, float direction) {
  const float* HWY_RESTRICT window_center = &get_transforms().window[kHalfOverlapSamples];
  for (int i = 0; i < kHalfOverlapSamples; ++i) {
    const float cosine = window_center[i];
    const float sine = direction * window_center[-1 - i];
    const float before = boundary[-1 - i];
    boundary[-1 - i] = cosine * before - sine * boundary[i];
    boundary[i] = sine * before + cosine * boundary[i];
  }
}

void transform_to_spectrum(const float* folded_samples, Spectrum& spectrum) {
  Matrix points;
  for (int i = 0; i < kLongPoints; ++i) {
    points.imaginary[i] = folded_samples[2 * i];
    points.real[kLongPoints - 1 - i] = folded_samples[2 * i + 1];
  }
  get_transforms().long_block.transform_points(points);
  constexpr float kScale = 2.0F / kFrameSamples;
  for (int i = 0; i < kBinCount / 2; ++i) {
    spectrum.bins[2 * i] = -kScale * points.real[i];
    spectrum.bins[2 * i + 1] = kScale * points.imaginary[kLongPoints - 1 - i];
  }
}

void transform_to_samples(const Spectrum& spectrum, float* folded_samples) {
  Matrix points;
  for (int i = 0; i < kBinCount / 2; ++i) {
    points.real[i] = spectrum.bins[2 * i];
    points.imaginary[kLongPoints - 1 - i] = spectrum.bins[2 * i + 1];
  }
  for (int i = kBinCount / 2; i < kLongPoints; ++i) {
    points.real[i] = points.imaginary[kLongPoints - 1 - i] = 0;
  }
  get_transforms().long_block.transform_points(points);
  for (int i = 0; i < kLongPoints; ++i) {
    folded_samples[2 * i] = points.imaginary[i];
    folded_samples[2 * i + 1] = -points.real[kLongPoints - 1 - i];
  }
}

void convert_short_blocks(Spectrum& spectrum) {
  constexpr int kColumns = kShortBlockCount;
  Matrix points{};
  for (int row = 0; row < kBinCount / kColumns / 2; ++row) {
    const float* bins = &spectrum.bins[2 * row * kColumns];
    std::copy_n(bins, kColumns, &points.real[row * kColumns]);
    std::copy_n(bins + kColumns, kColumns, &points.imaginary[(kShortPoints - 1 - row) * kColumns]);
  }
  Matrix blocks;
  get_transforms().short_blocks.transform_points(points, blocks);

  alignas(64) std::array<float, kFrameSamples> samples;
  for (int block = 0; block < kShortBlockCount; ++block) {
    float* folded = &samples[block * kShortSamples];
    for (int row = 0; row < kShortPoints; ++row) {
      folded[2 * row] = blocks.imaginary[row * kColumns + block];
      folded[2 * row + 1] = -blocks.real[(kShortPoints - 1 - row) * kColumns + block];
    }
  }
  for (int block = 1; block < kShortBlockCount; ++block)
    rotate_boundary(&samples[block * kShortSamples], 1);
  HWY_NAMESPACE::transform_to_spectrum(samples.data(), spectrum);
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

float compute_window(int index) {
  const double sine = std::sin(std::numbers::pi / 2 * (index + 0.5) / kOverlapSamples);
  return static_cast<float>(std::sin(std::numbers::pi / 2 * sine * sine));
}

void prepare_mdct() {
  std::array<float, kOverlapSamples> samples{};
  fold_boundary(&samples[kHalfOverlapSamples]);
}

HWY_EXPORT(rotate_boundary);
void fold_boundary(float* boundary) { HWY_DYNAMIC_DISPATCH(rotate_boundary)(boundary, -1); }
void unfold_boundary(float* boundary) { HWY_DYNAMIC_DISPATCH(rotate_boundary)(boundary, 1); }

HWY_EXPORT(transform_to_spectrum);
void transform_to_spectrum(const float* folded_samples, Spectrum& spectrum) {
  HWY_DYNAMIC_DISPATCH(transform_to_spectrum)(folded_samples, spectrum);
}

HWY_EXPORT(transform_to_samples);
void transform_to_samples(const Spectrum& spectrum, float* folded_samples) {
  HWY_DYNAMIC_DISPATCH(transform_to_samples)(spectrum, folded_samples);
}

HWY_EXPORT(convert_short_blocks);
void convert_short_blocks(Spectrum& spectrum) {
  HWY_DYNAMIC_DISPATCH(convert_short_blocks)(spectrum);
}

}  // namespace cuckoo::celt
#endif
