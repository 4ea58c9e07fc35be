#pragma once

#include <deque>
#include <map>

#include "cluster/commit_batcher.h"

namespace cuckoo::simulator {

/// etcd's data model: keys with revisions, leases, and a history that can be compacted.
class KeySpace {
 public:
  [[nodiscard]] cluster::Revision get_revision() const { return revision_; }
  [[nodiscard]] uint64_t get_log_index() const { return revision_ - log_start_revision_; }
  /// Makes this copy a restored snapshot. Otherwise it is like a copy of the members' directories.
  void reset_log_index() { log_start_revision_ = revision_; }
  [[nodiscard]] cluster::KeyValue get_entry(const std::string& key) const;
  [[nodiscard]] Result<cluster::RangePage> get_range(const cluster::RangeRequest& request) const;
  /// Fails with kNotFound if changes after `after_revision` have been compacted.
  [[nodiscard]] Result<std::vector<cluster::WatchEvent>> get_changes(
      const std::string& prefix, cluster::Revision after_revision) const;

  /// Enforces etcd's limits: 128 operations, 1.5 MiB, and no key written twice.
  Result<cluster::Revision> commit(const cluster::Transaction& transaction);
  /// Nested transactions: all conditions are evaluated before any write, and all writes share one
  /// revision.
  Result<cluster::CommitBatcher::BatchResult> commit_batch(
      const std::vector<cluster::Transaction>& transactions);
  void compact_history(cluster::Revision revision);

  cluster::LeaseId grant_lease(Time now, Duration time_to_live);
  Status renew_lease(Time now, cluster::LeaseId lease_id);
  void extend_all_leases(Time now);
  void expire_leases(Time now);

  /// Forgets everything, and starts again from revision 1.
  void erase_all();

 private:
  struct Entry {
    std::string value;
    cluster::Revision revision = 0;
    cluster::LeaseId lease_id = 0;
  };
  struct Change {
    cluster::WatchEvent event;
    Entry previous;
  };
  struct Lease {
    Duration time_to_live;
    Time expiry_time;
  };
  using Entries = std::map<std::string, Entry>;
  [[nodiscard]] Status check_conditions(const cluster::Transaction& transaction) const;
  [[nodiscard]] Status check_leases(const cluster::Transaction& transaction) const;
  void apply_writes(const cluster::Transaction& transaction, cluster::Revision revision);
  [[nodiscard]] Entries get_entries_at(cluster::Revision revision) const;

  Entries entries_;
  std::deque<Change> changes_;
  std::map<cluster::LeaseId, Lease> leases_;
  cluster::Revision revision_ = 1;
  cluster::Revision compacted_revision_ = 0;
  cluster::Revision log_start_revision_ = 0;
  cluster::LeaseId lease_count_ = 0;
};

}  // namespace cuckoo::simulator
