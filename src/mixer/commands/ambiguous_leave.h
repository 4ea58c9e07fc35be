#pragma once

#include "base/result.h"
#include "mixer/realtime/room_view.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::mixer {

/// True for the leave with which an app ends its session, if it does not name the app's run.
bool is_anonymous_leave(const pb::RoomCommandRequest& request);

/// Returns kUnavailable for a resumption that was sent before its user's resumable leave. If the
/// same run sent both, it has ended. Any other run sends a new one.
Status check_resumption_order(const pb::RoomRecord& record, const pb::RoomJoinRequest& request,
                              RoomTime now);

/// Keeps the anonymous leave of a run that has lost its seat from ending the run that has it.
class AmbiguousLeaveGuard {
 public:
  /// The member's current run has sent its declaration for `take_number`.
  void record_declaration(const pb::Member& member, uint32_t take_number);

  /// `decision` is that for an anonymous leave. If an earlier run of the user may have sent it,
  /// returns kUnavailable while the seated run is capturing, and otherwise makes it resumable.
  [[nodiscard]] Result<pb::RoomEvent> check_decision(const pb::RoomRecord& record,
                                                     const RoomSnapshot& snapshot,
                                                     Result<pb::RoomEvent> decision) const;

 private:
  struct Declaration {
    uint64_t instance_id = 0;
    uint32_t take_number = 0;
  };

  /// A declaration that was uploaded, or that an earlier primary saved, is unknown here.
  [[nodiscard]] bool may_owe_declaration(const pb::RoomRecord& record,
                                         const pb::Member& member) const;

  /// The newest, by seat index.
  std::array<Declaration, kMaxSeats> declarations_;
};

}  // namespace cuckoo::mixer
