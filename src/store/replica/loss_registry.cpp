#include "store/replica/loss_registry.h"

#include "base/log.h"

namespace cuckoo::store {
namespace {

constexpr size_t kRequiredWeight = kReplicaCount - 1;
constexpr uint64_t kUnrecordedLossId = 1;

}  // namespace

void LossRegistry::record_initial_version() {
  const pb::DiskIdentity& identity = metadata_.get_identity();
  initial_version_ = make_disk_version(identity, identity.node_id());
}

void LossRegistry::accept_loss(uint64_t loss_id, const std::string& node_id,
                               const pb::EtcdWitness& etcd) {
  pb::DiskIdentity& identity = metadata_.get_identity();
  AcceptedLosses losses;
  pb::AcceptedLoss& loss = losses[loss_id];
  loss.set_node_id(node_id);
  if (identity.node_id() == node_id) loss.set_disk_id(identity.disk_id());
  *loss.mutable_disk_version() = initial_version_;
  *loss.mutable_verified_version() = identity.verified_version();
  loss.set_cluster_incarnation(etcd.incarnation());
  loss.set_etcd_revision(etcd.revision());
  add_to_identity(losses);
  identity.set_adopts_losses(true);
}

void LossRegistry::add_to_identity(const AcceptedLosses& losses) {
  AcceptedLosses& listed_losses = *metadata_.get_identity().mutable_accepted_losses();
  for (const auto& loss : losses) {
    if (listed_losses.insert(loss).second && !loss.second.is_retirement() && handle_new_loss_)
      handle_new_loss_();
  }
}

void LossRegistry::assume_unrecorded_loss() {
  metadata_.get_identity().mutable_accepted_losses()->insert({kUnrecordedLossId, {}});
}

void LossRegistry::retire_losses() {
  AcceptedLosses& losses = *metadata_.get_identity().mutable_accepted_losses();
  for (const auto& [loss_id, loss] : AcceptedLosses(losses)) {
    if (!loss.is_retirement()) losses[~loss_id].set_is_retirement(true);
  }
}

bool LossRegistry::has_unretired_loss() const {
  return std::any_of(losses_.begin(), losses_.end(), [&](const auto& loss) {
    return !loss.second.is_retirement() && !losses_.contains(~loss.first);
  });
}

void LossRegistry::load_identity() {
  const AcceptedLosses& stored_losses = metadata_.get_identity().accepted_losses();
  losses_.insert(stored_losses.begin(), stored_losses.end());
  is_admitted_at_start_ |= metadata_.get_identity().adopts_losses();
  update_identity();
}

void LossRegistry::merge_losses(const AcceptedLosses& losses) {
  losses_.insert(losses.begin(), losses.end());
  if (metadata_.is_current() && update_identity()) metadata_.persist_records();
}

void LossRegistry::merge_reported_losses(const AcceptedLosses& losses) {
  pb::DiskIdentity& identity = metadata_.get_identity();
  const auto is_unreported = [&](const auto& loss) {
    return loss.second.node_id() == identity.node_id() && !losses.contains(loss.first);
  };
  // The report can be read after the disk has counted, and still be from before its admission.
  const bool is_report_older =
      is_admitted_at_start_ || std::any_of(identity.accepted_losses().begin(),
                                           identity.accepted_losses().end(), is_unreported);
  AcceptedLosses own_losses;
  for (const auto& loss : losses) {
    if (loss.second.node_id() == identity.node_id()) own_losses.insert(loss);
  }
  if (is_report_older) add_to_identity(own_losses);
  merge_losses(own_losses);
}

void LossRegistry::record_peer_answer(const std::string& node_id, pb::Trust trust) {
  size_t& weight = answer_weights_[node_id];
  weight = std::max<size_t>(weight, trust == pb::TRUST_VERIFIED ? kRequiredWeight : 1);
  has_polled_peers_ |= std::max(weight, answer_weights_.size()) >= kRequiredWeight;
}

bool LossRegistry::is_disk_admitted() const {
  return metadata_.is_loaded() && !is_disk_abandoned_ &&
         (has_polled_peers_ || is_admitted_at_start_);
}

Status LossRegistry::check_admitted(const pb::PlacementMap& map, RoomId room_id) const {
  size_t weight = 0;
  for (const StoreIndex index : get_holders(get_group(map, room_id))) {
    const auto answer = answer_weights_.find(map.stores(index).node_id());
    if (answer != answer_weights_.end()) weight += answer->second;
  }
  if (is_disk_admitted() && (is_admitted_at_start_ || weight >= kRequiredWeight)) return {};
  return Error{ErrorCode::kUnavailable,
               "the room's other replicas have not admitted the store's disk"};
}

bool LossRegistry::is_earlier_copy(const pb::AcceptedLoss& loss) const {
  // A restored disk gets a higher process number at its start, before it has copied anything.
  const bool is_same_process =
      loss.disk_version().process_number() == initial_version_.process_number();
  return loss.disk_id() == metadata_.get_identity().disk_id() &&
         !is_older(is_same_process ? loss.disk_version() : loss.verified_version(),
                   initial_version_);
}

bool LossRegistry::is_superseded(const pb::AcceptedLoss& loss) const {
  const AcceptedLosses& listed_losses = metadata_.get_identity().accepted_losses();
  return std::any_of(listed_losses.begin(), listed_losses.end(), [&](const auto& listed) {
    return listed.second.node_id() == loss.node_id() &&
           std::pair(loss.cluster_incarnation(), loss.etcd_revision()) <
               std::pair(listed.second.cluster_incarnation(), listed.second.etcd_revision());
  });
}

bool LossRegistry::update_identity() {
  pb::DiskIdentity& identity = metadata_.get_identity();
  if (is_disk_abandoned_ || identity.accepted_losses().size() == losses_.size()) return false;
  const auto is_unlisted_own_loss = [&](const auto& loss) {
    return loss.second.node_id() == identity.node_id() &&
           !identity.accepted_losses().contains(loss.first) && !is_earlier_copy(loss.second) &&
           !is_superseded(loss.second);
  };
  is_disk_abandoned_ = !identity.adopts_losses() &&
                       std::any_of(losses_.begin(), losses_.end(), is_unlisted_own_loss);
  if (is_disk_abandoned_) {
    log_error(
        "data_dir has a disk of store {} that was given up with accept-data-loss, so this store "
        "does not join. Its takes can have users who were erased since. To get them back, create "
        "the file readmit-disk in data_dir, restart the store, and repeat the erasures since the "
        "loss. Otherwise empty data_dir (docs/runbooks/store-down.md)",
        identity.node_id());
    return false;
  }
  add_to_identity(losses_);
  return true;
}

}  // namespace cuckoo::store
