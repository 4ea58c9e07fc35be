#pragma once

#include "audio/celt/post_filter.h"
#include "audio/celt/range_decoder.h"

namespace cuckoo::celt {

/// A frame that is parsed up to the end of its coarse energies. It owns a copy of its bytes.
struct alignas(64) OpenedFrame {
  /// The zeros on each side of the payload.
  static constexpr int kPaddingBytes = 4;

  /// False if an energy residual is impossibly large. The other members are then meaningless.
  bool is_valid;
  /// The frame's silence flag. If set, no more symbols follow.
  bool is_silence;
  bool has_short_blocks;
  /// Whether the energies are independent of the previous frame.
  bool is_intra;
  PostFilter post_filter;
  /// Within 0.5 (3 dB) of the final energies.
  PerBand<float> coarse_energies;
  /// log2 of the RMS amplitude of the loudest band after de-emphasis, within about 0.5.
  float log_level;
  RangeDecoder::State decoder_state;
  int payload_size;
  /// The payload in reverse, with its padding. Little-endian words then serve both of its ends.
  alignas(64) std::array<uint8_t, kMaxPayloadBytes + 64> reversed_bytes;

  /// The size of the object up to the end of the padding.
  [[nodiscard]] size_t get_used_size() const {
    return offsetof(OpenedFrame, reversed_bytes) + payload_size + 2 * kPaddingBytes;
  }
};

/// Parses the starts of batches of frames.
class FrameOpener {
 public:
  static constexpr size_t kMaxBatchSize = 64;

  struct Job {
    OpenedFrame* frame;
    const PerBand<float>* previous_energies;
  };

  /// `payload` is a frame of 2 to kMaxPayloadBytes bytes without the TOC byte. finish_batch() reads
  /// previous_energies and completes `frame`.
  void add_frame(ByteSpan payload, const PerBand<float>& previous_energies, OpenedFrame& frame);
  void finish_batch();

 private:
  std::array<Job, kMaxBatchSize> jobs_{};
  size_t job_count_ = 0;
};

/// The share of a band's coarse residual that is added to the prediction for higher bands.
inline constexpr float kIntraResidualWeight = 1 - 4915.0F / 32768;
inline constexpr float kInterResidualWeight = 1 - 6554.0F / 32768;

}  // namespace cuckoo::celt
