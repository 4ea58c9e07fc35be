#include "mixer/realtime/room_schedule.h"

#include <algorithm>

#include "base/check.h"

namespace cuckoo::mixer {

RoomSchedule::RoomSchedule(size_t room_capacity) {
  rooms_.reserve(room_capacity);
  due_times_.reserve(room_capacity);
  due_indices_.reserve(room_capacity);
  nearly_due_indices_.reserve(room_capacity);
}

void RoomSchedule::add_room(MixRoom& room) {
  CUCKOO_CHECK(rooms_.size() < rooms_.capacity());
  room.schedule_index = rooms_.size();
  rooms_.push_back(&room);
  due_times_.push_back(room.get_due_time());
}

void RoomSchedule::remove_room(const MixRoom& room) {
  const size_t index = room.schedule_index;
  rooms_[index] = rooms_.back();
  rooms_[index]->schedule_index = index;
  due_times_[index] = due_times_.back();
  rooms_.pop_back();
  due_times_.pop_back();
}

void RoomSchedule::find_due_rooms(Time now) {
  const Time nearly_due_time = now + (MixRoom::kMaxMixEarliness - MixRoom::kDueEarliness);
  Time later_due_time = Time::max();
  due_indices_.clear();
  nearly_due_indices_.clear();
  uint32_t index = 0;
  for (const Time due_time : due_times_) {
    if (due_time > nearly_due_time) {
      later_due_time = std::min(later_due_time, due_time);
    } else {
      (due_time <= now ? due_indices_ : nearly_due_indices_).push_back(index);
      rooms_[index]->prefetch_header();
    }
    ++index;
  }
  later_due_time_ = later_due_time;
}

MixBatch RoomSchedule::select_batch(Time now, OverloadDetector& overload) {
  find_due_rooms(now);
  const auto urgent =
      std::span(due_indices_).first(std::min(due_indices_.size(), MixBatch::kMaxRoomCount));
  std::ranges::partial_sort(due_indices_, due_indices_.begin() + std::ssize(urgent), {},
                            [this](uint32_t index) { return rooms_[index]->get_deadline_time(); });
  const auto oldest =
      std::ranges::find_if(urgent, [this](uint32_t index) { return rooms_[index]->is_mixing(); });
  if (oldest != urgent.end()) {
    overload.record_work(now, rooms_[*oldest]->get_deadline_time());
  } else if (urgent.size() == due_indices_.size()) {
    overload.record_work(now, now);
  }

  MixBatch batch;
  for (const uint32_t index : urgent) batch.try_add_room(*rooms_[index], now);
  if (batch.get_rooms().size() < due_indices_.size() || !batch.is_partly_filled()) return batch;
  // Spare lanes cost as much as used ones.
  for (const uint32_t index : nearly_due_indices_) {
    if (rooms_[index]->is_mixable(now)) batch.try_add_room(*rooms_[index], now);
  }
  return batch;
}

Time RoomSchedule::find_next_due_time() const {
  Time next_due = later_due_time_;
  for (const uint32_t index : due_indices_) next_due = std::min(next_due, due_times_[index]);
  for (const uint32_t index : nearly_due_indices_) next_due = std::min(next_due, due_times_[index]);
  return next_due;
}

}  // namespace cuckoo::mixer
