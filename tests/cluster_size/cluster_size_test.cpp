#include "tests/cluster_size/cluster_size.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <future>

#include "harness/load/cluster.h"
#include "tests/known_issue.h"

namespace cuckoo::test {
namespace {

const RoleUsage& get_role_usage(const ClusterUsage& usage, load::Role role) {
  return usage.roles.at(static_cast<size_t>(role));
}

class ClusterSizeTest : public testing::TestWithParam<size_t> {};

TEST_P(ClusterSizeTest, MixerCostIsBoundedAndPlacementIsEven) {
  const ClusterUsage usage = measure_cluster_usage({.mixer_count = GetParam()});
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

// This takes ten minutes and 10 GB. Smaller clusters poll more often per node, so none can stand
// in.
TEST(DISABLED_ClusterGrowthTest, NoNodeHasMoreTrafficWith1000MixersThanWith300) {
  const auto measure_usage = [](size_t mixer_count, size_t store_count) {
    // With 300 stores, each is probed and polled every 15 s by the nodes that do not need it.
    return measure_cluster_usage({mixer_count, store_count, 0.3, 3s, 15s});
  };
  auto small_run = std::async(std::launch::async, measure_usage, 300, 100);
  const ClusterUsage large = measure_usage(1000, 300);
  const ClusterUsage small = small_run.get();
  const auto get_heartbeat_rate = [](const ClusterUsage& usage) {
    return std::ranges::max(usage.mixers, {}, &MixerUsage::heartbeats_per_second)
        .heartbeats_per_second;
  };
  const auto expect_no_growth = [](const std::string& name, double small_rate, double large_rate) {
    // Periods of different lengths do not divide the counting period alike.
    constexpr double kTolerance = 1.05;
    fmt::print("{} a second: {:.0f}, then {:.0f}\n", name, small_rate, large_rate);
    if (name == "store bytes") {
      // They grow by 9%, because one store reads every store's report.
      EXPECT_KNOWN_ISSUE("MISS-95", EXPECT_LE(large_rate, small_rate * kTolerance));
      EXPECT_LE(large_rate, small_rate * 1.09 * kTolerance) << name;
    } else {
      EXPECT_LE(large_rate, small_rate * kTolerance) << name;
    }
  };
  expect_no_growth("heartbeats", get_heartbeat_rate(small), get_heartbeat_rate(large));
  for (const load::Role role : {load::Role::kMixer, load::Role::kStore, load::Role::kCoordinator}) {
    const RoleUsage& before = get_role_usage(small, role);
    const RoleUsage& after = get_role_usage(large, role);
    const std::string name = load::get_role_name(role);
    expect_no_growth(name + " messages", before.messages_per_second, after.messages_per_second);
    expect_no_growth(name + " bytes", before.bytes_per_second, after.bytes_per_second);
  }
  fmt::print("etcd messages a second: {:.0f}, then {:.0f}\n",
             get_role_usage(small, load::Role::kEtcd).messages_per_second,
             get_role_usage(large, load::Role::kEtcd).messages_per_second);
}

}  // namespace
}  // namespace cuckoo::test
