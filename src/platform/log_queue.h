#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>

#include "base/time.h"

namespace cuckoo {

/// Writes lines to standard error on its own thread, so that a stalled reader blocks no caller.
/// Thread-safe.
class LogQueue {
 public:
  /// Never destroyed, because its thread can still be blocked when the process exits.
  static LogQueue& get_instance();

  /// Returns false, and drops `line`, if the queue is full.
  bool push_line(std::string line);
  /// Waits until every line is written. Fails at once if none was written since the last failure.
  bool wait_until_empty(Duration timeout);

 private:
  LogQueue();
  /// Runs in a forked child, with `mutex_` locked. The parent writes the queued lines.
  void reset_after_fork();
  void write_lines();

  std::mutex mutex_;
  std::condition_variable change_;
  /// The first is being written.
  std::deque<std::string> lines_;
  size_t byte_count_ = 0;
  bool is_stalled_ = false;
  bool has_thread_ = false;
};

}  // namespace cuckoo
