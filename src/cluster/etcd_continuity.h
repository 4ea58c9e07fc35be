#pragma once

#include <optional>

#include "base/scheduler.h"
#include "cluster/key_value_store.h"

namespace cuckoo::cluster {

/// A node's connections to the members of etcd. They are numbered from 1, each before its first
/// answer is delivered.
class EtcdConnections {
 public:
  struct MemberStatus {
    Revision revision = 0;
    /// Of the member's last committed Raft entry, read after `revision`.
    uint64_t log_index = 0;
  };

  virtual ~EtcdConnections() = default;

  [[nodiscard]] virtual uint64_t get_last_connection_number() const = 0;
  /// Makes a linearizable read on each open connection up to `max_number`, which succeeds only if
  /// that member has a quorum. Does not open a connection.
  virtual std::vector<Future<Status>> probe_connections(uint64_t max_number, Duration timeout) = 0;
  virtual Future<Result<MemberStatus>> read_member_status() = 0;
};

/// A restore of etcd replaces the process of every member, and so closes every connection. This
/// divides a node's run into numbered periods, within which etcd cannot have been restored: a new
/// connection continues the period only if an older one answers afterwards. An election or a
/// restart of some members therefore starts none. Must live as long as the event loop runs.
class EtcdContinuity {
 public:
  EtcdContinuity(Scheduler& scheduler, EtcdConnections& connections)
      : scheduler_(scheduler), connections_(connections) {}

  /// Resolves with the period of etcd's latest answer: at once, unless a connection is new. The
  /// period of the first connection is 0.
  Future<uint64_t> await_period();
  /// Can be a period that has ended, unless is_period_known().
  [[nodiscard]] uint64_t get_period() const { return period_; }
  [[nodiscard]] bool is_period_known() const {
    return connections_.get_last_connection_number() <= probed_number_;
  }
  void start_period();

  /// `revision` answers a read that was sent in `period`.
  void record_revision(uint64_t period, Revision revision);
  /// The first revision that was read in this period.
  [[nodiscard]] std::optional<Revision> get_start_revision() const { return start_revision_; }

  [[nodiscard]] EtcdConnections& get_connections() const { return connections_; }

 private:
  Detached probe_older_connections();

  Scheduler& scheduler_;
  EtcdConnections& connections_;
  uint64_t period_ = 0;
  /// The connections up to this one have been assigned to a period.
  uint64_t probed_number_ = 1;
  std::optional<Revision> start_revision_;
  /// Not empty while a probe runs.
  std::vector<Promise<>> waiters_;
};

/// Resolves with true at the first success among `attempts`, and with false once all have failed.
Future<bool> await_any_success(std::vector<Future<Status>> attempts);

}  // namespace cuckoo::cluster
