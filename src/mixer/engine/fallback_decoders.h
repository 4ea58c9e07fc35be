#pragma once

#include "audio/celt/pcm_analyzer.h"
#include "audio/opus_codec.h"
#include "mixer/engine/channel_pool.h"

namespace cuckoo::engine {

/// The libopus decoders of one MDCT engine, for senders outside src/audio/celt's mode: SILK,
/// hybrid, stereo, narrower bandwidths and shorter frames. Their fixed number bounds what such
/// senders can cost. They delay a voice by celt::kOverlapSamples.
class FallbackDecoders {
 public:
  using Id = uint32_t;
  static constexpr size_t kCapacity = 16;

  /// Returns nullopt unless more decoders are free than the sender's room already holds, so that
  /// no room takes them all.
  std::optional<Id> acquire_decoder(size_t held_by_room);
  void release_decoder(Id id) { pool_.release_id(id); }

  /// Conceals if `packet` is empty or invalid. With `fade_out`, the frame ends in silence.
  void decode_frame(Id id, ByteSpan packet, bool fade_out, celt::Spectrum& spectrum);

 private:
  ChannelPool pool_{kCapacity};
  SlotArray decoders_{kCapacity, static_cast<size_t>(opus_decoder_get_size(1))};
  std::array<celt::PcmAnalyzer, kCapacity> analyzers_;
};

}  // namespace cuckoo::engine
