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
  co_await write_permits_.acquire_permit();
  const Status status = co_await write_if_current(id, file);
  write_permits_.release_permit();
  // Also after a failed write, which can have taken effect.
  const Status cleaning = co_await cleaner_.clean_take(id.take_id);
  co_return status ? cleaning : status;
}

Future<Status> KeptFiles::write_if_current(KeptFileId id, FilePointer file) {
  const Result<SnapshotPointer> snapshot =
      co_await reader_.get_snapshot(id.take_id, store::kNewestRevision);
  if (snapshot.has_error(ErrorCode::kNotFound)) co_return Status();
  if (!snapshot) co_return snapshot.error();
  if (hash_take_state(**snapshot) != id.state_hash) co_return Status();
  for (const pb::Participant& participant : (*snapshot)->take.description().participants()) {
    const Status status = co_await object_store_.put_object(
        make_kept_user_prefix(participant.user_id()) + format_take_id(id.take_id), "");
    if (!status) co_return status;
  }
  co_return co_await write_parts(make_key_stem(id), file);
}

Future<Status> KeptFiles::write_parts(std::string key_stem, FilePointer file) {
  pb::KeptFile entry;
  entry.set_byte_count(file->get_size().value_or(0));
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
    const Status status = co_await object_store_.put_object(
        key_stem + std::to_string(offset / kKeptPartBytes), std::move(part));
    if (!status) co_return status;
  }
  co_return co_await object_store_.put_object(key_stem + kEntrySuffix, entry.SerializeAsString());
}

}  // namespace cuckoo::coordinator
