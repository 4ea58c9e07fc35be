#include "store/disk/segment_log.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "store/client/blob_format.h"

namespace cuckoo::store {
namespace {

constexpr uint32_t kFileBlockBytes = 4096;
/// The write buffer stays in the CPU's cache (journal/take-store-cost.md).
constexpr size_t kWriteBytes = 192 << 10;
constexpr size_t kMaxBufferBytes = 4 * kWriteBytes;
/// A device that discards a hole can hold up syncs meanwhile.
constexpr uint32_t kMaxPunchBytes = 1 << 20;
constexpr size_t kEncodedExtentBytes = 16;

/// Returns how many bytes the file has in the range, or nothing if one of them is not zero.
std::optional<uint32_t> count_zero_bytes(int file, uint32_t offset, uint32_t size) {
  std::array<char, kFileBlockBytes> bytes{};
  const ssize_t read_count = pread(file, bytes.data(), size, offset);
  if (read_count < 0 || bytes != decltype(bytes){}) return std::nullopt;
  return read_count;
}

bool punch_hole(int file, uint32_t first, uint32_t end) {
  while (first < end) {
    const uint32_t size = std::min(end - first, kMaxPunchBytes - first % kMaxPunchBytes);
    if (fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, first, size) != 0) return false;
    first += size;
  }
  return true;
}

}  // namespace

std::string encode_extent(Extent extent) {
  std::string bytes;
  append_big_endian(bytes, extent.segment_id);
  append_big_endian(bytes, uint64_t{extent.offset} << 32 | extent.size);
  return bytes;
}

std::optional<Extent> parse_extent(std::string_view bytes) {
  if (bytes.size() != kEncodedExtentBytes) return std::nullopt;
  return Extent{consume_big_endian<uint64_t>(bytes), consume_big_endian<uint32_t>(bytes),
                consume_big_endian<uint32_t>(bytes)};
}

rocksdb::Status SegmentLog::Reader::read_extent(Extent extent, std::string& output) {
  if (!file_ || segment_id_ != extent.segment_id) {
    segment_id_ = extent.segment_id;
    file_ =
        platform::FileDescriptor(open(log_.get_path(segment_id_).c_str(), O_RDONLY | O_CLOEXEC));
    // The neighbours of a chunk belong to other takes, so read-ahead is wasted.
    if (file_) posix_fadvise(file_.get(), 0, 0, POSIX_FADV_RANDOM);
  }
  if (!file_) {
    if (errno == ENOENT) return {};
    return rocksdb::Status::IOError(platform::make_errno_error("open a segment").message);
  }
  const size_t initial_size = output.size();
  output.resize(initial_size + extent.size);
  const ssize_t read_count = pread(file_.get(), &output[initial_size], extent.size, extent.offset);
  if (read_count != extent.size) output.resize(initial_size);
  if (read_count < 0) ++error_count_;
  return {};
}

SegmentLog::UncachedRange::UncachedRange(const SegmentLog& log, Extent extent)
    : offset_(extent.offset / kFileBlockBytes * kFileBlockBytes) {
  const platform::FileDescriptor file(
      open(log.get_path(extent.segment_id).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return;
  // A file system that refuses this is read through the page cache.
  fcntl(file.get(), F_SETFL, O_DIRECT);
  const size_t capacity =
      size_t{extent.get_end() / kFileBlockBytes + 1} * kFileBlockBytes - offset_;
  buffer_.reset(static_cast<char*>(std::aligned_alloc(kFileBlockBytes, capacity)));
  size_ = std::max<ssize_t>(pread(file.get(), buffer_.get(), capacity, offset_), 0);
}

std::optional<std::string_view> SegmentLog::UncachedRange::find_bytes(Extent extent) const {
  if (extent.get_end() - offset_ > size_) return std::nullopt;
  return std::string_view(buffer_.get() + (extent.offset - offset_), extent.size);
}

SegmentLog::SegmentLog(std::filesystem::path directory, rocksdb::Env& environment)
    : directory_(std::move(directory)), environment_(environment) {}

std::filesystem::path SegmentLog::get_path(uint64_t segment_id) const {
  return directory_ / fmt::format("{:016x}.segment", segment_id);
}

bool SegmentLog::has_files() const {
  std::vector<std::string> names;
  return environment_.GetChildren(directory_, &names).ok() && !names.empty();
}

uint32_t SegmentLog::get_file_size(uint64_t segment_id) const {
  uint64_t size = 0;
  return environment_.GetFileSize(get_path(segment_id), &size).ok() ? size : 0;
}

rocksdb::Status SegmentLog::recover_log(std::optional<Extent> tail) {
  std::vector<std::string> names;
  rocksdb::Status status = environment_.CreateDirIfMissing(directory_);
  if (status.ok()) status = environment_.NewDirectory(directory_, &directory_handle_);
  if (status.ok()) status = environment_.GetChildren(directory_, &names);
  active_segment_id_ = tail ? tail->segment_id : 0;
  const std::filesystem::path tail_path = get_path(active_segment_id_);
  std::erase_if(names, [&](const std::string& name) {
    return !name.ends_with(".segment") || name <= tail_path.filename();
  });
  // A crash in the first commit leaves one segment without an index entry, but no more.
  if (!tail && names.size() > 1) return rocksdb::Status::Corruption("the segments have no index");
  for (const std::string& name : names) {
    if (status.ok()) status = environment_.DeleteFile(directory_ / name);
  }
  uint64_t size = 0;
  if (tail && environment_.GetFileSize(tail_path, &size).ok() && size > tail->get_end() &&
      truncate(tail_path.c_str(), tail->get_end()) != 0) {
    return rocksdb::Status::IOError(platform::make_errno_error("truncate a segment").message);
  }
  start_segment();
  return status;
}

std::optional<Extent> SegmentLog::find_last_extent() const {
  std::vector<std::string> names;
  if (!environment_.GetChildren(directory_, &names).ok()) return std::nullopt;
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(".segment"); });
  if (names.empty()) return std::nullopt;
  const uint64_t segment_id = std::strtoull(std::ranges::max(names).c_str(), nullptr, 16);
  return Extent{segment_id, 0, get_file_size(segment_id)};
}

void SegmentLog::start_segment() {
  active_file_.reset();
  synced_size_ = 0;
  written_size_ = 0;
  active_segment_id_ = std::max(active_segment_id_ + 1, environment_.NowMicros());
}

Extent SegmentLog::get_unsynced_extent() const {
  return {active_segment_id_, synced_size_,
          static_cast<uint32_t>(written_size_ + buffer_.size() - synced_size_)};
}

Extent SegmentLog::append_blob(std::string_view bytes) {
  if (buffer_.size() >= kWriteBytes) write_buffer();
  const uint32_t offset = get_unsynced_extent().get_end();
  buffer_.append(bytes);
  return {active_segment_id_, offset, static_cast<uint32_t>(bytes.size())};
}

std::optional<std::string_view> SegmentLog::find_buffered_blob(Extent extent) const {
  if (extent.segment_id != active_segment_id_ || extent.offset < written_size_) return std::nullopt;
  return std::string_view(buffer_).substr(extent.offset - written_size_, extent.size);
}

void SegmentLog::write_buffer() {
  if (!active_file_ && write_status_.ok()) {
    write_status_ = environment_.NewWritableFile(get_path(active_segment_id_), &active_file_, {});
    if (write_status_.ok()) write_status_ = directory_handle_->Fsync();
  }
  if (write_status_.ok()) write_status_ = active_file_->Append(buffer_);
  written_size_ += buffer_.size();
  buffer_.clear();
  if (buffer_.capacity() > kMaxBufferBytes) buffer_.shrink_to_fit();
}

rocksdb::Status SegmentLog::sync_blobs() {
  write_buffer();
  if (write_status_.ok()) write_status_ = active_file_->Sync();
  synced_size_ = written_size_;
  if (synced_size_ >= kSegmentBytes) start_segment();
  return write_status_;
}

Result<Erasure> SegmentLog::erase_extents(std::span<const Extent> extents) const {
  Erasure erasure{extents.front().segment_id};
  const std::filesystem::path path = get_path(erasure.segment_id);
  const bool is_closed = erasure.segment_id != active_segment_id_;
  const platform::FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file && errno == ENOENT) return erasure;
  if (!file) return platform::make_errno_error("open " + path.string());
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  for (const Extent& extent : extents) {
    uint32_t first = extent.offset;
    uint32_t end = extent.get_end();
    const uint32_t head_size = first % kFileBlockBytes;
    const uint32_t tail_size = (kFileBlockBytes - end % kFileBlockBytes) % kFileBlockBytes;
    if (count_zero_bytes(file.get(), first - head_size, head_size)) first -= head_size;
    const std::optional<uint32_t> zero_count = count_zero_bytes(file.get(), end, tail_size);
    if (zero_count == tail_size || (zero_count && is_closed)) end += tail_size;
    if (!punch_hole(file.get(), first, end)) {
      return platform::make_errno_error("punch a hole in " + path.string());
    }
    const int64_t first_block = (first + kFileBlockBytes - 1) / kFileBlockBytes;
    erasure.erased_bytes += extent.size;
    erasure.freed_bytes +=
        std::max<int64_t>(end / kFileBlockBytes - first_block, 0) * kFileBlockBytes;
  }
  if (fdatasync(file.get()) != 0) return platform::make_errno_error("sync " + path.string());
  const bool is_empty = is_closed && lseek(file.get(), 0, SEEK_DATA) < 0 && errno == ENXIO;
  if (is_empty && unlink(path.c_str()) != 0)
    return platform::make_errno_error("delete " + path.string());
  if (!is_empty) erasure.segment_size = lseek(file.get(), 0, SEEK_END);
  return erasure;
}

}  // namespace cuckoo::store
