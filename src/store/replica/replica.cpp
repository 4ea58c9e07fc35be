#include "store/replica/replica.h"

#include "base/log.h"
#include "store/replica/range_digests.h"

namespace cuckoo::store {
namespace {

constexpr Duration kHeartbeatInterval = 500ms;
/// The disk is slow if no write has been faster than kSlowWriteLatency for kSlowWindow.
constexpr Duration kSlowWriteLatency = 400ms;
constexpr Duration kSlowWindow = 3s;
constexpr int kMaxInitialIncarnations = 16;

bool is_older(const pb::DiskVersion& left, const pb::DiskVersion& right) {
  return std::pair(left.process_number(), left.generation()) <
         std::pair(right.process_number(), right.generation());
}

pb::DiskVersion make_disk_version(const pb::DiskIdentity& identity, const std::string& node_id) {
  pb::DiskVersion version;
  version.set_process_number(get_process_number(identity.process_numbers(), node_id));
  version.set_generation(identity.generation());
  return version;
}

}  // namespace

Replica::Replica(Environment environment, std::string node_id, ChunkStore& chunk_store,
                 StoreOptions options)
    : environment(environment),
      node_id(std::move(node_id)),
      options(options),
      chunk_store_(chunk_store),
      reset_count_(chunk_store.get_state().reset_count),
      incarnation_(environment.random()),
      incarnation_start_(environment.scheduler.now()),
      last_fast_write_time_(incarnation_start_),
      placement_(environment, [this] { apply_map(); }) {
  maintain_metadata();
}

void Replica::add_method_handler(const std::string& method, Transport::Handler handler) {
  environment.transport.set_method_handler(method, [this, handler](std::string request) {
    if (!is_loaded()) return make_ready_future<Result<std::string>>(make_no_map_error());
    return handler(std::move(request));
  });
}

Future<Status> Replica::await_job(uint64_t incarnation, Future<Status> job) {
  const Status status = co_await job;
  co_return status ? check_incarnation(incarnation) : status;
}

Future<Status> Replica::run_write(ChunkStore::WriteJob job) {
  const uint64_t incarnation = get_incarnation();
  write_start_times_.push_back(environment.scheduler.now());
  auto pending_job = await_job(incarnation, chunk_store_.run_write(std::move(job)));
  const Status status = co_await pending_job;
  write_start_times_.pop_front();
  co_return status;
}

Future<Status> Replica::run_read(ChunkStore::ReadJob job) {
  const uint64_t incarnation = get_incarnation();
  return await_job(incarnation, chunk_store_.run_read(std::move(job)));
}

Status Replica::check_writable() const {
  if (is_full()) {
    return Error{ErrorCode::kNoCapacity, "the store's disk is full"};
  }
  if (!write_start_times_.empty() &&
      environment.scheduler.now() - write_start_times_.front() > kAppendTimeout) {
    return Error{ErrorCode::kUnavailable, "the store's disk is stalled"};
  }
  return last_heartbeat_status_;
}

void Replica::mark_quarantine_compared(uint64_t quarantine_id) {
  if (!is_metadata_current_ || identity_->compared_quarantine_id() == quarantine_id) return;
  identity_->set_compared_quarantine_id(quarantine_id);
  persist_metadata();
}

bool Replica::is_ready() const {
  if (!is_loaded() || trust_.get_trust() == pb::TRUST_EMPTY || !check_writable()) return false;
  return trust_.get_trust() == pb::TRUST_VERIFIED || filter_unknown_fences(current_groups_).none();
}

bool Replica::has_joined_map() const {
  const pb::PlacementMap& map = *placement_.get_map();
  const std::optional<StoreIndex> index = find_store(map, node_id);
  return index && map.stores(*index).first_incarnation() == incarnation_ &&
         map.stores(*index).first_process_number() == processes_.get_number(node_id);
}

bool Replica::is_slow() const {
  return environment.scheduler.now() - last_fast_write_time_ > kSlowWindow;
}

Status Replica::check_epoch(RoomId room_id, uint64_t group_epoch) const {
  const uint64_t own_epoch = get_group(*placement_.get_map(), room_id).epoch();
  if (group_epoch == own_epoch) return {};
  return Error{ErrorCode::kConflict,
               fmt::format("group_epoch is {}, but the store has {}", group_epoch, own_epoch)};
}

GroupSet Replica::get_uncounted_groups() {
  const GroupSet unverified_groups =
      get_trust() == pb::TRUST_VERIFIED
          ? GroupSet()
          : current_groups_ & ~trust_.get_verified_groups(Comparison::kBlobs);
  return filter_unknown_fences(unverified_groups | (joined_groups_ & unsynchronized_groups_));
}

Status Replica::check_counted(RoomId room_id) {
  if (!get_uncounted_groups()[get_group_index(room_id)]) return {};
  return Error{ErrorCode::kUnavailable,
               "the store has not compared the room's group with a quorum"};
}

GroupSet Replica::filter_unknown_fences(GroupSet groups) const {
  for (const uint32_t group_index : to_group_indexes(groups)) {
    const uint64_t epoch = placement_.get_map()->groups(group_index).epoch();
    groups[group_index] = !trust_.has_compared(group_index, epoch, Comparison::kStates);
  }
  return groups;
}

std::vector<std::string> Replica::get_peer_addresses(RoomId room_id) {
  const pb::PlacementMap& map = *placement_.get_map();
  std::vector<std::string> addresses;
  for (const StoreIndex index : get_holders(get_group(map, room_id))) {
    const pb::PlacedStore& store = map.stores(index);
    if (store.node_id() == node_id) continue;
    const size_t position = environment.random.draw_index(addresses.size() + 1);
    addresses.insert(addresses.begin() + position, store.address());
  }
  std::ranges::partition(addresses, [&](const std::string& address) {
    return !unresponsive_addresses_.contains(address);
  });
  return addresses;
}

void Replica::set_peer_responsive(const std::string& address, bool is_responsive) {
  if (is_responsive) {
    unresponsive_addresses_.erase(address);
  } else {
    unresponsive_addresses_.insert(address);
  }
}

const TrustState& Replica::get_trust_state() {
  observe_reset();
  return trust_;
}

void Replica::mark_compared(uint32_t group_index, Comparison comparison) {
  if (!is_metadata_current_) return;
  trust_.mark_compared(group_index, placement_.get_map()->groups(group_index).epoch(), comparison);
  if (comparison == Comparison::kBlobs) unsynchronized_groups_.reset(group_index);
}

void Replica::mark_group_verified(uint32_t group_index, Comparison comparison) {
  if (is_metadata_current_) trust_.mark_group_verified(group_index, comparison);
}

void Replica::mark_verified() {
  if (!is_metadata_current_ || trust_.get_trust() == pb::TRUST_VERIFIED) return;
  trust_.mark_verified();
  verification_time_ = environment.scheduler.now();
  identity_->clear_is_empty();
  identity_->clear_initial_incarnations();
  identity_->set_node_id(node_id);
}

void Replica::reset_trust(pb::Trust trust) {
  trust_ = TrustState(trust);
  identity_->set_is_empty(trust == pb::TRUST_EMPTY);
}

std::optional<pb::DiskVersion> Replica::get_disk_version() {
  if (get_trust() == pb::TRUST_EMPTY) return std::nullopt;
  pb::DiskVersion version = make_disk_version(synced_identity_, node_id);
  version.set_incarnation(incarnation_);
  return version;
}

void Replica::observe_disk_version(const pb::DiskVersion& version) {
  if (version.incarnation() == get_incarnation() || !is_older(observed_disk_version_, version))
    return;
  observed_disk_version_ = version;
  check_for_rollback();
}

void Replica::check_for_rollback() {
  if (!is_metadata_current_ || accepts_data_loss_ || trust_.get_trust() != pb::TRUST_RECOVERING ||
      (identity_->node_id() == node_id && !is_older(initial_disk_version_, observed_disk_version_)))
    return;
  log_warning("store {} has lost synced writes: its disk is another one or older", node_id);
  identity_->clear_initial_incarnations();
  reset_trust(pb::TRUST_EMPTY);
  apply_map();
}

void Replica::merge_process_numbers(const ProcessNumbers& numbers) {
  observe_reset();
  const uint64_t own_number = processes_.get_number(node_id);
  if (!processes_.merge_numbers(numbers)) return;
  if (processes_.get_number(node_id) != own_number) {
    processes_.renew_own_number();
    if (trust_.has_counted()) {
      log_warning("another process has run as store {}, so this one compares its files again",
                  node_id);
      return start_incarnation();
    }
  }
  persist_metadata();
}

void Replica::merge_revision_floor(uint32_t revision_floor) {
  if (revision_floor <= get_revision_floor()) return;
  identity_->set_revision_floor(revision_floor);
  persist_metadata();
}

uint64_t Replica::get_incarnation() {
  observe_reset();
  return incarnation_;
}

Status Replica::check_incarnation(uint64_t incarnation) {
  if (get_incarnation() == incarnation) return {};
  return Error{ErrorCode::kUnavailable, "the store's disk was reset"};
}

Status Replica::check_unchanged(uint64_t incarnation, RoomId room_id, uint64_t group_epoch) {
  const Status status = check_incarnation(incarnation);
  return status ? check_epoch(room_id, group_epoch) : status;
}

void Replica::observe_reset() {
  const uint64_t reset_count = chunk_store_.get_state().reset_count;
  if (std::exchange(reset_count_, reset_count) == reset_count) return;
  log_warning("store {} has reopened its files and compares them with its peers'", node_id);
  disk_open_time_ = environment.scheduler.now();
  has_seen_move_ = false;
  start_incarnation();
}

void Replica::start_incarnation() {
  if (trust_.get_trust() != pb::TRUST_EMPTY) {
    observed_disk_version_ =
        std::max(observed_disk_version_, make_disk_version(synced_identity_, node_id), is_older);
  }
  incarnation_ = environment.random();
  incarnation_start_ = environment.scheduler.now();
  trust_ = TrustState();
  if (std::exchange(is_metadata_current_, false)) accepts_data_loss_ = false;
  synced_map_version_ = 0;
  apply_map();
  load_metadata();
}

void Replica::apply_map() {
  if (!is_loaded()) return;
  const pb::PlacementMap& map = *placement_.get_map();
  ProcessNumbers first_numbers;
  for (const pb::PlacedStore& store : map.stores())
    first_numbers[store.node_id()] = store.first_process_number();
  merge_process_numbers(first_numbers);
  const std::optional<StoreIndex> own_index = find_store(map, node_id);
  const uint64_t first_incarnation = own_index ? map.stores(*own_index).first_incarnation() : 0;
  if (has_joined_map()) mark_verified();
  if (own_index && is_metadata_current_ && trust_.get_trust() == pb::TRUST_EMPTY &&
      std::ranges::count(identity_->initial_incarnations(), first_incarnation) != 0) {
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
    current_groups_[group_index] = is_current;
    joined_groups_[group_index] =
        std::cmp_less(set_count * kReplicaCount, group.store_indexes_size());
    unsynchronized_groups_[group_index] =
        is_current && has_earlier_replicas(group) &&
        !trust_.has_compared(group_index, group.epoch(), Comparison::kBlobs);
  }
  if (!has_seen_current_map_ && trust_.get_trust() == pb::TRUST_VERIFIED && !has_joined_map() &&
      (held_groups_ & ~previous_groups).any())
    return start_incarnation();
  persist_metadata();
}

uint64_t Replica::promise_incarnation(uint64_t cluster_incarnation, uint64_t recovery_id) {
  if (!is_metadata_current_) return 0;
  // An earlier recovery may have begun the incarnation that it was promised.
  if (recovery_id != identity_->recovery_id())
    cluster_incarnation = std::max(cluster_incarnation, identity_->min_incarnation() + 1);
  if (cluster_incarnation > identity_->min_incarnation()) {
    identity_->set_min_incarnation(cluster_incarnation);
    identity_->set_recovery_id(recovery_id);
    persist_metadata();
  }
  return identity_->min_incarnation();
}

void Replica::load_etcd_witness(pb::EtcdWitness witness) {
  const MapPointer& map = placement_.get_map();
  // The disk is from a release without witnesses, or has not recorded its first one.
  if (witness.cluster_id() == 0 && map) witness.set_cluster_id(map->cluster_id());
  environment.etcd_guard.load_witness(std::move(witness));
}

Detached Replica::maintain_metadata() {
  while (true) {
    if (!is_metadata_current_) last_heartbeat_status_ = co_await load_metadata();
    co_await persist_metadata();
    co_await environment.scheduler.sleep_for(kHeartbeatInterval);
  }
}

Future<Status> Replica::migrate_disk() {
  uint32_t next_group = 0;
  const auto check_digests = [&](DiskReader& reader) {
    if (has_current_digests(reader)) next_group = kGroupCount;
  };
  const auto rebuild_groups = [&](DiskTransaction& transaction) {
    next_group = rebuild_digests(transaction, next_group);
  };
  Status status = co_await run_read(check_digests);
  while (status && next_group < kGroupCount) status = co_await run_write(rebuild_groups);
  co_return status;
}

Future<Status> Replica::load_metadata() {
  std::optional<std::string> identity_bytes;
  std::optional<std::string> map_bytes;
  const auto read_metadata = [&](DiskReader& reader) {
    identity_bytes = reader.read_record(kIdentityKey);
    map_bytes = reader.read_record(kStoredMapKey);
  };
  const uint64_t incarnation = get_incarnation();
  Status status = co_await migrate_disk();
  if (status) status = co_await run_read(read_metadata);
  if (status) status = check_incarnation(incarnation);
  if (!status || is_metadata_current_) co_return status;
  pb::DiskIdentity identity;
  const bool has_identity = identity_bytes && identity.ParseFromString(*identity_bytes);
  if (map_bytes && !identity_) {
    placement_.load_map(*map_bytes, accepts_data_loss_);
    if (!accepts_data_loss_) load_etcd_witness(identity.etcd_witness());
  }
  is_metadata_current_ = true;
  if (!has_identity) {
    identity.Clear();
    identity.set_disk_id(environment.random());
    identity.set_is_empty(true);
  }
  identity.DiscardUnknownFields();
  if (identity.node_id().empty()) identity.set_node_id(node_id);
  auto& incarnations = *identity.mutable_initial_incarnations();
  if (incarnations.size() == kMaxInitialIncarnations) incarnations.erase(incarnations.begin());
  if (!has_identity || !incarnations.empty()) incarnations.Add(incarnation_);
  initial_disk_version_ = make_disk_version(identity, node_id);
  processes_.merge_numbers(identity.process_numbers());
  processes_.renew_own_number();
  identity_ = std::move(identity);
  if (accepts_data_loss_) {
    log_warning("store {} accepts the loss of what its disk lacks", node_id);
    identity_->set_node_id(node_id);
  }
  reset_trust(identity_->is_empty() && !accepts_data_loss_ ? pb::TRUST_EMPTY
                                                           : pb::TRUST_RECOVERING);
  check_for_rollback();
  if (get_disk_state().has_lost_writes)
    log_warning("store {} has dropped the end of its index log, which is incomplete", node_id);
  apply_map();
  co_return status;
}

Future<> Replica::persist_metadata() {
  observe_reset();
  if (!is_metadata_current_) co_return {};
  has_seen_current_map_ |= placement_.has_read_etcd();
  identity_->set_generation(identity_->generation() + 1);
  *identity_->mutable_process_numbers() = processes_.get_numbers();
  if (placement_.has_read_etcd() && !placement_.is_foreign())
    *identity_->mutable_etcd_witness() = environment.etcd_guard.get_witness();
  const pb::DiskIdentity identity = *identity_;
  const MapPointer map =
      placement_.get_version() == synced_map_version_ ? nullptr : placement_.get_map();
  const auto write_metadata = [&](DiskTransaction& transaction) {
    transaction.write_record(kIdentityKey, identity.SerializeAsString());
    if (map) transaction.write_record(kStoredMapKey, map->SerializeAsString());
  };
  const Time start_time = environment.scheduler.now();
  last_heartbeat_status_ = co_await run_write(write_metadata);
  if (!last_heartbeat_status_) co_return {};
  const Time now = environment.scheduler.now();
  if (now - start_time < kSlowWriteLatency) last_fast_write_time_ = now;
  synced_identity_ = identity;
  if (map) synced_map_version_ = map->version();
  co_return {};
}

}  // namespace cuckoo::store
