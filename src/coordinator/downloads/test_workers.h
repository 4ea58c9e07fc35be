#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <thread>

#include "coordinator/coordinator.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::coordinator {

/// Real render threads for simulated coordinators, which must be destroyed first.
class TestWorkers {
 public:
  RenderWorkers make_workers(size_t thread_count) {
    const auto start_thread = [this](std::function<void()> task) {
      ++running_count_;
      threads_.emplace_back([this, task = std::move(task)] {
        while (is_paused) std::this_thread::sleep_for(1ms);
        task();
        --running_count_;
      });
    };
    return {.thread_count = thread_count,
            .post_to_worker = start_thread,
            .post_to_urgent_worker = start_thread,
            .post_to_loop = [this](std::function<void()> callback) {
              const std::scoped_lock lock(mutex_);
              callbacks_.push_back(std::move(callback));
            }};
  }

  /// Runs the workers' callbacks and 1 ms of the simulation. While a task runs, virtual time is no
  /// faster than real time.
  void run_step(store::StoreCluster& cluster) {
    if (running_count_ == 0) threads_.clear();
    if (running_count_ > 0 && !is_paused) std::this_thread::sleep_for(1ms);
    std::unique_lock lock(mutex_);
    const auto callbacks = std::exchange(callbacks_, {});
    lock.unlock();
    for (const auto& callback : callbacks) callback();
    cluster.run_for(1ms);
  }

  template <typename T>
  T wait_for(store::StoreCluster& cluster, Future<T> future) {
    while (!future.is_ready()) run_step(cluster);
    return future.take_value();
  }

  /// Returns after a virtual second without a task.
  void wait_until_idle(store::StoreCluster& cluster) {
    for (int idle_steps = 0; idle_steps < 1000;) {
      run_step(cluster);
      idle_steps = threads_.empty() ? idle_steps + 1 : 0;
    }
  }

  /// Holds the tasks that have not started.
  std::atomic<bool> is_paused = false;

 private:
  std::mutex mutex_;
  std::vector<std::function<void()>> callbacks_;
  std::atomic<size_t> running_count_ = 0;
  std::list<std::jthread> threads_;
};

}  // namespace cuckoo::coordinator
