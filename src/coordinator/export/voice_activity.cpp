#include "coordinator/export/voice_activity.h"

#include <algorithm>
#include <optional>

#include "audio/signal.h"
#include "coordinator/export/packet_decoder.h"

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
static_assert(kReferenceFrames + kMinSoundFrames + kMaxPauseFrames <= kVoiceContextFrames);

/// Returns each frame's mean square.
std::vector<float> measure_powers(std::span<const std::string> packets) {
  const std::vector<float> samples = decode_packets(packets);
  std::vector<float> powers(packets.size());
  for (size_t index = 0; index < packets.size(); ++index) {
    const auto frame = std::span(samples).subspan(index * kFrameSamples, kFrameSamples);
    if (!packets[index].empty())
      powers[index] = audio::compute_dot_product(frame, frame) / kFrameSamples;
  }
  return powers;
}

}  // namespace

std::vector<bool> find_sung_frames(std::span<const std::string> later,
                                   std::span<const std::string> earlier) {
  const std::vector<float> later_powers = measure_powers(later);
  const std::vector<float> earlier_powers = measure_powers(earlier);
  const int count = static_cast<int>(later.size());
  std::vector<bool> are_sung(count);
  int sound_start = 0;
  std::optional<int> previous_sound_end;
  for (int index = 0; index < count; ++index) {
    const float reference =
        *std::max_element(earlier_powers.begin() + std::max(index - kReferenceFrames, 0),
                          earlier_powers.begin() + std::min(index + kReferenceFrames, count));
    if (later_powers[index] <= std::min(kLoudPower, kLoudPowerRatio * reference))
      sound_start = index + 1;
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
