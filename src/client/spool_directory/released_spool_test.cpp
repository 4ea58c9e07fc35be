#include <gtest/gtest.h>

#include "client/spool/spool.h"
#include "client/spool_directory/spool_directory.h"
#include "platform/files.h"

namespace cuckoo::spool {
namespace {

class AcceptingChannel final : public UploadChannel {
 public:
  Future<Result<pb::UploadResponse>> send_upload(std::string /*token*/,
                                                 pb::UploadRequest request) override {
    for (const pb::UploadRequest::Run& run : request.runs()) frame_count += run.payloads_size();
    for (const pb::FrameRange& range : request.declaration().ranges())
      declared_count += range.frame_count();
    co_return pb::UploadResponse();
  }

  size_t frame_count = 0;
  size_t declared_count = 0;
};

// libcuckoo 0.2.0 wrote it, and was destroyed offline with 107 of 134 frames unsaved.
TEST(ThreadedReleasedSpoolTest, ASpoolOfRelease020IsUploadedWhole) {
  const auto directory = platform::create_temporary_directory();
  ASSERT_TRUE(directory);
  // The subdirectory's name selects its volatile files in /dev/shm, so each run needs its own.
  const std::string subdirectory_name = "spool-v1-" + (*directory)->filename().string();
  std::filesystem::copy("tests/client/fixtures/spools-0.2.0/native/spool-v1-hQbUJm",
                        **directory / subdirectory_name);
  platform::EventLoop loop;
  SeededRandom random(1);
  AcceptingChannel channel;
  const auto storage = open_spool_directory(loop, **directory);
  ASSERT_TRUE(storage);
  const auto spool = create_spool(loop, random, channel, {.storage = storage->get()});
  while (spool->get_status().pending_take_count > 0) loop.run_until_ready(loop.sleep_for(10ms));
  EXPECT_TRUE(spool->get_status().totals.loss);
  EXPECT_EQ(channel.frame_count, 107);
  EXPECT_EQ(channel.declared_count, 134);
}

}  // namespace
}  // namespace cuckoo::spool
