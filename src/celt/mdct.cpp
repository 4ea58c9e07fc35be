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

template <typename Vector>
struct Complex {
  Vector real;
  Vector imaginary;

  HWY_INLINE Complex operator*(const Complex& other) const {
    return {hn::NegMulAdd(imaginary, other.imaginary, hn::Mul(real, other.real)),
            hn::MulAdd(real, other.imaginary, hn::Mul(imaginary, other.real))};
  }
};

/// A row-major complex matrix of any shape that fits.
struct alignas(64) Matrix {
  std::array<float, 512> real;
  std::array<float, 512> imaginary;

  /// Sets an element to the unit number at minus `turns` full turns.
  void set_rotation(int index, double turns) {
    real[index] = static_cast<float>(std::cos(2 * std::numbers::pi * turns));
    imaginary[index] = static_cast<float>(-std::sin(2 * std::numbers::pi * turns));
  }

  template <typename Tag>
  [[nodiscard]] HWY_INLINE Complex<hn::Vec<Tag>> load_points(Tag tag, int index) const {
    return {hn::Load(tag, &real[index]), hn::Load(tag, &imaginary[index])};
  }

  template <typename Tag>
  HWY_INLINE void store_points(Tag tag, int index, const Complex<hn::Vec<Tag>>& points) {
    hn::Store(points.real, tag, &real[index]);
    hn::Store(points.imaginary, tag, &imaginary[index]);
  }
};

/// Multiplies each point by its rotation on the way from or to `points`, which saves a pass.
template <typename Points>
struct Rotated {
  Points& points;
  const Matrix& rotations;

  template <typename Tag>
  [[nodiscard]] HWY_INLINE Complex<hn::Vec<Tag>> load_points(Tag tag, int index) const {
    return points.load_points(tag, index) * rotations.load_points(tag, index);
  }

  template <typename Tag>
  HWY_INLINE void store_points(Tag tag, int index, const Complex<hn::Vec<Tag>>& values) {
    points.store_points(tag, index, values * rotations.load_points(tag, index));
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

  /// `input` and `output` have the interface of a Matrix, and must not overlap.
  HWY_INLINE void transform_columns(const auto& input, auto&& output) const {
    const Roots roots = roots_;  // A local copy can stay in registers.
    for (int group = 0; group < kGroups; ++group) {
      for (int offset = 0; offset < kSpan; offset += hn::MaxLanes(Tag())) {
        compute_butterfly(roots, input, group, offset, output);
      }
    }
  }

 private:
  static constexpr int kGroups = kLength / kRadix;
  /// The number of consecutive elements that share their weights.
  static constexpr int kSpan = kStride * kColumns;
  using Tag = hn::CappedTag<float, kSpan % kMaxLanes == 0 ? kMaxLanes : kColumns>;
  using Vector = hn::Vec<Tag>;
  using Roots = std::array<std::complex<float>, kRadix>;

  HWY_INLINE void compute_butterfly(const Roots& roots, const auto& input, int group, int offset,
                                    auto& output) const {
    const Tag tag;
    Vector real[kRadix];
    Vector imaginary[kRadix];
#pragma GCC unroll 6
    for (int i = 0; i < kRadix; ++i) {
      const Complex<Vector> points = input.load_points(tag, (group + i * kGroups) * kSpan + offset);
      real[i] = points.real;
      imaginary[i] = points.imaginary;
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
        const Vector cosine = hn::Set(tag, roots[i * row % kRadix].real());
        even_real = hn::MulAdd(real[i], cosine, even_real);
        even_imaginary = hn::MulAdd(imaginary[i], cosine, even_imaginary);
      }
      if (row >= 1 && row <= kPairCount) {
        Vector odd_real = hn::Zero(tag);
        Vector odd_imaginary = hn::Zero(tag);
        for (int i = 1; i <= kPairCount; ++i) {
          const Vector sine = hn::Set(tag, roots[i * row % kRadix].imag());
          odd_real = hn::NegMulAdd(imaginary[kRadix - i], sine, odd_real);
          odd_imaginary = hn::MulAdd(real[kRadix - i], sine, odd_imaginary);
        }
        replace_by_sum_and_difference(even_real, odd_real);
        replace_by_sum_and_difference(even_imaginary, odd_imaginary);
        store_row({odd_real, odd_imaginary}, group, kRadix - row, offset, output);
      }
      store_row({even_real, even_imaginary}, group, row, offset, output);
    }
  }

  static HWY_INLINE void replace_by_sum_and_difference(Vector& first, Vector& second) {
    const Vector difference = hn::Sub(first, second);
    first = hn::Add(first, second);
    second = difference;
  }

  HWY_INLINE void store_row(Complex<Vector> points, int group, int row, int offset,
                            auto& output) const {
    const Tag tag;
    if (kGroups > 1 && row > 0) {
      const std::complex<float>& twiddle = twiddles_[group][row];
      points = points * Complex<Vector>{hn::Set(tag, twiddle.real()), hn::Set(tag, twiddle.imag())};
    }
    output.store_points(tag, (group * kRadix + row) * kSpan + offset, points);
  }

  Roots roots_;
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

/// Reads point n as values[2n] + i values[kFrameSamples - 1 - 2n], where the values from
/// kValueCount up are 0. kIsReversed reverses the values first.
template <int kValueCount, bool kIsReversed>
struct RealInput {
  const float* values;

  [[nodiscard]] HWY_INLINE Complex<Floats> load_points(FloatTag, int index) const {
    const Floats rising = load_pairs(2 * index).real;
    const Floats falling =
        hn::Reverse(kFloats, load_pairs(kFrameSamples - 2 * (index + kLanes)).imaginary);
    return {kIsReversed ? falling : rising, kIsReversed ? rising : falling};
  }

  [[nodiscard]] HWY_INLINE Complex<Floats> load_pairs(int first) const {
    Complex<Floats> pairs{hn::Zero(kFloats), hn::Zero(kFloats)};
    if (kValueCount < kFrameSamples && first >= kValueCount) return pairs;
    pairs = {hn::LoadU(kFloats, values + first), hn::LoadU(kFloats, values + first + kLanes)};
    deinterleave_pair(pairs.real, pairs.imaginary);
    return pairs;
  }
};

/// Writes rows of 32 columns without their last two.
struct UnpaddedOutput {
  Matrix& matrix;

  HWY_INLINE void store_points(FloatTag, int index, const Complex<Floats>& points) {
    const int count = 30 - (index & 31);
    const int destination = index - (index >> 5) * 2;
    store_first_lanes(points.real, count, &matrix.real[destination]);
    store_first_lanes(points.imaginary, count, &matrix.imaginary[destination]);
  }
};

/// The rotations and the FFT of a long block: 16 FFTs of size 30, then 30 FFTs of size 16.
class LongTransform {
 public:
  LongTransform() {
    for (int i = 0; i < kLongPoints; ++i) {
      const int row = i / 16;
      rotations_.set_rotation(i, (i + 0.125) / (2 * kFrameSamples));
      padded_rotations_.set_rotation(i + i / 30 * 2, (i + 0.125) / (2 * kFrameSamples));
      twiddles_.set_rotation(i, 1.0 * row * (i % 16) / kLongPoints);
    }
  }

  HWY_INLINE void transform_points(const auto& input, Matrix& output) const {
    Matrix scratch;
    std::fill(output.real.begin() + kLongPoints, output.real.end(), 0);
    std::fill(output.imaginary.begin() + kLongPoints, output.imaginary.end(), 0);
    first_pass_.transform_columns(Rotated{input, rotations_}, scratch);
    second_pass_.transform_columns(scratch, Rotated{output, twiddles_});
    transpose_matrix(output.real.data(), scratch.real.data());
    transpose_matrix(output.imaginary.data(), scratch.imaginary.data());
    Matrix second_scratch;
    third_pass_.transform_columns(scratch, second_scratch);
    UnpaddedOutput unpadded{output};
    fourth_pass_.transform_columns(second_scratch, Rotated{unpadded, padded_rotations_});
  }

 private:
  Matrix rotations_{};
  Matrix padded_rotations_{};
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
    first_pass_.transform_columns(Rotated{points, rotations_}, output);
    second_pass_.transform_columns(output, points);
    third_pass_.transform_columns(points, Rotated{output, rotations_});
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
  get_transforms().long_block.transform_points(RealInput<kFrameSamples, true>{folded_samples},
                                               points);
  constexpr float kScale = 2.0F / kFrameSamples;
  for (int i = 0; i < kBinCount / 2; ++i) {
    spectrum.bins[2 * i] = -kScale * points.real[i];
    spectrum.bins[2 * i + 1] = kScale * points.imaginary[kLongPoints - 1 - i];
  }
}

void transform_to_samples(const Spectrum& spectrum, float* folded_samples) {
  Matrix points;
  get_transforms().long_block.transform_points(RealInput<kBinCount, false>{spectrum.bins.data()},
                                               points);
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
