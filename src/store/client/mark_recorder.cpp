#include "store/client/mark_recorder.h"

#include "store/client/write_receipt.h"

namespace cuckoo::store {
namespace {

/// Bounds a mixer's load on etcd while one of its stores is down.
constexpr Duration kMarkCommitInterval = 100ms;
/// etcd allows a transaction 128 operations.
constexpr size_t kMaxMarksPerCommit = 100;

}  // namespace

void MarkRecorder::add_mark(const StoreMark& store_mark) {
  const auto& [node_id, mark] = store_mark;
  if (mark.incarnation() == 0) return;
  pb::WriteMark& newest = marks_[{node_id, mark.incarnation()}];
  if (mark.write_number() >= newest.write_number()) newest = mark;
}

Future<> MarkRecorder::record_marks() {
  Scheduler& scheduler = environment_.scheduler;
  if (marks_.empty() || (unconfirmed_time_ && scheduler.now() >= *unconfirmed_time_ + kTimeout))
    return make_ready_future(Unit());
  const Promise<> promise = waiters_.emplace_back();
  scheduler.schedule_after(kTimeout, [promise] { promise.resolve({}); });
  if (!is_committing_) commit_marks();
  return promise.get_future();
}

Detached MarkRecorder::commit_marks() {
  Scheduler& scheduler = environment_.scheduler;
  is_committing_ = true;
  while (!marks_.empty()) {
    cluster::Transaction transaction;
    while (!marks_.empty() && transaction.puts.size() < kMaxMarksPerCommit) {
      const auto entry = marks_.extract(marks_.begin());
      transaction.puts.push_back(make_write_mark_put(entry.key().first, entry.mapped()));
    }
    std::vector<Promise<>> waiters;
    if (marks_.empty()) waiters.swap(waiters_);
    const Time start_time = scheduler.now();
    if (!unconfirmed_time_) unconfirmed_time_ = start_time;
    // A mark is not retried for longer: its store may have been rebuilt on another disk by then.
    do {
      const Time commit_time = scheduler.now();
      const auto revision = co_await environment_.key_value_store.commit(transaction);
      if (revision) {
        unconfirmed_time_.reset();
        for (const Promise<>& waiter : waiters) waiter.resolve({});
      }
      co_await scheduler.sleep_for(commit_time + kMarkCommitInterval - scheduler.now());
    } while (unconfirmed_time_ && scheduler.now() < start_time + kTimeout);
  }
  unconfirmed_time_.reset();
  is_committing_ = false;
}

}  // namespace cuckoo::store
