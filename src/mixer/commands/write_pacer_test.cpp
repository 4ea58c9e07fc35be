#include "mixer/commands/write_pacer.h"

#include <gtest/gtest.h>

#include "harness/simulator/simulation.h"

namespace cuckoo::mixer {
namespace {

/// In the result, '-' is other work, 'S' the write of a singing room, and 'w' another write.
std::string run_burst(size_t mix_thread_count) {
  simulator::Simulation simulation;
  simulator::Process& process = simulation.world.create_process("mixer");
  WritePacer pacer(process, mix_thread_count);
  std::string order;
  const auto start_write = [&](bool is_singing) {
    pacer.wait_for_turn(is_singing).then([&, is_singing](Unit) {
      order += is_singing ? 'S' : 'w';
    });
  };
  for (int index = 0; index < 10; ++index) start_write(false);
  start_write(true);
  process.schedule_after(0s, [&] { order += '-'; });
  simulation.world.run_for(1us);
  process.kill();
  return order;
}

TEST(WritePacerTest, BurstYieldsToOtherWorkAndSingingRoomsGoFirst) {
  EXPECT_EQ(run_burst(4), "wwww-Swwwwww");
  EXPECT_EQ(run_burst(1), "ww-Swwwwwwww");
}

TEST(WritePacerTest, BacklogLastsUntilNoWriteWaits) {
  simulator::Simulation simulation;
  simulator::Process& process = simulation.world.create_process("mixer");
  WritePacer pacer(process, 1);
  Duration longest_backlog{};
  for (int index = 0; index < 10; ++index) {
    pacer.wait_for_turn(false).then(
        [&](Unit) { longest_backlog = std::max(longest_backlog, pacer.get_backlog_duration()); });
  }
  process.stall_for(200ms);
  simulation.world.run_for(1s);
  EXPECT_GE(longest_backlog, 190ms);
  EXPECT_EQ(pacer.get_backlog_duration(), 0s);
  process.kill();
}

}  // namespace
}  // namespace cuckoo::mixer
