#pragma once

#include <map>

#include "cluster/environment.h"

namespace cuckoo::coordinator {

/// Proves that a watch is current, which a renewed lease does not: it reads or writes an empty key
/// under the watched prefix, and waits for the watch to deliver that key's revision. Concurrent
/// callers share one call to etcd.
class IndexBarrier {
 public:
  /// What the watch must have delivered of the writes that completed before the call: those up to
  /// any coordinator's last barrier of kAllWrites, or all.
  enum class Scope { kBarriers, kAllWrites };

  static constexpr Duration kHeartbeatInterval = 1s;

  IndexBarrier(Environment environment, std::string key)
      : environment_(environment), key_(std::move(key)) {}

  /// Call after each change of the index. The first call starts the heartbeats.
  void record_progress(const std::vector<cluster::WatchEvent>& changes, cluster::Revision revision);

  /// Fails with kUnavailable. kBarriers costs a read, and kAllWrites a commit.
  Future<Status> await_watch(Scope scope);

  /// True if the watch did not deliver the last awaited revision in time.
  [[nodiscard]] bool is_behind() const { return is_behind_; }
  /// The duration of the last commit, or why it failed.
  [[nodiscard]] const Result<Duration>& get_commit_latency() const { return commit_latency_; }

 private:
  struct Queue {
    std::vector<Promise<Status>> waiters;
    bool is_running = false;
  };

  /// Keeps the watch's revision ahead of etcd's compaction, so that a broken watch can resume.
  Detached send_heartbeats();
  Detached serve_queue(Scope scope);
  Future<Status> run_barrier(Scope scope);
  Future<Result<cluster::Revision>> read_key_revision() const;
  Future<Result<cluster::Revision>> write_key();

  Environment environment_;
  std::string key_;
  /// 0 until the index is loaded.
  cluster::Revision revision_ = 0;
  cluster::Revision key_revision_ = 0;
  std::map<Scope, Queue> queues_;
  /// By scope, the revision that its running barrier waits for.
  std::map<Scope, std::pair<cluster::Revision, Promise<bool>>> awaited_revisions_;
  Result<Duration> commit_latency_ = Duration();
  bool is_behind_ = false;
};

}  // namespace cuckoo::coordinator
