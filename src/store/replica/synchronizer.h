#pragma once

#include "store/replica/file_checker.h"
#include "store/replica/repairer.h"
#include "store/replica/state_comparison.h"

namespace cuckoo::store {

/// Keeps this store's take states and open takes in step with its peers: follows each peer's change
/// feed, and scans the groups that they share after a restart, a gap or a placement change. Raises
/// the store's trust in a group, and marks it synchronized, once the scanned peers form a read
/// quorum.
class Synchronizer {
 public:
  Synchronizer(Replica& replica, Repairer& repairer);

  /// The latest retention cutoff that a peer reports, or 0.
  [[nodiscard]] int64_t get_peer_retention_cutoff_unix_ms() const;
  /// By node id, how many of this store's groups have no quorum without that store.
  [[nodiscard]] const std::map<std::string, uint32_t>& get_waiting_group_counts() const {
    return waiting_group_counts_;
  }
  /// The groups that were recently verified by a quorum that depends_on_unverified_disk().
  [[nodiscard]] size_t count_unproven_groups() const;
  [[nodiscard]] uint64_t get_compared_state_count() const { return compared_state_count_; }
  /// According to the peer's last answer to a poll.
  [[nodiscard]] bool is_peer_disconnected_from_etcd(const std::string& node_id) const;
  /// When the last poll that `store` answered at its address was sent.
  [[nodiscard]] std::optional<Time> find_last_answer_time(const pb::PlacedStore& store) const;

 private:
  /// A completed scan of one group on one peer.
  struct GroupScan {
    uint64_t epoch = 0;
    pb::Trust trust = pb::TRUST_EMPTY;
    Time start_time = Time::min();
    /// The scan counts only while these are the newest numbers of this store and of the peer.
    std::pair<uint64_t, uint64_t> process_numbers;
  };

  using GroupScans = std::array<GroupScan, kGroupCount>;

  struct Peer {
    std::string address;
    bool is_busy = false;
    /// The round of follow_peers() that started the last poll, or 0.
    uint64_t poll_round = 0;
    pb::PollChangesResponse last_poll;
    pb::DiskVersion disk_version;
    /// When the last answered poll was sent.
    Time answer_time = Time::min();
    /// The peer has been verified from then until answer_time.
    Time verification_time = Time::max();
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
  /// Only this store's groups count.
  [[nodiscard]] bool has_group_moved_since(const pb::PlacementMap& map) const;
  /// Returns the groups of the takes that it could not copy.
  Future<GroupSet> pull_takes(const Peer& peer, std::vector<TakeId> take_ids, MapPointer map);
  Future<Status> scan_peer(Peer& peer, std::string node_id, GroupSet groups);
  /// The newest numbers of this store and of store `node_id`.
  [[nodiscard]] std::pair<uint64_t, uint64_t> get_process_numbers(const std::string& node_id) const;
  [[nodiscard]] Time get_settle_time() const;
  /// This store's vote, and those of the scans since `earliest_start`, of `epoch` if that is given.
  [[nodiscard]] std::vector<Vote> list_votes(uint32_t group_index, Comparison comparison,
                                             Time earliest_start,
                                             std::optional<uint64_t> epoch = {}) const;
  /// True if every peer was verified from before the disk's opening until this store's comparison.
  /// The store then knows every take that was saved on it before, whatever the peers' disks lose.
  [[nodiscard]] bool have_peers_stayed_verified() const;
  void update_group_trust(uint32_t group_index, Comparison comparison);
  void update_trust();
  void update_waiting_groups();

  Replica& replica_;
  Repairer& repairer_;
  FileChecker file_checker_{replica_};
  std::map<std::string, Peer> peers_;
  Time last_peer_removal_time_ = Time::min();
  std::map<std::string, uint32_t> waiting_group_counts_;
  uint64_t compared_state_count_ = 0;
  GroupSet unproven_groups_;
  Time last_unproven_time_ = Time::min();
};

}  // namespace cuckoo::store
