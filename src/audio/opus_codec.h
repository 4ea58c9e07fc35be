#pragma once

#include <opus.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/frame.h"

namespace cuckoo::audio {

using PcmFrame = std::array<float, kFrameSamples>;
using Packet = std::vector<uint8_t>;

/// How much later than an encoder's input the decoder's output is.
inline constexpr int kCodecDelaySamples = 120;

struct EncoderSettings {
  int complexity = 0;
  bool prediction_disabled = false;
  bool variable_bitrate = false;
  int bitrate = kBitrate;
  int application = OPUS_APPLICATION_RESTRICTED_LOWDELAY;
  int bandwidth = OPUS_BANDWIDTH_FULLBAND;
};

/// What clients send. Without prediction, frames are independent and have no pitch post-filter, so
/// the mixer can forward them and sum them without a transform (journal/uplink-profile.md).
inline constexpr EncoderSettings kUplinkEncoderSettings{.complexity = 10,
                                                        .prediction_disabled = true};

/// Initializes a mono encoder in opus_encoder_get_size(1) bytes at `encoder`.
void initialize_encoder(OpusEncoder* encoder, const EncoderSettings& settings);

/// Encodes kFrameSamples samples into `packet`, and returns the number of bytes written. A `packet`
/// that is too small for the encoder's bitrate lowers it.
size_t encode_packet(OpusEncoder* encoder, std::span<const float> samples, MutableByteSpan packet);

/// Initializes a mono decoder in opus_decoder_get_size(1) bytes at `decoder`.
void initialize_decoder(OpusDecoder* decoder);

/// Decodes `packet`. Returns false unless it is a valid Opus packet of exactly one frame's length.
bool decode_packet(OpusDecoder* decoder, ByteSpan packet, PcmFrame& samples);

/// Extrapolates one frame from the state of `decoder`.
void conceal_packet(OpusDecoder* decoder, PcmFrame& samples);

/// Allocates only when constructed.
class Encoder {
 public:
  explicit Encoder(const EncoderSettings& settings = kUplinkEncoderSettings);
  /// Encodes kFrameSamples samples. The result is valid until the next call.
  ByteSpan encode_frame(std::span<const float> samples);
  /// Returns what the next encode_frame() would if it had only `byte_count` bytes, and leaves the
  /// stream as it is. The result is valid until the next call.
  ByteSpan encode_reduced_frame(std::span<const float> samples, size_t byte_count);

 private:
  using State = std::unique_ptr<OpusEncoder, decltype(&opus_encoder_destroy)>;
  static State create_state(const EncoderSettings& settings);

  State state_;
  State scratch_state_;
  std::array<uint8_t, kMaxPayloadBytes> packet_{};
  std::array<uint8_t, kMaxPayloadBytes> reduced_packet_{};
};

/// Allocates only when constructed.
class Decoder {
 public:
  Decoder();
  /// Conceals instead, and returns false, if `packet` is empty or invalid.
  bool decode_frame(ByteSpan packet, PcmFrame& samples);
  /// The range coder's state after the last packet, which equals that of a correct encoder.
  [[nodiscard]] uint32_t get_final_range() const;

 private:
  std::unique_ptr<OpusDecoder, decltype(&opus_decoder_destroy)> state_;
};

/// Encodes the whole frames of `samples` as one stream.
std::vector<Packet> encode_stream(std::span<const float> samples, const EncoderSettings& settings);

/// Decodes `packets` as one stream, concealing empty ones.
std::vector<float> decode_stream(std::span<const Packet> packets);

}  // namespace cuckoo::audio
