#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/frame.h"
#include "client/spool/spool.pb.h"
#include "client/spool/spool_storage.h"

// Spool format 1. One run's part of one take is a log, which consists of files named
// "<log id>-<file index>", both hexadecimal. A file is a run of records:
//
//   "CKS1" | u32 CRC-32 | u8 type | u32 body size | body
//
// Integers are little-endian. The CRC covers the log id (u64) and everything after the CRC. A
// frame's body is u32 segment, u32 frame index and the payload. A checkpoint's body is a
// pb::SpoolCheckpoint, which replaces all earlier ones. A reader skips from a damaged record to the
// next "CKS1", so damage costs only the records that it touches.
//
// A log has two copies. The volatile one has the newest checkpoints, and every frame that the disk
// has not synced. A disk that stops accepting writes holds the same records as after a kill, so
// they do not show where an unfinished capture ended. The marker and the exit record do.
//
// The empty file with index ffffffff is the marker. It exists only while its copy has every record.
// Only the volatile copy gets one.
//
// The exit record, "<log id>-exit", is on the disk and has 256 u32 slots. When the run ends, the
// slot of the log's position, modulo 256, becomes kMarkedExitSlot. None does while that position
// is 256 or more ahead of the synced one.
//
// Earlier releases also wrote the following, which are deleted with their log.
// - A marker on the disk. A symbolic link of that name is no marker.
// - Empty files whose names start with "<log id>-backlog-".

namespace cuckoo::spool {

/// Earlier releases let a file grow far past its usual size while syncs failed.
inline constexpr size_t kMaxFileBytes = 256 << 20;
inline constexpr uint32_t kMarkerFileIndex = UINT32_MAX;
inline constexpr uint32_t kExitRecordSlots = 256;
inline constexpr size_t kExitRecordBytes = kExitRecordSlots * sizeof(uint32_t);
/// Linux's FUTEX_OWNER_DIED.
inline constexpr uint32_t kMarkedExitSlot = 1 << 30;

/// Rises with each frame of a take, and with each take that a log of unknown takes excludes.
inline uint64_t get_log_position(const pb::SpoolCheckpoint& checkpoint) {
  return checkpoint.take_number() + checkpoint.captured_frame_count();
}

std::string format_exit_record_name(uint64_t log_id);
std::string format_file_name(uint64_t log_id, uint32_t file_index, bool is_volatile = false);
bool is_marker_name(std::string_view name);

void append_frame_record(uint64_t log_id, Stamp stamp, ByteSpan payload, std::string& bytes);
void append_checkpoint_record(uint64_t log_id, const pb::SpoolCheckpoint& checkpoint,
                              std::string& bytes);

struct LogFile {
  uint32_t index = 0;
  size_t byte_count = 0;
  /// The highest stamp of its frames, without a take number.
  Stamp last_stamp;
};

struct RecoveredCopy {
  /// By index, without the marker.
  std::vector<LogFile> files;
  bool has_marker = false;
  /// The newest file does not end with an intact record.
  bool has_damaged_tail = false;
};

struct RecoveredLog {
  /// True if the run captured nothing after the log's last record.
  [[nodiscard]] bool is_end_known() const {
    return (checkpoint && checkpoint->is_final()) || volatile_copy.has_marker ||
           (disk_copy.has_marker && !disk_copy.has_damaged_tail);
  }

  RecoveredCopy disk_copy;
  RecoveredCopy volatile_copy;
  bool has_exit_record = false;
  /// The marked slot of the exit record.
  std::optional<uint32_t> exit_slot;
  /// Of the backlog files.
  std::vector<std::string> obsolete_names;
  /// The first frame that only the volatile copy has.
  std::optional<Stamp> first_volatile_stamp;
  /// An error if a file could not be read.
  Status read_status;
  /// The newest intact one.
  std::optional<pb::SpoolCheckpoint> checkpoint;
  /// The stamps have no take number.
  std::map<Stamp, std::string> payloads;
};

/// Returns the intact records by log id. Ignores files with other names. Returns no log once
/// `is_cancelled` is true.
std::map<uint64_t, RecoveredLog> parse_logs(
    const std::vector<SpoolFile>& files,
    const std::function<bool()>& is_cancelled = [] { return false; });

}  // namespace cuckoo::spool
