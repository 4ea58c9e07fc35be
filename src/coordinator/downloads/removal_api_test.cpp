#include "coordinator/test_cluster.h"
#include "tests/known_issue.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RemovalApiTest : public testing::Test {
 protected:
  void start_coordinator(Duration cdn_max_age = 0s) {
    coordinator.emplace(cluster.simulation, "coordinator-0", RenderWorkers(), nullptr, cdn_max_age);
    cluster.run_for(5s);
  }

  http::Response send_request(const std::string& method, const std::string& target,
                              const std::string& body = "") {
    return cluster.wait_for(coordinator->service->handle_request(
        {method, target, {{"authorization", "Bearer " + kTestApiKey}}, body}));
  }

  TakeId record_take() {
    const TakeId take_id = cluster.record_takes(1)[0];
    EXPECT_TRUE(cluster.simulation.etcd.get_key_space().commit(
        {.deletes = {cluster::get_room_key(take_id.room_id)}}));
    cluster.run_for(2s);
    return take_id;
  }

  /// Returns the locations of the remaining copies.
  std::vector<std::string> erase_user(const std::string& user_id = "user-1") {
    const http::Response response = send_request("DELETE", "/v1/users/" + user_id);
    api::Erasure erasure;
    EXPECT_TRUE(api::parse_json(response.body, api::UnknownFields::kReject, erasure))
        << response.body;
    EXPECT_EQ(erasure.is_complete(), erasure.remaining_copies().empty());
    std::vector<std::string> locations;
    for (const api::RemainingCopy& copy : erasure.remaining_copies())
      locations.push_back(copy.location());
    return locations;
  }

  /// Restarts the stores on `images`, and accepts the loss.
  void roll_back_stores(const std::vector<harness::SimulatedDisk::Image>& images) {
    for (size_t index = 0; index < images.size(); ++index) cluster.kill_store(index);
    cluster.options.accepts_data_loss = true;
    for (size_t index = 0; index < images.size(); ++index) {
      cluster.stores[index].disk.restore_image(images[index]);
      cluster.start_store(index);
    }
    cluster.options.accepts_data_loss = false;
    cluster.run_for(15s);
  }

  std::vector<harness::SimulatedDisk::Image> copy_disks() {
    std::vector<harness::SimulatedDisk::Image> images;
    images.reserve(cluster.stores.size());
    for (const store::StoreCluster::Store& store : cluster.stores)
      images.push_back(store.disk.copy_image());
    return images;
  }

  store::StoreCluster cluster;
  std::optional<TestCoordinator> coordinator;
};

TEST_F(RemovalApiTest, ErasureNamesAStoreThatIsDown) {
  start_coordinator();
  record_take();
  EXPECT_THAT(erase_user("user-2"), IsEmpty());
  cluster.kill_store(0);
  EXPECT_THAT(erase_user(), ElementsAre("store"));
  cluster.start_store(0);
  cluster.run_for(10s);
  EXPECT_THAT(erase_user(), IsEmpty());
}

TEST_F(RemovalApiTest, ErasureIsIncompleteUntilTheCopiesOfACdnHaveExpired) {
  start_coordinator(10min);
  for (int round = 0; round < 2; ++round) {
    record_take();
    EXPECT_THAT(erase_user(), ElementsAre("cdn"));
    cluster.run_for(9min);
    start_coordinator(10min);
    EXPECT_THAT(erase_user(), ElementsAre("cdn"));
    cluster.run_for(1min);
    EXPECT_THAT(erase_user(), IsEmpty());
    EXPECT_THAT(erase_user(), IsEmpty());
  }
}

TEST_F(RemovalApiTest, TheDeletionOfALaterTakeRestartsTheWaitForACdn) {
  start_coordinator(1min);
  EXPECT_THAT(erase_user(), ElementsAre("cdn"));
  cluster.run_for(2min);
  EXPECT_THAT(erase_user(), IsEmpty());
  EXPECT_EQ(send_request("DELETE", "/v1/takes/" + format_take_id(record_take())).status, 200);
  EXPECT_THAT(erase_user(), ElementsAre("cdn"));
  cluster.run_for(2min);
  EXPECT_THAT(erase_user(), IsEmpty());
}

TEST_F(RemovalApiTest, ADeletionWithoutEtcdRestartsTheWaitForACdn) {
  start_coordinator(1min);
  EXPECT_THAT(erase_user(), ElementsAre("cdn"));
  cluster.run_for(2min);
  const TakeId take_id = record_take();
  simulator::Network& network = cluster.simulation.network;
  const auto partition = network.add_partition({"coordinator-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  EXPECT_EQ(send_request("DELETE", "/v1/takes/" + format_take_id(take_id)).status, 200);
  network.heal_partition(partition);
  cluster.run_for(15s);
  const std::vector<std::string> locations = erase_user();
  EXPECT_KNOWN_ISSUE("SEC-359", EXPECT_THAT(locations, ElementsAre("cdn")));
}

TEST_F(RemovalApiTest, AnInterruptedErasureRestartsTheWaitForACdn) {
  start_coordinator(1min);
  EXPECT_THAT(erase_user(), ElementsAre("cdn"));
  cluster.run_for(2min);
  const TakeId take_id = record_take();
  std::ignore = coordinator->service->handle_request(
      {"DELETE", "/v1/users/user-1", {{"authorization", "Bearer " + kTestApiKey}}});
  while (cluster.wait_for(cluster.get_client().get_manifest(take_id))->stems_size() == 2)
    cluster.run_for(1ms);
  start_coordinator(1min);
  EXPECT_THAT(erase_user(), ElementsAre("cdn"));
}

TEST_F(RemovalApiTest, ACachedTakeIsNotServedWithAnotherErasureOfTheSameCount) {
  start_coordinator();
  const std::string path = "/v1/takes/" + format_take_id(record_take());
  api::Link link;
  ASSERT_TRUE(api::parse_json(send_request("POST", path + "/links", "{}").body,
                              api::UnknownFields::kReject, link));
  cluster.run_for(2s);
  const auto images = copy_disks();
  const auto read_link = [&] {
    return cluster
        .wait_for(coordinator->service->handle_request({"GET", path + "?token=" + link.token()}))
        .body;
  };
  erase_user("user-1");
  ASSERT_THAT(read_link(), testing::HasSubstr("name-2"));
  roll_back_stores(images);
  erase_user("user-2");
  EXPECT_THAT(read_link(), testing::AllOf(testing::HasSubstr("name-1"),
                                          testing::Not(testing::HasSubstr("name-2"))));
}

TEST_F(RemovalApiTest, DeletionOfAnUnknownTakeIsRecordedAfterALossUnlessItsRoomCanStartIt) {
  start_coordinator();
  const auto images = copy_disks();
  const TakeId lost_id = record_take();
  roll_back_stores(images);
  const TakeId future_id{0xa1, 5};
  pb::RoomRecord record;
  record.mutable_state()->mutable_placement()->add_mixers();
  record.mutable_state()->add_segments();
  record.mutable_state()->set_sequence(4);
  ASSERT_TRUE(cluster.wait_for(coordinator->node.key_value_store.commit(
      {.puts = {{cluster::get_room_key(future_id.room_id), record.SerializeAsString()}}})));
  for (const TakeId take_id : {lost_id, future_id}) {
    EXPECT_EQ(send_request("DELETE", "/v1/takes/" + format_take_id(take_id)).status, 404);
    EXPECT_EQ(*cluster.wait_for(cluster.get_client().is_take_deleted(take_id)), take_id == lost_id);
  }
}

}  // namespace
}  // namespace cuckoo::coordinator
