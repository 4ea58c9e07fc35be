// A coordinator that is no indexer has a new period of etcd confirmed by an indexer.

#include "harness/load/fault_injector.h"
#include "tests/upload/upload_fixture.h"

namespace cuckoo::test {
namespace {

class DelegatedConfirmationTest : public testing::Test {
 protected:
  using enum load::Role;

  DelegatedConfirmationTest() {
    world.run_for(15s);
    room_id = world.wait_for(backend.create_room({}))->room_id();
  }
  ~DelegatedConfirmationTest() override { world.kill_all(); }

  [[nodiscard]] std::vector<load::NodeRef> list_role_nodes(
      const std::set<load::Role>& roles) const {
    std::vector<load::NodeRef> nodes = load::list_nodes(spec);
    std::erase_if(nodes, [&](const auto& node) { return !roles.contains(node.role); });
    return nodes;
  }

  void replace_etcd(const simulator::KeySpace& key_space) {
    simulation.etcd.kill_all_members();
    simulation.etcd.get_key_space() = key_space;
    simulation.etcd.restart_all_members();
  }

  /// Returns how many coordinators issue a ticket, which rests on the room's record.
  size_t count_confirmed_coordinators() {
    api::NewTicket ticket;
    ticket.set_user_id("ana");
    return std::ranges::count_if(access.coordinator_addresses, [&](const std::string& address) {
      api_client::ApiClient client{app, world.get_random(), http_client, {address}, access.api_key};
      return static_cast<bool>(world.wait_for(client.create_ticket(room_id, ticket)));
    });
  }

  const workload::ClusterSpec spec{.stores = 18, .coordinators = 16};
  simulator::Simulation simulation{1, spec.coordinators};
  simulator::World& world = simulation.world;
  simulator::SimulatedCluster cluster{simulation, spec, false, {}};
  const load::ClusterAccess access = *cluster.start_nodes();
  simulator::Process& app = world.create_process("app");
  SimulatedHttpClient http_client{cluster, app};
  api_client::ApiClient backend{app, world.get_random(), http_client, access.coordinator_addresses,
                                access.api_key};
  RoomId room_id = 0;
};

TEST_F(DelegatedConfirmationTest, RestartOfEtcdCostsNoCallPerPairOfNodes) {
  const std::string cursor = world.wait_for(backend.list_events("", 0))->cursor();
  replace_etcd(simulator::KeySpace(simulation.etcd.get_key_space()));
  world.run_for(5s);
  EXPECT_EQ(count_confirmed_coordinators(), spec.coordinators);
  const auto traffic = simulation.network.count_traffic();
  const auto wide_caller_count =
      std::ranges::count_if(list_role_nodes({kCoordinator}), [&](const load::NodeRef& node) {
        return traffic.at(node.get_id()).peer_count >= spec.stores + spec.coordinators;
      });
  EXPECT_LE(wide_caller_count, spec.coordinators / 2);
  EXPECT_EQ(std::ranges::count(world.wait_for(backend.list_events(cursor, 0))->events(),
                               api::EVENT_HISTORY_UNVERIFIED, &api::Event::type),
            1);
}

TEST_F(DelegatedConfirmationTest, NoCoordinatorAnswersFromABackup) {
  simulator::KeySpace backup = simulation.etcd.get_key_space();
  for (int count = 0; count < 5000; ++count) ASSERT_TRUE(backup.commit({.puts = {{"other"}}}));
  world.run_for(5s);
  ASSERT_TRUE(cluster.apply_fault({}, list_role_nodes({kStore})));
  replace_etcd(backup);
  world.run_for(10s);
  EXPECT_EQ(count_confirmed_coordinators(), 0);
  ASSERT_TRUE(cluster.undo_fault({}, list_role_nodes({kStore})));
  world.run_for(10s);
  EXPECT_EQ(count_confirmed_coordinators(), 0);
}

TEST_F(DelegatedConfirmationTest, CoordinatorThatReachesNoOtherAsksTheStoresItself) {
  simulator::Network::HostSet hosts;
  for (const load::NodeRef& node : list_role_nodes({kCoordinator})) hosts.insert(node.get_id());
  for (const std::string& host : hosts) {
    simulator::Network::HostSet other_hosts = hosts;
    other_hosts.erase(host);
    simulation.network.add_partition({host}, other_hosts);
  }
  replace_etcd(simulator::KeySpace(simulation.etcd.get_key_space()));
  world.run_for(15s);
  EXPECT_EQ(count_confirmed_coordinators(), spec.coordinators);
}

}  // namespace
}  // namespace cuckoo::test
