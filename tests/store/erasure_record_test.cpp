// An erasure also covers the takes that no running store knows, and none that is sung after it.

#include "store/client/erasure_record.h"

#include <gmock/gmock.h>

#include "store/client/user_erasure.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ErasureRecord : public testing::Test {
 protected:
  /// Of a room that is created now.
  pb::TakeDescription describe_new_take() {
    pb::TakeDescription description = make_description(cluster.draw_take_id(), 20);
    const cluster::EtcdGuard& guard = get_catalog().get_environment().etcd_guard;
    description.mutable_origin()->set_cluster_id(guard.get_cluster_id());
    description.mutable_origin()->set_incarnation(guard.get_incarnation());
    return description;
  }

  TakeId record_take(const pb::TakeDescription& description) {
    const TakeId take_id{description.room_id(), description.number()};
    cluster.append_range(take_id, 0, 20);
    EXPECT_TRUE(cluster.wait_until_saved());
    cluster.wait_for(cluster.start_seal(description));
    return take_id;
  }

  void lose_etcd() {
    cluster.replace_etcd();
    cluster.run_for(20s);
  }

  /// Replaces all disks, and accepts the loss. Returns that of store 0.
  harness::SimulatedDisk::Image give_up_disks() {
    cluster.run_for(2s);
    harness::SimulatedDisk::Image image = cluster.stores[0].disk.copy_image();
    for (size_t index = 0; index < 3; ++index) {
      cluster.kill_store(index);
      cluster.stores[index].disk.wipe_contents();
    }
    cluster.options.accepts_data_loss = true;
    for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
    cluster.options.accepts_data_loss = false;
    cluster.run_for(15s);
    return image;
  }

  void readmit_disk(const harness::SimulatedDisk::Image& image) {
    cluster.add_store("rack-3");
    cluster.kill_store(3);
    cluster.stores[3].disk.restore_image(image);
    cluster.options.readmits_disk = true;
    cluster.start_store(3);
    cluster.options.readmits_disk = false;
    cluster.run_for(1min);
  }

  void erase_second_user() { ASSERT_TRUE(cluster.wait_for(client.erase_user("user-2"))); }

  std::vector<MemberId> list_members(TakeId take_id) {
    const Result<pb::Manifest> manifest = cluster.wait_for(client.get_manifest(take_id));
    EXPECT_TRUE(manifest) << manifest.error().message;
    std::vector<MemberId> member_ids;
    if (!manifest) return member_ids;
    for (const pb::Stem& stem : manifest->stems()) member_ids.push_back(stem.member_id());
    return member_ids;
  }

  [[nodiscard]] bool is_on_a_disk(const std::string& text) const {
    return std::ranges::any_of(cluster.stores, [&](const StoreCluster::Store& store) {
      return std::ranges::any_of(store.disk.copy_image(), [&](const auto& entry) {
        return (entry.first + entry.second.bytes).find(text) != std::string::npos;
      });
    });
  }

  RemainingCopies find_unpurged_copies(Duration timeout = 1500ms) {
    return cluster.wait_for(find_unpurged_stores(get_catalog(), "user-2", timeout));
  }

  TakeCatalog& get_catalog() { return client.get_catalog(); }

  StoreCluster cluster;
  StoreClient& client = cluster.get_client();
};

TEST_F(ErasureRecord, CoversATakeThatAFrozenMixerSealsAfterARecovery) {
  const pb::TakeDescription description = describe_new_take();
  lose_etcd();
  erase_second_user();
  // A second recovery changes no order.
  lose_etcd();
  EXPECT_TRUE(*cluster.wait_for(is_user_erased(get_catalog(), description, "user-2")));
  EXPECT_FALSE(*cluster.wait_for(is_user_erased(get_catalog(), description, "user-1")));
  const TakeId take_id = record_take(description);
  EXPECT_THAT(list_members(take_id), ElementsAre(1));
  cluster.run_for(5s);
  EXPECT_FALSE(is_on_a_disk(make_payload({take_id, 2, 1, 0})));
  EXPECT_FALSE(is_on_a_disk("name-2"));
  EXPECT_FALSE(is_on_a_disk(hash_user_id("user-2")));
}

TEST_F(ErasureRecord, CoversATakeThatTheStoresSealFromItsSavedDescription) {
  const pb::TakeDescription description = describe_new_take();
  const TakeId take_id{description.room_id(), description.number()};
  lose_etcd();
  erase_second_user();
  cluster.get_writer().save_description(description);
  cluster.run_for(2min);
  EXPECT_THAT(list_members(take_id), ElementsAre(1));
}

TEST_F(ErasureRecord, SparesATakeThatTheUserSingsLaterAlsoIfEtcdIsLostAgain) {
  lose_etcd();
  erase_second_user();
  EXPECT_TRUE(cluster.verify_take(record_take(describe_new_take())));
  const pb::TakeDescription description = describe_new_take();
  lose_etcd();
  EXPECT_FALSE(*cluster.wait_for(is_user_erased(get_catalog(), description, "user-2")));
  EXPECT_TRUE(cluster.verify_take(record_take(description)));
}

TEST_F(ErasureRecord, SparesALaterTakeOfARoomFromBeforeTheUpgrade) {
  lose_etcd();
  erase_second_user();
  EXPECT_TRUE(cluster.verify_takes(cluster.record_takes(1)));
}

TEST_F(ErasureRecord, CoversATakeOnAReadmittedDisk) {
  const TakeId take_id = record_take(describe_new_take());
  const harness::SimulatedDisk::Image image = give_up_disks();
  erase_second_user();
  const TakeId later_take_id = record_take(describe_new_take());
  readmit_disk(image);
  EXPECT_THAT(list_members(take_id), ElementsAre(1));
  EXPECT_THAT(list_members(later_take_id), ElementsAre(1, 2));
  EXPECT_FALSE(is_on_a_disk(make_payload({take_id, 2, 1, 0})));
}

TEST_F(ErasureRecord, IsNotWrittenInAClusterWithoutALossOrRecovery) {
  const auto count_keys = [&] { return cluster.stores[0].disk.copy_image().size(); };
  cluster.run_for(2s);
  const size_t key_count = count_keys();
  erase_second_user();
  EXPECT_FALSE(*cluster.wait_for(delete_unseen_take(get_catalog(), cluster.draw_take_id())));
  cluster.run_for(2s);
  EXPECT_EQ(count_keys(), key_count);
}

TEST_F(ErasureRecord, ADeletionCoversATakeOnAReadmittedDisk) {
  const TakeId take_id = record_take(describe_new_take());
  const harness::SimulatedDisk::Image image = give_up_disks();
  ASSERT_TRUE(cluster.wait_for(client.delete_take(take_id)).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(*cluster.wait_for(delete_unseen_take(get_catalog(), take_id)));
  readmit_disk(image);
  EXPECT_TRUE(cluster.wait_for(client.get_manifest(take_id)).has_error(ErrorCode::kNotFound));
  EXPECT_FALSE(is_on_a_disk(make_payload({take_id, 1, 1, 0})));
}

using ErasurePurge = ErasureRecord;

TEST_F(ErasurePurge, IsConfirmedOnlyOnceNoDiskHasTheAudio) {
  const TakeId take_id = record_take(describe_new_take());
  cluster.run_for(2s);
  erase_second_user();
  EXPECT_THAT(find_unpurged_copies(0s), testing::Not(IsEmpty()));
  EXPECT_THAT(find_unpurged_copies(), IsEmpty());
  EXPECT_FALSE(is_on_a_disk(make_payload({take_id, 2, 1, 0})));
}

TEST_F(ErasurePurge, NamesAStoreThatWasDownUntilItHasPurged) {
  const TakeId take_id = record_take(describe_new_take());
  cluster.run_for(2s);
  cluster.kill_store(0);
  erase_second_user();
  EXPECT_THAT(find_unpurged_copies(),
              ElementsAre(testing::Field(&RemainingCopy::message, HasSubstr("store-0"))));
  cluster.start_store(0);
  for (int call_count = 0; !find_unpurged_copies(0s).empty(); ++call_count) {
    ASSERT_LT(call_count, 1000);
    cluster.run_for(10ms);
  }
  EXPECT_FALSE(is_on_a_disk(make_payload({take_id, 2, 1, 0})));
}

}  // namespace
}  // namespace cuckoo::store
