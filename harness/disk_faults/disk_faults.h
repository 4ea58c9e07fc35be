#pragma once

#include <atomic>

#include "base/random.h"
#include "store/disk/disk_chunk_store.h"

// Faults for a store on a real disk. The functions that change files throw
// std::filesystem::filesystem_error if they cannot.

namespace cuckoo::harness {

/// Can live in memory shared with the process that injects the faults. All zero means no fault.
struct DiskFaultSwitches {
  /// Added to each sync of a file.
  std::atomic<uint32_t> sync_delay_ms = 0;
  /// The disk reports no free space and fails every write.
  std::atomic<bool> is_full = false;
  /// Writes fail for lack of space although the disk reports some, as under a quota.
  std::atomic<bool> is_over_quota = false;
  /// Plants the bug of acknowledging writes that are not synced.
  std::atomic<bool> skips_sync = false;
};

/// Opens the real disk adapter on a file system that obeys `switches`, and that records how much of
/// each file is synced.
Result<std::unique_ptr<store::ChunkStore>> open_faulty_chunk_store(
    const std::filesystem::path& data_directory, store::PostFunction post,
    const DiskFaultSwitches& switches);

/// Emulates a power loss after the store's process was killed: truncates every file to its synced
/// length. Returns the number of bytes dropped.
uint64_t drop_unsynced_writes(const std::filesystem::path& data_directory);

/// Flips `bit_count` bits drawn uniformly from the store's data and index files. The store may be
/// running. Returns false if there is no data.
bool flip_file_bits(const std::filesystem::path& data_directory, Random& random, size_t bit_count);

/// Truncates one such file, drawn by size, at a random offset. Returns false if there is no data.
bool truncate_random_file(const std::filesystem::path& data_directory, Random& random);

/// Replaces `target` with a copy of `source`. Saves or restores the disk of a store that is stopped
/// or frozen.
void copy_data_directory(const std::filesystem::path& source, const std::filesystem::path& target);

}  // namespace cuckoo::harness
