#pragma once

#include "coordinator/downloads/cached_file.h"
#include "coordinator/downloads/kept_file_cleaner.h"

namespace cuckoo::coordinator {

/// One file of one state of a take.
struct KeptFileId {
  TakeId take_id;
  /// From hash_take_state().
  std::string state_hash;
  /// Of everything that the bytes depend on, so every writer of an id writes the same objects.
  std::string file_hash;
  bool has_backing = false;
};

/// Writes rendered files to the object store and reads them back. They are only a cache: any of
/// the objects may be deleted at any time.
class KeptFiles {
 public:
  KeptFiles(RenderQueue& queue, TakeReader& reader, objects::ObjectStore& object_store,
            KeptFileCleaner& cleaner)
      : queue_(queue),
        reader_(reader),
        object_store_(object_store),
        cleaner_(cleaner),
        write_permits_(queue.get_scheduler(), 4) {}

  /// Fails with kNotFound if the file is not kept. A chunk that is missing or damaged fails its
  /// read, and the file is then no longer kept.
  Future<Result<FileSource>> open_file(KeptFileId id);
  /// Keeps nothing if the take's newest state is another. `file` has its size.
  Future<Status> keep_file(KeptFileId id, FilePointer file);

 private:
  /// One call of keep_file().
  struct Write {
    KeptFileId id;
    /// Of the entries in the index by user.
    std::vector<std::string> user_keys;
    /// Empty until the marker's write has begun.
    std::string marker_key;
    bool is_outdated = false;
  };

  Future<Result<std::string>> fetch_chunk(std::string key_stem, uint32_t chunk,
                                          uint64_t expected_hash);
  /// Sets write.is_outdated, and then returns null, if the take's newest state is another.
  Future<Result<SnapshotPointer>> read_take(Write& write);
  /// Reads the take first, and writes nothing if `write` is outdated.
  Future<Status> put_if_current(Write& write, std::string key, std::string content);
  Future<Status> write_if_current(Write& write, FilePointer file);
  Future<Status> write_parts(Write& write, FilePointer file);
  /// Removes the take's outdated files, and then the marker.
  Future<Status> finish_write(Write write);
  /// Repeats finish_write() until it succeeds.
  Detached finish_write_later(Write write, Duration delay);

  RenderQueue& queue_;
  TakeReader& reader_;
  objects::ObjectStore& object_store_;
  KeptFileCleaner& cleaner_;
  /// Bounds the parts in memory, and leaves the object store's threads to reads.
  Semaphore write_permits_;
};

}  // namespace cuckoo::coordinator
