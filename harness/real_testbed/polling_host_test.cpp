#include "harness/real_testbed/polling_host.h"

#include <gmock/gmock.h>

#include <thread>

namespace cuckoo::load {
namespace {

using enum ClientHost::TimerKind;

TEST(PollingHost, RunsATimerBeyondTheHorizonNoEarlierThanDue) {
  PollingHost host(1ms, Duration::max(), "");
  const WorkingSet working_set;
  const Time due_time = host.get_client_time() + 300ms;
  std::optional<Time> client_time;
  host.schedule_client_timer(
      kInternal, due_time, [&] { client_time = host.get_client_time(); }, working_set);
  while (!client_time) std::this_thread::sleep_until(host.run_pass());
  EXPECT_GE(client_time, due_time);
  EXPECT_LE(client_time, host.get_scheduler().now());
}

TEST(PollingHost, SendsDeparturesBeforeABacklogOfInternalTimers) {
  PollingHost host(1ms, Duration::max(), "");
  const WorkingSet working_set;
  const Time start_time = host.get_client_time();
  std::vector<ClientHost::TimerKind> kinds;
  for (const auto& timer : {std::pair(kInternal, 1ms), std::pair(kDeparture, 5ms)}) {
    host.schedule_client_timer(
        timer.first, start_time + timer.second, [&, timer] { kinds.push_back(timer.first); },
        working_set);
  }
  std::this_thread::sleep_for(10ms);
  host.run_pass();
  EXPECT_THAT(kinds, testing::ElementsAre(kDeparture, kInternal));
}

}  // namespace
}  // namespace cuckoo::load
