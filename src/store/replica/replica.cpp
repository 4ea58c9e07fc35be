#include "store/replica/replica.h"

#include "base/log.h"

namespace cuckoo::store {
namespace {

constexpr Duration kHeartbeatInterval = 500ms;
/// The disk is slow if no write has been faster than kSlowWriteLatency for kSlowWindow.
constexpr Duration kSlowWriteLatency = 400ms;
constexpr Duration kSlowWindow = 3s;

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
  if (get_disk_state().free_bytes < options.reserved_bytes) {
    return Error{ErrorCode::kNoCapacity, "the store's disk is full"};
  }
  if (!write_start_times_.empty() &&
      environment.scheduler.now() - write_start_times_.front() > kAppendTimeout) {
    return Error{ErrorCode::kUnavailable, "the store's disk is stalled"};
  }
  return last_heartbeat_status_;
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
  GroupSet groups =
      get_trust() != pb::TRUST_VERIFIED ? current_groups_ : joined_groups_ & unsynchronized_groups_;
  for (const uint32_t group_index : to_group_indexes(groups)) {
    groups[group_index] =
        fence_epochs_[group_index] != placement_.get_map()->groups(group_index).epoch();
  }
  return groups;
}

void Replica::mark_fences_known(uint32_t group_index) {
  fence_epochs_[group_index] = placement_.get_map()->groups(group_index).epoch();
}

void Replica::mark_synchronized(uint32_t group_index) {
  synchronized_epochs_[group_index] = placement_.get_map()->groups(group_index).epoch();
  unsynchronized_groups_.reset(group_index);
}

std::vector<std::string> Replica::get_peer_addresses(RoomId room_id) {
  const pb::PlacementMap& map = *placement_.get_map();
  std::vector<std::string> addresses;
  for (const StoreIndex index : get_holders(get_group(map, room_id))) {
    const pb::PlacedStore& store = map.stores(index);
    if (store.node_id() == node_id || store.presence() == pb::PRESENCE_LOST) continue;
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

pb::Trust Replica::get_trust() {
  observe_reset();
  return trust_;
}

Duration Replica::get_intact_duration() {
  if (get_trust() == pb::TRUST_DAMAGED) return {};
  return environment.scheduler.now() - last_damaged_time_;
}

void Replica::raise_trust(pb::Trust trust) {
  if (trust_ == pb::TRUST_DAMAGED) last_damaged_time_ = environment.scheduler.now();
  trust_ = std::max(trust_, trust);
  is_identity_checked_ = true;
}

void Replica::check_identity(const pb::StoreReport& last_report) {
  if (!needs_identity_check()) return;
  const bool is_rolled_back =
      last_report.generation() != 0 && (last_report.disk_id() != identity_->disk_id() ||
                                        last_report.generation() > identity_->generation());
  if (is_rolled_back) {
    log_warning("store {} last reported generation {}, but its disk is another one or older ({})",
                node_id, last_report.generation(), identity_->generation());
    start_new_identity();
  }
  raise_trust(identity_->is_damaged() ? pb::TRUST_DAMAGED : pb::TRUST_PRESUMED);
}

void Replica::start_new_identity() {
  identity_.emplace();
  identity_->set_disk_id(environment.random());
  identity_->set_is_damaged(true);
  is_identity_checked_ = true;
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
  if (std::exchange(reset_count_, reset_count) != reset_count) {
    log_warning("store {} has lost its disk's contents and catches up from its peers", node_id);
    incarnation_ = environment.random();
    incarnation_start_ = environment.scheduler.now();
    trust_ = pb::TRUST_DAMAGED;
    synced_map_version_ = 0;
    synchronized_epochs_.fill(0);
    fence_epochs_.fill(0);
    start_new_identity();
    apply_map();
  }
}

void Replica::apply_map() {
  if (!is_loaded()) return;
  const pb::PlacementMap& map = *placement_.get_map();
  const std::optional<StoreIndex> own_index = find_store(map, node_id);
  if (own_index && map.stores(*own_index).first_incarnation() == incarnation_) {
    raise_trust(pb::TRUST_VERIFIED);
  }
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    const pb::PlacementGroup& group = map.groups(group_index);
    const size_t set_count = own_index ? std::ranges::count(group.store_indexes(), *own_index) : 0;
    const bool is_current = own_index && std::ranges::count(get_replicas(group), *own_index) != 0;
    held_groups_[group_index] = set_count != 0;
    current_groups_[group_index] = is_current;
    joined_groups_[group_index] =
        std::cmp_less(set_count * kReplicaCount, group.store_indexes_size());
    unsynchronized_groups_[group_index] = is_current && has_earlier_replicas(group) &&
                                          synchronized_epochs_[group_index] != group.epoch();
  }
  persist_metadata();
}

Detached Replica::maintain_metadata() {
  while (true) {
    if (!identity_) last_heartbeat_status_ = co_await load_metadata();
    if (identity_) co_await persist_metadata();
    co_await environment.scheduler.sleep_for(kHeartbeatInterval);
  }
}

Future<Status> Replica::load_metadata() {
  std::optional<std::string> identity_bytes;
  std::optional<std::string> map_bytes;
  const auto read_metadata = [&](DiskReader& reader) {
    identity_bytes = reader.read_record(kIdentityKey);
    map_bytes = reader.read_record(kStoredMapKey);
  };
  const Status status = co_await run_read(read_metadata);
  if (!status) co_return status;
  if (map_bytes) placement_.adopt_map(*map_bytes);
  if (!identity_bytes || !identity_.emplace().ParseFromString(*identity_bytes))
    start_new_identity();
  apply_map();
  co_return status;
}

Future<> Replica::persist_metadata() {
  observe_reset();
  // An unchecked disk keeps its generation, so that a rollback is still seen after another restart.
  if (is_identity_checked_) {
    identity_->set_generation(identity_->generation() + 1);
    identity_->set_is_damaged(trust_ == pb::TRUST_DAMAGED);
  }
  const bool is_checked = is_identity_checked_;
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
  if (is_checked) synced_identity_ = identity;
  if (map) synced_map_version_ = map->version();
  co_return {};
}

}  // namespace cuckoo::store
