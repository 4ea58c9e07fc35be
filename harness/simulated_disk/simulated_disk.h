#pragma once

#include <map>
#include <memory>

#include "base/bytes.h"
#include "base/frame.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/scheduler.h"
#include "store/replica/chunk_store.h"

namespace cuckoo::harness {

/// A store's disk in virtual time. It outlives the runs of its store process.
class SimulatedDisk {
 public:
  static constexpr uint64_t kCapacityBytes = uint64_t{1} << 40;

  struct Entry {
    std::string bytes;
    /// Position of a blob in write order, from 1. 0 for a record.
    uint64_t blob_sequence = 0;
    bool is_truncated = false;
  };
  using Image = std::map<std::string, Entry, std::less<>>;
  using FrameVisitor = std::function<void(RoomId, MemberId, Stamp, ByteSpan payload)>;

  /// Returns the disk as one run of a process sees it. Writes sync on timers of `scheduler`, so
  /// ending the process drops every unsynced write.
  std::unique_ptr<store::ChunkStore> open_chunk_store(Scheduler& scheduler);

  /// Adds `delay` to every sync.
  void set_sync_delay(Duration delay) { sync_delay_ = delay; }
  /// A full disk reports no free space and fails every write.
  void set_full(bool is_full) { is_full_ = is_full; }
  /// Sets the sizes that the disk reports. Writes do not change them.
  void set_space(uint64_t free_bytes, uint64_t capacity_bytes = kCapacityBytes) {
    free_bytes_ = free_bytes;
    capacity_bytes_ = capacity_bytes;
  }
  /// Reads of blobs fail with an I/O error, and their bytes stay intact.
  void set_read_errors(bool has_read_errors) { has_read_errors_ = has_read_errors; }
  /// Plants the bug of acknowledging writes 5 s before they are synced.
  void plant_early_acknowledgement() { acknowledges_early_ = true; }

  [[nodiscard]] Image copy_image() const { return image_; }
  /// Replaces the contents. A running store sees a reset, as after corruption of its index.
  void restore_image(Image image);
  void wipe_contents() { restore_image({}); }
  /// Like wipe_contents(), but the disk reports that it keeps the old files.
  void quarantine_contents() {
    wipe_contents();
    has_quarantined_files_ = true;
    quarantine_id_ = reset_count_;
  }
  [[nodiscard]] bool has_quarantined_files() const { return has_quarantined_files_; }
  /// Flips `bit_count` random bits of random blobs. Returns false if there is no blob.
  bool flip_bits(Random& random, size_t bit_count);
  /// Flips one bit of the blob.
  void corrupt_blob(const std::string& key) { image_.at(key).bytes.back() ^= 1; }
  /// Cuts the newest `byte_count` bytes of blob data. Returns false if there is no blob.
  bool truncate_blobs(size_t byte_count);

  /// Visits every frame of every intact synced chunk, duplicates included.
  void visit_synced_frames(const FrameVisitor& visitor) const;

 private:
  class OpenDisk;

  Image image_;
  uint64_t blob_count_ = 0;
  uint64_t reset_count_ = 0;
  uint64_t quarantine_id_ = 0;
  uint64_t free_bytes_ = kCapacityBytes;
  uint64_t capacity_bytes_ = kCapacityBytes;
  Duration sync_delay_{};
  bool is_full_ = false;
  bool has_read_errors_ = false;
  bool has_quarantined_files_ = false;
  bool acknowledges_early_ = false;
};

}  // namespace cuckoo::harness
