#include "coordinator/downloads/kept_files.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "coordinator/downloads/kept_file_keys.h"
#include "coordinator/renditions/renditions.pb.h"

namespace cuckoo::coordinator {
namespace {

/// A chunk is read and verified by itself, and a part is one object.
constexpr uint64_t kKeptChunkBytes = 256 << 10;
constexpr uint32_t kChunksPerPart = 16;
constexpr uint64_t kKeptPartBytes = kChunksPerPart * kKeptChunkBytes;
/// A write that has timed out can still take effect, so its marker stays for this long.
constexpr Duration kLateWriteDelay = 1min;
constexpr Duration kCleaningRetryDelay = 10s;
/// Each holds one of the coordinator's permits for downloads, which a silent bucket must not use
/// up.
constexpr size_t kMaxWaitingWrites = 48;
const std::string kEntrySuffix = "entry";

std::string make_key_stem(const KeptFileId& id) {
  return fmt::format("{}{}/{}{}.", make_kept_take_prefix(id.take_id), id.state_hash, id.file_hash,
                     id.has_backing ? kKeptBackingSuffix : "");
}

uint64_t hash_chunk(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

Future<Result<FileSource>> KeptFiles::open_file(KeptFileId id) {
  const std::string key_stem = make_key_stem(id);
  const Result<std::string> bytes = co_await object_store_.get_object(key_stem + kEntrySuffix);
  if (!bytes) co_return bytes.error();
  pb::KeptFile entry;
  if (!entry.ParseFromString(*bytes) || entry.byte_count() == 0 ||
      entry.byte_count_hash() != hash_chunk(std::to_string(entry.byte_count())) ||
      !std::cmp_equal((entry.byte_count() - 1) / kKeptChunkBytes + 1, entry.chunk_hashes_size()))
    co_return objects::make_missing_object_error(key_stem + kEntrySuffix);
  FileSource source{exporting::FileLayout::make_uniform(0, entry.byte_count(), kKeptChunkBytes)};
  source.fetch_chunk = [this, key_stem, entry](uint32_t chunk) {
    return fetch_chunk(key_stem, chunk, entry.chunk_hashes(static_cast<int>(chunk)));
  };
  co_return std::move(source);
}

Future<Result<std::string>> KeptFiles::fetch_chunk(std::string key_stem, uint32_t chunk,
                                                   uint64_t expected_hash) {
  const std::string key = key_stem + std::to_string(chunk / kChunksPerPart);
  const objects::ObjectRange range{chunk % kChunksPerPart * kKeptChunkBytes, kKeptChunkBytes};
  Result<std::string> bytes = co_await object_store_.get_object(key, range);
  if (bytes && hash_chunk(*bytes) == expected_hash) co_return std::move(bytes);
  if (!bytes && !bytes.has_error(ErrorCode::kNotFound) &&
      !bytes.has_error(ErrorCode::kInvalidArgument))
    co_return Error{ErrorCode::kUnavailable, bytes.error().message};
  // If this fails, the next reader of the chunk repeats it.
  static_cast<void>(co_await object_store_.delete_object(key_stem + kEntrySuffix));
  co_return Error{ErrorCode::kUnavailable, fmt::format("object {} is missing or damaged", key)};
}

Future<Status> KeptFiles::keep_file(KeptFileId id, FilePointer file) {
  if (write_permits_.get_waiter_count() >= kMaxWaitingWrites)
    co_return Error{ErrorCode::kUnavailable, "too many files wait for the object store"};
  Write write{id};
  co_await write_permits_.acquire_permit();
  const Status status = co_await write_if_current(write, file);
  write_permits_.release_permit();
  if (status.has_error(ErrorCode::kUnknownOutcome) && !write.marker_key.empty()) {
    finish_write_later(write, kLateWriteDelay);
    write.marker_key.clear();
  }
  const Status cleaning = co_await finish_write(write);
  if (!cleaning && !write.marker_key.empty()) finish_write_later(write, kCleaningRetryDelay);
  co_return status ? cleaning : status;
}

Future<Status> KeptFiles::finish_write(Write write) {
  Status status = co_await cleaner_.clean_take(write.id.take_id);
  if (status.has_error(ErrorCode::kConflict)) status = Status();
  if (status && !write.marker_key.empty())
    status = co_await object_store_.delete_object(write.marker_key);
  // An erasure can have listed the user's entries before these were written.
  for (const std::string& key : write.user_keys) {
    if (status && write.is_outdated) status = co_await cleaner_.clean_user_entry(key);
    if (status.has_error(ErrorCode::kConflict)) status = Status();
  }
  co_return status;
}

Detached KeptFiles::finish_write_later(Write write, Duration delay) {
  for (;; delay = kCleaningRetryDelay) {
    co_await queue_.get_scheduler().sleep_for(delay);
    const Status status = co_await finish_write(write);
    if (status) co_return;
  }
}

Future<Result<SnapshotPointer>> KeptFiles::read_take(Write& write) {
  const Result<SnapshotPointer> snapshot =
      co_await reader_.get_snapshot(write.id.take_id, store::kNewestRevision);
  if (!snapshot && !snapshot.has_error(ErrorCode::kNotFound)) co_return snapshot;
  write.is_outdated = !snapshot || hash_take_state(**snapshot) != write.id.state_hash;
  co_return write.is_outdated ? SnapshotPointer() : *snapshot;
}

Future<Status> KeptFiles::put_if_current(Write& write, std::string key, std::string content) {
  const Result<SnapshotPointer> snapshot = co_await read_take(write);
  if (!snapshot) co_return snapshot.error();
  if (write.is_outdated) co_return Status();
  co_return co_await object_store_.put_object(std::move(key), std::move(content));
}

// The take is read again after the entries and the marker are written. So either that read finds a
// removal, or the removal finds them.
Future<Status> KeptFiles::write_if_current(Write& write, FilePointer file) {
  const Result<SnapshotPointer> snapshot = co_await read_take(write);
  if (!snapshot) co_return snapshot.error();
  if (write.is_outdated) co_return Status();
  const TakeId take_id = write.id.take_id;
  for (const pb::Participant& participant : (*snapshot)->take.description().participants()) {
    write.user_keys.push_back(make_kept_user_prefix(participant.user_id()) +
                              format_take_id(take_id));
    const Status status = co_await object_store_.put_object(write.user_keys.back(), "");
    if (!status) co_return status;
  }
  write.marker_key = fmt::format("{}{}/{}", make_kept_take_prefix(take_id), write.id.state_hash,
                                 cleaner_.create_marker_name());
  const Status status = co_await object_store_.put_object(write.marker_key, "");
  if (!status) co_return status;
  co_return co_await write_parts(write, file);
}

Future<Status> KeptFiles::write_parts(Write& write, FilePointer file) {
  const std::string key_stem = make_key_stem(write.id);
  pb::KeptFile entry;
  entry.set_byte_count(file->get_size().value_or(0));
  entry.set_byte_count_hash(hash_chunk(std::to_string(entry.byte_count())));
  for (uint64_t offset = 0; offset < entry.byte_count(); offset += kKeptPartBytes) {
    std::string part;
    part.reserve(std::min(kKeptPartBytes, entry.byte_count() - offset));
    while (part.size() < kKeptPartBytes && offset + part.size() < entry.byte_count()) {
      const Result<std::string> chunk = co_await file->read_range(
          offset + part.size(), kKeptChunkBytes, RenderQueue::kBackgroundRank);
      if (!chunk) co_return chunk.error();
      entry.add_chunk_hashes(hash_chunk(*chunk));
      part += *chunk;
      // Lets the event loop answer requests.
      co_await queue_.get_scheduler().sleep_for(0s);
    }
    const Status status = co_await put_if_current(
        write, key_stem + std::to_string(offset / kKeptPartBytes), std::move(part));
    if (!status || write.is_outdated) co_return status;
  }
  co_return co_await put_if_current(write, key_stem + kEntrySuffix, entry.SerializeAsString());
}

}  // namespace cuckoo::coordinator
