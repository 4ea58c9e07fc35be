#pragma once

#include "coordinator/index/room_index.h"
#include "coordinator/placement/mixer_monitor.h"
#include "coordinator/status/takeover_totals.pb.h"

namespace cuckoo::coordinator {

/// Adds the mixers' takeovers to the incarnation's total in etcd. Only an indexer writes, and only
/// after a takeover.
class TakeoverCounter {
 public:
  TakeoverCounter(Environment environment, const MixerMonitor& monitor, const RoomIndex& index);

  [[nodiscard]] bool is_loaded() const { return mirror_.is_loaded(); }
  [[nodiscard]] uint64_t get_count() const { return totals_.takeover_count(); }

 private:
  Detached record_takeovers();
  [[nodiscard]] pb::TakeoverTotals compute_totals() const;

  Environment environment_;
  const MixerMonitor& monitor_;
  const RoomIndex& index_;
  pb::TakeoverTotals totals_;
  cluster::Revision revision_ = 0;
  cluster::PrefixMirror mirror_;
};

}  // namespace cuckoo::coordinator
