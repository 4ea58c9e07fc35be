#pragma once

#include <span>

#include "celt/tables.h"

namespace cuckoo::celt {

/// An Opus packet that decodes to one frame of silence.
inline constexpr std::array<uint8_t, 3> kSilencePacket = {kTocByte, 0xFF, 0xFE};

using PacketBuffer = std::span<uint8_t, kNominalPayloadBytes>;

/// Encodes batches of spectra as 64 kbit/s Opus packets with one long block. Energies are
/// intra-coded and the post-filter is off, so a packet can follow any other in a stream and the
/// encoder has no state per stream.
class FrameEncoder {
 public:
  static constexpr size_t kMaxBatchSize = 64;

  struct Job {
    const Spectrum* spectrum;
    uint8_t* packet;
    uint32_t final_range;
  };

  /// `packet` is written by finish_batch(). Until then `spectrum`, which must be finite, must not
  /// change.
  void add_frame(const Spectrum& spectrum, PacketBuffer packet);
  /// Uses 0.6 MB of stack.
  void finish_batch();

  /// What OPUS_GET_FINAL_RANGE returns after decoding frame `index` of the finished batch.
  [[nodiscard]] uint32_t get_final_range(size_t index) const { return jobs_[index].final_range; }

 private:
  const Tables& tables_ = get_tables();
  std::array<Job, kMaxBatchSize> jobs_{};
  size_t job_count_ = 0;
};

}  // namespace cuckoo::celt
