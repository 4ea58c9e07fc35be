#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <vector>

#include "base/future.h"
#include "base/time.h"

namespace cuckoo::store {

using PromiseList = std::list<Promise<Status>>;

/// Passes jobs from the event loop to disk threads.
template <typename Job>
class JobQueue {
 public:
  /// Only the event loop dereferences `promise`.
  struct Entry {
    Job job;
    PromiseList::iterator promise;
  };

  void push_entry(Entry entry) {
    {
      const std::lock_guard lock(mutex_);
      entries_.push_back(std::move(entry));
    }
    condition_.notify_one();
  }

  /// Waits for entries. Returns none once `stop_token` is stopped.
  std::vector<Entry> pop_entries(const std::stop_token& stop_token, size_t max_count) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, stop_token, [&] { return !entries_.empty(); });
    std::vector<Entry> popped;
    while (!stop_token.stop_requested() && !entries_.empty() && popped.size() < max_count) {
      popped.push_back(std::move(entries_.front()));
      entries_.pop_front();
    }
    return popped;
  }

  /// Waits up to `timeout` for entries, and returns all.
  std::vector<Entry> pop_entries_within(const std::stop_token& stop_token, Duration timeout) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, timeout, [&] { return !entries_.empty(); });
    const std::deque<Entry> popped = std::exchange(entries_, {});
    return {popped.begin(), popped.end()};
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<Entry> entries_;
};

}  // namespace cuckoo::store
