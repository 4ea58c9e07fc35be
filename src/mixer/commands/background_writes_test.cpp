#include "mixer/commands/background_writes.h"

#include <gtest/gtest.h>

#include "harness/simulator/simulation.h"

namespace cuckoo::mixer {
namespace {

using WriteKind = BackgroundWrites::Kind;

/// The mixers of a cluster, and an etcd that commits one write at a time.
class BackgroundWritesTest : public testing::Test {
 protected:
  struct MixerWrites {
    MixerWrites(Scheduler& scheduler, size_t mixer_count)
        : pacer(scheduler, 1), writes(scheduler, pacer, [=] { return mixer_count; }) {}

    WritePacer pacer;
    BackgroundWrites writes;
  };

  ~BackgroundWritesTest() override { process.kill(); }

  void start_wave(size_t mixer_count, size_t writes_per_mixer) {
    for (size_t mixer_index = 0; mixer_index < mixer_count; ++mixer_index) {
      BackgroundWrites& writes = mixers.emplace_back(process, mixer_count).writes;
      for (size_t index = 0; index < writes_per_mixer; ++index)
        writes.run_write(WriteKind::kTakeSeal, [this] { return commit_write(); });
    }
  }

  Future<bool> commit_write() {
    queue_end_time = std::max(queue_end_time, process.now()) + service_time;
    longest_queue_time = std::max(longest_queue_time, queue_end_time - process.now());
    co_await process.sleep_for(queue_end_time - process.now() + commit_delay);
    ++commit_count;
    co_return true;
  }

  simulator::Simulation simulation;
  simulator::Process& process = simulation.world.create_process("mixers");
  std::deque<MixerWrites> mixers;
  Duration service_time = 100us;
  Duration commit_delay = 20ms;
  Time queue_end_time;
  Duration longest_queue_time{};
  size_t commit_count = 0;
};

TEST_F(BackgroundWritesTest, WaveUsesAllOfEtcdButKeepsItsQueueShort) {
  for (const size_t mixer_count : {5, 600}) {
    commit_count = 0;
    start_wave(mixer_count, 42'000 / mixer_count);
    simulation.world.run_for(42'000 * service_time * 21 / 20);
    EXPECT_EQ(commit_count, 42'000);
    EXPECT_LE(longest_queue_time, 250ms);
  }
}

TEST_F(BackgroundWritesTest, SlowCommitsStillCarryThePeak) {
  // A seal and a finish for each of 190 takes a second, and a deletion for a quarter of them.
  constexpr size_t kWritesPerSecond = 430;
  commit_delay = 400ms;
  start_wave(300, 100);
  simulation.world.run_for(10s);
  EXPECT_GE(commit_count, 10 * kWritesPerSecond);
}

TEST_F(BackgroundWritesTest, CommandsGoFirstAndThenTheWritesThatEndATake) {
  MixerWrites mixer(process, BackgroundWrites::kMinClusterWindow);
  std::string order;
  for (int index = 0; index < 4; ++index)
    mixer.pacer.wait_for_turn(false).then([&](Unit) { order += 'c'; });
  const auto queue_write = [&](WriteKind kind, char label) {
    mixer.writes.run_write(kind, [&order, label] {
      order += label;
      return make_ready_future(false);
    });
  };
  queue_write(WriteKind::kTakeSeal, 's');
  queue_write(WriteKind::kRoomDeletion, 'd');
  queue_write(WriteKind::kTakeSeal, 's');
  queue_write(WriteKind::kTakeFinish, 'f');
  mixer.pacer.wait_for_turn(false).then([&](Unit) { order += 'c'; });
  simulation.world.run_for(1ms);
  EXPECT_EQ(order, "cccccsfsd");
}

TEST_F(BackgroundWritesTest, WriteThatHangsDelaysTheOthersOnlyForALimitedTime) {
  MixerWrites mixer(process, BackgroundWrites::kMinClusterWindow);
  const Promise<bool> hanging_write;
  mixer.writes.run_write(WriteKind::kTakeSeal, [&] { return hanging_write.get_future(); });
  mixer.writes.run_write(WriteKind::kTakeSeal, [this] { return commit_write(); });
  simulation.world.run_for(BackgroundWrites::get_max_delay(WriteKind::kTakeSeal) - 1s);
  EXPECT_EQ(commit_count, 0);
  simulation.world.run_for(2s);
  EXPECT_EQ(commit_count, 1);
}

}  // namespace
}  // namespace cuckoo::mixer
