#pragma once

#include <map>
#include <optional>

#include "base/frame.h"
#include "base/ids.h"
#include "cluster/feed_events.h"
#include "cluster/prefix_mirror.h"
#include "coordinator/coordinator.pb.h"
#include "coordinator/index/index_barrier.h"
#include "protocol/records.pb.h"

namespace cuckoo::coordinator {

struct VersionedRecord {
  /// Has at least one mixer and one segment.
  pb::RoomRecord record;
  cluster::Revision revision = 0;
};

/// Reads the newest record from etcd. Fails with kNotFound, kUnavailable or kInternal.
Future<Result<VersionedRecord>> read_room_record(cluster::KeyValueStore& store, RoomId room_id);

/// A copy of every room's state and open takes that trails etcd by the delay of a watch.
class RoomIndex {
 public:
  /// The record stays serialized: parsed, it is about 60 allocations, each a cache miss to replace.
  struct Entry {
    /// Returns the record without its events.
    [[nodiscard]] pb::RoomRecord parse_record() const;
    /// False only if no part of the record holds `user_id`.
    [[nodiscard]] bool may_have_user_id(const std::string& user_id) const;

    std::string record_bytes;
    /// Of the last users that events have named, the newest last.
    std::vector<uint32_t> event_user_hashes;
    cluster::Revision revision = 0;
    cluster::FeedPosition position;
    /// The room's seat price, or 0 once it has closed.
    uint32_t seat_count = 0;
    uint32_t primary_id = 0;
    std::string primary_node_id;
    /// The endpoint id and the node id of each.
    std::vector<std::pair<uint32_t, std::string>> standbys;
    /// When the index learned of `revision`, whose last event was decided at `last_event_tick`.
    Time changed_at;
    Tick last_event_tick = 0;
    /// When a mixer was last known to hold the room.
    Time confirmed_at = Time::min();
    /// Since when no mixer holds the room, as far as the sweep has seen.
    std::optional<Time> lost_since;
  };

  RoomIndex(Environment environment, IndexBarrier& barrier)
      : environment_(environment), barrier_(barrier) {}

  /// Call at most once. Until then, the index is empty.
  void start_watch();

  [[nodiscard]] bool is_loaded() const { return mirror_ && mirror_->is_loaded(); }
  [[nodiscard]] const std::map<RoomId, Entry>& get_rooms() const { return rooms_; }
  /// The seats of all open rooms, whether or not a mixer holds them.
  [[nodiscard]] uint64_t get_seat_count() const { return seat_count_; }
  /// 0 until the index is loaded.
  [[nodiscard]] cluster::Revision get_revision() const {
    return mirror_ ? mirror_->get_revision() : 0;
  }
  Entry* find_room(RoomId room_id);
  /// An answer from the index must pass it first.
  [[nodiscard]] IndexBarrier& get_barrier() const { return barrier_; }

 private:
  void apply_changes(const std::vector<cluster::WatchEvent>& changes);
  void apply_change(const cluster::WatchEvent& change, bool is_listing);
  /// Fills `outline_`, and `changed_record_` with the state and the events after `known_sequence`.
  bool parse_change(const std::string& bytes, uint32_t known_sequence);

  Environment environment_;
  IndexBarrier& barrier_;
  std::map<RoomId, Entry> rooms_;
  uint64_t seat_count_ = 0;
  /// Reused for their memory.
  pb::RoomRecordOutline outline_;
  pb::RoomRecord changed_record_;
  std::unique_ptr<cluster::PrefixMirror> mirror_;
};

}  // namespace cuckoo::coordinator
