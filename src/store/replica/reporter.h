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
  Future<Status> update_report();

  Replica& replica_;
  const Repairer& repairer_;
  const Synchronizer& synchronizer_;
  pb::StoreReport report_;
  /// Of the report that etcd had at the start, and of this process once it has replaced that.
  std::optional<uint64_t> previous_node_incarnation_;
};

}  // namespace cuckoo::store
