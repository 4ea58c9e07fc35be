#include "harness/process/core_layout.h"

#include <algorithm>
#include <map>
#include <sstream>

namespace cuckoo::process {
namespace {

/// What the coordinators and etcd use while all rooms of a full machine stop.
constexpr int kMinControlCoreCount = 3;

std::map<int, uint64_t> count_device_interrupts(std::istream& interrupts) {
  std::string line;
  std::getline(interrupts, line);
  std::istringstream header(line);
  std::vector<int> cores;
  for (std::string label; header >> label && label.starts_with("CPU");) {
    cores.push_back(std::stoi(label.substr(3)));
  }
  std::map<int, uint64_t> counts;
  while (std::getline(interrupts, line)) {
    // A device's row starts with a number, so any other row ends in a failed stream.
    std::istringstream row(line);
    int interrupt_number = 0;
    char colon = 0;
    row >> interrupt_number >> colon;
    for (const int core : cores) {
      if (uint64_t count = 0; row >> count) counts[core] += count;
    }
  }
  return counts;
}

}  // namespace

CoreLayout plan_core_layout(std::vector<int> allowed_cores, size_t mix_thread_count,
                            std::istream& interrupts) {
  // The clients and the other roles together need about as much CPU as the mixers.
  if (allowed_cores.size() < 2 * mix_thread_count) return {{}, allowed_cores};
  std::map<int, uint64_t> interrupt_counts = count_device_interrupts(interrupts);
  std::ranges::stable_sort(allowed_cores, {}, [&](int core) { return interrupt_counts[core]; });
  const auto boundary = allowed_cores.begin() + static_cast<ptrdiff_t>(mix_thread_count);
  CoreLayout layout{{allowed_cores.begin(), boundary}, {boundary, allowed_cores.end()}};
  // A real-time thread preempts etcd even while other cores are idle, so etcd would get a quarter
  // of a core (journal/command-bursts.md).
  const auto control_count = std::ssize(layout.shared_cores) / 5;
  if (control_count >= kMinControlCoreCount && 4 * mix_thread_count >= allowed_cores.size()) {
    layout.control_cores = {allowed_cores.end() - control_count, allowed_cores.end()};
    layout.client_cores = {boundary, allowed_cores.end() - control_count};
  }
  return layout;
}

}  // namespace cuckoo::process
