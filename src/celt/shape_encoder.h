#pragma once

#include "celt/allocation.h"
#include "celt/pvq_encoder.h"
#include "celt/range_encoder.h"

namespace cuckoo::celt {

/// By CodebookFamily::index.
using VectorGroups = std::array<VectorGroup, kDimensionCount>;

/// The split angles and codewords of one frame, in bitstream order.
struct ShapePlan {
  struct Symbol {
    /// The start of the symbol's interval, followed by raw_bit_count bits.
    uint32_t value;
    uint16_t width;
    uint16_t total;
    uint8_t raw_bit_count;
    /// 0 for a split angle.
    uint8_t pulse_count;
    uint16_t first_bin;
    uint16_t dimension;
    /// The coder position after this symbol that the rest of the plan assumes.
    uint16_t used_eighths;
  };

  int symbol_count;
  /// At most 31 for each band.
  std::array<Symbol, kBandCount * (2 << kMaxSplitDepth)> symbols;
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
