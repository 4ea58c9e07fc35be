#include "mixer/engine/fallback_decoders.h"

#include "audio/signal.h"
#include "mixer/engine/input_gain.h"

namespace cuckoo::engine {

std::optional<FallbackDecoders::Id> FallbackDecoders::acquire_decoder(bool is_reserved,
                                                                      size_t held_by_room) {
  if (!is_reserved && unreserved_count_ + held_by_room >= limit_) return std::nullopt;
  const std::optional<Id> id = pool_.acquire_id();
  if (!id) return std::nullopt;
  is_reserved_[*id] = static_cast<uint8_t>(is_reserved);
  unreserved_count_ += is_reserved ? 0 : 1;
  audio::initialize_decoder(decoders_.get_slot<OpusDecoder>(*id));
  analyzers_[*id] = {};
  return id;
}

void FallbackDecoders::decode_frame(Id id, ByteSpan packet, bool fade_out,
                                    celt::Spectrum& spectrum) {
  auto* decoder = decoders_.get_slot<OpusDecoder>(id);
  audio::PcmFrame samples;
  if (!audio::decode_packet(decoder, packet, samples)) audio::conceal_packet(decoder, samples);
  levels_db_[id] = audio::compute_level_db(samples);
  apply_input_gain(1, fade_out ? 0 : 1, samples);
  analyzers_[id].analyze_frame(samples, spectrum);
}

}  // namespace cuckoo::engine
