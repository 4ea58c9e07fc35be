#pragma once

#include "cluster/coordinator_roles.h"
#include "cluster/prefix_mirror.h"
#include "coordinator/events/event_log.h"
#include "coordinator/index/index_barrier.h"

namespace cuckoo::coordinator {

/// Serves the events that etcd stores, from a copy, and only while that is known to be current. A
/// cursor names the cluster's incarnation, a revision of etcd and the history that leads to it, so
/// it is valid on every coordinator. The first indexer's feed also bounds the space that the events
/// and etcd's history take.
class EventFeed {
 public:
  EventFeed(Environment environment, const cluster::NodeDirectory& directory);

  /// Call at most once. Until the events are loaded, all requests fail with kUnavailable.
  void start_watch();
  [[nodiscard]] bool is_loaded() const { return end_revision_ != 0; }
  [[nodiscard]] bool is_behind() const { return barrier_.is_behind(); }

  /// Returns the events after `cursor` (empty: now), and waits up to `wait` for the first. Fails
  /// with kConflict if the cursor is of another incarnation, or older than the retained events.
  Future<Result<api::EventPage>> read_events(std::string cursor, size_t limit, Duration wait);

  /// Removes the user's id from the stored events. After success, no coordinator serves it.
  Future<Status> erase_user(std::string user_id);

 private:
  struct Cursor {
    std::string incarnation;
    cluster::Revision revision = 0;
    /// EventLog::find_history_id() of the revision, in hexadecimal.
    std::string history_id;
  };

  void apply_changes(const std::vector<cluster::WatchEvent>& changes);
  /// Resolves at the next change, or at `deadline`.
  Future<> wait_for_change(Time deadline);
  [[nodiscard]] Cursor make_cursor(cluster::Revision revision) const;
  /// True if the cursor is from a history that etcd does not have.
  [[nodiscard]] bool is_foreign(const Cursor& cursor) const;
  [[nodiscard]] bool is_retained(const Cursor& cursor) const;
  [[nodiscard]] Result<api::EventPage> make_page(const Cursor& cursor, size_t limit) const;
  /// Erases the waiting users together, because their events can share segments.
  Detached run_erasures();
  Future<Status> erase_users(std::set<std::string> user_ids);
  /// Resolves with the highest revision among the commits, or 0. A failure is left to a later plan.
  Future<cluster::Revision> commit_all(std::vector<cluster::Transaction> transactions) const;
  [[nodiscard]] bool is_first_indexer();
  Detached maintain_log();
  Detached compact_history();

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  cluster::CoordinatorRoles roles_{directory_};
  EventLog log_;
  IndexBarrier barrier_;
  std::string incarnation_;
  cluster::Revision end_revision_ = 0;
  uint64_t next_reader_id_ = 0;
  std::map<uint64_t, Promise<>> waiting_readers_;
  std::vector<std::pair<std::string, Promise<Status>>> waiting_erasures_;
  bool is_erasing_ = false;
  std::unique_ptr<cluster::PrefixMirror> mirror_;
};

}  // namespace cuckoo::coordinator
