// Measures three store processes and 12 writers, with the network and encryption, but no audio.
//
//   store_benchmark NEW_DIRECTORY cost ROOM_COUNT      CPU per frame of takes of 50 s
//   store_benchmark NEW_DIRECTORY load ROOM_COUNT      CPU, save latency and repair under load
//   store_benchmark NEW_DIRECTORY restart TAKE_COUNT   restart time and memory with many takes

#include <fmt/core.h>

#include "base/check.h"
#include "platform/server/scheduling.h"
#include "store/client/concurrency.h"
#include "store/replica/take_table.h"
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

/// Writes a finished take of one frame and one user.
void write_short_take(DiskTransaction& transaction, TakeId take_id) {
  auto state = make_take_message<pb::TakeState>(take_id);
  state.set_manifest_id(1);
  state.add_users()->set_user_hash(hash_user_id(format_take_id(take_id)));
  const SealedTake sealed{{}, {{1, 0, 1}}};
  std::string blob = start_blob();
  append_chunk_frame(blob, {1, 0, std::string(kNominalPayloadBytes, 'a')});
  finish_blob(blob, take_id, sealed.chunk_keys[0]);
  write_take_blob(transaction, state, sealed.chunk_keys[0], blob);
  write_take_blob(transaction, state, make_manifest_key(1),
                  encode_manifest_blob(sealed, take_id, 1));
  apply_state(transaction, state);
}

void write_short_takes(const std::filesystem::path& data_directory, size_t take_count) {
  platform::EventLoop loop;
  const auto disk = open_disk_chunk_store(
      data_directory, std::bind_front(&platform::EventLoop::post_callback, &loop));
  const auto write_take = [&](size_t index) {
    return (*disk)->run_write([index](DiskTransaction& transaction) {
      write_short_take(transaction, ProcessStores::get_take_id(~index));
    });
  };
  CUCKOO_CHECK(loop.run_until_ready(run_concurrently(take_count, 10'000, write_take)));
}

void measure_restart(ProcessStores& stores, size_t take_count) {
  const std::filesystem::path first_directory = stores.get_stores()[0].process.get_data_directory();
  write_short_takes(first_directory, take_count);
  for (const ProcessStores::Node& store : stores.get_stores().subspan(1)) {
    create_directories(store.process.directory);
    harness::copy_data_directory(first_directory, store.process.get_data_directory());
  }
  stores.start_processes();
  const auto measure_start = [&](const std::string& name) {
    const Time start_time = platform::read_monotonic_clock();
    stores.start_processes();
    const Duration ready_duration = platform::read_monotonic_clock() - start_time;
    stores.wait_until_verified();
    fmt::print("{}: ready {:.2f} s and verified {:.2f} s after a power loss\n", name,
               to_seconds(ready_duration),
               to_seconds(platform::read_monotonic_clock() - start_time));
  };
  for (ProcessStores::Node& store : stores.get_stores()) {
    stores.record_takes(10, 4 * kTicksPerPhase);
    fmt::print("{}: peak memory {} MB\n", store.config.id,
               store.process.measure_usage().peak_memory_bytes >> 20);
    ProcessStores::cut_power(store);
    measure_start(store.config.id);
  }
  for (ProcessStores::Node& store : stores.get_stores()) ProcessStores::cut_power(store);
  measure_start("all stores");
}

}  // namespace
}  // namespace cuckoo::store

int main(int argument_count, char** arguments) {
  using namespace cuckoo::store;
  const std::map<std::string, void (*)(ProcessStores&, size_t)> modes{
      {"cost", measure_cost}, {"load", measure_load}, {"restart", measure_restart}};
  const auto mode = argument_count == 4 ? modes.find(arguments[2]) : modes.end();
  if (mode == modes.end() || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr,
               "usage: store_benchmark NEW_DIRECTORY (cost ROOM_COUNT | load ROOM_COUNT | restart "
               "TAKE_COUNT)\n");
    return 2;
  }
  ProcessStores stores(arguments[1], kWriterCount);
  mode->second(stores, std::stoul(arguments[3]));
}
