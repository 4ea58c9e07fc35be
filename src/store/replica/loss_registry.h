#pragma once

#include <functional>
#include <map>
#include <utility>

#include "store/replica/disk_metadata.h"

namespace cuckoo::store {

/// By the random id of each start with StoreOptions::accepts_data_loss.
using AcceptedLosses = google::protobuf::Map<uint64_t, pb::AcceptedLoss>;

/// Tracks the cluster's accepted losses. A disk is abandoned if it does not list one of its own
/// store's: it can have takes that later erasures missed, so the store must not serve from it.
class LossRegistry {
 public:
  /// `handle_new_loss` is as in StoreOptions.
  LossRegistry(DiskMetadata& metadata, std::function<void()> handle_new_loss)
      : metadata_(metadata), handle_new_loss_(std::move(handle_new_loss)) {}

  /// Call it at once after DiskMetadata::set_identity().
  void record_initial_version();
  /// Adds a loss of store `node_id` to the identity. Call it before load_identity().
  void accept_loss(uint64_t loss_id, const std::string& node_id, const pb::EtcdWitness& etcd);
  /// The same for the losses that an earlier release may have accepted, which left no record.
  void assume_unrecorded_loss();
  /// The same for the retirement of each loss that the identity lists.
  void retire_losses();
  /// Call it after record_initial_version().
  void load_identity();
  /// Starts writing them to the disk, unless they show that it is abandoned.
  void merge_losses(const AcceptedLosses& losses);
  /// The same for the report in etcd that an earlier process of this store has written.
  /// Call it after load_identity().
  void merge_reported_losses(const AcceptedLosses& losses);
  /// Call it after merging the losses in a peer's answer.
  void record_peer_answer(const std::string& node_id, pb::Trust trust);

  [[nodiscard]] const AcceptedLosses& get_losses() const { return losses_; }
  /// True while a disk can return with takes that no running store knows.
  [[nodiscard]] bool has_unretired_loss() const;
  [[nodiscard]] bool is_disk_abandoned() const { return is_disk_abandoned_; }
  /// True once a verified peer or two peers have answered, which with this store is a quorum.
  [[nodiscard]] bool has_polled_peers() const { return has_polled_peers_; }
  /// False while the disk is abandoned, or can still turn out to be.
  [[nodiscard]] bool is_disk_admitted() const;
  /// Also requires such answers from the room's replicas, because other stores can have missed the
  /// loss. Check it before passing on a take that peers may not know.
  [[nodiscard]] Status check_admitted(const pb::PlacementMap& map, RoomId room_id) const;

 private:
  void add_to_identity(const AcceptedLosses& losses);
  /// Returns true if the identity has changed.
  bool update_identity();
  /// True if this disk is an earlier copy of the one that accepted `loss`, which then knew its
  /// takes.
  [[nodiscard]] bool is_earlier_copy(const pb::AcceptedLoss& loss) const;
  /// True if this disk lists a later loss of the same store, at which an operator admitted it.
  [[nodiscard]] bool is_superseded(const pb::AcceptedLoss& loss) const;

  DiskMetadata& metadata_;
  const std::function<void()> handle_new_loss_;
  AcceptedLosses losses_;
  pb::DiskVersion initial_version_;
  /// By node id of each peer that has answered, 1, or 2 if it was verified.
  std::map<std::string, size_t> answer_weights_;
  /// The identity had adopts_losses when it was loaded.
  bool is_admitted_at_start_ = false;
  bool has_polled_peers_ = false;
  bool is_disk_abandoned_ = false;
};

}  // namespace cuckoo::store
