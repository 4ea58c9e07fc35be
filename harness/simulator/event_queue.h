#pragma once

#include <optional>
#include <queue>
#include <vector>

#include "base/time.h"
#include "base/working_set.h"

namespace cuckoo::simulator {

class Process;

struct Event {
  Time time;
  uint64_t sequence = 0;  ///< Orders the events of one time.
  Process* process = nullptr;
  uint32_t slot = 0;
  const WorkingSet* working_set = nullptr;

  bool operator>(const Event& other) const {
    return time != other.time ? time > other.time : sequence > other.sequence;
  }
};

/// A priority queue that sorts the near future into buckets. Unlike a heap of a large run's events
/// it touches little memory, and it knows the next few events, whose memory can thus be prefetched.
class EventQueue {
 public:
  void push_event(const Event& event);
  /// Removes the earliest event, unless it is after `end_time`.
  std::optional<Event> pop_event(Time end_time);
  /// Returns the event that follows after `distance` others, or null if that is not known yet.
  [[nodiscard]] const Event* peek_event(size_t distance) const {
    return distance < current_.size() ? &current_[current_.size() - 1 - distance] : nullptr;
  }

 private:
  static constexpr int64_t kBucketCount = 512;

  static int64_t get_bucket_index(Time time) { return time.time_since_epoch().count() >> 18; }
  /// Makes the next bucket with an event current. Returns false if none begins by `end_time`.
  bool advance_bucket(Time end_time);

  int64_t current_index_ = 0;
  /// The events up to the end of the current bucket, latest first.
  std::vector<Event> current_;
  /// The following buckets, by index modulo kBucketCount, unsorted.
  std::vector<std::vector<Event>> buckets_{kBucketCount};
  size_t bucketed_count_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> distant_events_;
};

}  // namespace cuckoo::simulator
