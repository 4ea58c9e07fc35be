#include "harness/load/marked_performer.h"

#include "audio/interpolator.h"

namespace cuckoo::load {

MarkedPerformer::MarkedPerformer(uint64_t voice_seed, bool is_singer, double activity,
                                 SpeakerHandler handler)
    : voice_seed_(voice_seed),
      is_singer_(is_singer),
      activity_(is_singer ? activity : 1),
      speaker_handler_(std::move(handler)) {}

void MarkedPerformer::sing_block(std::span<const client::SongPosition> positions,
                                 std::span<float> microphone) {
  using audio::Interpolator;
  if (!voice_ || !is_singer_) return;
  const Interpolator& interpolator = Interpolator::get_instance();
  constexpr int64_t kWindowPositions = 128;
  std::array<float, kWindowPositions + Interpolator::kTapCount> window{};
  int64_t window_start = -kWindowPositions;
  for (size_t index = 0; index < positions.size(); ++index) {
    if (!positions[index].is_valid()) continue;
    const auto position = static_cast<int64_t>(positions[index].samples);
    if (position < window_start || position >= window_start + kWindowPositions) {
      window_start = position;
      voice_->render_samples(position - Interpolator::kRadius, window);
    }
    microphone[index] =
        interpolator.interpolate_sample(&window[position - window_start + Interpolator::kRadius],
                                        positions[index].samples - static_cast<double>(position));
  }
}

void MarkedPerformer::read_backing(int64_t position, std::span<float> samples) {
  if (voice_ && !is_singer_) voice_->render_samples(position, samples);
}

}  // namespace cuckoo::load
