#include "cluster/etcd_guard.h"

namespace cuckoo::cluster {
namespace {

/// Paces callers that retry at once.
constexpr Duration kRefusedCallDelay = 5ms;

Error make_replacement_error() { return {ErrorCode::kUnavailable, "etcd has been replaced"}; }

}  // namespace

EtcdGuard::EtcdGuard(Scheduler& scheduler, Random& random, KeyValueStore& etcd,
                     EtcdConnections& connections)
    : scheduler_(scheduler),
      etcd_(etcd),
      verifier_(scheduler, random, etcd, connections, [this] { end_calls(); }) {}

void EtcdGuard::end_calls() {
  ++period_number_;
  for (const auto& [watch_number, end] : std::exchange(watch_ends_, {}))
    scheduler_.schedule_after(0s, [end] { end.resolve(make_replacement_error()); });
}

template <typename T>
Future<Result<T>> EtcdGuard::guard_call(std::function<Future<Result<T>>()> send) {
  if (is_usable()) return send();
  const Promise<Result<T>> outcome;
  if (verifier_.is_checked()) {
    scheduler_.schedule_after(kRefusedCallDelay, [outcome, reason = get_refusal_reason()] {
      outcome.resolve(Error{ErrorCode::kUnavailable, reason});
    });
    return outcome.get_future();
  }
  const auto is_sent = std::make_shared<bool>(false);
  scheduler_.schedule_after(kTimeout, [outcome, is_sent] {
    const bool may_commit = *is_sent && std::is_same_v<T, Revision>;
    outcome.resolve(Error{may_commit ? ErrorCode::kUnknownOutcome : ErrorCode::kUnavailable,
                          "etcd is unavailable: timed out"});
  });
  verifier_.await_check().then([=, this](const Status& status) {
    if (outcome.get_future().is_ready()) return;
    if (!status) return outcome.resolve(status.error());
    *is_sent = true;
    guard_call(send).then([outcome](Result<T> result) { outcome.resolve(std::move(result)); });
  });
  return outcome.get_future();
}

Status EtcdGuard::check_revision(Revision revision, Revision min_revision, uint64_t period_number) {
  if (period_number != period_number_) return make_replacement_error();
  if (revision < min_revision) {
    verify_etcd();
    return make_replacement_error();
  }
  verifier_.record_revision(revision);
  return {};
}

Future<Result<KeyValue>> EtcdGuard::get(std::string key) {
  return guard_call<KeyValue>([this, key = std::move(key)] { return read_key(key); });
}

Future<Result<KeyValue>> EtcdGuard::read_key(std::string key) {
  const Revision min_revision = get_witness().revision();
  const Revision min_key_revision =
      key == get_witness().own_key() ? get_witness().own_key_revision() : 0;
  const uint64_t period_number = period_number_;
  Result<KeyValue> entry = co_await etcd_.get(key);
  if (!entry) co_return entry.error();
  Status status = check_revision(entry->read_revision, min_revision, period_number);
  if (status && entry->revision != 0)
    status = check_revision(entry->revision, min_key_revision, period_number);
  if (!status) co_return status.error();
  co_return std::move(entry);
}

Future<Result<RangePage>> EtcdGuard::get_range(RangeRequest request) {
  return guard_call<RangePage>([this, request = std::move(request)] { return read_page(request); });
}

Future<Result<RangePage>> EtcdGuard::read_page(RangeRequest request) {
  const Revision min_revision = request.revision == 0 ? get_witness().revision() : 0;
  const uint64_t period_number = period_number_;
  Result<RangePage> page = co_await etcd_.get_range(request);
  if (!page) co_return page.error();
  const Status status = check_revision(page->revision, min_revision, period_number);
  if (!status) co_return status.error();
  co_return std::move(page);
}

Future<Result<Revision>> EtcdGuard::commit(Transaction transaction) {
  if (is_usable()) return send_commit(std::move(transaction));
  return guard_call<Revision>(
      [this, write = std::move(transaction)] { return send_commit(write); });
}

Future<Result<Revision>> EtcdGuard::send_commit(Transaction transaction) {
  const Revision min_revision = get_witness().revision();
  const uint64_t period_number = period_number_;
  add_incarnation_condition(transaction);
  auto write = etcd_.commit(std::move(transaction));
  const Result<Revision> revision = co_await write;
  if (!revision) co_return revision;
  const Status status = check_revision(*revision, min_revision, period_number);
  if (!status) co_return Error{ErrorCode::kUnknownOutcome, status.error().message};
  co_return revision;
}

Future<Result<LeaseId>> EtcdGuard::grant_lease(Duration time_to_live) {
  return guard_call<LeaseId>([=, this] { return etcd_.grant_lease(time_to_live); });
}

Future<Status> EtcdGuard::renew_lease(LeaseId lease_id) {
  auto renewal = guard_call<Unit>([=, this] { return etcd_.renew_lease(lease_id); });
  const Status status = co_await renewal;
  // Often the first sign of a replaced etcd.
  if (status.has_error(ErrorCode::kNotFound)) verify_etcd();
  co_return status;
}

Future<Status> EtcdGuard::compact_history(Revision revision) {
  return guard_call<Unit>([=, this] { return etcd_.compact_history(revision); });
}

Future<Error> EtcdGuard::watch(std::string prefix, Revision after_revision, WatchHandler handler) {
  auto permission = guard_call<Unit>([] { return make_ready_future(Status()); });
  const Status status = co_await permission;
  if (!status) co_return status.error();
  const uint64_t watch_number = ++watch_count_;
  Future<Error> end = watch_ends_[watch_number].get_future();
  // A watch cannot be cancelled, so one that has ended is ignored.
  etcd_
      .watch(std::move(prefix), after_revision,
             [this, watch_number, handler = std::move(handler)](const auto& events) {
               if (!watch_ends_.contains(watch_number)) return;
               if (!events.empty()) verifier_.record_revision(events.back().entry.revision);
               handler(events);
             })
      .then([this, watch_number](Error error) {
        if (auto entry = watch_ends_.extract(watch_number))
          entry.mapped().resolve(std::move(error));
      });
  co_return co_await end;
}

}  // namespace cuckoo::cluster
