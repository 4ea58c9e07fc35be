#pragma once

#include <gmock/gmock.h>

#include "client/api_client/api_client.h"
#include "client/api_client/control_channel.h"
#include "coordinator/coordinator.h"
#include "coordinator/test_counting_store.h"
#include "coordinator/test_mixer.h"
#include "harness/simulator/bucket.h"

namespace cuckoo::coordinator {

inline const std::string kTestApiKey = "test-api-key";

inline const std::string kOlderCoordinatorId = "coordinator-older";

/// Writes the record of a coordinator of release 0.2.0, which expires after 4 s.
inline Future<Result<cluster::Revision>> register_older_coordinator(
    cluster::KeyValueStore& key_value_store) {
  const Result<cluster::LeaseId> lease_id = co_await key_value_store.grant_lease(4s);
  if (!lease_id) co_return lease_id.error();
  pb::NodeRecord record;
  record.set_id(kOlderCoordinatorId);
  record.set_role(pb::NODE_ROLE_COORDINATOR);
  record.set_rpc_address(kOlderCoordinatorId);
  record.set_protocol_revision(1);
  cluster::Transaction transaction;
  transaction.puts.push_back(
      {cluster::kNodePrefix + record.id(), record.SerializeAsString(), *lease_id});
  co_return co_await key_value_store.commit(transaction);
}

struct TestCoordinator : TestNode {
  TestCoordinator(simulator::Simulation& simulation, const std::string& node_id,
                  RenderWorkers render_workers = {}, simulator::Bucket* bucket = nullptr,
                  Duration cdn_max_age = 0s)
      : TestNode(simulation, node_id, pb::NODE_ROLE_COORDINATOR),
        object_store(bucket ? std::make_unique<simulator::BucketClient>(*bucket, node.process)
                            : nullptr),
        service(create_coordinator(counting_store.get_environment(), directory,
                                   {.cluster_secret = {1},
                                    .api_keys = {"old-key", kTestApiKey},
                                    .render_workers = std::move(render_workers),
                                    .object_store = object_store.get(),
                                    .cdn_max_age = cdn_max_age})) {}
  ~TestCoordinator() { node.process.kill(); }

  Future<Result<http::Response>> serve_request(http::Request request) {
    co_return co_await service->handle_request(std::move(request));
  }

  CountingStore counting_store{node.get_environment()};
  std::unique_ptr<objects::ObjectStore> object_store;
  std::unique_ptr<Coordinator> service;
};

/// Simulated etcd and three coordinators, whose origins are their node ids.
class ClusterTest : public testing::Test, public http::Client {
 public:
  ClusterTest() {
    for (const std::string& origin : origins) restart_coordinator(origin);
  }
  ~ClusterTest() override { world.kill_all(); }

  Future<Result<http::Response>> send_request(std::string origin, http::Request request,
                                              Duration timeout) override {
    TestCoordinator& server = *coordinators.at(origin);
    return simulation.network.call<http::Response>(
        app, &server.node.process, timeout,
        [&server, request] { return server.serve_request(request); });
  }
  Future<Result<http::Response>> open_stream(std::string origin, http::Request request,
                                             Duration timeout, Duration /*read_timeout*/) override {
    return send_request(origin, request, timeout);
  }

  void restart_coordinator(const std::string& origin) {
    coordinators.erase(origin);
    coordinators[origin] =
        std::make_unique<TestCoordinator>(simulation, origin, RenderWorkers(), &bucket);
  }

  /// Restarts each of `origins` as soon as the previous one is ready.
  void roll_coordinators() {
    for (const std::string& origin : origins) {
      restart_coordinator(origin);
      const Coordinator& coordinator = *coordinators[origin]->service;
      for (int step = 0; step < 2000 && !coordinator.is_ready(); ++step) world.run_for(1ms);
      ASSERT_TRUE(coordinator.is_ready()) << origin;
    }
  }

  auto cut_from_etcd(const std::string& origin) {
    return simulation.network.add_partition({origin}, {"etcd-0", "etcd-1", "etcd-2"});
  }

  TestMixer& restart_mixer(const std::string& node_id, uint32_t seat_capacity = 80) {
    mixers.erase(node_id);
    return *(mixers[node_id] = std::make_unique<TestMixer>(simulation, node_id, seat_capacity));
  }

  void start_mixers(const std::vector<uint32_t>& seat_capacities) {
    for (const uint32_t seat_capacity : seat_capacities) {
      restart_mixer("mixer-" + std::to_string(mixers.size()), seat_capacity);
    }
    world.run_for(2s);
  }

  /// Sends one request to the first coordinator, by default with the API key.
  http::Response call_api(const std::string& method, const std::string& target,
                          const std::string& body = "", http::Headers headers = {}) {
    headers.emplace("authorization", "Bearer " + kTestApiKey);
    return *world.wait_for(send_request(origins[0], {method, target, headers, body}, 50s));
  }

  api::Room create_room() { return *world.wait_for(client.create_room({})); }

  std::string create_ticket(RoomId room_id, const std::string& user_id) {
    api::NewTicket ticket;
    ticket.set_user_id(user_id);
    return world.wait_for(client.create_ticket(room_id, ticket))->ticket();
  }

  static pb::Command make_command(pb::CommandKind kind) {
    pb::Command command;
    command.set_kind(kind);
    return command;
  }

  [[nodiscard]] uint32_t count_reserved_seats() const {
    uint32_t seat_count = 0;
    for (const auto& [node_id, mixer] : mixers) seat_count += mixer->count_reserved_seats();
    return seat_count;
  }

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  simulator::Bucket bucket{simulation.network};
  const std::vector<std::string> origins = {"coordinator-0", "coordinator-1", "coordinator-2"};
  std::map<std::string, std::unique_ptr<TestCoordinator>> coordinators;
  std::map<std::string, std::unique_ptr<TestMixer>> mixers;
  simulator::Process& app = world.create_process("app");
  api_client::ApiClient client{app, world.get_random(), *this, origins, kTestApiKey};
};

}  // namespace cuckoo::coordinator
