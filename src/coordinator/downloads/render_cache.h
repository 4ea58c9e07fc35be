#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/scheduler.h"

namespace cuckoo::coordinator {

/// Returns true once nobody waits for a result. Called on the event loop.
using AbandonmentCheck = std::function<bool()>;

/// Keeps recent renderings, because a browser asks for the same file at every seek. Concurrent
/// requests for one key share one rendering. Failures are not kept.
template <typename T>
class RenderCache {
 public:
  static constexpr size_t kMaxEntryCount = 64;
  static constexpr uint64_t kMaxTotalBytes = 1 << 30;
  /// Also bounds how long the audio of a deleted take stays in a temporary file.
  static constexpr Duration kIdleTimeout = 60s;

  RenderCache(Scheduler& scheduler, std::function<uint64_t(const T&)> get_size)
      : scheduler_(scheduler), get_size_(std::move(get_size)) {
    expire_entries();
  }

  /// `render` gets a check that is true if every request for `key` was abandoned before it ended.
  Future<Result<T>> get_or_render(
      const std::string& key, AbandonmentCheck is_abandoned,
      const std::function<Future<Result<T>>(AbandonmentCheck)>& render) {
    if (const auto entry = entries_.find(key); entry != entries_.end()) {
      entry->second.used_at = scheduler_.now();
      return make_ready_future<Result<T>>(entry->second.value);
    }
    std::shared_ptr<Rendering>& slot = renderings_[key];
    if (!slot || slot->is_cancelled) slot = std::make_shared<Rendering>();
    const std::shared_ptr<Rendering> rendering = slot;
    Future<Result<T>> future =
        rendering->waiters.emplace_back(Waiter{std::move(is_abandoned)}).promise.get_future();
    if (rendering->waiters.size() == 1) {
      // A worker can destroy the check, but not the waiters, which belong to the event loop.
      render([weak_rendering = std::weak_ptr(rendering)] {
        const auto unfinished = weak_rendering.lock();
        return unfinished && unfinished->cancel_if_abandoned();
      }).then(std::bind_front(&RenderCache::finish_rendering, this, key, rendering));
    }
    return future;
  }

 private:
  struct Waiter {
    AbandonmentCheck is_abandoned;
    Promise<Result<T>> promise;
  };

  struct Rendering {
    bool cancel_if_abandoned() {
      is_cancelled |=
          std::ranges::all_of(waiters, [](const Waiter& waiter) { return waiter.is_abandoned(); });
      return is_cancelled;
    }

    std::vector<Waiter> waiters;
    bool is_cancelled = false;
  };

  void finish_rendering(const std::string& key, const std::shared_ptr<Rendering>& rendering,
                        const Result<T>& result) {
    if (const auto slot = renderings_.find(key);
        slot != renderings_.end() && slot->second == rendering)
      renderings_.erase(slot);
    if (result && !rendering->is_cancelled) insert_entry(key, *result);
    for (const Waiter& waiter : rendering->waiters) waiter.promise.resolve(result);
  }

  struct Entry {
    T value;
    Time used_at;
  };

  void insert_entry(const std::string& key, const T& value) {
    uint64_t total_bytes = get_size_(value);
    if (total_bytes > kMaxTotalBytes) return;
    for (const auto& [other_key, entry] : entries_) total_bytes += get_size_(entry.value);
    while (entries_.size() >= kMaxEntryCount ||
           (total_bytes > kMaxTotalBytes && !entries_.empty())) {
      const auto oldest = std::ranges::min_element(
          entries_, {}, [](const auto& item) { return item.second.used_at; });
      total_bytes -= get_size_(oldest->second.value);
      entries_.erase(oldest);
    }
    entries_.emplace(key, Entry{value, scheduler_.now()});
  }

  Detached expire_entries() {
    for (;;) {
      co_await scheduler_.sleep_for(kIdleTimeout / 6);
      const Time cutoff = scheduler_.now() - kIdleTimeout;
      std::erase_if(entries_, [cutoff](const auto& item) { return item.second.used_at < cutoff; });
    }
  }

  Scheduler& scheduler_;
  std::function<uint64_t(const T&)> get_size_;
  std::map<std::string, Entry> entries_;
  std::map<std::string, std::shared_ptr<Rendering>> renderings_;
};

}  // namespace cuckoo::coordinator
