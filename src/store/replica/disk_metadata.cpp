#include "store/replica/disk_metadata.h"

#include "store/replica/range_digests.h"
#include "store/replica/take_table.h"

namespace cuckoo::store {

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

Future<Result<DiskMetadata::Records>> DiskMetadata::read_records() {
  Records records;
  const auto read_metadata = [&](DiskReader& reader) {
    const std::optional<std::string> bytes = reader.read_record(kIdentityKey);
    if (bytes && !records.identity.emplace().ParseFromString(*bytes)) records.identity.reset();
    records.map_bytes = reader.read_record(kStoredMapKey);
  };
  const uint64_t incarnation = disk_.get_incarnation();
  Status status = co_await migrate_disk();
  if (status) status = co_await disk_.run_read(read_metadata);
  if (status) status = disk_.check_incarnation(incarnation);
  if (!status) co_return status.error();
  co_return records;
}

void DiskMetadata::load_cluster(const Records& records, bool may_change_cluster) {
  if (!records.map_bytes || identity_) return;
  placement_.load_map(*records.map_bytes, may_change_cluster);
  if (may_change_cluster) {
    loaded_map_ = parse_placement_map(*records.map_bytes);
    return;
  }
  pb::EtcdWitness witness = records.identity.value_or(pb::DiskIdentity()).etcd_witness();
  const MapPointer& map = placement_.get_map();
  // The disk is from a release without witnesses, or has not recorded its first one.
  if (witness.cluster_id() == 0 && map) witness.set_cluster_id(map->cluster_id());
  environment_.etcd_guard.load_witness(std::move(witness));
}

void DiskMetadata::set_identity(pb::DiskIdentity identity) {
  identity_ = std::move(identity);
  is_current_ = true;
}

void DiskMetadata::invalidate_identity() {
  is_current_ = false;
  synced_map_version_ = 0;
}

Future<Status> DiskMetadata::migrate_disk() {
  uint32_t next_group = 0;
  const auto check_digests = [&](DiskReader& reader) {
    if (has_current_digests(reader)) next_group = kGroupCount;
  };
  const auto rebuild_groups = [&](DiskTransaction& transaction) {
    next_group = rebuild_digests(transaction, next_group);
  };
  Status status = co_await disk_.run_read(check_digests);
  while (status && next_group < kGroupCount) status = co_await disk_.run_write(rebuild_groups);
  co_return status;
}

Future<> DiskMetadata::persist_records() {
  disk_.observe_reset();
  if (!is_current_) co_return {};
  has_seen_current_map_ |= placement_.has_read_etcd();
  if (loaded_map_ && !is_same_cluster(*loaded_map_, *placement_.get_map())) {
    // The disk's versions and losses say nothing about the cluster that it joins.
    loaded_map_ = nullptr;
    identity_->clear_accepted_losses();
    identity_->set_is_empty(true);
  }
  identity_->set_generation(identity_->generation() + 1);
  *identity_->mutable_process_numbers() = processes_.get_numbers();
  if (placement_.has_read_etcd() && !placement_.is_foreign())
    *identity_->mutable_etcd_witness() = environment_.etcd_guard.get_witness();
  const pb::DiskIdentity identity = *identity_;
  const MapPointer map =
      placement_.get_version() == synced_map_version_ ? nullptr : placement_.get_map();
  const auto write_metadata = [&](DiskTransaction& transaction) {
    transaction.write_record(kIdentityKey, identity.SerializeAsString());
    if (map) transaction.write_record(kStoredMapKey, map->SerializeAsString());
  };
  const Time start_time = environment_.scheduler.now();
  const Status status = co_await disk_.run_write(write_metadata);
  disk_.record_heartbeat(status, start_time);
  if (!status) co_return {};
  synced_identity_ = identity;
  if (map) synced_map_version_ = map->version();
  co_return {};
}

void DiskMetadata::mark_quarantine_compared(uint64_t quarantine_id) {
  if (!is_current_ || identity_->compared_quarantine_id() == quarantine_id) return;
  identity_->set_compared_quarantine_id(quarantine_id);
  persist_records();
}

void DiskMetadata::merge_revision_floor(uint32_t revision_floor) {
  if (revision_floor <= get_revision_floor()) return;
  identity_->set_revision_floor(revision_floor);
  persist_records();
}

uint64_t DiskMetadata::promise_incarnation(uint64_t cluster_incarnation, uint64_t recovery_id) {
  if (!is_current_) return 0;
  // An earlier recovery may have begun the incarnation that it was promised.
  if (recovery_id != identity_->recovery_id())
    cluster_incarnation = std::max(cluster_incarnation, identity_->min_incarnation() + 1);
  if (cluster_incarnation > identity_->min_incarnation()) {
    identity_->set_min_incarnation(cluster_incarnation);
    identity_->set_recovery_id(recovery_id);
    persist_records();
  }
  return identity_->min_incarnation();
}

}  // namespace cuckoo::store
