#pragma once

#include <atomic>

#include "coordinator/coordinator.h"
#include "coordinator/downloads/take_reader.h"
#include "coordinator/semaphore.h"

namespace cuckoo::coordinator {

/// Connects the event loop to the blocking renderer on the worker threads. Each thread waits for
/// one store read at a time, so downloads cannot load the stores beyond the workers' pace.
class RenderQueue {
 public:
  RenderQueue(Scheduler& scheduler, TakeReader& reader, RenderWorkers workers);
  /// Fails the reads that workers are waiting for.
  ~RenderQueue();

  /// Returns a take that only tasks of run_task() may render.
  exporting::Take make_take(const pb::TakeDescription& description);

  /// Fails if no download should start now. Tasks of running downloads are always queued.
  [[nodiscard]] Status check_capacity() const;

  /// Runs `task` on a worker.
  template <typename T>
  Future<T> run_task(std::function<T()> task) {
    const auto result = std::make_shared<std::optional<T>>();
    Future<> completion = submit_task([result, task = std::move(task)] { *result = task(); });
    co_await completion;
    co_return std::move(**result);
  }

 private:
  Future<> submit_task(std::function<void()> task);

  TakeReader& reader_;
  RenderWorkers workers_;
  Semaphore free_workers_;
  std::shared_ptr<std::atomic<bool>> is_closed_ = std::make_shared<std::atomic<bool>>();
  /// Promises are single-threaded, so workers get only their ids.
  std::map<uint64_t, Promise<>> running_tasks_;
  uint64_t next_task_id_ = 0;
};

}  // namespace cuckoo::coordinator
