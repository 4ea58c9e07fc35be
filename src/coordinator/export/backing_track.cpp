#include "coordinator/export/backing_track.h"

#include <fmt/format.h>

#include <cmath>

#include "audio/file/audio_file.h"
#include "base/frame.h"
#include "coordinator/export/flac_writer.h"
#include "platform/files.h"
#include "protocol/crypto.h"

namespace cuckoo::exporting {
namespace {
/// A page holds the whole track in memory, at 23 MB a minute.
constexpr int64_t kMaxTrackMinutes = 15;

std::string format_sha256(const std::string& bytes) {
  return fmt::format("{:02x}", fmt::join(protocol::compute_sha256(as_byte_span(bytes)), ""));
}

/// Returns up to one second of interleaved stereo, or nothing at the end.
Result<std::vector<float>> read_stereo_block(audio::AudioReader& mix_reader,
                                             audio::AudioReader& side_reader) {
  std::vector<float> mix(kSampleRate);
  std::vector<float> side(kSampleRate);
  const Result<size_t> count = mix_reader.read_samples(mix);
  if (!count) return count.error();
  const Result<size_t> side_count = side_reader.read_samples(side);
  if (!side_count) return side_count.error();
  std::vector<float> block;
  for (size_t index = 0; index < *count; ++index)
    block.insert(block.end(), {mix[index] + side[index], mix[index] - side[index]});
  return block;
}

/// Sets the FLAC bytes, the length and the warning. `peak` gets the largest magnitude before
/// `gain`.
Result<BackingTrack> encode_track(const std::string& path, float gain, float& peak) {
  const auto mix_reader = audio::open_audio_file(path, "in the body", audio::Signal::kMid);
  if (!mix_reader) return mix_reader.error();
  const auto side_reader = audio::open_audio_file(path, "in the body", audio::Signal::kSide);
  if (!side_reader) return side_reader.error();
  const auto file = OutputFile::create_unnamed();
  if (!file) return file.error();
  FlacWriter writer(*file, /*channel_count=*/2);
  BackingTrack track;
  while (true) {
    Result<std::vector<float>> block = read_stereo_block(**mix_reader, **side_reader);
    if (!block) return block.error();
    if (block->empty()) break;
    track.sample_count += std::ssize(*block) / 2;
    if (track.sample_count > kMaxTrackMinutes * 60 * kSampleRate) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("the track is longer than {} minutes", kMaxTrackMinutes)};
    }
    for (float& sample : *block) {
      peak = std::max(peak, std::abs(sample));
      sample *= gain;
    }
    if (const Status status = writer.write_samples(*block); !status) return status.error();
  }
  if (track.sample_count == 0) return Error{ErrorCode::kInvalidArgument, "the track is empty"};
  if (const Status status = writer.finish_file(); !status) return status.error();
  Result<std::string> bytes = (*file)->read_range(0, (*file)->get_size());
  if (!bytes) return bytes.error();
  track.flac_bytes = std::move(*bytes);
  track.timing_warning = (*mix_reader)->get_timing_warning();
  return track;
}

}  // namespace

Result<BackingTrack> convert_backing_track(const std::string& path) {
  // Less than that above full scale is rounding.
  constexpr float kMaxUnscaledPeak = 1.0001F;
  float peak = 0;
  Result<BackingTrack> encoded = encode_track(path, 1, peak);
  // A lossy codec, resampling and a downmix all raise the peaks of loud music.
  if (encoded && peak > kMaxUnscaledPeak) encoded = encode_track(path, 1 / peak, peak);
  if (!encoded) return encoded;
  BackingTrack track = std::move(*encoded);
  track.sha256 = format_sha256(track.flac_bytes);
  Result<std::string> source = platform::read_file(path, std::numeric_limits<uint32_t>::max());
  if (!source) return source.error();
  track.source_bytes = std::move(*source);
  track.source_sha256 = format_sha256(track.source_bytes);
  return track;
}

}  // namespace cuckoo::exporting
