#include "harness/history/speaker_probe.h"

#include <algorithm>
#include <cmath>

#include "harness/markers/detector.h"

namespace cuckoo::history {
namespace {

constexpr Tick kSingerProbePeriodTicks = 10;
constexpr size_t kRetainedSamples = kSampleRate * 6 / 10;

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
    if (sample_index + kFrameSamples + markers::kSearchSamples > std::ssize(samples_)) return;
    if (!client_.description.is_singer || playout.tick % kSingerProbePeriodTicks == 0) {
      measure_playout(playout, sample_index);
    }
  }
}

void SpeakerProbe::measure_playout(const PlayoutRecord& playout, int64_t sample_index) {
  const auto measure_marker = [&](uint64_t voice_seed, uint8_t seat_index) {
    const std::optional<double> offset = markers::locate_marker(
        samples_, sample_index, seat_index, {voice_seed, playout.stamp.frame_index});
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
