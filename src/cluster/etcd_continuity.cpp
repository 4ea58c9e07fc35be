#include "cluster/etcd_continuity.h"

namespace cuckoo::cluster {
namespace {

/// Outlasts an election. A failed probe costs only a confirmation of etcd.
constexpr Duration kContinuityProbeTimeout = 3s;
constexpr Duration kContinuityAttemptTimeout = 500ms;
constexpr Duration kContinuityRetryDelay = 50ms;

}  // namespace

Future<bool> await_any_success(std::vector<Future<Status>> attempts) {
  const Promise<bool> outcome;
  const auto pending_count = std::make_shared<size_t>(attempts.size());
  if (attempts.empty()) outcome.resolve(false);
  for (Future<Status>& attempt : attempts) {
    attempt.then([outcome, pending_count](const Status& status) {
      if (--*pending_count == 0 || status) outcome.resolve(static_cast<bool>(status));
    });
  }
  return outcome.get_future();
}

Future<uint64_t> EtcdContinuity::await_period() {
  while (!is_period_known()) {
    Future<> end = waiters_.emplace_back().get_future();
    if (waiters_.size() == 1) probe_older_connections();
    co_await end;
  }
  co_return period_;
}

Detached EtcdContinuity::probe_older_connections() {
  const uint64_t last_number = connections_.get_last_connection_number();
  const Time deadline = scheduler_.now() + kContinuityProbeTimeout;
  bool is_answered = false;
  while (scheduler_.now() < deadline) {
    auto probes = connections_.probe_connections(probed_number_, kContinuityAttemptTimeout);
    if (probes.empty()) break;
    Future<bool> answer = await_any_success(std::move(probes));
    is_answered = co_await answer;
    if (is_answered) break;
    co_await scheduler_.sleep_for(kContinuityRetryDelay);
  }
  if (!is_answered) start_period();
  probed_number_ = last_number;
  for (const Promise<>& waiter : std::exchange(waiters_, {})) waiter.resolve({});
}

void EtcdContinuity::start_period() {
  ++period_;
  start_revision_.reset();
}

void EtcdContinuity::record_revision(uint64_t period, Revision revision) {
  if (period == period_ && !start_revision_) start_revision_ = revision;
}

}  // namespace cuckoo::cluster
