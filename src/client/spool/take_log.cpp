#include "client/spool/take_log.h"

#include "base/log.h"

namespace cuckoo::spool {
namespace {
/// A file of this size ends at its next checkpoint.
constexpr size_t kFullFileBytes = 48 << 10;
constexpr size_t kFullVolatileFileBytes = 4 << 10;
/// The same while no frame fits, so that outdated checkpoints do not fill their reserve.
constexpr size_t kFullFileBytesAtLimit = 1 << 10;
constexpr size_t kMaxFrameBytesPerAppend = 256 << 10;
/// Frames leave this much of the space to checkpoints, without which no file can be removed.
constexpr size_t kCheckpointReserveBytes = 128 << 10;
/// A checkpoint stays for as long as the frames in its file. Above both limits, it gets its own
/// file.
constexpr size_t kMaxInlineCheckpointBytes = 1 << 10;
constexpr size_t kMaxInlineCheckpointBacklog = 100;
/// While a sync is pending, such a checkpoint is deferred until it adds at most this to each frame.
constexpr size_t kMaxCheckpointBytesPerFrame = 16;
/// After this many checkpoint intervals, a sync has been pending for over a second.
constexpr uint64_t kStallIntervalCount = 3;

bool exceeds_inline_limits(const std::deque<PendingFrame>& frames,
                           const pb::SpoolCheckpoint& checkpoint) {
  return frames.size() > kMaxInlineCheckpointBacklog &&
         checkpoint.ByteSizeLong() > kMaxInlineCheckpointBytes;
}

Stamp get_next_stamp(Stamp stamp) { return {stamp.segment, stamp.frame_index + 1}; }
}  // namespace

/// A log's files on disk, or its volatile files.
class LogCopy : public std::enable_shared_from_this<LogCopy> {
 public:
  LogCopy(LogSpace& space, uint64_t id, bool is_volatile, const RecoveredLog* recovered)
      : space_(space), id_(id), is_volatile_(is_volatile), is_recovered_(recovered != nullptr) {
    if (recovered == nullptr) return;
    const RecoveredCopy& copy = is_volatile ? recovered->volatile_copy : recovered->disk_copy;
    files_ = copy.files;
    has_marker_ = copy.has_marker;
    for (const LogFile& file : files_) {
      space_.used_bytes += file.byte_count;
      synced_end_ = std::max(synced_end_, get_next_stamp(file.last_stamp));
    }
    if (!is_volatile) synced_end_ = recovered->first_volatile_stamp.value_or(synced_end_);
    unwritten_stamp_ = synced_end_;
    // Launches that upload nothing must not accumulate files.
    if (files_.empty()) return;
    needs_new_file_ = !is_volatile_ && files_.back().byte_count >= kFullFileBytes;
    last_checkpoint_append_.file_index = files_.back().index;
    next_index_ = files_.back().index + 1;
  }

  /// `checkpoint` may be null.
  void append_records(const std::deque<PendingFrame>& frames,
                      const pb::SpoolCheckpoint* checkpoint);
  /// A recovery derives a deferred checkpoint from the previous one and the frames after that, so
  /// the copy must have all of them.
  [[nodiscard]] bool can_defer_checkpoint(const std::deque<PendingFrame>& frames,
                                          const pb::SpoolCheckpoint& checkpoint) const;
  /// Syncs the frames without `checkpoint`.
  void defer_checkpoint(const pb::SpoolCheckpoint& checkpoint);
  [[nodiscard]] bool has_deferred_checkpoint() const { return has_deferred_checkpoint_; }
  [[nodiscard]] bool has_pending_sync() const { return !sync_interval_indexes_.empty(); }
  void start_interval() { ++interval_index_; }
  [[nodiscard]] bool is_stalled() const {
    return has_pending_sync() &&
           interval_index_ >= sync_interval_indexes_.front() + kStallIntervalCount;
  }
  /// This copy need not keep the frames that `other` has synced.
  void skip_synced_frames(const LogCopy& other) { skipped_end_ = other.synced_end_; }
  /// True if the last append failed or left frames out.
  [[nodiscard]] bool is_behind() const { return is_behind_; }
  /// True if no checkpoint has been synced since a failure.
  [[nodiscard]] bool has_failed() const { return first_retry_index_.has_value(); }
  /// A recovery from intact files reaches at least this position.
  [[nodiscard]] uint64_t get_synced_position() const { return synced_position_.value_or(0); }
  [[nodiscard]] bool has_synced_checkpoint() const {
    return last_checkpoint_append_.position.has_value();
  }
  [[nodiscard]] bool is_end_synced() const { return last_checkpoint_append_.is_final; }
  /// Forgets every file, and appends the names to `names`.
  void release_files(std::vector<std::string>& names);

 private:
  struct Append {
    uint32_t file_index = 0;
    Stamp end_stamp;                     ///< Follows the frames of this and all earlier appends.
    std::optional<Stamp> pending_stamp;  ///< That of the checkpoint, if there is one.
    uint64_t earlier_failure_count = 0;
    std::optional<uint64_t> position;  ///< That of the checkpoint, even a deferred one.
    bool is_final = false;
  };

  void write_records(const std::deque<PendingFrame>& frames, const pb::SpoolCheckpoint* checkpoint,
                     bool requires_sync);
  void start_append(const Append& append, std::string bytes, bool requires_sync);
  void finish_append(const Append& append, const Status& status);
  void handle_failure(const Status& status);
  void prepare_next_file();
  void create_marker();
  void remove_marker();
  void set_space_status(Status status);
  void remove_file(const LogFile& file);

  LogSpace& space_;
  const uint64_t id_;
  const bool is_volatile_;
  /// The marker of a recovered log describes the ended run, so later writes do not change it.
  const bool is_recovered_;
  std::vector<LogFile> files_;
  std::optional<LogFile> prepared_file_;
  uint32_t next_index_ = 0;
  /// The files from this index on follow a failure, and none of them has been synced.
  std::optional<uint32_t> first_retry_index_;
  /// Every pending frame before these is passed to the storage, synced, and not needed.
  Stamp unwritten_stamp_;
  Stamp synced_end_;
  Stamp skipped_end_;
  std::optional<uint64_t> synced_position_;
  uint64_t written_checkpoint_position_ = 0;
  uint64_t interval_index_ = 0;
  /// The interval of each unsynced checkpoint, deferred ones included.
  std::deque<uint64_t> sync_interval_indexes_;
  uint64_t failure_count_ = 0;
  bool is_behind_ = false;
  bool has_marker_ = false;
  bool has_deferred_checkpoint_ = false;
  /// True if the newest file, if any, is full and ends with a checkpoint.
  bool needs_new_file_ = true;
  Append last_checkpoint_append_{.pending_stamp = Stamp()};
};

void LogCopy::append_records(const std::deque<PendingFrame>& frames,
                             const pb::SpoolCheckpoint* checkpoint) {
  // Only the syncs of one file are merged, so those of new files would queue up on a slow disk.
  const bool is_separate = checkpoint != nullptr && !is_volatile_ && !has_pending_sync() &&
                           exceeds_inline_limits(frames, *checkpoint);
  if (is_separate) {
    write_records(frames, nullptr, true);
    needs_new_file_ |= files_.back().byte_count > 0;
  }
  write_records(frames, checkpoint, checkpoint != nullptr);
  needs_new_file_ |= is_separate;
}

bool LogCopy::can_defer_checkpoint(const std::deque<PendingFrame>& frames,
                                   const pb::SpoolCheckpoint& checkpoint) const {
  const bool has_all_frames = !is_behind_ && !has_failed() && (!is_volatile_ || has_marker_);
  const uint64_t new_frame_count = get_log_position(checkpoint) - written_checkpoint_position_;
  return has_all_frames && !is_recovered_ && !checkpoint.is_final() &&
         exceeds_inline_limits(frames, checkpoint) &&
         checkpoint.ByteSizeLong() > new_frame_count * kMaxCheckpointBytesPerFrame;
}

void LogCopy::defer_checkpoint(const pb::SpoolCheckpoint& checkpoint) {
  has_deferred_checkpoint_ = true;
  if (is_volatile_) return;
  start_append({.file_index = files_.back().index,
                .end_stamp = unwritten_stamp_,
                .earlier_failure_count = failure_count_,
                .position = get_log_position(checkpoint)},
               "", true);
}

void LogCopy::write_records(const std::deque<PendingFrame>& frames,
                            const pb::SpoolCheckpoint* checkpoint, bool requires_sync) {
  if (files_.empty()) create_marker();
  if (std::exchange(needs_new_file_, false)) files_.push_back({.index = next_index_++});
  LogFile& file = files_.back();

  std::string bytes;
  const size_t used_bytes = space_.used_bytes + space_.storage.get_foreign_byte_count();
  const auto has_space = [&] {
    return used_bytes + bytes.size() + kCheckpointReserveBytes < space_.max_bytes;
  };
  auto frame = std::ranges::lower_bound(frames, std::max(unwritten_stamp_, skipped_end_), {},
                                        &PendingFrame::stamp);
  for (; frame != frames.end() && bytes.size() < kMaxFrameBytesPerAppend && has_space(); ++frame) {
    append_frame_record(id_, frame->stamp, as_byte_span(frame->payload), bytes);
    file.last_stamp = std::max(file.last_stamp, frame->stamp);
    unwritten_stamp_ = get_next_stamp(frame->stamp);
  }
  is_behind_ = frame != frames.end();
  if (is_behind_ && !is_recovered_) remove_marker();
  if (is_behind_ && !has_space()) {
    set_space_status(Error{ErrorCode::kNoCapacity,
                           fmt::format("the spool is at its limit of {} bytes", space_.max_bytes)});
  }
  Append append{.file_index = file.index,
                .end_stamp = unwritten_stamp_,
                .earlier_failure_count = failure_count_};
  if (checkpoint != nullptr) {
    append_checkpoint_record(id_, *checkpoint, bytes);
    append.pending_stamp = {checkpoint->pending_segment(), checkpoint->pending_frame_index()};
    append.position = get_log_position(*checkpoint);
    append.is_final = checkpoint->is_final();
    written_checkpoint_position_ = *append.position;
    has_deferred_checkpoint_ = false;
    if (!synced_position_) synced_position_ = append.position;
    const size_t full_byte_count = has_space() ? kFullFileBytes : kFullFileBytesAtLimit;
    needs_new_file_ = !is_volatile_ && file.byte_count + bytes.size() >= full_byte_count;
  }
  if (bytes.empty() && (!requires_sync || file.byte_count == 0)) return;

  file.byte_count += bytes.size();
  space_.used_bytes += bytes.size();
  start_append(append, std::move(bytes), requires_sync);
}

void LogCopy::start_append(const Append& append, std::string bytes, bool requires_sync) {
  if (append.position) sync_interval_indexes_.push_back(interval_index_);
  space_.storage
      .append_to_file(format_file_name(id_, append.file_index, is_volatile_), std::move(bytes),
                      requires_sync)
      .then([weak_copy = weak_from_this(), append](const Status& status) {
        if (const auto copy = weak_copy.lock()) copy->finish_append(append, status);
      });
}

void LogCopy::finish_append(const Append& append, const Status& status) {
  if (append.position) sync_interval_indexes_.pop_front();
  if (append.earlier_failure_count != failure_count_ || files_.empty()) return;
  if (!status) return handle_failure(status);
  if (!append.position) return;
  synced_end_ = append.end_stamp;
  synced_position_ = append.position;
  if (!append.pending_stamp) return;
  first_retry_index_.reset();
  if (!is_behind_) create_marker();
  if (!is_behind_) set_space_status({});
  // By the previous checkpoint, to which a reader falls back if this one is damaged.
  const Append previous = std::exchange(last_checkpoint_append_, append);
  const Stamp first_needed = std::max({*previous.pending_stamp, skipped_end_, get_next_stamp({})});
  std::erase_if(files_, [&](const LogFile& file) {
    const bool is_obsolete = file.index < previous.file_index && file.last_stamp < first_needed;
    if (is_obsolete) remove_file(file);
    return is_obsolete;
  });
  if (is_volatile_ && files_.back().byte_count >= kFullVolatileFileBytes) prepare_next_file();
}

// Any part of the appends since the last sync may be in the files. They are repeated in a new
// file, which replaces that of the previous attempt.
void LogCopy::handle_failure(const Status& status) {
  ++failure_count_;
  if (!is_recovered_) remove_marker();
  for (; first_retry_index_ && files_.back().index >= *first_retry_index_; files_.pop_back())
    remove_file(files_.back());
  if (prepared_file_) remove_file(*std::exchange(prepared_file_, std::nullopt));
  first_retry_index_ = next_index_;
  unwritten_stamp_ = synced_end_;
  is_behind_ = needs_new_file_ = true;
  set_space_status(status);
}

void LogCopy::prepare_next_file() {
  if (prepared_file_) return;
  prepared_file_ = {.index = next_index_++};
  space_.storage.prepare_file(format_file_name(id_, prepared_file_->index, true))
      .then([weak_copy = weak_from_this(), index = next_index_ - 1](const Status& status) {
        const auto copy = weak_copy.lock();
        if (!copy || !copy->prepared_file_ || copy->prepared_file_->index != index) return;
        const LogFile file = *std::exchange(copy->prepared_file_, std::nullopt);
        status ? copy->files_.push_back(file) : copy->remove_file(file);
      });
}

void LogCopy::create_marker() {
  if (!is_volatile_ || is_recovered_ || std::exchange(has_marker_, true)) return;
  space_.storage.append_to_file(format_file_name(id_, kMarkerFileIndex, true), "", true)
      .then([weak_copy = weak_from_this()](const Status& status) {
        if (const auto copy = weak_copy.lock(); copy && !status) copy->remove_marker();
      });
}

void LogCopy::remove_marker() {
  if (std::exchange(has_marker_, false))
    space_.storage.remove_file(format_file_name(id_, kMarkerFileIndex, is_volatile_));
}

void LogCopy::set_space_status(Status status) {
  if (is_volatile_) return;
  if (space_.status && !status)
    log_warning("{}; new unsaved frames are only in memory", status.error().message);
  space_.status = std::move(status);
}

void LogCopy::release_files(std::vector<std::string>& names) {
  if (prepared_file_) remove_file(*std::exchange(prepared_file_, std::nullopt));
  for (const LogFile& file : std::exchange(files_, {})) {
    space_.used_bytes -= file.byte_count;
    names.push_back(format_file_name(id_, file.index, is_volatile_));
  }
  if (std::exchange(has_marker_, false))
    names.push_back(format_file_name(id_, kMarkerFileIndex, is_volatile_));
}

void LogCopy::remove_file(const LogFile& file) {
  space_.used_bytes -= file.byte_count;
  space_.storage.remove_file(format_file_name(id_, file.index, is_volatile_));
}

TakeLog::TakeLog(LogSpace& space, uint64_t id, const RecoveredLog* recovered)
    : space_(space),
      exit_record_name_(format_exit_record_name(id)),
      is_recovered_(recovered != nullptr),
      has_exit_record_(recovered != nullptr && recovered->has_exit_record),
      disk_copy_(std::make_shared<LogCopy>(space, id, false, recovered)),
      volatile_copy_(std::make_shared<LogCopy>(space, id, true, recovered)) {
  if (has_exit_record_) space_.used_bytes += kExitRecordBytes;
  if (recovered != nullptr) obsolete_names_ = recovered->obsolete_names;
}

void TakeLog::append_frames(const std::deque<PendingFrame>& frames,
                            const pb::SpoolCheckpoint& checkpoint) {
  for (LogCopy* copy : {volatile_copy_.get(), disk_copy_.get()}) {
    if (!copy->is_behind()) copy->append_records(frames, nullptr);
  }
  update_exit_record(checkpoint);
}

void TakeLog::append_checkpoint(const std::deque<PendingFrame>& frames,
                                const pb::SpoolCheckpoint& checkpoint, bool has_changed) {
  disk_copy_->start_interval();
  volatile_copy_->skip_synced_frames(*disk_copy_);
  for (LogCopy* copy : {volatile_copy_.get(), disk_copy_.get()}) {
    if (disk_copy_->has_pending_sync() && copy->can_defer_checkpoint(frames, checkpoint)) {
      if (has_changed) copy->defer_checkpoint(checkpoint);
    } else if (has_changed || copy->is_behind() || copy->has_deferred_checkpoint()) {
      copy->append_records(frames, &checkpoint);
    }
  }
  update_exit_record(checkpoint);
}

void TakeLog::force_checkpoint(const std::deque<PendingFrame>& frames,
                               const pb::SpoolCheckpoint& checkpoint) {
  for (LogCopy* copy : {volatile_copy_.get(), disk_copy_.get()})
    copy->append_records(frames, &checkpoint);
}

void TakeLog::update_exit_record(const pb::SpoolCheckpoint& checkpoint) {
  if (is_recovered_ || (checkpoint.is_final() && !has_exit_record_)) return;
  if (disk_copy_->is_end_synced()) return remove_exit_record();
  if (!std::exchange(has_exit_record_, true)) space_.used_bytes += kExitRecordBytes;
  const uint64_t position = get_log_position(checkpoint);
  std::optional<uint32_t> slot_index;
  if (position - disk_copy_->get_synced_position() < kExitRecordSlots)
    slot_index = position % kExitRecordSlots;
  space_.storage.set_exit_slot(exit_record_name_, slot_index);
}

void TakeLog::remove_exit_record() {
  if (!std::exchange(has_exit_record_, false)) return;
  space_.used_bytes -= kExitRecordBytes;
  space_.storage.remove_file(exit_record_name_);
}

bool TakeLog::has_synced_checkpoint() const { return disk_copy_->has_synced_checkpoint(); }

Status TakeLog::check_durability() const {
  if (!volatile_copy_->is_behind()) return {};
  if (disk_copy_->is_stalled())
    return Error{ErrorCode::kUnavailable, "the spool's disk does not respond"};
  return disk_copy_->is_behind() ? space_.status : Status();
}

void TakeLog::remove_files() {
  remove_exit_record();
  for (const std::string& name : std::exchange(obsolete_names_, {}))
    space_.storage.remove_file(name);
  std::vector<std::string> names;
  disk_copy_->release_files(names);
  volatile_copy_->release_files(names);
  if (!names.empty()) space_.storage.remove_log(names);
}

}  // namespace cuckoo::spool
