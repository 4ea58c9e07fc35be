#include "audio/opus_codec.h"

#include <cstring>

#include "base/check.h"

namespace cuckoo::audio {

void initialize_encoder(OpusEncoder* encoder, const EncoderSettings& settings) {
  CUCKOO_CHECK(opus_encoder_init(encoder, kSampleRate, 1, settings.application) == OPUS_OK);
  opus_encoder_ctl(encoder, OPUS_SET_BITRATE(settings.bitrate));
  opus_encoder_ctl(encoder, OPUS_SET_VBR(settings.variable_bitrate));
  opus_encoder_ctl(encoder, OPUS_SET_BANDWIDTH(settings.bandwidth));
  opus_encoder_ctl(encoder, OPUS_SET_COMPLEXITY(settings.complexity));
  opus_encoder_ctl(encoder, OPUS_SET_PREDICTION_DISABLED(settings.prediction_disabled));
}

size_t encode_packet(OpusEncoder* encoder, std::span<const float> samples, MutableByteSpan packet) {
  CUCKOO_CHECK(samples.size() == kFrameSamples);
  const int size = opus_encode_float(encoder, samples.data(), kFrameSamples, packet.data(),
                                     static_cast<opus_int32>(packet.size()));
  CUCKOO_CHECK(size > 0);
  return size;
}

void initialize_decoder(OpusDecoder* decoder) {
  CUCKOO_CHECK(opus_decoder_init(decoder, kSampleRate, 1) == OPUS_OK);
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

Encoder::Encoder(const EncoderSettings& settings)
    : state_(create_state(settings)), scratch_state_(create_state(settings)) {}

Encoder::State Encoder::create_state(const EncoderSettings& settings) {
  State state(opus_encoder_create(kSampleRate, 1, settings.application, nullptr),
              opus_encoder_destroy);
  CUCKOO_CHECK(state != nullptr);
  initialize_encoder(state.get(), settings);
  return state;
}

ByteSpan Encoder::encode_reduced_frame(std::span<const float> samples, size_t byte_count) {
  // libopus documents its state as contiguous and position-independent.
  std::memcpy(scratch_state_.get(), state_.get(), opus_encoder_get_size(1));
  const MutableByteSpan packet = std::span(reduced_packet_).first(byte_count);
  return packet.first(encode_packet(scratch_state_.get(), samples, packet));
}

ByteSpan Encoder::encode_frame(std::span<const float> samples) {
  return ByteSpan(packet_).first(encode_packet(state_.get(), samples, packet_));
}

Decoder::Decoder() : state_(opus_decoder_create(kSampleRate, 1, nullptr), opus_decoder_destroy) {
  CUCKOO_CHECK(state_ != nullptr);
}

bool Decoder::decode_frame(ByteSpan packet, PcmFrame& samples) {
  if (decode_packet(state_.get(), packet, samples)) return true;
  conceal_packet(state_.get(), samples);
  return false;
}

uint32_t Decoder::get_final_range() const {
  opus_uint32 range = 0;
  opus_decoder_ctl(state_.get(), OPUS_GET_FINAL_RANGE(&range));
  return range;
}

std::vector<Packet> encode_stream(std::span<const float> samples, const EncoderSettings& settings) {
  Encoder encoder(settings);
  std::vector<Packet> packets;
  for (; samples.size() >= kFrameSamples; samples = samples.subspan(kFrameSamples)) {
    const ByteSpan packet = encoder.encode_frame(samples.first(kFrameSamples));
    packets.emplace_back(packet.begin(), packet.end());
  }
  return packets;
}

std::vector<float> decode_stream(std::span<const Packet> packets) {
  Decoder decoder;
  std::vector<float> samples;
  for (const Packet& packet : packets) {
    PcmFrame frame;
    decoder.decode_frame(packet, frame);
    samples.insert(samples.end(), frame.begin(), frame.end());
  }
  return samples;
}

}  // namespace cuckoo::audio
