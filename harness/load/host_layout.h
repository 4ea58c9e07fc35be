#pragma once

#include "harness/load/cluster.h"

namespace cuckoo::load {

/// Which of several hosts runs each node. The first hosts have one etcd member and one coordinator
/// each, and nothing else. The other nodes of each role fill the remaining hosts evenly, in order.
/// Mixers that outnumber those hosts take turns instead, so that a rack's loss moves only a part of
/// a host's clients onto the network.
struct HostLayout {
  static constexpr size_t kMaxEtcdMemberCount = 3;

  [[nodiscard]] size_t get_etcd_member_count() const {
    return std::min(spec.coordinators, kMaxEtcdMemberCount);
  }

  /// Requires more hosts than etcd members.
  [[nodiscard]] size_t get_host_index(const NodeRef& node) const {
    const size_t first_host = get_etcd_member_count();
    const auto spread = [&](size_t index, size_t count) {
      return first_host + index * (host_count - first_host) / count;
    };
    if (node.role == Role::kMixer) {
      const size_t turn_count = std::min(spec.mixers, host_count - first_host);
      return spread(node.index % turn_count, turn_count);
    }
    if (node.role == Role::kStore) return spread(node.index, spec.stores);
    if (node.index < first_host) return node.index;
    return spread(node.index - first_host, spec.coordinators - first_host);
  }

  [[nodiscard]] size_t count_mixers(size_t host_index) const {
    size_t count = 0;
    for (size_t index = 0; index < spec.mixers; ++index)
      count += get_host_index({Role::kMixer, index}) == host_index ? 1 : 0;
    return count;
  }

  workload::ClusterSpec spec;
  size_t host_count = 0;
};

}  // namespace cuckoo::load
