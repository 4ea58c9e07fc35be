#pragma once

#include "cluster/node_directory.h"
#include "store/client/mark_recorder.h"
#include "store/replica/etcd_evidence.h"
#include "store/replica/mark_keeper.h"
#include "store/replica/repairer.h"

namespace cuckoo::store {

/// Keeps this store's take states and open takes in step with its peers: follows each peer's change
/// feed, and scans the groups that they share after a restart, a gap or a placement change. Raises
/// the store's trust in a group, and marks it synchronized, once the scanned peers form a read
/// quorum.
class Synchronizer {
 public:
  Synchronizer(Replica& replica, Repairer& repairer, const cluster::NodeDirectory& directory);

  /// The latest retention cutoff that a peer reports, or 0.
  [[nodiscard]] int64_t get_peer_retention_cutoff_unix_ms() const;
  /// True if no peer has been damaged or removed since this incarnation started. The
  /// peers then have a second copy of everything that was saved on this store before.
  [[nodiscard]] bool have_peers_stayed_intact() const;
  /// True if a peer has left the placement map since this incarnation started.
  [[nodiscard]] bool was_peer_removed() const;
  /// Requires have_peers_stayed_intact().
  [[nodiscard]] pb::Quarantine describe_quarantine(uint64_t quarantine_id) const;
  /// True if each peer of `quarantine` has answered this incarnation as verified, and has not been
  /// damaged since.
  [[nodiscard]] bool are_peers_unchanged(const pb::Quarantine& quarantine) const;
  /// According to the peer's last answer to a poll.
  [[nodiscard]] bool is_peer_disconnected_from_etcd(const std::string& node_id) const;
  /// When the last poll that `store` answered at its address was sent.
  [[nodiscard]] std::optional<Time> find_last_answer_time(const pb::PlacedStore& store) const;

 private:
  /// A completed scan of one group on one peer.
  struct GroupScan {
    uint64_t epoch = 0;
    pb::Trust trust = pb::TRUST_DAMAGED;
    Time start_time = Time::min();
    bool accepts_data_loss = false;
  };

  using GroupScans = std::array<GroupScan, kGroupCount>;

  struct Peer {
    std::string address;
    bool is_busy = false;
    /// The round of follow_peers() that started the last poll, or 0.
    uint64_t poll_round = 0;
    pb::PollChangesResponse last_poll;
    /// The peer was verified between these times.
    Time intact_start_time = Time::max();
    Time intact_end_time = Time::min();
    /// The take states are copied.
    GroupScans state_scans;
    /// The blobs of the open takes are copied too.
    GroupScans scans;
    /// Groups in which the feed has had a gap since the last scan.
    GroupSet stale_groups;
  };

  Detached follow_peers();
  void remove_former_peers();
  Detached synchronize_peer(Peer& peer, pb::PlacedStore store);
  Future<Status> poll_peer(Peer& peer, std::string node_id);
  [[nodiscard]] GroupSet select_groups(const Peer& peer, StoreIndex peer_index) const;
  Future<Status> copy_states(const Peer& peer, pb::ScanStatesRequest& request,
                             std::vector<TakeId>& open_takes);
  /// Only this store's groups count.
  [[nodiscard]] bool has_group_moved_since(const pb::PlacementMap& map) const;
  /// Returns the groups of the takes that it could not copy.
  Future<GroupSet> pull_takes(const Peer& peer, std::vector<TakeId> take_ids, MapPointer map);
  Future<Status> scan_peer(Peer& peer, GroupSet groups);
  Future<Status> merge_page(const google::protobuf::RepeatedPtrField<pb::TakeState>& states);
  [[nodiscard]] Time get_settle_time() const;
  /// This store's vote, and those of the scans since `earliest_start`, of `epoch` if that is given.
  [[nodiscard]] std::vector<Vote> list_votes(uint32_t group_index, Comparison comparison,
                                             Time earliest_start,
                                             std::optional<uint64_t> epoch = {}) const;
  /// Returns the placement map, in which an unregistered store is also absent once it has been
  /// silent since this incarnation started, for nearly absent_timeout. A new leader notices that
  /// late.
  [[nodiscard]] MapPointer get_map_with_silent_peers() const;
  void update_group_trust(const pb::PlacementMap& map, uint32_t group_index, Comparison comparison);
  void update_trust();

  Replica& replica_;
  Repairer& repairer_;
  const cluster::NodeDirectory& directory_;
  EtcdEvidence evidence_{replica_};
  MarkKeeper mark_keeper_{replica_};
  MarkRecorder mark_recorder_{replica_.environment};
  std::map<std::string, Peer> peers_;
  Time last_peer_removal_time_ = Time::min();
};

}  // namespace cuckoo::store
