#pragma once

#include "cluster/coordinator_roles.h"
#include "coordinator/events/event_archive.h"
#include "coordinator/events/event_mirror.h"

namespace cuckoo::coordinator {

/// Bounds the space that the events and etcd's history take, while this node is the first indexer.
class EventCompactor {
 public:
  /// `capacity` is that of `mirror`. If `archive` is null, the events that leave etcd are dropped.
  EventCompactor(Environment environment, const cluster::NodeDirectory& directory,
                 EventMirror& mirror, EventArchive* archive, size_t capacity)
      : environment_(environment),
        directory_(directory),
        mirror_(mirror),
        archive_(archive),
        capacity_(capacity) {}

  /// Call at most once.
  void start_maintenance();

 private:
  using Plan = Future<std::vector<cluster::Transaction>>;

  [[nodiscard]] bool is_first_indexer();
  /// Commits what `plan` returns while this is the first indexer. After a commit, the next plan
  /// follows in `busy_interval`.
  Detached run_maintenance(Plan (EventCompactor::*plan)(), Duration busy_interval);
  Plan plan_log_maintenance();
  Plan plan_archive_maintenance();
  /// The objects from before the result have expired.
  [[nodiscard]] WallTime compute_expiry_time();
  Detached sweep_archive();
  Detached compact_history();

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  cluster::CoordinatorRoles roles_{directory_};
  EventMirror& mirror_;
  EventArchive* const archive_;
  const size_t capacity_;
  bool is_archive_failing_ = false;
  /// The time of the newest batch by its writer's clock, and when this node first read that time.
  int64_t last_batch_unix_ms_ = 0;
  Time last_batch_read_time_;
};

}  // namespace cuckoo::coordinator
