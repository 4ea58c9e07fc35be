#pragma once

#include <memory>
#include <span>

#include "celt/shape_encoder.h"

namespace cuckoo::celt {

/// An Opus packet that decodes to one frame of silence.
inline constexpr std::array<uint8_t, 3> kSilencePacket = {kTocByte, 0xFF, 0xFE};

using PacketBuffer = std::span<uint8_t, kNominalPayloadBytes>;

/// Encodes batches of spectra as 64 kbit/s Opus packets with one long block. Energies are
/// intra-coded and the post-filter is off, so a packet can follow any other in a stream and the
/// encoder has no state per stream.
class FrameEncoder {
 public:
  explicit FrameEncoder(size_t max_batch_size);

  /// `packet` is written by finish_batch(). Until then `spectrum`, which must be finite, must not
  /// change.
  void add_frame(const Spectrum& spectrum, PacketBuffer packet);
  void finish_batch();

  /// What OPUS_GET_FINAL_RANGE returns after decoding frame `index` of the finished batch.
  [[nodiscard]] uint32_t get_final_range(size_t index) const {
    return frames_[index].encoder.get_range();
  }

 private:
  struct PendingFrame {
    const Spectrum* spectrum;
    uint8_t* packet;
    RangeEncoder encoder;
    /// Each energy's position within its coarse step, in kMaxFineBits + 1 bits.
    PerBand<int> energy_fractions;
    Allocation allocation;
    RangeEncoder::Buffer buffer;
    ShapePlan plan;
  };

  ShapeEncoder shape_encoder_;
  std::vector<PendingFrame> frames_;
  size_t frame_count_ = 0;
};

}  // namespace cuckoo::celt
