#include "emulation/recorded_performer.h"

namespace cuckoo::emulation {

using audio::Interpolator;

void RecordedPerformer::sing_block(std::span<const client::SongPosition> positions,
                                   std::span<float> microphone) {
  const Interpolator& interpolator = Interpolator::get_instance();
  for (size_t i = 0; i < positions.size(); ++i) {
    if (!positions[i].is_in_song()) continue;
    const auto whole = static_cast<int64_t>(positions[i].samples);
    if (whole - Interpolator::kRadius < window_start_ ||
        whole + Interpolator::kRadius - window_start_ >= std::ssize(voice_window_)) {
      load_voice_window(whole - Interpolator::kRadius);
    }
    microphone[i] = interpolator.interpolate_sample(
        &voice_window_[whole - window_start_], positions[i].samples - static_cast<double>(whole));
  }
}

void RecordedPerformer::load_voice_window(int64_t start) {
  window_start_ = start;
  voice_window_.fill(0);
  const int64_t padding = std::max<int64_t>(-start, 0);
  voice_(start + padding, std::span(voice_window_).subspan(padding));
}

void RecordedPerformer::read_backing(int64_t position, std::span<float> samples) {
  backing_(position, samples);
}

void MixRecording::add_frame(const client::PlayoutReport& report) {
  const int delay = std::clamp(report.delay_samples, 0, kFrameSamples);
  if (previous_stamp_.is_recorded()) {
    std::ranges::copy(report.samples.first(delay),
                      frames_[previous_stamp_.frame_index].end() - delay);
  }
  if (report.stamp.is_recorded()) {
    std::ranges::copy(report.samples.subspan(delay), frames_[report.stamp.frame_index].begin());
  }
  previous_stamp_ = report.stamp;
}

int64_t MixRecording::get_sample_count() const {
  return frames_.empty() ? 0 : (frames_.rbegin()->first + 1) * kFrameSamples;
}

void MixRecording::add_to_samples(int64_t position, std::span<float> samples) const {
  while (!samples.empty()) {
    const int64_t offset = position % kFrameSamples;
    const int64_t count = std::min(std::ssize(samples), kFrameSamples - offset);
    if (const auto frame = frames_.find(position / kFrameSamples); frame != frames_.end()) {
      for (int64_t i = 0; i < count; ++i) samples[i] += frame->second[offset + i];
    }
    position += count;
    samples = samples.subspan(count);
  }
}

}  // namespace cuckoo::emulation
