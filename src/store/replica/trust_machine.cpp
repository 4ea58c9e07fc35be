#include "store/replica/trust_machine.h"

#include "base/log.h"

namespace cuckoo::store {
namespace {

constexpr Duration kHeartbeatInterval = 500ms;
constexpr int kMaxInitialIncarnations = 16;

}  // namespace

TrustMachine::TrustMachine(Environment environment, std::string node_id, ReplicaDisk& disk,
                           DiskMetadata& metadata, const PlacementCache& placement,
                           ProcessRegistry& processes, LossRegistry& losses, RoomRegistry& rooms,
                           const StoreOptions& options)
    : scheduler_(environment.scheduler),
      random_(environment.random),
      node_id_(std::move(node_id)),
      disk_(disk),
      metadata_(metadata),
      placement_(placement),
      processes_(processes),
      losses_(losses),
      rooms_(rooms),
      accepts_data_loss_(options.accepts_data_loss),
      readmits_disk_(options.readmits_disk),
      retires_former_disks_(options.retires_former_disks) {
  maintain_metadata();
}

bool TrustMachine::is_ready() const {
  if (!losses_.is_disk_admitted() || trust_.get_trust() == pb::TRUST_EMPTY ||
      !disk_.check_writable())
    return false;
  return trust_.get_trust() == pb::TRUST_VERIFIED || filter_unknown_fences(current_groups_).none();
}

bool TrustMachine::is_disk_unchecked() const {
  return !metadata_.is_current() || metadata_.get_identity().has_unchecked_version() ||
         is_rolled_back();
}

bool TrustMachine::is_rolled_back() const {
  return metadata_.is_current() && metadata_.get_identity().is_rolled_back();
}

bool TrustMachine::has_joined_map() const {
  const pb::PlacementMap& map = *placement_.get_map();
  const std::optional<StoreIndex> index = find_store(map, node_id_);
  return index && map.stores(*index).first_incarnation() == disk_.peek_incarnation() &&
         map.stores(*index).first_process_number() == processes_.get_number(node_id_);
}

GroupSet TrustMachine::get_uncounted_groups() {
  const GroupSet unverified_groups =
      get_trust() == pb::TRUST_VERIFIED
          ? GroupSet()
          : current_groups_ & ~trust_.get_verified_groups(Comparison::kBlobs);
  return filter_unknown_fences(unverified_groups | (joined_groups_ & unsynchronized_groups_));
}

Status TrustMachine::check_counted(RoomId room_id) {
  if (!get_uncounted_groups()[get_group_index(room_id)]) return {};
  return Error{ErrorCode::kUnavailable,
               "the store has not compared the room's group with a quorum"};
}

GroupSet TrustMachine::filter_unknown_fences(GroupSet groups) const {
  for (const uint32_t group_index : to_group_indexes(groups)) {
    const uint64_t epoch = placement_.get_map()->groups(group_index).epoch();
    groups[group_index] = !trust_.has_compared(group_index, epoch, Comparison::kStates);
  }
  return groups;
}

const TrustState& TrustMachine::get_state() {
  disk_.observe_reset();
  return trust_;
}

void TrustMachine::mark_compared(uint32_t group_index, Comparison comparison) {
  if (!metadata_.is_current()) return;
  trust_.mark_compared(group_index, placement_.get_map()->groups(group_index).epoch(), comparison);
  if (comparison == Comparison::kBlobs) unsynchronized_groups_.reset(group_index);
  claim_disk();
}

void TrustMachine::mark_group_verified(uint32_t group_index, Comparison comparison) {
  if (metadata_.is_current()) trust_.mark_group_verified(group_index, comparison);
}

void TrustMachine::mark_verified() {
  if (!metadata_.is_current() || trust_.get_trust() == pb::TRUST_VERIFIED) return;
  trust_.mark_verified();
  verification_time_ = scheduler_.now();
  metadata_.get_identity().clear_is_empty();
  metadata_.get_identity().clear_is_rolled_back();
  metadata_.get_identity().clear_initial_incarnations();
  claim_disk();
}

void TrustMachine::observe_poll(const std::string& node_id,
                                const pb::PollChangesResponse& response) {
  losses_.merge_losses(response.accepted_losses());
  losses_.record_peer_answer(node_id, response.trust());
  claim_disk();
}

void TrustMachine::claim_disk() {
  if (!metadata_.is_current() || !losses_.is_disk_admitted() || !trust_.has_counted()) return;
  pb::DiskIdentity& identity = metadata_.get_identity();
  if (losses_.has_polled_peers()) identity.clear_adopts_losses();
  if (trust_.get_trust() != pb::TRUST_VERIFIED) return;
  identity.set_node_id(node_id_);
  identity.mutable_verified_version()->set_process_number(processes_.get_number(node_id_));
}

void TrustMachine::reset_trust(pb::Trust trust) {
  trust_ = TrustState(trust);
  metadata_.get_identity().set_is_empty(trust == pb::TRUST_EMPTY);
}

std::optional<pb::DiskVersion> TrustMachine::get_disk_version() {
  if (get_trust() == pb::TRUST_EMPTY) return std::nullopt;
  pb::DiskVersion version = make_disk_version(metadata_.get_synced_identity(), node_id_);
  version.set_incarnation(disk_.peek_incarnation());
  return version;
}

void TrustMachine::observe_disk_version(const pb::DiskVersion& version) {
  if (version.incarnation() == disk_.get_incarnation() ||
      !is_older(observed_disk_version_, version))
    return;
  observed_disk_version_ = version;
  check_for_rollback();
}

void TrustMachine::check_for_rollback() {
  if (!metadata_.is_current() || accepts_data_loss_ || trust_.get_trust() != pb::TRUST_RECOVERING ||
      (metadata_.get_identity().node_id() == node_id_ &&
       !is_older(initial_disk_version_, observed_disk_version_)))
    return;
  mark_disk_older();
}

void TrustMachine::observe_reported_version(const pb::DiskVersion& version) {
  disk_.observe_reset();
  reported_version_ = version;
  compare_reported_version();
  observe_disk_version(version);
}

void TrustMachine::compare_reported_version() {
  if (!reported_version_ || !metadata_.is_current()) return;
  pb::DiskIdentity& identity = metadata_.get_identity();
  if (!identity.has_unchecked_version()) return;
  const bool is_disk_older = is_older(identity.unchecked_version(), *reported_version_);
  identity.clear_unchecked_version();
  if (reported_version_->generation() == 0) {
    log_warning(
        "etcd has no earlier report of store {}, so a rollback of all three disks of a placement "
        "group cannot be detected (docs/limits.md)",
        node_id_);
  }
  if (!is_disk_older) return;
  identity.set_is_rolled_back(true);
  if (trust_.get_trust() != pb::TRUST_EMPTY) mark_disk_older();
}

void TrustMachine::mark_disk_checked() {
  if (metadata_.is_current()) metadata_.get_identity().clear_unchecked_version();
}

void TrustMachine::mark_disk_older() {
  log_warning("store {} has lost synced writes: its disk is another one or older", node_id_);
  metadata_.get_identity().clear_initial_incarnations();
  reset_trust(pb::TRUST_EMPTY);
  apply_map();
}

void TrustMachine::merge_process_numbers(const ProcessNumbers& numbers) {
  disk_.observe_reset();
  const uint64_t own_number = processes_.get_number(node_id_);
  if (!processes_.merge_numbers(numbers)) return;
  if (processes_.get_number(node_id_) != own_number) {
    processes_.renew_own_number();
    if (trust_.has_counted()) {
      log_warning("another process has run as store {}, so this one compares its files again",
                  node_id_);
      return start_incarnation();
    }
  }
  metadata_.persist_records();
}

void TrustMachine::handle_disk_reset() {
  log_warning("store {} has reopened its files and compares them with its peers'", node_id_);
  has_seen_move_ = false;
  start_incarnation();
}

void TrustMachine::start_incarnation() {
  if (trust_.get_trust() != pb::TRUST_EMPTY) {
    observed_disk_version_ =
        std::max(observed_disk_version_,
                 make_disk_version(metadata_.get_synced_identity(), node_id_), is_older);
  }
  disk_.start_incarnation();
  trust_ = TrustState();
  if (metadata_.is_current()) accepts_data_loss_ = readmits_disk_ = retires_former_disks_ = false;
  metadata_.invalidate_identity();
  apply_map();
  load_metadata();
}

void TrustMachine::apply_map() {
  if (!metadata_.is_loaded()) return;
  const pb::PlacementMap& map = *placement_.get_map();
  ProcessNumbers first_numbers;
  for (const pb::PlacedStore& store : map.stores())
    first_numbers[store.node_id()] = store.first_process_number();
  merge_process_numbers(first_numbers);
  const std::optional<StoreIndex> own_index = find_store(map, node_id_);
  const uint64_t first_incarnation = own_index ? map.stores(*own_index).first_incarnation() : 0;
  if (has_joined_map()) mark_verified();
  if (own_index && metadata_.is_current() && trust_.get_trust() == pb::TRUST_EMPTY &&
      std::ranges::count(metadata_.get_identity().initial_incarnations(), first_incarnation) != 0) {
    // The store joined the map with this disk, and restarted before it recorded that.
    reset_trust(pb::TRUST_RECOVERING);
    check_for_rollback();
  }
  const GroupSet previous_groups = held_groups_;
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    const pb::PlacementGroup& group = map.groups(group_index);
    const size_t set_count = own_index ? std::ranges::count(group.store_indexes(), *own_index) : 0;
    const bool is_current = own_index && std::ranges::count(get_replicas(group), *own_index) != 0;
    held_groups_[group_index] = set_count != 0;
    has_seen_move_ |= set_count != 0 && has_earlier_replicas(group);
    joined_groups_[group_index] =
        std::cmp_less(set_count * kReplicaCount, group.store_indexes_size());
    // The store can have missed the maps in which it left the group and returned.
    if (!current_groups_[group_index] || joined_groups_[group_index])
      rooms_.forget_group(group_index);
    current_groups_[group_index] = is_current;
    unsynchronized_groups_[group_index] =
        is_current && has_earlier_replicas(group) &&
        !trust_.has_compared(group_index, group.epoch(), Comparison::kBlobs);
  }
  // Until etcd has shown its map, a later one can have groups in which the store has acknowledged
  // writes before its start.
  if (!metadata_.has_seen_current_map() && trust_.get_trust() == pb::TRUST_VERIFIED &&
      !has_joined_map() && (held_groups_ & ~previous_groups).any())
    return start_incarnation();
  metadata_.persist_records();
}

Detached TrustMachine::maintain_metadata() {
  while (true) {
    if (!metadata_.is_current()) {
      const Status status = co_await load_metadata();
      disk_.record_heartbeat(status);
    }
    co_await metadata_.persist_records();
    co_await scheduler_.sleep_for(kHeartbeatInterval);
  }
}

Future<Status> TrustMachine::load_metadata() {
  const Result<DiskMetadata::Records> records = co_await metadata_.read_records();
  if (!records) co_return records.error();
  if (metadata_.is_current()) co_return Status();
  metadata_.load_cluster(*records, accepts_data_loss_);
  const bool has_identity = records->identity.has_value();
  pb::DiskIdentity identity = records->identity.value_or(pb::DiskIdentity());
  if (!has_identity) {
    identity.set_disk_id(random_());
    identity.set_is_empty(true);
  }
  identity.DiscardUnknownFields();
  const bool is_from_earlier_release = has_identity && identity.process_numbers().empty();
  if (identity.node_id().empty()) identity.set_node_id(node_id_);
  auto& incarnations = *identity.mutable_initial_incarnations();
  if (incarnations.size() == kMaxInitialIncarnations) incarnations.erase(incarnations.begin());
  if (!has_identity || !incarnations.empty()) incarnations.Add(disk_.peek_incarnation());
  if (!has_identity || accepts_data_loss_ || readmits_disk_) identity.set_adopts_losses(true);
  initial_disk_version_ = make_disk_version(identity, node_id_);
  if (identity.verified_version().process_number() == initial_disk_version_.process_number())
    *identity.mutable_verified_version() = initial_disk_version_;
  if (accepts_data_loss_) {
    identity.clear_unchecked_version();
    identity.clear_is_rolled_back();
  } else if (!identity.is_empty() && !identity.has_unchecked_version()) {
    *identity.mutable_unchecked_version() = initial_disk_version_;
  }
  processes_.merge_numbers(identity.process_numbers());
  processes_.renew_own_number();
  metadata_.set_identity(std::move(identity));
  if (accepts_data_loss_) {
    log_warning("store {} accepts the loss of what its disk lacks", node_id_);
    losses_.accept_loss(random_(), node_id_);
    metadata_.get_identity().set_node_id(node_id_);
  }
  if (is_from_earlier_release) losses_.assume_unrecorded_loss();
  // The file can be left over, or from a backup, and so cannot be about the loss of this start.
  if (retires_former_disks_ && !accepts_data_loss_) losses_.retire_losses();
  if (readmits_disk_)
    log_warning("store {} readmits its disk: repeat the erasures since the loss", node_id_);
  losses_.load_identity();
  reset_trust(metadata_.get_identity().is_empty() && !accepts_data_loss_ ? pb::TRUST_EMPTY
                                                                         : pb::TRUST_RECOVERING);
  compare_reported_version();
  check_for_rollback();
  if (disk_.get_state().has_lost_writes)
    log_warning("store {} has dropped the end of its index log, which is incomplete", node_id_);
  apply_map();
  co_return Status();
}

}  // namespace cuckoo::store
