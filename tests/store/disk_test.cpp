// The real disk adapter, with the harness's faults.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <random>

#include "harness/disk_faults/disk_faults.h"
#include "platform/event_loop.h"
#include "platform/files.h"
#include "store/disk/database.h"
#include "store/disk/retired_segments.h"
#include "store/disk/zeroing_waiters.h"
#include "store/replica/take_table.h"
#include "tests/known_issue.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

namespace fs = std::filesystem;

class ThreadedDisk : public testing::Test {
 protected:
  ThreadedDisk() { EXPECT_TRUE(open_store()); }

  Status open_store() {
    store.reset();
    auto opened = harness::open_faulty_chunk_store(
        *directory, std::bind_front(&platform::EventLoop::post_callback, &loop), switches);
    if (!opened) return opened.error();
    store = std::move(*opened);
    return {};
  }

  Status run_write(ChunkStore::WriteJob job) {
    return loop.run_until_ready(store->run_write(std::move(job)));
  }

  Status write_blob(const std::string& key, const std::string& bytes) {
    return run_write([&](DiskTransaction& transaction) { transaction.write_blob(key, bytes); });
  }

  /// The adapter opens its files again within a second of a failure.
  void wait_until_writable() {
    for (int attempt_count = 0; !write_blob("probe", "bytes"); ++attempt_count) {
      ASSERT_LT(attempt_count, 1000);
    }
  }

  std::optional<std::string> read_blob(const std::string& key) {
    std::optional<std::string> bytes;
    const auto read = [&](DiskReader& reader) { bytes = reader.read_blob(key); };
    return loop.run_until_ready(store->run_read(read)) ? bytes : std::nullopt;
  }

  [[nodiscard]] std::vector<fs::path> list_files(std::string_view extension) const {
    std::vector<fs::path> paths;
    for (const auto& entry : fs::recursive_directory_iterator(*directory)) {
      if (entry.path().extension() == extension) paths.push_back(entry.path());
    }
    std::ranges::sort(paths);
    return paths;
  }

  bool wait_until(const std::function<bool()>& condition) {
    const Time deadline = loop.now() + 60s;
    while (!condition()) {
      if (loop.now() >= deadline) return false;
      loop.run_until_ready(loop.sleep_for(50ms));
    }
    return true;
  }

  [[nodiscard]] bool is_in_a_segment(std::string_view text) const {
    return std::ranges::any_of(list_files(".segment"), [&](const fs::path& path) {
      const Result<std::string> bytes = platform::read_file(path);
      return bytes && bytes->find(text) != std::string::npos;
    });
  }

  [[nodiscard]] bool is_in_an_index_file(const std::string& text) const {
    const auto list_paths = [&] {
      return std::set<fs::path>(fs::directory_iterator(*directory / "takes-v1/index"), {});
    };
    const std::set<fs::path> paths = list_paths();
    for (const fs::path& path : paths) {
      const Result<std::string> bytes = platform::read_file(path, kSegmentBytes);
      if (!bytes || bytes->find(text) != std::string::npos) return true;
    }
    // A compaction may have moved it into a file that was not listed.
    return list_paths() != paths;
  }

  const platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  platform::EventLoop loop;
  harness::DiskFaultSwitches switches;
  std::unique_ptr<ChunkStore> store;
};

TEST_F(ThreadedDisk, TransactionsReadTheirOwnWritesOnRealAndSimulatedDisks) {
  harness::SimulatedDisk simulated_disk;
  for (const bool is_simulated : {false, true}) {
    if (is_simulated) store = simulated_disk.open_chunk_store(loop);
    for (const char* key : {"a", "c", "e", "g"}) ASSERT_TRUE(write_blob(key, "old"));
    const auto expect_contents = [](DiskReader& reader) {
      std::string keys;
      reader.scan_keys("b", "g", [&](std::string_view key, std::string_view) {
        keys += key;
        return true;
      });
      EXPECT_EQ(keys, "bde");
      EXPECT_EQ(reader.read_blob("a"), "old");
      EXPECT_EQ(reader.read_blob("c"), std::nullopt);
      EXPECT_EQ(reader.read_record("d"), "record");
      EXPECT_EQ(reader.read_blob("e"), "new");
    };
    EXPECT_TRUE(run_write([&](DiskTransaction& transaction) {
      for (const char* key : {"b", "e", "h"}) transaction.write_blob(key, "new");
      transaction.delete_blob("c");
      transaction.write_record("d", "record");
      expect_contents(transaction);
    }));
    EXPECT_TRUE(loop.run_until_ready(store->run_read(expect_contents)));
  }
}

TEST_F(ThreadedDisk, ZeroingIsAwaitedForDeletedAndRetiredBlobs) {
  for (const char* key : {"deleted", "retired", "kept"})
    ASSERT_TRUE(write_blob(key, fmt::format("{} bytes", key)));
  ASSERT_TRUE(run_write([](DiskTransaction& transaction) {
    transaction.delete_blob("deleted");
    transaction.retire_blob("retired");
  }));
  auto later_zeroing = store->await_zeroing(RetiredBlobs::kAwait);
  ASSERT_TRUE(loop.run_until_ready(store->await_zeroing(RetiredBlobs::kIgnore)));
  EXPECT_FALSE(is_in_a_segment("deleted bytes"));
  EXPECT_FALSE(later_zeroing.is_ready() && is_in_a_segment("retired bytes"));
  ASSERT_TRUE(loop.run_until_ready(store->await_zeroing(RetiredBlobs::kZeroNow)));
  EXPECT_FALSE(is_in_a_segment("retired bytes"));
  EXPECT_TRUE(loop.run_until_ready(std::move(later_zeroing)));
  EXPECT_EQ(read_blob("kept"), "kept bytes");
}

TEST_F(ThreadedDisk, PowerLossKeepsSyncedWritesAndExposesASkippedSync) {
  ASSERT_TRUE(write_blob("synced", "first"));
  switches.skips_sync = true;
  ASSERT_TRUE(write_blob("unsynced", "second"));
  store.reset();
  switches.skips_sync = false;
  EXPECT_GT(harness::drop_unsynced_writes(*directory), 0);
  ASSERT_TRUE(open_store());
  EXPECT_EQ(read_blob("synced"), "first");
  EXPECT_EQ(read_blob("unsynced"), std::nullopt);
}

TEST_F(ThreadedDisk, BlobsWithoutIndexEntriesAreRemovedAtRestart) {
  ASSERT_TRUE(write_blob("indexed", "first"));
  const fs::path log_path = list_files(".log").back();
  const uint64_t log_size = fs::file_size(log_path);
  ASSERT_TRUE(write_blob("torn", "second"));
  store.reset();
  fs::resize_file(log_path, log_size + 5);
  ASSERT_TRUE(open_store());
  EXPECT_EQ(read_blob("indexed"), "first");
  EXPECT_FALSE(is_in_a_segment("second"));
}

TEST_F(ThreadedDisk, FullDiskFailsWritesServesReadsAndRecovers) {
  ASSERT_TRUE(write_blob("before", "first"));
  switches.is_full = true;
  ASSERT_TRUE(wait_until([&] {
    EXPECT_FALSE(write_blob("during", "second"));
    return store->get_state().free_bytes == 0;
  }));
  EXPECT_EQ(read_blob("before"), "first");
  EXPECT_TRUE(open_store());
  EXPECT_EQ(read_blob("before"), "first");
  switches.is_full = false;
  wait_until_writable();
  EXPECT_EQ(read_blob("before"), "first");
  EXPECT_EQ(read_blob("during"), std::nullopt);
  EXPECT_FALSE(store->get_state().has_quarantined_files);
  EXPECT_FALSE(store->get_state().has_lost_writes);
}

TEST_F(ThreadedDisk, FailedIndexWriteReleasesTheReserveKeepsReadsAndCountsAsAReset) {
  const fs::path reserve_path = *directory / "reserved-space";
  struct stat reserve{};
  ASSERT_EQ(stat(reserve_path.c_str(), &reserve), 0);
  EXPECT_GE(reserve.st_blocks * 512, 32 << 20);
  ASSERT_TRUE(write_blob("key", "first"));
  const auto delete_blob = [](DiskTransaction& transaction) { transaction.delete_blob("key"); };
  switches.is_over_quota = true;
  ASSERT_TRUE(wait_until([&] {
    EXPECT_FALSE(run_write(delete_blob));
    EXPECT_EQ(read_blob("key"), "first");
    return store->get_state().reset_count >= 2;
  }));
  EXPECT_FALSE(fs::exists(reserve_path));
  switches.is_over_quota = false;
  EXPECT_TRUE(wait_until([&] { return run_write(delete_blob) && fs::exists(reserve_path); }));
  EXPECT_EQ(read_blob("key"), std::nullopt);
}

TEST_F(ThreadedDisk, CorruptIndexLogIsReportedButATruncatedLastRecordIsNot) {
  for (const bool is_corrupt : {false, true}) {
    ASSERT_TRUE(write_blob("earlier", "first"));
    const fs::path log_path = list_files(".log").back();
    const uint64_t log_size = fs::file_size(log_path);
    for (const char* key : {"damaged", "later"}) ASSERT_TRUE(write_blob(key, "second"));
    store.reset();
    if (is_corrupt) {
      std::fstream(log_path, std::ios::in | std::ios::out).seekp(log_size + 20) << "garbage";
    } else {
      fs::resize_file(log_path, log_size + 20);
    }
    ASSERT_TRUE(open_store());
    EXPECT_EQ(store->get_state().has_lost_writes, is_corrupt);
    EXPECT_EQ(read_blob("earlier"), "first");
    EXPECT_EQ(read_blob("later"), std::nullopt);
  }
}

TEST_F(ThreadedDisk, BackupUnpackedOverNewerFilesOpensAsThatBackup) {
  for (const bool is_backup_log_empty : {false, true}) {
    const auto backup = *platform::create_temporary_directory();
    ASSERT_TRUE(write_blob("in the backup", "first"));
    // Each start moves the log's writes to a table, and deletes the log.
    if (is_backup_log_empty) {
      ASSERT_TRUE(open_store());
    }
    store.reset();
    fs::copy(*directory, *backup, fs::copy_options::recursive);
    for (const char* key : {"in a deleted log", "in the newest log"}) {
      ASSERT_TRUE(open_store());
      EXPECT_FALSE(store->get_state().has_lost_writes);
      ASSERT_TRUE(write_blob(key, "second"));
    }
    store.reset();
    fs::copy(*backup, *directory,
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
    ASSERT_TRUE(open_store());
    EXPECT_TRUE(store->get_state().has_lost_writes);
    EXPECT_EQ(read_blob("in the backup"), "first");
    EXPECT_EQ(read_blob("in the newest log"), std::nullopt);
  }
}

TEST_F(ThreadedDisk, HashOfAnErasedOrDeletedUserLeavesEveryFile) {
  for (const uint32_t take_number : {1, 2}) {
    auto state = make_take_message<pb::TakeState>({1, take_number});
    const std::string user_hash = hash_user_id(std::to_string(take_number));
    state.add_users()->set_user_hash(user_hash);
    const auto write_state = [&](DiskTransaction& transaction) { apply_state(transaction, state); };
    ASSERT_TRUE(run_write(write_state));
    ASSERT_TRUE(open_store());
    state.set_manifest_id(1);
    ASSERT_TRUE(run_write(write_state));
    ASSERT_TRUE(is_in_an_index_file(user_hash));
    take_number == 1 ? state.add_erased_member_ids(0) : state.set_is_deleted(true);
    ASSERT_TRUE(run_write(write_state));
    if (take_number == 2) {
      ASSERT_TRUE(open_store());
    }
    ASSERT_TRUE(wait_until([&] { return !is_in_an_index_file(user_hash); }));
  }
}

using SlowLargeIndex = ThreadedDisk;

TEST_F(SlowLargeIndex, SelectivePurgeRemovesTheHashFromEveryLevelAndKeepsTheState) {
  const auto make_state = [](uint32_t index) {
    auto state = make_take_message<pb::TakeState>({SeededRandom(index)(), 1});
    state.set_manifest_id(1);
    for (uint32_t member_id = 0; member_id < 2; ++member_id) {
      pb::TakeState::User& user = *state.add_users();
      user.set_member_id(member_id);
      user.set_user_hash(hash_user_id(fmt::format("{}-{}", index, member_id)));
    }
    return state;
  };
  // Each version of the erased state is followed by enough others to reach another level.
  pb::TakeState erased = make_state(0);
  for (uint32_t round = 1; round <= 15; ++round) {
    erased.set_fenced_seal_id(round);
    ASSERT_TRUE(run_write([&](DiskTransaction& transaction) {
      apply_state(transaction, erased);
      for (uint32_t index = round * 4000; index < (round + 1) * 4000; ++index) {
        const pb::TakeState state = make_state(index);
        update_derived_keys(transaction, {}, state);
        transaction.write_record(make_take_key(TakeIndex::kStates, to_take_id(state.take())),
                                 std::string(4000, 's'));
      }
    }));
  }
  ASSERT_TRUE(open_store());
  const std::string user_hash = erased.users(0).user_hash();
  ASSERT_TRUE(is_in_an_index_file(user_hash));
  erased.add_erased_member_ids(0);
  ASSERT_TRUE(
      run_write([&](DiskTransaction& transaction) { erased = apply_state(transaction, erased); }));
  ASSERT_TRUE(wait_until([&] { return !is_in_an_index_file(user_hash); }));

  ASSERT_TRUE(open_store());
  ASSERT_TRUE(run_write([&](DiskTransaction& transaction) {
    EXPECT_EQ(read_state(transaction, to_take_id(erased.take())).SerializeAsString(),
              erased.SerializeAsString());
    pb::ListTakesRequest request;
    request.set_limit(10);
    request.set_user_hash(user_hash);
    EXPECT_EQ(list_sort_keys(transaction, request).size(), 0);
    request.set_user_hash(erased.users(0).user_hash());
    EXPECT_EQ(list_sort_keys(transaction, request).size(), 1);
  }));
}

TEST_F(SlowLargeIndex, SelectivePurgeRemovesAHashWhosePrefixTheLastLevelLacks) {
  const auto make_state = [](uint32_t index, const std::string& user_id) {
    auto state = make_take_message<pb::TakeState>({SeededRandom(index)(), 1});
    state.add_users()->set_user_hash(hash_user_id(user_id));
    return state;
  };
  for (uint32_t round = 1; round <= 15; ++round) {
    ASSERT_TRUE(run_write([&](DiskTransaction& transaction) {
      for (uint32_t index = round * 4000; index < (round + 1) * 4000; ++index) {
        pb::TakeState state = make_state(index, std::to_string(index % 100));
        state.set_manifest_id(index / 100 % 2);
        update_derived_keys(transaction, {}, state);
        transaction.write_record(make_take_key(TakeIndex::kStates, to_take_id(state.take())),
                                 std::string(4000, 's'));
      }
    }));
  }
  pb::TakeState state = make_state(0, "new user");
  const std::string user_hash = state.users(0).user_hash();
  const auto write_state = [&](DiskTransaction& transaction) { apply_state(transaction, state); };
  ASSERT_TRUE(run_write(write_state));
  state.set_manifest_id(1);
  ASSERT_TRUE(run_write(write_state));
  ASSERT_TRUE(is_in_an_index_file(user_hash));
  state.add_erased_member_ids(0);
  ASSERT_TRUE(run_write(write_state));
  EXPECT_TRUE(wait_until([&] { return !is_in_an_index_file(user_hash); }));
}

TEST(Database, EveryReplacedBlobIsQueuedForErasureInAnyOrderOfKeys) {
  const auto directory = *platform::create_temporary_directory();
  Database database(*directory / "takes", *rocksdb::Env::Default());
  ASSERT_TRUE(database.open_files().ok());
  std::mt19937 random(1);
  std::set<std::string> live_keys;
  size_t expected_count = 0;
  const auto write_blobs = [&](DiskTransaction& transaction) {
    const TakeId take_id{1, static_cast<uint32_t>(random() % 4)};
    // Runs of ascending keys, which start anywhere and run into each other.
    for (uint64_t index = 0, id = 0; index < 40; ++index, ++id) {
      if (index % 8 == 0) id = random() % 200;
      const std::string key = make_disk_key(take_id, {1, 0, id});
      expected_count += live_keys.erase(key);
      if (random() % 8 == 0) {
        transaction.delete_blob(key);
      } else {
        transaction.write_blob(key, "bytes");
        live_keys.insert(key);
      }
    }
  };
  for (int round = 0; round < 30; ++round) ASSERT_TRUE(database.run_write(write_blobs).ok());
  size_t dead_count = 0;
  const auto count_dead_extents = [&](DiskReader& reader) {
    reader.scan_keys("~d", "~e", [&](auto, auto) { return ++dead_count != 0; });
  };
  ASSERT_TRUE(database.run_read(count_dead_extents).ok());
  EXPECT_GT(expected_count, 100);
  EXPECT_EQ(dead_count, expected_count);
}

/// Creates an index of three tables on one level, and corrupts the second one's first block.
void create_corrupt_index(const fs::path& directory, const std::array<const char*, 3>& keys) {
  std::string second_table_path;
  {
    rocksdb::Options options;
    options.create_if_missing = true;
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory / "index", &opened).ok());
    const std::unique_ptr<rocksdb::DB> index(opened);
    for (const char* key : keys) {
      ASSERT_TRUE(index->Put({}, key, "value").ok() && index->Flush({}).ok());
    }
    ASSERT_TRUE(index->CompactRange({}, nullptr, nullptr).ok());
    std::vector<rocksdb::LiveFileMetaData> tables;
    index->GetLiveFilesMetaData(&tables);
    ASSERT_EQ(tables.size(), 3);
    ASSERT_GT(tables[1].level, 0);
    second_table_path = tables[1].db_path + tables[1].name;
  }
  std::fstream(second_table_path, std::ios::in | std::ios::out) << "garbage";
}

TEST(IndexScan, FailsAtACorruptFirstBlockOfALaterTable) {
  const platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  create_corrupt_index(*directory, {"a", "b", "c"});
  Database database(*directory, *rocksdb::Env::Default());
  ASSERT_TRUE(database.open_files().ok());
  const auto scan = [](DiskReader& reader) {
    reader.scan_keys("a", "z", [](std::string_view, std::string_view) { return true; });
  };
  EXPECT_TRUE(database.run_read(scan).IsCorruption());
}

TEST(IndexCompaction, FailsAtACorruptFirstBlockOfALaterTableAndDropsNoRecord) {
  const platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  create_corrupt_index(*directory, {"t1", "t2", "t3"});
  Database database(*directory, *rocksdb::Env::Default());
  ASSERT_TRUE(database.open_files().ok());
  const auto write_overlapping_keys = [](DiskTransaction& transaction) {
    for (const char* key : {"t0", "t4"}) transaction.write_record(key, "value");
    transaction.purge_records("");
  };
  ASSERT_TRUE(database.run_write(write_overlapping_keys).ok());
  std::atomic<bool> is_canceled = false;
  EXPECT_TRUE(database.purge_records(UINT64_MAX, is_canceled).IsCorruption());
  const auto read_records = [](DiskReader& reader) {
    EXPECT_EQ(reader.read_record("t3"), "value");
    reader.read_record("t2");
  };
  EXPECT_TRUE(database.run_read(read_records).IsCorruption());
}

TEST_F(ThreadedDisk, FreeBytesExcludeTheBlocksReservedForRoot) {
  ASSERT_TRUE(wait_until([&] { return store->get_state().free_bytes > 0; }));
  const fs::space_info space = fs::space(*directory);
  // Other processes write to the same file system between the two measurements.
  constexpr double kToleranceBytes = 2e9;
  EXPECT_NEAR(store->get_state().free_bytes, space.available, kToleranceBytes);
}

TEST_F(ThreadedDisk, DeletedAndReplacedBytesLeaveTheFiles) {
  const std::string neighbour = "kept" + std::string(9000, '\0');
  ASSERT_TRUE(write_blob("a", "deleted" + std::string(9000, 'd')));
  ASSERT_TRUE(write_blob("b", neighbour));
  ASSERT_TRUE(write_blob("c", "replaced"));
  ASSERT_TRUE(run_write([](DiskTransaction& transaction) { transaction.delete_blob("a"); }));
  ASSERT_TRUE(open_store());
  ASSERT_TRUE(write_blob("c", "new"));
  EXPECT_TRUE(wait_until([&] { return !is_in_a_segment("d"); }));
  EXPECT_EQ(read_blob("b"), neighbour);
  ASSERT_TRUE(run_write([](DiskTransaction& transaction) { transaction.delete_blob("b"); }));
  EXPECT_TRUE(wait_until([&] { return list_files(".segment").size() == 1; }));
  EXPECT_EQ(read_blob("c"), "new");
}

constexpr uint32_t kInterleavedBlobCount = 1000;
constexpr size_t kInterleavedBlobBytes = 6700;

/// Blobs alternate between takes {1, 0} and {1, 1}.
std::string make_interleaved_key(uint32_t index) {
  return make_disk_key({1, index % 2}, {1, 0, index});
}

std::string make_interleaved_blob(uint32_t index) {
  return fmt::format("<{:{}}>", index, kInterleavedBlobBytes - 2);
}

void write_interleaved_blobs(uint32_t first_index, uint32_t end_index,
                             DiskTransaction& transaction) {
  for (uint32_t index = first_index; index < end_index; ++index) {
    transaction.write_blob(make_interleaved_key(index), make_interleaved_blob(index));
  }
}

void write_interleaved_takes(DiskTransaction& transaction) {
  write_interleaved_blobs(0, kInterleavedBlobCount, transaction);
}

void remove_first_take(DiskTransaction& transaction) { remove_take(transaction, {1, 0}); }

TEST_F(ThreadedDisk, DeletedTakeFreesTheBlocksThatItSharedWithAnother) {
  ASSERT_TRUE(run_write(write_interleaved_takes));
  ASSERT_TRUE(open_store());
  ASSERT_TRUE(run_write(remove_first_take));
  EXPECT_TRUE(wait_until([&] {
    size_t allocated_bytes = 0;
    for (const fs::path& path : list_files(".segment")) {
      struct stat status{};
      if (stat(path.c_str(), &status) == 0) allocated_bytes += status.st_blocks * 512;
    }
    return allocated_bytes < kInterleavedBlobCount * kInterleavedBlobBytes * 51 / 100;
  }));
  ASSERT_TRUE(open_store());
  for (uint32_t index = 1; index < kInterleavedBlobCount; index += 2) {
    ASSERT_EQ(read_blob(make_interleaved_key(index)), make_interleaved_blob(index));
  }
}

TEST_F(ThreadedDisk, CompactionDoesNotUndoAConcurrentDeletionOrReplacement) {
  ASSERT_TRUE(run_write(write_interleaved_takes));
  store.reset();
  Database database(*directory / "takes-v1", *rocksdb::Env::Default());
  ASSERT_TRUE(database.open_files().ok() && database.run_write(remove_first_take).ok());
  ASSERT_TRUE(*database.erase_dead_extents(0));
  EXPECT_FALSE(database.plan_compaction_step(0));
  const ChunkStore::WriteJob move_blobs = database.plan_compaction_step(UINT64_MAX);
  const auto interleave_jobs = [&](DiskTransaction& transaction) {
    const auto initial_extent = transaction.read_record(make_interleaved_key(5));
    transaction.delete_blob(make_interleaved_key(1));
    transaction.write_blob(make_interleaved_key(3), "new");
    move_blobs(transaction);
    EXPECT_EQ(transaction.read_blob(make_interleaved_key(1)), std::nullopt);
    EXPECT_EQ(transaction.read_blob(make_interleaved_key(3)), "new");
    EXPECT_NE(transaction.read_record(make_interleaved_key(5)), initial_extent);
  };
  EXPECT_TRUE(database.run_write(interleave_jobs).ok());
}

/// A closed segment of 40 MB in which two takes alternate, without the disk threads.
class ClosedSegment : public testing::Test {
 protected:
  static constexpr uint32_t kBlobCount = 6000;

  ClosedSegment() {
    open_database();
    for (uint32_t index = 0; index < kBlobCount; index += 1000) write_blobs(index, index + 1000);
    segment_path = fs::directory_iterator(*directory / "segments")->path();
    open_database();
  }

  void open_database() {
    EXPECT_TRUE(database.emplace(*directory, *rocksdb::Env::Default()).open_files().ok());
  }
  void run_write(const ChunkStore::WriteJob& job) { EXPECT_TRUE(database->run_write(job).ok()); }
  void write_blobs(uint32_t first_index, uint32_t end_index) {
    run_write(std::bind_front(write_interleaved_blobs, first_index, end_index));
  }

  /// Returns the number of erasure steps.
  int reclaim_space(uint64_t free_bytes) {
    for (int step_count = 0;;) {
      while (*database->erase_dead_extents(free_bytes)) ++step_count;
      const ChunkStore::WriteJob job = database->plan_compaction_step(free_bytes);
      if (!job) return step_count;
      run_write(job);
    }
  }

  /// Returns the sum of a pass's steps.
  ScrubStep scrub_blobs(const std::function<void()>& step_handler = [] {}) {
    const auto is_intact = [](std::string_view key, std::string_view bytes) {
      return bytes == make_interleaved_blob(parse_disk_key(key)->second.id);
    };
    ScrubStep total;
    const auto run_step = [&](DiskReader& reader) {
      const ScrubStep step = reader.scrub_blobs(total.next_cursor, is_intact);
      total.next_cursor = step.next_cursor;
      total.byte_count += step.byte_count;
      std::ranges::copy(step.damaged_keys, std::back_inserter(total.damaged_keys));
      std::ranges::copy(step.obsolete_keys, std::back_inserter(total.obsolete_keys));
    };
    do {
      EXPECT_TRUE(database->run_read(run_step).ok());
      step_handler();
    } while (!total.next_cursor.empty());
    return total;
  }

  void expect_second_take_intact() {
    run_write([](DiskReader& reader) {
      for (uint32_t index = 1; index < kBlobCount; index += 2) {
        ASSERT_EQ(reader.read_blob(make_interleaved_key(index)), make_interleaved_blob(index));
      }
    });
  }

  const platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  std::optional<Database> database;
  fs::path segment_path;
};

TEST_F(ClosedSegment, ScrubFindsCorruptAndTruncatedBlobsButNotDeletedOnes) {
  run_write([](DiskTransaction& transaction) { transaction.delete_blob(make_interleaved_key(7)); });
  reclaim_space(0);
  std::fstream(segment_path, std::ios::in | std::ios::out).seekp(200 * kInterleavedBlobBytes)
      << "x";
  fs::resize_file(segment_path, fs::file_size(segment_path) - 1);
  const ScrubStep pass = scrub_blobs();
  EXPECT_THAT(pass.damaged_keys, testing::ElementsAre(make_interleaved_key(200),
                                                      make_interleaved_key(kBlobCount - 1)));
  EXPECT_THAT(pass.obsolete_keys, testing::IsEmpty());
  fs::remove(segment_path);
  EXPECT_EQ(scrub_blobs().damaged_keys.size(), kBlobCount - 1);
}

TEST_F(ClosedSegment, FileSizesRevealMissingBlobsButNotDeletedOnes) {
  const auto list_truncated_keys = [&] {
    std::vector<std::string> keys;
    run_write([&](DiskReader& reader) {
      ScrubStep step;
      do {
        step = reader.find_truncated_blobs(step.next_cursor);
        std::ranges::copy(step.damaged_keys, std::back_inserter(keys));
      } while (!step.next_cursor.empty());
    });
    return keys;
  };
  write_blobs(kBlobCount, kBlobCount + 2);
  EXPECT_THAT(list_truncated_keys(), testing::IsEmpty());
  run_write(remove_first_take);
  fs::resize_file(segment_path, fs::file_size(segment_path) - 2 * kInterleavedBlobBytes - 1);
  EXPECT_THAT(list_truncated_keys(), testing::ElementsAre(make_interleaved_key(kBlobCount - 3),
                                                          make_interleaved_key(kBlobCount - 1)));
  fs::remove(segment_path);
  EXPECT_EQ(list_truncated_keys().size(), kBlobCount / 2);
}

TEST_F(ClosedSegment, FailedReadCountsAsAnErrorButAMissingFileDoesNot) {
  fs::remove(segment_path);
  for (const size_t expected_count : {0, 1}) {
    // Reading a directory fails with EISDIR.
    if (expected_count == 1) fs::create_directory(segment_path);
    run_write([&](DiskReader& reader) {
      EXPECT_EQ(reader.read_blob(make_interleaved_key(0)), std::nullopt);
      EXPECT_EQ(reader.get_read_error_count(), expected_count);
    });
  }
}

TEST_F(ClosedSegment, ScrubLeavesOutLaterBlobs) {
  uint32_t next_index = kBlobCount;
  const ScrubStep pass = scrub_blobs([&] {
    write_blobs(next_index, next_index + 1);
    ++next_index;
  });
  EXPECT_EQ(pass.byte_count, kBlobCount * kInterleavedBlobBytes);
}

TEST_F(ClosedSegment, HalfDeletedSegmentIsRewrittenInsteadOfPunched) {
  run_write(remove_first_take);
  EXPECT_LE(reclaim_space(UINT64_MAX), 2);
  EXPECT_FALSE(fs::exists(segment_path));
  expect_second_take_intact();
  run_write([keys = scrub_blobs().obsolete_keys](DiskTransaction& transaction) {
    for (const std::string& key : keys) transaction.delete_record(key);
  });
  EXPECT_EQ(scrub_blobs().byte_count, kBlobCount / 2 * kInterleavedBlobBytes);
}

TEST_F(ClosedSegment, HalfDeletedSegmentIsPunchedOnAFullDisk) {
  run_write(remove_first_take);
  reclaim_space(0);
  EXPECT_EQ(std::ranges::count(*platform::read_file(segment_path, kSegmentBytes), '<'),
            kBlobCount / 2);
  expect_second_take_intact();
}

TEST_F(ClosedSegment, RetiredBlobsAreErasedLaterEvenAfterARestart) {
  const auto retire_take = [&](uint32_t take_number) {
    run_write([&](DiskTransaction& transaction) {
      for (uint32_t index = take_number; index < kBlobCount; index += 2)
        transaction.retire_blob(make_interleaved_key(index));
      EXPECT_EQ(transaction.read_blob(make_interleaved_key(take_number)), std::nullopt);
    });
  };
  retire_take(0);
  EXPECT_EQ(reclaim_space(UINT64_MAX), 0);
  run_write([](DiskReader& reader) {
    const uint64_t now_unix_us = rocksdb::Env::Default()->NowMicros();
    EXPECT_TRUE(find_due_mark(reader, now_unix_us + 30'000'000, UINT64_MAX));
    EXPECT_TRUE(find_due_mark(reader, now_unix_us / 2, UINT64_MAX));
  });
  open_database();
  reclaim_space(0);
  EXPECT_EQ(std::ranges::count(*platform::read_file(segment_path, kSegmentBytes), '<'),
            kBlobCount / 2);
  expect_second_take_intact();
  retire_take(1);
  EXPECT_LE(reclaim_space(0), 3);
  EXPECT_FALSE(fs::exists(segment_path));
}

TEST_F(ClosedSegment, ZeroingIsNotConfirmedWhileTheIndexLacksSpaceForItsPurge) {
  run_write([](DiskTransaction& transaction) { transaction.purge_records("uab"); });
  ZeroingWaiters waiters;
  waiters.add_entries({{RetiredBlobs::kIgnore}});
  std::vector<ZeroingWaiters::Entry> finished;
  ASSERT_TRUE(waiters.erase_dead_extents(*database, 200 << 20, finished));
  EXPECT_EQ(finished.size(), 0);
  ASSERT_TRUE(waiters.erase_dead_extents(*database, 300 << 20, finished));
  EXPECT_EQ(finished.size(), 1);
  // Only the purge, which is batched, removes the user's hash from the index's files.
  run_write([](DiskReader& reader) {
    EXPECT_KNOWN_ISSUE("SEC-270", EXPECT_FALSE(reader.read_record(make_purge_request_key("uab"))));
  });
}

TEST_F(ClosedSegment, ErasingAllItsBlobsSparesACommitThatIsNotIndexedYet) {
  run_write(remove_first_take);
  run_write([](DiskTransaction& transaction) { remove_take(transaction, {1, 1}); });
  std::ofstream(segment_path, std::ios::app) << "pending";
  reclaim_space(UINT64_MAX);
  const std::string bytes = *platform::read_file(segment_path, kSegmentBytes);
  EXPECT_EQ(bytes.substr(bytes.find_first_not_of('\0')), "pending");
}

TEST_F(ThreadedDisk, CorruptIndexIsQuarantinedAndTheStoreStartsEmpty) {
  ASSERT_TRUE(write_blob("key", "first"));
  ASSERT_TRUE(open_store());
  store.reset();
  std::fstream(list_files(".sst").back(), std::ios::in | std::ios::out) << "garbage";
  ASSERT_TRUE(open_store());
  EXPECT_EQ(read_blob("key"), std::nullopt);
  wait_until_writable();
  EXPECT_EQ(store->get_state().reset_count, 1);
  EXPECT_TRUE(is_in_a_segment("first"));
  EXPECT_TRUE(store->get_state().has_quarantined_files);

  store->delete_quarantined_files(store->get_state().quarantine_id);
  ASSERT_TRUE(wait_until(
      [&] { return write_blob("probe", "bytes") && !store->get_state().has_quarantined_files; }));
  EXPECT_FALSE(is_in_a_segment("first"));
}

TEST_F(ThreadedDisk, QuarantinedFilesCanBeDeletedAfterARestart) {
  ASSERT_TRUE(write_blob("key", "first"));
  ASSERT_TRUE(open_store());
  store.reset();
  std::fstream(list_files(".sst").back(), std::ios::in | std::ios::out) << "garbage";
  ASSERT_TRUE(open_store());
  EXPECT_EQ(read_blob("key"), std::nullopt);
  wait_until_writable();
  const uint64_t quarantine_id = store->get_state().quarantine_id;
  ASSERT_TRUE(open_store());
  EXPECT_EQ(store->get_state().quarantine_id, 0);
  store->delete_quarantined_files(quarantine_id);
  ASSERT_TRUE(wait_until(
      [&] { return write_blob("probe", "bytes") && !store->get_state().has_quarantined_files; }));
}

TEST_F(ThreadedDisk, CorruptIndexIsQuarantinedWithoutAWrite) {
  // This record ends the first block, which the start then does not read.
  ASSERT_TRUE(run_write([](DiskTransaction& transaction) {
    transaction.write_record("large", std::string(9000, 'x'));
  }));
  ASSERT_TRUE(write_blob("key", "first"));
  ASSERT_TRUE(open_store());
  store.reset();
  std::fstream(list_files(".sst").back(), std::ios::in | std::ios::out) << "garbage";
  ASSERT_TRUE(open_store());
  EXPECT_EQ(read_blob("key"), std::nullopt);
  EXPECT_TRUE(wait_until([&] {
    return store->get_state().has_quarantined_files &&
           loop.run_until_ready(store->run_read([](DiskReader&) {}));
  }));
}

TEST_F(ThreadedDisk, IndexWithoutItsCurrentFileIsQuarantined) {
  ASSERT_TRUE(write_blob("key", "first"));
  ASSERT_TRUE(open_store());
  store.reset();
  fs::remove(*directory / "takes-v1/index/CURRENT");
  ASSERT_TRUE(open_store());
  EXPECT_TRUE(is_in_a_segment("first"));
  EXPECT_TRUE(store->get_state().has_quarantined_files);
}

TEST_F(ThreadedDisk, QuarantinedBlobsAreReadableAfterARepairOfTheirIndex) {
  for (const char* key : {"in an intact table", "in the corrupt table"}) {
    ASSERT_TRUE(write_blob(key, key));
    ASSERT_TRUE(open_store());
  }
  ASSERT_TRUE(write_blob("in the log", "in the log"));
  store.reset();
  std::fstream(std::ranges::max(list_files(".sst")), std::ios::in | std::ios::out) << "garbage";
  fs::remove(*directory / "takes-v1/index/CURRENT");
  ASSERT_TRUE(open_store());
  const uint64_t quarantine_id = store->get_state().quarantine_id;
  ASSERT_EQ(read_blob("in the log"), std::nullopt);
  store.reset();

  fs::remove_all(*directory / "takes-v1");
  fs::rename(*directory / fmt::format("damaged-{}", quarantine_id), *directory / "takes-v1");
  std::ofstream(*directory / "repair-index").close();
  for (int start_count = 0; start_count < 2; ++start_count) {
    ASSERT_TRUE(open_store());
    for (const char* key : {"in an intact table", "in the log"}) EXPECT_EQ(read_blob(key), key);
    EXPECT_FALSE(store->get_state().has_quarantined_files);
    EXPECT_FALSE(fs::exists(*directory / "repair-index"));
  }
}

TEST_F(ThreadedDisk, ManifestWithoutItsLastFlushCountsAsLostWrites) {
  for (const char* key : {"in the first table", "in the dropped table", "in the log"}) {
    ASSERT_TRUE(open_store());
    ASSERT_TRUE(write_blob(key, key));
  }
  store.reset();
  for (const auto& entry : fs::directory_iterator(*directory / "takes-v1/index")) {
    if (entry.path().filename().string().starts_with("MANIFEST"))
      fs::resize_file(entry.path(),
                      platform::read_file(entry.path())->find("in the dropped table"));
  }
  ASSERT_TRUE(open_store());
  EXPECT_TRUE(store->get_state().has_lost_writes);
  EXPECT_EQ(read_blob("in the log"), std::nullopt);
  EXPECT_TRUE(store->get_state().has_quarantined_files || !is_in_a_segment("in the dropped table"));
}

using SlowDiskDamage = ThreadedDisk;

TEST_F(SlowDiskDamage, StoreWorksAfterDamageToAnyFile) {
  SeededRandom random(1);
  for (int round = 0; round < 40; ++round) {
    store.reset();
    fs::remove_all(*directory);
    for (const char* key : {"in a table", "in the log"}) {
      ASSERT_TRUE(open_store());
      ASSERT_TRUE(write_blob(key, "bytes"));
    }
    store.reset();
    ASSERT_TRUE(round % 2 == 0 ? harness::flip_file_bits(*directory, random, 1)
                               : harness::truncate_random_file(*directory, random));
    const Status status = open_store();
    ASSERT_TRUE(status) << status.error().message;
    read_blob("in a table");
    wait_until_writable();
    EXPECT_EQ(read_blob("probe"), "bytes");
  }
}

TEST_F(ThreadedDisk, DirectoryHasAnEntryThatStoresOfProtocolVersionOneRefuse) {
  // They refuse every name that starts with "takes-v", except "takes-v1" and "takes-v1.revisions".
  EXPECT_TRUE(fs::exists(*directory / "takes-v1.protocol-2"));
  EXPECT_TRUE(open_store());
}

TEST_F(ThreadedDisk, SecondOpenAndUnknownFormatAreRefused) {
  EXPECT_THAT(open_disk_chunk_store(*directory, nullptr).error().message,
              testing::HasSubstr("lock"));
  fs::create_directory(*directory / "takes-v2");
  EXPECT_THAT(open_store().error().message, testing::HasSubstr("takes-v2"));
}

/// Both fixtures hold positions 505 to 514 of this take.
constexpr TakeId kFixtureTakeId{0x0123456789abcdef, 1};

TEST_F(ThreadedDisk, ReadsTheCommittedVersionOneDirectory) {
  store.reset();
  harness::copy_data_directory("tests/store/fixtures/disk", *directory);
  ASSERT_TRUE(open_store());
  harness::SimulatedDisk::Image image;
  ASSERT_TRUE(run_write([&](DiskReader& reader) {
    reader.scan_keys("a", "z", [&](std::string_view key, std::string_view value) {
      const bool is_blob = key.starts_with('b');
      image[std::string(key)] = {is_blob ? reader.read_blob(key).value() : std::string(value),
                                 is_blob};
      return true;
    });
  }));
  EXPECT_EQ(parse_placement_map(image.at("p").bytes)->stores(2).node_id(), "store-2");
  StoreCluster cluster;
  pb::DiskIdentity identity;
  EXPECT_TRUE(identity.ParseFromString(image.at("i").bytes));
  for (StoreCluster::Store& replica : cluster.stores) {
    // With the fixture's identity, the stores would know that their disks are older ones.
    image["i"] = replica.disk.copy_image().at("i");
    replica.disk.restore_image(image);
  }
  EXPECT_EQ(cluster.read_take(kFixtureTakeId)->size(), 20);
  const auto page = cluster.wait_for(cluster.get_client().list_user_takes("user-2", "", 1));
  EXPECT_EQ(page->manifests.at(0).description().participants(1).name(), "name-2");
}

TEST(WireFormat, StoresAcceptTheCommittedAppendRequest) {
  pb::AppendRequest request;
  ASSERT_TRUE(
      request.ParseFromString(*platform::read_file("tests/store/fixtures/append-request.pb")));
  StoreCluster cluster;
  request.mutable_group_epochs()->Resize(request.chunks_size(),
                                         cluster.get_map()->groups(0).epoch());
  for (size_t index = 0; index < cluster.stores.size(); ++index) {
    ASSERT_TRUE(cluster.wait_for(cluster.call_store<pb::AppendResponse>(index, request, 1s)));
  }
  cluster.wait_for(cluster.start_seal(make_description(kFixtureTakeId, 515)));
  EXPECT_EQ(cluster.read_take(kFixtureTakeId)->size(), 20);
}

}  // namespace
}  // namespace cuckoo::store
