#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

TEST(RemovedStoreErasure, QuarantinedFilesOfAStoppedStoreAreReportedUntilItIsRetired) {
  StoreCluster cluster(4, 1, {.repair_bytes_per_second = 10e3});
  StoreClient& client = cluster.get_client();
  cluster.record_takes(60, 200);
  cluster.stores[0].disk.quarantine_contents();
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.stores[0].disk.has_quarantined_files());
  cluster.kill_store(0);
  ASSERT_TRUE(cluster.wait_for(client.drain_store("store-0", true)));
  ASSERT_TRUE(cluster.simulation.world.run_until(
      [&] { return cluster.get_map()->stores_size() == 3; }, 30min));
  EXPECT_EQ(cluster.wait_for(client.erase_user("user-3"))->damaged_store_ids,
            std::vector<std::string>{"store-0"});
  ASSERT_TRUE(cluster.simulation.etcd.get_key_space().commit(
      {.deletes = {cluster::kDamagedStorePrefix + "store-0"}}));
  EXPECT_TRUE(cluster.wait_for(client.erase_user("user-3"))->damaged_store_ids.empty());
}

}  // namespace
}  // namespace cuckoo::store
