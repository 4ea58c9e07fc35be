#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <memory>

#include "platform/event_loop.h"
#include "platform/files.h"

namespace cuckoo::spool {

/// Runs file operations in order, off the loop's thread. Writes have their own thread, because a
/// write survives a kill and must not wait for a slow sync.
class DiskQueue {
 public:
  using SyncFunction = std::function<Status(const std::filesystem::path&)>;

  static constexpr Duration kDrainTimeout = 3s;

  explicit DiskQueue(platform::EventLoop& loop, SyncFunction sync_path = platform::sync_path);
  /// Waits up to kDrainTimeout for the queued operations, which then go on in the background.
  ~DiskQueue();

  /// The destructor does not wait beyond `deadline`.
  void set_drain_deadline(Time deadline) { drain_deadline_ = deadline; }
  /// Calls `write_file`, and then syncs `synced_path` unless that is empty. One sync serves all
  /// writes that preceded it.
  Future<Status> queue_write(std::function<Status()> write_file, std::filesystem::path synced_path);
  /// Calls `task` after the write and the sync of every earlier queue_write().
  void queue_task(std::function<void()> task);

 private:
  struct Worker;

  std::unique_ptr<Worker> worker_;
  Time drain_deadline_ = Time::max();
  /// Oldest first. Only the loop's thread uses the promises.
  const std::shared_ptr<std::deque<Promise<Status>>> pending_writes_ =
      std::make_shared<std::deque<Promise<Status>>>();
};

}  // namespace cuckoo::spool
