#pragma once

#include "audio/celt/pcm_analyzer.h"
#include "audio/opus_codec.h"
#include "mixer/engine/channel_pool.h"

namespace cuckoo::engine {

/// The libopus decoders of one MDCT engine, for senders outside src/audio/celt's mode: SILK,
/// hybrid, stereo, narrower bandwidths and shorter frames. A limit on their number bounds what such
/// senders can cost. They delay a voice by celt::kOverlapSamples.
class FallbackDecoders {
 public:
  using Id = uint32_t;

  explicit FallbackDecoders(size_t channel_count) : capacity_(compute_limit(channel_count)) {}

  void set_unused_seat_count(size_t seat_count) {
    limit_ = std::min(compute_limit(seat_count), capacity_);
  }
  [[nodiscard]] bool is_over_limit() const { return get_used_count() > limit_; }

  /// Returns nullopt unless more decoders are free than the sender's room already holds, so that
  /// no room takes them all.
  std::optional<Id> acquire_decoder(size_t held_by_room);
  void release_decoder(Id id) { pool_.release_id(id); }

  /// Conceals if `packet` is empty or invalid. With `fade_out`, the frame ends in silence.
  void decode_frame(Id id, ByteSpan packet, bool fade_out, celt::Spectrum& spectrum);

 private:
  /// These fit in the time that a full thread has left.
  static constexpr size_t kMinLimit = 16;
  /// A decoder takes up to 125 us per frame, and a seat is priced at 20 to 30 us.
  static constexpr size_t kSeatsPerDecoder = 6;

  static size_t compute_limit(size_t unused_seat_count) {
    return kMinLimit + unused_seat_count / kSeatsPerDecoder;
  }
  [[nodiscard]] size_t get_used_count() const { return capacity_ - pool_.get_free_count(); }

  const size_t capacity_;
  size_t limit_ = kMinLimit;
  ChannelPool pool_{capacity_};
  SlotArray decoders_{capacity_, static_cast<size_t>(opus_decoder_get_size(1))};
  std::vector<celt::PcmAnalyzer> analyzers_ = std::vector<celt::PcmAnalyzer>(capacity_);
};

}  // namespace cuckoo::engine
