#pragma once

#include "coordinator/events/event_compactor.h"
#include "coordinator/events/event_eraser.h"

namespace cuckoo::coordinator {

struct EventFeedOptions {
  /// Keeps the events that leave etcd for EventArchive::kRetention. Null: they are dropped.
  objects::ObjectStore* object_store = nullptr;
  /// The events that etcd keeps.
  size_t capacity = EventLog::kDefaultCapacity;
};

/// Serves the events from a copy of etcd's keys, and only while that is known to be current. A
/// cursor names the cluster's incarnation, a revision of etcd and the history that leads to it, so
/// it is valid on every coordinator. It leaves the copy to EventMirror, and its changes to
/// EventEraser and EventCompactor.
class EventFeed {
 public:
  struct BatchPage {
    pb::EventSegment content;
    /// The page has all batches up to this revision, unless `is_gap` is set: then they are lost.
    cluster::Revision last_revision = 0;
    bool is_gap = false;
  };

  EventFeed(Environment environment, const cluster::NodeDirectory& directory,
            EventFeedOptions options = {});

  /// Call at most once. Until the events are loaded, all requests fail with kUnavailable.
  void start_watch();
  [[nodiscard]] bool is_loaded() const { return mirror_.is_loaded(); }
  [[nodiscard]] bool is_behind() const { return mirror_.is_behind(); }

  /// Returns the events after `cursor` (empty: now), and waits up to `wait` for the first. Fails
  /// with kConflict if the cursor is of another incarnation, or older than the retained events.
  Future<Result<api::EventPage>> read_events(std::string cursor, size_t limit, Duration wait);

  /// Removes the user's id from the stored events. After success, no coordinator serves it.
  Future<Status> erase_user(std::string user_id);

  // The following take revisions instead of cursors. A revision is valid while get_incarnation()
  // is unchanged.

  [[nodiscard]] const std::string& get_incarnation() const { return mirror_.get_incarnation(); }
  /// Succeeds once the copy has all earlier writes.
  Future<Status> await_current_copy();
  /// Returns the batches after `revision`, and waits up to `wait` for the first. They can still
  /// have the id of an erased user.
  Future<Result<BatchPage>> read_batches(cluster::Revision revision, size_t limit, Duration wait);
  /// Returns a batch without the users whose erasure completed before the call. Fails with
  /// kNotFound if the batch is lost.
  Future<Result<pb::EventBatch>> read_batch(cluster::Revision revision, uint64_t batch_id);
  /// No event up to this revision is retained.
  [[nodiscard]] cluster::Revision get_oldest_revision() const;
  /// Returns the object with the events after `revision`, or null if they are in etcd or lost.
  [[nodiscard]] const pb::EventObject* find_object(cluster::Revision revision) const;

 private:
  struct Cursor {
    std::string incarnation;
    cluster::Revision revision = 0;
    /// EventLog::find_history_id() of the revision, in hexadecimal.
    std::string history_id;
  };

  [[nodiscard]] Cursor make_cursor(cluster::Revision revision) const;
  /// True if the cursor is from a history that etcd does not have.
  [[nodiscard]] bool is_foreign(const Cursor& cursor) const;
  [[nodiscard]] bool is_retained(const Cursor& cursor) const;
  /// Loads find_object(revision), and then waits for the barrier of `scope`, if that is set. The
  /// result is null if there is no such object or it is lost, and is valid until the next change.
  Future<Result<EventArchive::Content>> prepare_read(cluster::Revision revision,
                                                     std::optional<IndexBarrier::Scope> scope);
  /// `object` is the result of prepare_read().
  [[nodiscard]] BatchPage collect_batches(cluster::Revision revision, size_t limit,
                                          const EventArchive::Content& object) const;
  [[nodiscard]] pb::EventBatch redact_batch(pb::EventBatch batch) const;
  [[nodiscard]] Result<api::EventPage> make_page(const Cursor& cursor, size_t limit,
                                                 const EventArchive::Content& object) const;

  Environment environment_;
  /// Null without an object store.
  const std::unique_ptr<EventArchive> archive_;
  EventMirror mirror_;
  EventEraser eraser_{environment_, mirror_};
  EventCompactor compactor_;
};

}  // namespace cuckoo::coordinator
