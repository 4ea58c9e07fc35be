#pragma once

#include <set>

#include "cluster/node_directory.h"

namespace cuckoo::mixer {

/// Remembers the mixers that died, to tell a cluster that has lost a rack from a smaller one. A
/// mixer is forgotten once it has drained or is retired.
class RackTracker {
 public:
  RackTracker(Environment environment, const cluster::NodeDirectory& directory);

  /// Call after each change of the directory.
  void update_mixers();
  /// Returns the racks that have lost over half of their mixers, or are in `silent_racks`. A rack
  /// of one mixer, or of under half of the largest rack's mixers, is never lost.
  [[nodiscard]] std::set<std::string> find_lost_racks(
      const std::set<std::string>& silent_racks) const;
  /// True if another rack has registered mixers, and some rack has several.
  [[nodiscard]] bool has_racks() const { return has_racks_; }

 private:
  struct Rack {
    size_t registered_count = 0;
    size_t dead_count = 0;
  };

  Detached forget_retired_mixers();

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  /// Both by node id, the racks of mixers that do not drain.
  std::map<std::string, std::string> registered_mixers_;
  std::map<std::string, std::string> dead_mixers_;
  std::map<std::string, Rack> racks_;
  bool has_racks_ = false;
};

}  // namespace cuckoo::mixer
