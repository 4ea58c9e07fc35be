#pragma once

#include <gmock/gmock.h>

#include "client/api_client/api_client.h"
#include "harness/simulated_testbed/simulated_cluster.h"

namespace cuckoo::test {

/// One host's connection to the simulated coordinators.
class SimulatedHttpClient final : public http::Client {
 public:
  SimulatedHttpClient(simulator::SimulatedCluster& cluster, simulator::Process& process)
      : cluster_(cluster), process_(process) {}

  Future<Result<http::Response>> send_request(std::string origin, http::Request request,
                                              Duration timeout) override {
    return cluster_.send_http_request(process_, origin, std::move(request), timeout);
  }
  Future<Result<http::Response>> open_stream(std::string origin, http::Request request,
                                             Duration timeout, Duration /*read_timeout*/) override {
    return send_request(std::move(origin), std::move(request), timeout);
  }

 private:
  simulator::SimulatedCluster& cluster_;
  simulator::Process& process_;
};

/// One room on a whole simulated cluster, driven through the HTTP API.
class UploadFixture : public testing::Test {
 protected:
  UploadFixture();
  ~UploadFixture() override { world.kill_all(); }

  std::string create_ticket(const std::string& user_id, Duration expires_in = 1h,
                            pb::Role role = pb::ROLE_SINGER);
  pb::RoomEvent apply_command(pb::CommandKind kind, const std::string& user_id = "",
                              bool flag = false);
  pb::RoomEvent seek_to(uint32_t frame_index);
  void set_song_length(uint32_t frame_count);
  /// Sets `take_id`, and returns the take's first segment.
  pb::Segment start_take();

  /// Allows the 30 s within which a take is finished or revised.
  api::Take read_finished_take();
  static const pb::Participant& get_participant(const api::Take& take, const std::string& user_id);
  std::map<Stamp, std::string> read_stem(const std::string& user_id);

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  simulator::SimulatedCluster cluster{simulation, {}, false, {}};
  const load::ClusterAccess access = *cluster.start_nodes();
  simulator::Process& app = world.create_process("app");
  SimulatedHttpClient http_client{cluster, app};
  api_client::ApiClient backend{app, world.get_random(), http_client, access.coordinator_addresses,
                                access.api_key};
  TakeId take_id;

 private:
  pb::RoomEvent send_command(const pb::Command& command);
};

}  // namespace cuckoo::test
