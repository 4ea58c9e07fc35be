#pragma once

#include <opus.h>

#include <array>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/frame.h"

namespace cuckoo::mixing {

using PcmFrame = std::array<float, kFrameSamples>;
using Packet = std::vector<uint8_t>;

/// The size of one frame at 64 kbit/s.
inline constexpr size_t kMixPacketBytes = 160;

struct EncoderSettings {
  int complexity = 0;
  bool prediction_disabled = false;
  bool variable_bitrate = false;
  int bitrate = 64'000;
  int application = OPUS_APPLICATION_RESTRICTED_LOWDELAY;
  int bandwidth = OPUS_BANDWIDTH_FULLBAND;
};

/// Initializes a mono encoder in opus_encoder_get_size(1) bytes at `encoder`.
void initialize_encoder(OpusEncoder* encoder, const EncoderSettings& settings);

/// Decodes `packet`. Returns false unless it is a valid Opus packet of exactly one frame's length.
bool decode_packet(OpusDecoder* decoder, ByteSpan packet, PcmFrame& samples);

/// Extrapolates one frame from the state of `decoder`.
void conceal_packet(OpusDecoder* decoder, PcmFrame& samples);

/// Encodes the whole frames of `samples` as one stream.
std::vector<Packet> encode_stream(std::span<const float> samples, const EncoderSettings& settings);

}  // namespace cuckoo::mixing
