#include "coordinator/events/event_compactor.h"

#include <deque>

#include "base/log.h"

namespace cuckoo::coordinator {
namespace {

/// Together, these merge up to 9,600 keys a second. The peak writes 2,500.
constexpr Duration kLogMaintenanceInterval = 100ms;
constexpr size_t kMaxConcurrentRewrites = 16;
constexpr Duration kHistoryCompactionInterval = 10s;
/// etcd advances an idle watch every 10 s.
constexpr size_t kRetainedIntervalCount = 3;
constexpr Duration kArchiveSweepInterval = 60s;
/// While the object store fails, etcd and the indexers hold up to this many times the capacity.
constexpr size_t kMaxCapacityFactor = 4;

}  // namespace

bool EventCompactor::is_first_indexer() {
  const std::vector<std::string>& indexers = roles_.list_indexers();
  return !indexers.empty() && indexers[0] == directory_.get_self().rpc_address();
}

void EventCompactor::start_maintenance() {
  run_maintenance(&EventCompactor::plan_log_maintenance, kLogMaintenanceInterval);
  if (archive_ != nullptr) {
    // Moves run one at a time, so a pause would limit their rate.
    run_maintenance(&EventCompactor::plan_archive_maintenance, 0s);
    sweep_archive();
  }
  compact_history();
}

Detached EventCompactor::run_maintenance(Plan (EventCompactor::*plan)(), Duration busy_interval) {
  for (Duration interval = kLogMaintenanceInterval;;) {
    co_await environment_.scheduler.sleep_for(std::exchange(interval, kLogMaintenanceInterval));
    if (!is_first_indexer() || !directory_.is_connected() || mirror_.is_behind()) continue;
    const std::string incarnation = mirror_.get_incarnation();
    std::vector<cluster::Transaction> transactions = co_await (this->*plan)();
    if (transactions.empty() || incarnation != mirror_.get_incarnation()) continue;
    const cluster::Revision revision =
        co_await commit_plans(environment_.key_value_store, std::move(transactions));
    if (revision != 0) interval = busy_interval;
    // A plan from an earlier copy would only conflict, and an etcd that refuses writes gets a
    // pause.
    const Time deadline = environment_.scheduler.now() + IndexBarrier::kHeartbeatInterval;
    while ((revision == 0 || revision > mirror_.get_end_revision()) &&
           environment_.scheduler.now() < deadline)
      co_await mirror_.wait_for_change(deadline);
  }
}

EventCompactor::Plan EventCompactor::plan_log_maintenance() {
  std::vector<cluster::Transaction> transactions =
      mirror_.get_log().plan_rewrites(kMaxConcurrentRewrites);
  // After a long outage of the indexers, the backlog moves to the archive however large it is.
  if (archive_ == nullptr || (is_archive_failing_ && mirror_.get_log().get_event_count() >
                                                         kMaxCapacityFactor * capacity_)) {
    if (auto trim = mirror_.get_log().plan_trim()) transactions.push_back(std::move(*trim));
  }
  if (auto update = mirror_.get_archive_index().plan_maintenance(compute_expiry_time()))
    transactions.push_back(std::move(*update));
  co_return transactions;
}

EventCompactor::Plan EventCompactor::plan_archive_maintenance() {
  std::vector<cluster::Transaction> transactions;
  std::optional<EventLog::Move> move = mirror_.get_log().plan_move();
  if (!move) co_return transactions;
  if (!move->content.batches().empty()) {
    const cluster::Revision chain_start =
        mirror_.get_archive_index().get_chain_start(move->start_revision);
    Result<pb::EventObject> object = co_await archive_->write_object(std::move(move->content));
    const bool was_failing = std::exchange(is_archive_failing_, !object);
    if (!object) {
      if (!was_failing) log_warning("cannot archive events: {}", object.error().message);
      co_await environment_.scheduler.sleep_for(1s);
      co_return transactions;
    }
    object->set_start_revision(move->start_revision);
    object->set_last_revision(move->last_revision);
    object->set_chain_start_revision(chain_start);
    pb::EventArchiveEntry entry;
    *entry.mutable_object() = std::move(*object);
    move->trim.puts.push_back(EventArchiveIndex::make_entry(entry, environment_.random));
  }
  transactions.push_back(std::move(move->trim));
  co_return transactions;
}

// Two machines' clocks must agree, so that one which is ahead deletes nothing. The monotonic clock
// advances the writer's time, so that objects also expire without new events.
WallTime EventCompactor::compute_expiry_time() {
  const Scheduler& scheduler = environment_.scheduler;
  const int64_t unix_ms = mirror_.get_log().get_last_unix_ms();
  if (std::exchange(last_batch_unix_ms_, unix_ms) != unix_ms)
    last_batch_read_time_ = scheduler.now();
  const WallTime writer_time = WallTime(unix_ms * 1ms) + (scheduler.now() - last_batch_read_time_);
  return std::min(scheduler.get_wall_time(), writer_time) - EventArchive::kRetention;
}

Detached EventCompactor::sweep_archive() {
  for (uint64_t round = 1;; ++round) {
    co_await environment_.scheduler.sleep_for(kArchiveSweepInterval);
    // The cache has the ids of erased users, and objects that may no longer be lost.
    archive_->clear_cache();
    // A log below its capacity has objects only from before a recovery. Requests are billed.
    if (is_first_indexer() && (mirror_.get_log().get_event_count() >= capacity_ || round % 60 == 0))
      co_await archive_->delete_objects_before(compute_expiry_time());
  }
}

// Every command rewrites a room's record, so etcd's history grows by 8 MB a second at the peak.
// A watch that resumes from a compacted revision must list its keys again. So only intervals with
// writes count, and a stall of etcd brings no watch closer to that.
Detached EventCompactor::compact_history() {
  std::string incarnation;
  for (std::deque<cluster::Revision> revisions;;) {
    co_await environment_.scheduler.sleep_for(kHistoryCompactionInterval);
    if (std::exchange(incarnation, mirror_.get_incarnation()) != mirror_.get_incarnation())
      revisions.clear();
    if (mirror_.get_end_revision() <= (revisions.empty() ? 0 : revisions.back())) continue;
    revisions.push_back(mirror_.get_end_revision());
    if (revisions.size() <= kRetainedIntervalCount) continue;
    const cluster::Revision revision = revisions.front();
    revisions.pop_front();
    if (!is_first_indexer()) continue;
    const Status status = co_await environment_.key_value_store.compact_history(revision);
    if (!status) log_warning("cannot compact etcd's history: {}", status.error().message);
  }
}

}  // namespace cuckoo::coordinator
