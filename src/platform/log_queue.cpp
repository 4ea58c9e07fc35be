#include "platform/log_queue.h"

#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <memory>
#include <thread>

#include "platform/parallel.h"

namespace cuckoo {

LogQueue& LogQueue::get_instance() {
  static auto* const instance = new LogQueue;
  return *instance;
}

LogQueue::LogQueue() {
  pthread_atfork([] { get_instance().mutex_.lock(); }, [] { get_instance().mutex_.unlock(); },
                 [] { get_instance().reset_after_fork(); });
}

void LogQueue::reset_after_fork() {
  // The inherited object counts the parent's thread as a waiter, so its destructor would block.
  std::construct_at(&change_);
  lines_.clear();
  byte_count_ = 0;
  is_stalled_ = has_thread_ = false;
  mutex_.unlock();
}

bool LogQueue::push_line(std::string line) {
  constexpr size_t kMaxQueuedBytes = 1 << 20;
  const std::scoped_lock lock(mutex_);
  if (byte_count_ >= kMaxQueuedBytes) return false;
  // If the system refuses the thread, the lines wait for the next attempt.
  if (!has_thread_) {
    std::jthread thread = platform::try_start_thread([this] { write_lines(); });
    has_thread_ = thread.joinable();
    if (has_thread_) thread.detach();
  }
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
  // A closed pipe must not kill a process that has the default action for SIGPIPE.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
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
