#pragma once

#include <deque>
#include <map>

#include "cluster/node_directory.h"
#include "coordinator/coordinator.pb.h"
#include "protocol/api/api.pb.h"

namespace cuckoo::coordinator {

/// The recent events of all rooms, in etcd's order. A cursor is an etcd revision, so it is valid on
/// every coordinator. A coordinator that starts, or that skipped changes, copies the earlier events
/// from the others.
class EventFeed {
 public:
  static constexpr size_t kDefaultCapacity = 500'000;

  /// Keeps the newest `capacity` events.
  EventFeed(Environment environment, const cluster::NodeDirectory& directory,
            size_t capacity = kDefaultCapacity);

  /// Drops all events: the ones up to `revision` are unknown. `checksum` is of the room records.
  void restart_history(cluster::Revision revision, uint64_t checksum);
  /// publish_events() must follow before the event loop runs again.
  void append_event(cluster::Revision revision, const api::Event& event);
  /// Removes the user's id from the events so far.
  void erase_user(const std::string& user_id);
  /// Declares that all events up to `revision` are appended, and wakes the waiting readers.
  void publish_events(cluster::Revision revision, uint64_t checksum);

  /// Returns the events after `cursor` (default: now), and waits up to `wait` for the first. A page
  /// passes `limit` rather than split a revision. Fails with kConflict if events were dropped.
  Future<Result<api::EventPage>> read_events(std::optional<cluster::Revision> cursor, size_t limit,
                                             Duration wait);

 private:
  using Iterator = std::deque<pb::FeedEntry>::const_iterator;

  [[nodiscard]] Iterator find_first_after(cluster::Revision revision) const;
  [[nodiscard]] Result<api::EventPage> make_page(cluster::Revision cursor, size_t limit) const;
  [[nodiscard]] Result<pb::EventHistory> get_history(const pb::EventHistoryRequest& request) const;
  Future<> wait_for_change(Time deadline);
  Detached copy_history(uint64_t checksum);
  Future<Status> copy_history_from(std::string address, uint64_t checksum);

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  size_t capacity_;
  /// Every event in (start_revision_, end_revision_].
  std::deque<pb::FeedEntry> entries_;
  cluster::Revision start_revision_ = 0;
  cluster::Revision end_revision_ = 0;
  uint64_t checksum_ = 0;
  /// Counts calls of restart_history().
  uint64_t generation_ = 0;
  bool is_copying_ = false;
  /// Erased while history is being copied, perhaps from a coordinator that is behind.
  std::vector<std::string> erased_user_ids_;
  uint64_t next_reader_id_ = 0;
  std::map<uint64_t, Promise<>> waiting_readers_;
};

}  // namespace cuckoo::coordinator
