#include "coordinator/renditions/lossy_encoder.h"

#include "audio/opus_codec.h"
#include "audio/signal.h"
#include "base/check.h"
#include "coordinator/export/true_peak.h"
#include "coordinator/renditions/libavcodec.h"

namespace cuckoo::renditions {
namespace {

/// An encoder decides a frame's windows from its neighbours. With this many on each side, two
/// encoders agree on them where their packets meet.
constexpr int kContextFrames = 4;
/// -1.3 dBTP. The margin is for other decoders and meters.
constexpr float kMaxDecodedPeak = 0.86F;
constexpr float kMaxPeakRatio = 1.5F;
/// -5 dBFS.
constexpr float kMaxJointPeak = 0.56F;
/// A lower peak is not measured.
constexpr float kMinJointPeak = 0.1F;
/// The coding error at a joint is taken to be at most this multiple of that of a trial encoding.
/// See journal/bugs/bug-WRONG-236-true-peak-of-lossy-formats.md.
constexpr float kJointErrorRatio = 1.5F;
constexpr int kMaxEncodingCount = 16;

Result<std::vector<std::string>> encode_aac(const Stereo& samples, int bitrate, int) {
  return encode_with_libavcodec("aac", "aac_coder=fast,aac_pns=0,aac_is=0,aac_tns=0,cutoff=18000",
                                samples, bitrate);
}

Result<std::vector<std::string>> encode_mp3(const Stereo& samples, int bitrate, int) {
  // Without the bit reservoir, no frame has bytes in another.
  return encode_with_libavcodec("libmp3lame", "reservoir=0,compression_level=7", samples, bitrate);
}

Result<std::vector<std::string>> encode_opus(const Stereo& samples, int bitrate, int joint_index) {
  // The pitch filter, which would carry over from packet to packet, starts at complexity 5.
  constexpr int kComplexity = 1;
  const std::unique_ptr<OpusEncoder, decltype(&opus_encoder_destroy)> encoder(
      opus_encoder_create(kSampleRate, 2, OPUS_APPLICATION_RESTRICTED_LOWDELAY, nullptr),
      opus_encoder_destroy);
  CUCKOO_CHECK(encoder != nullptr);
  opus_encoder_ctl(encoder.get(), OPUS_SET_BITRATE(bitrate));
  opus_encoder_ctl(encoder.get(), OPUS_SET_VBR(0));
  opus_encoder_ctl(encoder.get(), OPUS_SET_COMPLEXITY(kComplexity));
  const std::vector<float> interleaved = samples.interleave_channels();
  const int packet_size = bitrate / 8 / (kSampleRate / kFrameSamples);
  std::vector<std::string> packets(samples.left.size() / kFrameSamples,
                                   std::string(packet_size, '\0'));
  for (int index = 0; index < std::ssize(packets); ++index) {
    opus_encoder_ctl(encoder.get(), OPUS_SET_PREDICTION_DISABLED(index == joint_index ? 1 : 0));
    if (opus_encode_float(encoder.get(), &interleaved[size_t{2} * kFrameSamples * index],
                          kFrameSamples, reinterpret_cast<uint8_t*>(packets[index].data()),
                          packet_size) != packet_size)
      return Error{ErrorCode::kInternal, "libopus did not fill a packet"};
  }
  return packets;
}

Result<Stereo> decode_aac(std::span<const std::string> packets) {
  return decode_with_libavcodec("aac", kAacConfiguration, packets);
}

Result<Stereo> decode_mp3(std::span<const std::string> packets) {
  return decode_with_libavcodec("mp3float", "", packets);
}

Result<Stereo> decode_opus(std::span<const std::string> packets) {
  return decode_with_libavcodec("opus", "", packets);
}

float find_stereo_true_peak(const Stereo& samples, int64_t first, int64_t count, float minimum) {
  for (const std::vector<float>* channel : {&samples.left, &samples.right})
    minimum = exporting::find_true_peak(*channel, first, count, minimum, kMaxPeakRatio);
  return minimum;
}

/// Scales [first, first + count) by `gain`, with a ramp of 20 ms on each side.
void apply_dip(int64_t first, int64_t count, float gain, Stereo& samples) {
  const int64_t start = first - kFrameSamples;
  const int64_t end = first + count + kFrameSamples;
  for (int64_t index = std::max<int64_t>(start, 0); index < std::min(end, std::ssize(samples.left));
       ++index) {
    const auto distance = static_cast<double>(std::min(index - start, end - index));
    const float factor = 1 - audio::get_fade_gain(distance / kFrameSamples) * (1 - gain);
    samples.left[index] *= factor;
    samples.right[index] *= factor;
  }
}

/// Lowers `samples` wherever `decoded` is too high, and returns whether it is anywhere.
bool lower_overshoots(const Stereo& decoded, int delay_samples, Stereo& samples) {
  constexpr float kMargin = 0.9F;
  bool has_overshoot = false;
  for (int64_t first = 0; first + delay_samples + kFrameSamples <= std::ssize(decoded.left);
       first += kFrameSamples) {
    const float peak =
        find_stereo_true_peak(decoded, first + delay_samples, kFrameSamples, kMaxDecodedPeak);
    if (peak <= kMaxDecodedPeak) continue;
    apply_dip(first, kFrameSamples, kMargin * kMaxDecodedPeak / peak, samples);
    has_overshoot = true;
  }
  return has_overshoot;
}

/// No encoder can decode the frame in which two chunks overlap. Both lower it by this gain instead,
/// which depends only on the samples that both have.
Result<float> compute_joint_gain(const LossyCodec& codec, int64_t packet_index,
                                 const Stereo& samples) {
  const int64_t start = (packet_index - kContextFrames) * codec.frame_samples;
  Stereo trial(int64_t{2} * kContextFrames * codec.frame_samples);
  std::copy_n(&samples.left[start], trial.left.size(), trial.left.begin());
  std::copy_n(&samples.right[start], trial.right.size(), trial.right.begin());
  const auto packets = codec.encode_frames(trial, codec.bitrate, kContextFrames);
  if (!packets) return packets.error();
  const Result<Stereo> decoded = codec.decode_packets(*packets);
  if (!decoded) return decoded.error();
  const int64_t first = kContextFrames * codec.frame_samples - codec.delay_samples;
  float error = 0;
  for (int64_t index = first - codec.frame_samples;
       index < first + int64_t{2} * codec.frame_samples; ++index) {
    error =
        std::max({error, std::abs(decoded->left[index + codec.delay_samples] - trial.left[index]),
                  std::abs(decoded->right[index + codec.delay_samples] - trial.right[index])});
  }
  const float peak = find_stereo_true_peak(trial, first, codec.frame_samples, kMinJointPeak);
  return std::min(
      {1.0F, kMaxJointPeak / peak, kMaxDecodedPeak / (peak + kJointErrorRatio * error)});
}

/// Coding noise raises peaks by an amount that only decoding shows.
Result<std::vector<std::string>> encode_under_limit(const LossyCodec& codec, Stereo samples) {
  for (int attempt = 0; attempt < kMaxEncodingCount; ++attempt) {
    auto packets = codec.encode_frames(samples, codec.bitrate, kContextFrames);
    if (!packets) return packets;
    const Result<Stereo> decoded = codec.decode_packets(*packets);
    if (!decoded) return decoded.error();
    if (!lower_overshoots(*decoded, codec.delay_samples, samples)) return packets;
  }
  return Error{ErrorCode::kInternal, "the encoder's output stays above the true peak limit"};
}

}  // namespace

const LossyCodec kAacCodec{1024, 1024, 192'000, encode_aac, decode_aac};
// LAME's delay, and a decoder's.
const LossyCodec kMp3Codec{1152, 576 + 529, 192'000, encode_mp3, decode_mp3};
const LossyCodec kOpusCodec{kFrameSamples, audio::kCodecDelaySamples, 160'000, encode_opus,
                            decode_opus};

Result<std::vector<std::string>> encode_packets(const LossyCodec& codec,
                                                const StereoReader& read_samples, int64_t first,
                                                int64_t count) {
  Result<Stereo> samples = read_samples((first - kContextFrames) * codec.frame_samples,
                                        (count + 2 * kContextFrames) * codec.frame_samples);
  if (!samples) return samples.error();
  const Stereo unchanged = *samples;
  for (const int64_t packet_index : {int64_t{kContextFrames}, kContextFrames + count}) {
    const Result<float> gain = compute_joint_gain(codec, packet_index, unchanged);
    if (!gain) return gain.error();
    apply_dip(packet_index * codec.frame_samples - codec.delay_samples, codec.frame_samples, *gain,
              *samples);
  }
  auto packets = encode_under_limit(codec, std::move(*samples));
  if (!packets) return packets;
  packets->erase(packets->begin(), packets->begin() + kContextFrames);
  packets->resize(count);
  return packets;
}

}  // namespace cuckoo::renditions
