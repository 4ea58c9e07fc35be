#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>

#include "coordinator/coordinator.h"
#include "platform/event_loop.h"

namespace cuckoo::node {

/// A coordinator's low-priority threads, which render downloads without delaying `loop`
/// (journal/downloads.md). Must live as long as `loop` runs.
class RenderThreads {
 public:
  /// The heap is returned to the system after one to two `idle_interval`s without a task.
  RenderThreads(platform::EventLoop& loop, size_t worker_count, Duration idle_interval = 5s);

  coordinator::RenderWorkers get_workers();

 private:
  void post_to_worker(bool is_urgent, std::function<void()> task);
  void post_to_loop(std::function<void()> callback);
  Detached trim_heap_when_idle(Duration idle_interval);
  void trim_worker_arenas();

  platform::EventLoop& loop_;
  const size_t worker_count_;
  std::atomic<size_t> pending_task_count_ = 0;
  bool has_recent_task_ = false;
  // The relays have normal priority, so the event loop shares no queue's lock with a worker, which
  // can stay preempted for tens of milliseconds.
  boost::asio::thread_pool callback_relay_{1};
  boost::asio::thread_pool workers_{worker_count_};
  boost::asio::thread_pool urgent_workers_{worker_count_};
  boost::asio::thread_pool task_relay_{1};
};

}  // namespace cuckoo::node
