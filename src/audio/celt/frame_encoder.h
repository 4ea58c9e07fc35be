#pragma once

#include <span>

#include "audio/celt/tables.h"

namespace cuckoo::celt {

/// An Opus packet that decodes to one frame of silence.
inline constexpr std::array<uint8_t, 3> kSilencePacket = {kTocByte, 0xFF, 0xFE};

using PacketBuffer = std::span<uint8_t, kNominalPayloadBytes>;

/// The moving average of each band's power in one stream. It guides the bit allocation, and
/// decoders do not depend on it.
struct MeanPowers {
  /// Each band's weighted sum, then the sum of the weights, padded to whole vectors.
  std::array<float, 2 * kMaxLanes> values{};
};

/// Encodes batches of spectra as 64 kbit/s Opus packets with one long block. Energies are
/// intra-coded and the post-filter is off, so a packet can follow any other in a stream.
class FrameEncoder {
 public:
  static constexpr size_t kMaxBatchSize = 64;

  struct Job {
    const Spectrum* spectrum;
    float gain;
    MeanPowers* mean_powers;
    uint8_t* packet;
    size_t packet_size;
    uint32_t final_range;
  };

  /// finish_batch() encodes gain * spectrum to `packet` and updates `mean_powers`. Until then
  /// `spectrum`, which must be finite, must not change. A smaller `packet_size` lowers the bitrate.
  /// See kMaxBatchSpanBytes.
  void add_frame(const Spectrum& spectrum, MeanPowers& mean_powers, PacketBuffer packet,
                 float gain = 1, size_t packet_size = kNominalPayloadBytes);
  /// Uses 0.9 MB of stack.
  void finish_batch();

  /// Above the requested size if that could not hold the band energies of frame `index`.
  [[nodiscard]] size_t get_packet_size(size_t index) const { return jobs_[index].packet_size; }
  /// What OPUS_GET_FINAL_RANGE returns after decoding frame `index` of the finished batch.
  [[nodiscard]] uint32_t get_final_range(size_t index) const { return jobs_[index].final_range; }

 private:
  const Tables& tables_ = get_tables();
  std::array<Job, kMaxBatchSize> jobs_{};
  size_t job_count_ = 0;
};

}  // namespace cuckoo::celt
