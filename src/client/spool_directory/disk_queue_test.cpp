#include "client/spool_directory/disk_queue.h"

#include <gtest/gtest.h>

#include <future>

#include "platform/test_thread_refusal.h"

namespace cuckoo::spool {
namespace {

TEST(ThreadedDiskQueueTest, OneSyncServesAllWritesThatWaitedForASlowOne) {
  platform::EventLoop loop;
  std::promise<void> all_written;
  int sync_count = 0;
  DiskQueue queue(
      loop, [&, future = all_written.get_future().share()](const std::filesystem::path& path) {
        future.wait();
        sync_count += path == "directory/file" ? 1 : 0;
        return Status();
      });
  for (int index = 0; index < 100; ++index)
    queue.queue_write([] { return Status(); }, "directory/file");
  const auto write_last = [&] {
    all_written.set_value();
    return Status();
  };
  EXPECT_TRUE(loop.run_until_ready(queue.queue_write(write_last, "")));
  EXPECT_GE(sync_count, 1);
  EXPECT_LE(sync_count, 2);
}

TEST(ThreadedDiskQueueTest, DestructionDoesNotWaitForAHungDisk) {
  std::promise<void> disk_recovery;
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> completed = completion->get_future();
  {
    platform::EventLoop loop;
    DiskQueue queue(loop,
                    [future = disk_recovery.get_future().share()](const std::filesystem::path&) {
                      future.wait_for(20 * DiskQueue::kDrainTimeout);
                      return Status();
                    });
    queue.queue_write([] { return Status(); }, "directory/file");
    queue.queue_task([completion] { completion->set_value(); });
  }
  EXPECT_EQ(completed.wait_for(0s), std::future_status::timeout);
  disk_recovery.set_value();
  completed.wait();
}

TEST(DiskQueueTest, DestructionDrainsWhileThreadsAreRefused) {
  platform::EventLoop loop;
  bool is_task_done = false;
  std::optional<DiskQueue> queue(loop);
  const ThreadRefusal refusal;
  queue->queue_task([&] { is_task_done = true; });
  queue.reset();
  EXPECT_TRUE(is_task_done);
}

}  // namespace
}  // namespace cuckoo::spool
