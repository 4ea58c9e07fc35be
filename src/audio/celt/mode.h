#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/frame.h"

/// The CELT layer of Opus (RFC 6716, section 4.3) for one mode: 48 kHz, mono, fullband, 20 ms.
/// A name that ends in `eighths` counts 1/8 bits.
namespace cuckoo::celt {

/// The first byte of a packet that holds one frame of this mode.
inline constexpr uint8_t kTocByte = 0xF8;

inline constexpr int kBandCount = 21;
/// MDCT bins below 20 kHz. The others are always zero.
inline constexpr int kBinCount = 800;
inline constexpr int kMaxBandWidth = 176;
inline constexpr int kShortBlockCount = 8;
inline constexpr int kOverlapSamples = 120;
inline constexpr int kHalfOverlapSamples = kOverlapSamples / 2;
/// A frame with both of its overlaps.
inline constexpr int kWindowSamples = kFrameSamples + kOverlapSamples;
inline constexpr int kMaxSplitDepth = 4;
inline constexpr int kMaxFineBits = 8;
inline constexpr float kPreemphasis = 0.8500061035F;

/// The lane count of the widest supported vector of floats.
inline constexpr int kMaxLanes = 16;
/// This many samples before and after a window make it a whole number of aligned vectors.
inline constexpr int kWindowPaddingSamples = 4;

template <typename T>
using PerBand = std::array<T, kBandCount>;

inline constexpr std::array<int, kBandCount + 1> kBandStart = {
    0,   8,   16,  24,  32,  40,  48,  56,  64,  80,  96,
    112, 128, 160, 192, 224, 272, 320, 384, 480, 624, 800};

constexpr int get_band_width(int band) { return kBandStart[band + 1] - kBandStart[band]; }
/// A vector of two bins is never split.
constexpr int get_max_split_depth(int band) {
  return get_band_width(band) < 32 ? get_band_width(band) / 8 + 1 : kMaxSplitDepth;
}

/// log2 of each band's width, rounded up.
inline constexpr PerBand<int> kLogWidthEighths = {24, 24, 24, 24, 24, 24, 24, 24, 32, 32, 32,
                                                  32, 40, 40, 40, 45, 45, 48, 53, 58, 60};

/// A band's coded "energy" is log2 of its L2 norm, minus this offset.
inline constexpr PerBand<float> kEnergyOffset = [] {
  PerBand<float> offsets = {103, 100, 92, 85, 81, 77, 72, 70, 78, 75, 73,
                            71,  78,  74, 69, 72, 70, 74, 76, 71, 60};
  // The standard's means are in 1/16 and refer to a full scale of 2^15. Ours is 1.
  for (float& offset : offsets) offset = offset / 16 - 15;
  return offsets;
}();

/// Cumulative frequencies of the symbols with a fixed distribution.
inline constexpr std::array<uint8_t, 4> kTernaryDistribution = {0, 2, 3, 4};
inline constexpr std::array<uint8_t, 5> kSpreadDistribution = {0, 7, 9, 30, 32};
inline constexpr std::array<uint8_t, 12> kTrimDistribution = {0,  2,   4,   9,   19,  41,
                                                              87, 109, 119, 124, 126, 128};

/// The long-block MDCT coefficients of one frame of the pre-emphasized signal.
struct alignas(64) Spectrum {
  /// The padding lets a vector load start at any bin.
  std::array<float, kBinCount + kMaxLanes> bins;
};

/// The spectra of one batch of the encoder or decoder must lie in one array of at most this size.
inline constexpr size_t kMaxBatchSpanBytes = 1 << 20;

/// The samples between two frame boundaries, with both overlaps folded (see mdct.h).
using FoldedSamples = std::span<const float, kFrameSamples>;

}  // namespace cuckoo::celt
