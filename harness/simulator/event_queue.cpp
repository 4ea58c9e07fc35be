#include "harness/simulator/event_queue.h"

#include <algorithm>

namespace cuckoo::simulator {

void EventQueue::push_event(const Event& event) {
  const int64_t index = get_bucket_index(event.time);
  if (index <= current_index_) {
    current_.insert(std::ranges::lower_bound(current_, event, std::greater()), event);
  } else if (index - current_index_ < kBucketCount) {
    buckets_[index % kBucketCount].push_back(event);
    ++bucketed_count_;
  } else {
    distant_events_.push(event);
  }
}

std::optional<Event> EventQueue::pop_event(Time end_time) {
  if ((current_.empty() && !advance_bucket(end_time)) || current_.back().time > end_time)
    return std::nullopt;
  const Event event = current_.back();
  current_.pop_back();
  return event;
}

bool EventQueue::advance_bucket(Time end_time) {
  const auto get_distant_index = [this] {
    return distant_events_.empty() ? INT64_MAX : get_bucket_index(distant_events_.top().time);
  };
  const int64_t distant_index = get_distant_index();
  int64_t index = bucketed_count_ == 0 ? distant_index : current_index_ + 1;
  while (index < distant_index && buckets_[index % kBucketCount].empty()) ++index;
  if (index > get_bucket_index(end_time)) return false;
  current_index_ = index;
  current_.swap(buckets_[index % kBucketCount]);
  bucketed_count_ -= current_.size();
  for (; get_distant_index() == index; distant_events_.pop())
    current_.push_back(distant_events_.top());
  std::ranges::sort(current_, std::greater());
  return true;
}

}  // namespace cuckoo::simulator
