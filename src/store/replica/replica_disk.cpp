#include "store/replica/replica_disk.h"

#include "store/client/quorum.h"

namespace cuckoo::store {
namespace {

/// The disk is slow if no write has been faster than kSlowWriteLatency for kSlowWindow.
constexpr Duration kSlowWriteLatency = 400ms;
constexpr Duration kSlowWindow = 3s;

}  // namespace

ReplicaDisk::ReplicaDisk(Environment environment, ChunkStore& chunk_store, uint64_t reserved_bytes,
                         std::function<void()> handle_reset)
    : environment_(environment),
      chunk_store_(chunk_store),
      reserved_bytes_(reserved_bytes),
      handle_reset_(std::move(handle_reset)) {}

Future<Status> ReplicaDisk::await_job(uint64_t incarnation, Future<Status> job) {
  const Status status = co_await job;
  co_return status ? check_incarnation(incarnation) : status;
}

Future<Status> ReplicaDisk::run_write(ChunkStore::WriteJob job) {
  const uint64_t incarnation = get_incarnation();
  write_start_times_.push_back(environment_.scheduler.now());
  auto pending_job = await_job(incarnation, chunk_store_.run_write(std::move(job)));
  const Status status = co_await pending_job;
  write_start_times_.pop_front();
  co_return status;
}

Future<Status> ReplicaDisk::run_read(ChunkStore::ReadJob job) {
  const uint64_t incarnation = get_incarnation();
  return await_job(incarnation, chunk_store_.run_read(std::move(job)));
}

Status ReplicaDisk::check_writable() const {
  if (is_full()) return Error{ErrorCode::kNoCapacity, "the store's disk is full"};
  if (!write_start_times_.empty() &&
      environment_.scheduler.now() - write_start_times_.front() > kAppendTimeout) {
    return Error{ErrorCode::kUnavailable, "the store's disk is stalled"};
  }
  return last_heartbeat_status_;
}

bool ReplicaDisk::is_slow() const {
  return environment_.scheduler.now() - last_fast_write_time_ > kSlowWindow;
}

void ReplicaDisk::record_heartbeat(const Status& status, std::optional<Time> write_start_time) {
  last_heartbeat_status_ = status;
  const Time now = environment_.scheduler.now();
  if (status && write_start_time && now - *write_start_time < kSlowWriteLatency)
    last_fast_write_time_ = now;
}

void ReplicaDisk::observe_reset() {
  const uint64_t reset_count = chunk_store_.get_state().reset_count;
  if (std::exchange(reset_count_, reset_count) == reset_count) return;
  open_time_ = environment_.scheduler.now();
  handle_reset_();
}

void ReplicaDisk::start_incarnation() {
  incarnation_ = environment_.random();
  incarnation_start_ = environment_.scheduler.now();
}

uint64_t ReplicaDisk::get_incarnation() {
  observe_reset();
  return incarnation_;
}

Status ReplicaDisk::check_incarnation(uint64_t incarnation) {
  if (get_incarnation() == incarnation) return {};
  return Error{ErrorCode::kUnavailable, "the store's disk was reset"};
}

}  // namespace cuckoo::store
