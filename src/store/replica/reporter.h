#pragma once

#include "store/replica/synchronizer.h"

namespace cuckoo::store {

/// Publishes this store's pb::StoreReport.
class Reporter {
 public:
  Reporter(Replica& replica, const BlobCopier& copier, const Synchronizer& synchronizer,
           const pb::NodeRecord& self);

  [[nodiscard]] const pb::StoreReport& get_last_report() const { return report_; }

 private:
  Detached report_periodically();
  void check_last_report(const cluster::KeyValue& entry, bool is_first_read);
  Future<Status> update_report();

  Replica& replica_;
  const BlobCopier& copier_;
  const Synchronizer& synchronizer_;
  pb::StoreReport report_;
};

}  // namespace cuckoo::store
