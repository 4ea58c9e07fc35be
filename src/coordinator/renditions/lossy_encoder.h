#pragma once

#include <span>
#include <string>

#include "coordinator/renditions/stereo.h"

namespace cuckoo::renditions {

struct LossyCodec {
  int frame_samples;
  /// How much later than the encoder's input a decoder's output is.
  int delay_samples;
  int bitrate;
  /// Encodes whole frames from a new encoder, and returns a packet for each. The packet with
  /// `joint_index` must decode correctly after a packet of another encoder.
  Result<std::vector<std::string>> (*encode_frames)(const Stereo&, int bitrate, int joint_index);
  Result<Stereo> (*decode_packets)(std::span<const std::string>);

  [[nodiscard]] constexpr int64_t get_packet_count(int64_t sample_count) const {
    return divide_up(sample_count + delay_samples, frame_samples);
  }
};

/// AAC-LC, whose packets only average the bitrate.
extern const LossyCodec kAacCodec;
/// Its AudioSpecificConfig: 48 kHz and two channels.
inline constexpr std::string_view kAacConfiguration = "\x11\x90";
/// The packets of these have one size.
extern const LossyCodec kMp3Codec;
extern const LossyCodec kOpusCodec;

/// Returns the packets [first, first + count) of a signal's stream, without encoding the rest.
/// Their decoded true peak is under -1 dBTP.
Result<std::vector<std::string>> encode_packets(const LossyCodec& codec,
                                                const StereoReader& read_samples, int64_t first,
                                                int64_t count);

}  // namespace cuckoo::renditions
