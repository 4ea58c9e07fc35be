#pragma once

#include "celt/allocation.h"
#include "celt/pvq_encoder.h"
#include "celt/range_encoder.h"

namespace cuckoo::celt {

/// By CodebookFamily::index.
using VectorGroups = std::array<VectorGroup, kDimensionCount>;

/// The split angles and codewords of one frame, in bitstream order.
struct ShapePlan {
  /// At most 31 for each band.
  static constexpr int kMaxSymbols = kBandCount * (2 << kMaxSplitDepth);

  struct Symbol {
    const SymbolTotal* total;
    /// The start of the symbol's interval, followed by raw_bit_count bits.
    uint32_t value;
    uint8_t width;
    uint8_t raw_bit_count;
    /// Set for codewords only.
    uint16_t first_bin;
  };

  int symbol_count;
  std::array<Symbol, kMaxSymbols> symbols;
  /// The coder position after each symbol that the rest of the plan assumes.
  alignas(64) std::array<int32_t, kMaxSymbols> used_eighths;
};

/// A frame that is written up to its shapes.
struct ShapeWriteJob {
  RangeEncoder encoder;
  const Spectrum* spectrum;
  Allocation allocation;
  /// Scratch space.
  ShapePlan plan;
};

/// Encodes the band shapes of a batch of frames.
///
/// Each codebook depends on the bits used before it, which depend slightly on the earlier
/// codewords. That would serialize the searches. The encoder therefore plans a frame from the
/// codewords' nominal sizes, searches across the batch, and verifies the plan while writing it.
class ShapeEncoder {
 public:
  /// Writes the shapes of each job's spectrum to its encoder.
  void encode_shapes(std::span<ShapeWriteJob> jobs);

 private:
  const Tables& tables_ = get_tables();
  VectorGroups groups_{};
};

}  // namespace cuckoo::celt
