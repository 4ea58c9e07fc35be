#include "mixer/commands/write_pacer.h"

#include <gtest/gtest.h>

#include "harness/simulator/simulation.h"

namespace cuckoo::mixer {
namespace {

TEST(WritePacerTest, BurstYieldsToOtherWorkAndSingingRoomsGoFirst) {
  simulator::Simulation simulation;
  simulator::Process& process = simulation.world.create_process("mixer");
  WritePacer pacer(process);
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
  EXPECT_EQ(order, "wwww-Swwwwww");
  process.kill();
}

}  // namespace
}  // namespace cuckoo::mixer
