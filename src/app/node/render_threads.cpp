#include "app/node/render_threads.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <latch>

#include "platform/parallel.h"

namespace cuckoo::node {
namespace {
/// While tasks run, buffers stay in the heap. A worker preempted in mmap() or munmap() would block
/// the event loop's own memory calls.
constexpr int kMmapThresholdBytes = 32 << 20;
constexpr int kBusyTrimThresholdBytes = 128 << 20;
constexpr int kIdleTrimThresholdBytes = 128 << 10;
constexpr int kUrgentNiceValue = 10;

/// Unlike a nice value, SCHED_IDLE lets any other thread preempt the worker at once. SCHED_BATCH
/// preempts only such threads.
void lower_own_priority(bool is_urgent) {
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), is_urgent ? SCHED_BATCH : SCHED_IDLE, &parameters);
  if (is_urgent) setpriority(PRIO_PROCESS, gettid(), kUrgentNiceValue);
}
}  // namespace

RenderThreads::RenderThreads(platform::EventLoop& loop, size_t worker_count, Duration idle_interval)
    : loop_(loop), worker_count_(worker_count) {
  mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
  mallopt(M_TRIM_THRESHOLD, kBusyTrimThresholdBytes);
  trim_heap_when_idle(idle_interval);
}

coordinator::RenderWorkers RenderThreads::get_workers() {
  return {worker_count_, std::bind_front(&RenderThreads::post_to_worker, this, false),
          std::bind_front(&RenderThreads::post_to_worker, this, true),
          std::bind_front(&RenderThreads::post_to_loop, this)};
}

void RenderThreads::post_to_worker(bool is_urgent, std::function<void()> task) {
  has_recent_task_ = true;
  ++pending_task_count_;
  boost::asio::post(task_relay_, [this, is_urgent, task = std::move(task)]() mutable {
    boost::asio::post(is_urgent ? urgent_workers_ : workers_,
                      [this, is_urgent, task = std::move(task)] {
                        lower_own_priority(is_urgent);
                        task();
                        --pending_task_count_;
                      });
  });
}

void RenderThreads::post_to_loop(std::function<void()> callback) {
  boost::asio::post(callback_relay_, std::bind_front(&platform::EventLoop::post_callback, &loop_,
                                                     std::move(callback)));
}

Detached RenderThreads::trim_heap_when_idle(Duration idle_interval) {
  // By then RenderCache has freed its renderings too.
  constexpr int64_t kSecondTrimIntervalCount = 18;
  for (int64_t idle_count = kSecondTrimIntervalCount;;) {
    co_await loop_.sleep_for(idle_interval);
    const bool is_busy = std::exchange(has_recent_task_, false) || pending_task_count_ != 0;
    idle_count = is_busy ? 0 : idle_count + 1;
    if (idle_count == 1 || idle_count == kSecondTrimIntervalCount)
      boost::asio::post(task_relay_, [this] { trim_worker_arenas(); });
  }
}

// malloc_trim() leaves the top of a thread's arena, which only a large free() in that arena trims.
void RenderThreads::trim_worker_arenas() {
  mallopt(M_TRIM_THRESHOLD, kIdleTrimThresholdBytes);
  // Threads that are alive together have different arenas.
  const auto latch = std::make_shared<std::latch>(4 * worker_count_ + 1);
  const auto trim_own_arena = [latch] {
    void* volatile block = operator new(kIdleTrimThresholdBytes);
    operator delete(block);
    latch->arrive_and_wait();
  };
  for (size_t index = 0; index < 2 * worker_count_; ++index) {
    boost::asio::post(index % 2 == 0 ? workers_ : urgent_workers_, [trim_own_arena, latch] {
      // Reuses the arena of a thread that a task started.
      const std::jthread thread = platform::try_start_thread(trim_own_arena);
      if (!thread.joinable()) latch->count_down();
      trim_own_arena();
    });
  }
  trim_own_arena();
  mallopt(M_TRIM_THRESHOLD, kBusyTrimThresholdBytes);
  malloc_trim(0);
}

}  // namespace cuckoo::node
