#include "tests/app/command_fixture.h"

#include "base/check.h"
#include "platform/event_loop.h"

namespace cuckoo {
namespace {
constexpr Duration kCommandTimeout = 2min;
}

local_cluster::ManagedProcess RealProcessCommandTest::start_command(
    std::vector<std::string> arguments) {
  local_cluster::ManagedProcess process{arguments[0], *directory / std::to_string(++command_count)};
  arguments.insert(arguments.begin(), program);
  CUCKOO_CHECK(process.start(arguments));
  return process;
}

RealProcessCommandTest::Outcome RealProcessCommandTest::wait_for_outcome(
    const local_cluster::ManagedProcess& process) {
  return {process.child->wait_for_exit(kCommandTimeout).value_or(-1),
          *platform::read_file(process.get_log_file())};
}

RealProcessCommandTest::Outcome RealProcessCommandTest::run_command(
    std::vector<std::string> arguments) {
  return wait_for_outcome(start_command(std::move(arguments)));
}

bool RealProcessCommandTest::wait_until(const std::function<bool()>& condition) {
  const Time deadline = platform::read_monotonic_clock() + kCommandTimeout;
  while (!condition()) {
    if (platform::read_monotonic_clock() > deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

}  // namespace cuckoo
