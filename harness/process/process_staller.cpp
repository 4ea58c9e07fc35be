#include "harness/process/process_staller.h"

#include <condition_variable>
#include <csignal>

#include "harness/load/stolen_cpu.h"
#include "platform/server/scheduling.h"

namespace cuckoo::process {

std::jthread start_process_staller(const platform::ChildProcess& child, double cpu_fraction,
                                   uint64_t seed) {
  return std::jthread([&child, cpu_fraction, seed](const std::stop_token& stop) {
    // A late wake-up would lengthen a stall.
    const platform::RealTimePolicy policy;
    SeededRandom random(seed);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (true) {
      const load::StolenCpuCycle cycle = load::draw_stolen_cpu_cycle(random, cpu_fraction);
      if (stop_condition.wait_for(lock, stop, cycle.run_time,
                                  [&] { return stop.stop_requested(); }))
        return;
      child.send_signal(SIGSTOP);
      std::this_thread::sleep_for(cycle.stall_time);
      child.send_signal(SIGCONT);
    }
  });
}

}  // namespace cuckoo::process
