#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/frame.h"
#include "base/ids.h"
#include "base/result.h"
#include "coordinator/export/file_renderer.h"
#include "coordinator/export/output_file.h"
#include "protocol/api/api.pb.h"

// Renders a finished take as audio files, 48 kHz mono, in which time 0 is song position 0. Memory
// does not grow with the take's length. Everything here blocks: call it off the event loop.

namespace cuckoo::exporting {

/// A WAV file holds 4 GiB, which is 12.4 hours.
inline constexpr uint32_t kMaxTakeFrames = 12h / kFrameDuration;

/// Positions [first_frame_index, first_frame_index + frame_count) of one singer in one segment.
struct FrameRange {
  MemberId member_id = 0;
  uint32_t segment = 0;
  uint32_t first_frame_index = 0;
  uint32_t frame_count = 0;  ///< At most 2,400.
};

struct StoredPacket {
  uint32_t frame_index = 0;
  std::string payload;
};

/// The song positions that one singer recorded in one segment, which may include holes. They go
/// past the segment's end if the singer heard of the next command late.
struct Pass {
  MemberId member_id = 0;
  uint32_t segment = 0;
  uint32_t first_frame_index = 0;
  uint32_t end_frame_index = 0;

  [[nodiscard]] bool overlaps_range(uint32_t first, uint32_t end) const {
    return std::max(first, first_frame_index) < std::min(end, end_frame_index);
  }
};

/// Each singer's passes, oldest first.
std::vector<Pass> list_passes(const api::Take& take);

struct PassSelection {
  /// From list_passes().
  std::vector<Pass> stored;
  /// From choose_pass().
  std::vector<Pass> chosen;
};

struct Take {
  pb::TakeDescription description;
  /// Returns all of the take's frames in the range, in any order. Blocks, and is called from up to
  /// `thread_count` threads at once. An error fails the rendering.
  std::function<Result<std::vector<StoredPacket>>(const FrameRange&)> read_frames;
  /// With 1, rendering starts no thread.
  unsigned thread_count = 1;
  PassSelection passes;
  /// Called before each block, from the same threads. An error fails the rendering.
  std::function<Status()> check_cancelled = [] { return Status(); };
};

/// Renders the pass `choice`, "SEGMENT" or "SEGMENT:START_S-END_S", wherever it has frames, in
/// place of the last pass in which the singer sang. A later choice takes precedence.
Status choose_pass(PassSelection& passes, MemberId member_id, std::string_view choice);

enum class AudioFormat { kWav, kFlac, kOggOpus };

/// Accepts "wav", "flac" and "opus", which are also the file extensions.
Result<AudioFormat> parse_audio_format(std::string_view extension);
std::string_view get_extension(AudioFormat format);
std::string_view get_content_type(AudioFormat format);

struct SingerAdjustment {
  double gain_db = 0;    ///< -120 to 24.
  double offset_ms = 0;  ///< -1000 to 1000. Positive delays the singer.
};

/// Applies to the mix only. Stems are never adjusted.
struct MixOptions {
  std::map<MemberId, SingerAdjustment> adjustments;
  /// Any file that audio::open_audio_file reads, or empty. It is cut at the end of the take.
  std::filesystem::path backing_path;
  double backing_gain_db = 0;
  double backing_offset_ms = 0;  ///< -1000 to 1000. Positive delays the backing file.
  /// Replaces `backing_path` in errors, unless it is empty.
  std::string backing_name;
  /// Receives what had to be guessed about the backing file's timing, on the rendering thread.
  std::function<void(const std::string&)> report_timing_warning;
};

/// These render the stem of `member_id`, or the mix if it is empty. They fail with kNotFound for an
/// unknown member and kInvalidArgument for bad `options`.
/// The first renders no block yet, and takes no backing file, which can be read only in order.
Result<std::shared_ptr<FileRenderer>> open_wav_renderer(Take take,
                                                        std::optional<MemberId> member_id,
                                                        const MixOptions& options = {});
/// Returns an unnamed temporary file.
Result<std::shared_ptr<OutputFile>> render_whole_file(Take take, std::optional<MemberId> member_id,
                                                      AudioFormat format,
                                                      const MixOptions& options = {});

/// The length of every rendered file: the furthest song position that the room or a singer reached.
/// The room's position ends with the song, so only stored frames make a file longer than that.
uint32_t get_frame_count(const pb::TakeDescription& description, std::span<const Pass> passes);

/// For each singer, the largest sample magnitude (0 to 1, four decimals) in each of `bucket_count`
/// (1 to 10,000) equal parts of the take.
Result<std::map<MemberId, std::vector<float>>> compute_peaks(const Take& take, size_t bucket_count);

/// Each singer's file name without its extension: the member's name where that is safe on Linux,
/// macOS and Windows, and otherwise a sanitized name. They differ from each other and from "mix",
/// ignoring case. They are valid UTF-8, without quotes or control characters.
std::map<MemberId, std::string> assign_stem_names(const pb::TakeDescription& description);
/// Returns such a name. `name` is valid UTF-8, as protobuf guarantees for a parsed string field.
std::string sanitize_name(std::string_view name);

struct ExportOptions {
  AudioFormat stem_format = AudioFormat::kWav;
  AudioFormat mix_format = AudioFormat::kWav;
  MixOptions mix;
  /// Whether existing files are replaced. Otherwise the export fails before it writes anything.
  bool overwrites = false;
  /// Optional. Receives the finished fraction, 0 to 1, on the calling thread.
  std::function<void(double)> report_progress;
};

/// Fails if writing to `path` would destroy a regular file's content, unless `overwrites`.
Status check_output_file(const std::filesystem::path& path, bool overwrites);

/// Writes every stem and the mix into `output_directory`, which is created if needed, and returns
/// their paths. Files get their names only once all are complete and synced.
Result<std::vector<std::filesystem::path>> export_take(
    const Take& take, const std::filesystem::path& output_directory, const ExportOptions& options);

}  // namespace cuckoo::exporting
