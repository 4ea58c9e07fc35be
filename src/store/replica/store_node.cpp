#include "store/replica/store_node.h"

#include "store/client/store_transport.h"
#include "store/replica/archive_queue.h"
#include "store/replica/etcd_witness.h"
#include "store/replica/fence_service.h"
#include "store/replica/offer_service.h"
#include "store/replica/placement_controller.h"
#include "store/replica/proposal_service.h"
#include "store/replica/purge_service.h"
#include "store/replica/read_service.h"
#include "store/replica/rebuilder.h"
#include "store/replica/reporter.h"
#include "store/replica/scrubber.h"
#include "store/replica/sweeps.h"

namespace cuckoo::store {
namespace {

class ReplicatedStoreNode final : public StoreNode {
 public:
  ReplicatedStoreNode(Environment environment, cluster::NodeDirectory& directory,
                      ChunkStore& chunk_store, StoreOptions options)
      : transport_(environment, directory.get_self().id()),
        fence_cache_(chunk_store),
        replica_(transport_.get_environment(), directory, fence_cache_, options),
        change_feed_(replica_, directory),
        synchronizer_(replica_, repairer_),
        reporter_(replica_, copier_, synchronizer_, directory.get_self()),
        placement_controller_(environment, directory, replica_, synchronizer_, options) {
    serve_as_etcd_witness(replica_);
    hand_off_takes(replica_, reporter_.get_last_report().store().address());
    seal_orphaned_takes(replica_, blob_service_, sealer_);
    revise_takes(replica_, sealer_);
    finish_decided_revisions(replica_, sealer_);
    delete_expired_takes(replica_, change_feed_, synchronizer_);
  }

  [[nodiscard]] bool is_ready() const override {
    return replica_.can_poll() && replica_.trust.is_ready();
  }
  [[nodiscard]] std::string get_loss_id() const override {
    const bool is_awaited = synchronizer_.get_waiting_group_counts().contains(replica_.node_id);
    return is_awaited ? replica_.trust.get_loss_id() : "";
  }

  void collect_metrics(Metrics& metrics) const override {
    const auto add_metric = [&](const char* name, const char* help, auto value) {
      metrics.push_back({std::string("cuckoo_store_") + name, help, static_cast<double>(value)});
    };
    const pb::StoreReport& report = reporter_.get_last_report();
    add_metric("appended_bytes_total", "Chunk bytes received from mixers and synced.",
               blob_service_.get_appended_bytes());
    add_metric("sealed_takes_total", "Seals that this store carried out.",
               sealer_.get_sealed_take_count());
    add_metric("repaired_bytes_total", "Bytes copied from other stores.",
               copier_.get_copied_bytes());
    add_metric("compared_states_total",
               "Take states fetched because their range's digest differed.",
               synchronizer_.get_compared_state_count());
    add_metric("corrupt_blobs_total", "Corrupt, truncated or unreadable blobs found.",
               copier_.get_corrupt_blob_count());
    add_metric("scrub_passes_total", "Completed verifications of the whole disk.",
               scrubber_.get_pass_count());
    add_metric("incomplete_takes", "Finished takes that wait for repair, at most 100 per group.",
               report.incomplete_take_count() + report.damaged_take_ids_size());
    add_metric("trust", "-2: empty, older or unchecked disk, 0: recovering, 2: verified.",
               report.trust());
    if (const MapPointer& map = replica_.placement.get_map()) {
      const std::map<std::string, uint32_t>& counts = synchronizer_.get_waiting_group_counts();
      for (const StoreIndex index : find_holders(*map, replica_.get_held_groups())) {
        const std::string& node_id = map->stores(index).node_id();
        // A store that reaches neither a peer nor etcd may be the one that is cut off.
        const bool is_known =
            replica_.directory.is_connected() ||
            !replica_.peers.unresponsive_addresses.contains(map->stores(index).address());
        add_metric("waiting_groups",
                   "Placement groups without a quorum until awaited_store returns.",
                   is_known && counts.contains(node_id) ? counts.at(node_id) : 0);
        metrics.back().labels = {{"awaited_store", node_id}};
      }
    }
    add_metric("quarantined", "1 while a damaged-* directory keeps user erasures incomplete.",
               replica_.disk.get_state().has_quarantined_files);
    add_metric("groups", "Placement groups that write to this store.",
               replica_.get_current_groups().count());
    add_metric("slow", "1 while syncs take longer than 400 ms.", replica_.disk.is_slow());
    add_metric("free_bytes", "Free space on the disk.", replica_.disk.get_state().free_bytes);
    add_metric("capacity_bytes", "Size of the disk.", replica_.disk.get_state().capacity_bytes);
  }

 private:
  StoreTransport transport_;
  FenceCache fence_cache_;
  Replica replica_;
  BlobService blob_service_{replica_};
  FenceService fence_service_{replica_, fence_cache_};
  ChangeFeed change_feed_;
  ArchiveQueueService archive_queue_service_{replica_, change_feed_};
  ComparisonService comparison_service_{replica_};
  BlobCopier copier_{replica_};
  Repairer repairer_{replica_, copier_};
  Rebuilder rebuilder_{replica_, copier_, repairer_};
  OfferService offer_service_{replica_, repairer_};
  PurgeService purge_service_{replica_, repairer_, fence_cache_};
  Scrubber scrubber_{replica_, repairer_, blob_service_};
  Synchronizer synchronizer_;
  ProposalService proposal_service_{replica_, copier_};
  Sealer sealer_{replica_, copier_};
  ReadService read_service_{replica_, copier_, change_feed_};
  Reporter reporter_;
  PlacementController placement_controller_;
};

}  // namespace

std::unique_ptr<StoreNode> create_store_node(Environment environment,
                                             cluster::NodeDirectory& directory,
                                             ChunkStore& chunk_store, StoreOptions options) {
  return std::make_unique<ReplicatedStoreNode>(environment, directory, chunk_store, options);
}

}  // namespace cuckoo::store
