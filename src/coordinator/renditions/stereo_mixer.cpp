#include "coordinator/renditions/stereo_mixer.h"

#include <numbers>

#include "audio/signal.h"
#include "coordinator/export/packet_decoder.h"
#include "coordinator/export/parallel.h"

namespace cuckoo::renditions {
namespace {

/// -3 dB, so that the noise of a pause ends below its level in the stem.
constexpr float kMaxRestGain = 0.708F;

struct VoiceSamples {
  /// The index in the sum of samples[0].
  int64_t start = 0;
  std::vector<float> samples;
};

/// Decodes and gates at least the `count` samples that the voice has from song position `first`.
Result<VoiceSamples> decode_voice(const MixSources& sources, const MixPlan& plan,
                                  const VoicePlan& voice, int64_t first, int64_t count) {
  constexpr int kBatch = exporting::kDecoderBatchFrames;
  first -= voice.offset_samples;
  const int64_t first_frame = std::max<int64_t>(
      0, divide_down(divide_down(first, kFrameSamples) - kGateHistoryFrames - 1, kBatch) * kBatch);
  const int64_t end_frame =
      divide_up(divide_up(first + count, kFrameSamples) + kGateLookaheadFrames, kBatch) * kBatch;
  if (end_frame <= first_frame) return VoiceSamples();
  const auto packets = sources.read_packets(voice.member_id, first_frame, end_frame);
  if (!packets) return packets.error();
  VoiceSamples result{first_frame * kFrameSamples - first, exporting::decode_packets(*packets)};
  apply_phrase_gate(result.samples, voice.thresholds,
                    std::min(1.0F, plan.get_rest_gain(voice) / (voice.gain * plan.master_gain)));
  return result;
}

void add_voice(const VoiceSamples& voice, float gain, float pan, Stereo& sum) {
  // The power of the two channels is constant, so a pan does not change the loudness.
  const float angle = (pan + 1) * std::numbers::pi_v<float> / 4;
  const float left_gain = gain * std::cos(angle);
  const float right_gain = gain * std::sin(angle);
  const int64_t end = std::min(std::ssize(sum.left), voice.start + std::ssize(voice.samples));
  for (int64_t index = std::max<int64_t>(voice.start, 0); index < end; ++index) {
    const float sample = voice.samples[index - voice.start];
    sum.left[index] += left_gain * sample;
    sum.right[index] += right_gain * sample;
  }
}

/// `sum` starts at sample `first` of the rendition.
void apply_fades(const MixPlan& plan, int64_t first, Stereo& sum) {
  const int64_t count = std::ssize(sum.left);
  const int64_t unfaded_end = plan.sample_count - plan.fade_out_samples - first;
  for (int64_t index = 0; index < count; ++index) {
    if (first + index >= plan.fade_in_samples) index = std::max(index, unfaded_end);
    if (index >= count) break;
    const float gain = plan.get_fade_gain(first + index);
    sum.left[index] *= gain;
    sum.right[index] *= gain;
  }
}

}  // namespace

float MixPlan::get_rest_gain(const VoicePlan& voice) const {
  return std::min(voice.gain * master_gain, kMaxRestGain * voice.edit_gain);
}

float MixPlan::get_fade_gain(int64_t sample) const {
  const auto get_ramp = [](int64_t distance, int64_t length) {
    return audio::get_fade_gain(static_cast<double>(distance) / static_cast<double>(length + 1));
  };
  return get_ramp(sample + 1, fade_in_samples) * get_ramp(sample_count - sample, fade_out_samples);
}

Result<Stereo> mix_range(const MixSources& sources, const MixPlan& plan, int64_t first,
                         int64_t count) {
  constexpr int kStep = exporting::kLimiterStepSamples;
  const int64_t sum_first =
      (divide_down(first - kRenditionLimiter.release_samples, kStep) - 1) * kStep;
  const int64_t sum_count =
      (divide_up(first + count + kRenditionLimiter.attack_samples, kStep) + 1) * kStep - sum_first;
  const int64_t position = plan.start_samples + sum_first;

  Stereo sum;
  std::vector<VoiceSamples> voices(plan.voices.size());
  const auto read_source = [&](size_t index) -> Status {
    if (index < voices.size()) {
      auto voice = decode_voice(sources, plan, plan.voices[index], position, sum_count);
      if (!voice) return voice.error();
      voices[index] = std::move(*voice);
      return {};
    }
    Result<Stereo> backing = sources.backing && plan.backing_gain > 0
                                 ? read_track(*sources.backing, position, sum_count)
                                 : Stereo(sum_count);
    if (!backing) return backing.error();
    sum = std::move(*backing);
    return {};
  };
  const Status status =
      exporting::run_in_parallel(voices.size() + 1, sources.thread_count, read_source);
  if (!status) return status.error();

  const float backing_gain = plan.backing_gain * plan.master_gain;
  const std::array<std::span<float>, 2> channels = {sum.left, sum.right};
  for (const std::span<float> samples : channels) {
    for (float& sample : samples) sample *= backing_gain;
  }
  for (size_t index = 0; index < voices.size(); ++index) {
    const VoicePlan& voice = plan.voices[index];
    add_voice(voices[index], voice.gain * plan.master_gain, voice.pan, sum);
  }
  apply_fades(plan, sum_first, sum);
  exporting::limit_peaks(channels, kRenditionLimiter);
  for (std::vector<float>* samples : {&sum.left, &sum.right}) {
    samples->erase(samples->begin(), samples->begin() + (first - sum_first));
    samples->resize(count);
  }
  return sum;
}

}  // namespace cuckoo::renditions
