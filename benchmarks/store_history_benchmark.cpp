// Measures what a store's history costs, on three store processes that each hold every take.
//
//   store_history_benchmark fill TEMPLATE TAKE_COUNT [FRAMES_PER_CHUNK CHUNK_COUNT]
//   store_history_benchmark costs TEMPLATE NEW_DIRECTORY     restart, idle CPU, lists and erasure
//   store_history_benchmark rebuild TEMPLATE NEW_DIRECTORY   a lost store, while takes are saved
//
// `fill` writes the data directory TEMPLATE, which must be on the file system of NEW_DIRECTORY.

#include <fmt/core.h>

#include <fstream>

#include "base/check.h"
#include "platform/server/scheduling.h"
#include "store/client/concurrency.h"
#include "store/replica/range_digests.h"
#include "store/replica/take_table.h"
#include "tests/store_process/process_stores.h"

namespace cuckoo::store {
namespace {

namespace fs = std::filesystem;

constexpr MemberId kMemberCount = 2;
constexpr size_t kTakesPerUser = 10;
constexpr size_t kTakesPerJob = 100;
constexpr size_t kErasureCount = 2;
/// Long enough for the stores to zero the blobs and purge their indexes.
constexpr Duration kPurgeWindow = 30s;
constexpr size_t kLiveRoomCount = 100;

struct TakeShape {
  size_t take_count = 0;
  uint32_t frames_per_chunk = kMemberCount;
  uint32_t chunk_count = 3;
  size_t payload_size = 8;
};

std::string format_user_id(size_t user_index) { return "user-" + std::to_string(user_index); }

/// Room ids ascend with `index`, and a user's takes are spread over all of them.
void write_finished_take(DiskTransaction& transaction, const TakeShape& shape, size_t index) {
  const TakeId take_id{UINT64_MAX / shape.take_count * index + 1, 1};
  auto state = make_take_message<pb::TakeState>(take_id);
  state.set_manifest_id(1);
  state.set_started_unix_ms(1'700'000'000'000 + static_cast<int64_t>(index));
  SealedTake sealed;
  sealed.manifest.set_revision(1);
  for (MemberId member_id = 1; member_id <= kMemberCount; ++member_id) {
    pb::Participant& participant = *sealed.manifest.mutable_description()->add_participants();
    participant.set_member_id(member_id);
    participant.set_user_id(format_user_id((index * kMemberCount + member_id) %
                                           (shape.take_count * kMemberCount / kTakesPerUser)));
    pb::TakeState::User& user = *state.add_users();
    user.set_member_id(member_id);
    user.set_user_hash(hash_user_id(participant.user_id()));
  }
  const std::string payload(shape.payload_size, 'a');
  for (uint32_t chunk_index = 0; chunk_index < shape.chunk_count; ++chunk_index) {
    const BlobKey key = sealed.chunk_keys.emplace_back(BlobKey{1, 0, chunk_index});
    std::string blob = start_blob();
    for (uint32_t frame = 0; frame < shape.frames_per_chunk; ++frame)
      append_chunk_frame(blob, {1 + frame % kMemberCount, frame / kMemberCount, payload});
    finish_blob(blob, take_id, key);
    transaction.write_blob(make_disk_key(take_id, key), blob);
  }
  transaction.write_blob(make_disk_key(take_id, make_manifest_key(1)),
                         encode_manifest_blob(sealed, take_id, 1));
  apply_state(transaction, state);
}

void fill_template(const fs::path& directory, const TakeShape& shape) {
  platform::EventLoop loop;
  const auto disk =
      open_disk_chunk_store(directory, std::bind_front(&platform::EventLoop::post_callback, &loop));
  const auto mark_digests = [](DiskTransaction& transaction) { rebuild_digests(transaction, 0); };
  CUCKOO_CHECK(disk && loop.run_until_ready((*disk)->run_write(mark_digests)));
  const size_t job_size = shape.payload_size < kNominalPayloadBytes ? kTakesPerJob : 1;
  const auto write_takes = [&](size_t job_index) {
    return (*disk)->run_write([&, first = job_index * job_size](DiskTransaction& transaction) {
      for (size_t index = first; index < std::min(first + job_size, shape.take_count); ++index)
        write_finished_take(transaction, shape, index);
    });
  };
  const size_t job_count = (shape.take_count + job_size - 1) / job_size;
  CUCKOO_CHECK(loop.run_until_ready(run_concurrently(job_count, 32, write_takes)));
}

void start_from_template(ProcessStores& stores, const fs::path& directory) {
  for (const ProcessStores::Node& store : stores.get_stores()) {
    for (const auto& entry : fs::recursive_directory_iterator(directory)) {
      const fs::path path = store.process.get_data_directory() / relative(entry.path(), directory);
      if (entry.is_directory()) continue;
      create_directories(path.parent_path());
      // Tables never change.
      entry.path().extension() == ".sst" ? create_hard_link(entry, path) : copy(entry, path, {});
      // Writing the copy back must not compete with the measurement.
      CUCKOO_CHECK(platform::sync_path(path));
    }
  }
  stores.start_processes();
  stores.wait_until_verified();
}

struct Usage {
  double seconds = to_seconds(platform::read_monotonic_clock().time_since_epoch());
  double cpu_seconds = 0;
  double written_megabytes = 0;
};

/// The mean of the three stores.
Usage measure_usage(ProcessStores& stores) {
  Usage usage;
  for (ProcessStores::Node& store : stores.get_stores()) {
    usage.cpu_seconds += to_seconds(store.process.measure_usage().cpu_time) / kReplicaCount;
    if (!store.process.child) continue;
    std::ifstream counters(fmt::format("/proc/{}/io", store.process.child->get_pid()));
    double count = 0;
    for (std::string name; counters >> name >> count;) {
      if (name == "wchar:") usage.written_megabytes += count / 1e6 / kReplicaCount;
    }
  }
  return usage;
}

Usage measure_action(ProcessStores& stores, const std::function<void()>& action) {
  const Usage start = measure_usage(stores);
  action();
  const Usage end = measure_usage(stores);
  return {end.seconds - start.seconds, end.cpu_seconds - start.cpu_seconds,
          end.written_megabytes - start.written_megabytes};
}

void measure_costs(ProcessStores& stores) {
  const auto measure_pause = [&] { return measure_action(stores, [&] { stores.run_for(8s); }); };
  // The compactions that the template has left undone.
  while (measure_pause().written_megabytes > 1) {
  }
  const Usage idle = measure_pause();
  fmt::print("idle: {:.4f} cores per store, {} MB resident\n", idle.cpu_seconds / idle.seconds,
             stores.get_stores()[0].process.measure_usage().memory_bytes >> 20);

  std::vector<double> list_seconds;
  for (size_t index = 0; index < 200; ++index) {
    const Usage list = measure_action(stores, [&] {
      const auto page =
          stores.wait_for(stores.get_client().list_user_takes(format_user_id(index), "", 100));
      CUCKOO_CHECK(page && page->manifests.size() == kTakesPerUser);
    });
    list_seconds.push_back(list.seconds);
  }
  std::ranges::sort(list_seconds);
  fmt::print("list of {} takes: p50 {:.2f} ms, p90 {:.2f} ms\n", kTakesPerUser,
             1e3 * list_seconds[100], 1e3 * list_seconds[180]);

  for (ProcessStores::Node& store : stores.get_stores()) {
    ProcessStores::cut_power(store);
    const double ready_seconds = measure_action(stores, [&] { stores.start_processes(); }).seconds;
    const Usage verification = measure_action(stores, [&] { stores.wait_until_verified(); });
    fmt::print("restart: ready after {:.2f} s, verified after {:.2f} s\n", ready_seconds,
               ready_seconds + verification.seconds);
  }

  for (size_t index = 0; index < kErasureCount; ++index) {
    Usage call;
    const Usage total = measure_action(stores, [&] {
      call = measure_action(stores, [&] {
        const auto erasure =
            stores.wait_for(stores.get_client().erase_user(format_user_id(1000 * index)));
        CUCKOO_CHECK(erasure && erasure->erased_take_count == kTakesPerUser);
      });
      stores.run_for(kPurgeWindow);
    });
    fmt::print("erasure: call {:.0f} ms; then {:.2f} CPU s over idle and {:.0f} MB per store\n",
               1e3 * call.seconds,
               total.cpu_seconds - total.seconds * idle.cpu_seconds / idle.seconds,
               total.written_megabytes);
  }
}

void measure_rebuild(ProcessStores& stores) {
  const auto print_latencies = [](const char* name, std::vector<Duration> latencies) {
    std::ranges::sort(latencies);
    fmt::print("save latency {}: p50 {} ms, p99 {} ms\n", name,
               latencies[latencies.size() / 2] / 1ms, latencies[latencies.size() * 99 / 100] / 1ms);
  };
  print_latencies("before", stores.record_takes(kLiveRoomCount, 250));
  ProcessStores::Node& store = stores.get_stores()[0];
  const Time start_time = platform::read_monotonic_clock();
  bool is_rebuilt = false;
  stores.rebuild_store(store).then([&](uint64_t byte_count) {
    const double seconds = to_seconds(platform::read_monotonic_clock() - start_time);
    fmt::print("rebuilt {:.1f} s after the loss, at {:.0f} MB/s\n", seconds,
               static_cast<double>(byte_count) / 1e6 / seconds);
    is_rebuilt = true;
  });
  std::vector<Duration> latencies;
  while (!is_rebuilt)
    std::ranges::copy(stores.record_takes(kLiveRoomCount, 250), std::back_inserter(latencies));
  print_latencies("during the rebuild", latencies);
  for (ProcessStores::Node& node : stores.get_stores()) {
    const platform::ProcessUsage usage = node.process.measure_usage();
    fmt::print("{}: {:.1f} CPU s, peak {} MB\n", node.config.id, to_seconds(usage.cpu_time),
               usage.peak_memory_bytes >> 20);
  }
}

int run_benchmark(const std::vector<std::string>& arguments) {
  const std::string mode = arguments.size() >= 3 ? arguments[0] : "";
  if (mode == "fill" && !fs::exists(arguments[1])) {
    TakeShape shape{std::stoul(arguments[2])};
    if (arguments.size() == 5) {
      shape.frames_per_chunk = std::stoul(arguments[3]);
      shape.chunk_count = std::stoul(arguments[4]);
      shape.payload_size = kNominalPayloadBytes;
    }
    fill_template(arguments[1], shape);
  } else if ((mode == "costs" || mode == "rebuild") && !fs::exists(arguments[2])) {
    ProcessStores stores(arguments[2]);
    start_from_template(stores, arguments[1]);
    (mode == "costs" ? measure_costs : measure_rebuild)(stores);
  } else {
    fmt::print(stderr,
               "usage: store_history_benchmark fill NEW_TEMPLATE TAKE_COUNT [FRAMES_PER_CHUNK "
               "CHUNK_COUNT]\n"
               "       store_history_benchmark (costs | rebuild) TEMPLATE NEW_DIRECTORY\n");
    return 2;
  }
  return 0;
}

}  // namespace
}  // namespace cuckoo::store

int main(int argument_count, char** arguments) {
  return cuckoo::store::run_benchmark({arguments + 1, arguments + argument_count});
}
