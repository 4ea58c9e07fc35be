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

/// Encodes the band shapes of a batch of frames.
///
/// Each codebook depends on the bits used before it, which depend slightly on the earlier
/// codewords. That would serialize the searches. The encoder therefore plans a frame from the
/// codewords' nominal sizes, searches across the batch, and verifies the plan while writing it.
class ShapeEncoder {
 public:
  /// Plans the shapes that will be written at `position`, and queues their searches.
  void plan_shapes(const Spectrum& spectrum, const Allocation& allocation,
                   const RangePosition& position, ShapePlan& plan);

  /// Completes all plans.
  void finish_searches();

  /// Writes a completed plan, correcting it if the actual bit usage differs.
  void write_shapes(const Spectrum& spectrum, const Allocation& allocation, const ShapePlan& plan,
                    RangeEncoder& encoder) const;

 private:
  const Tables& tables_ = get_tables();
  VectorGroups groups_{};
};

}  // namespace cuckoo::celt
