#include "coordinator/export/block_renderer.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "audio/opus_codec.h"
#include "coordinator/export/lookahead_limiter.h"
#include "coordinator/export/mix_settings.h"
#include "coordinator/export/parallel.h"
#include "coordinator/export/stem_packets.h"

namespace cuckoo::exporting {
namespace {

// CELT predicts band energies from the previous frame with weight 1/2, so a new decoder's error
// halves with each frame.
constexpr uint32_t kPreRollFrames = 20;
// Keeps the sum finite at the largest gain, and the limiter's gain a normal float.
constexpr float kMaxBackingSample = 1e30F;
static_assert(kReleaseSamples + kMaxOffsetMs * kSampleRate / 1000 <= kBlockSamples,
              "a mix block reads only the adjacent stem blocks");

Status validate_range(std::string_view name, double value, int minimum, int maximum) {
  if (value >= minimum && value <= maximum) return {};
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{} is {}; expected {} to {}", name, value, minimum, maximum)};
}

Result<float> convert_gain(std::string_view name, double gain_db) {
  if (Status status = validate_range(name, gain_db, -120, 24); !status) return status.error();
  return static_cast<float>(std::pow(10, gain_db / 20));
}

Result<int64_t> convert_offset(std::string_view name, double offset_ms) {
  if (Status status = validate_range(name, offset_ms, -kMaxOffsetMs, kMaxOffsetMs); !status)
    return status.error();
  return std::llround(offset_ms * kSampleRate / 1000);
}

Error make_unknown_member_error(ErrorCode code, MemberId member_id) {
  return {code, fmt::format("the take has no singer with member id {}", member_id)};
}

}  // namespace

BlockRenderer::BlockRenderer(Take take)
    : take_(std::move(take)),
      frame_count_(get_frame_count(take_.description, take_.passes.stored)) {}

Result<BlockRenderer> BlockRenderer::create(Take take, std::optional<MemberId> member_id,
                                            const MixOptions& options) {
  BlockRenderer renderer(std::move(take));
  for (const pb::Participant& participant : renderer.take_.description.participants()) {
    if (!member_id || member_id == participant.member_id()) {
      renderer.stems_.try_emplace(participant.member_id());
    }
  }
  if (member_id) {
    if (renderer.stems_.empty()) return make_unknown_member_error(ErrorCode::kNotFound, *member_id);
    return renderer;
  }

  renderer.renders_mix_ = true;
  for (const auto& [id, adjustment] : options.adjustments) {
    const auto stem = renderer.stems_.find(id);
    if (stem == renderer.stems_.end()) {
      return make_unknown_member_error(ErrorCode::kInvalidArgument, id);
    }
    const auto gain = convert_gain("gain_db", adjustment.gain_db);
    if (!gain) return gain.error();
    const auto offset_samples = convert_offset("offset_ms", adjustment.offset_ms);
    if (!offset_samples) return offset_samples.error();
    stem->second = {*gain, *offset_samples};
  }
  if (!options.backing_path.empty()) {
    const auto gain = convert_gain("backing_gain_db", options.backing_gain_db);
    if (!gain) return gain.error();
    const auto offset_samples = convert_offset("backing_offset_ms", options.backing_offset_ms);
    if (!offset_samples) return offset_samples.error();
    auto reader =
        audio::open_audio_file(options.backing_path, options.backing_name, audio::Signal::kMusic);
    if (!reader) return reader.error();
    renderer.backing_ = {*gain, *offset_samples};
    renderer.report_timing_warning_ = options.report_timing_warning;
    renderer.backing_reader_ = std::move(*reader);
  }
  return renderer;
}

Status BlockRenderer::load_blocks(uint32_t first_block, uint32_t end_block) {
  if (Status status = take_.check_cancelled(); !status) return status;
  if (renders_mix_) {
    first_block -= first_block > 0;
    end_block += end_block < get_block_count();
  }
  struct DecodeTask {
    MemberId member_id;
    uint32_t block;
    std::vector<float> samples;
  };
  std::vector<DecodeTask> tasks;
  for (auto& [member_id, stem] : stems_) {
    std::erase_if(stem.blocks, [&](const auto& entry) {
      return entry.first < first_block || entry.first >= end_block;
    });
    for (uint32_t block = first_block; block < end_block; ++block) {
      if (!stem.blocks.contains(block)) tasks.push_back({member_id, block});
    }
  }
  Status status = run_in_parallel(tasks.size(), take_.thread_count, [&](size_t index) {
    return decode_block(tasks[index].member_id, tasks[index].block, tasks[index].samples);
  });
  if (!status) return status;
  for (DecodeTask& task : tasks)
    stems_[task.member_id].blocks[task.block] = std::move(task.samples);
  return backing_reader_ ? load_backing_blocks(first_block, end_block) : Status();
}

Status BlockRenderer::load_block(uint32_t block) {
  const uint32_t group_size = renders_mix_ ? 1 : take_.thread_count;
  const uint32_t first_block = block - block % group_size;
  return load_blocks(first_block, std::min(first_block + group_size, get_block_count()));
}

void BlockRenderer::unload_stems() {
  for (auto& [member_id, stem] : stems_) stem.blocks.clear();
}

Status BlockRenderer::decode_block(MemberId member_id, uint32_t block,
                                   std::vector<float>& samples) const {
  const uint32_t pre_roll_frames = block > 0 ? kPreRollFrames : 0;
  const auto packets = read_stem_packets(take_, member_id, block * kBlockFrames - pre_roll_frames,
                                         get_end_frame_index(block));
  if (!packets) return packets.error();
  if (std::ranges::count(*packets, kSilencePacket) == std::ssize(*packets)) return {};

  audio::Decoder decoder;
  audio::PcmFrame frame;
  samples.reserve(kBlockSamples);
  for (size_t index = 0; index < packets->size(); ++index) {
    const std::string_view packet = (*packets)[index];
    decoder.decode_frame(as_byte_span(has_audio_data(packet) ? packet : kSilencePacket), frame);
    if (index >= pre_roll_frames) samples.insert(samples.end(), frame.begin(), frame.end());
  }
  return {};
}

Status BlockRenderer::load_backing_blocks(uint32_t first_block, uint32_t end_block) {
  backing_.blocks.erase(backing_.blocks.begin(), backing_.blocks.lower_bound(first_block));
  // A file that is advanced is read past the end of the take.
  if (backing_.offset_samples < 0) ++end_block;
  for (uint32_t block = first_block; block < end_block; ++block) {
    const auto [entry, is_new] = backing_.blocks.try_emplace(block, kBlockSamples);
    if (!is_new) continue;
    if (const auto count = backing_reader_->read_samples(entry->second); !count) {
      return count.error();
    }
    for (float& sample : entry->second)
      sample = std::clamp(sample, -kMaxBackingSample, kMaxBackingSample);
  }
  if (const auto report_warning = std::exchange(report_timing_warning_, nullptr)) {
    if (const std::string warning = backing_reader_->get_timing_warning(); !warning.empty())
      report_warning(warning);
  }
  return {};
}

void BlockRenderer::Track::add_to(std::span<float> sum, int64_t first_sample) const {
  const float factor = gain;  // A local cannot alias `sum`.
  for (const auto& [block, samples] : blocks) {
    const int64_t start = block * kBlockSamples + offset_samples - first_sample;
    const int64_t end = std::min(std::ssize(sum), start + std::ssize(samples));
    for (int64_t index = std::max<int64_t>(start, 0); index < end; ++index) {
      sum[index] += factor * samples[index - start];
    }
  }
}

std::vector<float> BlockRenderer::render_block(std::optional<MemberId> member_id,
                                               uint32_t block) const {
  const size_t sample_count = (get_end_frame_index(block) - block * kBlockFrames) * kFrameSamples;
  if (member_id) {
    std::vector<float> samples = stems_.at(*member_id).blocks.at(block);
    samples.resize(sample_count);
    return samples;
  }
  std::vector<float> sum(kReleaseSamples + sample_count + kAttackSamples);
  const int64_t first_sample = block * kBlockSamples - kReleaseSamples;
  for (const auto& [id, stem] : stems_) stem.add_to(sum, first_sample);
  backing_.add_to(sum, first_sample);
  // The cuts at the file's ends can overshoot too.
  if (block == 0) std::fill_n(sum.begin(), kReleaseSamples, 0.0F);
  if (block + 1 == get_block_count()) std::fill_n(sum.rbegin(), kAttackSamples, 0.0F);
  limit_peaks(sum);
  return {sum.begin() + kReleaseSamples, sum.end() - kAttackSamples};
}

}  // namespace cuckoo::exporting
