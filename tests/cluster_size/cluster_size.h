#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "base/time.h"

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

struct UsageOptions {
  size_t mixer_count = 0;
  size_t store_count = 3;
  /// The part of the mixers' capacity that empty rooms of 2 to 8 seats fill.
  double load_fraction = 0.7;
  /// From the last room's creation to the start of the count.
  Duration settle_time{};
  Duration counting_period = 2s;
};

/// Simulates mixers of 120, 240 and 480 seats in racks of five, with three coordinators.
ClusterUsage measure_cluster_usage(const UsageOptions& options);

}  // namespace cuckoo::test
