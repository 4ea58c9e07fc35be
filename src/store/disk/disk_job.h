#pragma once

#include <boost/container/string.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "store/disk/record_index.h"
#include "store/disk/segment_log.h"
#include "store/replica/chunk_store.h"

namespace cuckoo::store {

/// What a job reads and writes.
struct JobFiles {
  RecordIndex& index;
  SegmentLog& log;
  rocksdb::Env& environment;
  /// Increases before each erasure, so that a reader notices one that overtakes it.
  const std::atomic<uint64_t>& erasure_count;
};

/// What write jobs remember of the index.
struct WriteCache {
  static constexpr size_t kMaxEntryCount = 65'536;

  /// Two keys of a take, without their prefix, between which it has no blob. Unlike std::string,
  /// the type holds those 16 bytes inline.
  struct KeyGap {
    boost::container::string previous;
    boost::container::string next;
  };

  /// Every append reads its take's state.
  boost::unordered_flat_map<std::string, std::string> records;
  /// By take prefix, the gap after the take's newest blob. Its next chunks need no lookup.
  boost::unordered_flat_map<std::string, KeyGap> key_gaps;
};

/// Runs `job` in a transaction, and commits that.
rocksdb::Status run_write_job(const JobFiles& files, WriteCache& cache,
                              const ChunkStore::WriteJob& job);
rocksdb::Status run_read_job(const JobFiles& files, const ChunkStore::ReadJob& job);
/// Returns the extent of the newest commit in the segment log.
std::optional<Extent> read_log_tail(DiskReader& reader);
rocksdb::Status write_log_tail(rocksdb::DB& index, Extent tail);

}  // namespace cuckoo::store
