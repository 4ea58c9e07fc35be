#pragma once

#include "audio/celt/pcm_analyzer.h"
#include "audio/opus_codec.h"
#include "mixer/engine/channel_pool.h"
#include "protocol/seat_costs.h"

namespace cuckoo::engine {

/// The libopus decoders of one MDCT engine, for senders outside src/audio/celt's mode: SILK,
/// hybrid, stereo, narrower bandwidths and shorter frames. A limit on the unreserved ones bounds
/// what such senders can cost. They delay a voice by celt::kOverlapSamples.
class FallbackDecoders {
 public:
  using Id = uint32_t;

  /// A reserved decoder and its channel take more seats than an unreserved one, so this capacity
  /// suffices for both kinds while the members take at most `channel_count` seats.
  explicit FallbackDecoders(size_t channel_count) : capacity_(compute_limit(channel_count)) {}

  void set_unused_seat_count(size_t seat_count) { limit_ = compute_limit(seat_count); }
  /// True if `id` is to be released, because the thread no longer has time for it.
  [[nodiscard]] bool is_over_limit(Id id) const {
    return is_reserved_[id] == 0 && unreserved_count_ > limit_;
  }

  /// Unless `is_reserved`, returns nullopt if the sender's room already holds as many decoders as
  /// the limit leaves, so that no room takes them all.
  std::optional<Id> acquire_decoder(bool is_reserved, size_t held_by_room);
  void release_decoder(Id id) {
    unreserved_count_ -= is_reserved_[id] == 0;
    pool_.release_id(id);
  }

  /// Conceals if `packet` is empty or invalid. With `fade_out`, the frame ends in silence.
  void decode_frame(Id id, ByteSpan packet, bool fade_out, celt::Spectrum& spectrum);
  /// Of the last frame, in dBFS.
  [[nodiscard]] float get_level_db(Id id) const { return levels_db_[id]; }

 private:
  /// These fit in the time that a full thread has left.
  static constexpr size_t kMinLimit = 16;

  static size_t compute_limit(size_t unused_seat_count) {
    return kMinLimit + unused_seat_count / protocol::kSeatsPerFallbackDecoder;
  }

  const size_t capacity_;
  size_t limit_ = kMinLimit;
  size_t unreserved_count_ = 0;
  ChannelPool pool_{capacity_};
  std::vector<uint8_t> is_reserved_ = std::vector<uint8_t>(capacity_);
  SlotArray decoders_{capacity_, static_cast<size_t>(opus_decoder_get_size(1))};
  std::vector<celt::PcmAnalyzer> analyzers_ = std::vector<celt::PcmAnalyzer>(capacity_);
  std::vector<float> levels_db_ = std::vector<float>(capacity_);
};

}  // namespace cuckoo::engine
