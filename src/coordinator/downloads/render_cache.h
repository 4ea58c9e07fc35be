#pragma once

#include <algorithm>
#include <map>

#include "base/scheduler.h"
#include "coordinator/downloads/shared_renderings.h"

namespace cuckoo::coordinator {

/// Keeps recent results in memory. Concurrent requests for one key share one rendering. Failures
/// are not kept.
template <typename T>
class RenderCache {
 public:
  static constexpr size_t kMaxEntryCount = 64;
  static constexpr uint64_t kMaxTotalBytes = 1 << 30;
  /// Also bounds how long the data of a deleted take stays in memory.
  static constexpr Duration kIdleTimeout = 60s;

  RenderCache(Scheduler& scheduler, std::function<uint64_t(const T&)> get_size)
      : scheduler_(scheduler), get_size_(std::move(get_size)) {
    expire_entries();
  }

  Future<Result<T>> get_or_render(const std::string& key, AbandonmentCheck is_abandoned,
                                  const typename SharedRenderings<T>::Render& render) {
    if (const auto entry = entries_.find(key); entry != entries_.end()) {
      entry->second.used_at = scheduler_.now();
      return make_ready_future<Result<T>>(entry->second.value);
    }
    return renderings_.join_or_render(key, std::move(is_abandoned), render);
  }

  [[nodiscard]] bool contains_key(const std::string& key) const { return entries_.contains(key); }

 private:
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
  SharedRenderings<T> renderings_{std::bind_front(&RenderCache::insert_entry, this)};
};

}  // namespace cuckoo::coordinator
