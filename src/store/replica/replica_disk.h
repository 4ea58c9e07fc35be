#pragma once

#include <deque>

#include "store/replica/store_node.h"

namespace cuckoo::store {

/// A store's disk as its services use it: with its health, and in incarnations. No work may combine
/// what it has read in two incarnations, because the disk can have lost writes in between.
class ReplicaDisk {
 public:
  /// `handle_reset` runs when the files have been reopened, and must call start_incarnation().
  ReplicaDisk(Environment environment, ChunkStore& chunk_store, uint64_t reserved_bytes,
              std::function<void()> handle_reset);

  /// Like ChunkStore's, but also fail if the incarnation has changed while the job was pending.
  Future<Status> run_write(ChunkStore::WriteJob job);
  Future<Status> run_read(ChunkStore::ReadJob job);
  [[nodiscard]] DiskState get_state() const { return chunk_store_.get_state(); }
  void delete_quarantined_files(uint64_t id) { chunk_store_.delete_quarantined_files(id); }

  /// Fails if the disk is full, failing or stalled.
  [[nodiscard]] Status check_writable() const;
  [[nodiscard]] bool is_full() const { return get_state().free_bytes < reserved_bytes_; }
  [[nodiscard]] bool is_slow() const;
  /// The outcome of a periodic job. Only one with a `write_start_time` shows the disk's speed.
  void record_heartbeat(const Status& status, std::optional<Time> write_start_time = {});

  /// Calls `handle_reset` if the files have been reopened since the last call.
  void observe_reset();
  void start_incarnation();
  /// Random. Calls observe_reset() first.
  uint64_t get_incarnation();
  /// The same without that call.
  [[nodiscard]] uint64_t peek_incarnation() const { return incarnation_; }
  /// Fails unless get_incarnation() still returns `incarnation`.
  Status check_incarnation(uint64_t incarnation);
  [[nodiscard]] Time get_incarnation_start() const { return incarnation_start_; }
  /// The start of the process, or the last reset. Later incarnations can have the same files.
  [[nodiscard]] Time get_open_time() const { return open_time_; }

 private:
  Future<Status> await_job(uint64_t incarnation, Future<Status> job);

  const Environment environment_;
  ChunkStore& chunk_store_;
  const uint64_t reserved_bytes_;
  const std::function<void()> handle_reset_;
  uint64_t reset_count_ = chunk_store_.get_state().reset_count;
  uint64_t incarnation_ = environment_.random();
  Time incarnation_start_ = environment_.scheduler.now();
  Time open_time_ = incarnation_start_;
  std::deque<Time> write_start_times_;
  Time last_fast_write_time_ = incarnation_start_;
  Status last_heartbeat_status_;
};

}  // namespace cuckoo::store
