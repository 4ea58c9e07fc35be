// Any number of wiped and restored disks, with outages and losses of etcd. Every read must be right
// or unavailable. CUCKOO_STORE_SEEDS=FIRST-LAST selects other seeds.

#include <fmt/core.h>

#include "store/replica/disk_metadata.h"
#include "store/replica/take_table.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

constexpr int kFaultCount = 24;
constexpr uint32_t kFrameCount = 5;
const simulator::Network::HostSet kEtcdMemberHosts{"etcd-0", "etcd-1", "etcd-2"};

struct ReadCounts {
  size_t answered = 0;
  size_t unavailable = 0;
};

class DiskFaultRun {
 public:
  DiskFaultRun(uint64_t seed, ReadCounts& counts)
      : cluster_(3 + seed % 4 / 3, seed), machines_(cluster_.stores.size()), counts_(counts) {}

  void run_faults() {
    etcd_backup_ = cluster_.simulation.etcd.get_key_space();
    for (size_t index = 0; index < machines_.size(); ++index) back_up_disk(index);
    for (int count = 0; count < kFaultCount && !testing::Test::HasFailure(); ++count) {
      start_fault();
      run_load(draw_index(3) == 0 ? 100ms : 1ms * draw_index(8000));
    }
    end_faults();
  }

 private:
  /// The file accept-data-loss, with the process number in the store's report when it was written.
  struct LossFile {
    std::string loss_id;
    uint64_t reported_process_number = 0;
  };
  struct Backup {
    harness::SimulatedDisk::Image image;
    std::optional<LossFile> file;
  };
  struct Machine {
    std::vector<Backup> backups;
    std::optional<LossFile> file;
  };
  struct Take {
    TakeId id;
    std::optional<Future<>> seal;
    bool has_deletion = false;
    bool is_deleted = false;
    /// An operator has accepted a loss since it began.
    bool is_given_up = false;
  };

  uint32_t draw_index(size_t count) { return cluster_.get_random().draw_index(count); }

  pb::StoreReport read_report(size_t index) {
    pb::StoreReport report;
    const std::string key = kStoreReportPrefix + cluster_.stores[index].id;
    report.ParseFromString(cluster_.simulation.etcd.get_key_space().get_entry(key).value);
    return report;
  }

  void start_store(size_t index) {
    const std::optional<LossFile>& file = machines_[index].file;
    cluster_.options.accepts_data_loss = file.has_value();
    cluster_.options.accepted_loss_id = file ? file->loss_id : "";
    cluster_.start_store(index);
  }

  void back_up_disk(size_t index) {
    machines_[index].backups.push_back(
        {cluster_.stores[index].disk.copy_image(), machines_[index].file});
  }

  /// True if the backup is from after the store's last report, and so looks like a power loss.
  bool is_rollback_hidden(size_t index, const Backup& backup) {
    const pb::StoreReport report = read_report(index);
    const pb::DiskVersion& version = report.disk_version();
    if (backup.file && backup.file->reported_process_number == version.process_number())
      return true;
    const auto record = backup.image.find(std::string(kIdentityKey));
    pb::DiskIdentity identity;
    if (record == backup.image.end() || !identity.ParseFromString(record->second.bytes) ||
        !report.has_store() || report.is_disk_version_unknown())
      return false;
    return !is_older(identity.has_unchecked_version()
                         ? identity.unchecked_version()
                         : make_disk_version(identity, cluster_.stores[index].id),
                     version);
  }

  /// Only store 0 gets hidden rollbacks: nothing can reveal those of two (docs/limits.md).
  void restore_disk(size_t index, size_t age, bool is_recovery_due = false) {
    Machine& machine = machines_[index];
    const Backup& backup =
        machine.backups[machine.backups.size() - 1 - age % machine.backups.size()];
    cluster_.kill_store(index);
    if (index == 0 || is_recovery_due || !is_rollback_hidden(index, backup)) {
      cluster_.stores[index].disk.restore_image(backup.image);
      machine.file = backup.file;
    }
    start_store(index);
  }

  void wipe_disk(size_t index) {
    cluster_.kill_store(index);
    cluster_.stores[index].disk.wipe_contents();
    machines_[index].file.reset();
    start_store(index);
  }

  void accept_losses() {
    for (size_t index = 0; index < machines_.size(); ++index) {
      const StoreCluster::Store& store = cluster_.stores[index];
      const std::string loss_id = store.node ? store.service->get_loss_id() : "";
      if (loss_id.empty()) continue;
      for (Take& take : takes_) take.is_given_up = true;
      machines_[index].file = {loss_id, read_report(index).disk_version().process_number()};
      back_up_disk(index);
      start_store(index);
    }
  }

  /// Empties etcd or restores it, and runs `cuckoo cluster recover --force`.
  void recover_etcd(bool is_restored, size_t restored_disk_count) {
    end_outages();
    simulator::Etcd& etcd = cluster_.simulation.etcd;
    simulator::Network::HostSet store_ids;
    for (const StoreCluster::Store& store : cluster_.stores) store_ids.insert(store.id);
    // The command starts before any store reaches the backup.
    partitions_.push_back(cluster_.simulation.network.add_partition(store_ids, kEtcdMemberHosts));
    etcd.kill_all_members();
    etcd.get_key_space() = etcd_backup_;
    if (!is_restored) etcd.get_key_space().erase_all();
    for (size_t index = 0; index < restored_disk_count; ++index) restore_disk(index, 0, true);
    etcd.restart_all_members();
    cluster_.run_for(3s);
    std::ignore = cluster_.recover_cluster({.is_forced = true, .timeout = 2s});
    end_outages();
    // If no disk has a map, the recovery fails, and every read stays unavailable.
    is_etcd_usable_ = static_cast<bool>(cluster_.recover_cluster(
        {.is_forced = true, .accepts_missing_quorum = true, .timeout = 20s}));
  }

  /// Stores 0 and 1 then both lack the takes that store 2 has missed.
  void replace_store_beside_hidden_rollback() {
    end_outages();
    run_load(7s);
    cluster_.kill_store(2);
    partitions_.push_back(cluster_.simulation.network.add_partition({"store-0"}, kEtcdMemberHosts));
    back_up_disk(0);
    run_load(8s);
    wipe_disk(1);
    restore_disk(0, 0);
    end_outages();
  }

  void end_outages() {
    for (const auto partition : std::exchange(partitions_, {}))
      cluster_.simulation.network.heal_partition(partition);
    for (size_t index = 0; index < machines_.size(); ++index) {
      if (!cluster_.stores[index].node) start_store(index);
    }
  }

  void start_fault() {
    const size_t store_count = machines_.size();
    const size_t first_index = draw_index(store_count);
    const size_t affected_count = 1 + draw_index(store_count);
    const size_t age = draw_index(3);
    const uint32_t kind = draw_index(24);
    if (kind == 0) return recover_etcd(age == 0, draw_index(2) * affected_count);
    if (kind == 1) return replace_store_beside_hidden_rollback();
    if (kind < 5) return accept_losses();
    if (kind < 9) return end_outages();
    for (size_t offset = 0; offset < affected_count; ++offset) {
      const size_t index = (first_index + offset) % store_count;
      if (kind < 13) {
        back_up_disk(index);
      } else if (kind < 17) {
        restore_disk(index, age);
      } else if (kind < 19) {
        start_store(index);
      } else if (kind < 21) {
        partitions_.push_back(cluster_.simulation.network.add_partition({cluster_.stores[index].id},
                                                                        kEtcdMemberHosts));
      } else {
        return kind < 23 ? cluster_.kill_store(index) : wipe_disk(index);
      }
    }
  }

  void advance_take(Take& take) {
    const FrameId last_frame{take.id, 2, take.id.number, kFrameCount - 1};
    if (!take.seal && cluster_.saved_frames.contains(last_frame))
      take.seal = cluster_.start_seal(make_description(take.id, kFrameCount));
    if (!take.seal || !take.seal->is_ready() || take.is_given_up) return;
    if (!take.has_deletion && draw_index(30) == 0) {
      take.has_deletion = true;
      cluster_.get_client().delete_take(take.id).then(
          [&take](const Status& status) { take.is_deleted = static_cast<bool>(status); });
    }
    if (draw_index(2) == 0) check_read(take);
  }

  Detached check_read(const Take& take) {
    const bool was_deleted = take.is_deleted;
    const Result<pb::Manifest> manifest = co_await cluster_.get_client().get_manifest(take.id);
    if (take.is_given_up) co_return;
    // Successive wipes can outrun the rebuild of a finished take, which the answer then says.
    if (manifest.has_error(ErrorCode::kUnavailable) || manifest.has_error(ErrorCode::kDataLoss)) {
      ++counts_.unavailable;
      co_return;
    }
    ++counts_.answered;
    if (!manifest) {
      EXPECT_TRUE(take.has_deletion && manifest.has_error(ErrorCode::kNotFound))
          << format_take_id(take.id) << ": " << manifest.error().message;
      co_return;
    }
    EXPECT_FALSE(was_deleted) << format_take_id(take.id);
    for (const pb::Stem& stem : manifest->stems())
      EXPECT_EQ(stem.frame_count(), kFrameCount) << format_take_id(take.id);
  }

  void run_load(Duration duration) {
    takes_.push_back({cluster_.draw_take_id()});
    cluster_.append_range(takes_.back().id, 0, kFrameCount);
    for (Duration step = 20ms; duration > 0s;
         duration -= step, step = std::min<Duration>(2 * step, 500ms)) {
      cluster_.run_for(step);
      for (Take& take : takes_) advance_take(take);
      for (size_t index = 0; index < machines_.size(); ++index) {
        const StoreCluster::Store& store = cluster_.stores[index];
        if (store.node && store.service->is_ready()) machines_[index].file.reset();
      }
    }
  }

  /// The runbook's steps must end every wait.
  void end_faults() {
    end_outages();
    run_load(15s);
    if (!is_etcd_usable_) return;
    // Restored disks can make two recoveries choose one incarnation. The nodes then ask for a
    // third.
    if (!cluster_.stores[0].node->key_value_store.is_usable()) {
      ASSERT_TRUE(cluster_.recover_cluster({.accepts_missing_quorum = true}));
    }
    cluster_.options.readmits_disk = true;
    for (size_t index = 0; index < machines_.size(); ++index) start_store(index);
    for (int round = 0; round < 3; ++round) {
      run_load(10s);
      accept_losses();
    }
    run_load(20s);
    for (const StoreCluster::Store& store : cluster_.stores)
      EXPECT_TRUE(store.service->is_ready()) << store.id;
  }

  /// Outlives the reads that `cluster_` still runs.
  std::deque<Take> takes_;
  StoreCluster cluster_;
  std::vector<Machine> machines_;
  ReadCounts& counts_;
  std::vector<simulator::Network::PartitionId> partitions_;
  simulator::KeySpace etcd_backup_;
  bool is_etcd_usable_ = true;
};

TEST(SlowRandomDiskFaults, EveryReadIsRightOrUnavailable) {
  ReadCounts counts;
  run_seeds("1-16", [&](uint64_t seed) { DiskFaultRun(seed, counts).run_faults(); });
  fmt::print("{} reads were answered, and {} were unavailable\n", counts.answered,
             counts.unavailable);
  EXPECT_GT(counts.answered, 0);
  EXPECT_GT(counts.unavailable, 0);
}

}  // namespace
}  // namespace cuckoo::store
