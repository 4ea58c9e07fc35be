#include "store/replica/trust_machine.h"

#include "base/log.h"
#include "protocol/instance_hash.h"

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
      readmits_disk_(options.readmits_disk),
      retires_former_disks_(options.retires_former_disks && !options.accepts_data_loss) {
  if (options.accepts_data_loss) pending_loss_id_ = options.accepted_loss_id;
  maintain_metadata();
}

bool TrustMachine::is_ready() const {
  if (!losses_.is_disk_admitted() || trust_.get_trust() == pb::TRUST_EMPTY ||
      !disk_.check_writable())
    return false;
  return trust_.get_trust() == pb::TRUST_VERIFIED || filter_unknown_fences(current_groups_).none();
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
  metadata_.get_identity().clear_unchecked_version();
  metadata_.get_identity().clear_initial_incarnations();
  claim_disk();
}

void TrustMachine::observe_poll(const std::string& node_id,
                                const pb::PollChangesResponse& response) {
  const auto version = response.peer_disk_versions().find(node_id_);
  if (version != response.peer_disk_versions().end()) observe_disk_version(version->second);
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

std::optional<pb::DiskVersion> TrustMachine::get_disk_version() {
  if (get_trust() == pb::TRUST_EMPTY || metadata_.get_synced_identity().has_unchecked_version())
    return std::nullopt;
  pb::DiskVersion version = make_disk_version(metadata_.get_synced_identity(), node_id_);
  version.set_incarnation(disk_.peek_incarnation());
  return version;
}

void TrustMachine::observe_disk_version(const pb::DiskVersion& version) {
  if (version.incarnation() == disk_.get_incarnation() ||
      !is_older(observed_disk_version_, version))
    return;
  observed_disk_version_ = version;
  check_disk();
}

void TrustMachine::observe_report(const pb::StoreReport& report, const pb::EtcdWitness& etcd) {
  const bool is_first_report = !std::exchange(etcd_incarnation_id_, etcd.incarnation_id());
  record_reported_version(report.disk_version());
  observe_disk_version(report.disk_version());
  if (!report.is_disk_version_unknown()) witness_ = std::max(witness_, Witness::kReport);
  if (pending_loss_id_) resolve_pending_loss(report, etcd);
  check_disk();
  if (!is_first_report || get_loss_id().empty()) return;
  log_wait(metadata_.get_identity().is_empty()
               ? "its data_dir is empty or older than before. Check the mount"
               : "etcd has lost its report, so its disk may be an older copy");
}

void TrustMachine::resolve_pending_loss(const pb::StoreReport& report,
                                        const pb::EtcdWitness& etcd) {
  const std::string loss_id = *std::exchange(pending_loss_id_, std::nullopt);
  const auto is_own_loss = [&](const auto& loss) { return loss.second.node_id() == node_id_; };
  const bool is_first_loss =
      !report.is_disk_version_unknown() &&
      std::none_of(report.accepted_losses().begin(), report.accepted_losses().end(), is_own_loss);
  if (loss_id.empty() ? !is_first_loss : loss_id != make_loss_id()) {
    log_warning(
        "store {} ignores accept-data-loss, which may be left over or restored: the file does not "
        "have the id of the present loss (docs/runbooks/store-down.md)",
        node_id_);
    return load_losses();
  }
  log_warning("store {} accepts the loss of what its disk lacks", node_id_);
  losses_.accept_loss(random_(), node_id_, etcd);
  metadata_.get_identity().set_node_id(node_id_);
  load_losses();
  witness_ = Witness::kOperator;
  mark_recovering();
  ProcessNumbers reported_numbers;
  reported_numbers[node_id_] = observed_disk_version_.process_number();
  merge_process_numbers(reported_numbers);
}

// It changes with each recovery of etcd, and whenever a process of this store has counted.
std::string TrustMachine::make_loss_id() const {
  const std::string subject = fmt::format("{}/{}", node_id_, reported_process_number_);
  return fmt::format("{:016x}", protocol::hash_instance(subject, *etcd_incarnation_id_));
}

std::string TrustMachine::get_loss_id() const {
  // The next report would change the id if a peer has seen a later process.
  const bool is_waiting = etcd_incarnation_id_ && trust_.get_trust() == pb::TRUST_EMPTY &&
                          held_groups_.any() &&
                          observed_disk_version_.process_number() <= reported_process_number_;
  return is_waiting ? make_loss_id() : "";
}

void TrustMachine::log_wait(std::string_view cause) const {
  log_warning(
      "store {} does not count: {}. It waits for two verified replicas of each placement group, "
      "or for an accepted loss (docs/runbooks/store-down.md)",
      node_id_, cause);
}

void TrustMachine::check_disk() {
  if (!metadata_.is_current() || pending_loss_id_ || witness_ == Witness::kOperator ||
      trust_.get_trust() == pb::TRUST_VERIFIED || metadata_.get_identity().is_empty())
    return;
  pb::DiskIdentity& identity = metadata_.get_identity();
  if (identity.node_id() == node_id_ &&
      !is_older(unchecked_disk_version_, observed_disk_version_)) {
    if (witness_ == Witness::kReport && trust_.get_trust() == pb::TRUST_EMPTY) mark_recovering();
    return;
  }
  log_wait("it has lost synced writes, and its disk is another one or older");
  identity.clear_initial_incarnations();
  identity.set_is_empty(true);
  trust_ = TrustState();
  apply_map();
}

void TrustMachine::mark_recovering() {
  trust_.mark_recovering();
  metadata_.get_identity().clear_is_empty();
  metadata_.get_identity().clear_unchecked_version();
  metadata_.persist_records();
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
  const pb::DiskIdentity& synced = metadata_.get_synced_identity();
  if (trust_.get_trust() != pb::TRUST_EMPTY && !synced.has_unchecked_version()) {
    observed_disk_version_ =
        std::max(observed_disk_version_, make_disk_version(synced, node_id_), is_older);
  }
  disk_.start_incarnation();
  trust_ = TrustState();
  witness_ = Witness::kNone;
  etcd_incarnation_id_.reset();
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
  if (own_index && metadata_.is_current() && metadata_.get_identity().is_empty() &&
      std::ranges::count(metadata_.get_identity().initial_incarnations(), first_incarnation) != 0) {
    // The store joined the map with this disk, and restarted before it recorded that.
    metadata_.get_identity().clear_is_empty();
    check_disk();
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

void TrustMachine::load_losses() {
  if (std::exchange(retires_former_disks_, false)) losses_.retire_losses();
  if (std::exchange(readmits_disk_, false)) {
    log_warning("store {} readmits its disk: repeat the erasures since the loss", node_id_);
    metadata_.get_identity().set_adopts_losses(true);
  }
  losses_.load_identity();
}

Future<Status> TrustMachine::load_metadata() {
  const Result<DiskMetadata::Records> records = co_await metadata_.read_records();
  if (!records) co_return records.error();
  if (metadata_.is_current()) co_return Status();
  metadata_.load_cluster(*records, has_pending_loss());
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
  if (!has_identity) identity.set_adopts_losses(true);
  const pb::DiskVersion version = make_disk_version(identity, node_id_);
  if (identity.verified_version().process_number() == version.process_number())
    *identity.mutable_verified_version() = version;
  if (!identity.has_unchecked_version()) *identity.mutable_unchecked_version() = version;
  unchecked_disk_version_ = identity.unchecked_version();
  processes_.merge_numbers(identity.process_numbers());
  processes_.renew_own_number();
  metadata_.set_identity(std::move(identity));
  losses_.record_initial_version();
  if (is_from_earlier_release) losses_.assume_unrecorded_loss();
  if (!pending_loss_id_) load_losses();
  check_disk();
  if (disk_.get_state().has_lost_writes)
    log_warning("store {} has dropped the end of its index log, which is incomplete", node_id_);
  apply_map();
  co_return Status();
}

}  // namespace cuckoo::store
