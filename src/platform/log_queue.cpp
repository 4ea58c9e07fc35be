#include "platform/log_queue.h"

#include <unistd.h>

#include <thread>

namespace cuckoo {

LogQueue& LogQueue::get_instance() {
  static auto* const instance = new LogQueue;
  return *instance;
}

LogQueue::LogQueue() { std::thread(&LogQueue::write_lines, this).detach(); }

bool LogQueue::push_line(std::string line) {
  constexpr size_t kMaxQueuedBytes = 1 << 20;
  const std::scoped_lock lock(mutex_);
  if (byte_count_ >= kMaxQueuedBytes) return false;
  byte_count_ += lines_.emplace_back(std::move(line)).size();
  change_.notify_all();
  return true;
}

bool LogQueue::wait_until_empty(Duration timeout) {
  std::unique_lock lock(mutex_);
  if (!is_stalled_)
    is_stalled_ = !change_.wait_for(lock, timeout, [this] { return lines_.empty(); });
  return !is_stalled_;
}

void LogQueue::write_lines() {
  for (std::unique_lock lock(mutex_);; change_.notify_all()) {
    change_.wait(lock, [this] { return !lines_.empty(); });
    std::string_view bytes = lines_.front();
    lock.unlock();
    // Not through stdio, whose lock on the stream would block other threads.
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(write(STDERR_FILENO, bytes.data(), bytes.size()));
      if (count <= 0) break;
      bytes.remove_prefix(count);
    }
    lock.lock();
    byte_count_ -= lines_.front().size();
    lines_.pop_front();
    is_stalled_ = false;
  }
}

}  // namespace cuckoo
