#include "harness/cpu_probe/cpu_probe.h"

#include <sched.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <sstream>

namespace cuckoo::cpu_probe {
namespace {

/// A stall is recorded from the first planned wake-up in it, so up to one period of it is missed.
constexpr Duration kProbePeriod = 2ms;
constexpr Duration kMinRecordedStall = 1ms;
constexpr int kProbePriority = 10;
/// The probe must not allocate, because another thread can hold the allocator's lock.
constexpr size_t kMaxStallCount = 1 << 16;

Duration read_steal_time(uint32_t core) {
  constexpr int kStealColumn = 8;
  std::ifstream file("/proc/stat");
  std::string label;
  while (file >> label && label != "cpu" + std::to_string(core)) std::getline(file, label);
  int64_t tick_count = 0;
  for (int column = 0; column < kStealColumn; ++column) file >> tick_count;
  return Duration(1s) * tick_count / sysconf(_SC_CLK_TCK);
}

/// Returns 0 for a thread without a real-time policy.
uint32_t read_priority(pid_t thread_id) {
  sched_param parameters{};
  sched_getparam(thread_id, &parameters);
  return parameters.sched_priority;
}

}  // namespace

CpuProbe::CpuProbe(history::CpuProbeRecord record)
    : record_(std::move(record)),
      start_steal_time_(read_steal_time(record_.core)),
      stalls_(kMaxStallCount) {
  stalls_.clear();
  thread_ = std::jthread([this](const std::stop_token& stop) { run_probe(stop); });
}

void CpuProbe::run_probe(const std::stop_token& stop) {
  using std::chrono::steady_clock;
  cpu_set_t cores{};
  CPU_SET(record_.core, &cores);
  const sched_param parameters{.sched_priority = kProbePriority};
  if (sched_setaffinity(0, sizeof(cores), &cores) != 0 ||
      sched_setscheduler(0, SCHED_FIFO, &parameters) != 0) {
    return;
  }
  record_.priority = read_priority(0);
  for (auto now = steady_clock::now(); !stop.stop_requested() && stalls_.size() < kMaxStallCount;) {
    const auto planned_time = now + kProbePeriod;
    std::this_thread::sleep_until(planned_time);
    now = steady_clock::now();
    if (now - planned_time >= kMinRecordedStall)
      stalls_.emplace_back(planned_time.time_since_epoch(), now.time_since_epoch());
  }
}

history::CpuProbeRecord CpuProbe::stop_probe(Time origin) {
  thread_ = {};
  record_.steal_time = history::to_timestamp(read_steal_time(record_.core) - start_steal_time_);
  for (const auto& [start, end] : stalls_) {
    record_.stalls.push_back({history::to_timestamp(start - origin.time_since_epoch()),
                              history::to_timestamp(end - origin.time_since_epoch())});
  }
  return std::move(record_);
}

void start_probes(std::deque<CpuProbe>& probes, pid_t mixer_pid, const std::string& node_id,
                  uint16_t first_port) {
  constexpr std::string_view kThreadNamePrefix = "mix-";
  std::error_code error;  // The mixer may have exited.
  for (std::filesystem::directory_iterator task("/proc/" + std::to_string(mixer_pid) + "/task",
                                                error);
       task != end(task); task.increment(error)) {
    std::string name;
    std::ifstream(task->path() / "comm") >> name;
    const pid_t thread_id = std::stoi(task->path().filename());
    uint32_t thread_index = 0;
    cpu_set_t cores{};
    if (!name.starts_with(kThreadNamePrefix) ||
        !(std::istringstream(name.substr(kThreadNamePrefix.size())) >> thread_index) ||
        sched_getaffinity(thread_id, sizeof(cores), &cores) != 0 || CPU_COUNT(&cores) != 1) {
      continue;
    }
    uint32_t core = 0;
    while (!CPU_ISSET(core, &cores)) ++core;
    probes.emplace_back(history::CpuProbeRecord{.node_id = node_id,
                                                .media_port = first_port + thread_index,
                                                .core = core,
                                                .mixer_priority = read_priority(thread_id)});
  }
}

std::vector<history::CpuProbeRecord> stop_probes(std::deque<CpuProbe>& probes, Time origin) {
  std::vector<history::CpuProbeRecord> records;
  for (; !probes.empty(); probes.pop_front()) records.push_back(probes.front().stop_probe(origin));
  return records;
}

}  // namespace cuckoo::cpu_probe
