#include "coordinator/export/voice_activity.h"

#include <algorithm>
#include <functional>
#include <optional>

#include "coordinator/export/pass_features.h"

namespace cuckoo::exporting {
namespace {

/// A frame is loud above -35 dBFS, or within 20 dB of the earlier pass's maximum within a second.
constexpr float kLoudPower = 3.2e-4F;
constexpr float kLoudPowerRatio = 0.01F;
constexpr int kReferenceFrames = 50;
/// A shorter sound is a click.
constexpr int kMinSoundFrames = 5;
/// A shorter pause belongs to the phrase, so the earlier pass is not heard in a breath.
constexpr int kMaxPauseFrames = 100;
/// Covers a phrase's soft onset and decay.
constexpr int kPhraseMarginFrames = 10;
/// Levels and pitch are judged over this many frames on each side.
constexpr int kNearbyFrames = 25;
/// The same for the length and the rhythm of a sound without a pitch.
constexpr int kPhraseFrames = 100;
/// An onset is a rise of 7 dB within this many frames.
constexpr int kOnsetFrames = 5;
static_assert(PassFeatures::kHistoryFrames + kPhraseFrames + kOnsetFrames + kMinSoundFrames +
                  kMaxPauseFrames <=
              kVoiceContextFrames);

/// Counts the frames with a property around any frame.
class FrameCounter {
 public:
  FrameCounter(int frame_count, const std::function<bool(int)>& has_property)
      : sums_(frame_count + 1) {
    for (int index = 0; index < frame_count; ++index)
      sums_[index + 1] = sums_[index] + (has_property(index) ? 1 : 0);
  }

  [[nodiscard]] int count_frames(int index, int radius) const {
    return sums_[std::min<size_t>(index + radius + 1, sums_.size() - 1)] -
           sums_[std::max(index - radius, 0)];
  }

 private:
  std::vector<int> sums_;
};

/// A backing track that leaks into the microphone is the same in both passes. So the later pass has
/// nothing that the earlier one lacks, and equals it wherever the voice leaves the spectrum free.
bool is_leaked_backing(PassFeatures& later, PassFeatures& earlier, int index) {
  // As power ratios: 6, 3 and 1.5 dB.
  constexpr float kMinVoiceRatio = 4;
  constexpr float kNewRatio = 2;
  constexpr float kEqualRatio = 1.4F;
  if (earlier.find_max_power(index, kReferenceFrames) <
      kMinVoiceRatio * later.find_max_power(index, kNearbyFrames))
    return false;
  float total_power = 0;
  float new_power = 0;
  float equal_power = 0;
  for (int frame = index - kReferenceFrames; frame <= index + kReferenceFrames; ++frame) {
    const PassFeatures::Spectrum& references = earlier.get_spectrum(frame);
    for (size_t bin = 0; const float power : later.get_spectrum(frame)) {
      const float reference = references[bin++];
      total_power += power;
      if (power > kNewRatio * reference) new_power += power;
      if (power < kEqualRatio * reference && reference < kEqualRatio * power) equal_power += power;
    }
  }
  return equal_power > 0.3F * total_power && new_power < equal_power / 2;
}

/// Returns for each frame whether `later` has a sound that the singer meant.
std::vector<bool> find_sound_frames(PassFeatures& later, PassFeatures& earlier, int count) {
  constexpr int kMinPitchedFrames = 15;
  constexpr int kMinWhisperFrames = 75;
  constexpr int kMinSyllableCount = 3;
  constexpr int kMinBeatCount = 6;
  const auto is_loud = [&](const PassFeatures& pass, int index) {
    return pass.get_power(index) >
           std::min(kLoudPower, kLoudPowerRatio * earlier.find_max_power(index, kReferenceFrames));
  };
  const auto is_rising = [&](int index) {
    return later.get_power(index) > 5 * later.get_power(index - kOnsetFrames) &&
           is_loud(later, index);
  };
  const FrameCounter loud(count, [&](int index) { return is_loud(later, index); });
  const FrameCounter pitched(
      count, [&](int index) { return is_loud(later, index) && later.has_pitch(index); });
  const FrameCounter sung_earlier(
      count, [&](int index) { return is_loud(earlier, index) && earlier.has_pitch(index); });
  const FrameCounter onsets(count, [&](int index) {
    return is_rising(index) && !is_rising(index - 1) && !is_rising(index - 2);
  });
  // Without a pitch, a whisper and a beatboxer go on for longer than a cough, and are less steady
  // or louder than noise.
  const auto is_performed = [&](int index) {
    const int pitched_count = pitched.count_frames(index, kNearbyFrames);
    if (pitched_count >= kMinPitchedFrames ||
        2 * pitched_count > loud.count_frames(index, kNearbyFrames) ||
        sung_earlier.count_frames(index, kReferenceFrames) < kMinPitchedFrames)
      return true;
    const int onset_count = onsets.count_frames(index, kPhraseFrames);
    return onset_count >= kMinBeatCount ||
           (loud.count_frames(index, kPhraseFrames) >= kMinWhisperFrames &&
            (onset_count >= kMinSyllableCount ||
             4 * later.find_max_power(index, kNearbyFrames) >
                 earlier.find_max_power(index, kReferenceFrames)));
  };
  std::vector<bool> are_sound(count);
  for (int index = 0; index < count; ++index)
    are_sound[index] =
        is_loud(later, index) && is_performed(index) && !is_leaked_backing(later, earlier, index);
  return are_sound;
}

}  // namespace

std::vector<bool> find_sung_frames(std::span<const std::string> later,
                                   std::span<const std::string> earlier) {
  PassFeatures later_features(later);
  PassFeatures earlier_features(earlier);
  const int count = static_cast<int>(later.size());
  const std::vector<bool> are_sound = find_sound_frames(later_features, earlier_features, count);
  std::vector<bool> are_sung(count);
  int sound_start = 0;
  std::optional<int> previous_sound_end;
  for (int index = 0; index < count; ++index) {
    if (!are_sound[index]) sound_start = index + 1;
    if (index + 1 - sound_start < kMinSoundFrames) continue;
    const bool continues_phrase =
        previous_sound_end && sound_start - *previous_sound_end <= kMaxPauseFrames;
    const int first =
        continues_phrase ? *previous_sound_end : std::max(sound_start - kPhraseMarginFrames, 0);
    previous_sound_end = index + 1;
    std::fill(are_sung.begin() + first,
              are_sung.begin() + std::min(index + 1 + kPhraseMarginFrames, count), true);
  }
  return are_sung;
}

}  // namespace cuckoo::exporting
