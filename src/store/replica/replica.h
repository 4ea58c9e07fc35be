#pragma once

#include <array>
#include <deque>
#include <set>

#include "store/client/quorum.h"
#include "store/replica/peer_histories.h"
#include "store/replica/request_gate.h"
#include "store/replica/store_node.h"
#include "store/replica/take_table.h"
#include "store/replica/write_marks.h"

namespace cuckoo::store {

/// Returns `response` if `status` is a success.
template <typename Response>
Result<Response> make_response(const Status& status, Response response = {}) {
  if (!status) return status.error();
  return response;
}

/// How much of a group a restarted store has copied from its peers.
enum class Comparison {
  kStates,  ///< The take states, which reads need.
  kBlobs,   ///< Also the blobs that no manifest lists, which seals and moves need.
};

/// What the services of one store node share: its disk, its view of the placement map, and how far
/// its contents can be trusted.
class Replica {
 public:
  Replica(Environment environment, std::string node_id, ChunkStore& chunk_store,
          StoreOptions options);

  const Environment environment;
  const std::string node_id;
  const StoreOptions options;
  RequestGate request_gate{environment.scheduler};
  PeerHistories peer_histories;

  /// Registers `method` as the handler of Request. It is called only once is_loaded().
  template <typename Service, typename Response, typename Request>
  void add_handler(Service& service, Future<Result<Response>> (Service::*method)(Request)) {
    environment.transport.set_handler<Request>([this, &service, method](Request request) {
      if (!is_loaded()) return make_ready_future<Result<Response>>(make_no_map_error());
      // A synced chunk is a true answer of any process.
      if (request_gate.admit_request() || std::is_same_v<Request, pb::AppendRequest>)
        return (service.*method)(std::move(request));
      return handle_after_gate(service, method, std::move(request));
    });
  }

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
  /// Stores it in the disk's identity, which the next quarantine discards.
  void record_quarantine(pb::Quarantine quarantine) {
    if (is_metadata_current_) *identity_->mutable_quarantine() = std::move(quarantine);
  }

  /// True once the disk's metadata is read and a placement map of its cluster is known.
  [[nodiscard]] bool is_loaded() const {
    return identity_ && placement_.get_map() && !placement_.is_foreign();
  }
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
  void mark_fences_known(uint32_t group_index);
  void mark_synchronized(uint32_t group_index);

  /// Addresses of the room's other holders, the responsive ones first. Includes lost ones: giving
  /// up on both a corrupt copy and a lost store's would write off two replicas.
  std::vector<std::string> get_peer_addresses(RoomId room_id);
  [[nodiscard]] const std::set<std::string>& get_unresponsive_addresses() const {
    return unresponsive_addresses_;
  }
  [[nodiscard]] auto list_peer_histories(const GroupSet& groups) const {
    return peer_histories.list_histories(*placement_.get_map(), groups);
  }
  void set_peer_responsive(const std::string& address, bool is_responsive);

  /// The trust in every group but those of get_verified_groups().
  pb::Trust get_trust();
  pb::Trust get_group_trust(uint32_t group_index, Comparison comparison);
  /// The groups in which the store is verified already. Empty once the whole store is.
  const GroupSet& get_verified_groups(Comparison comparison);
  /// If the comparison `has_skipped_replica`, a write mark that arrives later can undo this.
  void mark_group_verified(uint32_t group_index, Comparison comparison, bool has_skipped_replica);
  /// True from a start with StoreOptions::accepts_data_loss until the store is verified.
  [[nodiscard]] bool accepts_data_loss() const { return identity_->accepts_data_loss(); }
  /// For how long the store has run without a known loss of writes.
  Duration get_intact_duration();
  /// Changes with each known loss of writes.
  [[nodiscard]] uint64_t get_damaged_incarnation() const {
    return identity_->damaged_incarnation();
  }
  void mark_verified();
  [[nodiscard]] uint64_t get_rebuild_version() const { return identity_->rebuild_version(); }
  [[nodiscard]] uint32_t get_revision_floor() const { return identity_->revision_floor(); }
  void raise_revision_floor(uint32_t revision_floor);
  /// Random. Changes when the disk is reset.
  uint64_t get_incarnation();
  /// Fails if the disk has been reset since get_incarnation() returned `incarnation`.
  Status check_incarnation(uint64_t incarnation);
  /// Ends a request of several disk jobs: fails if the disk was reset or the group moved meanwhile.
  Status check_unchanged(uint64_t incarnation, RoomId room_id, uint64_t group_epoch);
  [[nodiscard]] Time get_incarnation_start() const { return incarnation_start_; }

  /// Call it before a response that a writer counts.
  void record_acknowledgement();
  /// Covers every write that has resolved. Empty while a damaged store has acknowledged nothing:
  /// other nodes then keep their earlier mark, which the intact disk, if it returns, still has.
  pb::WriteMark get_write_mark();
  /// Lowers the trust to TRUST_DAMAGED if the disk lacks `mark`, which another node has seen.
  /// Otherwise a mixer's mark of an earlier incarnation raises it to TRUST_PRESUMED. Ignores a mark
  /// from before the disk's last rebuild.
  void check_write_mark(const pb::WriteMark& mark, bool is_from_mixer);
  /// Checks the marks of `request`, and starts a new incarnation if it lists this one as replaced.
  void check_poll(const pb::PollChangesRequest& request);
  /// Starts a new incarnation, which is damaged if the disk lacks `mark`.
  void restart_comparison(const pb::WriteMark& mark);
  /// Has generation 0 until the identity is synced.
  [[nodiscard]] const pb::DiskIdentity& get_synced_identity() const { return synced_identity_; }

 private:
  template <typename Service, typename Response, typename Request>
  Future<Result<Response>> handle_after_gate(Service& service,
                                             Future<Result<Response>> (Service::*method)(Request),
                                             Request request) {
    if constexpr (std::is_same_v<Request, pb::PollChangesRequest>) check_poll(request);
    co_await request_gate.wait_until_open();
    auto response = (service.*method)(std::move(request));
    co_return co_await response;
  }

  Detached maintain_metadata();
  Future<Status> load_metadata();
  Future<> persist_metadata();
  /// Derives the trust of a store that is not verified from its disk and the marks.
  void assess_disk();
  void forget_comparisons();
  /// Call it before a damaged disk's answers count.
  void raise_rebuild_version();
  void set_trust(pb::Trust trust);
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
  pb::Trust trust_ = pb::TRUST_EMPTY;
  /// By Comparison.
  std::array<GroupSet, 2> verified_groups_;
  /// A group was verified on the presumption that the disk has lost nothing.
  bool is_presumed_intact_ = false;
  bool has_acknowledged_write_ = false;
  bool has_raised_rebuild_version_ = false;
  Time last_damaged_time_;
  std::optional<pb::DiskIdentity> identity_;
  pb::DiskIdentity synced_identity_;
  /// False from a reset until the metadata is read again.
  bool is_metadata_current_ = false;
  bool accepts_data_loss_ = options.accepts_data_loss;
  WriteMarks write_marks_;
  uint64_t started_write_number_ = 0;
  uint64_t synced_write_number_ = 0;
  uint64_t synced_map_version_ = 0;

  std::deque<Time> write_start_times_;
  Time last_fast_write_time_;
  Status last_heartbeat_status_;

  GroupSet current_groups_;
  GroupSet held_groups_;
  /// Current groups with an earlier replica set that lacks this store.
  GroupSet joined_groups_;
  GroupSet unsynchronized_groups_;
  std::array<uint64_t, kGroupCount> synchronized_epochs_{};
  /// The epochs at which the groups' take states were copied from a read quorum.
  std::array<uint64_t, kGroupCount> fence_epochs_{};
  std::set<std::string> unresponsive_addresses_;
  PlacementCache placement_;
};

}  // namespace cuckoo::store
