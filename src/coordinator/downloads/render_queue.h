#pragma once

#include <atomic>

#include "base/semaphore.h"
#include "coordinator/coordinator.h"
#include "coordinator/downloads/render_cache.h"
#include "coordinator/downloads/take_reader.h"

namespace cuckoo::coordinator {

/// Connects the event loop to the blocking renderer on the worker threads. Each thread waits for
/// one store read at a time, so downloads cannot load the stores beyond the workers' pace.
class RenderQueue {
 public:
  RenderQueue(Scheduler& scheduler, TakeReader& reader, RenderWorkers workers);
  /// Fails the renderings that are running.
  ~RenderQueue();

  /// Returns a take that only tasks of run_task() may render. Rendering fails once `is_abandoned`
  /// returns true.
  exporting::Take make_take(const api::Take& take, exporting::PassSelection passes,
                            AbandonmentCheck is_abandoned);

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

  /// Runs a task that reads a whole take. Such tasks leave one worker to the others, and those of
  /// one take use at most half of the workers.
  template <typename T>
  Future<T> run_long_task(TakeId take_id, std::function<T()> task) {
    const std::shared_ptr<Semaphore> take_permits = get_take_permits(take_id);
    co_await take_permits->acquire_permit();
    co_await long_task_permits_.acquire_permit();
    Future<T> pending_result = run_task(std::move(task));
    T result = co_await pending_result;
    long_task_permits_.release_permit();
    take_permits->release_permit();
    co_return std::move(result);
  }

 private:
  std::shared_ptr<Semaphore> get_take_permits(TakeId take_id);
  Future<> submit_task(std::function<void()> task);

  Scheduler& scheduler_;
  TakeReader& reader_;
  RenderWorkers workers_;
  Semaphore free_workers_;
  Semaphore long_task_permits_;
  std::map<TakeId, std::weak_ptr<Semaphore>> take_permits_;
  std::shared_ptr<std::atomic<bool>> is_closed_ = std::make_shared<std::atomic<bool>>();
  /// Promises are single-threaded, so workers get only their ids.
  std::map<uint64_t, Promise<>> running_tasks_;
  uint64_t next_task_id_ = 0;
};

}  // namespace cuckoo::coordinator
