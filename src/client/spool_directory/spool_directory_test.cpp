#include "client/spool_directory/spool_directory.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <future>
#include <set>

#include "client/spool_directory/spool_upload.h"
#include "platform/files.h"
#include "tests/known_issue.h"

namespace cuckoo::spool {
namespace {

namespace fs = std::filesystem;

class ThreadedSpoolDirectoryTest : public testing::Test {
 protected:
  std::unique_ptr<SpoolStorage> open_storage() {
    return std::move(*open_spool_directory(loop, *directory / "spool"));
  }

  platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  platform::EventLoop loop;
};

TEST_F(ThreadedSpoolDirectoryTest, RecoversOnlyTheFilesOfEndedApps) {
  auto first = open_storage();
  EXPECT_TRUE(loop.run_until_ready(first->append_to_file("kept", "one ", true)));
  EXPECT_THAT(open_storage()->take_recovered_files(), testing::IsEmpty());
  first->append_to_file("kept", "two", false);
  first->append_to_file("removed", "three", true);
  first->remove_file("removed");
  first.reset();

  auto second = open_storage();
  EXPECT_THAT(second->take_recovered_files(),
              testing::ElementsAre(testing::FieldsAre("kept", "one two", testing::IsTrue())));
  EXPECT_THAT(open_storage()->take_recovered_files(), testing::IsEmpty());
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(*directory / "spool"))
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none);
  second->remove_file("kept");
  second.reset();
  EXPECT_TRUE(fs::is_empty(*directory / "spool"));
}

TEST_F(ThreadedSpoolDirectoryTest, RecoveryCreatesAndMovesNothing) {
  const auto list_paths = [&] {
    return std::set<fs::path>(fs::recursive_directory_iterator(*directory), {});
  };
  {
    const auto first = open_storage();
    const auto second = open_storage();
    first->append_to_file("a-0", "one", false);
    second->append_to_file("b-0.volatile", "two", false);
  }
  const std::set<fs::path> paths = list_paths();
  auto storage = open_storage();
  EXPECT_EQ(list_paths(), paths);
  EXPECT_THAT(storage->take_recovered_files(),
              testing::UnorderedElementsAre(testing::Field(&SpoolFile::content, "one"),
                                            testing::Field(&SpoolFile::content, "two")));
  storage->remove_file("a-0");
  storage->remove_file("b-0.volatile");
  storage.reset();
  EXPECT_TRUE(fs::is_empty(*directory / "spool"));
}

TEST_F(ThreadedSpoolDirectoryTest, KeepsTheVolatileCopyUntilTheDiskCopyIsRemoved) {
  auto storage = open_storage();
  // unlink() fails for a directory.
  const fs::path stale_path = fs::directory_iterator(*directory / "spool")->path() / "a-0";
  fs::create_directory(stale_path);
  storage->append_to_file("a-1.volatile", "final", false);
  storage->remove_log({"a-1.volatile"});
  storage.reset();
  fs::remove(stale_path);
  ASSERT_TRUE(platform::write_private_file(stale_path, "stale"));
  storage = open_storage();
  EXPECT_THAT(storage->take_recovered_files(),
              testing::Contains(testing::Field(&SpoolFile::content, "final")));
  storage->remove_log({"a-1.volatile"});
  storage.reset();
  EXPECT_TRUE(fs::is_empty(*directory / "spool"));
}

TEST_F(ThreadedSpoolDirectoryTest, AnUnreadableFileMakesTheUploadUnavailable) {
  fs::create_directories(*directory / "spool-v1-abcdef" / "0000000000000001-00000000");
  const Result<SpoolStatus> status = upload_spool_directory({.directory = *directory});
  EXPECT_TRUE(get_upload_outcome(*status).has_error(ErrorCode::kUnavailable));
}

TEST_F(ThreadedSpoolDirectoryTest, TheUploadIsUnavailableUntilADestroyedStorageHasDrained) {
  auto storage = open_storage();
  const fs::path spool_path = *directory / "spool";
  // The write blocks until the FIFO has a reader.
  const fs::path fifo_path = fs::directory_iterator(spool_path)->path() / "fifo";
  ASSERT_EQ(mkfifo(fifo_path.c_str(), 0600), 0);
  storage->append_to_file("fifo", "one", false);
  storage->remove_file("fifo");
  storage.reset();
  const auto run_upload = [&](Duration timeout) {
    return get_upload_outcome(
        *upload_spool_directory({.directory = spool_path, .timeout = timeout}));
  };
  EXPECT_TRUE(run_upload(100ms).has_error(ErrorCode::kUnavailable));

  const platform::FileDescriptor reader(open(fifo_path.c_str(), O_RDONLY | O_CLOEXEC));
  EXPECT_TRUE(run_upload(120s));
  EXPECT_TRUE(fs::is_empty(spool_path));
}

TEST_F(ThreadedSpoolDirectoryTest, OpensWhileASuspendedAppHoldsTheDirectoryLock) {
  fs::create_directory(*directory / "spool");
  platform::FileDescriptor lock(open((*directory / "spool").c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(lock.get(), LOCK_EX), 0);
  const auto opening = std::async(std::launch::async, [this] { open_storage(); });
  EXPECT_EQ(opening.wait_for(30s), std::future_status::ready);
  lock = platform::FileDescriptor();
}

TEST_F(ThreadedSpoolDirectoryTest, ASubdirectoryThatCannotBeOpenedMakesTheUploadUnavailable) {
  fs::create_symlink("spool-v1-abcdef", *directory / "spool-v1-abcdef");
  const Result<SpoolStatus> status = upload_spool_directory({.directory = *directory});
  EXPECT_TRUE(get_upload_outcome(*status).has_error(ErrorCode::kUnavailable));
}

TEST_F(ThreadedSpoolDirectoryTest, MeasuresOnlyTheFilesOfOtherApps) {
  const auto first = open_storage();
  const auto second = open_storage();
  ASSERT_TRUE(loop.run_until_ready(first->append_to_file("a-0", "one", false)));
  ASSERT_TRUE(loop.run_until_ready(second->append_to_file("b-0", "second", false)));
  second->get_foreign_byte_count();
  // This write finishes after the scan.
  ASSERT_TRUE(loop.run_until_ready(second->append_to_file("b-0", "", false)));
  EXPECT_EQ(second->get_foreign_byte_count(), 3);
}

class OfflineUploadChannel final : public UploadChannel {
 public:
  Future<Result<pb::UploadResponse>> send_upload(std::string /*token*/,
                                                 pb::UploadRequest /*request*/) override {
    co_return Error{ErrorCode::kUnavailable, "the device is offline"};
  }
};

// An app queues a backlog before its disk thread has measured the other's files.
TEST_F(ThreadedSpoolDirectoryTest, TwoAppsShouldStayWithinTheSharedLimit) {
  constexpr size_t kMaxBytes = 512 << 10;
  auto storage = open_storage();
  const fs::path fifo_path = fs::directory_iterator(*directory / "spool")->path() / "fifo";
  auto other = open_storage();
  ASSERT_TRUE(
      loop.run_until_ready(other->append_to_file("a-0", std::string(380 << 10, 'x'), false)));
  // The measurement waits behind this write, which blocks until the FIFO has a reader.
  ASSERT_EQ(mkfifo(fifo_path.c_str(), 0600), 0);
  storage->append_to_file("fifo", "one", false);
  storage->remove_file("fifo");
  {
    SeededRandom random(1);
    OfflineUploadChannel channel;
    const auto spool =
        create_spool(loop, random, channel, {.storage = storage.get(), .max_bytes = kMaxBytes});
    const auto take = spool->open_take({7, 3}, 99, "token");
    for (uint32_t frame_index = 0; frame_index < 1000; ++frame_index)
      take->add_frame({3, frame_index, 3}, as_byte_span(std::string(300, 'x')));
  }
  const platform::FileDescriptor reader(open(fifo_path.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_TRUE(loop.run_until_ready(storage->append_to_file("b-0", "", false)));
  size_t byte_count = 0;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(*directory))
    byte_count += entry.is_regular_file() ? entry.file_size() : 0;
  EXPECT_KNOWN_ISSUE("MISS-63", EXPECT_LE(byte_count, kMaxBytes));

  // The volatile files are outside `directory`.
  other.reset();
  storage.reset();
  storage = open_storage();
  for (const SpoolFile& file : storage->take_recovered_files()) storage->remove_file(file.name);
}

TEST_F(ThreadedSpoolDirectoryTest, ALinkedMarkerOfAnEarlierReleaseIsDeletedAndNotRecovered) {
  auto storage = open_storage();
  const fs::path path = fs::directory_iterator(*directory / "spool")->path();
  const std::string name = format_file_name(1, kMarkerFileIndex);
  ASSERT_TRUE(loop.run_until_ready(storage->append_to_file(name + ".target.volatile", "", false)));
  fs::create_symlink(
      "/dev/shm/cuckoo-" + path.filename().string() + "/" + name + ".target.volatile", path / name);
  storage.reset();
  ASSERT_TRUE(fs::exists(path / name));
  EXPECT_THAT(open_storage()->take_recovered_files(), testing::IsEmpty());
  EXPECT_TRUE(fs::is_empty(*directory / "spool"));
}

TEST_F(ThreadedSpoolDirectoryTest, ReadsNoFileAfterItsDeadline) {
  open_storage()->append_to_file("a-0", "one", false);
  const auto storage = open_spool_directory(loop, *directory / "spool", loop.now() - 1ms);
  EXPECT_THAT((*storage)->take_recovered_files(),
              testing::ElementsAre(testing::FieldsAre("", "", testing::IsFalse())));
}

TEST_F(ThreadedSpoolDirectoryTest, TheUploadEndsAtItsTimeoutWhileAReadHangs) {
  const fs::path fifo_path = *directory / "spool-v1-abcdef" / "fifo";
  fs::create_directory(fifo_path.parent_path());
  ASSERT_EQ(mkfifo(fifo_path.c_str(), 0600), 0);
  UploadOptions options{.directory = *directory, .timeout = 50ms};
  std::future<Result<SpoolStatus>> upload;
  // Opens only once the upload has opened the FIFO. Its destruction ends the read.
  platform::FileDescriptor writer;
  // An upload whose deadline passes first does not begin the read.
  while (!writer) {
    options.timeout *= 2;
    ASSERT_LT(options.timeout, 120s) << "the upload does not read the FIFO";
    upload = std::async(std::launch::async, upload_spool_directory, options);
    while (!writer && upload.wait_for(1ms) != std::future_status::ready)
      writer = platform::FileDescriptor(open(fifo_path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  }
  fs::remove(fifo_path);
  ASSERT_EQ(upload.wait_for(options.timeout + 2s), std::future_status::ready);
  EXPECT_TRUE(get_upload_outcome(*upload.get()).has_error(ErrorCode::kUnavailable));
  // The hung read holds no lock, so the next upload takes over the empty subdirectory.
  options.timeout = 30s;
  EXPECT_TRUE(get_upload_outcome(*upload_spool_directory(options)));
  EXPECT_FALSE(fs::exists(fifo_path.parent_path()));
}

// The disk gets at least 100 ms.
TEST_F(ThreadedSpoolDirectoryTest, TheUploadShouldKeepToATimeoutBelow100Ms) {
  const fs::path fifo_path = *directory / "spool-v1-ghijkl" / "fifo";
  fs::create_directory(fifo_path.parent_path());
  ASSERT_EQ(mkfifo(fifo_path.c_str(), 0600), 0);
  const platform::FileDescriptor writer(open(fifo_path.c_str(), O_RDWR | O_CLOEXEC));
  const Time start_time = platform::read_monotonic_clock();
  EXPECT_FALSE(upload_spool_directory({.directory = *directory, .timeout = 10ms})->recovery_status);
  const Duration elapsed = platform::read_monotonic_clock() - start_time;
  fs::remove(fifo_path);
  EXPECT_KNOWN_ISSUE("MISS-64", EXPECT_LT(elapsed, 100ms));
}

TEST_F(ThreadedSpoolDirectoryTest, ReportsFailures) {
  const auto storage = open_storage();
  fs::remove_all(*directory / "spool");
  EXPECT_FALSE(loop.run_until_ready(storage->append_to_file("name", "bytes", true)));
  ASSERT_TRUE(platform::write_private_file(*directory / "file", ""));
  EXPECT_THAT(open_spool_directory(loop, *directory / "file").error().message,
              testing::HasSubstr("file"));
}

TEST(UploadOutcomeTest, ALossAlsoSaysWhatRemainsInTheSpool) {
  SpoolStatus status;
  status.totals.record_loss(3, "damage");
  EXPECT_EQ(get_upload_outcome(status).error().message, status.totals.loss.error().message);
  status.recovery_status = Error{ErrorCode::kUnavailable, "EIO"};
  EXPECT_TRUE(get_upload_outcome(status).has_error(ErrorCode::kDataLoss));
  EXPECT_THAT(get_upload_outcome(status).error().message,
              testing::EndsWith("upload again, because EIO"));
}

}  // namespace
}  // namespace cuckoo::spool
