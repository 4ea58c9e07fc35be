#pragma once

#include <list>

#include "app/local_cluster/local_cluster.h"
#include "harness/process/fault_switches.h"
#include "platform/etcd/etcd_store.h"
#include "platform/server/tls_transport.h"
#include "store/client/store_client.h"
#include "store/client/take_writer.h"

namespace cuckoo::store {

/// Three store processes and etcd on real sockets and disks, with writers and a client in this
/// process. Throws std::runtime_error if something does not start.
class ProcessStores {
 public:
  using Node = local_cluster::LocalCluster::Node;
  static constexpr MemberId kSingerCount = 4;

  /// Each writer has its own connections and a share of the takes, like a mixer.
  explicit ProcessStores(const std::filesystem::path& directory, size_t writer_count = 1);

  /// Starts whatever is not running, and waits until all stores are ready.
  void start_processes();
  /// Kills the store and drops its unsynced writes.
  static void cut_power(Node& store);
  /// Replaces etcd with an empty one, and recovers the cluster.
  void lose_etcd();
  std::span<Node> get_stores() { return cluster_.get_nodes(); }
  static std::shared_ptr<process::FaultSwitches> get_switches(const Node& store);

  /// Take `index` of this cluster, in a room of its own.
  static TakeId get_take_id(size_t index) { return {SeededRandom(index)(), 1}; }
  /// Appends kSingerCount frames to each of `take_count` new takes every 20 ms, and waits until
  /// they are saved. Returns the save latencies of the first singer's frames.
  std::vector<Duration> record_takes(size_t take_count, uint32_t tick_count);
  void seal_takes();
  /// Returns the share of the saved frames that read back with their payload.
  double read_takes();
  /// Restarts the store with an empty disk. Returns the bytes that it copied to catch up.
  Future<uint64_t> rebuild_store(Node& store);
  /// Waits until each store's report in etcd is from its running process, and verified.
  void wait_until_verified();
  void wait_until(const std::function<bool()>& condition);
  void run_for(Duration duration) { wait_for(loop_.sleep_for(duration)); }
  template <typename T>
  T wait_for(Future<T> future) {
    return loop_.run_until_ready(std::move(future));
  }
  StoreClient& get_client() { return *client_; }
  [[nodiscard]] size_t get_saved_count() const { return saved_count_; }

 private:
  TakeWriter& get_writer(RoomId room_id) { return *writers_[room_id % writers_.size()]; }
  void record_receipts(std::span<const ReceiptRange> receipts);
  Future<Result<size_t>> count_stem_frames(TakeId take_id, MemberId member_id);

  local_cluster::LocalCluster cluster_;
  platform::EventLoop loop_;
  SeededRandom random_{1};
  std::list<platform::TlsTransport> transports_;
  std::optional<etcd::Client> etcd_client_;
  std::optional<etcd::EtcdStore> etcd_store_;
  std::optional<cluster::EtcdGuard> etcd_guard_;
  std::vector<std::unique_ptr<TakeWriter>> writers_;
  std::unique_ptr<StoreClient> client_;
  size_t take_count_ = 0;
  size_t saved_count_ = 0;
  /// A receipt is (member id << 32) | an index into these. Only member 1 has `latencies_`.
  std::vector<Time> tick_times_;
  std::vector<Duration> latencies_;
};

}  // namespace cuckoo::store
