#include "client/spool_directory/disk_queue.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <map>
#include <mutex>

#include "platform/parallel.h"

namespace cuckoo::spool {

namespace fs = std::filesystem;

struct DiskQueue::Worker {
  Status sync_file(const fs::path& path, uint64_t write_number) {
    constexpr size_t kMaxSyncedFiles = 64;
    const auto synced = synced_write_counts.find(path);
    const bool is_new = synced == synced_write_counts.end();
    if (!is_new && synced->second >= write_number) return {};
    const uint64_t covered_count = write_count;
    Status status = sync_path(path);
    if (status && is_new) status = sync_path(path.parent_path());
    if (synced_write_counts.size() == kMaxSyncedFiles) synced_write_counts.clear();
    if (status) synced_write_counts[path] = covered_count;
    return status;
  }

  /// Null once the queue is destroyed. Guarded by `loop_mutex`.
  platform::EventLoop* loop;
  const SyncFunction sync_path;
  std::mutex loop_mutex;
  std::atomic<uint64_t> write_count = 0;
  /// For files whose directory entry is synced, `write_count` at the start of their last sync.
  std::map<fs::path, uint64_t> synced_write_counts;
  boost::asio::thread_pool write_thread{1};
  boost::asio::thread_pool sync_thread{1};
};

DiskQueue::DiskQueue(platform::EventLoop& loop, SyncFunction sync_path)
    : worker_(new Worker{&loop, std::move(sync_path)}) {}

DiskQueue::~DiskQueue() {
  {
    const std::lock_guard lock(worker_->loop_mutex);
    worker_->loop = nullptr;
  }
  const auto promise = std::make_shared<std::promise<void>>();
  const std::future<void> drained = promise->get_future();
  queue_task([promise] { promise->set_value(); });
  const auto destroy_worker = [worker = worker_.release()] {
    worker->write_thread.join();
    worker->sync_thread.join();
    delete worker;
  };
  const Time deadline = std::min(platform::read_monotonic_clock() + kDrainTimeout, drain_deadline_);
  if (drained.wait_until(deadline) == std::future_status::ready) {
    destroy_worker();
    return;
  }
  // If the system refuses the thread, the worker finishes its operations and then stays idle.
  if (std::jthread thread = platform::try_start_thread(destroy_worker); thread.joinable())
    thread.detach();
}

Future<Status> DiskQueue::queue_write(std::function<Status()> write_file, fs::path synced_path) {
  Worker* worker = worker_.get();
  const auto report_status = [worker,
                              weak_writes = std::weak_ptr(pending_writes_)](const Status& status) {
    const std::lock_guard lock(worker->loop_mutex);
    if (worker->loop == nullptr) return;
    worker->loop->post_callback([weak_writes, status] {
      const auto writes = weak_writes.lock();
      if (!writes) return;
      const Promise<Status> promise = writes->front();
      writes->pop_front();
      promise.resolve(status);
    });
  };
  boost::asio::post(
      worker->write_thread, [=, write_file = std::move(write_file), path = std::move(synced_path)] {
        const Status written = write_file();
        const uint64_t write_number = ++worker->write_count;
        boost::asio::post(worker->sync_thread, [=] {
          report_status(written && !path.empty() ? worker->sync_file(path, write_number) : written);
        });
      });
  return pending_writes_->emplace_back().get_future();
}

void DiskQueue::queue_task(std::function<void()> task) {
  boost::asio::post(worker_->write_thread,
                    [worker = worker_.get(), task = std::move(task)]() mutable {
                      boost::asio::post(worker->sync_thread, std::move(task));
                    });
}

}  // namespace cuckoo::spool
