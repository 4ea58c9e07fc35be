#pragma once

#include <deque>
#include <memory>

#include "client/spool/spool_format.h"

namespace cuckoo::spool {

/// A captured frame that the spool still holds. Its stamp has no take number.
struct PendingFrame {
  Stamp stamp;
  /// Saved or given up, but kept until all earlier frames are.
  bool is_settled = false;
  std::string payload;
};

/// The storage that all logs of a spool share.
struct LogSpace {
  SpoolStorage& storage;
  size_t max_bytes = 0;
  size_t used_bytes = 0;
  /// An error while some pending frames exist only in memory.
  Status status;
};

class LogCopy;

/// Writes both copies of one take's log, and removes the files that hold nothing pending.
class TakeLog {
 public:
  /// Continues `recovered`, the log of an ended run, or starts a new log if that is null.
  TakeLog(LogSpace& space, uint64_t id, const RecoveredLog* recovered = nullptr);

  /// Appends the newest frames to each copy whose last append succeeded. `checkpoint` counts them.
  void append_frames(const std::deque<PendingFrame>& frames, const pb::SpoolCheckpoint& checkpoint);
  /// Appends the frames that a copy lacks, as far as the space allows, then `checkpoint`, and
  /// syncs. Unless `has_changed`, it skips a copy that is up to date. Call it in each interval.
  void append_checkpoint(const std::deque<PendingFrame>& frames,
                         const pb::SpoolCheckpoint& checkpoint, bool has_changed);
  /// The same at once and in any case, for a change that a recovery cannot derive from the frames.
  void force_checkpoint(const std::deque<PendingFrame>& frames,
                        const pb::SpoolCheckpoint& checkpoint);
  void remove_files();
  /// True once a checkpoint of this run is on the disk.
  [[nodiscard]] bool has_synced_checkpoint() const;
  /// An error while neither copy keeps up, so that a kill would lose the newest frames.
  [[nodiscard]] Status check_durability() const;

 private:
  void update_exit_record(const pb::SpoolCheckpoint& checkpoint);
  void remove_exit_record();

  LogSpace& space_;
  const std::string exit_record_name_;
  /// The exit record of a recovered log describes the ended run, and does not change.
  const bool is_recovered_;
  bool has_exit_record_;
  std::vector<std::string> obsolete_names_;
  std::shared_ptr<LogCopy> disk_copy_;
  std::shared_ptr<LogCopy> volatile_copy_;
};

}  // namespace cuckoo::spool
