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

/// Returns the rate at which the client resampled playout `index`, or 1 if a time stretch or a gap
/// hides it, or if it is within the error of the playouts' times.
double measure_playout_rate(const Table<PlayoutRecord>& playouts, size_t index) {
  constexpr double kMinDeviation = 200e-6;
  constexpr double kMaxDeviation = 2500e-6;
  if (index == 0 || index + 2 >= playouts.size()) return 1;
  const PlayoutRecord& first = playouts[index - 1];
  const PlayoutRecord& last = playouts[index + 2];
  const double rate =
      to_seconds((last.tick - first.tick) * kFrameDuration) / to_seconds(last.time - first.time);
  const double deviation = std::abs(rate - 1);
  return deviation > kMinDeviation && deviation < kMaxDeviation ? rate : 1;
}

}  // namespace

void SpeakerProbe::add_output(Duration first_sample_time, std::span<const float> samples) {
  if (samples_.size() > 2 * kRetainedSamples) {
    samples_.erase(samples_.begin(), samples_.end() - kRetainedSamples);
  }
  const int64_t block_index = std::ssize(samples_);
  samples_.insert(samples_.end(), samples.begin(), samples.end());

  for (; next_playout_index_ < client_.playouts.size(); ++next_playout_index_) {
    const PlayoutRecord& playout = client_.playouts[next_playout_index_];
    const int64_t sample_index =
        block_index + std::llround(to_seconds(playout.time - first_sample_time) * kSampleRate);
    if (sample_index + kFrameSamples + markers::kSearchSamples + kResamplingMarginSamples >
        std::ssize(samples_))
      return;
    if (!client_.description.is_singer || playout.tick % kSingerProbePeriodTicks == 0) {
      measure_playout(playout, sample_index,
                      measure_playout_rate(client_.playouts, next_playout_index_));
    }
  }
}

void SpeakerProbe::measure_playout(const PlayoutRecord& playout, int64_t sample_index,
                                   double rate) {
  const auto measure_marker = [&](uint64_t voice_seed, uint8_t seat_index) {
    const std::optional<double> offset = markers::locate_marker(
        samples_, sample_index, seat_index, {voice_seed, playout.stamp.frame_index}, rate);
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
      measure_marker(singer.description.voice_seed, capture->seat_index);
    }
  }
  if (!client_.description.is_singer && playout.stamp.is_recorded() && !client_.joins.empty()) {
    measure_marker(client_.description.voice_seed, client_.joins.back().seat_index);
  }
}

}  // namespace cuckoo::history
