#pragma once

#include <functional>
#include <memory>

#include "base/metrics.h"
#include "cluster/node_directory.h"
#include "store/replica/chunk_store.h"

namespace cuckoo::store {

struct StoreOptions {
  /// Finished takes older than this are deleted once two stores agree. Zero keeps them forever.
  Duration retention = 0s;
  /// A store silent for this long has its placement groups moved to other stores.
  Duration absent_timeout = 15s;
  /// A store silent for this long leaves the map once no group needs it, unless a second replica of
  /// one of its groups is lost too.
  Duration lost_timeout = 5min;
  /// If unset, whole takes are copied as fast as disks and network allow, and others at 100 MB/s.
  std::optional<double> repair_bytes_per_second;
  /// The scrubber reads at this rate plus twice that of appends.
  double scrub_bytes_per_second = 10e6;
  /// From the end of one pass of the scrubber to the start of the next.
  Duration scrub_interval = 10min;
  /// Frames are refused below this much free space, and new rooms below four times as much.
  uint64_t reserved_bytes = uint64_t{256} << 20;
  /// The operator declares that whatever the disk lacks at this start is gone for good.
  bool accepts_data_loss = false;
  /// That declaration counts only with the StoreNode::get_loss_id() of the previous start. Empty
  /// names the first loss of a store whose report etcd has kept.
  std::string accepted_loss_id;
  /// The operator wants the takes of a disk that was given up, and will repeat the later erasures.
  bool readmits_disk = false;
  /// The operator declares that no disk which was away during an accepted loss will return.
  bool retires_former_disks = false;
  /// Runs before the disk records a loss, which no such declaration made until then may cover.
  std::function<void()> handle_new_loss;

  [[nodiscard]] uint64_t get_low_space_bytes() const { return 4 * reserved_bytes; }
};

/// One replica of the take store. The stores also maintain the placement map among themselves.
class StoreNode {
 public:
  virtual ~StoreNode() = default;

  /// True while the disk accepts writes and is not known to lack any, and its acknowledgements
  /// count.
  [[nodiscard]] virtual bool is_ready() const = 0;
  /// Empty unless the store has read its report in etcd, still counts as empty, and has a group in
  /// which no two replicas can verify it.
  [[nodiscard]] virtual std::string get_loss_id() const = 0;
  virtual void collect_metrics(Metrics& metrics) const = 0;
};

/// Registers the store's request handlers and starts at once.
std::unique_ptr<StoreNode> create_store_node(Environment environment,
                                             cluster::NodeDirectory& directory,
                                             ChunkStore& chunk_store, StoreOptions options = {});

}  // namespace cuckoo::store
