#include "coordinator/renditions/automatic_mix.h"

#include <numeric>

#include "coordinator/export/mix_settings.h"

namespace cuckoo::renditions {
namespace {

/// Before the sum is normalized.
constexpr double kVoiceLufs = -20;
constexpr double kBackingLufs = -24;
constexpr float kMaxAutomaticPan = 0.3F;
/// What is kept before the first note of a clip.
constexpr uint32_t kVoiceLeadMs = 500;
constexpr uint32_t kBackingLeadMs = 1000;
/// Where the trim cuts the backing, and elsewhere.
constexpr uint32_t kBackingFadeInMs = 500;
constexpr uint32_t kBackingFadeOutMs = 1000;
constexpr uint32_t kShortFadeMs = 10;

/// To a tenth of a decibel, as a page would show it.
float round_gain(double gain_db) {
  return static_cast<float>(std::clamp<double>(std::round(gain_db * 10) / 10,
                                               exporting::kSilentGainDb, exporting::kMaxMixGainDb));
}

/// Returns the loudness at which the room heard a typical voice: the mean of those without a live
/// gain, or else of all.
double find_reference_lufs(const pb::TakeDescription& description, const TakeScan& scan) {
  std::vector<double> all_levels;
  std::vector<double> unchanged_levels;
  for (const pb::Participant& participant : description.participants()) {
    const double power = scan.stems.at(participant.member_id()).voice_power;
    if (power == 0) continue;
    all_levels.push_back(to_lufs(power) + participant.gain_db());
    if (participant.gain_db() == 0) unchanged_levels.push_back(to_lufs(power));
  }
  const std::vector<double>& levels = unchanged_levels.empty() ? all_levels : unchanged_levels;
  return std::accumulate(levels.begin(), levels.end(), 0.0) /
         static_cast<double>(std::max<size_t>(levels.size(), 1));
}

void add_singers(const pb::TakeDescription& description, const TakeScan& scan, api::Mix& mix) {
  const double reference_lufs = find_reference_lufs(description, scan);
  const auto voice_count = static_cast<float>(std::ranges::count_if(
      scan.stems, [](const auto& entry) { return entry.second.voice_power > 0; }));
  float voice_index = 0;
  for (const pb::Participant& participant : description.participants()) {
    api::SingerMix& singer = *mix.add_singers();
    singer.set_member_id(participant.member_id());
    singer.set_offset_ms(0);
    singer.set_pan(0);
    const double live_gain_db = participant.gain_db();
    singer.set_gain_db(round_gain(live_gain_db));
    const double power = scan.stems.at(participant.member_id()).voice_power;
    if (power == 0) continue;
    // The part of a live gain that brought the voice toward the others is not applied twice.
    const double emphasis_db = std::clamp(to_lufs(power) + live_gain_db - reference_lufs,
                                          std::min(live_gain_db, 0.0), std::max(live_gain_db, 0.0));
    singer.set_gain_db(round_gain(kVoiceLufs - to_lufs(power) + emphasis_db));
    if (voice_count > 1) {
      const float pan = kMaxAutomaticPan * (2 * voice_index++ / (voice_count - 1) - 1);
      singer.set_pan(std::round(pan * 100) / 100);
    }
  }
}

/// Returns the position from which the take has frames without a gap up to `frame_index`.
uint32_t find_recording_start(std::span<const exporting::Pass> passes, uint32_t frame_index) {
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (const exporting::Pass& pass : passes) {
      if (pass.first_frame_index >= frame_index || pass.end_frame_index < frame_index) continue;
      frame_index = pass.first_frame_index;
      has_moved = true;
    }
  }
  return frame_index;
}

uint32_t find_trim_start_ms(const exporting::Take& take, const TakeScan& scan, bool has_backing) {
  const std::vector<exporting::Pass>& passes = take.passes.stored;
  if (!scan.first_note_index) {
    if (has_backing || passes.empty()) return 0;
    return std::ranges::min(passes, {}, &exporting::Pass::first_frame_index).first_frame_index *
           kFrameMs;
  }
  const uint32_t note_ms = *scan.first_note_index * kFrameMs;
  const uint32_t lead_ms = has_backing ? kBackingLeadMs : kVoiceLeadMs;
  // A song that was sung from its start keeps its introduction.
  if (has_backing &&
      find_recording_start(passes, *scan.first_note_index + kHopFrames) * kFrameMs < lead_ms)
    return 0;
  return note_ms - std::min(note_ms, lead_ms);
}

float compute_backing_gain_db(const pb::TrackIndex& backing, const api::Mix& mix) {
  constexpr uint32_t kHopMs = kHopFrames * kFrameMs;
  const std::vector<double> hop_powers(backing.hop_powers().begin(), backing.hop_powers().end());
  const auto measure_power = [&](size_t first_hop, size_t end_hop) {
    std::vector<size_t> blocks;
    for (size_t hop = first_hop; hop + kBlockHops <= std::min(end_hop, hop_powers.size()); ++hop)
      blocks.push_back(hop);
    const std::vector<double> powers = compute_block_powers(blocks, hop_powers);
    return compute_gated_mean(powers, compute_gate(powers));
  };
  // A quiet passage stays quiet.
  const double power =
      std::max(measure_power(0, hop_powers.size()),
               measure_power(mix.trim_start_ms() / kHopMs, mix.trim_end_ms() / kHopMs));
  return power > 0 ? round_gain(kBackingLufs - to_lufs(power)) : 0;
}

}  // namespace

api::Mix make_automatic_mix(const exporting::Take& take, const TakeScan& scan,
                            const pb::TrackIndex* backing) {
  api::Mix mix;
  add_singers(take.description, scan, mix);
  mix.set_trim_start_ms(find_trim_start_ms(take, scan, backing != nullptr));
  mix.set_trim_end_ms(exporting::get_frame_count(take.description, take.passes.stored) * kFrameMs);
  const uint32_t backing_ms =
      backing != nullptr ? backing->sample_count() / (kSampleRate / 1000) : 0;
  mix.set_fade_in_ms(mix.trim_start_ms() > 0 && mix.trim_start_ms() < backing_ms ? kBackingFadeInMs
                                                                                 : kShortFadeMs);
  mix.set_fade_out_ms(mix.trim_end_ms() < backing_ms ? kBackingFadeOutMs : kShortFadeMs);
  mix.set_backing_gain_db(backing != nullptr ? compute_backing_gain_db(*backing, mix) : 0);
  return mix;
}

api::Mix apply_saved_mix(api::Mix automatic, const api::Mix& saved, uint32_t frame_count) {
  api::Mix mix = automatic;
  if (saved.has_trim_start_ms())
    mix.set_fade_in_ms(saved.trim_start_ms() > 0 ? kBackingFadeInMs : kShortFadeMs);
  if (saved.has_trim_end_ms() && saved.trim_end_ms() < mix.trim_end_ms())
    mix.set_fade_out_ms(kBackingFadeOutMs);
  mix.MergeFrom(saved);
  mix.mutable_singers()->Swap(automatic.mutable_singers());
  for (api::SingerMix& singer : *mix.mutable_singers()) {
    const auto edit =
        std::ranges::find(saved.singers(), singer.member_id(), &api::SingerMix::member_id);
    if (edit != saved.singers().end()) singer.MergeFrom(*edit);
  }
  // An erasure can have shortened the take, and a saved end can precede the automatic start.
  mix.set_trim_end_ms(std::clamp(mix.trim_end_ms(), kFrameMs, frame_count * kFrameMs));
  if (mix.trim_start_ms() + kFrameMs > mix.trim_end_ms()) mix.set_trim_start_ms(0);
  return mix;
}

}  // namespace cuckoo::renditions
