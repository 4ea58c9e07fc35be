#include "client/singer_path.h"

namespace cuckoo::client {
namespace {
constexpr double kUnmuteRampSamples = audio::to_samples(10ms);
}

void SingerPath::append_input(std::span<const float> input) {
  for (const float sample : input)
    microphone_.append_samples(std::array{audio::sanitize_sample(sample)});
}

void SingerPath::set_muted(bool is_muted, const DeviceBlock& block) {
  if (std::exchange(is_muted_, is_muted))
    first_unmuted_index_ =
        static_cast<double>(block.index) + audio::to_samples(block.latency.input);
}

void SingerPath::render_block(const Timing& timing, const DeviceBlock& block,
                              std::span<float> output, std::span<float> side,
                              std::span<SongPosition> positions) {
  if (!schedule_) schedule_.emplace(timing, block, steers_clock_);
  schedule_->begin_block(timing, block);
  const song_clock::PositionMap& map = schedule_->get_output_map();
  const double end_position =
      map.get_position(static_cast<double>(block.index + std::ssize(output)));
  const auto lookahead = static_cast<double>(mid_.samples.size() + song_clock::kFadeSamples);
  played_timeline_.extend_to(song_clock::get_position_tick(end_position + lookahead),
                             timing.timeline);

  for (int i = 0; i < std::ssize(output); ++i) {
    const double position = map.get_position(static_cast<double>(block.index + i));
    const float gain = map.get_gain(position);
    if (gain == 0) continue;
    output[i] = gain * read_backing_sample(mid_, position);
    if (!side.empty() && side_.track != nullptr)
      side[i] = gain * read_backing_sample(side_, position);
    if (i < std::ssize(positions)) positions[i] = played_timeline_.get_song_position(position);
  }
}

float SingerPath::read_backing_sample(BackingWindow& window, double position) {
  const auto whole = static_cast<int64_t>(std::floor(position));
  if (whole + audio::Interpolator::kRadius >= window.end_position) {
    const int64_t start = whole - audio::Interpolator::kRadius;
    played_timeline_.read_backing(*window.track, start, window.samples);
    window.end_position = start + std::ssize(window.samples);
  }
  const float* sample = &window.samples[window.samples.size() - (window.end_position - whole)];
  return interpolator_.interpolate_sample(sample, position - static_cast<double>(whole));
}

std::optional<CaptureReport> SingerPath::capture_frame(const Timing& timing,
                                                       const DeviceBlock& block,
                                                       session::AudioReport& audio_report) {
  if (!resample_input()) return std::nullopt;
  frame_sample_count_ = 0;
  CaptureReport report = schedule_->finish_frame(timing, block, audio_report);
  if (timing.reduced_payload_bytes != 0)
    report.reduced_payload = encoder_.encode_reduced_frame(frame_, timing.reduced_payload_bytes);
  // A muted frame is encoded too, so that the encoder's overlap keeps no earlier input.
  report.payload = encoder_.encode_frame(frame_);
  // After a jump of seconds, the stamps of the frames in flight are no longer known.
  if (is_muted_ || unmuted_sample_count_ == 0 || !played_timeline_.contains_tick(report.tick) ||
      schedule_->is_frame_invalid(report.tick))
    return CaptureReport{.tick = report.tick};
  report.stamp = played_timeline_.get_stamp(report.tick);
  return report;
}

bool SingerPath::resample_input() {
  for (; frame_sample_count_ < kFrameSamples; ++frame_sample_count_) {
    const double position = schedule_->get_frame_position() + frame_sample_count_;
    const double index = schedule_->get_input_index(position);
    if (index >= microphone_.get_readable_end()) return false;
    unmuted_sample_count_ = is_muted_ || index < first_unmuted_index_
                                ? 0
                                : std::min(unmuted_sample_count_ + 1, kFrameSamples);
    const float unmute_gain = audio::get_fade_gain(
        (unmuted_sample_count_ - audio::Interpolator::kTapCount) / kUnmuteRampSamples);
    const float gain =
        unmute_gain * schedule_->get_input_gain(position) * played_timeline_.get_gain(position);
    frame_[frame_sample_count_] = gain * microphone_.read_sample(index);
  }
  return true;
}

}  // namespace cuckoo::client
