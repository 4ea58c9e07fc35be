#pragma once

#include "coordinator/rooms/mixer_monitor.h"
#include "coordinator/status/node_roster.h"
#include "coordinator/status/takeover_totals.pb.h"

namespace cuckoo::coordinator {

/// Adds the mixers' takeovers to a total in etcd. Only an indexer writes, and only after a
/// takeover. Indexers also send the total to the other coordinators, because one that starts
/// without etcd does not know whom to ask.
class TakeoverCounter {
 public:
  TakeoverCounter(Environment environment, const MixerMonitor& monitor, const RoomIndex& index,
                  const NodeRoster& roster);

  [[nodiscard]] bool is_loaded() const { return mirror_.is_loaded(); }
  [[nodiscard]] uint64_t get_count() const {
    return std::max(totals_.takeover_count(), peer_count_);
  }
  /// Resolves once etcd or an indexer has supplied the count, or has had the time for it.
  [[nodiscard]] Future<> wait_for_count() const;

 private:
  Detached record_takeovers();
  void send_count() const;
  [[nodiscard]] pb::TakeoverTotals compute_totals() const;

  Environment environment_;
  const MixerMonitor& monitor_;
  const RoomIndex& index_;
  const NodeRoster& roster_;
  const Time start_time_ = environment_.scheduler.now();
  uint64_t peer_count_ = 0;
  pb::TakeoverTotals totals_;
  /// Below the count in `totals_` after etcd has lost its data.
  uint64_t stored_count_ = 0;
  cluster::Revision revision_ = 0;
  cluster::PrefixMirror mirror_;
};

}  // namespace cuckoo::coordinator
