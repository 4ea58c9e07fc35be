#include <fmt/core.h>

#include "cluster/keys.h"
#include "harness/load/fault_injector.h"
#include "protocol/packet_type.h"
#include "tests/upload/upload_fixture.h"

namespace cuckoo::test {
namespace {

using testing::HasSubstr;
using testing::Not;

const std::string kErasedUserId = "erased-user";

class ErasureTest : public UploadFixture {
 protected:
  http::Response call_coordinator(size_t index, http::Request request) {
    request.headers.emplace("authorization", "Bearer " + access.api_key);
    return *world.wait_for(
        http_client.send_request(access.coordinator_addresses.at(index), request, 60s), 61s);
  }

  http::Response join_room(const std::string& ticket, bool is_resumption = false) {
    const std::string body =
        fmt::format(R"({{"instance_id": "{:016x}", "protocol_version": {}, "is_resumption": {}}})",
                    std::hash<std::string>()(ticket), protocol::kProtocolVersion, is_resumption);
    return call_coordinator(
        1, {"POST", "/v1/member/join", {{"authorization", "Bearer " + ticket}}, body});
  }

  void join_and_leave() {
    ASSERT_EQ(join_room(create_ticket(kErasedUserId)).status, 200);
    apply_command(pb::COMMAND_LEAVE, kErasedUserId, true);
  }

  http::Response erase_user(size_t index) {
    return call_coordinator(index, {"DELETE", "/v1/users/" + kErasedUserId});
  }

  static bool is_complete(const http::Response& response) {
    api::Erasure erasure;
    return api::parse_json(response.body, api::UnknownFields::kReject, erasure) &&
           erasure.is_complete();
  }

  std::string read_feed(size_t index) {
    return call_coordinator(index, {"GET", "/v1/events?cursor=" + cursor}).body;
  }

  auto cut_first_coordinator_from_etcd() {
    return simulation.network.add_partition({"coordinator-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  }

  const std::string cursor = world.wait_for(backend.list_events("", 0))->cursor();
};

TEST_F(ErasureTest, CoversATakeThatOnlyFrozenMixersKnew) {
  ASSERT_EQ(join_room(create_ticket(kErasedUserId)).status, 200);
  ASSERT_EQ(join_room(create_ticket("other-user")).status, 200);
  std::vector<load::NodeRef> mixers;
  simulator::Network::HostSet mixer_hosts;
  simulator::Network::HostSet store_hosts;
  for (const load::NodeRef& node : load::list_nodes({})) {
    if (node.role == load::Role::kStore) store_hosts.insert(node.get_id());
    if (node.role != load::Role::kMixer) continue;
    mixers.push_back(node);
    mixer_hosts.insert(node.get_id());
  }
  const auto partition = simulation.network.add_partition(mixer_hosts, store_hosts);
  world.run_for(10s);
  start_take();
  world.run_for(1s);
  const workload::Fault pause{.action = workload::FaultAction::kPause};
  ASSERT_TRUE(cluster.apply_fault(pause, mixers));
  simulation.etcd.lose_all_data();
  world.wait_for(cluster.recover_cluster());
  world.run_for(20s);
  ASSERT_TRUE(is_complete(erase_user(0)));

  simulation.network.heal_partition(partition);
  ASSERT_TRUE(cluster.undo_fault(pause, mixers));
  world.run_for(2min);
  const std::string take =
      call_coordinator(0, {"GET", "/v1/takes/" + format_take_id(take_id)}).body;
  EXPECT_THAT(take, HasSubstr("other-user"));
  EXPECT_THAT(take, Not(HasSubstr(kErasedUserId)));
}

TEST_F(ErasureTest, IsIncompleteOnAnIndexerThatHasNotYetSeenTheSeat) {
  const std::string ticket = create_ticket(kErasedUserId);
  const auto partition = cut_first_coordinator_from_etcd();
  world.run_for(1s);
  ASSERT_EQ(join_room(ticket).status, 200);
  world.run_for(1s);
  simulation.network.heal_partition(partition);
  // They overlap, because each takes up to 1.5 s, and the seat expires after a minute.
  std::vector<Future<Result<http::Response>>> replies;
  for (int step = 0; step < 200; ++step, world.run_for(10ms)) {
    replies.push_back(http_client.send_request(
        access.coordinator_addresses[0],
        {"DELETE", "/v1/users/" + kErasedUserId, {{"authorization", "Bearer " + access.api_key}}},
        20s));
  }
  int success_count = 0;
  for (Future<Result<http::Response>>& reply : replies) {
    const Result<http::Response> response = world.wait_for(reply);
    ASSERT_TRUE(response);
    ASSERT_FALSE(is_complete(*response));
    success_count += response->status == 200;
  }
  EXPECT_GT(success_count, 0);
  EXPECT_EQ(erase_user(0).status, 200);
}

TEST_F(ErasureTest, IsIncompleteWithASeatInAClosedRoom) {
  ASSERT_EQ(join_room(create_ticket(kErasedUserId, 1h, pb::ROLE_LISTENER)).status, 200);
  ASSERT_EQ(join_room(create_ticket("offline-singer")).status, 200);
  start_take();
  apply_command(pb::COMMAND_CLOSE);
  world.run_for(2s);
  EXPECT_FALSE(is_complete(erase_user(0)));
  world.run_for(40s);
  EXPECT_TRUE(is_complete(erase_user(0)));
}

TEST_F(ErasureTest, IndexerThatIsCutFromEtcdDoesNotServeTheId) {
  join_and_leave();
  world.run_for(1s);
  ASSERT_THAT(read_feed(0), HasSubstr(kErasedUserId));
  const auto partition = cut_first_coordinator_from_etcd();
  ASSERT_TRUE(is_complete(erase_user(1)));
  EXPECT_THAT(read_feed(0), Not(HasSubstr(kErasedUserId)));
  simulation.network.heal_partition(partition);
  world.run_for(5s);
  EXPECT_THAT(read_feed(0),
              testing::AllOf(HasSubstr("member_left"), Not(HasSubstr(kErasedUserId))));
}

TEST_F(ErasureTest, UnavailableMeansNoEffect) {
  join_and_leave();
  simulation.network.add_partition({"coordinator-0"}, {"store-0", "store-1", "store-2"});
  ASSERT_EQ(erase_user(0).status, 503);
  EXPECT_THAT(read_feed(0), HasSubstr(kErasedUserId));
}

TEST_F(ErasureTest, LeavesNoIdInAGrantOrInEtcdAndKeepsTheRevocationAndTheMute) {
  const std::string revoked_ticket = create_ticket(kErasedUserId);
  ASSERT_EQ(join_room(revoked_ticket).status, 200);
  const pb::RoomEvent mute = apply_command(pb::COMMAND_SET_MUTED, kErasedUserId, true);
  apply_command(pb::COMMAND_REMOVE, kErasedUserId);
  ASSERT_TRUE(is_complete(erase_user(0)));

  const auto values = simulation.etcd.get_key_space().get_range({.prefix = cluster::kKeyPrefix});
  for (const cluster::KeyValue& entry : values->entries)
    EXPECT_EQ(entry.value.find(kErasedUserId), std::string::npos) << entry.key;
  const std::string other_ticket = create_ticket("other-user");
  ASSERT_EQ(join_room(other_ticket).status, 200);
  EXPECT_THAT(join_room(other_ticket, true).body,
              testing::AllOf(HasSubstr("other-user"), Not(HasSubstr(kErasedUserId))));
  EXPECT_EQ(world.wait_for(backend.send_command(take_id.room_id, mute.command()))->sequence(),
            mute.sequence());
  EXPECT_EQ(join_room(revoked_ticket).status, 403);
  EXPECT_THAT(join_room(create_ticket(kErasedUserId)).body, HasSubstr(R"("is_muted":true)"));
}

TEST_F(ErasureTest, GrantOfANewSeatHasTheEventsBeforeAnErasedOne) {
  ASSERT_EQ(join_room(create_ticket("other-user")).status, 200);
  apply_command(pb::COMMAND_LEAVE, "other-user");
  ASSERT_EQ(join_room(create_ticket(kErasedUserId)).status, 200);
  apply_command(pb::COMMAND_REMOVE, kErasedUserId);
  ASSERT_TRUE(is_complete(erase_user(0)));

  const std::string ticket = create_ticket("third-user");
  ASSERT_EQ(join_room(ticket).status, 200);
  EXPECT_THAT(join_room(ticket, true).body,
              testing::AllOf(HasSubstr("other-user"), Not(HasSubstr(kErasedUserId))));
}

TEST_F(ErasureTest, GrantOfAKeptSeatHasTheEventsBeforeAnErasedOne) {
  const std::string ticket = create_ticket("third-user");
  ASSERT_EQ(join_room(ticket).status, 200);
  ASSERT_EQ(join_room(create_ticket("other-user")).status, 200);
  apply_command(pb::COMMAND_LEAVE, "other-user");
  ASSERT_EQ(join_room(create_ticket(kErasedUserId)).status, 200);
  apply_command(pb::COMMAND_REMOVE, kErasedUserId);
  ASSERT_THAT(join_room(ticket, true).body, HasSubstr("other-user"));
  ASSERT_TRUE(is_complete(erase_user(0)));

  EXPECT_THAT(join_room(ticket, true).body,
              testing::AllOf(HasSubstr("other-user"), Not(HasSubstr(kErasedUserId))));
}

}  // namespace
}  // namespace cuckoo::test
