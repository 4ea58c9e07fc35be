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
      placement_(environment, [this] { apply_map(); }, true) {
  maintain_metadata();
}

Future<Status> Replica::await_job(uint64_t incarnation, Future<Status> job) {
  const Status status = co_await job;
  co_return status ? check_incarnation(incarnation) : status;
}

Future<Status> Replica::run_write(ChunkStore::WriteJob job) {
  const uint64_t incarnation = get_incarnation();
  write_start_times_.push_back(environment.scheduler.now());
  const uint64_t reset_count = reset_count_;
  const uint64_t write_number = ++started_write_number_;
  bool has_writes = false;
  const auto run_marked_job = [&](DiskTransaction& transaction) {
    // After a reset, the mark would cover writes that the reset has lost.
    if (chunk_store_.get_state().reset_count != reset_count) return;
    job(transaction);
    has_writes = transaction.has_writes();
    if (has_writes) store_write_mark(transaction, incarnation, write_number);
  };
  auto pending_job = chunk_store_.run_write(run_marked_job);
  Status status = co_await pending_job;
  if (status) status = check_incarnation(incarnation);
  if (status && has_writes) synced_write_number_ = std::max(synced_write_number_, write_number);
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

bool Replica::is_ready() const {
  if (!is_loaded() || trust_ < pb::TRUST_UNCHECKED || !check_writable()) return false;
  return trust_ == pb::TRUST_VERIFIED || filter_unknown_fences(current_groups_).none();
}

bool Replica::has_joined_map() const {
  const pb::PlacementMap& map = *placement_.get_map();
  const std::optional<StoreIndex> index = find_store(map, node_id);
  return index && map.stores(*index).first_incarnation() == incarnation_;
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
          : current_groups_ & ~get_verified_groups(Comparison::kBlobs);
  return filter_unknown_fences(unverified_groups | (joined_groups_ & unsynchronized_groups_));
}

GroupSet Replica::filter_unknown_fences(GroupSet groups) const {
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

pb::Trust Replica::get_trust() {
  observe_reset();
  return trust_;
}

pb::Trust Replica::get_group_trust(uint32_t group_index, Comparison comparison) {
  return get_verified_groups(comparison)[group_index] ? pb::TRUST_VERIFIED : trust_;
}

const GroupSet& Replica::get_verified_groups(Comparison comparison) {
  observe_reset();
  return verified_groups_[static_cast<size_t>(comparison)];
}

void Replica::mark_group_verified(uint32_t group_index, Comparison comparison,
                                  bool has_skipped_replica) {
  if (!is_metadata_current_ || trust_ == pb::TRUST_VERIFIED) return;
  raise_rebuild_version();
  verified_groups_[static_cast<size_t>(comparison)].set(group_index);
  is_presumed_intact_ |= has_skipped_replica && !identity_->is_damaged() && !accepts_data_loss();
}

void Replica::forget_comparisons() {
  verified_groups_ = {};
  is_presumed_intact_ = false;
  has_raised_rebuild_version_ = false;
  synchronized_epochs_.fill(0);
  fence_epochs_.fill(0);
}

Duration Replica::get_intact_duration() {
  if (get_trust() < pb::TRUST_UNCHECKED || accepts_data_loss()) return {};
  return environment.scheduler.now() - last_damaged_time_;
}

void Replica::set_trust(pb::Trust trust) {
  if (identity_->is_damaged() || accepts_data_loss()) {
    last_damaged_time_ = environment.scheduler.now();
    identity_->set_damaged_incarnation(incarnation_);
  }
  trust_ = trust;
  identity_->set_is_damaged(trust < pb::TRUST_UNCHECKED);
  identity_->set_is_empty(trust == pb::TRUST_EMPTY);
}

void Replica::raise_rebuild_version() {
  if (!is_metadata_current_ || !(identity_->is_damaged() || accepts_data_loss())) return;
  const pb::PlacementMap& map = *placement_.get_map();
  const std::optional<StoreIndex> index = find_store(map, node_id);
  const uint64_t min_version = std::max(write_marks_.get_max_rebuild_version() + 1,
                                        index ? map.stores(*index).rebuild_version() : 0);
  // The map lists each new value under a new version, which must not cause another.
  if (std::exchange(has_raised_rebuild_version_, true) && get_rebuild_version() >= min_version)
    return;
  identity_->set_rebuild_version(std::max({get_rebuild_version(), map.version(), min_version}));
}

void Replica::record_acknowledgement() {
  has_acknowledged_write_ = true;
  raise_rebuild_version();
}

void Replica::mark_verified() {
  if (!is_metadata_current_) return;
  // The earlier value can be from an outdated map.
  has_raised_rebuild_version_ = false;
  raise_rebuild_version();
  set_trust(pb::TRUST_VERIFIED);
  identity_->set_accepts_data_loss(false);
  identity_->set_node_id(node_id);
  verified_groups_ = {};
  write_marks_ = {.stored = std::move(write_marks_.stored)};
}

void Replica::raise_revision_floor(uint32_t revision_floor) {
  if (revision_floor <= get_revision_floor()) return;
  identity_->set_revision_floor(revision_floor);
  persist_metadata();
}

pb::WriteMark Replica::get_write_mark() {
  pb::WriteMark mark;
  if (get_trust() < pb::TRUST_UNCHECKED && !has_acknowledged_write_) return mark;
  mark.set_incarnation(get_incarnation());
  mark.set_write_number(synced_write_number_);
  mark.set_rebuild_version(get_rebuild_version());
  return mark;
}

void Replica::check_write_mark(const pb::WriteMark& mark, bool is_from_mixer) {
  if (mark.incarnation() == get_incarnation() || mark.incarnation() == 0) return;
  if (trust_ != pb::TRUST_VERIFIED) {
    write_marks_.add_witnessed_mark(mark, is_from_mixer);
    return assess_disk();
  }
  if (mark.rebuild_version() < get_rebuild_version()) return;
  // A complete comparison has made up for a rollback, but not for another process with this id.
  const bool is_of_other_process = !write_marks_.stored.contains(mark.incarnation());
  if ((is_presumed_intact_ || is_of_other_process) && write_marks_.lacks_write(mark))
    restart_comparison(mark);
}

void Replica::check_poll(const pb::PollChangesRequest& request) {
  if (std::ranges::count(request.replaced_incarnations(), get_incarnation()) != 0)
    restart_comparison(request.write_mark());
  check_write_mark(request.write_mark(), false);
  for (const pb::WriteMark& mark : request.kept_marks()) check_write_mark(mark, false);
}

void Replica::restart_comparison(const pb::WriteMark& mark) {
  log_warning(
      "store {} may lack writes that were acknowledged under its id, and compares its files with "
      "its peers'",
      node_id);
  write_marks_.add_witnessed_mark(mark, false);
  start_incarnation();
}

void Replica::assess_disk() {
  if (!is_metadata_current_ || trust_ == pb::TRUST_VERIFIED) return;
  // Another store's rebuild makes up for none of this store's writes.
  const uint64_t rebuild_version = identity_->node_id() == node_id ? get_rebuild_version() : 0;
  if (accepts_data_loss_) {
    identity_->set_accepts_data_loss(true);
    set_trust(pb::TRUST_UNCHECKED);
  } else if (identity_->is_damaged()) {
    set_trust(identity_->is_empty() ? pb::TRUST_EMPTY : pb::TRUST_DAMAGED);
  } else if (write_marks_.is_rolled_back(rebuild_version) || get_disk_state().has_lost_writes) {
    log_warning("store {} has lost synced writes: its disk is another one or older", node_id);
    set_trust(pb::TRUST_DAMAGED);
    forget_comparisons();
    apply_map();
    persist_metadata();
  } else {
    set_trust(write_marks_.has_acknowledged_mark(rebuild_version) && !accepts_data_loss()
                  ? pb::TRUST_PRESUMED
                  : pb::TRUST_UNCHECKED);
  }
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
  write_marks_.add_witnessed_mark(get_write_mark(), trust_ >= pb::TRUST_PRESUMED);
  start_incarnation();
}

void Replica::start_incarnation() {
  has_acknowledged_write_ = false;
  incarnation_ = environment.random();
  incarnation_start_ = environment.scheduler.now();
  trust_ = pb::TRUST_EMPTY;
  if (std::exchange(is_metadata_current_, false)) accepts_data_loss_ = false;
  synced_write_number_ = 0;
  synced_map_version_ = 0;
  forget_comparisons();
  apply_map();
  load_metadata();
}

void Replica::apply_map() {
  if (!is_loaded()) return;
  const pb::PlacementMap& map = *placement_.get_map();
  const std::optional<StoreIndex> own_index = find_store(map, node_id);
  const uint64_t first_incarnation = own_index ? map.stores(*own_index).first_incarnation() : 0;
  if (has_joined_map()) mark_verified();
  if (own_index && is_metadata_current_ && trust_ == pb::TRUST_EMPTY &&
      write_marks_.stored.contains(first_incarnation)) {
    // The store joined the map with this disk, and restarted before it recorded that.
    identity_->set_rebuild_version(
        std::max(get_rebuild_version(), map.stores(*own_index).first_map_version()));
    set_trust(pb::TRUST_UNCHECKED);
    assess_disk();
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
    if (!is_metadata_current_) last_heartbeat_status_ = co_await load_metadata();
    co_await persist_metadata();
    co_await environment.scheduler.sleep_for(kHeartbeatInterval);
  }
}

Future<Status> Replica::load_metadata() {
  std::optional<std::string> identity_bytes;
  std::optional<std::string> map_bytes;
  WriteNumbers write_numbers;
  const auto read_metadata = [&](DiskReader& reader) {
    identity_bytes = reader.read_record(kIdentityKey);
    map_bytes = reader.read_record(kStoredMapKey);
    write_numbers = read_write_marks(reader);
  };
  const uint64_t incarnation = get_incarnation();
  Status status = co_await run_read(read_metadata);
  if (status) status = check_incarnation(incarnation);
  if (!status || is_metadata_current_) co_return status;
  pb::DiskIdentity identity;
  const bool has_identity = identity_bytes && identity.ParseFromString(*identity_bytes);
  if (map_bytes && !identity_) {
    placement_.set_secret_cluster_id(identity.secret_cluster_id(), options.secret_cluster_ids);
    placement_.load_map(*map_bytes, accepts_data_loss_);
  }
  is_metadata_current_ = true;
  write_marks_.stored = std::move(write_numbers);
  identity_ = std::move(identity);
  if (!has_identity) {
    identity_.emplace().set_disk_id(environment.random());
    set_trust(pb::TRUST_EMPTY);
  }
  last_damaged_time_ =
      environment.scheduler.now() - std::chrono::milliseconds(identity_->intact_duration_ms());
  if (identity_->node_id().empty()) identity_->set_node_id(node_id);
  if (accepts_data_loss_) log_warning("store {} accepts the loss of what its disk lacks", node_id);
  assess_disk();
  apply_map();
  co_return status;
}

Future<> Replica::persist_metadata() {
  observe_reset();
  if (!is_metadata_current_) co_return {};
  identity_->set_generation(identity_->generation() + 1);
  identity_->set_intact_duration_ms((environment.scheduler.now() - last_damaged_time_) / 1ms);
  if (placement_.is_cluster_confirmed()) {
    identity_->set_secret_cluster_id(options.cluster_id);
    placement_.set_secret_cluster_id(options.cluster_id, options.secret_cluster_ids);
  }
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
