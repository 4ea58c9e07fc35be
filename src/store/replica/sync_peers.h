#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// A completed scan of one group on one peer.
struct GroupScan {
  uint64_t epoch = 0;
  pb::Trust trust = pb::TRUST_EMPTY;
  Time start_time = Time::min();
  /// The scan counts only while these are the newest numbers of this store and of the peer.
  std::pair<uint64_t, uint64_t> process_numbers;
};

using GroupScans = std::array<GroupScan, kGroupCount>;

/// What this store has learned of another from its polls and scans.
struct SyncPeer {
  std::string address;
  bool is_busy = false;
  /// The round of Synchronizer::follow_peers() that started the last poll, or 0.
  uint64_t poll_round = 0;
  pb::PollChangesResponse last_poll;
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

/// What this store has learned of each other store of the placement map.
class SyncPeers {
 public:
  using PeerMap = std::map<std::string, SyncPeer>;

  explicit SyncPeers(Replica& replica) : replica_(replica) {}

  /// The result stays valid while it is_busy.
  SyncPeer& find_or_add_peer(const std::string& node_id) { return peers_[node_id]; }
  void remove_former_peers();

  /// By node id.
  [[nodiscard]] const PeerMap& get_peers() const { return peers_; }
  /// Returns null for this store, and for one that has not been polled yet.
  [[nodiscard]] const SyncPeer* find_peer(const std::string& node_id) const;
  [[nodiscard]] Time get_last_removal_time() const { return last_removal_time_; }
  /// The newest numbers of this store and of store `node_id`.
  [[nodiscard]] std::pair<uint64_t, uint64_t> get_process_numbers(const std::string& node_id) const;
  /// The latest retention cutoff, up to this store's own, that the stores agree on, or 0.
  [[nodiscard]] int64_t find_retention_cutoff(int64_t own_cutoff_unix_ms) const;
  /// According to the peer's last answer to a poll.
  [[nodiscard]] bool is_disconnected_from_etcd(const std::string& node_id) const;
  /// When the last poll that `store` answered at its address was sent.
  [[nodiscard]] std::optional<Time> find_last_answer_time(const pb::PlacedStore& store) const;

 private:
  Replica& replica_;
  PeerMap peers_;
  Time last_removal_time_ = Time::min();
};

}  // namespace cuckoo::store
