#pragma once

#include <list>
#include <map>
#include <set>

#include "base/ids.h"
#include "cluster/feed_events.pb.h"
#include "cluster/key_value_store.h"
#include "coordinator/webhooks/webhook_cursor.pb.h"

namespace cuckoo::coordinator {

/// The events that one endpoint's sender has read and the receiver has not acknowledged, in one
/// queue per room. It holds only their positions, so an erasure need not find them here.
class DeliveryWindow {
 public:
  /// Bounds the size of a cursor. With more pending rooms, its revision is older.
  static constexpr size_t kMaxCursorRoomCount = 256;

  struct Position {
    cluster::Revision revision = 0;
    uint64_t batch_id = 0;
    int event_index = 0;
    int64_t unix_ms = 0;
  };

  /// Resumes after `cursor`. Events of other types than `types` are skipped, unless it is empty.
  DeliveryWindow(const pb::WebhookCursor& cursor, std::set<api::EventType> types);

  /// The batches up to this revision have been added.
  [[nodiscard]] cluster::Revision get_read_revision() const { return read_revision_; }
  [[nodiscard]] size_t get_event_count() const { return event_count_; }
  /// Adds the batches up to `last_revision`, and returns the rooms whose queues were empty.
  std::vector<RoomId> add_batches(const pb::EventSegment& batches, cluster::Revision last_revision);

  /// The room's queue must not be empty.
  [[nodiscard]] const Position& get_first_event(RoomId room_id) const {
    return queues_.at(room_id).front();
  }
  /// Returns true if the room has more events.
  bool remove_first_event(RoomId room_id);
  /// The time of the oldest event, or nothing if there is none.
  [[nodiscard]] std::optional<int64_t> find_oldest_unix_ms() const;

  /// Events are lost, and the receiver has not acknowledged that.
  bool has_gap = false;

  [[nodiscard]] pb::WebhookCursor make_cursor() const;

 private:
  [[nodiscard]] bool is_acknowledged(RoomId room_id, cluster::Revision revision) const;

  std::set<api::EventType> types_;
  /// Those of the constructor's cursor.
  cluster::Revision resumed_revision_;
  std::map<RoomId, cluster::Revision> resumed_rooms_;
  cluster::Revision read_revision_ = resumed_revision_;
  /// No queue is empty.
  std::map<RoomId, std::list<Position>> queues_;
  size_t event_count_ = 0;
};

}  // namespace cuckoo::coordinator
