#include "mixing/opus_codec.h"

#include "common/check.h"
#include "mixing/channel_pool.h"

namespace cuckoo::mixing {

void initialize_encoder(OpusEncoder* encoder, const EncoderSettings& settings) {
  CUCKOO_CHECK(opus_encoder_init(encoder, kSampleRate, 1, settings.application) == OPUS_OK);
  opus_encoder_ctl(encoder, OPUS_SET_BITRATE(settings.bitrate));
  opus_encoder_ctl(encoder, OPUS_SET_VBR(settings.variable_bitrate));
  opus_encoder_ctl(encoder, OPUS_SET_BANDWIDTH(settings.bandwidth));
  opus_encoder_ctl(encoder, OPUS_SET_COMPLEXITY(settings.complexity));
  opus_encoder_ctl(encoder, OPUS_SET_PREDICTION_DISABLED(settings.prediction_disabled));
}

bool decode_packet(OpusDecoder* decoder, ByteSpan packet, PcmFrame& samples) {
  const auto size = static_cast<opus_int32>(packet.size());
  return size > 0 &&
         opus_packet_get_nb_samples(packet.data(), size, kSampleRate) == kFrameSamples &&
         opus_decode_float(decoder, packet.data(), size, samples.data(), kFrameSamples, 0) > 0;
}

void conceal_packet(OpusDecoder* decoder, PcmFrame& samples) {
  if (opus_decode_float(decoder, nullptr, 0, samples.data(), kFrameSamples, 0) < 0) samples.fill(0);
}

std::vector<Packet> encode_stream(std::span<const float> samples, const EncoderSettings& settings) {
  SlotArray storage(1, opus_encoder_get_size(1));
  auto* encoder = storage.get_slot<OpusEncoder>(0);
  initialize_encoder(encoder, settings);
  std::vector<Packet> packets(samples.size() / kFrameSamples, Packet(kMaxPayloadBytes));
  for (size_t i = 0; i < packets.size(); ++i) {
    const int size = opus_encode_float(encoder, &samples[i * kFrameSamples], kFrameSamples,
                                       packets[i].data(), kMaxPayloadBytes);
    CUCKOO_CHECK(size > 0);
    packets[i].resize(size);
  }
  return packets;
}

}  // namespace cuckoo::mixing
