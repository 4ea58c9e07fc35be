#pragma once

#include <array>
#include <cstddef>
#include <vector>

namespace cuckoo::test {

struct MixerUsage {
  double seat_limit = 0;
  double seat_capacity = 0;
  /// Reserved seats divided by `seat_capacity`.
  double utilization = 0;
  double heartbeats_per_second = 0;
  double connected_node_count = 0;
  double watch_count = 0;
};

/// The highest values among the nodes of one role.
struct RoleUsage {
  /// Requests and replies sent to other nodes and etcd.
  double messages_per_second = 0;
  /// As simulator::Network::Traffic::call_byte_count.
  double bytes_per_second = 0;
};

struct ClusterUsage {
  size_t admitted_room_count = 0;
  size_t refused_room_count = 0;
  std::vector<MixerUsage> mixers;
  /// By load::Role.
  std::array<RoleUsage, 4> roles;
};

/// Simulates mixers of 120, 240 and 480 seats in racks of five, with three coordinators.
/// Fills `load_fraction` of their capacity with empty rooms of 2 to 8 seats, then counts for 2 s.
ClusterUsage measure_cluster_usage(size_t mixer_count, size_t store_count, double load_fraction);

}  // namespace cuckoo::test
