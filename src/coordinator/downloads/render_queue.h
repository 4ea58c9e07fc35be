#pragma once

#include <atomic>

#include "base/semaphore.h"
#include "coordinator/coordinator.h"
#include "coordinator/downloads/frame_reader.h"
#include "coordinator/downloads/shared_renderings.h"

namespace cuckoo::coordinator {

/// Connects the event loop to the blocking renderer on the worker threads. Each thread waits for
/// one store read at a time, so downloads cannot load the stores beyond the workers' pace.
class RenderQueue {
 public:
  /// Rendering of a lower rank goes first, and one worker is reserved for this rank. Give it to
  /// what the first bytes of a response wait for.
  static constexpr int kUrgentRank = 0;
  /// For what no response waits for.
  static constexpr int kBackgroundRank = std::numeric_limits<int>::max();

  RenderQueue(Scheduler& scheduler, FrameReader& reader, RenderWorkers workers);
  /// Fails the renderings that are running.
  ~RenderQueue();

  /// Returns a take that only this queue's tasks may render. Rendering fails once `is_abandoned`
  /// returns true, unless that is null.
  exporting::Take make_take(const api::Take& take, exporting::PassSelection passes,
                            AbandonmentCheck is_abandoned);

  /// Returns a function that a task can call to run `read` on the event loop and wait for it.
  using Read = std::function<Future<Result<std::string>>()>;
  [[nodiscard]] std::function<Result<std::string>(const Read&)> make_blocking_reader() const;

  /// Fails if no rendering should start now. Tasks of running downloads are always queued.
  [[nodiscard]] Status check_capacity() const;
  [[nodiscard]] Scheduler& get_scheduler() const { return scheduler_; }

  /// Runs a short task on a worker, without waiting for a rendering: those leave one worker free.
  template <typename T>
  Future<T> run_file_task(std::function<T()> task) {
    return run_permitted_task(kUrgentRank, std::move(task));
  }

  template <typename T>
  Future<T> run_permitted_task(int rank, std::function<T()> task) {
    const auto result = std::make_shared<std::optional<T>>();
    Future<> completion = submit_task(rank, [result, task = std::move(task)] { *result = task(); });
    co_await completion;
    co_return std::move(**result);
  }

  /// Its holder may render about one chunk through run_permitted_task().
  Future<> acquire_render_permit(int rank);
  void release_render_permit(int rank);

  template <typename T>
  Future<T> run_render_task(int rank, std::function<T()> task) {
    co_await acquire_render_permit(rank);
    Future<T> pending_result = run_permitted_task(rank, std::move(task));
    T result = co_await pending_result;
    release_render_permit(rank);
    co_return std::move(result);
  }

  /// Runs a task that reads a whole take. Such tasks leave a worker to the chunks of running
  /// downloads, and those of one take use at most half of the workers.
  template <typename T>
  Future<T> run_long_task(TakeId take_id, std::function<T()> task) {
    const std::shared_ptr<Semaphore> take_permits = get_take_permits(take_id);
    co_await take_permits->acquire_permit();
    co_await long_task_permits_.acquire_permit();
    Future<T> pending_result = run_render_task(kUrgentRank + 1, std::move(task));
    T result = co_await pending_result;
    long_task_permits_.release_permit();
    take_permits->release_permit();
    co_return std::move(result);
  }

 private:
  std::shared_ptr<Semaphore> get_take_permits(TakeId take_id);
  Future<> submit_task(int rank, std::function<void()> task);

  Scheduler& scheduler_;
  FrameReader& reader_;
  RenderWorkers workers_;
  /// Each has one permit fewer than the previous one, and its holders take that one's too.
  Semaphore free_workers_;
  Semaphore render_permits_;
  Semaphore non_urgent_permits_;
  Semaphore long_task_permits_;
  std::map<TakeId, std::weak_ptr<Semaphore>> take_permits_;
  std::shared_ptr<std::atomic<bool>> is_closed_ = std::make_shared<std::atomic<bool>>();
  /// Promises are single-threaded, so workers get only their ids.
  std::map<uint64_t, Promise<>> running_tasks_;
  uint64_t next_task_id_ = 0;
};

}  // namespace cuckoo::coordinator
