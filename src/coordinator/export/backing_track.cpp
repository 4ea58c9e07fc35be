#include "coordinator/export/backing_track.h"

#include <fmt/format.h>

#include "audio/file/audio_file.h"
#include "base/frame.h"
#include "coordinator/export/flac_writer.h"
#include "protocol/crypto.h"

namespace cuckoo::exporting {
namespace {
/// A page holds the whole track in memory, at 11.5 MB a minute.
constexpr int64_t kMaxTrackMinutes = 15;
}  // namespace

Result<BackingTrack> convert_backing_track(const std::string& path) {
  const auto reader = audio::open_audio_file(path, "in the body");
  if (!reader) return reader.error();
  const auto file = OutputFile::create_unnamed();
  if (!file) return file.error();
  FlacWriter writer(*file);
  BackingTrack track;
  for (std::vector<float> block(kSampleRate); !block.empty();) {
    const Result<size_t> count = (*reader)->read_samples(block);
    if (!count) return count.error();
    block.resize(*count);
    track.sample_count += std::ssize(block);
    if (track.sample_count > kMaxTrackMinutes * 60 * kSampleRate) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("the track is longer than {} minutes", kMaxTrackMinutes)};
    }
    if (const Status status = writer.write_samples(block); !status) return status.error();
  }
  if (track.sample_count == 0) return Error{ErrorCode::kInvalidArgument, "the track is empty"};
  if (const Status status = writer.finish_file(); !status) return status.error();
  Result<std::string> bytes = (*file)->read_range(0, (*file)->get_size());
  if (!bytes) return bytes.error();
  track.flac_bytes = std::move(*bytes);
  track.sha256 = fmt::format(
      "{:02x}", fmt::join(protocol::compute_sha256(as_byte_span(track.flac_bytes)), ""));
  return track;
}

}  // namespace cuckoo::exporting
