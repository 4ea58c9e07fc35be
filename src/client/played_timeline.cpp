#include "client/played_timeline.h"

#include "audio/song_clock/position_map.h"

namespace cuckoo::client {

using song_clock::get_position_tick;
using song_clock::get_tick_position;

void PlayedTimeline::extend_to(Tick last_tick, const Timeline& timeline) {
  if (last_tick > kTickCount) end_tick_ = std::max(end_tick_, last_tick - kTickCount);
  for (; end_tick_ <= last_tick; ++end_tick_) set_stamp(end_tick_, timeline.get_stamp(end_tick_));
}

SongPosition PlayedTimeline::get_song_position(double position) const {
  const Tick tick = get_position_tick(position);
  const Stamp stamp = get_stamp(tick);
  return {stamp.segment, stamp.take_number,
          static_cast<double>(stamp.get_position_samples()) + (position - get_tick_position(tick))};
}

float PlayedTimeline::get_gain(double position) const {
  const Tick nearest_tick = get_position_tick(position + kFrameSamples / 2.0);
  if (get_stamp(nearest_tick - 1).segment == get_stamp(nearest_tick).segment) return 1;
  const double boundary = get_tick_position(nearest_tick);
  return song_clock::Gap{boundary, boundary}.get_gain(position);
}

void PlayedTimeline::read_backing(BackingTrack& track, int64_t position,
                                  std::span<float> samples) const {
  std::ranges::fill(samples, 0.0F);
  if (position < 0) return;
  while (!samples.empty()) {
    const int64_t offset = position % kFrameSamples;
    const auto part = samples.first(std::min<size_t>(samples.size(), kFrameSamples - offset));
    const Stamp stamp = get_stamp(position / kFrameSamples);
    if (stamp.is_recorded()) track.read_backing(stamp.get_position_samples() + offset, part);
    for (float& sample : part)
      sample = audio::sanitize_sample(sample) * get_gain(static_cast<double>(position++));
    samples = samples.subspan(part.size());
  }
}

}  // namespace cuckoo::client
