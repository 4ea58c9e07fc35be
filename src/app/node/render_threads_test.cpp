#include "app/node/render_threads.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <thread>

#include "platform/parallel.h"
#include "platform/test_thread_refusal.h"

namespace cuckoo::node {
namespace {

TEST(RenderThreads, ReturnsTheHeapOfTasksAndTheirThreadsOnceIdle) {
  constexpr size_t kBufferBytes = 16 << 20;
  platform::EventLoop loop;
  RenderThreads threads(loop, 2, 20ms);
  const coordinator::RenderWorkers workers = threads.get_workers();
  const size_t initial_bytes = mallinfo2().arena;
  if (initial_bytes == 0) GTEST_SKIP() << "a sanitizer has replaced glibc's allocator";

  std::atomic<size_t> busy_bytes = 0;
  workers.post_to_worker([&] {
    const auto use_buffer = [] {
      void* volatile buffer = operator new(kBufferBytes);
      operator delete(buffer);
    };
    use_buffer();
    std::jthread(use_buffer).join();
    busy_bytes = mallinfo2().arena;
  });
  const auto is_trimmed = [&] {
    return busy_bytes != 0 && mallinfo2().arena < initial_bytes + kBufferBytes / 4;
  };
  for (const Time deadline = loop.now() + 10s; !is_trimmed() && loop.now() < deadline;)
    loop.run_until_ready(loop.sleep_for(10ms));
  EXPECT_GT(busy_bytes, 2 * kBufferBytes);
  EXPECT_TRUE(is_trimmed()) << mallinfo2().arena << " bytes remain";
}

TEST(RenderThreads, RunsTasksAndTrimsWhileThreadsAreRefused) {
  platform::EventLoop loop;
  std::atomic<size_t> item_count = 0;
  RenderThreads threads(loop, 2, 5ms);
  const ThreadRefusal refusal;
  ASSERT_THROW(std::jthread([] {}), std::system_error);
  for (const size_t expected_count : {8, 16}) {
    threads.get_workers().post_to_worker(
        [&] { platform::run_in_parallel(8, 4, [&](size_t, size_t) { ++item_count; }); });
    for (const Time deadline = loop.now() + 60s;
         item_count < expected_count && loop.now() < deadline;)
      loop.run_until_ready(loop.sleep_for(10ms));
    ASSERT_EQ(item_count, expected_count);
    for (int interval = 0; interval < 30; ++interval) loop.run_until_ready(loop.sleep_for(5ms));
  }
}

}  // namespace
}  // namespace cuckoo::node
