#pragma once

#include "cluster/node_directory.h"
#include "store/client/placement_map.h"

namespace cuckoo::archive {

/// Divides the placement groups among the coordinators that can archive them, so that one without
/// `archive`, the bucket or the stores leaves its share to the others.
class ArchiverShares {
 public:
  ArchiverShares(Environment environment, const cluster::NodeDirectory& directory);

  /// Tells the other coordinators whether this one can archive. A later call repeats a failed
  /// write.
  Future<> publish_availability(bool is_available);
  /// An unavailable coordinator gets the share that it would have, with which it notices the end of
  /// its fault.
  [[nodiscard]] std::vector<uint32_t> list_own_groups() const;

 private:
  [[nodiscard]] bool is_listed(const pb::NodeRecord& node) const;

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  /// By node id.
  std::map<std::string, std::string> incarnations_;
  cluster::PrefixMirror mirror_;
};

}  // namespace cuckoo::archive
