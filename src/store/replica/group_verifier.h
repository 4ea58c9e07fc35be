#pragma once

#include "store/replica/file_checker.h"
#include "store/replica/sync_peers.h"

namespace cuckoo::store {

/// Raises the store's trust in a group, and marks it synchronized, once the scanned peers form a
/// read quorum.
class GroupVerifier {
 public:
  GroupVerifier(Replica& replica, const SyncPeers& peers) : replica_(replica), peers_(peers) {}

  /// Call after each poll and scan.
  void update_trust();
  /// The scans that start from then on count even if their peer is not verified.
  [[nodiscard]] Time get_settle_time() const;

 private:
  /// This store's vote, and those of the scans since `earliest_start`, of `epoch` if that is given.
  [[nodiscard]] std::vector<Vote> list_votes(uint32_t group_index, Comparison comparison,
                                             Time earliest_start,
                                             std::optional<uint64_t> epoch = {}) const;
  /// True if every peer was verified from before the disk's opening until this store's comparison.
  /// The store then knows every take that was saved on it before, whatever the peers' disks lose.
  [[nodiscard]] bool have_peers_stayed_verified() const;
  void update_group_trust(uint32_t group_index, Comparison comparison);

  Replica& replica_;
  const SyncPeers& peers_;
  FileChecker file_checker_{replica_};
};

}  // namespace cuckoo::store
