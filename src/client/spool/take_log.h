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

/// Writes one take's log, and removes the files that hold nothing pending.
class TakeLog : public std::enable_shared_from_this<TakeLog> {
 public:
  /// Starts a new log.
  TakeLog(LogSpace& space, uint64_t id);
  /// Continues the log of an ended run, whose files hold every pending frame.
  TakeLog(LogSpace& space, uint64_t id, const RecoveredLog& recovered);

  /// Appends the frames that the log lacks, as far as the space allows. Unless `checkpoint` is
  /// null, appends that too, and syncs.
  void append_records(const std::deque<PendingFrame>& frames,
                      const pb::SpoolCheckpoint* checkpoint);
  /// True if the last append failed or left frames out.
  [[nodiscard]] bool is_behind() const { return is_behind_; }
  void remove_files();

 private:
  struct Append {
    uint32_t file_index = 0;
    size_t byte_count = 0;
    Stamp first_stamp;                   ///< The log had every earlier frame before this append.
    std::optional<Stamp> pending_stamp;  ///< That of the checkpoint, if there is one.
    bool follows_marker_removal = false;
  };

  void finish_append(const Append& append, const Status& status);
  void create_marker();
  void remove_marker();
  void set_space_status(Status status);
  void remove_file(const LogFile& file);

  LogSpace& space_;
  const uint64_t id_;
  std::vector<LogFile> files_;
  /// The log has every pending frame before this one.
  Stamp unwritten_stamp_;
  bool is_behind_ = false;
  bool has_marker_ = false;
  /// The marker of a recovered log describes the ended run, so later writes do not change it.
  const bool is_recovered_ = false;
  /// True if the newest file, if any, is full and ends with a checkpoint.
  bool needs_new_file_ = true;
  Append last_checkpoint_append_{.pending_stamp = Stamp()};
};

}  // namespace cuckoo::spool
