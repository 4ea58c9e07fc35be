// Measures three store processes and 12 writers, with the network and encryption, but no audio.
//
//   store_benchmark NEW_DIRECTORY cost ROOM_COUNT      CPU per frame of takes of 50 s
//   store_benchmark NEW_DIRECTORY load ROOM_COUNT      CPU, save latency and repair under load

#include <fmt/core.h>

#include "base/check.h"
#include "platform/server/scheduling.h"
#include "tests/store_process/process_stores.h"

namespace cuckoo::store {
namespace {

constexpr uint32_t kTicksPerPhase = 500;
/// Like the takes and the mixers of workloads/reference.toml.
constexpr uint32_t kReferenceTakeTicks = 2500;
constexpr size_t kWriterCount = 12;

Duration measure_store_cpu(ProcessStores& stores) {
  Duration cpu_time{};
  for (auto& store : stores.get_stores()) cpu_time += store.process.measure_usage().cpu_time;
  return cpu_time;
}

/// `phase` returns save latencies, if it has any.
void measure_phase(ProcessStores& stores, const char* name, size_t room_count, uint32_t tick_count,
                   const std::function<std::vector<Duration>()>& phase) {
  const Duration store_cpu = measure_store_cpu(stores);
  const Duration writer_cpu = platform::read_cpu_time();
  const Time start_time = platform::read_monotonic_clock();
  std::vector<Duration> latencies = phase();
  const double million_frames = 1e-6 * room_count * tick_count * ProcessStores::kSingerCount;
  fmt::print("{:<13} {:5.1f} s, us per frame: three stores {:.2f}, writer {:.2f}", name,
             to_seconds(platform::read_monotonic_clock() - start_time),
             to_seconds(measure_store_cpu(stores) - store_cpu) / million_frames,
             to_seconds(platform::read_cpu_time() - writer_cpu) / million_frames);
  std::ranges::sort(latencies);
  if (!latencies.empty()) {
    fmt::print(", save latency p50 {} ms, p99 {} ms", latencies[latencies.size() / 2] / 1ms,
               latencies[latencies.size() * 99 / 100] / 1ms);
  }
  fmt::print("\n");
}

void measure_takes(ProcessStores& stores, size_t room_count, uint32_t tick_count) {
  stores.start_processes();
  measure_phase(stores, "append", room_count, tick_count,
                [&] { return stores.record_takes(room_count, tick_count); });
  measure_phase(stores, "seal", room_count, tick_count, [&] {
    stores.seal_takes();
    return std::vector<Duration>();
  });
}

void measure_cost(ProcessStores& stores, size_t room_count) {
  measure_takes(stores, room_count, kReferenceTakeTicks);
}

void measure_load(ProcessStores& stores, size_t room_count) {
  measure_takes(stores, room_count, kTicksPerPhase);
  const auto record = [&] { return stores.record_takes(room_count, kTicksPerPhase); };
  std::optional<double> repair_rate;
  const Time start_time = platform::read_monotonic_clock();
  stores.rebuild_store(stores.get_stores()[0]).then([&](uint64_t byte_count) {
    repair_rate = byte_count / 1e6 / to_seconds(platform::read_monotonic_clock() - start_time);
  });
  measure_phase(stores, "during repair", room_count, kTicksPerPhase, record);
  stores.wait_until([&] { return repair_rate.has_value(); });
  fmt::print("repair: {:.0f} MB/s from the loss of the disk to the last take\n", *repair_rate);
  ProcessStores::get_switches(stores.get_stores()[1])->disk.sync_delay_ms = 500;
  measure_phase(stores, "one slow disk", room_count, kTicksPerPhase, record);
  ProcessStores::get_switches(stores.get_stores()[1])->disk.sync_delay_ms = 0;
  stores.seal_takes();
  CUCKOO_CHECK(stores.read_takes() == 1.0);
  fmt::print("all {} saved frames read back\n", stores.get_saved_count());
}

}  // namespace
}  // namespace cuckoo::store

int main(int argument_count, char** arguments) {
  using namespace cuckoo::store;
  const std::map<std::string, void (*)(ProcessStores&, size_t)> modes{{"cost", measure_cost},
                                                                      {"load", measure_load}};
  const auto mode = argument_count == 4 ? modes.find(arguments[2]) : modes.end();
  if (mode == modes.end() || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: store_benchmark NEW_DIRECTORY (cost | load) ROOM_COUNT\n");
    return 2;
  }
  ProcessStores stores(arguments[1], kWriterCount);
  mode->second(stores, std::stoul(arguments[3]));
}
