#include "harness/load/voice_library.h"

#include <algorithm>

#include "harness/markers/marker.h"
#include "harness/markers/voice.h"

namespace cuckoo::load {
namespace {

constexpr size_t kLoopFrames = 500;
/// Coprime with kLoopFrames, so that a loop's first kLoopFrames singers have different offsets.
constexpr size_t kOffsetStride = 191;
constexpr size_t kSingersPerLoop = 64;
constexpr size_t kMaxLoopCount = 320;

/// By workload::OpusProfile.
constexpr std::array<audio::EncoderSettings, 3> kProfileSettings{{
    audio::kUplinkEncoderSettings,
    {.complexity = 10, .bitrate = 80000},
    {.complexity = 10, .bandwidth = OPUS_BANDWIDTH_WIDEBAND},
}};

std::vector<VoiceLibrary::Frame> encode_loop(markers::Voice voice, workload::OpusProfile profile) {
  audio::Encoder encoder(kProfileSettings.at(static_cast<size_t>(profile)));
  audio::PcmFrame samples;
  std::vector<VoiceLibrary::Frame> frames;
  for (uint32_t index = 0; index < kLoopFrames; ++index) {
    voice.render_samples(int64_t{index} * kFrameSamples + audio::kCodecDelaySamples, samples);
    const ByteSpan payload = encoder.encode_frame(samples);
    frames.push_back({{payload.begin(), payload.end()}, voice.is_voiced(index)});
  }
  return frames;
}

}  // namespace

VoiceLibrary::VoiceLibrary(uint64_t seed, size_t singer_count)
    : seed_(seed),
      loop_count_(std::max(std::clamp(singer_count / kSingersPerLoop, kMaxSeats, kMaxLoopCount),
                           singer_count / kLoopFrames + 1)) {}

VoiceLibrary::Track VoiceLibrary::get_track(size_t singer_index, double activity,
                                            workload::OpusProfile profile) {
  const size_t loop_index = singer_index % loop_count_;
  std::unique_lock lock(mutex_);
  Loop& loop = loops_[{loop_index, activity, profile}];
  lock.unlock();
  std::call_once(loop.is_encoded, [&] {
    loop.frames = encode_loop(
        {markers::derive_seed(seed_, loop_index), loop_index % kMaxSeats, activity}, profile);
  });
  return {loop.frames, singer_index / loop_count_ * kOffsetStride};
}

}  // namespace cuckoo::load
