#pragma once

#include <optional>

#include "cluster/etcd_continuity.h"
#include "cluster/member_selector.h"
#include "cluster/read_barrier.h"
#include "cluster/read_coalescer.h"
#include "harness/simulator/key_space.h"
#include "harness/simulator/network.h"

namespace cuckoo::simulator {

/// An etcd cluster as its clients see it. Members run on the hosts "etcd-0", "etcd-1" and so on,
/// and can be killed, paused and partitioned. It serves while a leader reaches a majority; an
/// election takes 1 to 2 s and extends every lease. A request made without a leader is either
/// dropped or applied after the election, possibly after its client has timed out. Only a dropped
/// read gets an error. History older than 30 s is compacted.
class Etcd {
 public:
  explicit Etcd(Network& network, size_t member_count = 3);

  Process& get_member(size_t index) { return *members_.at(index); }
  /// Starts a killed member again, with the cluster's data.
  void restart_member(size_t index);
  void kill_all_members();
  void restart_all_members();
  /// Kills every member and restarts it empty, as a new cluster.
  void lose_all_data();
  [[nodiscard]] std::optional<size_t> get_leader_index() const;
  [[nodiscard]] size_t count_watches(const std::string& client_host) const;

  /// Added to the 1 to 3 ms that a write takes. Past KeyValueStore::kTimeout, writes time out and
  /// then commit.
  void set_commit_delay(Duration delay) { commit_delay_ = delay; }
  /// A slow disk, which delays writes and read barriers as set_commit_delay() does, and each
  /// linearizable read by 0.5 to 2 times that. etcd's Raft loop confirms a read only between its
  /// syncs.
  void set_disk_delay(Duration delay) { commit_delay_ = disk_delay_ = delay; }
  /// Requests share one queue, and each takes this long, even if its client has timed out.
  void set_service_time(Duration service_time) { service_time_ = service_time; }
  /// Only clients compact the history from now on, as within the packaged retention.
  void disable_auto_compaction() { has_auto_compaction_ = false; }
  /// Direct access for tests. Watchers see a change within 100 ms.
  KeySpace& get_key_space() { return key_space_; }

 private:
  friend class EtcdClient;
  enum class RequestKind { kRead, kWrite, kBarrier, kRenewal };
  struct Request {
    RequestKind kind = RequestKind::kRead;
    /// A member without a leader drops the request from then on.
    Time deadline;
    SeededRandom random;
    std::function<void()> apply;
    std::function<void()> refuse;
  };
  struct Watch {
    Process* client = nullptr;
    Process* member = nullptr;
    std::string prefix;
    cluster::Revision sent_revision = 0;
    cluster::KeyValueStore::WatchHandler handler;
    Promise<Status> end;
    Time last_healthy_time;
  };

  [[nodiscard]] bool are_connected(const Process& first, const Process& second) const;
  [[nodiscard]] bool has_majority(const Process& member) const;
  [[nodiscard]] bool is_serving(const Process& member) const;
  void run_timers();
  void run_election();
  void enqueue_request(Process& member, std::function<void()> execute);
  void execute_request(Process& member, Request request);
  void notify_watches();

  Network& network_;
  SeededRandom election_random_;
  Process& timers_;
  std::vector<Process*> members_;
  Process* leader_ = nullptr;
  uint64_t term_ = 1;
  std::optional<Time> election_time_;
  Duration commit_delay_{};
  Duration disk_delay_{};
  Duration service_time_{};
  Time queue_end_time_;
  bool has_auto_compaction_ = true;
  uint64_t timer_count_ = 0;
  cluster::Revision next_compaction_revision_ = 0;
  KeySpace key_space_;
  std::vector<std::weak_ptr<Watch>> watches_;
};

/// One process's connections to etcd. It connects to every member that it can reach, and a
/// connection lasts as long as the member's process.
class EtcdClient final : public cluster::KeyValueStore, public cluster::EtcdConnections {
 public:
  EtcdClient(Etcd& etcd, Process& process);

  /// From now on, calls pass through a CommitBatcher, a ReadCoalescer and a ReadBarrier, as those
  /// of a real node do. `count_nodes` returns the number of nodes that share etcd.
  void enable_batching(Duration linger, std::function<size_t()> count_nodes);

  Future<Result<cluster::KeyValue>> get(std::string key) override;
  Future<Result<cluster::RangePage>> get_range(cluster::RangeRequest request) override;
  Future<Result<cluster::Revision>> commit(cluster::Transaction transaction) override;
  Future<Result<cluster::LeaseId>> grant_lease(Duration time_to_live) override;
  Future<Status> renew_lease(cluster::LeaseId lease_id) override;
  Future<Status> compact_history(cluster::Revision revision) override;
  Future<Error> watch(std::string prefix, cluster::Revision after_revision,
                      WatchHandler handler) override;

  [[nodiscard]] uint64_t get_last_connection_number() const override {
    return last_connection_number_;
  }
  std::vector<Future<Status>> probe_connections(uint64_t max_number, Duration timeout) override;
  Future<Result<MemberStatus>> read_member_status() override;

 private:
  using enum Etcd::RequestKind;
  struct Connection {
    const Process* member = nullptr;
    uint64_t number = 0;
  };

  using Header = cluster::ReadBarrier::Header;
  struct Batching {
    cluster::CommitBatcher batcher;
    cluster::ReadCoalescer coalescer;
    cluster::ReadBarrier barrier;
  };

  Future<Result<cluster::KeyValue>> read_key(std::string key, Duration timeout);
  template <typename T>
  Future<Result<T>> send_read(std::function<Result<T>(KeySpace&, Time)> apply, Duration timeout);
  template <typename T>
  Future<Result<Header>> send_for_header(Etcd::RequestKind kind,
                                         std::function<Result<T>(KeySpace&, Time)> apply,
                                         Duration timeout, std::optional<T>* value);
  /// Connections that open at one instant lead to one etcd, and share a number.
  void open_connections(size_t target_index);
  template <typename T>
  Future<Result<T>> send_request(Etcd::RequestKind kind,
                                 std::function<Result<T>(KeySpace&, Time)> apply,
                                 Duration timeout = kTimeout);
  template <typename T>
  cluster::MemberSelector::Sender<T> make_sender(Etcd::RequestKind kind,
                                                 std::function<Result<T>(KeySpace&, Time)> apply);
  Future<Status> send_probe(size_t member_index, Duration timeout);
  /// Fails `reply` once the host of `member` runs a new process, which resets the connection.
  template <typename T>
  void monitor_restart(size_t member_index, const Process& member, Promise<Result<T>> reply);
  void monitor_watch(const std::shared_ptr<Etcd::Watch>& watch);

  Etcd& etcd_;
  Process& process_;
  SeededRandom random_;
  /// By member index.
  std::vector<Connection> connections_{etcd_.members_.size()};
  uint64_t last_connection_number_ = 0;
  cluster::MemberSelector selector_;
  /// Of the last response.
  Header header_;
  std::unique_ptr<Batching> batching_;
};

}  // namespace cuckoo::simulator
