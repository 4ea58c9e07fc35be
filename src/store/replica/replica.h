#pragma once

#include <deque>
#include <set>

#include "store/replica/process_registry.h"
#include "store/replica/store_node.h"
#include "store/replica/take_table.h"
#include "store/replica/trust_state.h"

namespace cuckoo::store {

/// Returns `response` if `status` is a success.
template <typename Response>
Result<Response> make_response(const Status& status, Response response = {}) {
  if (!status) return status.error();
  return response;
}

/// What the services of one store node share: its disk, its view of the placement map, and how far
/// its contents can be trusted.
class Replica {
 public:
  Replica(Environment environment, std::string node_id, ChunkStore& chunk_store,
          StoreOptions options);

  const Environment environment;
  const std::string node_id;
  const StoreOptions options;

  /// Registers `method` as the handler of Request. It is called only once is_loaded().
  template <typename Service, typename Response, typename Request>
  void add_handler(Service& service, Future<Result<Response>> (Service::*method)(Request)) {
    environment.transport.set_handler<Request>([this, &service, method](Request request) {
      if (!is_loaded()) return make_ready_future<Result<Response>>(make_no_map_error());
      return (service.*method)(std::move(request));
    });
  }

  /// The same for a handler that parses the request itself.
  void add_method_handler(const std::string& method, Transport::Handler handler);

  /// Like ChunkStore's, but also fail if the disk was reset while the job was pending.
  Future<Status> run_write(ChunkStore::WriteJob job);
  Future<Status> run_read(ChunkStore::ReadJob job);
  /// Fails if the disk is full, failing or stalled.
  [[nodiscard]] Status check_writable() const;
  [[nodiscard]] bool is_full() const {
    return get_disk_state().free_bytes < options.reserved_bytes;
  }
  [[nodiscard]] bool is_slow() const;
  [[nodiscard]] DiskState get_disk_state() const { return chunk_store_.get_state(); }
  void delete_quarantined_files(uint64_t quarantine_id) {
    if (!identity_->keeps_quarantined_files()) chunk_store_.delete_quarantined_files(quarantine_id);
  }
  /// Disables delete_quarantined_files() until the next quarantine.
  void keep_quarantined_files() {
    if (is_metadata_current_) identity_->set_keeps_quarantined_files(true);
  }
  /// Records that the disk has heard of every take in those files. The next quarantine discards it.
  void mark_quarantine_compared(uint64_t quarantine_id);

  /// True once the disk's metadata is read and a placement map of its cluster is known.
  [[nodiscard]] bool is_loaded() const {
    return identity_ && placement_.get_map() && !placement_.is_foreign();
  }
  /// False from a reset until the disk's metadata is read again.
  [[nodiscard]] bool is_metadata_current() const { return is_metadata_current_; }
  [[nodiscard]] bool is_ready() const;
  /// True if the store entered the placement map in this incarnation. Requires is_loaded().
  [[nodiscard]] bool has_joined_map() const;
  PlacementCache& get_placement() { return placement_; }
  [[nodiscard]] const PlacementCache& get_placement() const { return placement_; }
  QuorumCaller make_caller() { return {environment.transport, placement_}; }
  /// Fails with kConflict unless the room's group has `group_epoch`.
  [[nodiscard]] Status check_epoch(RoomId room_id, uint64_t group_epoch) const;
  /// The groups that write to this store.
  [[nodiscard]] const GroupSet& get_current_groups() const { return current_groups_; }
  /// Those, and the groups that have this store in an earlier replica set.
  [[nodiscard]] const GroupSet& get_held_groups() const { return held_groups_; }
  /// Current groups that keep an earlier replica set until this store has synchronized.
  [[nodiscard]] const GroupSet& get_unsynchronized_groups() const { return unsynchronized_groups_; }
  /// Groups in which this store may have missed a fence, so that its acknowledgements do not count.
  GroupSet get_uncounted_groups();
  /// Fails with kUnavailable if the room's group is one of those.
  Status check_counted(RoomId room_id);
  /// Groups that have no read quorum, as far as this store's polls show.
  [[nodiscard]] const GroupSet& get_waiting_groups() const { return waiting_groups_; }
  void set_waiting_groups(const GroupSet& groups) { waiting_groups_ = groups; }

  /// Addresses of the room's other holders, the responsive ones first. Includes lost ones: giving
  /// up on both a corrupt copy and a lost store's would write off two replicas.
  std::vector<std::string> get_peer_addresses(RoomId room_id);
  [[nodiscard]] const std::set<std::string>& get_unresponsive_addresses() const {
    return unresponsive_addresses_;
  }
  void set_peer_responsive(const std::string& address, bool is_responsive);

  const TrustState& get_trust_state();
  pb::Trust get_trust() { return get_trust_state().get_trust(); }
  pb::Trust get_group_trust(uint32_t group_index, Comparison comparison) {
    return get_trust_state().get_group_trust(group_index, comparison);
  }
  /// Records a comparison with a quorum of the group's present replica sets.
  void mark_compared(uint32_t group_index, Comparison comparison);
  void mark_group_verified(uint32_t group_index, Comparison comparison);
  void mark_verified();
  /// Requires TRUST_VERIFIED.
  [[nodiscard]] Time get_verification_time() const { return verification_time_; }
  /// Returns what this disk has synced, or nothing with TRUST_EMPTY.
  std::optional<pb::DiskVersion> get_disk_version();
  /// Lowers TRUST_RECOVERING to TRUST_EMPTY if the disk is older than `version`, which another node
  /// has seen. A second disk that has lost writes then stops the group instead of losing them.
  void observe_disk_version(const pb::DiskVersion& version);

  [[nodiscard]] const ProcessRegistry& get_processes() const { return processes_; }
  /// For a response that counts in a quorum of `groups`. Call it after the disk job.
  [[nodiscard]] ProcessNumbers list_process_numbers(const GroupSet& groups) const {
    return processes_.list_numbers(*placement_.get_map(), groups);
  }
  [[nodiscard]] ProcessNumbers list_process_numbers(RoomId room_id) const {
    return list_process_numbers(GroupSet().set(get_group_index(room_id)));
  }
  /// Starts writing them to the disk. Starts a new incarnation if they show that another process
  /// has replaced this one.
  void merge_process_numbers(const ProcessNumbers& numbers);

  [[nodiscard]] uint32_t get_revision_floor() const { return identity_->revision_floor(); }
  /// Takes over a peer's, which only an earlier version can have set.
  void merge_revision_floor(uint32_t revision_floor);
  /// Random. Changes when the disk is reset.
  uint64_t get_incarnation();
  /// Fails if the disk has been reset since get_incarnation() returned `incarnation`.
  Status check_incarnation(uint64_t incarnation);
  /// Ends a request of several disk jobs: fails if the disk was reset or the group moved meanwhile.
  Status check_unchanged(uint64_t incarnation, RoomId room_id, uint64_t group_epoch);
  [[nodiscard]] Time get_incarnation_start() const { return incarnation_start_; }
  /// The start of the process, or the last reset. Later incarnations can have the same files.
  [[nodiscard]] Time get_disk_open_time() const { return disk_open_time_; }
  /// True if one of the store's groups has had an earlier replica set since that time.
  [[nodiscard]] bool has_seen_move() const { return has_seen_move_; }
  /// Raises and returns DiskIdentity.min_incarnation, which may not be synced yet, or 0 if it is
  /// unknown.
  uint64_t promise_incarnation(uint64_t cluster_incarnation, uint64_t recovery_id);
  /// Has generation 0 until the identity is synced.
  [[nodiscard]] const pb::DiskIdentity& get_synced_identity() const { return synced_identity_; }

 private:
  Detached maintain_metadata();
  Future<Status> load_metadata();
  void load_etcd_witness(pb::EtcdWitness witness);
  Future<> persist_metadata();
  /// Computes the range digests of a disk that lacks them.
  Future<Status> migrate_disk();
  /// Forgets every comparison. `trust` is not TRUST_VERIFIED.
  void reset_trust(pb::Trust trust);
  void check_for_rollback();
  [[nodiscard]] GroupSet filter_unknown_fences(GroupSet groups) const;
  /// Starts a new incarnation if the disk has been reset.
  void observe_reset();
  void start_incarnation();
  Future<Status> await_job(uint64_t incarnation, Future<Status> job);
  void apply_map();

  ChunkStore& chunk_store_;
  uint64_t reset_count_;
  uint64_t incarnation_;
  Time incarnation_start_;
  Time disk_open_time_ = incarnation_start_;
  bool has_seen_move_ = false;
  TrustState trust_;
  Time verification_time_;
  ProcessRegistry processes_{node_id, environment.random};
  /// The disk's when this incarnation read it, and the newest that is known of an earlier one.
  pb::DiskVersion initial_disk_version_;
  pb::DiskVersion observed_disk_version_;
  std::optional<pb::DiskIdentity> identity_;
  pb::DiskIdentity synced_identity_;
  bool is_metadata_current_ = false;
  bool accepts_data_loss_ = options.accepts_data_loss;
  uint64_t synced_map_version_ = 0;

  std::deque<Time> write_start_times_;
  Time last_fast_write_time_;
  Status last_heartbeat_status_;

  GroupSet current_groups_;
  GroupSet held_groups_;
  /// Until etcd has shown its map, a later one can have groups in which the store has acknowledged
  /// writes before its start.
  bool has_seen_current_map_ = false;
  /// Current groups with an earlier replica set that lacks this store.
  GroupSet joined_groups_;
  GroupSet unsynchronized_groups_;
  GroupSet waiting_groups_;
  std::set<std::string> unresponsive_addresses_;
  PlacementCache placement_;
};

}  // namespace cuckoo::store
