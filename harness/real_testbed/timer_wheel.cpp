#include "harness/real_testbed/timer_wheel.h"

#include <utility>

namespace cuckoo::load {

void TimerWheel::add_timer(Time time, Timer timer) {
  const int64_t index = std::max((time - 1ns).time_since_epoch() / kSlotDuration, slot_) + 1;
  Slot& slot = slots_[index % kSlotCount];
  if (slot.capacity() == 0 && !spare_slots_.empty()) {
    slot = std::move(spare_slots_.back());
    spare_slots_.pop_back();
  }
  slot.push_back(std::move(timer));
}

const TimerWheel::Timer* TimerWheel::find_timer(size_t index) const {
  constexpr int64_t kLookaheadSlots = 4;
  for (int64_t offset = 0; offset < kLookaheadSlots; ++offset) {
    const Slot& slot = slots_[(slot_ + offset) % kSlotCount];
    if (index < slot.size()) return &slot[index];
    index -= slot.size();
  }
  return nullptr;
}

bool TimerWheel::run_slot(Time end_time) {
  if (get_time() + kSlotDuration > end_time) return false;
  Slot& slot = slots_[++slot_ % kSlotCount];
  if (slot.empty()) return true;
  for (size_t index = 0; index < slot.size(); ++index) {
    if (const Timer* timer = find_timer(index + 2)) {
      prefetch_captures(timer->callback);
      if (timer->working_set != nullptr) timer->working_set->prefetch_list();
    }
    const Timer* next = find_timer(index + 1);
    if (next != nullptr && next->working_set != nullptr) next->working_set->prefetch_ranges();
    // Destroying the callback now returns its captures to the allocator while they are cached.
    std::exchange(slot[index].callback, nullptr)();
  }
  slot.clear();
  spare_slots_.push_back(std::move(slot));
  return true;
}

}  // namespace cuckoo::load
