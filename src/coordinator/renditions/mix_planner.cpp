#include "coordinator/renditions/mix_planner.h"

#include "coordinator/export/mix_settings.h"
#include "coordinator/export/parallel.h"
#include "coordinator/export/stem_packets.h"
#include "coordinator/renditions/automatic_mix.h"

namespace cuckoo::renditions {
namespace {

constexpr int64_t kSamplesPerMs = kSampleRate / 1000;
/// The limiter lowers loud blocks more than quiet ones, which moves the gate. So the blocks are
/// corrected in this many classes by their power.
constexpr size_t kPowerClassCount = 4;
/// For each class.
constexpr size_t kExcerptCount = 4;
/// No first audio waits for these.
constexpr size_t kMiddleExcerptCount = 16;
/// After a larger correction the limiter and the gates act differently, so it is measured again.
constexpr double kMaxFinalCorrectionDb = 0.7;
constexpr int kMaxCorrectionCount = 4;

float convert_gain(float gain_db) {
  return gain_db > exporting::kSilentGainDb ? to_gain(gain_db) : 0;
}

/// Returns the rise or fall from the automatic gains that all audible voices and the backing share.
float find_common_edit_db(const api::RenditionDescription& description, const TakeScan& scan) {
  const api::Mix& mix = description.mix();
  const api::Mix& automatic = description.automatic_mix();
  std::vector<float> edits_db;
  if (description.has_backing() && convert_gain(mix.backing_gain_db()) > 0)
    edits_db.push_back(mix.backing_gain_db() - automatic.backing_gain_db());
  for (int index = 0; index < mix.singers_size(); ++index) {
    const api::SingerMix& singer = mix.singers(index);
    if (convert_gain(singer.gain_db()) > 0 && scan.stems.at(singer.member_id()).voice_power > 0)
      edits_db.push_back(singer.gain_db() - automatic.singers(index).gain_db());
  }
  if (edits_db.empty()) return 0;
  return std::clamp(0.0F, std::ranges::min(edits_db), std::ranges::max(edits_db));
}

MixPlan make_plan(const api::RenditionDescription& description, const TakeScan& scan) {
  const api::Mix& mix = description.mix();
  // Left in, it would move the noise, and could put the sum under the loudness gate.
  const float common_edit_db = find_common_edit_db(description, scan);
  const float scale = to_gain(-common_edit_db);
  MixPlan plan{
      .start_samples = mix.trim_start_ms() * kSamplesPerMs,
      .sample_count = description.duration_ms() * kSamplesPerMs,
      .fade_in_samples = mix.fade_in_ms() * kSamplesPerMs,
      .fade_out_samples = mix.fade_out_ms() * kSamplesPerMs,
      .backing_gain = description.has_backing() ? scale * convert_gain(mix.backing_gain_db()) : 0};
  for (int index = 0; index < mix.singers_size(); ++index) {
    const api::SingerMix& singer = mix.singers(index);
    if (convert_gain(singer.gain_db()) == 0) continue;
    const StemScan& stem = scan.stems.at(singer.member_id());
    const float edit_db = singer.gain_db() - description.automatic_mix().singers(index).gain_db() -
                          (stem.voice_power > 0 ? common_edit_db : 0);
    plan.voices.push_back({singer.member_id(), scale * to_gain(singer.gain_db()), to_gain(edit_db),
                           singer.pan(), singer.offset_ms() * kSamplesPerMs, stem.thresholds});
  }
  return plan;
}

/// A block of the rendition, with the power that the scan predicts.
struct EstimatedBlock {
  int64_t first_sample = 0;
  double power = 0;
};

/// Returns the blocks above the absolute gate. It assumes that the sources are uncorrelated, and
/// leaves out the limiter, and unless `includes_rests`, whatever is not a phrase.
std::vector<EstimatedBlock> estimate_blocks(const MixPlan& plan, const TakeScan& scan,
                                            const std::optional<Track>& backing,
                                            bool includes_rests) {
  const auto get_first_sample = [&](size_t index) {
    return int64_t{scan.hops[index]} * kHopSamples - plan.start_samples;
  };
  std::vector<double> hop_powers(scan.hops.size());
  for (const VoicePlan& voice : plan.voices) {
    const std::vector<double>& powers = scan.stems.at(voice.member_id).powers;
    const int64_t shift = divide_down(voice.offset_samples + kHopSamples / 2, kHopSamples);
    const double phrase_scale = std::pow(voice.gain * plan.master_gain, 2);
    const double rest_scale = includes_rests ? std::pow(plan.get_rest_gain(voice), 2) : 0;
    for (int64_t index = 0; index < std::ssize(powers); ++index) {
      if (index + shift < 0 || index + shift >= std::ssize(powers)) continue;
      const bool is_phrase = powers[index] > voice.thresholds.pitched_power;
      hop_powers[index + shift] += (is_phrase ? phrase_scale : rest_scale) * powers[index];
    }
  }
  for (size_t index = 0; index < hop_powers.size(); ++index) {
    const auto hop = static_cast<int>(scan.hops[index]);
    if (backing && hop < backing->index.hop_powers_size())
      hop_powers[index] +=
          std::pow(plan.backing_gain * plan.master_gain, 2) * backing->index.hop_powers(hop);
    hop_powers[index] *= std::pow(plan.get_fade_gain(get_first_sample(index) + kHopSamples / 2), 2);
  }
  std::vector<size_t> indexes = scan.list_blocks();
  const int64_t last_first_sample =
      std::max<int64_t>(plan.sample_count - kBlockHops * kHopSamples, 0);
  std::erase_if(indexes, [&](size_t index) {
    return get_first_sample(index) <= -kHopSamples || get_first_sample(index) > last_first_sample;
  });
  const std::vector<double> powers = compute_block_powers(indexes, hop_powers);
  const double gate = to_power(kAbsoluteGateLufs);
  std::vector<EstimatedBlock> blocks;
  for (size_t index = 0; index < indexes.size(); ++index) {
    if (powers[index] > gate) blocks.push_back({get_first_sample(indexes[index]), powers[index]});
  }
  return blocks;
}

double sum_powers(std::span<const EstimatedBlock> blocks) {
  double sum = 0;
  for (const EstimatedBlock& block : blocks) sum += block.power;
  return sum;
}

/// Each class has about the same share of the total power, and is in the order of time.
using PowerClasses = std::vector<std::vector<EstimatedBlock>>;

PowerClasses classify_blocks(std::vector<EstimatedBlock> blocks) {
  std::ranges::stable_sort(blocks, {}, &EstimatedBlock::power);
  const double class_power = sum_powers(blocks) / kPowerClassCount;
  PowerClasses classes;
  double sum = 0;
  for (const EstimatedBlock& block : blocks) {
    if (sum >= class_power * static_cast<double>(classes.size())) classes.emplace_back();
    classes.back().push_back(block);
    sum += block.power;
  }
  for (auto& members : classes) std::ranges::sort(members, {}, &EstimatedBlock::first_sample);
  return classes;
}

/// Returns the integrated power of the blocks, each scaled by the ratio of its class.
double integrate_power(const PowerClasses& classes, std::span<const double> ratios) {
  std::vector<double> powers;
  for (size_t index = 0; index < classes.size(); ++index) {
    for (const EstimatedBlock& block : classes[index])
      powers.push_back(block.power * ratios[index]);
  }
  return compute_gated_mean(powers, compute_gate(powers));
}

/// Picks `count` blocks at equal steps of their cumulative power, so that each stands for the same
/// share.
std::vector<EstimatedBlock> select_excerpts(std::span<const EstimatedBlock> blocks, size_t count) {
  const double total_power = sum_powers(blocks);
  std::vector<EstimatedBlock> excerpts;
  double position = 0.5;
  for (const EstimatedBlock& block : blocks) {
    for (position += static_cast<double>(count) * block.power / total_power; position >= 1;
         position -= 1)
      excerpts.push_back(block);
  }
  return excerpts;
}

/// Renders `excerpt_count` excerpts of each class, and returns for each the mean ratio of their
/// powers to the estimated ones.
Result<std::vector<double>> measure_power_ratios(const MixSources& sources, const MixPlan& plan,
                                                 const PowerClasses& classes, size_t excerpt_count,
                                                 unsigned thread_count) {
  std::vector<EstimatedBlock> excerpts;
  for (const auto& members : classes)
    std::ranges::copy(select_excerpts(members, excerpt_count), std::back_inserter(excerpts));
  std::vector<double> ratios(excerpts.size());
  const auto measure_excerpt = [&](size_t index) -> Status {
    // The first frame only settles the meter's filter.
    const Result<Stereo> samples =
        mix_range(sources, plan, excerpts[index].first_sample - kFrameSamples,
                  kFrameSamples + kBlockHops * kHopSamples);
    if (!samples) return samples.error();
    LoudnessMeter meter;
    meter.add_samples(samples->interleave_channels());
    ratios[index] = meter.get_power(kBlockHops) / excerpts[index].power;
    return {};
  };
  const Status status = exporting::run_in_parallel(excerpts.size(), thread_count, measure_excerpt);
  if (!status) return status.error();
  std::vector<double> means(classes.size());
  for (size_t index = 0; index < ratios.size(); ++index)
    means[index / excerpt_count] += ratios[index] / static_cast<double>(excerpt_count);
  return means;
}

/// Sets the master gain. It stays 1 if there is neither a voice nor a backing.
Status normalize_loudness(const exporting::Take& take, const TakeScan& scan,
                          const std::optional<Track>& backing, size_t excerpt_count,
                          MixPlan& plan) {
  std::vector<double> powers;
  for (const EstimatedBlock& block : estimate_blocks(plan, scan, backing, /*includes_rests=*/false))
    powers.push_back(block.power);
  if (powers.empty()) return {};
  plan.master_gain =
      to_gain(kTargetLufs - to_lufs(compute_gated_mean(powers, compute_gate(powers))));
  // The rests are under the relative gate, but they lower it. Their gain depends on the master
  // gain.
  const PowerClasses classes =
      classify_blocks(estimate_blocks(plan, scan, backing, /*includes_rests=*/true));

  const MixSources scanned_sources{[&](MemberId member_id, uint32_t first, uint32_t end) {
                                     return scan.read_packets(take, member_id, {first, end});
                                   },
                                   backing};
  double previous_error_db = 0;
  double correction_db = 0;
  for (int count = 0; count < kMaxCorrectionCount; ++count) {
    const Result<std::vector<double>> ratios =
        measure_power_ratios(scanned_sources, plan, classes, excerpt_count, take.thread_count);
    if (!ratios) return ratios.error();
    const double power = std::max(integrate_power(classes, *ratios), to_power(kAbsoluteGateLufs));
    const double error_db = kTargetLufs - to_lufs(power);
    // The limiter takes back a part of each rise.
    const double slope =
        count == 0 ? 1 : std::clamp((previous_error_db - error_db) / correction_db, 0.4, 1.0);
    previous_error_db = error_db;
    // Sources that cancel each other are not raised without a bound.
    correction_db = std::min(error_db / slope, 6.0);
    plan.master_gain *= to_gain(correction_db);
    if (std::abs(correction_db) < kMaxFinalCorrectionDb) break;
  }
  return {};
}

uint32_t get_backing_frame_count(const std::optional<Track>& backing) {
  return backing ? backing->index.sample_count() / kFrameSamples : 0;
}

/// Plans the mix of `description` again, with the singers' automatic gains from all of its frames.
Result<ExactPlan> plan_middle(const exporting::Take& take, const api::Mix& saved_mix,
                              const std::optional<Track>& backing,
                              api::RenditionDescription description) {
  api::Mix& mix = *description.mutable_mix();
  const Result<TakeScan> scan =
      scan_whole_range(take, {mix.trim_start_ms() / kFrameMs, mix.trim_end_ms() / kFrameMs},
                       get_backing_frame_count(backing));
  if (!scan) return scan.error();
  const api::Mix measured = make_automatic_mix(take, *scan, nullptr);
  api::Mix& automatic = *description.mutable_automatic_mix();
  for (int index = 0; index < measured.singers_size(); ++index)
    automatic.mutable_singers(index)->set_gain_db(measured.singers(index).gain_db());
  mix = apply_saved_mix(automatic, saved_mix,
                        exporting::get_frame_count(take.description, take.passes.stored));
  MixPlan plan = make_plan(description, *scan);
  const Status status = normalize_loudness(take, *scan, backing, kMiddleExcerptCount, plan);
  if (!status) return status.error();
  return ExactPlan{std::move(plan), std::move(description)};
}

}  // namespace

Result<Rendition> plan_rendition(exporting::Take take, const api::Mix& saved_mix,
                                 std::optional<Track> backing) {
  for (const api::SingerMix& singer : saved_mix.singers()) {
    for (const api::PassChoice& choice : singer.passes())
      take.passes.chosen.push_back(exporting::to_pass(singer.member_id(), choice));
  }
  const uint32_t frame_count = exporting::get_frame_count(take.description, take.passes.stored);
  api::Mix whole_take;
  whole_take.set_trim_end_ms(frame_count * kFrameMs);
  const api::Mix saved_trim = apply_saved_mix(whole_take, saved_mix, frame_count);
  const Result<TakeScan> scan =
      scan_take(take, {saved_trim.trim_start_ms() / kFrameMs, saved_trim.trim_end_ms() / kFrameMs},
                get_backing_frame_count(backing));
  if (!scan) return scan.error();

  Rendition rendition;
  api::RenditionDescription& description = rendition.description;
  *description.mutable_automatic_mix() =
      make_automatic_mix(take, *scan, backing ? &backing->index : nullptr);
  *description.mutable_mix() = apply_saved_mix(description.automatic_mix(), saved_mix, frame_count);
  description.set_duration_ms(description.mix().trim_end_ms() - description.mix().trim_start_ms());
  description.set_has_backing(backing.has_value());
  rendition.plan = make_plan(description, *scan);
  const Status status = normalize_loudness(take, *scan, backing, kExcerptCount, rendition.plan);
  if (!status) return status.error();
  if (scan->is_sampled) {
    rendition.middle_plan = std::make_shared<DeferredPlan>(
        std::bind_front(plan_middle, take, saved_mix, backing, description));
  }
  rendition.has_saved_gain = saved_mix.has_backing_gain_db() ||
                             std::ranges::any_of(saved_mix.singers(), &api::SingerMix::has_gain_db);
  rendition.sources = {.backing = std::move(backing), .thread_count = take.thread_count};
  rendition.sources.read_packets = std::bind_front(exporting::read_stem_packets, std::move(take));
  return rendition;
}

}  // namespace cuckoo::renditions
