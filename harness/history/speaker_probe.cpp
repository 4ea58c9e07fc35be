#include "harness/history/speaker_probe.h"

#include <algorithm>
#include <cmath>

#include "harness/markers/detector.h"

namespace cuckoo::history {
namespace {

constexpr Tick kSingerProbePeriodTicks = 10;
constexpr size_t kRetainedSamples = kSampleRate * 6 / 10;
/// Covers the interpolator's radius and the length of a frame that is played slowly.
constexpr int kResamplingMarginSamples = 20;
/// Frames on each side of the measured one, which cover markers::kSearchSamples.
constexpr int kSideFrameCount = 2;
constexpr int kNextFrameStart = (kSideFrameCount + 1) * kFrameSamples;
/// The middle of a time stretch's cross-fade, from the start of its frame.
constexpr int kSpliceSamples = 180;

}  // namespace

void SpeakerProbe::add_output(Duration first_sample_time, std::span<const float> samples) {
  if (samples_.size() > 2 * kRetainedSamples) {
    samples_.erase(samples_.begin(), samples_.end() - kRetainedSamples);
  }
  block_index_ = std::ssize(samples_);
  block_time_ = first_sample_time;
  samples_.insert(samples_.end(), samples.begin(), samples.end());

  for (; next_playout_index_ < client_.playouts.size(); ++next_playout_index_) {
    const size_t index = next_playout_index_;
    if (get_sample_index(index) + kFrameSamples + layouts_[index].stretch_samples +
            markers::kSearchSamples + kResamplingMarginSamples >
        std::ssize(samples_))
      return;
    if (!client_.description.is_singer ||
        client_.playouts[index].tick % kSingerProbePeriodTicks == 0)
      measure_playout(index);
  }
}

int64_t SpeakerProbe::get_sample_index(size_t index) const {
  return block_index_ +
         std::llround(to_seconds(client_.playouts[index].time - block_time_) * kSampleRate);
}

/// Returns the rate at which the client resampled playout `index`, or 1 if gaps hide it, or if it
/// is within the error of the playouts' times.
double SpeakerProbe::measure_playout_rate(size_t index) const {
  constexpr double kMinDeviation = 200e-6;
  constexpr double kMaxDeviation = 2500e-6;
  double song_samples = 0;
  double output_samples = 0;
  for (size_t frame = std::max<size_t>(index, 1) - 1;
       frame <= index + 1 && frame + 1 < layouts_.size(); ++frame) {
    const double length = kFrameSamples + layouts_[frame].stretch_samples;
    const double output_length =
        to_seconds(client_.playouts[frame + 1].time - client_.playouts[frame].time) * kSampleRate;
    if (std::abs(length - output_length) > kMaxDeviation * length + 1) continue;
    song_samples += length;
    output_samples += output_length;
  }
  const double rate = output_samples > 0 ? song_samples / output_samples : 1;
  return std::abs(rate - 1) > kMinDeviation ? rate : 1;
}

std::vector<float> SpeakerProbe::extract_frames(size_t index, double rate) const {
  std::vector<float> audio(size_t{2 * kSideFrameCount + 1} * kFrameSamples);
  for (int distance = -kSideFrameCount; distance <= kSideFrameCount; ++distance) {
    const size_t frame = index + distance;
    if (frame >= layouts_.size() ||
        client_.playouts[frame].tick != client_.playouts[index].tick + distance)
      continue;
    const auto [delay, stretch] = layouts_[frame];
    const int64_t start = get_sample_index(frame) - delay;
    // A frame starts at its own time and ends `stretch` samples later.
    const int head_end = kSpliceSamples - std::max(stretch, 0) / 2;
    const int tail_start = head_end - std::min(stretch, 0);
    const int64_t shift = std::llround(stretch / rate);
    for (int i = 0; i < kFrameSamples; ++i) {
      const int64_t source = start + i + (i < head_end ? 0 : shift);
      if ((i < head_end || i >= tail_start) && source >= 0 && source < std::ssize(samples_))
        audio[(kSideFrameCount + distance) * kFrameSamples + i] = samples_[source];
    }
  }
  return audio;
}

void SpeakerProbe::measure_playout(size_t index) {
  const PlayoutRecord& playout = client_.playouts[index];
  const double rate = measure_playout_rate(index);
  const std::vector<float> audio = extract_frames(index, rate);
  const int64_t start = kSideFrameCount * kFrameSamples + layouts_[index].delay_samples;
  // Shortening a frame removes a part of each marker, and sometimes all of it.
  const bool is_cut = layouts_[index].stretch_samples < 0;
  const auto measure_marker = [&](const std::vector<float>& signal, uint64_t voice_seed,
                                  uint8_t seat_index) {
    const markers::MarkerId id{voice_seed, playout.stamp.frame_index};
    const std::optional<double> offset =
        is_cut ? markers::locate_partial_marker(signal, start, seat_index, id, rate)
               : markers::locate_marker(signal, start, seat_index, id, rate);
    if (is_cut && !offset) return;
    client_.speaker_markers.push_back(
        {playout.tick, seat_index, offset.has_value(),
         to_timestamp(from_seconds(offset.value_or(0) / kSampleRate))});
  };
  for (const ClientHistory& singer : room_.clients) {
    const auto capture =
        std::ranges::lower_bound(singer.captures, playout.tick, {}, &CaptureRecord::tick);
    if (capture != singer.captures.end() && capture->tick == playout.tick && capture->is_voiced &&
        singer.description.has_audio_path &&
        (playout.mixed_seats >> capture->seat_index & 1) != 0) {
      std::vector<float> voice_audio = audio;
      // Concealment of the next frame repeats this one's end, and with it the marker.
      if (index + 1 < layouts_.size() &&
          (client_.playouts[index + 1].mixed_seats >> capture->seat_index & 1) == 0)
        std::ranges::fill(std::span(voice_audio).subspan(kNextFrameStart), 0);
      measure_marker(voice_audio, singer.description.voice_seed, capture->seat_index);
    }
  }
  if (!client_.description.is_singer && playout.stamp.is_recorded() && !client_.joins.empty()) {
    measure_marker(audio, client_.description.voice_seed, client_.joins.back().seat_index);
  }
}

}  // namespace cuckoo::history
