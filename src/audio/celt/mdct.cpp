#include "audio/celt/mdct.h"

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "audio/celt/mdct.cpp"
#include <hwy/foreach_target.h>

#include "audio/celt/fft-inl.h"
#include "audio/celt/shuffle-inl.h"

// A DCT-IV of size N is a complex FFT of size N/2 on the points x[2n] + i x[N-1-2n], with the same
// rotation before and after it. Output k is then X[2k] - i X[N-1-2k]. The MDCT is the negated
// DCT-IV of the reversed folded samples.
HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

constexpr int kLongPoints = kFrameSamples / 2;
constexpr int kShortSamples = kFrameSamples / kShortBlockCount;
constexpr int kShortPoints = kShortSamples / 2;

/// The FFT of a long block has kRowCount points in each column, and then kColumnCount in each row.
constexpr int kColumnCount = 16;
constexpr int kRowCount = kLongPoints / kColumnCount;
constexpr double kTurnsPerPoint = 0.5 / kFrameSamples;

constexpr FactoredIndices<5, kRowCount / 5> kRowOrder;

/// The column in `lane`. With 8 lanes, this order needs fewer shuffles across 128 bits.
constexpr int get_lane_column(int lane) {
  return kLanes == 8 ? (lane & ~6) | (lane & 2) << 1 | (lane & 4) >> 1 : lane;
}

/// The unit number at minus `turns` full turns.
std::complex<float> compute_rotation(double turns) {
  return std::complex<float>(std::polar(1.0, -2 * std::numbers::pi * turns));
}

/// A real 2-by-2 matrix that acts on the parts of a point.
struct PointMatrix {
  /// What the real and the imaginary unit are mapped to.
  std::complex<float> real_image;
  std::complex<float> imaginary_image;

  [[nodiscard]] HWY_INLINE ComplexLanes map_point(const ComplexLanes& point) const {
    return {point.real * real_image.real() + point.imaginary * imaginary_image.real(),
            point.real * real_image.imag() + point.imaginary * imaginary_image.imag()};
  }
};

/// What differs between the two directions of a long block's transform. Each rotation is a product
/// of one for the whole vector, which is here, and one for the lane, which the twiddle factors
/// include.
struct LongDirection {
  /// Forward is from samples to bins.
  explicit LongDirection(bool is_forward) : output_count(is_forward ? kBinCount : kFrameSamples) {
    constexpr std::complex<float> kImaginaryUnit(0, 1);
    const int input_count = is_forward ? kFrameSamples : kBinCount;
    for (int i = 0; i < kRowCount; ++i) {
      const int row = kRowOrder.inputs[i % 5][i / 5];
      const std::complex<float> rotation = compute_rotation(row * kColumnCount * kTurnsPerPoint);
      const int rising = 2 * kColumnCount * row;
      const int falling = 2 * kColumnCount * (kRowCount - 1 - row);
      // Inputs from input_count up are zero, so any others can be read with a weight of zero.
      input_rows[i] = {rising % input_count,
                       falling % input_count,
                       {rising >= input_count ? 0 : rotation * (is_forward ? kImaginaryUnit : 1),
                        falling >= input_count ? 0 : rotation * (is_forward ? 1 : kImaginaryUnit)}};
    }
    const std::complex<float> scale = is_forward ? -2.0F / kFrameSamples : -kImaginaryUnit;
    for (int column = 0; column < kColumnCount; ++column) {
      const std::complex<float> image =
          scale * compute_rotation(column * kRowCount * kTurnsPerPoint);
      output_matrices[column] =
          is_forward ? PointMatrix{std::conj(image), std::conj(image * kImaginaryUnit)}
                     : PointMatrix{image, image * kImaginaryUnit};
    }
  }

  struct alignas(32) InputRow {
    int rising_offset;
    int falling_offset;
    PointMatrix matrix;
  };
  /// In the order of compute_large_dft's calls, as are Transforms::twiddles.
  std::array<InputRow, kRowCount> input_rows{};
  /// They map point k to outputs 2k and kFrameSamples - 1 - 2k.
  std::array<PointMatrix, kColumnCount> output_matrices;
  int output_count;
};

struct Transforms {
  Transforms() {
    for (int i = 0; i < kRowCount; ++i) {
      const int row = kRowOrder.outputs[i / (kRowCount / 5)][i % (kRowCount / 5)];
      for (int lane = 0; lane < kColumnCount; ++lane) {
        const int column = get_lane_column(lane);
        const std::complex<float> twiddle = compute_rotation(
            1.0 * row * column / kLongPoints + (row + column + 0.25) * kTurnsPerPoint);
        twiddles[i][0][lane] = twiddle.real();
        twiddles[i][1][lane] = twiddle.imag();
      }
    }
    for (int i = 0; i < kShortPoints; ++i)
      short_rotations[i] = compute_rotation((i + 0.125) / (2 * kShortSamples));
    for (int i = 0; i < kHalfOverlapSamples; ++i) {
      boundary_cosines[i] = compute_window(kHalfOverlapSamples + i);
      boundary_sines[i] = compute_window(kHalfOverlapSamples - 1 - i);
    }
  }

  alignas(64) float twiddles[kRowCount][2][kColumnCount]{};
  LongDirection forward{true};
  LongDirection inverse{false};
  std::array<std::complex<float>, kShortPoints> short_rotations;
  /// By distance from the boundary.
  std::array<float, kHalfOverlapSamples> boundary_cosines{};
  std::array<float, kHalfOverlapSamples> boundary_sines{};
};

const Transforms& get_transforms() {
  static const Transforms transforms;
  return transforms;
}

constexpr int get_strided_index(int lane, int first, int stride) { return first + lane * stride; }

constexpr int get_column_index(int lane, int first, int stride, int exchanged_distance) {
  return first + get_lane_column(lane ^ exchanged_distance) * stride;
}

/// Each lane gets input[kFirst + kStride * column].
template <int kFirst, int kStride>
HWY_INLINE FloatLanes load_columns(const float* input) {
  // With 8 lanes, a reversal is one shuffle within 128 bits and an exchange of the halves.
  constexpr int kDistance = kLanes == 8 && kStride < 0 ? 4 : 0;
  const FloatLanes columns = shuffle_pair<get_column_index, kFirst, kStride, kDistance>(
      load_floats(input), load_floats(input + kLanes), LaneSequence());
  return shuffle_pair<get_exchanged_index, kDistance>(columns, columns, LaneSequence());
}

HWY_INLINE FloatLanes reverse_lanes(FloatLanes values) {
  return shuffle_pair<get_strided_index, kLanes - 1, -1>(values, values, LaneSequence());
}

/// `direction` is 1 to unfold and -1 to fold.
void rotate_boundary(float* boundary, float direction) {
  const Transforms& transforms = get_transforms();
  // The last vector may overlap the one before it, so all loads precede the stores.
  constexpr int kVectorCount = (kHalfOverlapSamples + kLanes - 1) / kLanes;
  ComplexLanes pairs[kVectorCount];
  for (int i = 0; i < kVectorCount; ++i) {
    const int distance = std::min(i * kLanes, kHalfOverlapSamples - kLanes);
    pairs[i] = ComplexLanes{reverse_lanes(load_floats(boundary - kLanes - distance)),
                            load_floats(boundary + distance)} *
               ComplexLanes{load_floats(&transforms.boundary_cosines[distance]),
                            direction * load_floats(&transforms.boundary_sines[distance])};
  }
  for (int i = 0; i < kVectorCount; ++i) {
    const int distance = std::min(i * kLanes, kHalfOverlapSamples - kLanes);
    store_floats(reverse_lanes(pairs[i].real), boundary - kLanes - distance);
    store_floats(pairs[i].imaginary, boundary + distance);
  }
}

/// Selects vector output_index of the interleaved operands, or of their reverse if is_reversed.
constexpr int get_interleaved_index(int lane, int output_index, int is_reversed) {
  const int index = (lane + output_index * kLanes) ^ is_reversed * (2 * kLanes - 1);
  return index % 2 * kLanes + index / 2;
}

template <int kIsReversed>
HWY_INLINE void store_interleaved(FloatLanes first, FloatLanes second, float* output) {
  store_floats(shuffle_pair<get_interleaved_index, 0, kIsReversed>(first, second, LaneSequence()),
               output);
  store_floats(shuffle_pair<get_interleaved_index, 1, kIsReversed>(first, second, LaneSequence()),
               output + kLanes);
}

using ColumnGroup = ComplexLanes[kRowCount];

/// The input and output of the FFTs of kLanes columns of a long block.
struct LongColumns {
  const Transforms& transforms;
  const LongDirection& direction;
  const float* input;
  int first_column;
  ColumnGroup& output;

  [[nodiscard]] HWY_INLINE ComplexLanes load_point(int, int call_index) const {
    const auto& [rising_offset, falling_offset, matrix] = direction.input_rows[call_index];
    const float* falling = input + 2 * (kColumnCount - kLanes - first_column) + falling_offset;
    return matrix.map_point({load_columns<0, 2>(input + 2 * first_column + rising_offset),
                             load_columns<2 * kLanes - 1, -2>(falling)});
  }

  HWY_INLINE void store_point(int row, int call_index, const ComplexLanes& value) const {
    const auto& [real, imaginary] = transforms.twiddles[call_index];
    output[row] = value * ComplexLanes{load_floats(real + first_column),
                                       load_floats(imaginary + first_column)};
  }
};

/// Lane i transforms row first_row + i * row_step.
HWY_INLINE void transform_rows(const LongDirection& direction, const ColumnGroup* groups,
                               int first_row, ptrdiff_t row_step, ComplexLanes* results) {
  FloatLanes parts[2][kColumnCount];
#pragma GCC unroll 1
  for (int part = 0; part < 2; ++part) {
    const auto member = part == 0 ? &ComplexLanes::real : &ComplexLanes::imaginary;
    for (int column = 0; column < kColumnCount; column += kLanes) {
      FloatLanes square[kLanes];
      for (int i = 0; i < kLanes; ++i)
        square[i] = groups[column / kLanes][first_row + i * row_step].*member;
      transpose_square(square);
      for (int i = 0; i < kLanes; ++i) parts[part][column + get_lane_column(i)] = square[i];
    }
  }
  ComplexLanes points[kColumnCount];
#pragma GCC unroll 16
  for (int i = 0; i < kColumnCount; ++i) points[i] = {parts[0][i], parts[1][i]};
  compute_dft(points);
#pragma GCC unroll 16
  for (int i = 0; i < kColumnCount; ++i)
    results[i] = direction.output_matrices[i].map_point(points[i]);
}

HWY_NOINLINE void transform_long_block(const LongDirection& direction, const float* input,
                                       float* output) {
  const Transforms& transforms = get_transforms();
  ColumnGroup groups[kColumnCount / kLanes];
#pragma GCC unroll 1
  for (int column = 0; column < kColumnCount; column += kLanes)
    compute_large_dft<kRowCount>(
        LongColumns{transforms, direction, input, column, groups[column / kLanes]});

  // Adjacent outputs come from two points that mirror each other, as the lanes of the halves do.
  const int output_count = direction.output_count;
#pragma GCC unroll 1
  for (int row = 0; row < kRowCount / 2; row += kLanes) {
    ComplexLanes halves[2][kColumnCount];
#pragma GCC unroll 1
    for (int i = 0; i < 2; ++i)
      transform_rows(direction, groups, i == 0 ? row : kRowCount - 1 - row, 1 - 2 * i, halves[i]);
    const auto& [rising, falling] = halves;
#pragma GCC unroll 4
    for (int column = 0; column < kColumnCount; ++column) {
      const int mirrored = kColumnCount - 1 - column;
      // The last store of bins ends within the spectrum's padding.
      if (const int index = 2 * (column * kRowCount + row); index < output_count)
        store_interleaved<0>(rising[column].real, falling[mirrored].imaginary, output + index);
      if (const int index = 2 * ((column + 1) * kRowCount - row - kLanes); index < output_count)
        store_interleaved<1>(rising[mirrored].imaginary, falling[column].real, output + index);
    }
  }
}

void transform_to_spectrum(const float* folded_samples, Spectrum& spectrum) {
  transform_long_block(get_transforms().forward, folded_samples, spectrum.bins.data());
  for (int bin = kBinCount; bin < kBinCount + kMaxLanes; bin += kLanes)
    store_floats(FloatLanes{}, &spectrum.bins[bin]);
}

void transform_to_samples(const Spectrum& spectrum, float* folded_samples) {
  transform_long_block(get_transforms().inverse, spectrum.bins.data(), folded_samples);
}

/// The input and output of the FFTs of short blocks, one per lane. Spare lanes are discarded.
struct ShortBlocks {
  const Transforms& transforms;
  const float* bins;
  FloatLanes* folded_samples;

  [[nodiscard]] HWY_INLINE ComplexLanes load_point(int index, int) const {
    return ComplexLanes{load_bin(2 * index), load_bin(kShortSamples - 1 - 2 * index)} *
           transforms.short_rotations[index];
  }

  [[nodiscard]] HWY_INLINE FloatLanes load_bin(int bin) const {
    const int offset = bin * kShortBlockCount;
    return offset < kBinCount ? load_floats(bins + offset) : FloatLanes{};
  }

  HWY_INLINE void store_point(int index, int, const ComplexLanes& value) const {
    const auto [real, imaginary] = value * transforms.short_rotations[index];
    folded_samples[2 * index] = imaginary;
    folded_samples[kShortSamples - 1 - 2 * index] = -real;
  }
};

void convert_short_blocks(Spectrum& spectrum) {
  alignas(64) std::array<float, kFrameSamples> samples;
  for (int block = 0; block < kShortBlockCount; block += kLanes) {
    FloatLanes rows[kShortSamples];
    const ShortBlocks blocks{get_transforms(), &spectrum.bins[block], rows};
    compute_large_dft<kShortPoints>(blocks);
    for (int end = kLanes; end < kShortSamples + kLanes; end += kLanes) {
      const int first = std::min(end, kShortSamples) - kLanes;
      FloatLanes square[kLanes];
      for (int i = 0; i < kLanes; ++i) square[i] = rows[first + i];
      transpose_square(square);
      for (int i = 0; i < std::min(kLanes, kShortBlockCount); ++i)
        store_floats(square[i], &samples[(block + i) * kShortSamples + first]);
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
