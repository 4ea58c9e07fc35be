#pragma once

#include "cluster/prefix_mirror.h"
#include "coordinator/events/event_archive_index.h"
#include "coordinator/events/event_log.h"
#include "coordinator/index/index_barrier.h"

namespace cuckoo::coordinator {

/// A coordinator's copy of etcd's event keys, and the means to wait until it is current.
class EventMirror {
 public:
  /// `capacity` is the number of events that etcd is to keep.
  EventMirror(Environment environment, size_t capacity);

  /// Call at most once.
  void start_watch();
  /// Resolves at the next change, or at `deadline`.
  Future<> wait_for_change(Time deadline);
  Future<Status> await_watch(IndexBarrier::Scope scope) { return barrier_.await_watch(scope); }

  [[nodiscard]] bool is_loaded() const { return end_revision_ != 0; }
  [[nodiscard]] bool is_behind() const { return barrier_.is_behind(); }
  /// Revisions are valid while this is unchanged.
  [[nodiscard]] const std::string& get_incarnation() const { return incarnation_; }
  /// The copy has all writes up to this revision.
  [[nodiscard]] cluster::Revision get_end_revision() const { return end_revision_; }
  [[nodiscard]] const EventLog& get_log() const { return log_; }
  [[nodiscard]] const EventArchiveIndex& get_archive_index() const { return archive_index_; }

 private:
  void apply_changes(const std::vector<cluster::WatchEvent>& changes);

  Environment environment_;
  EventLog log_;
  EventArchiveIndex archive_index_;
  IndexBarrier barrier_;
  std::string incarnation_;
  cluster::Revision end_revision_ = 0;
  uint64_t next_reader_id_ = 0;
  std::map<uint64_t, Promise<>> waiting_readers_;
  std::unique_ptr<cluster::PrefixMirror> mirror_;
};

/// Commits the plans that were made from a mirror. Resolves with the highest revision among the
/// commits, or 0. A failure is left to a later plan.
Future<cluster::Revision> commit_plans(cluster::KeyValueStore& key_value_store,
                                       std::vector<cluster::Transaction> transactions);

}  // namespace cuckoo::coordinator
