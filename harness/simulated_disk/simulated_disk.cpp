#include "harness/simulated_disk/simulated_disk.h"

#include <algorithm>

#include "store/replica/take_table.h"

namespace cuckoo::harness {
namespace {

constexpr Duration kReadLatency = 100us;
constexpr Duration kSyncLatency = 2ms;
constexpr Duration kPlantedSyncInterval = 5s;
constexpr size_t kScrubStepBytes = 64 << 10;

using Image = SimulatedDisk::Image;

/// The synced image with unsynced writes on top.
class OverlayTransaction final : public store::DiskTransaction {
 public:
  OverlayTransaction(Image& image, uint64_t& blob_count, const bool& has_read_errors)
      : image_(image), blob_count_(blob_count), has_read_errors_(has_read_errors) {}

  std::optional<std::string> read_record(std::string_view key) override {
    if (const auto write = writes_.find(key); write != writes_.end()) {
      return write->second ? std::optional(write->second->bytes) : std::nullopt;
    }
    const auto entry = image_.find(key);
    return entry == image_.end() ? std::nullopt : std::optional(entry->second.bytes);
  }

  bool read_blob_into(std::string_view key, std::string& output) override {
    const std::optional<std::string> bytes = read_record(key);
    if (bytes && has_read_errors_) {
      ++read_error_count_;
      return false;
    }
    if (bytes) output += *bytes;
    return bytes.has_value();
  }

  [[nodiscard]] size_t get_read_error_count() const override { return read_error_count_; }

  void scan_keys(std::string_view first_key, std::string_view end_key,
                 const Visitor& visitor) override {
    auto entry = image_.lower_bound(first_key);
    auto write = writes_.lower_bound(first_key);
    while (entry != image_.end() || write != writes_.end()) {
      if (write == writes_.end() || (entry != image_.end() && entry->first < write->first)) {
        if (entry->first >= end_key || !visitor(entry->first, entry->second.bytes)) return;
        ++entry;
        continue;
      }
      if (write->first >= end_key) return;
      if (write->second && !visitor(write->first, write->second->bytes)) return;
      if (entry != image_.end() && entry->first == write->first) ++entry;
      ++write;
    }
  }

  /// A cursor is the sequence number of the newest blob when the pass began, and the next key.
  store::ScrubStep scrub_blobs(std::string_view cursor, const Visitor& is_intact) override {
    const uint64_t last_sequence =
        cursor.empty() ? blob_count_ : store::consume_big_endian<uint64_t>(cursor);
    store::ScrubStep step;
    for (auto entry = image_.lower_bound(cursor); entry != image_.end(); ++entry) {
      const auto& [key, blob] = *entry;
      if (blob.blob_sequence == 0 || blob.blob_sequence > last_sequence) continue;
      if (step.byte_count >= kScrubStepBytes) {
        store::append_big_endian(step.next_cursor, last_sequence);
        step.next_cursor += key;
        break;
      }
      step.byte_count += blob.bytes.size();
      if (!is_intact(key, blob.bytes)) step.damaged_keys.push_back(key);
    }
    return step;
  }

  store::ScrubStep find_truncated_blobs(std::string_view) override {
    store::ScrubStep step;
    for (const auto& [key, entry] : image_) {
      if (entry.is_truncated) step.damaged_keys.push_back(key);
    }
    return step;
  }

  void write_record(std::string_view key, std::string_view value) override {
    writes_[std::string(key)] = SimulatedDisk::Entry{std::string(value)};
  }
  void write_blob(std::string_view key, std::string_view bytes) override {
    writes_[std::string(key)] = SimulatedDisk::Entry{std::string(bytes), ++blob_count_};
  }
  void delete_record(std::string_view key) override { writes_[std::string(key)].reset(); }
  void purge_records(std::string_view) override {}
  void delete_blob(std::string_view key) override { delete_record(key); }
  void retire_blob(std::string_view key) override { delete_record(key); }

  [[nodiscard]] bool has_writes() const override { return !writes_.empty(); }
  void discard_writes() { writes_.clear(); }

  void sync_writes() {
    for (auto& [key, entry] : writes_) {
      if (entry) {
        image_[key] = std::move(*entry);
      } else {
        image_.erase(key);
      }
    }
    writes_.clear();
  }

 private:
  Image& image_;
  uint64_t& blob_count_;
  const bool& has_read_errors_;
  size_t read_error_count_ = 0;
  std::map<std::string, std::optional<SimulatedDisk::Entry>, std::less<>> writes_;
};

/// Newest first.
std::vector<SimulatedDisk::Entry*> list_blob_entries(Image& image) {
  std::vector<SimulatedDisk::Entry*> blobs;
  for (auto& [key, entry] : image) {
    if (entry.blob_sequence != 0 && !entry.bytes.empty()) blobs.push_back(&entry);
  }
  std::ranges::sort(blobs, std::greater(), &SimulatedDisk::Entry::blob_sequence);
  return blobs;
}

}  // namespace

class SimulatedDisk::OpenDisk final : public store::ChunkStore {
 public:
  OpenDisk(SimulatedDisk& disk, Scheduler& scheduler)
      : disk_(disk),
        scheduler_(scheduler),
        transaction_(disk.image_, disk.blob_count_, disk.has_read_errors_) {}

  Future<Status> run_write(WriteJob job) override {
    const Promise<Status> promise;
    queued_writes_.push_back({std::move(job), promise, disk_.reset_count_});
    if (!is_committing_) commit_writes();
    return promise.get_future();
  }

  Future<Status> run_read(ReadJob job) override {
    co_await scheduler_.sleep_for(kReadLatency);
    OverlayTransaction synced_view(disk_.image_, disk_.blob_count_, disk_.has_read_errors_);
    job(disk_.acknowledges_early_ ? transaction_ : synced_view);
    co_return Status();
  }

  Future<Status> await_zeroing(store::RetiredBlobs /*retired_blobs*/) override {
    co_await scheduler_.sleep_for(kReadLatency);
    co_return Status();
  }

  [[nodiscard]] store::DiskState get_state() const override {
    return {disk_.is_full_ ? 0 : disk_.free_bytes_,
            disk_.capacity_bytes_,
            disk_.reset_count_,
            disk_.has_quarantined_files_,
            false,
            get_quarantine_id()};
  }

  void delete_quarantined_files(uint64_t quarantine_id) override {
    if (quarantine_id == disk_.quarantine_id_) disk_.has_quarantined_files_ = false;
  }

 private:
  [[nodiscard]] uint64_t get_quarantine_id() const {
    const bool is_latest_reset = disk_.quarantine_id_ == disk_.reset_count_;
    return is_latest_reset && disk_.reset_count_ != initial_reset_count_ ? disk_.quarantine_id_ : 0;
  }

  struct QueuedWrite {
    WriteJob job;
    Promise<Status> promise;
    uint64_t reset_count = 0;
  };

  Detached commit_writes() {
    is_committing_ = true;
    while (!queued_writes_.empty()) {
      co_await scheduler_.sleep_for(kReadLatency);
      const std::vector<QueuedWrite> writes = std::exchange(queued_writes_, {});
      const uint64_t reset_count = disk_.reset_count_;
      for (const QueuedWrite& write : writes) {
        if (write.reset_count == reset_count) write.job(transaction_);
      }
      if (transaction_.has_writes())
        co_await scheduler_.sleep_for(kSyncLatency + disk_.sync_delay_);
      const bool has_failed =
          (disk_.is_full_ && transaction_.has_writes()) || disk_.reset_count_ != reset_count;
      if (has_failed) {
        transaction_.discard_writes();
      } else if (!disk_.acknowledges_early_ || scheduler_.now() >= next_planted_sync_time_) {
        next_planted_sync_time_ = scheduler_.now() + kPlantedSyncInterval;
        transaction_.sync_writes();
      }
      for (const QueuedWrite& write : writes) {
        write.promise.resolve(has_failed || write.reset_count != reset_count
                                  ? Error{ErrorCode::kUnavailable, "the disk write failed"}
                                  : Status());
      }
    }
    is_committing_ = false;
  }

  SimulatedDisk& disk_;
  Scheduler& scheduler_;
  OverlayTransaction transaction_;
  std::vector<QueuedWrite> queued_writes_;
  bool is_committing_ = false;
  const uint64_t initial_reset_count_ = disk_.reset_count_;
  Time next_planted_sync_time_ = Time::min();
};

std::unique_ptr<store::ChunkStore> SimulatedDisk::open_chunk_store(Scheduler& scheduler) {
  return std::make_unique<OpenDisk>(*this, scheduler);
}

void SimulatedDisk::restore_image(Image image) {
  image_ = std::move(image);
  ++reset_count_;
}

bool SimulatedDisk::flip_bits(Random& random, size_t bit_count) {
  const std::vector<Entry*> blobs = list_blob_entries(image_);
  for (size_t index = 0; index < bit_count && !blobs.empty(); ++index) {
    std::string& bytes = blobs[random.draw_index(blobs.size())]->bytes;
    const size_t bit_index = random.draw_index(bytes.size() * 8);
    bytes[bit_index / 8] ^= static_cast<char>(1 << bit_index % 8);
  }
  return !blobs.empty();
}

bool SimulatedDisk::truncate_blobs(size_t byte_count) {
  const std::vector<Entry*> blobs = list_blob_entries(image_);
  for (Entry* blob : blobs) {
    const size_t cut_bytes = std::min(byte_count, blob->bytes.size());
    blob->bytes.resize(blob->bytes.size() - cut_bytes);
    blob->is_truncated |= cut_bytes != 0;
    byte_count -= cut_bytes;
  }
  return !blobs.empty();
}

void SimulatedDisk::visit_synced_frames(const FrameVisitor& visitor) const {
  std::vector<store::ChunkFrame> frames;
  for (const auto& [disk_key, entry] : image_) {
    if (entry.blob_sequence == 0) continue;
    const auto [take_id, key] = store::parse_disk_key(disk_key).value();
    frames.clear();
    store::parse_chunk(entry.bytes, take_id, key, frames);
    for (const store::ChunkFrame& frame : frames) {
      visitor(take_id.room_id, frame.member_id, {key.segment, frame.frame_index, take_id.number},
              as_byte_span(frame.payload));
    }
  }
}

}  // namespace cuckoo::harness
