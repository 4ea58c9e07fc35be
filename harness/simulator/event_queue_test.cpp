#include "harness/simulator/event_queue.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace cuckoo::simulator {
namespace {

TEST(EventQueue, PopsInTheOrderOfAHeap) {
  SeededRandom random(1);
  const auto draw_delay = [&] {
    return Duration(random.draw_index(1ULL << random.draw_index(32)));
  };
  EventQueue queue;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> heap;
  Time now;
  for (uint64_t sequence = 0; sequence < 200'000; ++sequence) {
    if (random.draw_index(5) < 2) {
      const Event event{random.draw_index(50) == 0 ? Time::min() : now + draw_delay(), sequence};
      queue.push_event(event);
      heap.push(event);
      continue;
    }
    const Time end_time = now + draw_delay();
    const std::optional<Event> event = queue.pop_event(end_time);
    ASSERT_EQ(event.has_value(), !heap.empty() && heap.top().time <= end_time);
    now = event ? std::max(now, event->time) : end_time;
    if (!event) continue;
    ASSERT_EQ(event->sequence, heap.top().sequence);
    heap.pop();
  }
}

}  // namespace
}  // namespace cuckoo::simulator
