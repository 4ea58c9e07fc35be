#pragma once

#include <deque>
#include <map>

#include "metadata/key_value_store.h"

namespace cuckoo::simulator {

/// etcd's data model: keys with revisions, leases, and a history that can be compacted.
class KeySpace {
 public:
  [[nodiscard]] metadata::Revision get_revision() const { return revision_; }
  [[nodiscard]] metadata::KeyValue get_entry(const std::string& key) const;
  [[nodiscard]] Result<metadata::RangePage> get_range(const metadata::RangeRequest& request) const;
  /// Fails with kNotFound if changes after `after_revision` have been compacted.
  [[nodiscard]] Result<std::vector<metadata::WatchEvent>> get_changes(
      const std::string& prefix, metadata::Revision after_revision) const;

  /// Enforces etcd's limits: 128 operations, 1.5 MiB, and no key written twice.
  Result<metadata::Revision> commit(const metadata::Transaction& transaction);
  void compact_history(metadata::Revision revision);

  metadata::LeaseId grant_lease(Time now, Duration time_to_live);
  Status renew_lease(Time now, metadata::LeaseId lease_id);
  void extend_all_leases(Time now);
  void expire_leases(Time now);

  /// Forgets everything, and starts again from revision 1.
  void erase_all();

 private:
  struct Entry {
    std::string value;
    metadata::Revision revision = 0;
    metadata::LeaseId lease_id = 0;
  };
  struct Change {
    metadata::WatchEvent event;
    Entry previous;
  };
  struct Lease {
    Duration time_to_live;
    Time expiry_time;
  };
  using Entries = std::map<std::string, Entry>;
  [[nodiscard]] Entries get_entries_at(metadata::Revision revision) const;

  Entries entries_;
  std::deque<Change> changes_;
  std::map<metadata::LeaseId, Lease> leases_;
  metadata::Revision revision_ = 1;
  metadata::Revision compacted_revision_ = 0;
  metadata::LeaseId lease_count_ = 0;
};

}  // namespace cuckoo::simulator
