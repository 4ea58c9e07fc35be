#pragma once

#include <set>

#include "cluster/node_directory.h"
#include "coordinator/index/room_index.h"

namespace cuckoo::coordinator {

/// Knows every node that has registered in this incarnation and is not retired. On an indexer it
/// also pings the stores and coordinators; MixerMonitor polls the mixers.
class NodeRoster {
 public:
  NodeRoster(Environment environment, const cluster::NodeDirectory& directory,
             const RoomIndex& index);

  [[nodiscard]] bool is_loaded() const { return mirror_.is_loaded(); }
  /// By node id, the registered nodes and the last records of the others.
  [[nodiscard]] std::map<std::string, pb::NodeRecord> list_nodes() const;
  /// Returns their RPC addresses, also of those that are down.
  [[nodiscard]] std::vector<std::string> list_other_coordinators() const;
  /// True if this run of the node did not answer its last ping.
  [[nodiscard]] bool is_silent(const pb::NodeRecord& node) const {
    return silent_incarnations_.contains(node.incarnation());
  }
  /// Pings the stores now, and returns the incarnations of those that do not answer or are already
  /// known to be silent.
  Future<std::set<uint64_t>> find_silent_stores();
  /// Fails with kConflict if the node is registered.
  Future<Status> retire_node(std::string node_id);

 private:
  void apply_events(const std::vector<cluster::WatchEvent>& events);
  Detached ping_periodically();
  /// Pings the other registered nodes that `is_selected`. Adds the incarnations of those that do
  /// not answer to `silent_incarnations`, and returns it.
  Future<std::set<uint64_t>> ping_nodes(std::function<bool(const pb::NodeRecord&)> is_selected,
                                        std::set<uint64_t> silent_incarnations = {});

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  const RoomIndex& index_;
  std::map<std::string, pb::NodeRecord> records_;
  std::set<uint64_t> silent_incarnations_;
  cluster::PrefixMirror mirror_;
};

}  // namespace cuckoo::coordinator
