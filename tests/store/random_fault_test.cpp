// Overlapping random faults under load. CUCKOO_STORE_SEEDS=FIRST-LAST selects other seeds.

#include <fmt/core.h>

#include <sstream>

#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

constexpr Duration kStepDuration = 100ms;
constexpr int kStepsPerRound = 300;
constexpr int kRoundCount = 2;

/// In each round any store can stall or lose power, and one store can also lose data.
class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed)
      : cluster_(3 + seed % 3, seed,
                 {.absent_timeout = seed % 2 == 0 ? 15s : 5s, .scrub_interval = 2s}) {}

  void run_rounds() {
    for (int round = 0; round < kRoundCount && !testing::Test::HasFailure(); ++round) {
      target_index_ = draw_index(cluster_.stores.size());
      old_image_ = cluster_.stores[target_index_].disk.copy_image();
      cluster_.run_for(3s);
      for (int step = 0; step < kStepsPerRound; ++step) {
        if (draw_index(5) == 0) takes_.push_back({cluster_.draw_take_id(), draw_index(80)});
        if (draw_index(15) == 0) start_fault();
        run_step();
      }
      finish_round();
    }
  }

 private:
  struct Take {
    TakeId id;
    uint32_t frame_count = 0;
    uint32_t next_index = 0;
    std::vector<Future<>> seals;
    std::optional<Future<Result<pb::Manifest>>> first_read;
    std::optional<Future<Status>> deletion;
  };

  uint32_t draw_index(size_t count) { return cluster_.get_random().draw_index(count); }

  /// Appends continue past the seal, and two mixers seal with different descriptions.
  void advance_take(Take& take) {
    if (take.next_index < take.frame_count + 30) {
      cluster_.append_range(take.id, take.next_index, take.next_index + 1, draw_index(2));
      if (take.next_index++ >= take.frame_count && take.seals.size() < 2) {
        take.seals.push_back(
            cluster_.start_seal(make_description(take.id, take.next_index), take.seals.size()));
      }
    }
    if (!take.first_read && std::ranges::any_of(take.seals, &Future<>::is_ready)) {
      take.first_read = cluster_.get_client().get_manifest(take.id);
      if (draw_index(10) == 0) take.deletion = delete_take(take.id);
    }
  }

  Future<Status> delete_take(TakeId take_id) {
    while (true) {
      const Status status = co_await cluster_.get_client().delete_take(take_id);
      if (status.has_error(ErrorCode::kUnknownOutcome)) continue;
      if (!status.has_error(ErrorCode::kUnavailable)) co_return status;
    }
  }

  void run_step() {
    for (Take& take : takes_) advance_take(take);
    cluster_.run_for(1us * draw_index(2 * kStepDuration / 1us));
    while (!recoveries_.empty() &&
           recoveries_.begin()->first <= cluster_.simulation.world.get_true_time()) {
      recoveries_.extract(recoveries_.begin()).mapped()();
    }
  }

  void schedule_recovery(std::function<void()> recovery) {
    const Duration delay = 1ms * draw_index(draw_index(3) == 0 ? 25'000 : 2000);
    recoveries_.emplace(cluster_.simulation.world.get_true_time() + delay, std::move(recovery));
  }

  void restart_store(size_t index) {
    cluster_.kill_store(index);
    schedule_recovery([this, index] { cluster_.start_store(index); });
  }

  void add_partition(simulator::Network::PartitionId partition) {
    schedule_recovery([this, partition] { cluster_.simulation.network.heal_partition(partition); });
  }

  void damage_target() {
    harness::SimulatedDisk& disk = cluster_.stores[target_index_].disk;
    const uint32_t kind = draw_index(4);
    if (kind == 0) disk.wipe_contents();
    if (kind == 1) disk.restore_image(old_image_);
    if (kind == 2) disk.flip_bits(cluster_.get_random(), 50);
    if (kind == 3) disk.truncate_blobs(draw_index(20'000));
    if (draw_index(4) != 0) restart_store(target_index_);
  }

  void start_fault() {
    const size_t index = draw_index(cluster_.stores.size());
    StoreCluster::Store& store = cluster_.stores[index];
    switch (draw_index(11)) {
      case 0:
        return restart_store(index);
      case 1:
        if (store.node) store.node->process.pause();
        return schedule_recovery([&store] {
          if (store.node) store.node->process.resume();
        });
      case 2:
        return add_partition(cluster_.isolate_store(index, draw_index(2) == 0));
      case 3:
        return add_partition(cluster_.simulation.network.add_partition(
            {cluster_.stores[(index + 1) % cluster_.stores.size()].id, "mixer-1"},
            {store.id, "etcd-0", "etcd-1", "etcd-2"}));
      case 4:
        store.disk.set_sync_delay(1ms * draw_index(4000));
        return schedule_recovery([&store] { store.disk.set_sync_delay(0s); });
      case 5:
        store.disk.set_full(true);
        return schedule_recovery([&store] { store.disk.set_full(false); });
      case 6:
        cluster_.simulation.etcd.kill_all_members();
        for (size_t other = 0; index == 0 && other < cluster_.stores.size(); ++other)
          restart_store(other);
        return schedule_recovery([this] { cluster_.simulation.etcd.restart_all_members(); });
      case 7:
        return cluster_.add_store("");
      case 8:
        cluster_.get_client().drain_store(store.id);
        return;
      default:
        return damage_target();
    }
  }

  void finish_round() {
    while (!recoveries_.empty()) run_step();
    for (int step = 0; step < kStepsPerRound; ++step) run_step();
    for (const Take& take : takes_) {
      ASSERT_TRUE(std::ranges::all_of(take.seals, &Future<>::is_ready)) << format_take_id(take.id);
    }
    ASSERT_TRUE(cluster_.wait_until_settled());
    for (Take& take : std::exchange(takes_, {})) verify_take(take);
    EXPECT_TRUE(cluster_.has_three_copies());
    EXPECT_EQ(cluster_.count_copies().size(), readable_frame_count_);
  }

  void verify_take(Take& take) {
    const Result<pb::Manifest> first_manifest = take.first_read->take_value();
    if (take.deletion) {
      EXPECT_TRUE(take.deletion->take_value());
      EXPECT_TRUE(cluster_.read_take(take.id).has_error(ErrorCode::kNotFound));
      std::erase_if(cluster_.saved_frames,
                    [&](const auto& entry) { return entry.first.take_id == take.id; });
      return;
    }
    ASSERT_TRUE(cluster_.verify_take(take.id));
    const auto manifest = cluster_.wait_for(cluster_.get_client().get_manifest(take.id));
    for (const pb::Stem& stem : manifest->stems()) readable_frame_count_ += stem.frame_count();
    if (first_manifest) {
      const auto reread = cluster_.wait_for(
          cluster_.get_client().get_manifest(take.id, first_manifest->revision()));
      ASSERT_TRUE(reread) << reread.error().message;
      EXPECT_EQ(reread->DebugString(), first_manifest->DebugString());
    } else {
      EXPECT_EQ(first_manifest.error().code, ErrorCode::kUnavailable)
          << first_manifest.error().message;
    }
  }

  StoreCluster cluster_;
  size_t target_index_ = 0;
  harness::SimulatedDisk::Image old_image_;
  std::vector<Take> takes_;
  std::multimap<Time, std::function<void()>> recoveries_;
  size_t readable_frame_count_ = 0;
};

TEST(SlowRandomFaults, LoseNoSavedFrame) {
  const char* seed_range = std::getenv("CUCKOO_STORE_SEEDS");
  uint64_t seed = 0;
  uint64_t last_seed = 0;
  char separator = 0;
  ASSERT_TRUE(std::istringstream(seed_range != nullptr ? seed_range : "1-6") >> seed >> separator >>
              last_seed);
  for (; seed <= last_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomFaultRun(seed).run_rounds();
  }
}

}  // namespace
}  // namespace cuckoo::store
