#pragma once

#include <gtest/gtest.h>

#include <set>

#include "harness/simulated_disk/simulated_disk.h"
#include "harness/simulator/simulation.h"
#include "store/client/cluster_recovery.h"
#include "store/client/placement_map.h"
#include "store/client/store_client.h"
#include "store/client/store_transport.h"
#include "store/client/take_writer.h"
#include "store/replica/store_node.h"

namespace cuckoo::store {

struct FrameId {
  TakeId take_id;
  MemberId member_id = 0;
  uint32_t segment = 0;
  uint32_t frame_index = 0;

  auto operator<=>(const FrameId&) const = default;
};

/// The payload that the tests give this frame.
std::string make_payload(const FrameId& frame);

/// A take of one segment, numbered like the take, sung by members 1 ("user-1") and 2 ("user-2").
pb::TakeDescription make_description(TakeId take_id, uint32_t frame_count);

/// Runs the seeds FIRST-LAST of $CUCKOO_STORE_SEEDS, or else of `default_range`, until one fails.
void run_seeds(const char* default_range, const std::function<void(uint64_t)>& run_seed);

/// Stores on simulated disks, with etcd, two writers and a client, in virtual time.
class StoreCluster {
 public:
  struct Store {
    std::string id;
    std::string rack;
    /// Empty: the same as `id`.
    std::string host;
    harness::SimulatedDisk disk;
    std::unique_ptr<simulator::Node> node;
    std::unique_ptr<cluster::NodeDirectory> directory;
    std::unique_ptr<ChunkStore> chunk_store;
    std::unique_ptr<StoreNode> service;
  };

  /// Returns once the cluster accepts writes. Store `index` is in rack `index / stores_per_rack`.
  explicit StoreCluster(size_t store_count = 3, uint64_t seed = 1, StoreOptions options = {},
                        size_t stores_per_rack = 1, uint64_t cluster_id = 1);
  ~StoreCluster();

  simulator::Simulation simulation;
  StoreOptions options;
  std::deque<Store> stores;
  std::set<FrameId> appended_frames;
  /// With the time from each frame's append to its acknowledgement.
  std::map<FrameId, Duration> saved_frames;
  /// A room's first frame then registers it with its replicas, as its creation on a mixer does.
  bool registers_rooms = false;

  TakeWriter& get_writer(size_t index = 0) { return *writers_.at(index); }
  StoreClient& get_client() { return *client_; }
  /// Returns the previous client.
  std::unique_ptr<StoreClient> exchange_client(std::unique_ptr<StoreClient> client) {
    return std::exchange(client_, std::move(client));
  }
  WallTime get_mixer_wall_time() { return caller_nodes_.front().process.get_wall_time(); }
  Random& get_random() { return simulation.world.get_random(); }
  void run_for(Duration duration) { simulation.world.run_for(duration); }
  template <typename T>
  T wait_for(Future<T> future) {
    return simulation.world.wait_for(std::move(future), 10min);
  }

  /// Calls store `index` from store 1.
  template <typename Response, typename Request>
  Future<Result<Response>> call_store(size_t index, const Request& request, Duration timeout) {
    const pb::NodeRecord& target = stores.at(index).directory->get_self();
    return StoreTransport(stores[1].node->get_environment())
        .call<Response>(make_store_address(target.id(), target.rpc_address()), request, timeout);
  }

  void add_store(std::string rack, std::string host = "");
  void start_store(size_t index);
  /// Silent, and drops unsynced writes.
  void kill_store(size_t index);
  /// Waits until the running store has a loss id, and restarts it with that in accept-data-loss.
  void accept_loss(size_t index);
  /// The same, at once, for each running store that has a loss id. Returns their number.
  size_t accept_losses();
  /// Cuts the store off from all other stores, writers, clients and etcd.
  simulator::Network::PartitionId isolate_store(size_t index, bool is_one_way = false);

  /// Runs `cuckoo cluster recover`, by default with the stores that run.
  Result<MapPointer> recover_cluster(RecoveryOptions recovery = {});
  /// Empties etcd, and in the background repeats the recovery until it succeeds.
  Detached replace_etcd();

  TakeId draw_take_id() { return {get_random()(), 1}; }
  void append_frame(const FrameId& frame, size_t writer_index = 0);
  /// Appends positions [first_index, end_index) of make_description()'s members at once.
  void append_range(TakeId take_id, uint32_t first_index, uint32_t end_index,
                    size_t writer_index = 0);
  /// Uploads positions [first_index, end_index), which count as saved if that succeeds.
  Status upload_range(TakeId take_id, uint32_t first_index, uint32_t end_index,
                      MemberId member_id = 1);
  /// Repeats the seal, as a mixer does, until it succeeds.
  Future<> start_seal(pb::TakeDescription description, size_t writer_index = 0);
  /// Records, saves and seals takes in random rooms.
  std::vector<TakeId> record_takes(size_t take_count, uint32_t frame_count = 20);

  bool wait_until_saved(Duration timeout = 30s);
  /// Waits until every running store is active or drained, and the placement map is stable.
  bool wait_until_settled(Duration timeout = 2min);

  Result<std::vector<FrameId>> read_take(TakeId take_id);
  /// The take reads back with every saved frame, each once, and with none that was not appended.
  testing::AssertionResult verify_take(TakeId take_id);
  testing::AssertionResult verify_takes(const std::vector<TakeId>& take_ids);
  /// For each frame on any running store's disk, the number of those disks that have it intact.
  std::map<FrameId, size_t> count_copies();
  /// The least and the greatest of count_copies() over the saved frames.
  std::pair<size_t, size_t> get_copy_count_range();
  testing::AssertionResult has_three_copies();
  /// The take's key in etcd has a winner.
  bool is_seal_decided(TakeId take_id);
  /// Of the running store's samples with this name.
  double sum_metric(size_t index, std::string_view name);
  MapPointer get_map();
  pb::StoreState get_store_state(size_t index);

 private:
  /// Lists the take in its room's record, as a mixer does before the first frame.
  void register_take(TakeId take_id);

  Future<Result<MapPointer>> start_recovery(RecoveryOptions recovery);

  std::deque<simulator::Node> caller_nodes_;
  std::optional<simulator::Node> operator_node_;
  std::vector<std::unique_ptr<TakeWriter>> writers_;
  std::unique_ptr<StoreClient> client_;
  std::set<TakeId> registered_takes_;
  std::set<RoomId> registered_rooms_;
  /// By receipt.
  std::vector<std::pair<FrameId, Time>> appends_;
};

}  // namespace cuckoo::store
