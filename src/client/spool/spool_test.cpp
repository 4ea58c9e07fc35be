#include "client/spool/spool.h"

#include <gmock/gmock.h>

#include <set>

#include "client/spool/memory_storage.h"
#include "harness/simulator/world.h"
#include "protocol/capture.h"
#include "tests/known_issue.h"

namespace cuckoo::spool {
namespace {

constexpr TakeId kTakeId{7, 3};
constexpr uint32_t kSegment = 3;

std::string make_payload(uint32_t frame_index) {
  return std::string(kNominalPayloadBytes - 8, 'x') + "CKS1" + std::to_string(frame_index);
}

bool is_volatile(const std::string& name) { return name.ends_with(".volatile"); }

/// Writes a prefix of each append and then fails, while `is_full` is set.
class FillingStorage final : public MemoryStorage {
 public:
  enum class DiskFault { kNone, kFull, kHung, kFailedSync, kHungSync };

  Future<Status> append_to_file(const std::string& name, std::string bytes,
                                bool requires_sync) override {
    const DiskFault fault = is_volatile(name) ? DiskFault::kNone : disk_fault;
    if (fault == DiskFault::kHung) return Promise<Status>().get_future();
    if (fault == DiskFault::kHungSync) {
      files[name] += bytes;
      return Promise<Status>().get_future();
    }
    if (!has_free_inodes && !files.contains(name))
      return make_ready_future<Status>(Error{ErrorCode::kUnavailable, "no free inode"});
    if (wait_for_disk && !is_volatile(name)) {
      files[name] += bytes;
      return wait_for_disk();
    }
    if (!is_full && fault == DiskFault::kNone)
      return MemoryStorage::append_to_file(name, std::move(bytes), requires_sync);
    files[name] += fault == DiskFault::kFailedSync ? bytes : bytes.substr(0, is_full ? 100 : 0);
    return make_ready_future<Status>(Error{ErrorCode::kUnavailable, "no space left on device"});
  }
  std::vector<SpoolFile> take_recovered_files() override {
    std::vector<SpoolFile> recovered = MemoryStorage::take_recovered_files();
    for (SpoolFile& file : recovered) {
      if (file.name == unreadable_name)
        file = {file.name, "", Error{ErrorCode::kUnavailable, "EIO"}};
    }
    return recovered;
  }
  void set_exit_slot(const std::string& name, std::optional<uint32_t> slot_index) override {
    exit_slots[name] = slot_index;
  }
  size_t get_foreign_byte_count() override { return foreign_byte_count; }
  /// The app is killed, the kernel writes its exit records, and the device reboots.
  void reboot_in_order() {
    for (const auto& [name, slot_index] : std::exchange(exit_slots, {})) {
      std::array<uint32_t, kExitRecordSlots> slots{};
      if (slot_index) slots.at(*slot_index) = kMarkedExitSlot;
      files[name] = as_string_view(get_object_bytes(slots));
    }
    remove_volatile_files();
  }
  void remove_file(const std::string& name) override {
    exit_slots.erase(name);
    // As in a spool directory, the removal of a volatile marker does not wait for the disk.
    if (disk_fault != DiskFault::kHung || (is_volatile(name) && is_marker_name(name)))
      MemoryStorage::remove_file(name);
  }
  void remove_volatile_files() {
    std::erase_if(files, [](const auto& file) { return is_volatile(file.first); });
  }
  [[nodiscard]] size_t get_byte_count() const {
    size_t count = 0;
    for (const auto& [name, content] : files) count += content.size();
    return count;
  }

  bool is_full = false;
  bool has_free_inodes = true;
  size_t foreign_byte_count = 0;
  DiskFault disk_fault = DiskFault::kNone;
  /// If set, gives the result of each append to the disk.
  std::function<Future<Status>()> wait_for_disk;
  std::string unreadable_name;
  std::map<std::string, std::optional<uint32_t>> exit_slots;
};

struct SpoolErrorRecorder final : FrameObserver {
  void on_spool_error(const Error& error) override { messages.push_back(error.message); }
  std::vector<std::string> messages;
};

class SpoolTest : public testing::Test, private UploadChannel {
 protected:
  /// Kills the running app, if there is one.
  void launch_app() {
    take.reset();
    spool = create_spool(process, world.get_random(), *this, options);
  }

  void begin_take() {
    launch_app();
    take = spool->open_take(kTakeId, 99, "token");
  }

  /// A mixer saves each frame `save_delay_frames` later, unless that is 0.
  void capture_frames(uint32_t count, uint32_t save_delay_frames = 0) {
    for (const uint32_t end = frame_count + count; frame_count < end; ++frame_count) {
      take->add_frame({kSegment, frame_count, kTakeId.number},
                      as_byte_span(make_payload(frame_count)));
      if (save_delay_frames != 0 && frame_count >= save_delay_frames) {
        const uint32_t frame_index = frame_count - save_delay_frames;
        stem[frame_index] = make_payload(frame_index);
        take->mark_saved({kSegment, frame_index, kTakeId.number});
      }
      world.run_for(kFrameDuration);
    }
  }

  void delay_disk_results(Duration delay) {
    storage.wait_for_disk = [this, delay] {
      const Promise<Status> promise;
      process.schedule_after(delay, [promise] { promise.resolve(Status()); });
      return promise.get_future();
    };
  }

  void release_whole_take() {
    take->close_take();
    spool->release_take(*take);
  }

  SpoolStatus wait_for_uploads() {
    EXPECT_TRUE(world.run_until([&] { return spool->get_status().pending_take_count == 0; }, 600s));
    world.run_for(kCheckpointInterval);
    EXPECT_THAT(storage.files, testing::IsEmpty());
    return spool->get_status();
  }

  /// True if the stem has exactly the declared content in the declared ranges.
  bool is_stem_complete() {
    uint64_t hash_sum = 0;
    for (const pb::FrameRange& range : declaration.ranges()) {
      for (uint32_t offset = 0; offset < range.frame_count(); ++offset) {
        const auto frame = stem.find(range.first_frame_index() + offset);
        if (frame == stem.end()) return false;
        hash_sum += protocol::hash_frame(kSegment, frame->first, as_byte_span(frame->second));
      }
    }
    return declaration.version() > 0 && hash_sum == declaration.frame_hash_sum();
  }

  Future<Result<pb::UploadResponse>> send_upload(std::string token,
                                                 pb::UploadRequest request) override {
    EXPECT_EQ(token, "token");
    EXPECT_TRUE(protocol::parse_upload(as_byte_span(request.SerializeAsString())));
    if (const auto code = choose_error(request)) co_return Error{*code, "refused by the test"};
    pb::UploadResponse response;
    if (request.lists_undeclared_takes() && request.take_number() < kTakeId.number)
      response.add_undeclared_take_numbers(kTakeId.number);
    for (const pb::UploadRequest::Run& run : request.runs()) {
      for (int offset = 0; offset < run.payloads_size(); ++offset) {
        const uint32_t frame_index = run.first_frame_index() + offset;
        EXPECT_EQ(run.payloads(offset), make_payload(frame_index));
        if (is_refused(frame_index)) {
          protocol::append_position(*response.mutable_refused_ranges(), kSegment, frame_index);
        } else {
          stem[frame_index] = run.payloads(offset);
        }
      }
    }
    for (const pb::FrameRange& range : request.counted_ranges()) {
      const auto stored_count =
          std::distance(stem.lower_bound(range.first_frame_index()),
                        stem.lower_bound(range.first_frame_index() + range.frame_count()));
      response.set_missing_frame_count(response.missing_frame_count() + range.frame_count() -
                                       stored_count);
    }
    if (request.declaration().version() > declaration.version())
      declaration = request.declaration();
    co_return response;
  }

  [[nodiscard]] std::optional<int64_t> get_server_unix_ms() const override {
    if (!device_clock_error) return std::nullopt;
    return to_unix_ms(process.get_wall_time() - *device_clock_error);
  }

  void fail_uploads(std::optional<ErrorCode> code) {
    choose_error = [code](const pb::UploadRequest&) { return code; };
  }

  simulator::World world;
  simulator::Process& process = world.create_process("phone", {});
  FillingStorage storage;
  SpoolOptions options{.storage = &storage};
  std::shared_ptr<Spool> spool;
  std::shared_ptr<SpooledTake> take;
  uint32_t frame_count = 0;
  /// Without a value, responses do not state the server's time.
  std::optional<Duration> device_clock_error = 0s;

  std::function<std::optional<ErrorCode>(const pb::UploadRequest&)> choose_error =
      [](const pb::UploadRequest&) { return std::nullopt; };
  std::function<bool(uint32_t)> is_refused = [](uint32_t) { return false; };
  std::map<uint32_t, std::string> stem;
  pb::CaptureDeclaration declaration;
};

TEST_F(SpoolTest, AKillBetweenCheckpointsLosesNothing) {
  for (uint32_t offline_frame_count = 500; offline_frame_count < 525; ++offline_frame_count) {
    frame_count = 0;
    stem.clear();
    declaration.Clear();
    begin_take();
    capture_frames(1000, 10);
    capture_frames(offline_frame_count);
    launch_app();
    EXPECT_TRUE(wait_for_uploads().totals.loss);
    EXPECT_EQ(stem.size(), frame_count);
    EXPECT_EQ(declaration.ranges(0).frame_count(), frame_count);
    EXPECT_TRUE(is_stem_complete());
  }
}

TEST_F(SpoolTest, UploadsFromMemoryWithoutAStorage) {
  options.storage = nullptr;
  begin_take();
  capture_frames(1200);
  release_whole_take();
  EXPECT_EQ(wait_for_uploads().totals.saved_count, 1200);
  EXPECT_EQ(stem.size(), 1200);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, ResumesAnUploadThroughKillsAndErrors) {
  begin_take();
  capture_frames(5000);
  spool->write_checkpoints();
  SeededRandom random(1);
  choose_error = [&](const pb::UploadRequest&) -> std::optional<ErrorCode> {
    constexpr std::array kCodes{ErrorCode::kUnavailable,     ErrorCode::kUnknownOutcome,
                                ErrorCode::kUnauthenticated, ErrorCode::kNotFound,
                                ErrorCode::kRateLimited,     ErrorCode::kInternal};
    if (random.draw_fraction() < 0.5) return std::nullopt;
    return kCodes[random.draw_index(kCodes.size())];
  };
  int launch_count = 0;
  for (; !storage.files.empty() && launch_count < 1000; ++launch_count) {
    launch_app();
    world.run_for(from_seconds(random.draw_fraction()));
    EXPECT_TRUE(spool->get_status().totals.loss);
  }
  EXPECT_GT(launch_count, 3);
  EXPECT_EQ(stem.size(), 5000);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, SendsSmallerRequestsOnASlowLink) {
  begin_take();
  capture_frames(600);
  choose_error = [](const pb::UploadRequest& request) {
    return request.ByteSizeLong() > 8000 ? std::optional(ErrorCode::kUnknownOutcome) : std::nullopt;
  };
  release_whole_take();
  EXPECT_EQ(wait_for_uploads().totals.saved_count, 600);
}

TEST_F(SpoolTest, DamageLosesOnlyTheRecordsThatItTouchesAndIsReported) {
  begin_take();
  capture_frames(1000);
  spool->write_checkpoints();
  std::erase_if(storage.files, [](const auto& file) {
    return file.second.empty() && !is_marker_name(file.first);
  });
  const auto intact_files = storage.files;
  const size_t record_file_count = intact_files.size() - 1;  // The last file is the empty marker.
  ASSERT_GT(record_file_count, 2);
  SeededRandom random(1);
  int loss_count = 0;
  for (int trial = 0; trial < 200; ++trial) {
    storage.files = intact_files;
    std::string& content =
        std::next(storage.files.begin(), random.draw_index(record_file_count))->second;
    // Every fourth trial hits the last record, which is a checkpoint.
    const size_t offset = trial % 4 == 0 ? content.size() - 1 : random.draw_index(content.size());
    content[offset] ^= static_cast<char>(1 << random.draw_index(8));
    stem.clear();
    declaration.Clear();
    launch_app();
    const FrameTotals totals = wait_for_uploads().totals;
    ASSERT_GE(stem.size(), 999);
    EXPECT_EQ(totals.abandoned_count, 1000 - stem.size());
    EXPECT_EQ(totals.loss.has_error(ErrorCode::kDataLoss), stem.size() < 1000);
    EXPECT_EQ(is_stem_complete(), stem.size() == 1000);
    loss_count += totals.loss ? 0 : 1;
  }
  EXPECT_GT(loss_count, 100);
}

TEST_F(SpoolTest, ATornAppendKeepsEveryWholeRecord) {
  begin_take();
  capture_frames(100);
  spool->write_checkpoints();
  const auto [name, content] = *storage.files.begin();
  const auto marker = *storage.files.rbegin();
  for (size_t size = 0; size < content.size(); size += 37) {
    storage.files = {{name, content.substr(0, size)}, marker};
    size_t whole_count = 0;
    while (content.find(make_payload(whole_count)) <
           size + 1 - std::min(size + 1, make_payload(whole_count).size()))
      ++whole_count;
    stem.clear();
    declaration.Clear();
    launch_app();
    EXPECT_TRUE(wait_for_uploads().totals.loss) << size;
    EXPECT_EQ(stem.size(), whole_count) << size;
    EXPECT_TRUE(whole_count == 0 || is_stem_complete()) << size;
  }
}

TEST_F(SpoolTest, StaysSmallWhileTheMixersSave) {
  begin_take();
  for (int second = 0; second < 600; ++second) {
    capture_frames(50, 15);
    ASSERT_LT(storage.get_byte_count(), 80'000);
  }
}

TEST_F(SpoolTest, KeepsItsLimitAndUploadsTheRestFromMemory) {
  options.max_bytes = 512 << 10;
  begin_take();
  capture_frames(15'000);
  EXPECT_LE(storage.get_byte_count(), options.max_bytes);
  EXPECT_TRUE(spool->get_status().storage_status.has_error(ErrorCode::kNoCapacity));
  const auto full_files = storage.files;
  release_whole_take();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_EQ(stem.size(), 15'000);

  // After a kill instead, the frames past the limit are reported as lost.
  storage.files = full_files;
  stem.clear();
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kDataLoss));
  EXPECT_GT(stem.size(), 2000);
}

TEST_F(SpoolTest, CountsTheFramesBeyondItsLimitAfterAKill) {
  options.max_bytes = 512 << 10;
  begin_take();
  capture_frames(15'007);
  launch_app();
  const FrameTotals totals = wait_for_uploads().totals;
  EXPECT_TRUE(totals.loss.has_error(ErrorCode::kDataLoss));
  EXPECT_LE(stem.size() + totals.abandoned_count, frame_count);
  EXPECT_GE(stem.size() + totals.abandoned_count,
            frame_count - kCheckpointInterval / kFrameDuration);
  EXPECT_FALSE(is_stem_complete());
}

TEST_F(SpoolTest, FramesSavedAfterAnUnsavedOneDoNotCountAsLost) {
  options.max_bytes = 1 << 20;
  begin_take();
  capture_frames(107);
  storage.foreign_byte_count = options.max_bytes;
  capture_frames(500, 10);
  capture_frames(200);
  spool->write_checkpoints();
  storage.foreign_byte_count = 0;
  fail_uploads(ErrorCode::kUnavailable);
  launch_app();
  world.run_for(5s);
  fail_uploads(std::nullopt);
  launch_app();
  EXPECT_EQ(wait_for_uploads().totals.abandoned_count, 210);
  EXPECT_EQ(stem.size(), frame_count - 210);
  EXPECT_FALSE(is_stem_complete());
}

TEST_F(SpoolTest, FramesThatAMixerSavesAfterTheLastCheckpointDoNotCountAsLost) {
  storage.foreign_byte_count = options.max_bytes;
  begin_take();
  capture_frames(100, 10);
  spool->write_checkpoints();
  for (uint32_t frame_index = 90; frame_index < 97; ++frame_index)
    stem[frame_index] = make_payload(frame_index);
  launch_app();
  EXPECT_EQ(wait_for_uploads().totals.abandoned_count, 3);
}

TEST_F(SpoolTest, WithoutAWritableCopyTheAppIsToldAndAKillLeavesTheEndUnknown) {
  for (const bool is_disk_hung : {false, true}) {
    SCOPED_TRACE(is_disk_hung);
    frame_count = 0;
    stem.clear();
    SpoolErrorRecorder recorder;
    begin_take();
    take->set_observer(&recorder);
    capture_frames(100);
    EXPECT_THAT(recorder.messages, testing::IsEmpty());
    storage.is_full = true;
    if (is_disk_hung) storage.disk_fault = FillingStorage::DiskFault::kHung;
    capture_frames(200);
    EXPECT_THAT(recorder.messages, testing::SizeIs(1));
    storage.is_full = false;
    storage.disk_fault = {};
    launch_app();
    EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kUnknownOutcome));
    EXPECT_EQ(stem.size(), 100);
    EXPECT_FALSE(is_stem_complete());
  }
}

TEST_F(SpoolTest, ATakeThatBeginsWithoutInodesTellsTheAppAtItsFirstFrame) {
  storage.has_free_inodes = false;
  SpoolErrorRecorder recorder;
  begin_take();
  take->set_observer(&recorder);
  capture_frames(1);
  EXPECT_THAT(recorder.messages, testing::ElementsAre(testing::HasSubstr("no free inode")));
}

TEST_F(SpoolTest, TheAppIsToldOfADiskThatHangsJustBeforeAPauseOrAStop) {
  for (const bool is_stopped : {false, true}) {
    SCOPED_TRACE(is_stopped);
    SpoolErrorRecorder recorder;
    storage.files.clear();
    begin_take();
    take->set_observer(&recorder);
    capture_frames(100);
    storage.is_full = true;
    storage.disk_fault = FillingStorage::DiskFault::kHung;
    capture_frames(10);
    if (is_stopped) take->close_take();
    world.run_for(2s);
    EXPECT_THAT(recorder.messages, testing::ElementsAre(testing::HasSubstr("does not respond")));
    storage.is_full = false;
    storage.disk_fault = {};
  }
}

TEST_F(SpoolTest, CatchesUpAfterFailedWrites) {
  begin_take();
  capture_frames(100);
  storage.is_full = true;
  capture_frames(3000);
  EXPECT_FALSE(spool->get_status().storage_status);
  storage.is_full = false;
  world.run_for(5 * kCheckpointInterval);
  EXPECT_TRUE(spool->get_status().storage_status);
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_EQ(stem.size(), 3100);
}

TEST_F(SpoolTest, AKillAfterFailedWritesIsAnErrorAndDeclaresNothing) {
  begin_take();
  capture_frames(100);
  storage.is_full = true;
  capture_frames(200);
  storage.is_full = false;
  fail_uploads(ErrorCode::kUnavailable);
  launch_app();
  world.run_for(5s);
  fail_uploads(std::nullopt);
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kUnknownOutcome));
  EXPECT_EQ(stem.size(), 100);
  EXPECT_FALSE(is_stem_complete());
}

TEST_F(SpoolTest, AKillWithAFullOrHungDiskLosesNothing) {
  for (const auto fault : {FillingStorage::DiskFault::kFull, FillingStorage::DiskFault::kHung}) {
    for (const bool precedes_take : {false, true}) {
      frame_count = 0;
      stem.clear();
      declaration.Clear();
      if (precedes_take) storage.disk_fault = fault;
      begin_take();
      capture_frames(100);
      storage.disk_fault = fault;
      capture_frames(3007);
      storage.disk_fault = {};
      // An offline relaunch moves everything to the disk, so a reboot afterwards is harmless.
      fail_uploads(ErrorCode::kUnavailable);
      launch_app();
      world.run_for(5s);
      storage.remove_volatile_files();
      fail_uploads(std::nullopt);
      launch_app();
      EXPECT_TRUE(wait_for_uploads().totals.loss);
      EXPECT_EQ(stem.size(), frame_count);
      EXPECT_TRUE(is_stem_complete());
    }
  }
}

TEST_F(SpoolTest, FailedSyncsDoNotGrowTheLog) {
  begin_take();
  capture_frames(100);
  storage.disk_fault = FillingStorage::DiskFault::kFailedSync;
  capture_frames(3000);
  EXPECT_LT(storage.get_byte_count(), 1 << 20);
  storage.disk_fault = {};
  world.run_for(5 * kCheckpointInterval);
  take->close_take();
  spool->write_checkpoints();
  storage.remove_volatile_files();
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_EQ(stem.size(), 3100);
}

TEST_F(SpoolTest, APowerLossDuringATakeIsAnErrorAndDeclaresNothing) {
  begin_take();
  capture_frames(100);
  spool->write_checkpoints();
  const auto synced_files = storage.files;
  capture_frames(15);
  storage.files = synced_files;
  storage.remove_volatile_files();
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kUnknownOutcome));
  EXPECT_EQ(stem.size(), 100);
  EXPECT_FALSE(is_stem_complete());
}

TEST_F(SpoolTest, AKillAndAnOrderlyRebootLoseNothing) {
  for (const uint32_t offline_frame_count : {0, 7, 2000}) {
    frame_count = 0;
    stem.clear();
    declaration.Clear();
    begin_take();
    capture_frames(1500, 10);
    capture_frames(offline_frame_count);
    storage.reboot_in_order();
    launch_app();
    EXPECT_TRUE(wait_for_uploads().totals.loss);
    EXPECT_EQ(stem.size(), frame_count);
    EXPECT_TRUE(is_stem_complete());
  }
}

TEST_F(SpoolTest, DeclaresUnknownTakesAfterAKillAndAnOrderlyReboot) {
  launch_app();
  spool->open_unknown_takes({kTakeId.room_id, 1}, 99, "token");
  storage.reboot_in_order();
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, ATakeWhoseLogCannotBeCreatedIsReportedAsUnknown) {
  for (const bool has_run_ended : {false, true}) {
    launch_app();
    const auto run = spool->open_unknown_takes({kTakeId.room_id, 1}, 99, "token");
    storage.has_free_inodes = false;
    take = spool->open_take(kTakeId, 99, "token");
    run->exclude_known_takes(kTakeId.number, process.get_wall_time());
    capture_frames(100);
    if (has_run_ended) {
      run->exclude_all_takes();
      spool->close_logs();
    }
    storage.has_free_inodes = true;
    launch_app();
    EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kUnknownOutcome));
    EXPECT_EQ(declaration.version(), 0);
  }
}

TEST_F(SpoolTest, AClientsLossCountsInEachRunUntilItIsAcknowledged) {
  options.stores_losses = true;
  begin_take();
  capture_frames(100);
  is_refused = [](uint32_t frame_index) { return frame_index >= 70; };
  for (int run_index = 0; run_index < 3; ++run_index) {
    launch_app();
    world.run_for(10s);
    EXPECT_EQ(spool->get_status().totals.abandoned_count, 30);
    EXPECT_EQ(spool->get_status().pending_take_count, 0);
  }
  spool->acknowledge_losses();
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
}

TEST_F(SpoolTest, AnUploadReportsTheUnknownEndThatAClientFound) {
  options.stores_losses = true;
  begin_take();
  capture_frames(100);
  storage.remove_volatile_files();
  launch_app();
  world.run_for(10s);
  options.stores_losses = false;
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kUnknownOutcome));
}

TEST_F(SpoolTest, ASavedTakeThatNeverHadALogIsNoLoss) {
  launch_app();
  const auto run = spool->open_unknown_takes({kTakeId.room_id, 1}, 99, "token");
  storage.has_free_inodes = false;
  take = spool->open_take(kTakeId, 99, "token");
  run->exclude_known_takes(kTakeId.number, process.get_wall_time());
  capture_frames(100);
  release_whole_take();
  world.run_for(5s);
  storage.has_free_inodes = true;
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, TheStorageStatusShowsAStalledDiskWithoutAVolatileCopy) {
  storage.is_full = true;
  delay_disk_results(3s);
  begin_take();
  capture_frames(100);
  EXPECT_THAT(spool->get_status().storage_status.error().message,
              testing::HasSubstr("does not respond"));
}

TEST_F(SpoolTest, AnExitRecordDeclaresNothingIfTheDiskLacksFrames) {
  for (const uint32_t lost_count :
       {1U, kExitRecordSlots - 1, kExitRecordSlots, 2 * kExitRecordSlots}) {
    frame_count = 0;
    stem.clear();
    begin_take();
    capture_frames(100);
    storage.disk_fault = FillingStorage::DiskFault::kHung;
    capture_frames(lost_count);
    storage.disk_fault = {};
    storage.reboot_in_order();
    launch_app();
    EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kUnknownOutcome));
    EXPECT_EQ(stem.size(), 100);
    EXPECT_EQ(declaration.version(), 0);
  }
}

TEST_F(SpoolTest, AnExitRecordWithoutItsLogIsNoLoss) {
  begin_take();
  storage.files.clear();
  storage.reboot_in_order();
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
}

TEST_F(SpoolTest, DeletesTheBacklogFileOfAnEarlierReleaseWithItsLog) {
  begin_take();
  capture_frames(107);
  storage.files["0000000000000066-backlog-0-0-0-0.volatile"] = "";
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_TRUE(is_stem_complete());
  EXPECT_THAT(storage.files, testing::IsEmpty());
}

TEST_F(SpoolTest, GivesUpAMissedTakeAfterTheUploadPeriodOfItsRun) {
  launch_app();
  spool->open_unknown_takes({kTakeId.room_id, 1}, 99, "token");
  process.jump_wall_clock(protocol::kUploadPeriod + 48h);
  choose_error = [](const pb::UploadRequest& request) {
    return request.has_declaration() ? std::optional(ErrorCode::kNotFound) : std::nullopt;
  };
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
}

TEST_F(SpoolTest, APowerLossAfterTheLastFrameReportsAnUnknownEndAndNoLoss) {
  begin_take();
  capture_frames(107);
  storage.remove_volatile_files();
  launch_app();
  const FrameTotals totals = wait_for_uploads().totals;
  ASSERT_TRUE(totals.loss.has_error(ErrorCode::kUnknownOutcome));
  EXPECT_THAT(totals.loss.error().message, testing::HasSubstr("end of the capture is unknown"));
  EXPECT_EQ(totals.abandoned_count, 0);
  EXPECT_EQ(stem.size(), 107);
  EXPECT_EQ(declaration.version(), 0);
}

TEST_F(SpoolTest, OnlyTheListingOfAnEndedRunCancelsItsResumption) {
  std::set<bool> flags;
  choose_error = [&](const pb::UploadRequest& request) {
    if (request.lists_undeclared_takes()) flags.insert(request.has_instance_ended());
    return std::optional<ErrorCode>();
  };
  launch_app();
  spool->open_unknown_takes({kTakeId.room_id, 1}, 99, "token");
  spool->declare_missed_takes({kTakeId.room_id, 1}, 2, 99, "token");
  world.run_for(5s);
  EXPECT_THAT(std::exchange(flags, {}), testing::ElementsAre(false));
  launch_app();
  wait_for_uploads();
  EXPECT_THAT(flags, testing::ElementsAre(true));
}

TEST_F(SpoolTest, DeclaresUnknownTakesAfterAnOrderlyExitAndAReboot) {
  launch_app();
  spool->open_unknown_takes({kTakeId.room_id, 1}, 99, "token");
  spool->close_logs();
  storage.remove_volatile_files();
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, ARebootAfterATakeOnAFullDiskIsAnError) {
  storage.disk_fault = FillingStorage::DiskFault::kFull;
  begin_take();
  capture_frames(100);
  storage.disk_fault = {};
  storage.remove_volatile_files();
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kUnknownOutcome));
}

TEST_F(SpoolTest, DamageToTheEndOfTheNewestFileIsAnError) {
  for (const bool has_marker_on_disk : {false, true}) {
    frame_count = 0;
    stem.clear();
    declaration.Clear();
    begin_take();
    capture_frames(250);
    take->close_take();
    spool->write_checkpoints();
    std::string& content = storage.files.at(format_file_name(99 + kTakeId.number, 0));
    std::fill(content.end() - (32 << 10), content.end(), 0);
    if (has_marker_on_disk) {
      storage.remove_volatile_files();
      storage.files[format_file_name(99 + kTakeId.number, kMarkerFileIndex)] = "";
    }
    launch_app();
    EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(
        has_marker_on_disk ? ErrorCode::kUnknownOutcome : ErrorCode::kDataLoss));
    EXPECT_FALSE(is_stem_complete());
  }
}

TEST_F(SpoolTest, DeclaresAKilledRunWhoseMarkerIsOnDisk) {
  begin_take();
  capture_frames(107);
  storage.remove_volatile_files();
  storage.files[format_file_name(99 + kTakeId.number, kMarkerFileIndex)] = "";
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_EQ(stem.size(), 107);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, AReadErrorLeavesTheLogUndeclaredForALaterLaunch) {
  begin_take();
  capture_frames(700);
  const auto files = storage.files;
  storage.unreadable_name = format_file_name(99 + kTakeId.number, 1);
  launch_app();
  world.run_for(10s);
  EXPECT_FALSE(spool->get_status().recovery_status);
  EXPECT_TRUE(spool->get_status().totals.loss);
  EXPECT_GT(stem.size(), 250);
  EXPECT_EQ(declaration.version(), 0);
  EXPECT_TRUE(storage.files == files);
  storage.unreadable_name.clear();
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_EQ(stem.size(), 700);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, AnUnreadableFileIsGivenUpOnlyIfACoordinatorRefusesTheTakeToo) {
  begin_take();
  capture_frames(700);
  const auto files = storage.files;
  storage.unreadable_name = format_file_name(99 + kTakeId.number, 1);
  process.jump_wall_clock(protocol::kUploadPeriod + 48h);
  for (const auto code : {std::optional<ErrorCode>(), {ErrorCode::kUnavailable}}) {
    fail_uploads(code);
    launch_app();
    world.run_for(10s);
    EXPECT_FALSE(spool->get_status().recovery_status);
    ASSERT_TRUE(storage.files == files);
  }
  fail_uploads(ErrorCode::kNotFound);
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kDataLoss));
}

TEST_F(SpoolTest, EachLostFrameIsCountedByOneLaunch) {
  begin_take();
  capture_frames(1000);
  storage.files.begin()->second.replace(30'000, 4000, 4000, '\0');
  uint64_t abandoned_count = 0;
  for (int launch_count = 0; !storage.files.empty(); ++launch_count) {
    ASSERT_LT(launch_count, 100);
    fail_uploads(launch_count % 3 == 2 ? std::nullopt : std::optional(ErrorCode::kUnavailable));
    launch_app();
    world.run_for(400ms);
    spool->write_checkpoints();
    abandoned_count += spool->get_status().totals.abandoned_count;
  }
  EXPECT_GT(abandoned_count, 0);
  EXPECT_EQ(abandoned_count, 1000 - stem.size());
}

TEST_F(SpoolTest, RecoversFramesThatTheDeclarationDoesNotListAndReportsAMissingOne) {
  begin_take();
  for (; frame_count < 10'000; ++frame_count) capture_frames(1);
  for (auto& [name, content] : storage.files) {
    if (const size_t offset = content.find(make_payload(9000)); offset != std::string::npos)
      content[offset] = 0;
  }
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kUnknownOutcome));
  EXPECT_EQ(stem.size(), 4999);
  EXPECT_EQ(declaration.last_unlisted_frame().first_frame_index(), 9998);
}

TEST_F(SpoolTest, TheFirstRequestOfALaunchFitsASlowLink) {
  begin_take();
  capture_frames(600);
  std::vector<size_t> request_sizes;
  choose_error = [&](const pb::UploadRequest& request) {
    request_sizes.push_back(request.ByteSizeLong());
    return std::nullopt;
  };
  launch_app();
  EXPECT_EQ(wait_for_uploads().totals.saved_count, 600);
  EXPECT_LT(request_sizes.at(0), 2000);
  EXPECT_LT(request_sizes.size(), 10);
}

TEST_F(SpoolTest, APacedUploadOfALongBacklogStaysWithinTheStoresChunkQuota) {
  options.storage = nullptr;
  begin_take();
  capture_frames(200'000);
  size_t request_count = 0;
  choose_error = [&](const pb::UploadRequest&) {
    ++request_count;
    return std::nullopt;
  };
  release_whole_take();
  for (int step = 0; step < 100'000 && !take->is_finished(); ++step) {
    spool->pace_uploads(1e6);
    world.run_for(100ms);
  }
  EXPECT_EQ(stem.size(), 200'000);
  EXPECT_LT(request_count, 11'000);
}

TEST_F(SpoolTest, TheFirstUnpacedRequestOfALongBacklogIsSmall) {
  options.storage = nullptr;
  begin_take();
  capture_frames(200'000);
  release_whole_take();
  ASSERT_TRUE(world.run_until([&] { return !stem.empty(); }, 1s));
  EXPECT_EQ(stem.size(), 10);
}

TEST_F(SpoolTest, ManyRefusedRequestsLeaveAValidDeclaration) {
  begin_take();
  capture_frames(2000);
  is_refused = [](uint32_t frame_index) { return frame_index >= 100; };
  release_whole_take();
  for (int step = 0; step < 1000; ++step) {
    spool->pace_uploads(1e6);
    world.run_for(50ms);
  }
  EXPECT_EQ(wait_for_uploads().totals.abandoned_count, 1900);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, RefusedFramesAreAnErrorAndLeaveTheDeclaration) {
  begin_take();
  capture_frames(700);
  is_refused = [](uint32_t frame_index) { return frame_index >= 480 && frame_index < 530; };
  release_whole_take();
  const FrameTotals totals = wait_for_uploads().totals;
  EXPECT_EQ(totals.saved_count, 650);
  EXPECT_THAT(totals.loss.error().message, testing::HasSubstr("50 frames"));
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, MutedFramesAreNoLossAfterAKill) {
  begin_take();
  capture_frames(107);
  take->mark_muted_frames(15);
  capture_frames(5);
  take->mark_muted_frames(2);
  is_refused = [](uint32_t frame_index) { return frame_index >= 92; };
  launch_app();
  EXPECT_EQ(wait_for_uploads().totals.abandoned_count, 3);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, MutedFramesOfADeletedTakeAreNoLoss) {
  fail_uploads(ErrorCode::kPermissionDenied);
  begin_take();
  capture_frames(107);
  take->mark_muted_frames(15);
  release_whole_take();
  EXPECT_EQ(wait_for_uploads().totals.abandoned_count, 92);
}

TEST_F(SpoolTest, AKillRightAfterAnUnplayedOrUnverifiedFrameStillDeclaresIt) {
  for (const bool is_unplayed : {false, true}) {
    frame_count = 0;
    declaration.Clear();
    begin_take();
    capture_frames(107);
    is_unplayed ? take->add_unplayed_frame() : take->require_timing_verification();
    launch_app();
    wait_for_uploads();
    EXPECT_EQ(declaration.unplayed_frame_count(), is_unplayed ? 1 : 0);
    EXPECT_EQ(declaration.needs_timing_verification(), !is_unplayed);
  }
}

TEST_F(SpoolTest, TheCheckpointOfAMuteIsNotDeferredOnASlowDisk) {
  delay_disk_results(5s);
  begin_take();
  for (; frame_count < 1000; ++frame_count) capture_frames(1);
  take->mark_muted_frames(1);
  is_refused = [](uint32_t frame_index) { return frame_index == 998; };
  storage.wait_for_disk = nullptr;
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_EQ(stem.size(), 499);
}

TEST_F(SpoolTest, KeepsTheFramesOfAValidRequestThatIsRejectedAsInvalid) {
  begin_take();
  capture_frames(700);
  fail_uploads(ErrorCode::kInvalidArgument);
  release_whole_take();
  world.run_for(60s);
  EXPECT_EQ(spool->get_status().unsaved_count, 700);
  fail_uploads(std::nullopt);
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, ADeletedTakeIsAnError) {
  begin_take();
  capture_frames(700);
  fail_uploads(ErrorCode::kPermissionDenied);
  release_whole_take();
  const FrameTotals totals = wait_for_uploads().totals;
  EXPECT_EQ(totals.abandoned_count, 700);
  EXPECT_THAT(totals.loss.error().message, testing::HasSubstr("refused by the test"));
}

TEST_F(SpoolTest, TakesThatKeepFailingStarveNoOther) {
  begin_take();
  capture_frames(100);
  for (uint32_t number = 100; number < 180; ++number) spool->open_take({7, number}, 99, "token");
  choose_error = [](const pb::UploadRequest& request) {
    return request.take_number() >= 100 ? std::optional(ErrorCode::kNotFound) : std::nullopt;
  };
  launch_app();
  world.run_for(15s);
  EXPECT_EQ(stem.size(), 100);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, GivesUpOnlyOnAnAnswerAfterTheUploadPeriod) {
  begin_take();
  capture_frames(100);
  spool->write_checkpoints();
  const auto count_unsaved_after = [&](Duration clock_jump, ErrorCode code) {
    process.jump_wall_clock(clock_jump);
    fail_uploads(code);
    launch_app();
    world.run_for(20s);
    return spool->get_status().unsaved_count;
  };
  EXPECT_EQ(count_unsaved_after(protocol::kUploadPeriod, ErrorCode::kUnauthenticated), 100);
  EXPECT_EQ(count_unsaved_after(0h, ErrorCode::kNotFound), 100);
  EXPECT_EQ(count_unsaved_after(48h, ErrorCode::kUnavailable), 100);
  EXPECT_EQ(count_unsaved_after(0h, ErrorCode::kUnauthenticated), 100);
  EXPECT_EQ(count_unsaved_after(0h, ErrorCode::kNotFound), 0);
  EXPECT_TRUE(wait_for_uploads().totals.loss.has_error(ErrorCode::kDataLoss));
}

TEST_F(SpoolTest, AnExpiredDeclarationWhoseTokenIsRejectedWaitsForTheNextLaunch) {
  begin_take();
  process.jump_wall_clock(protocol::kUploadPeriod + 48h);
  int request_count = 0;
  choose_error = [&](const pb::UploadRequest&) {
    ++request_count;
    return ErrorCode::kUnauthenticated;
  };
  launch_app();
  world.run_for(60s);
  EXPECT_EQ(request_count, 2);
  EXPECT_EQ(spool->get_status().pending_take_count, 0);
  EXPECT_TRUE(spool->get_status().totals.loss);
  fail_uploads(std::nullopt);
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_TRUE(is_stem_complete());
}

TEST_F(SpoolTest, ARejectedDeclarationStaysPendingUnlessItHasExpiredByBothClocks) {
  constexpr Duration kClockJump = protocol::kUploadPeriod + 48h;
  begin_take();
  fail_uploads(ErrorCode::kUnauthenticated);
  const auto is_pending_with = [&](std::optional<Duration> clock_error) {
    device_clock_error = clock_error;
    launch_app();
    world.run_for(60s);
    return spool->get_status().pending_take_count > 0;
  };
  EXPECT_TRUE(is_pending_with(0s));
  EXPECT_TRUE(is_pending_with(-kClockJump));
  process.jump_wall_clock(kClockJump);
  EXPECT_TRUE(is_pending_with(kClockJump));
  EXPECT_TRUE(is_pending_with(std::nullopt));
  EXPECT_FALSE(is_pending_with(0s));
  EXPECT_EQ(declaration.version(), 0);
}

TEST_F(SpoolTest, ManyExpiredLogsWithRejectedTokensDoNotDelayLaterLaunches) {
  launch_app();
  for (uint32_t number = 1; number <= 40; ++number) spool->open_take({7, number}, 99, "token");
  process.jump_wall_clock(protocol::kUploadPeriod + 48h);
  fail_uploads(ErrorCode::kUnauthenticated);
  for (int launch_count = 0; launch_count < 25; ++launch_count) {
    launch_app();
    world.run_for(300ms);
    spool->write_checkpoints();
  }
  EXPECT_EQ(spool->get_status().pending_take_count, 0);
}

TEST_F(SpoolTest, CheckpointsOfTakesPastTheLimitStayWithinIt) {
  options.max_bytes = 1 << 20;
  storage.foreign_byte_count = options.max_bytes - (128 << 10);
  launch_app();
  uint32_t take_number = 0;
  const auto measure_disk_bytes_after = [&](uint32_t take_count) {
    while (take_number < take_count) {
      take = spool->open_take({kTakeId.room_id, ++take_number}, 99, std::string(200, 't'));
      capture_frames(100);
      take->close_take();
    }
    size_t max_byte_count = 0;
    for (int index = 0; index < 200; ++index) {
      world.run_for(kCheckpointInterval);
      size_t byte_count = storage.foreign_byte_count;
      for (const auto& [name, content] : storage.files)
        byte_count += is_volatile(name) ? 0 : content.size();
      max_byte_count = std::max(max_byte_count, byte_count);
    }
    return max_byte_count;
  };
  EXPECT_LE(measure_disk_bytes_after(60), options.max_bytes);
  // Every log needs its checkpoints, to report its loss after a kill.
  const size_t byte_count = measure_disk_bytes_after(250);
  EXPECT_KNOWN_ISSUE("MISS-76", EXPECT_LE(byte_count, options.max_bytes));
}

TEST_F(SpoolTest, TheCheckpointsOfATakeWithManyGapsLeaveTheSpaceToItsFrames) {
  using enum FillingStorage::DiskFault;
  constexpr size_t kGapCount = 1000;
  options.max_bytes = 1500 << 10;
  for (const auto fault : {kNone, kFull, kFailedSync}) {
    frame_count = 0;
    stem.clear();
    declaration.Clear();
    begin_take();
    for (size_t index = 0; index < kGapCount; ++index, ++frame_count) {
      storage.disk_fault = index % 200 >= 100 && index % 200 < 130 ? fault : kNone;
      capture_frames(5);
    }
    storage.reboot_in_order();
    fail_uploads(ErrorCode::kUnavailable);
    const size_t file_count = storage.files.size();
    for (int launch_count = 0; launch_count < 10; ++launch_count) launch_app();
    EXPECT_LE(storage.files.size(), file_count + 5);
    fail_uploads(std::nullopt);
    EXPECT_TRUE(wait_for_uploads().totals.loss);
    EXPECT_EQ(stem.size(), 5 * kGapCount);
    EXPECT_TRUE(is_stem_complete());
  }
}

TEST_F(SpoolTest, CheckpointsGetNoFilesOfTheirOwnWhileASyncIsPending) {
  begin_take();
  for (int index = 0; index < 1000; ++index, ++frame_count) capture_frames(1);
  const size_t file_count = storage.files.size();
  const size_t byte_count = storage.get_byte_count();
  storage.disk_fault = FillingStorage::DiskFault::kHungSync;
  capture_frames(1000);
  EXPECT_LE(storage.files.size(), file_count + 70);
  // Both copies of a frame take under 400 bytes.
  EXPECT_LE(storage.get_byte_count(), byte_count + 450'000);
}

TEST_F(SpoolTest, CheckpointsOnASlowDiskLeaveTheSpaceToTheFrames) {
  options.max_bytes = 1500 << 10;
  for (const std::string_view ending : {"kill", "reboot", "power loss", "close"}) {
    SCOPED_TRACE(ending);
    frame_count = 0;
    stem.clear();
    declaration.Clear();
    delay_disk_results(1s);
    begin_take();
    for (int index = 0; index < 1000; ++index, ++frame_count) capture_frames(5);
    if (ending == "close") spool->close_logs();
    if (ending == "reboot") storage.reboot_in_order();
    if (ending != "kill") storage.remove_volatile_files();
    storage.wait_for_disk = nullptr;
    launch_app();
    const FrameTotals totals = wait_for_uploads().totals;
    EXPECT_EQ(totals.abandoned_count, 0);
    EXPECT_EQ(stem.size(), 5000);
    EXPECT_EQ(totals.loss.has_error(ErrorCode::kUnknownOutcome), ending == "power loss");
    EXPECT_EQ(is_stem_complete(), ending != "power loss");
  }
}

TEST_F(SpoolTest, ADeferredCheckpointIsWrittenOnceTheDiskIsIdle) {
  delay_disk_results(1s);
  begin_take();
  for (int index = 0; index < 1000; ++index, ++frame_count) capture_frames(1);
  take->set_upload_token("new token");
  world.run_for(2s);
  storage.remove_volatile_files();
  const auto logs = parse_logs(storage.take_recovered_files());
  EXPECT_EQ(logs.begin()->second.checkpoint->upload_token(), "new token");
}

TEST_F(SpoolTest, TheLimitIncludesTheFilesOfOtherApps) {
  options.max_bytes = 1 << 20;
  storage.foreign_byte_count = 700 << 10;
  begin_take();
  capture_frames(4000);
  EXPECT_LE(storage.get_byte_count() + storage.foreign_byte_count, options.max_bytes);
  storage.foreign_byte_count = 0;
  world.run_for(5s);
  launch_app();
  EXPECT_TRUE(wait_for_uploads().totals.loss);
  EXPECT_EQ(stem.size(), 4000);
}

TEST_F(SpoolTest, ARecoveryPastItsDeadlineChangesNothing) {
  begin_take();
  capture_frames(100);
  const auto files = storage.files;
  options.recovery_deadline = process.now() - 1ms;
  launch_app();
  world.run_for(10s);
  EXPECT_TRUE(spool->get_status().recovery_status.has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(storage.files == files);
  EXPECT_EQ(declaration.version(), 0);
}

TEST(SpoolFormatTest, Version1IsUnchanged) {
  std::string bytes;
  append_frame_record(0x2a, {3, 5}, as_byte_span("abc"), bytes);
  using namespace std::string_literals;
  EXPECT_EQ(bytes, "CKS1\xf2\x22\x02\x27\x01\x0b\0\0\0\x03\0\0\0\x05\0\0\0"s + "abc");
  EXPECT_EQ(parse_logs({{"000000000000002a-00000001", bytes}}).at(0x2a).payloads.at({3, 5}), "abc");
  EXPECT_THAT(parse_logs({{"000000000000002b-00000001", bytes}}).at(0x2b).payloads,
              testing::IsEmpty());
}

}  // namespace
}  // namespace cuckoo::spool
