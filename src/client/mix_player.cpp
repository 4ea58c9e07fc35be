#include "client/mix_player.h"

#include "audio/song_clock/position_map.h"

namespace cuckoo::client {
namespace {

void fade_in(audio::PcmFrame& samples) {
  for (int i = 0; i < song_clock::kFadeSamples; ++i)
    samples[i] *= song_clock::Gap{0, 0}.get_gain(i);
}

}  // namespace

void MixPlayer::store_frame(const session::MixFrame& frame, Time received_at) {
  if (!schedule_.store_frame(frame, received_at)) return;
  payloads_[PlayoutSchedule::get_slot_index(frame.tick)].set_bytes(frame.payload);
}

void MixPlayer::render_block(const Timing& timing, const DeviceBlock& block,
                             std::span<float> output, std::span<float> side,
                             std::span<SongPosition> positions) {
  for (int i = 0; i < std::ssize(output); ++i) {
    while (read_index_ >= ring_.get_readable_end()) {
      const double buffered_samples = newest_period_.ring_end_index - read_index_;
      append_period(timing, block, static_cast<double>(block.index + i) + buffered_samples);
    }
    output[i] += ring_.read_sample(read_index_);
    if (!timing.is_singer && !side.empty()) side[i] = side_ring_.read_sample(read_index_);
    if (!timing.is_singer && i < std::ssize(positions)) {
      // A repeated pitch period holds the position.
      const SongPosition position = get_song_position();
      if (position.segment != last_position_.segment || position.samples > last_position_.samples)
        last_position_ = position;
      positions[i] = last_position_;
    }
    read_index_ += rate_;
  }
}

void MixPlayer::append_period(const Timing& timing, const DeviceBlock& block, double start_index) {
  const PlayoutPeriod period = schedule_.begin_period(timing, block, start_index);
  rate_ = period.rate;
  previous_period_ = std::exchange(newest_period_, {});
  if (period.report) {
    append_frame(timing, *period.report, period.length_change);
  } else if (period.is_extension && previous_period_.end_position) {
    const std::span<const float> repeated = stretcher_.repeat_period();
    ring_.append_samples(repeated);
    if (side_track_ != nullptr)
      side_ring_.append_samples(side_stretcher_.repeat_samples(static_cast<int>(repeated.size())));
    newest_period_.end_position = previous_period_.end_position;
  } else {
    const audio::PcmFrame silence{};
    const auto samples = std::span(silence).first(kFrameSamples + period.length_change);
    ring_.append_samples(samples);
    if (side_track_ != nullptr) side_ring_.append_samples(samples);
  }
  newest_period_.ring_end_index = static_cast<double>(ring_.get_end_index());
}

void MixPlayer::append_frame(const Timing& timing, PlayoutReport report, int length_change) {
  const PayloadBuffer& payload = payloads_[PlayoutSchedule::get_slot_index(report.tick)];
  audio::PcmFrame mix;
  decoder_.decode_frame(report.is_concealed ? ByteSpan() : payload.get_bytes(), mix);
  fade_long_concealment(report.is_concealed, mix);
  apply_voice_gain(mix);

  const int64_t position = int64_t{report.tick} * kFrameSamples - report.delay_samples;
  audio::PcmFrame samples{};
  if (!timing.is_singer) {
    played_timeline_.extend_to(report.tick + 1, timing.timeline);
    played_timeline_.set_stamp(report.tick, report.stamp);
    played_timeline_.read_backing(backing_track_, position, samples);
  }
  std::ranges::transform(samples, mix, samples.begin(), std::plus());
  if (!previous_period_.end_position) fade_in(samples);
  const std::span<const float> stretched = stretcher_.stretch_frame(samples, length_change);
  ring_.append_samples(stretched);
  newest_period_.end_position = position + kFrameSamples;

  report.stretch_samples = static_cast<int>(stretched.size()) - kFrameSamples;
  if (side_track_ != nullptr) append_side_frame(timing, position, report.stretch_samples);
  report.samples = mix;
  observer_.on_frame_played(report);
}

void MixPlayer::append_side_frame(const Timing& timing, int64_t position, int length_change) {
  audio::PcmFrame samples{};
  if (!timing.is_singer) played_timeline_.read_backing(*side_track_, position, samples);
  if (!previous_period_.end_position) fade_in(samples);
  side_ring_.append_samples(side_stretcher_.splice_frame(samples, length_change));
}

void MixPlayer::apply_voice_gain(audio::PcmFrame& mix) {
  const float start_gain = std::exchange(voice_gain_, target_voice_gain_);
  if (start_gain == 1 && voice_gain_ == 1) return;
  for (int i = 0; i < kFrameSamples; ++i)
    mix[i] *= std::lerp(start_gain, voice_gain_, static_cast<float>(i) / kFrameSamples);
}

// libopus settles on noise at the signal's quietest recent level, which for a held note is loud.
void MixPlayer::fade_long_concealment(bool is_concealed, audio::PcmFrame& mix) {
  constexpr int kMaxConcealedFrames = 15;
  const bool was_silent = consecutive_concealed_count_ > kMaxConcealedFrames;
  if (was_silent && is_concealed) return mix.fill(0);
  consecutive_concealed_count_ = is_concealed ? consecutive_concealed_count_ + 1 : 0;
  if (was_silent) fade_in(mix);
  if (consecutive_concealed_count_ <= kMaxConcealedFrames) return;
  for (int i = 0; i < kFrameSamples; ++i) {
    mix[i] *= audio::get_fade_gain(1 - static_cast<double>(i) / kFrameSamples);
  }
}

SongPosition MixPlayer::get_song_position() const {
  const BufferedPeriod& period =
      read_index_ < previous_period_.ring_end_index ? previous_period_ : newest_period_;
  if (!period.end_position) return {};
  return played_timeline_.get_song_position(*period.end_position -
                                            (period.ring_end_index - read_index_));
}

}  // namespace cuckoo::client
