// Overlapping random faults under load. CUCKOO_STORE_SEEDS=FIRST-LAST selects other seeds.

#include <fmt/core.h>

#include <cmath>
#include <sstream>

#include "tests/store/annotation_history.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

constexpr Duration kStepDuration = 100ms;
constexpr int kStepsPerRound = 300;
constexpr int kRoundCount = 2;
constexpr int kBurstCount = 3;
constexpr int kStepsPerBurst = 40;

bool has_frame(const pb::Manifest& manifest, const FrameId& frame) {
  return std::ranges::any_of(manifest.stems(), [&](const pb::Stem& stem) {
    return stem.member_id() == frame.member_id &&
           std::ranges::any_of(stem.ranges(), [&](const pb::FrameRange& range) {
             return frame.frame_index - range.first_frame_index() < range.frame_count();
           });
  });
}

/// In each round any store can stall or lose power, and one store can also lose data.
class RandomFaultRun {
 public:
  RandomFaultRun(uint64_t seed, StoreOptions options) : cluster_(3 + seed % 3, seed, options) {}

  /// Also saves mixes and revokes links of the finished takes.
  void enable_annotations() { annotates_takes_ = true; }
  /// Of those that were acknowledged. They are written only during faults.
  [[nodiscard]] size_t get_annotation_count() const { return annotation_count_; }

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

  /// One round of short bursts of takes, in and between outages of up to `max_outage`, which hit
  /// etcd and any number of stores. One store's disk is damaged or rolled back by any amount.
  void run_outages(Duration max_outage) {
    target_index_ = draw_index(cluster_.stores.size());
    std::vector<harness::SimulatedDisk::Image> images;
    for (int burst = 0; burst < kBurstCount; ++burst) {
      for (int step = 0; step < kStepsPerBurst; ++step) {
        if (images.empty() || draw_index(4) == 0)
          images.push_back(cluster_.stores[target_index_].disk.copy_image());
        if (draw_index(10) == 0) takes_.push_back({cluster_.draw_take_id(), draw_index(30)});
        if (draw_index(20) == 0) start_outage(draw_duration(max_outage));
        if (draw_index(40) == 0) {
          old_image_ = images[images.size() - 1 - draw_index(1 + draw_index(images.size()))];
          damage_target();
        }
        if (draw_index(60) == 0) start_fault();
        run_step();
      }
      run_idle(draw_duration(max_outage / 2));
    }
    if (!recoveries_.empty()) run_idle(recoveries_.rbegin()->first - get_time());
    finish_round();
  }

 private:
  struct Take {
    TakeId id;
    uint32_t frame_count = 0;
    uint32_t next_index = 0;
    std::vector<FrameId> frames_saved_before_seal;
    std::vector<Future<>> seals;
    std::optional<Future<Result<pb::Manifest>>> first_read;
    std::optional<Future<Status>> deletion;
    std::shared_ptr<AnnotationHistory> annotations = std::make_shared<AnnotationHistory>(id);
  };

  uint32_t draw_index(size_t count) { return cluster_.get_random().draw_index(count); }

  Time get_time() { return cluster_.simulation.world.get_true_time(); }

  /// Half of the draws are log-uniform from 100 ms, and the others uniform.
  Duration draw_duration(Duration max_duration) {
    const double fraction = cluster_.get_random().draw_fraction();
    if (draw_index(2) == 0) return from_seconds(fraction * to_seconds(max_duration));
    return from_seconds(0.1 * std::pow(10 * to_seconds(max_duration), fraction));
  }

  std::vector<FrameId> list_saved_frames(TakeId take_id) {
    std::vector<FrameId> frames;
    for (auto saved = cluster_.saved_frames.lower_bound({take_id});
         saved != cluster_.saved_frames.end() && saved->first.take_id == take_id; ++saved) {
      frames.push_back(saved->first);
    }
    return frames;
  }

  /// Appends continue past the seal, and two mixers seal with different descriptions.
  void advance_take(Take& take) {
    if (take.next_index < take.frame_count + 30) {
      cluster_.append_range(take.id, take.next_index, take.next_index + 1, draw_index(2));
      if (take.next_index++ >= take.frame_count && take.seals.size() < 2) {
        if (take.seals.empty()) take.frames_saved_before_seal = list_saved_frames(take.id);
        take.seals.push_back(
            cluster_.start_seal(make_description(take.id, take.next_index), take.seals.size()));
      }
    }
    if (!take.first_read && std::ranges::any_of(take.seals, &Future<>::is_ready)) {
      take.first_read = cluster_.get_client().get_manifest(take.id);
      if (draw_index(10) == 0) take.deletion = delete_take(take.id);
    }
    // Bursts make the calls overlap.
    if (!annotates_takes_ || recoveries_.empty() || !take.first_read || draw_index(100) != 0)
      return;
    for (uint32_t call_count = 1 + draw_index(4); call_count != 0; --call_count)
      take.annotations->start_random_call(cluster_.get_client(), cluster_.get_random());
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
    run_due_recoveries();
  }

  void run_idle(Duration duration) {
    for (const Time end_time = get_time() + duration; get_time() < end_time; run_due_recoveries())
      cluster_.run_for(kStepDuration);
  }

  void run_due_recoveries() {
    while (!recoveries_.empty() && recoveries_.begin()->first <= get_time())
      recoveries_.extract(recoveries_.begin()).mapped()();
  }

  void schedule_recovery(std::function<void()> recovery) {
    const Duration delay = 1ms * draw_index(draw_index(3) == 0 ? 25'000 : 2000);
    recoveries_.emplace(get_time() + outage_duration_.value_or(delay), std::move(recovery));
  }

  void pause_store(size_t index) {
    StoreCluster::Store& store = cluster_.stores[index];
    if (store.node) store.node->process.pause();
    schedule_recovery([&store] {
      if (store.node) store.node->process.resume();
    });
  }

  void stop_etcd() {
    cluster_.simulation.etcd.kill_all_members();
    schedule_recovery([this] { cluster_.simulation.etcd.restart_all_members(); });
  }

  /// Stops etcd, or silences stores to everyone, to the mixers alone or to all but the mixers.
  void start_outage(Duration duration) {
    outage_duration_ = duration;
    simulator::Network& network = cluster_.simulation.network;
    const uint32_t kind = draw_index(6);
    const size_t store_count = cluster_.stores.size();
    const size_t first_index = draw_index(store_count);
    const size_t silent_count = kind == 0 ? 0 : 1 + draw_index(1 + draw_index(store_count));
    if (kind == 0) stop_etcd();
    for (size_t offset = 0; offset < silent_count; ++offset) {
      const size_t index = (first_index + offset) % store_count;
      const std::string& id = cluster_.stores[index].id;
      simulator::Network::HostSet servers{"etcd-0", "etcd-1", "etcd-2"};
      for (const StoreCluster::Store& store : cluster_.stores) servers.insert(store.id);
      servers.erase(id);
      if (kind == 1) restart_store(index);
      if (kind == 2) pause_store(index);
      if (kind == 3) add_partition(cluster_.isolate_store(index, draw_index(2) == 0));
      if (kind == 4) add_partition(network.add_partition({"mixer-0", "mixer-1"}, {id}));
      if (kind == 5) add_partition(network.add_partition(servers, {id}));
    }
    outage_duration_.reset();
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
        return pause_store(index);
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
        for (size_t other = 0; index == 0 && other < cluster_.stores.size(); ++other)
          restart_store(other);
        return stop_etcd();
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
    // Beside a restarted peer, the damaged store waits for an operator. No other store may.
    cluster_.run_for(15s);
    StoreCluster::Store& target = cluster_.stores[target_index_];
    if (target.node && !target.service->get_loss_id().empty()) cluster_.accept_loss(target_index_);
    for (int step = 0; step < kStepsPerRound; ++step) run_step();
    for (const Take& take : takes_) {
      ASSERT_TRUE(std::ranges::all_of(take.seals, &Future<>::is_ready)) << format_take_id(take.id);
    }
    ASSERT_TRUE(cluster_.wait_until_settled());
    const auto has_pending_call = [](const Take& take) {
      return take.annotations->has_pending_call();
    };
    while (std::ranges::any_of(takes_, has_pending_call)) cluster_.run_for(1s);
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
    annotation_count_ += take.annotations->get_acknowledged_count();
    if (annotates_takes_) {
      ASSERT_TRUE(cluster_.wait_for(take.annotations->check_read(cluster_.get_client())));
    }
    const auto manifest = cluster_.wait_for(cluster_.get_client().get_manifest(take.id));
    for (const pb::Stem& stem : manifest->stems()) readable_frame_count_ += stem.frame_count();
    if (first_manifest) {
      const auto reread = cluster_.wait_for(
          cluster_.get_client().get_manifest(take.id, first_manifest->revision()));
      ASSERT_TRUE(reread) << reread.error().message;
      EXPECT_EQ(reread->DebugString(), first_manifest->DebugString());
      for (const FrameId& frame : take.frames_saved_before_seal)
        ASSERT_TRUE(has_frame(*first_manifest, frame)) << "frame " << frame.frame_index;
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
  /// Replaces the drawn delay of recoveries while an outage starts.
  std::optional<Duration> outage_duration_;
  size_t readable_frame_count_ = 0;
  bool annotates_takes_ = false;
  size_t annotation_count_ = 0;
};

Duration get_absent_timeout(uint64_t seed) { return seed % 2 == 0 ? 15s : 5s; }

TEST(SlowRandomFaults, LoseNoSavedFrame) {
  run_seeds("1-6", [](uint64_t seed) {
    RandomFaultRun(seed, {.absent_timeout = get_absent_timeout(seed), .scrub_interval = 2s})
        .run_rounds();
  });
}

TEST(SlowRandomFaults, LoseNoAnnotation) {
  size_t annotation_count = 0;
  run_seeds("1-4", [&](uint64_t seed) {
    RandomFaultRun run(seed, {.absent_timeout = get_absent_timeout(seed), .scrub_interval = 2s});
    run.enable_annotations();
    run.run_rounds();
    annotation_count += run.get_annotation_count();
  });
  EXPECT_GT(annotation_count, 0);
}

/// An hour of virtual time takes seconds, so most seeds shorten the outages and `lost_timeout`
/// alike.
TEST(SlowRandomFaults, LoseNoSavedFrameInLongOutages) {
  run_seeds("1-25", [](uint64_t seed) {
    const bool is_full_length = seed % 25 == 0;
    RandomFaultRun(seed, {.absent_timeout = get_absent_timeout(seed),
                          .lost_timeout = is_full_length ? StoreOptions().lost_timeout : 20s,
                          .scrub_interval = 10s})
        .run_outages(is_full_length ? 1h : 80s);
  });
}

}  // namespace
}  // namespace cuckoo::store
