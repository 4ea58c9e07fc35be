#include "coordinator/webhooks/delivery_window.h"

#include <algorithm>

namespace cuckoo::coordinator {

DeliveryWindow::DeliveryWindow(const pb::WebhookCursor& cursor, std::set<api::EventType> types)
    : has_gap(cursor.has_gap()), types_(std::move(types)), resumed_revision_(cursor.revision()) {
  if (!types_.empty()) types_.insert(api::EVENT_HISTORY_UNVERIFIED);
  for (const pb::WebhookCursor::PendingRoom& room : cursor.pending_rooms()) {
    resumed_rooms_[room.room_id()] = room.revision();
    read_revision_ = std::min(read_revision_, room.revision() - 1);
  }
}

bool DeliveryWindow::is_acknowledged(RoomId room_id, cluster::Revision revision) const {
  if (revision > resumed_revision_) return false;
  const auto room = resumed_rooms_.find(room_id);
  return room == resumed_rooms_.end() || revision < room->second;
}

std::vector<RoomId> DeliveryWindow::add_batches(const pb::EventSegment& batches,
                                                cluster::Revision last_revision) {
  std::vector<RoomId> new_room_ids;
  for (const pb::EventBatch& batch : batches.batches()) {
    for (int index = 0; index < batch.events_size(); ++index) {
      const api::Event& event = batch.events(index);
      if (!types_.empty() && !types_.contains(event.type())) continue;
      if (is_acknowledged(event.room_id(), batch.revision())) continue;
      auto& queue = queues_[event.room_id()];
      if (queue.empty()) new_room_ids.push_back(event.room_id());
      queue.push_back({batch.revision(), batch.id(), index, batch.unix_ms()});
      ++event_count_;
    }
  }
  read_revision_ = last_revision;
  return new_room_ids;
}

bool DeliveryWindow::remove_first_event(RoomId room_id) {
  auto& queue = queues_.at(room_id);
  queue.pop_front();
  --event_count_;
  if (!queue.empty()) return true;
  queues_.erase(room_id);
  return false;
}

std::optional<int64_t> DeliveryWindow::find_oldest_unix_ms() const {
  std::optional<int64_t> oldest_unix_ms;
  for (const auto& [room_id, queue] : queues_) {
    const int64_t unix_ms = queue.front().unix_ms;
    if (unix_ms != 0) oldest_unix_ms = std::min(unix_ms, oldest_unix_ms.value_or(unix_ms));
  }
  return oldest_unix_ms;
}

pb::WebhookCursor DeliveryWindow::make_cursor() const {
  std::vector<std::pair<cluster::Revision, RoomId>> rooms;
  rooms.reserve(queues_.size());
  for (const auto& [room_id, queue] : queues_) rooms.emplace_back(queue.front().revision, room_id);
  if (read_revision_ < resumed_revision_) {
    // These rooms can have more pending events, which have not been read again yet.
    for (const auto& [room_id, revision] : resumed_rooms_) {
      if (!queues_.contains(room_id))
        rooms.emplace_back(std::max(revision, read_revision_ + 1), room_id);
    }
  }
  pb::WebhookCursor cursor;
  cursor.set_has_gap(has_gap);
  cursor.set_revision(std::max(read_revision_, resumed_revision_));
  if (rooms.size() > kMaxCursorRoomCount) {
    const auto first_omitted = rooms.begin() + kMaxCursorRoomCount;
    std::ranges::nth_element(rooms, first_omitted);
    cursor.set_revision(first_omitted->first - 1);
    rooms.erase(first_omitted, rooms.end());
  }
  for (const auto& [revision, room_id] : rooms) {
    pb::WebhookCursor::PendingRoom& room = *cursor.add_pending_rooms();
    room.set_room_id(room_id);
    room.set_revision(revision);
  }
  return cursor;
}

}  // namespace cuckoo::coordinator
