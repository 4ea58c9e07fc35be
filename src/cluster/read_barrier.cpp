#include "cluster/read_barrier.h"

namespace cuckoo::cluster {

Future<Status> ReadBarrier::run_read(Sender send_read, Duration timeout) {
  const Time start_time = scheduler_.now();
  const Time deadline = start_time + timeout;
  for (bool needs_barrier = header_.term == 0;; needs_barrier = true) {
    // No barrier has yet shown the member's term, or the previous response may have been stale.
    while (needs_barrier) {
      const Status status = co_await wait_for_barrier(deadline);
      if (!status) co_return status;
      needs_barrier = start_time >= send_time_ + kValidity;
    }
    const Header barrier = header_;
    const Time barrier_time = send_time_;
    Future<Result<Header>> reply = send_read(deadline - scheduler_.now());
    // A barrier in the same term shows that the earlier one's leader still led at `start_time`.
    bool is_same_leader = true;
    while (start_time >= send_time_ + kValidity) {
      const Status status = co_await wait_for_barrier(deadline);
      if (!status) {
        // `send_read` can refer to the caller's frame until it resolves.
        std::ignore = co_await reply;
        co_return status;
      }
      is_same_leader = header_.member_id == barrier.member_id && header_.term == barrier.term;
    }
    const Result<Header> header = co_await reply;
    if (!header) co_return header.error();
    is_same_leader &= header->member_id == barrier.member_id && header->term == barrier.term;
    if (header->revision >= barrier.revision && (barrier_time >= start_time || is_same_leader))
      co_return Status();
  }
}

Future<Status> ReadBarrier::wait_for_barrier(Time deadline) {
  const Time now = scheduler_.now();
  if (now >= deadline)
    return make_ready_future<Status>(Error{ErrorCode::kUnavailable, "etcd's reads are stale"});
  const Promise<Status> waiter = waiters_.emplace_back();
  scheduler_.schedule_at(deadline, [waiter] {
    waiter.resolve(Error{ErrorCode::kUnavailable, "etcd is unavailable: timed out"});
  });
  if (waiters_.size() > 1) return waiter.get_future();
  send_barrier_(KeyValueStore::kTimeout).then([this, now](const Result<Header>& header) {
    if (header) {
      header_ = *header;
      send_time_ = now;
    }
    for (const Promise<Status>& promise : std::exchange(waiters_, {}))
      promise.resolve(header ? Status() : header.error());
  });
  return waiter.get_future();
}

}  // namespace cuckoo::cluster
