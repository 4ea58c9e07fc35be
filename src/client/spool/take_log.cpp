#include "client/spool/take_log.h"

#include "base/log.h"

namespace cuckoo::spool {
namespace {
/// A file of this size ends at its next checkpoint.
constexpr size_t kFullFileBytes = 64 << 10;
constexpr size_t kMaxFrameBytesPerAppend = 256 << 10;
/// Frames leave this much of the space to checkpoints, without which no file can be removed.
constexpr size_t kCheckpointReserveBytes = 2 * kFullFileBytes;

Stamp get_next_stamp(Stamp stamp) { return {stamp.segment, stamp.frame_index + 1}; }
}  // namespace

TakeLog::TakeLog(LogSpace& space, uint64_t id) : space_(space), id_(id) {}

TakeLog::TakeLog(LogSpace& space, uint64_t id, const RecoveredLog& recovered)
    : space_(space),
      id_(id),
      files_(recovered.files),
      has_marker_(recovered.has_marker),
      is_recovered_(true) {
  for (const LogFile& file : files_) {
    space_.used_bytes += file.byte_count;
    unwritten_stamp_ = std::max(unwritten_stamp_, get_next_stamp(file.last_stamp));
  }
}

void TakeLog::append_records(const std::deque<PendingFrame>& frames,
                             const pb::SpoolCheckpoint* checkpoint) {
  if (files_.empty() && !is_recovered_) create_marker();
  if (std::exchange(needs_new_file_, false))
    files_.push_back({.index = files_.empty() ? 0 : files_.back().index + 1});
  LogFile& file = files_.back();
  Append append{.file_index = file.index,
                .first_stamp = unwritten_stamp_,
                .follows_marker_removal = !has_marker_ && !is_recovered_};

  std::string bytes;
  const auto has_space = [&] {
    return space_.used_bytes + bytes.size() + kCheckpointReserveBytes < space_.max_bytes;
  };
  auto frame = std::ranges::lower_bound(frames, unwritten_stamp_, {}, &PendingFrame::stamp);
  for (; frame != frames.end() && bytes.size() < kMaxFrameBytesPerAppend && has_space(); ++frame) {
    append_frame_record(id_, frame->stamp, as_byte_span(frame->payload), bytes);
    file.last_stamp = std::max(file.last_stamp, frame->stamp);
    unwritten_stamp_ = get_next_stamp(frame->stamp);
  }
  is_behind_ = frame != frames.end();
  if (is_behind_ && !has_space()) {
    set_space_status(Error{ErrorCode::kNoCapacity,
                           fmt::format("the spool is at its limit of {} bytes", space_.max_bytes)});
  }
  if (checkpoint != nullptr) {
    append_checkpoint_record(id_, *checkpoint, bytes);
    append.pending_stamp = {checkpoint->pending_segment(), checkpoint->pending_frame_index()};
    needs_new_file_ = file.byte_count + bytes.size() >= kFullFileBytes;
  }
  if (bytes.empty()) return;

  append.byte_count = bytes.size();
  file.byte_count += bytes.size();
  space_.used_bytes += bytes.size();
  space_.storage
      .append_to_file(format_file_name(id_, file.index), std::move(bytes), checkpoint != nullptr)
      .then([weak_log = weak_from_this(), append](const Status& status) {
        if (const auto log = weak_log.lock()) log->finish_append(append, status);
      });
}

void TakeLog::finish_append(const Append& append, const Status& status) {
  if (!status) {
    if (!is_recovered_) remove_marker();
    const auto file = std::ranges::find(files_, append.file_index, &LogFile::index);
    if (file == files_.end()) return;
    file->byte_count -= append.byte_count;
    space_.used_bytes -= append.byte_count;
    unwritten_stamp_ = std::min(unwritten_stamp_, append.first_stamp);
    is_behind_ = true;
    needs_new_file_ = files_.back().byte_count >= kFullFileBytes;
    return set_space_status(status);
  }
  if (!append.pending_stamp) return;
  // The checkpoint declares the frames of the failed appends too.
  if (append.follows_marker_removal && !files_.empty()) create_marker();
  if (!is_behind_) set_space_status({});
  // By the previous checkpoint, to which a reader falls back if this one is damaged.
  const Append previous = std::exchange(last_checkpoint_append_, append);
  std::erase_if(files_, [&](const LogFile& file) {
    const bool is_obsolete =
        file.index < previous.file_index && file.last_stamp < *previous.pending_stamp;
    if (is_obsolete) remove_file(file);
    return is_obsolete;
  });
}

void TakeLog::create_marker() {
  if (std::exchange(has_marker_, true)) return;
  space_.storage.append_to_file(format_file_name(id_, kMarkerFileIndex), "", true)
      .then([weak_log = weak_from_this()](const Status& status) {
        if (const auto log = weak_log.lock(); log && !status) log->remove_marker();
      });
}

void TakeLog::remove_marker() {
  if (std::exchange(has_marker_, false))
    space_.storage.remove_file(format_file_name(id_, kMarkerFileIndex));
}

void TakeLog::set_space_status(Status status) {
  if (space_.status && !status)
    log_warning("{}; new unsaved frames are only in memory", status.error().message);
  space_.status = std::move(status);
}

void TakeLog::remove_files() {
  for (const LogFile& file : std::exchange(files_, {})) remove_file(file);
  remove_marker();
}

void TakeLog::remove_file(const LogFile& file) {
  space_.used_bytes -= file.byte_count;
  space_.storage.remove_file(format_file_name(id_, file.index));
}

}  // namespace cuckoo::spool
