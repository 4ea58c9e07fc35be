#include "harness/load/client_network.h"

#include <gtest/gtest.h>

#include "harness/load/app_spool.h"
#include "harness/simulator/world.h"

namespace cuckoo::load {
namespace {

class AnsweringChannel final : public session::ControlChannel {
  Future<Result<pb::JoinGrant>> join_room(pb::JoinRequest /*request*/) override {
    co_return pb::JoinGrant();
  }
  Future<Result<pb::RoomEvent>> send_command(pb::Command /*command*/) override {
    co_return pb::RoomEvent();
  }
  Future<Result<pb::UploadResponse>> send_upload(std::string /*upload_token*/,
                                                 pb::UploadRequest /*request*/) override {
    co_return pb::UploadResponse();
  }
};

class ClientNetworkTest : public testing::Test, ClientHost, ClientNetwork::Observer {
 protected:
  void complete_join_request() {
    network.join_room({});
    world.run_for(1s);
  }

  simulator::World world;
  simulator::Process& process = world.create_process("client", {});
  WorkingSet working_set;
  emulation::LinkProfile profile{.delay_ms = 10};
  ClientNetwork network{
      *this, process, working_set, *this, profile, 1, std::make_unique<AnsweringChannel>()};

 private:
  Scheduler& get_scheduler() override { return process; }
  http::Client& get_http_client() override { std::abort(); }
  void post_callback(std::function<void()> /*callback*/) override { std::abort(); }
  std::unique_ptr<DatagramSender> open_socket(const WorkingSet& /*working_set*/,
                                              DatagramHandler /*handler*/) override {
    return nullptr;
  }
  void on_datagram_entered(const emulation::Transit& /*transit*/, ByteSpan /*datagram*/) override {}
  void on_datagram_sent(const emulation::Transit& /*transit*/) override {}
  void on_datagram_received(const SocketAddress& /*source*/, ByteSpan /*datagram*/) override {}
  void on_join_requested(const pb::JoinRequest& /*request*/) override {}
  void on_upload_ended() override {}
};

TEST_F(ClientNetworkTest, OnlyTheOutcomeOfARequestRevealsAnOutageAndItsEnd) {
  network.begin_outage();
  EXPECT_FALSE(network.is_offline());
  complete_join_request();
  EXPECT_TRUE(network.is_offline());
  network.end_outage();
  EXPECT_TRUE(network.is_offline());
  complete_join_request();
  EXPECT_FALSE(network.is_offline());
}

using AppSpoolTest = ClientNetworkTest;

TEST_F(AppSpoolTest, RecoveryThrowsOnAnInstanceIdThatNoRunUsed) {
  DeviceStorage storage;
  SeededRandom random(1);
  auto spool = create_app_spool(process, random, network, &storage);
  auto take = spool->open_take({1, 1}, /*instance_id=*/7, "token");
  world.run_for(1s);
  take.reset();
  spool.reset();
  EXPECT_THROW(create_app_spool(process, random, network, &storage), std::out_of_range);
}

}  // namespace
}  // namespace cuckoo::load
