#pragma once

#include <map>

#include "base/scheduler.h"
#include "cluster/key_value_store.h"

namespace cuckoo::cluster {

/// Sends concurrent reads together, so that etcd confirms its leadership once for all of them, and
/// reads each key once. A read is never answered by a request that was sent before it began, and a
/// caller that reads one key at a time never waits.
class ReadCoalescer {
 public:
  /// Resolves within the timeout.
  using Sender = std::function<Future<Result<KeyValue>>(std::string key, Duration timeout)>;

  /// While reads are concurrent, they are sent every `interval`. 0 sends each at once.
  ReadCoalescer(Scheduler& scheduler, Duration interval, Sender send_read)
      : scheduler_(scheduler), interval_(interval), send_read_(std::move(send_read)) {}

  Future<Result<KeyValue>> read_key(std::string key);

 private:
  using Waiters = std::vector<Promise<Result<KeyValue>>>;

  void send_queued_reads();
  Detached send_read(std::string key, Waiters waiters);

  Scheduler& scheduler_;
  const Duration interval_;
  const Sender send_read_;
  std::map<std::string, Waiters> queued_reads_;
  size_t pending_read_count_ = 0;
  Time last_send_time_ = Time::min();
  bool was_last_send_shared_ = false;
};

}  // namespace cuckoo::cluster
