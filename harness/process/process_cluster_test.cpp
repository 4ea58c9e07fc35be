// Shows from outside the nodes that each fault takes effect and is undone.

#include "harness/process/process_cluster.h"

#include <gtest/gtest.h>

#include "app/config/node_config.h"
#include "platform/files.h"
#include "platform/http_client.h"
#include "platform/server/child_process.h"

namespace cuckoo::process {
namespace {

using load::NodeRef;
using workload::Fault;
using enum load::Role;
using enum workload::FaultAction;
using enum workload::PeerGroup;

class RealProcessFaultTest : public testing::Test {
 public:
  void SetUp() override {
    const workload::Workload workload{
        .cluster = {.thread_seat_limit = 100},
        .faults = {{.action = kPartition, .target = "coordinator:0"}}};
    cluster =
        create_process_cluster(workload, *directory, platform::get_program_path().parent_path());
    const Result<load::ClusterAccess> started = cluster->start_nodes();
    ASSERT_TRUE(started) << started.error().message;
    access = *started;
  }

  Result<http::Response> scrape_node(const NodeRef& node) {
    config::NodeConfig config(static_cast<config::Role>(node.role));
    EXPECT_TRUE(
        load_settings(*directory / node.get_id() / "node.toml", bind_node_settings(config)));
    return send_get("http://" + config.metrics_listen, "/metrics");
  }

  Result<http::Response> send_get(const std::string& origin, const std::string& target) {
    return loop.run_until_ready(client->send_request(origin, {.target = target}, 500ms));
  }

  bool wait_until(const std::function<bool()>& condition) {
    for (const Time deadline = loop.now() + 60s; loop.now() < deadline;) {
      if (condition()) return true;
      loop.run_until_ready(loop.sleep_for(20ms));
    }
    return false;
  }

  bool wait_for_metric(const NodeRef& node, const std::string& line) {
    return wait_until([&] {
      const Result<http::Response> response = scrape_node(node);
      return response && response->body.find("\n" + line + "\n") != std::string::npos;
    });
  }

  /// Expects the gauge `name` of `node` to be 0 during the fault and 1 after it.
  void expect_outage(const Fault& fault, const std::vector<NodeRef>& targets, const NodeRef& node,
                     const std::string& name) {
    ASSERT_TRUE(cluster->apply_fault(fault, targets));
    EXPECT_TRUE(wait_for_metric(node, name + " 0"));
    ASSERT_TRUE(cluster->undo_fault(fault, targets));
    EXPECT_TRUE(wait_for_metric(node, name + " 1"));
  }

  platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  std::unique_ptr<load::Cluster> cluster;
  load::ClusterAccess access;
  platform::EventLoop loop;
  std::unique_ptr<http::Client> client = std::move(*platform::create_http_client(loop));
  const NodeRef mixer{kMixer, 0};
};

TEST_F(RealProcessFaultTest, KillIsSilentAndKeepsTheCpuTime) {
  ASSERT_TRUE(cluster->apply_fault({.action = kKill}, {mixer}));
  EXPECT_TRUE(scrape_node(mixer).error().message.ends_with("timed out"));
  const load::NodeUsage usage = cluster->measure_usage().front();
  EXPECT_GT(usage.cpu_seconds, 0);
  EXPECT_GT(usage.peak_memory_bytes, 1 << 20);
  ASSERT_TRUE(cluster->undo_fault({.action = kKill}, {mixer}));
  EXPECT_TRUE(wait_for_metric(mixer, "cuckoo_ready 1"));

  const double cpu_seconds = cluster->measure_usage().front().cpu_seconds;
  EXPECT_GT(cpu_seconds, usage.cpu_seconds);
  ASSERT_TRUE(cluster->apply_fault({.action = kDrain}, {mixer}));
  ASSERT_TRUE(cluster->undo_fault({.action = kDrain}, {mixer}));
  EXPECT_GE(cluster->measure_usage().front().cpu_seconds, cpu_seconds);
  EXPECT_EQ(cluster->measure_usage().front().crash_description, "");
}

TEST_F(RealProcessFaultTest, ReportsANodeThatExitsWithoutAFault) {
  // The restarted store refuses a data directory of an unknown version.
  const NodeRef store{kStore, 0};
  ASSERT_TRUE(cluster->apply_fault({.action = kKill}, {store}));
  create_directories(*directory / store.get_id() / "data/takes-v999");
  ASSERT_TRUE(cluster->undo_fault({.action = kKill}, {store}));
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::any_of(cluster->measure_usage(), [](const load::NodeUsage& usage) {
      return usage.crash_description.starts_with("store-0 exited with status");
    });
  }));
}

TEST_F(RealProcessFaultTest, MixerLosesAndRegainsItsServers) {
  const std::vector<NodeRef> stores{{kStore, 0}, {kStore, 1}, {kStore, 2}};
  expect_outage({.action = kPartition, .from = {kCoordinators}}, {mixer}, mixer,
                "cuckoo_etcd_connected");
  expect_outage({.action = kPartition, .from = {kStores}, .one_way = true}, {mixer}, mixer,
                "cuckoo_ready");
  expect_outage({.action = kFullDisk}, stores, mixer, "cuckoo_ready");
  expect_outage({.action = kKill}, stores, mixer, "cuckoo_ready");
  expect_outage({.action = kWipe}, {{kCoordinator, 0}, {kCoordinator, 1}, {kCoordinator, 2}}, mixer,
                "cuckoo_ready");
}

TEST_F(RealProcessFaultTest, PartitionedEtcdLeaderIsReplacedAndRejoinsAfterAWipe) {
  const NodeRef leader{kCoordinator, *cluster->find_etcd_leader()};
  const std::string& origin = access.coordinator_addresses[leader.index];
  ASSERT_TRUE(cluster->apply_fault({.action = kPartition}, {leader}));
  EXPECT_FALSE(send_get(origin, "/"));
  EXPECT_TRUE(wait_until([&] {
    const Result<size_t> index = cluster->find_etcd_leader();
    return index && *index != leader.index;
  }));
  ASSERT_TRUE(cluster->undo_fault({.action = kPartition}, {leader}));
  EXPECT_TRUE(wait_until([&] { return static_cast<bool>(send_get(origin, "/")); }));

  ASSERT_TRUE(cluster->apply_fault({.action = kWipe}, {leader}));
  const Status status = cluster->undo_fault({.action = kWipe}, {leader});
  ASSERT_TRUE(status) << status.error().message;
  EXPECT_TRUE(wait_for_metric(leader, "cuckoo_ready 1"));
}

}  // namespace
}  // namespace cuckoo::process
