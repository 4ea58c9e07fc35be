#pragma once

#include "benchmarks/api/benchmark_cluster.h"

namespace cuckoo::benchmarks {

/// Times each take from the first attempt to stop it until the event feed reports it finished.
/// Thread-safe.
class TakeTracker {
 public:
  explicit TakeTracker(LatencyTable& latencies) : latencies_(latencies) {}

  /// `burst_start_time` is set if the stop is part of a burst.
  void record_stop(TakeId take_id, Time now, std::optional<Time> burst_start_time) {
    const std::lock_guard lock(mutex_);
    stops_[take_id] = {now, burst_start_time};
  }

  void record_finish(TakeId take_id, Time now) {
    const std::lock_guard lock(mutex_);
    const auto entry = stops_.extract(take_id);
    if (!entry) return;
    const Stop& stop = entry.mapped();
    latencies_.add_sample("take finished, from its stop", now - stop.time);
    if (stop.burst_start_time)
      latencies_.add_sample("take finished, from burst start", now - *stop.burst_start_time);
  }

  struct Backlog {
    size_t take_count = 0;
    Duration max_age{};
  };
  /// The takes that are stopped and not finished.
  Backlog get_backlog(Time now) {
    const std::lock_guard lock(mutex_);
    Backlog backlog{stops_.size()};
    for (const auto& [take_id, stop] : stops_)
      backlog.max_age = std::max(backlog.max_age, now - stop.time);
    return backlog;
  }

 private:
  struct Stop {
    Time time;
    std::optional<Time> burst_start_time;
  };

  LatencyTable& latencies_;
  std::mutex mutex_;
  std::map<TakeId, Stop> stops_;
};

}  // namespace cuckoo::benchmarks
