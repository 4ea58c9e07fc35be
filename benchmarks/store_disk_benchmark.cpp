// Measures one replica's disk work without the network: rooms of four append 200 ms chunks at
// 400,000 frames a second, then the takes are sealed, reopened, read and scrubbed, a random half of
// them is deleted, and then the rest. A small write is timed throughout, as a live save would be.
//
//   store_disk_benchmark NEW_DIRECTORY TAKE_COUNT CHUNKS_PER_TAKE

#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <deque>

#include "base/check.h"
#include "base/frame.h"
#include "platform/event_loop.h"
#include "store/client/concurrency.h"
#include "store/disk/disk_chunk_store.h"
#include "store/replica/manifest_builder.h"

namespace cuckoo::store {
namespace {

constexpr uint32_t kSingerCount = 4;
constexpr uint32_t kTicksPerChunk = 10;
constexpr size_t kFramesPerChunk = kSingerCount * kTicksPerChunk;
/// Twelve mixers each make 20 calls a second.
constexpr size_t kChunksPerCall = 42;
constexpr Duration kCallInterval = 4200us;
/// Retention deletes one take per commit, typically of four minutes.
constexpr size_t kDeletedChunksPerCommit = 1200;

class DiskBenchmark {
 public:
  DiskBenchmark(std::filesystem::path directory, size_t take_count, size_t chunks_per_take)
      : directory_(std::move(directory)),
        take_count_(take_count),
        chunk_count_(take_count * chunks_per_take) {}

  void run_phases(bool moves_takes) {
    fmt::print("{:<8} {:>8} {:>14} {:>16} {:>8} {:>12} {:>13}\n", "phase", "wall s", "CPU us/frame",
               "written B/frame", "disk MB", "peak RSS MB", "write p99 ms");
    open_store();
    measure_phase("append", [&] { return append_chunks(); });
    measure_phase("seal", [&] { return run_per_take(&DiskBenchmark::seal_take); });
    measure_phase("restart", [&] { return open_store(); });
    measure_phase("read", [&] { return run_per_take(&DiskBenchmark::read_take); });
    measure_phase("scrub", [&] { return time_writes_during(scrub_blobs()); });
    if (moves_takes) return measure_phase("move", [&] { return time_writes_during(move_takes()); });
    measure_phase("delete", [&] { return time_writes_during(delete_takes(2)); });
    measure_phase("expire", [&] { return time_writes_during(delete_takes(1)); });
  }

 private:
  static TakeId get_take_id(size_t index) { return {SeededRandom(index)(), 1}; }

  Future<Status> open_store() {
    store_.reset();
    store_ = std::move(*open_disk_chunk_store(
        directory_, std::bind_front(&platform::EventLoop::post_callback, &loop_)));
    return make_ready_future(Status());
  }

  [[nodiscard]] uint64_t measure_disk_bytes(std::string_view subdirectory = "") const {
    uint64_t byte_count = 0;
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator(directory_ / subdirectory)) {
      struct stat status{};
      if (stat(entry.path().c_str(), &status) == 0) byte_count += status.st_blocks * 512;
    }
    return byte_count;
  }

  void measure_phase(const char* name, const std::function<Future<Status>()>& phase) {
    const auto read_usage = [] {
      rusage usage{};
      getrusage(RUSAGE_SELF, &usage);
      return usage;
    };
    const rusage before = read_usage();
    const std::clock_t start_cpu_us = std::clock();
    const Time start_time = loop_.now();
    CUCKOO_CHECK(loop_.run_until_ready(phase()));
    const rusage after = read_usage();
    std::vector<Duration> latencies = std::exchange(write_latencies_, {});
    std::ranges::sort(latencies);
    const auto frame_count = static_cast<double>(chunk_count_ * kFramesPerChunk);
    fmt::print(
        "{:<8} {:>8.2f} {:>14.3f} {:>16.0f} {:>8} {:>12} {:>13}\n", name,
        to_seconds(loop_.now() - start_time), (std::clock() - start_cpu_us) / frame_count,
        (after.ru_oublock - before.ru_oublock) * 512 / frame_count,
        measure_disk_bytes() / 1'000'000, after.ru_maxrss / 1024,
        latencies.empty() ? "" : std::to_string(latencies[latencies.size() * 99 / 100] / 1ms));
  }

  Future<Status> time_writes_during(Future<Status> task) {
    const auto write_record = [](DiskTransaction& transaction) {
      transaction.write_record(kIdentityKey, "");
    };
    while (!task.is_ready()) {
      const Time start_time = loop_.now();
      const Status status = co_await store_->run_write(write_record);
      CUCKOO_CHECK(status);
      write_latencies_.push_back(loop_.now() - start_time);
    }
    co_return co_await task;
  }

  Future<Status> run_per_take(Future<Status> (DiskBenchmark::*task)(size_t)) {
    return run_concurrently(take_count_, 256, std::bind_front(task, this));
  }

  [[nodiscard]] pb::Chunk make_chunk(size_t chunk_index) const {
    const TakeId take_id = get_take_id(chunk_index % take_count_);
    const uint32_t sequence = chunk_index / take_count_;
    constexpr uint32_t kChunksPerBlock = kBlockFrames / kTicksPerChunk;
    const BlobKey key{1, sequence / kChunksPerBlock, sequence};
    std::string blob = start_blob();
    blob.reserve(kMaxChunkBytes / 4);
    for (uint32_t index = 0; index < kFramesPerChunk; ++index) {
      const uint32_t offset = sequence % kChunksPerBlock * kTicksPerChunk + index / kSingerCount;
      append_chunk_frame(blob, {1 + index % kSingerCount, offset, payload_});
    }
    return finish_chunk(std::move(blob), take_id, key);
  }

  Future<Status> append_chunks() {
    std::deque<Future<Status>> calls;
    Time call_time = loop_.now();
    for (size_t chunk_index = 0; chunk_index < chunk_count_;) {
      std::vector<pb::Chunk> chunks;
      while (chunks.size() < kChunksPerCall && chunk_index < chunk_count_)
        chunks.push_back(make_chunk(chunk_index++));
      calls.push_back(store_->run_write([chunks = std::move(chunks)](DiskTransaction& transaction) {
        for (const pb::Chunk& chunk : chunks)
          CUCKOO_CHECK(append_chunk(transaction, chunk, chunk.blob()));
      }));
      for (; calls.size() > (chunk_index < chunk_count_ ? 240 : 0); calls.pop_front()) {
        const Status status = co_await calls.front();
        CUCKOO_CHECK(status);
      }
      co_await loop_.sleep_for((call_time += kCallInterval) - loop_.now());
    }
    co_return Status();
  }

  /// A replica reads and hashes one take in three, and receives the others' manifests.
  Future<Status> seal_take(size_t index) {
    const TakeId take_id = get_take_id(index);
    SealedTake sealed;
    const auto assemble = [&](DiskReader& reader) {
      sealed.chunk_keys = list_blobs(reader, take_id);
      ManifestBuilder builder;
      for (const BlobKeys& keys : split_into_blocks(sealed.chunk_keys)) {
        if (index % kReplicaCount == 0) builder.add_block(1, read_block(reader, take_id, keys, {}));
      }
      sealed.manifest = builder.build_manifest({});
    };
    const auto commit = [&](DiskTransaction& transaction) {
      pb::TakeState state = apply_fence(transaction, take_id, 0);
      state.set_manifest_id(1);
      for (uint32_t member = 0; member < kSingerCount; ++member) {
        state.add_users()->set_user_hash(hash_user_id(fmt::format("user-{}", index + member)));
      }
      write_take_blob(transaction, state, make_manifest_key(1),
                      encode_manifest_blob(sealed, take_id, 1));
      apply_state(transaction, state);
    };
    Status status = co_await store_->run_read(assemble);
    if (status) status = co_await store_->run_write(commit);
    co_return status;
  }

  Future<Status> read_take(size_t index) {
    return store_->run_read([this, take_id = get_take_id(index)](DiskReader& reader) {
      size_t frame_count = 0;
      const SealedTake sealed = read_sealed_take(reader, read_state(reader, take_id)).value();
      for (const BlobKeys& keys : split_into_blocks(sealed.chunk_keys)) {
        frame_count += read_block(reader, take_id, keys, {}).frames.size();
      }
      CUCKOO_CHECK(frame_count * take_count_ == chunk_count_ * kFramesPerChunk);
    });
  }

  /// One pass, without a rate limit.
  Future<Status> scrub_blobs() {
    ScrubStep step;
    const auto run_step = [&](DiskReader& reader) {
      step = reader.scrub_blobs(step.next_cursor, is_intact_blob);
    };
    do {
      const Status status = co_await store_->run_read(run_step);
      CUCKOO_CHECK(status && step.damaged_keys.empty());
    } while (!step.next_cursor.empty());
    co_return Status();
  }

  /// As the archive does, 20 takes a second. Ends when the segments are gone.
  Future<Status> move_takes() {
    const auto move_take = [this](size_t index) {
      return store_->run_write([take_id = get_take_id(index)](DiskTransaction& transaction) {
        auto state = make_take_message<pb::TakeState>(take_id);
        *state.mutable_archive()->mutable_chunks() = encode_blob_runs(
            read_sealed_take(transaction, read_state(transaction, take_id)).value().chunk_keys);
        state.mutable_archive()->set_is_moved(true);
        state.set_is_deleted(true);
        apply_state(transaction, state);
      });
    };
    const Status status = co_await run_concurrently(take_count_, 1, move_take);
    while (measure_disk_bytes("takes-v1/segments") > 1 << 20) co_await loop_.sleep_for(500ms);
    co_return status;
  }

  /// Deletes one take in `divisor`. Ends when the disk usage has not changed for 2 s.
  Future<Status> delete_takes(uint64_t divisor) {
    const auto delete_take = [this, divisor](size_t index) {
      auto state = make_take_message<pb::TakeState>(get_take_id(index));
      state.set_is_deleted(state.take().room_id() % divisor == 0);
      return store_->run_write(
          [state](DiskTransaction& transaction) { apply_state(transaction, state); });
    };
    const size_t concurrency =
        std::max<size_t>(kDeletedChunksPerCommit * take_count_ / chunk_count_, 1);
    const Status status = co_await run_concurrently(take_count_, concurrency, delete_take);
    uint64_t previous_bytes = UINT64_MAX;
    for (Time change_time = loop_.now(); loop_.now() < change_time + 2s;) {
      co_await loop_.sleep_for(100ms);
      const uint64_t byte_count = measure_disk_bytes("takes-v1/segments");
      if (std::exchange(previous_bytes, byte_count) != byte_count) change_time = loop_.now();
    }
    co_return status;
  }

  const std::filesystem::path directory_;
  const size_t take_count_;
  const size_t chunk_count_;
  const std::string payload_ = std::string(kNominalPayloadBytes, 'a');
  std::vector<Duration> write_latencies_;
  platform::EventLoop loop_;
  std::unique_ptr<ChunkStore> store_;
};

}  // namespace
}  // namespace cuckoo::store

int main(int argument_count, char** arguments) {
  const bool moves_takes = argument_count == 5 && std::string_view(arguments[4]) == "move";
  if ((argument_count != 4 && !moves_takes) || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr,
               "usage: store_disk_benchmark NEW_DIRECTORY TAKE_COUNT CHUNKS_PER_TAKE [move]\n");
    return 2;
  }
  cuckoo::store::DiskBenchmark(arguments[1], std::stoul(arguments[2]), std::stoul(arguments[3]))
      .run_phases(moves_takes);
}
