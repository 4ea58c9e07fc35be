#include "store/replica/request_gate.h"

namespace cuckoo::store {
namespace {

/// Exceeds a poll's timeout plus its interval. Otherwise a held poll would cause the next gap.
constexpr Duration kMaxRequestGap = 2s;
/// Peers and mixers show their write marks within this time, also while etcd is down.
constexpr Duration kGapCheckTimeout = 2s;
constexpr Duration kGapCheckRetryDelay = 100ms;

}  // namespace

bool RequestGate::admit_request() {
  const Time now = scheduler_.now();
  const std::optional<Time> previous_time = std::exchange(last_request_time_, now);
  if (previous_time && now - *previous_time > kMaxRequestGap) run_check(++gap_count_);
  return checked_gap_count_ == gap_count_;
}

Future<> RequestGate::wait_until_open() { return waiters_.emplace_back().get_future(); }

Detached RequestGate::run_check(uint64_t gap_number) {
  scheduler_.schedule_after(kGapCheckTimeout, [this, gap_number] { release_requests(gap_number); });
  while (gap_number == gap_count_ && gap_number != checked_gap_count_) {
    const Status status = co_await check_();
    if (status) co_return release_requests(gap_number);
    co_await scheduler_.sleep_for(kGapCheckRetryDelay);
  }
}

void RequestGate::release_requests(uint64_t gap_number) {
  if (gap_number != gap_count_) return;
  checked_gap_count_ = gap_number;
  for (const Promise<>& waiter : std::exchange(waiters_, {})) waiter.resolve({});
}

}  // namespace cuckoo::store
