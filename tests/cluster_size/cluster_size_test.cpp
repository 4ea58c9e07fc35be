#include "tests/cluster_size/cluster_size.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "harness/load/cluster.h"

namespace cuckoo::test {
namespace {

const RoleUsage& get_role_usage(const ClusterUsage& usage, load::Role role) {
  return usage.roles.at(static_cast<size_t>(role));
}

class ClusterSizeTest : public testing::TestWithParam<size_t> {};

TEST_P(ClusterSizeTest, MixerCostIsBoundedAndPlacementIsEven) {
  const ClusterUsage usage = measure_cluster_usage(GetParam(), 3, 0.7);
  const auto expect_range = [](const char* name, double value, double minimum, double maximum) {
    fmt::print("{}: {:.4g}\n", name, value);
    EXPECT_GE(value, minimum) << name;
    EXPECT_LE(value, maximum) << name;
  };
  const auto get_maximum = [&](double MixerUsage::* field) {
    return std::ranges::max(usage.mixers, {}, field).*field;
  };
  MixerUsage total;
  for (const MixerUsage& mixer : usage.mixers) {
    total.seat_limit += mixer.seat_limit;
    total.seat_capacity += mixer.seat_capacity;
  }

  fmt::print("rooms: {}\n", usage.admitted_room_count);
  EXPECT_EQ(usage.refused_room_count, 0);
  // Two standbys of one room are at most 12 steps apart on the ring.
  expect_range("heartbeats a second", get_maximum(&MixerUsage::heartbeats_per_second), 1, 24 * 67);
  expect_range("messages a second", get_role_usage(usage, load::Role::kMixer).messages_per_second,
               1, 100);
  // Peers, stores, coordinators and an etcd member.
  expect_range("connected nodes", get_maximum(&MixerUsage::connected_node_count), 1,
               12 + 3 + 3 + 1);
  // One of them is of the cluster's record, a single key.
  expect_range("watches", get_maximum(&MixerUsage::watch_count), 1, 3);
  expect_range("coordinator messages a second",
               get_role_usage(usage, load::Role::kCoordinator).messages_per_second, 1, 700);
  expect_range("capacity over seat limit", total.seat_capacity / total.seat_limit, 0.7, 1);
  expect_range("lowest utilization",
               std::ranges::min(usage.mixers, {}, &MixerUsage::utilization).utilization, 0.45, 0.7);
  expect_range("highest utilization", get_maximum(&MixerUsage::utilization), 0.7, 0.95);
}

INSTANTIATE_TEST_SUITE_P(Slow, ClusterSizeTest, testing::Values(30, 100),
                         testing::PrintToStringParamName());
// These take minutes.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, ClusterSizeTest, testing::Values(300, 1000),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace cuckoo::test
