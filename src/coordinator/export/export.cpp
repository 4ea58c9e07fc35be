#include "coordinator/export/export.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "coordinator/export/file_encoder.h"
#include "coordinator/export/parallel.h"
#include "coordinator/export/true_peak.h"
#include "platform/files.h"

namespace cuckoo::exporting {
namespace {

// Indexed by AudioFormat.
constexpr std::array<std::string_view, 3> kExtensions = {"wav", "flac", "opus"};
constexpr std::array<std::string_view, 3> kContentTypes = {"audio/wav", "audio/flac",
                                                           "audio/ogg; codecs=opus"};

Status compute_stem_peaks(const Take& take, MemberId member_id, std::span<float> peaks) {
  auto renderer = BlockRenderer::create(take, member_id, {});
  if (!renderer) return renderer.error();
  size_t bucket = 0;
  uint64_t position = 0;
  for (uint32_t block = 0; block < renderer->get_block_count(); ++block) {
    if (Status status = renderer->load_blocks(block, block + 1); !status) return status;
    const std::vector<float> samples = renderer->render_block(member_id, block);
    for (std::span remaining(samples); !remaining.empty();) {
      const uint64_t bucket_end = (bucket + 1) * renderer->get_sample_count() / peaks.size();
      const size_t count = std::min<uint64_t>(remaining.size(), bucket_end - position);
      const float peak = std::round(find_peak(remaining.first(count)) * 10'000) / 10'000;
      peaks[bucket] = std::clamp(peak, peaks[bucket], 1.0F);
      remaining = remaining.subspan(count);
      position += count;
      bucket += position == bucket_end;
    }
  }
  return {};
}

Status run_encoders(BlockRenderer& renderer, std::span<const std::unique_ptr<FileEncoder>> encoders,
                    const ExportOptions& options) {
  // Four blocks per singer keep 16 cores busy on a quartet, in 6 MB per singer.
  constexpr uint32_t kBatchBlocks = 4;
  const uint32_t block_count = renderer.get_block_count();
  for (uint32_t first_block = 0; first_block < block_count; first_block += kBatchBlocks) {
    const uint32_t end_block = std::min(first_block + kBatchBlocks, block_count);
    const auto write_batch = [&](size_t encoder_index) {
      Status status;
      for (uint32_t block = first_block; block < end_block && status; ++block) {
        status = encoders[encoder_index]->write_block(block);
      }
      return status;
    };
    Status status = renderer.load_blocks(first_block, end_block);
    if (status) {
      status = run_in_parallel(encoders.size(), renderer.get_take().thread_count, write_batch);
    }
    if (!status) return status;
    if (options.report_progress) options.report_progress(1.0 * end_block / block_count);
  }
  return {};
}

}  // namespace

Status check_output_file(const std::filesystem::path& path, bool overwrites) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path, error);
  if (overwrites || error || size == 0) return {};
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{} exists; pass --overwrite to replace it", path.native())};
}

Result<AudioFormat> parse_audio_format(std::string_view extension) {
  const auto* match = std::ranges::find(kExtensions, extension);
  if (match == kExtensions.end()) {
    return Error{ErrorCode::kInvalidArgument, "the audio format must be wav, flac or opus"};
  }
  return static_cast<AudioFormat>(match - kExtensions.begin());
}

std::string_view get_extension(AudioFormat format) {
  return kExtensions.at(static_cast<size_t>(format));
}

std::string_view get_content_type(AudioFormat format) {
  return kContentTypes.at(static_cast<size_t>(format));
}

Result<std::map<MemberId, std::vector<float>>> compute_peaks(const Take& take,
                                                             size_t bucket_count) {
  if (bucket_count < 1 || bucket_count > 10'000) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("bucket_count is {}; expected 1 to 10000", bucket_count)};
  }
  const auto& participants = take.description.participants();
  std::map<MemberId, std::vector<float>> peaks;
  for (const auto& participant : participants) peaks[participant.member_id()].resize(bucket_count);
  Status status = run_in_parallel(peaks.size(), take.thread_count, [&](size_t index) {
    auto& [member_id, stem_peaks] = *std::next(peaks.begin(), index);
    return compute_stem_peaks(take, member_id, stem_peaks);
  });
  if (!status) return status.error();
  return peaks;
}

Result<std::vector<std::filesystem::path>> export_take(
    const Take& take, const std::filesystem::path& output_directory, const ExportOptions& options) {
  auto renderer = BlockRenderer::create(take, std::nullopt, options.mix);
  if (!renderer) return renderer.error();
  Status sync_status;
  const Status creation_status = platform::create_directories(
      output_directory,
      [&](const auto& parent) { return sync_status = platform::sync_path(parent); });
  if (!sync_status) return sync_status.error();
  if (!creation_status)
    return Error{ErrorCode::kInvalidArgument,
                 "output directory: " + creation_status.error().message};

  const auto stem_names = assign_stem_names(take.description);
  std::map<std::optional<MemberId>, std::string> names(stem_names.begin(), stem_names.end());
  names[std::nullopt] = "mix";
  std::vector<std::filesystem::path> paths;
  std::vector<std::shared_ptr<OutputFile>> files;
  std::vector<std::unique_ptr<FileEncoder>> encoders;
  for (const auto& [member_id, name] : names) {
    const AudioFormat format = member_id ? options.stem_format : options.mix_format;
    paths.push_back(output_directory / fmt::format("{}.{}", name, get_extension(format)));
    if (Status status = check_output_file(paths.back(), options.overwrites); !status)
      return status.error();
    const auto file = OutputFile::create_in(output_directory);
    if (!file) return file.error();
    files.push_back(*file);
    encoders.push_back(create_file_encoder(format, {*renderer, member_id, *file}));
  }
  Status status = run_encoders(*renderer, encoders, options);
  // Some file systems report a failed write only here.
  for (const auto& file : files) {
    if (status) status = file->sync_content();
  }
  for (size_t index = 0; index < files.size() && status; ++index) {
    // The file may have appeared meanwhile, or be an earlier stem on a case-folding file system.
    status = check_output_file(paths[index], options.overwrites);
    if (status) status = files[index]->publish_as(paths[index]);
  }
  if (!status) return status.error();
  return paths;
}

}  // namespace cuckoo::exporting
