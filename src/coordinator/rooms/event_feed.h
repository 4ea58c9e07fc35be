#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/scheduler.h"
#include "cluster/key_value_store.h"
#include "coordinator/coordinator.pb.h"
#include "protocol/api/api.pb.h"
#include "protocol/instance_hash.h"

namespace cuckoo::coordinator {

inline uint64_t hash_erased_user(const std::string& user_id) {
  return protocol::hash_instance(user_id, 0);
}
inline uint32_t hash_event_user(const std::string& user_id) {
  return static_cast<uint32_t>(hash_erased_user(user_id));
}

/// The recent events of all rooms, in etcd's order. It has every event after its start revision, up
/// to its end revision. A cursor is a revision plus an offset that identifies the etcd cluster, so
/// it is valid on every coordinator.
class EventFeed {
 public:
  static constexpr size_t kDefaultCapacity = 500'000;

  /// Keeps the newest `capacity` events.
  explicit EventFeed(Scheduler& scheduler, size_t capacity = kDefaultCapacity)
      : scheduler_(scheduler), capacity_(capacity) {}

  /// Starts an empty history at `revision`. The events so far are detached: they count again once
  /// prepend_history() has supplied the events and erasures that follow them.
  void restart_history(cluster::Revision revision, cluster::Revision cursor_offset);
  /// publish_events() must follow before the event loop runs again.
  void append_event(cluster::Revision revision, const api::Event& event);
  /// Removes the user's id from the events so far. `revision` is that of the erasure.
  void erase_user(const std::string& user_id, cluster::Revision revision);
  /// Declares that all events up to `revision` are appended, and wakes the waiting readers.
  void publish_events(cluster::Revision revision);

  /// Counts the calls of restart_history().
  [[nodiscard]] uint64_t get_generation() const { return generation_; }
  [[nodiscard]] cluster::Revision get_cursor_offset() const { return cursor_offset_; }
  [[nodiscard]] cluster::Revision get_start_revision() const { return start_revision_; }
  [[nodiscard]] cluster::Revision get_end_revision() const { return end_revision_; }
  [[nodiscard]] bool is_full() const { return entries_.size() >= capacity_; }
  [[nodiscard]] bool has_events_after(cluster::Revision revision) const {
    return !entries_.empty() && entries_.back().revision() > revision;
  }
  /// True if the history after `revision` would connect earlier, detached events.
  [[nodiscard]] bool has_detached_history(cluster::Revision revision) const;
  /// Resolves at the next publish_events(), or at `deadline`.
  Future<> wait_for_change(Time deadline);
  /// Returns the events after `revision`, which must not precede the start revision. A page passes
  /// `limit` rather than split a revision.
  [[nodiscard]] api::EventPage make_page(cluster::Revision revision, size_t limit) const;

  /// Returns the newest events up to `last_revision`, which must lie within the history.
  [[nodiscard]] pb::EventHistory get_history(cluster::Revision last_revision) const;
  /// Adds another feed's get_history() for this one's start revision, requested just now.
  Future<Status> prepend_history(Future<Result<pb::EventHistory>> reply);

  /// Asks for the events after those that the watch and add_later_events() have supplied.
  [[nodiscard]] pb::LaterEventsRequest make_later_events_request() const;
  [[nodiscard]] Result<pb::LaterEvents> get_later_events(
      const pb::LaterEventsRequest& request) const;
  /// Keeps another feed's answer to `request`, unless that is outdated. The events are not served;
  /// restart_history() detaches them with the others.
  void add_later_events(const pb::LaterEventsRequest& request, pb::LaterEvents events);

 private:
  using Iterator = std::deque<pb::FeedEntry>::const_iterator;

  struct DetachedHistory {
    cluster::Revision start_revision = 0;
    cluster::Revision end_revision = 0;
    std::deque<pb::FeedEntry> entries;
    std::deque<uint32_t> user_hashes;
  };

  [[nodiscard]] Iterator find_first_after(cluster::Revision revision) const;
  void attach_histories();
  /// Removes the user's id from entries_, detached_histories_ and the pending replies.
  void apply_erasure(uint64_t user_hash);

  Scheduler& scheduler_;
  size_t capacity_;
  std::deque<pb::FeedEntry> entries_;
  /// One for each entry, so that an erasure reads only the events that may name its user.
  std::deque<uint32_t> user_hashes_;
  cluster::Revision start_revision_ = 0;
  cluster::Revision end_revision_ = 0;
  /// All in (erasure_start_revision_, end_revision_], oldest first.
  std::deque<pb::FeedErasure> erasures_;
  cluster::Revision erasure_start_revision_ = 0;
  /// Oldest first. They may have missed erasures, and are never served.
  std::deque<DetachedHistory> detached_histories_;
  /// From add_later_events(): all in (end_revision_, later_end_revision_], oldest first.
  std::deque<pb::FeedEntry> later_entries_;
  std::deque<uint32_t> later_user_hashes_;
  cluster::Revision later_end_revision_ = 0;
  cluster::Revision cursor_offset_ = 0;
  uint64_t generation_ = 0;
  size_t pending_reply_count_ = 0;
  /// Erased while a reply is pending, which may have been made before the erasure.
  std::set<uint64_t> erased_user_hashes_;
  uint64_t next_reader_id_ = 0;
  std::map<uint64_t, Promise<>> waiting_readers_;
};

}  // namespace cuckoo::coordinator
