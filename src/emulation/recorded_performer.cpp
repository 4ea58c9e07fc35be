#include "emulation/recorded_performer.h"

namespace cuckoo::emulation {

using audio::Interpolator;

RecordedPerformer::RecordedPerformer(std::vector<float> voice, std::vector<float> backing)
    : voice_(std::move(voice)), backing_(std::move(backing)) {
  voice_.insert(voice_.begin(), Interpolator::kRadius, 0);
  voice_.insert(voice_.end(), Interpolator::kRadius, 0);
}

void RecordedPerformer::sing_block(std::span<const client::SongPosition> positions,
                                   std::span<float> microphone) {
  const Interpolator& interpolator = Interpolator::get_instance();
  for (size_t i = 0; i < positions.size(); ++i) {
    if (!positions[i].is_in_song()) continue;
    const auto whole = static_cast<size_t>(positions[i].samples);
    if (whole + Interpolator::kTapCount >= voice_.size()) continue;
    microphone[i] = interpolator.interpolate_sample(
        &voice_[whole + Interpolator::kRadius], positions[i].samples - static_cast<double>(whole));
  }
}

void RecordedPerformer::read_backing(int64_t position, std::span<float> samples) {
  const int64_t count = std::min(std::ssize(samples), std::ssize(backing_) - position);
  if (count > 0) std::copy_n(backing_.begin() + position, count, samples.begin());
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
