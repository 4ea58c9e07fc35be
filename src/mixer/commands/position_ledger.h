#pragma once

#include "base/frame.h"
#include "base/result.h"
#include "cluster/key_value_store.h"
#include "mixer/failover/peer_rpc.pb.h"
#include "protocol/mixer_rpc.pb.h"
#include "protocol/packet_type.h"

namespace cuckoo::mixer {

/// The events after `sequence` that the primary of `epoch` wrote.
struct WrittenEvents {
  bool operator==(const WrittenEvents&) const = default;

  protocol::Epoch epoch = 0;
  uint32_t sequence = 0;
  /// Of their first position, or UINT32_MAX.
  Tick tick = 0;
};

/// What a standby has promised and been promised about the positions in a room's record. It decides
/// whether this mixer may move them after a takeover.
class PositionLedger {
 public:
  /// `epoch` and `sequence` are the highest that this mixer knows of the room.
  Result<pb::Empty> handle_consent_request(const pb::ConsentRequest& request, protocol::Epoch epoch,
                                           uint32_t sequence);
  /// Their writer announces no write of `events` whose first position is at most `events.tick`.
  void record_resignation(WrittenEvents events);

  /// True if this mixer will not move the positions in `revision` of the record.
  [[nodiscard]] bool has_consented(cluster::Revision revision) const {
    return revision <= consented_revision_;
  }
  [[nodiscard]] bool has_writer_resigned(WrittenEvents events) const {
    return resignation_.epoch == events.epoch && resignation_.sequence <= events.sequence &&
           resignation_.tick >= events.tick;
  }

 private:
  cluster::Revision consented_revision_ = 0;
  /// A successor may be moving the positions of this revision.
  cluster::Revision vetoed_revision_ = 0;
  WrittenEvents resignation_;
};

}  // namespace cuckoo::mixer
