#pragma once

#include "store/replica/synchronizer.h"

namespace cuckoo::store {

/// Publishes this store's pb::StoreReport.
class Reporter {
 public:
  Reporter(Replica& replica, const Repairer& repairer, const Synchronizer& synchronizer,
           const pb::NodeRecord& self);

  [[nodiscard]] const pb::StoreReport& get_last_report() const { return report_; }

 private:
  Detached report_periodically();
  void check_last_report(const cluster::KeyValue& entry);
  /// The RequestGate's check.
  Future<Status> check_for_replacement();
  /// Deletes the quarantined files once the store `is_rebuilt` from peers that have stayed intact
  /// since the quarantine, and records those peers in case the store restarts first.
  void delete_quarantine_if_redundant(uint64_t quarantine_id, bool is_rebuilt);
  /// Covers silent peers: a report in etcd can also show that the last damage preceded the
  /// quarantine.
  Detached record_quarantine_from_reports(uint64_t quarantine_id);
  Future<Status> update_report();

  Replica& replica_;
  const Repairer& repairer_;
  const Synchronizer& synchronizer_;
  pb::StoreReport report_;
  /// Of the report that etcd had at the start, and of this process once it has replaced that.
  std::optional<uint64_t> previous_node_incarnation_;
};

}  // namespace cuckoo::store
