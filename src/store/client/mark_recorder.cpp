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

void MarkRecorder::observe_mark(const std::string& node_id, const pb::WriteMark& mark) {
  // Every disk has a mark without a write.
  if (mark.write_number() != 0) observed_marks_[node_id] = mark;
}

void MarkRecorder::observe_map(const pb::PlacementMap& map) {
  const int history_count = map.branches_size() + (map.is_unconfirmed() ? 1 : 0);
  if (history_count <= std::exchange(history_count_, history_count)) return;
  for (const auto& [node_id, mark] : observed_marks_) {
    if (find_store(map, node_id)) add_mark({node_id, mark});
  }
  if (!is_committing_) commit_marks();
}

Detached MarkRecorder::commit_marks() {
  Scheduler& scheduler = environment_.scheduler;
  is_committing_ = true;
  while (!marks_.empty()) {
    const std::vector batch(marks_.begin(),
                            std::ranges::next(marks_.begin(), kMaxMarksPerCommit, marks_.end()));
    cluster::Transaction transaction;
    for (const auto& [key, mark] : batch)
      transaction.puts.push_back(make_write_mark_put(key.first, mark));
    const size_t waiter_count = batch.size() == marks_.size() ? waiters_.size() : 0;
    const Time commit_time = scheduler.now();
    if (!unconfirmed_time_) unconfirmed_time_ = commit_time;
    const auto revision = co_await environment_.key_value_store.commit(transaction);
    if (revision) {
      unconfirmed_time_.reset();
      for (const auto& [key, mark] : batch) {
        const auto entry = marks_.find(key);
        if (entry != marks_.end() && entry->second.write_number() <= mark.write_number())
          marks_.erase(entry);
      }
      const auto end = marks_.empty() ? waiters_.end() : waiters_.begin() + waiter_count;
      const std::vector waiters(waiters_.begin(), end);
      waiters_.erase(waiters_.begin(), end);
      for (const Promise<>& waiter : waiters) waiter.resolve({});
    }
    co_await scheduler.sleep_for(commit_time + kMarkCommitInterval - scheduler.now());
  }
  unconfirmed_time_.reset();
  is_committing_ = false;
}

}  // namespace cuckoo::store
