#include <gmock/gmock.h>

#include "tests/store/remaining_copies.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// store-0 has stopped with quarantined files, and has left the placement map.
class RemovedStoreErasure : public testing::Test {
 protected:
  void SetUp() override {
    cluster.record_takes(60, 200);
    cluster.stores[0].disk.quarantine_contents();
    cluster.run_for(10s);
    ASSERT_TRUE(cluster.stores[0].disk.has_quarantined_files());
    cluster.kill_store(0);
    ASSERT_TRUE(cluster.wait_for(cluster.get_client().drain_store("store-0", true)));
    ASSERT_TRUE(cluster.simulation.world.run_until(
        [&] { return cluster.get_map()->stores_size() == 3; }, 30min));
  }

  std::vector<std::string> list_damaged_stores() {
    return list_damaged_store_ids(cluster.wait_for(cluster.get_client().erase_user("user-3")));
  }

  void retire_store() {
    ASSERT_TRUE(cluster.simulation.etcd.get_key_space().commit(
        {.deletes = {cluster::kDamagedStorePrefix + "store-0"}}));
  }

  void lose_and_recover_etcd() {
    cluster.run_for(5s);
    cluster.simulation.etcd.lose_all_data();
    cluster.run_for(10s);
    ASSERT_TRUE(cluster.recover_cluster());
    cluster.run_for(1min);
  }

  StoreCluster cluster{4, 1, {.repair_bytes_per_second = 10e3}};
};

TEST_F(RemovedStoreErasure, QuarantinedFilesOfAStoppedStoreAreReportedUntilItIsRetired) {
  EXPECT_THAT(list_damaged_stores(), ElementsAre("store-0"));
  retire_store();
  EXPECT_THAT(list_damaged_stores(), IsEmpty());
}

TEST_F(RemovedStoreErasure, QuarantinedFilesAndTheRetirementOutlastALossOfEtcd) {
  lose_and_recover_etcd();
  EXPECT_THAT(list_damaged_stores(), ElementsAre("store-0"));
  // `cuckoo node retire` accepts only a node of the roster.
  simulator::Node node(cluster.simulation, "operator");
  cluster.run_for(3s);
  EXPECT_NE(cluster.wait_for(node.etcd_client.get(cluster::kRosterPrefix + "store-0"))->revision,
            0);
  retire_store();
  lose_and_recover_etcd();
  EXPECT_THAT(list_damaged_stores(), IsEmpty());
}

TEST_F(RemovedStoreErasure, AKeyThatAnEarlierReleaseWroteOutlastsALossOfEtcd) {
  ASSERT_TRUE(cluster.simulation.etcd.get_key_space().commit(
      {.puts = {{cluster::kDamagedStorePrefix + "store-9"}}}));
  lose_and_recover_etcd();
  EXPECT_THAT(list_damaged_stores(), ElementsAre("store-0", "store-9"));
}

}  // namespace
}  // namespace cuckoo::store
