#include "coordinator/index/index_barrier.h"

namespace cuckoo::coordinator {
namespace {

constexpr Duration kWatchDeliveryTimeout = 1500ms;

Error make_stale_index_error(const std::string& reason) {
  return {ErrorCode::kUnavailable, "this coordinator's index may be out of date: " + reason};
}

}  // namespace

void IndexBarrier::record_progress(const std::vector<cluster::WatchEvent>& changes,
                                   cluster::Revision revision) {
  for (const cluster::WatchEvent& change : changes) {
    if (change.entry.key == key_) key_revision_ = change.is_deleted ? 0 : change.entry.revision;
  }
  if (std::exchange(revision_, revision) == 0) send_heartbeats();
  for (const Scope scope : {Scope::kBarriers, Scope::kAllWrites}) {
    const auto awaited = awaited_revisions_.find(scope);
    if (awaited != awaited_revisions_.end() && awaited->second.first <= revision)
      awaited_revisions_.extract(awaited).mapped().second.resolve(true);
  }
}

Detached IndexBarrier::send_heartbeats() {
  for (;;) {
    const cluster::Revision previous_revision = key_revision_;
    co_await environment_.scheduler.sleep_for(kHeartbeatInterval);
    // While etcd is healthy, another indexer's heartbeat serves this one too.
    const bool is_healthy =
        !is_behind_ && commit_latency_ && *commit_latency_ < kHeartbeatInterval / 2;
    if (key_revision_ == previous_revision || !is_healthy)
      std::ignore = co_await await_watch(Scope::kAllWrites);
  }
}

Future<Status> IndexBarrier::await_watch(Scope scope) {
  if (revision_ == 0)
    return make_ready_future<Status>(
        Error{ErrorCode::kUnavailable, "the rooms are not loaded yet"});
  Future<Status> outcome = queues_[scope].waiters.emplace_back().get_future();
  serve_queue(scope);
  return outcome;
}

Detached IndexBarrier::serve_queue(Scope scope) {
  Queue& queue = queues_[scope];
  if (std::exchange(queue.is_running, true)) co_return;
  while (!queue.waiters.empty()) {
    const std::vector<Promise<Status>> waiters = std::exchange(queue.waiters, {});
    const Status status = co_await run_barrier(scope);
    for (const Promise<Status>& waiter : waiters) waiter.resolve(status);
  }
  queue.is_running = false;
}

Future<Status> IndexBarrier::run_barrier(Scope scope) {
  const bool is_write = scope == Scope::kAllWrites;
  const cluster::Revision min_revision = is_write ? revision_ + 1 : key_revision_;
  auto call = is_write ? write_key() : read_key_revision();
  const Result<cluster::Revision> revision = co_await call;
  if (!revision) co_return make_stale_index_error(revision.error().message);
  if (*revision < min_revision) co_return make_stale_index_error("etcd has been replaced");
  if (*revision > revision_) {
    const Promise<bool> is_delivered;
    awaited_revisions_[scope] = {*revision, is_delivered};
    environment_.scheduler.schedule_after(kWatchDeliveryTimeout,
                                          [is_delivered] { is_delivered.resolve(false); });
  }
  // The promise is out of scope here, so that it and this coroutine form no cycle.
  bool is_current = *revision <= revision_;
  if (!is_current) is_current = co_await awaited_revisions_[scope].second.get_future();
  // A read says nothing about the writes after the key's revision.
  if (is_write || !is_current) is_behind_ = !is_current;
  if (!is_current) co_return make_stale_index_error("its watch of etcd is behind");
  co_return Status();
}

Future<Result<cluster::Revision>> IndexBarrier::read_key_revision() const {
  const auto entry = co_await environment_.key_value_store.get(key_);
  if (!entry) co_return entry.error();
  co_return entry->revision;
}

Future<Result<cluster::Revision>> IndexBarrier::write_key() {
  const Time start_time = environment_.scheduler.now();
  const cluster::Transaction write{.puts = {{key_}}};
  Result<cluster::Revision> revision = co_await environment_.key_value_store.commit(write);
  // A change of etcd member fails a write that is under way.
  if (!revision && environment_.scheduler.now() - start_time < cluster::KeyValueStore::kTimeout / 2)
    revision = co_await environment_.key_value_store.commit(write);
  commit_latency_ =
      revision ? Result<Duration>(environment_.scheduler.now() - start_time) : revision.error();
  co_return revision;
}

}  // namespace cuckoo::coordinator
