#pragma once

#include "archive/archive_guard.h"
#include "archive/archive_options.h"
#include "base/metrics.h"
#include "cluster/node_directory.h"
#include "store/client/store_client.h"

namespace cuckoo::archive {

struct ArchiveStatus {
  bool is_unavailable = false;
  size_t failing_take_count = 0;
  uint64_t copied_revision_count = 0;
  uint64_t moved_take_count = 0;
};

void collect_metrics(const ArchiveStatus& status, Metrics& metrics);

/// A StoreClient that gives the same answers for takes on the stores and in the archive. It also
/// archives its coordinator's share of the takes in the background. See docs/archive.md.
class ArchivingClient : public store::StoreClient {
 public:
  [[nodiscard]] virtual ArchiveStatus get_archive_status() const = 0;
};

/// `directory`, `stores` and `guard` must outlive the result. `guard` must have a bucket.
std::unique_ptr<ArchivingClient> create_archiving_client(Environment environment,
                                                         const cluster::NodeDirectory& directory,
                                                         store::StoreClient& stores,
                                                         ArchiveGuard& guard,
                                                         const ArchiveOptions& options);

}  // namespace cuckoo::archive
