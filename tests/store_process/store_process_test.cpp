#include <gtest/gtest.h>

#include <fstream>

#include "tests/store_process/process_stores.h"

namespace cuckoo::store {
namespace {

class RealProcessStores : public testing::Test {
 protected:
  RealProcessStores() { stores.start_processes(); }

  double read_after_power_loss(bool skips_sync) {
    const auto set_planted_bug = [&](bool is_planted) {
      for (const auto& store : stores.get_stores())
        ProcessStores::get_switches(store)->disk.skips_sync = is_planted;
    };
    set_planted_bug(skips_sync);
    stores.record_takes(10, 25);
    std::ranges::for_each(stores.get_stores(), ProcessStores::cut_power);
    set_planted_bug(false);
    for (const auto& store : stores.get_stores()) {
      // Otherwise the stores wait if their reports in etcd show that they have lost writes.
      if (skips_sync)
        std::ofstream(store.process.get_data_directory() / "accept-data-loss").close();
    }
    stores.start_processes();
    stores.seal_takes();
    return stores.read_takes();
  }

  const platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  ProcessStores stores{*directory};
};

TEST_F(RealProcessStores, PowerLossLosesFramesOnlyIfTheyAreAcknowledgedBeforeTheSync) {
  EXPECT_EQ(read_after_power_loss(false), 1.0);
  EXPECT_EQ(read_after_power_loss(true), 0.5);
}

TEST_F(RealProcessStores, ReadmitFileLetsAnAbandonedDiskJoinAndIsDeleted) {
  ProcessStores::Node& store = stores.get_stores()[0];
  const std::filesystem::path data_directory = store.process.get_data_directory();
  ProcessStores::cut_power(store);
  std::filesystem::rename(data_directory, *directory / "abandoned");
  std::filesystem::create_directory(data_directory);
  std::ofstream(data_directory / "accept-data-loss").close();
  stores.start_processes();
  ProcessStores::cut_power(store);
  std::filesystem::remove_all(data_directory);
  std::filesystem::rename(*directory / "abandoned", data_directory);
  std::ofstream(data_directory / "readmit-disk").close();
  stores.start_processes();
  stores.wait_until([&] { return !std::filesystem::exists(data_directory / "readmit-disk"); });
  stores.record_takes(2, 5);
  stores.seal_takes();
  EXPECT_EQ(stores.read_takes(), 1.0);
}

TEST_F(RealProcessStores, TakesOutliveEtcdAndEveryOriginalDisk) {
  stores.record_takes(10, 25);
  stores.seal_takes();
  stores.record_takes(10, 25);
  SeededRandom random(1);
  ASSERT_TRUE(
      harness::flip_file_bits(stores.get_stores()[0].process.get_data_directory(), random, 20));
  stores.seal_takes();
  stores.lose_etcd();
  stores.start_processes();
  EXPECT_EQ(stores.read_takes(), 1.0);
  for (ProcessStores::Node& store : stores.get_stores()) {
    const Future<uint64_t> rebuild = stores.rebuild_store(store);
    stores.wait_until([&] { return rebuild.is_ready(); });
  }
  EXPECT_EQ(stores.read_takes(), 1.0);
}

}  // namespace
}  // namespace cuckoo::store
