#include "cluster/etcd_confirmation.h"

#include "cluster/etcd_attestation.h"

namespace cuckoo::cluster {
namespace {
constexpr Duration kPeriodPollInterval = 100ms;
}  // namespace

EtcdConfirmation::EtcdConfirmation(Environment environment,
                                   std::function<Future<Status>()> ask_witnesses,
                                   std::optional<uint64_t> confirmed_period)
    : environment_(environment),
      ask_witnesses_(std::move(ask_witnesses)),
      confirmed_period_(confirmed_period) {
  monitor_period();
}

Detached EtcdConfirmation::monitor_period() {
  for (;;) {
    co_await environment_.scheduler.sleep_for(kPeriodPollInterval);
    if (waiters_.empty() && environment_.etcd_guard.is_usable()) confirm_etcd();
  }
}

Future<Status> EtcdConfirmation::confirm_etcd() {
  if (is_confirmed()) return make_ready_future(Status());
  const Promise<Status> outcome = waiters_.emplace_back();
  environment_.scheduler.schedule_after(kTimeout, [outcome] {
    outcome.resolve(Error{ErrorCode::kUnavailable, "etcd is unavailable or not yet confirmed"});
  });
  if (waiters_.size() == 1) run_confirmation();
  return outcome.get_future();
}

Detached EtcdConfirmation::run_confirmation() {
  Status status;
  while (status) {
    const uint64_t period = co_await continuity_.await_period();
    if (confirmed_period_ == period) break;
    status = co_await verify_period();
    if (status) confirmed_period_ = period;
  }
  if (!status) status = Error{ErrorCode::kUnavailable, status.error().message};
  for (const Promise<Status>& waiter : std::exchange(waiters_, {})) waiter.resolve(status);
}

Future<Status> EtcdConfirmation::verify_period() {
  const uint64_t period = continuity_.get_period();
  if (checked_period_ == period && environment_.etcd_guard.is_usable())
    co_return co_await ask_witnesses_();
  Status status = co_await environment_.etcd_guard.verify_etcd();
  const uint64_t current_period = co_await continuity_.await_period();
  // The witnesses are asked only once the period has its start revision. The caller tries again.
  if (current_period != period) co_return status;
  if (status) status = co_await verify_log_index(environment_);
  if (!status) co_return status;
  checked_period_ = period;
  co_return co_await ask_witnesses_();
}

Future<Result<KeyValue>> EtcdConfirmation::get(std::string key) {
  Result<KeyValue> entry = co_await etcd_.get(key);
  if (!entry) co_return entry.error();
  const Status status = co_await confirm_etcd();
  if (!status) co_return status.error();
  co_return std::move(entry);
}

Future<Result<Revision>> EtcdConfirmation::commit(Transaction transaction) {
  Status status = co_await confirm_etcd();
  if (!status) {
    // Like every call, it must not resolve before it returns.
    co_await environment_.scheduler.sleep_for(0s);
    co_return status.error();
  }
  auto write = etcd_.commit(std::move(transaction));
  const Result<Revision> revision = co_await write;
  if (!revision) co_return revision;
  // The write can be the first call on a connection to a backup.
  status = co_await confirm_etcd();
  if (!status) co_return Error{ErrorCode::kUnknownOutcome, status.error().message};
  co_return revision;
}

}  // namespace cuckoo::cluster
