#pragma once

#include <map>
#include <set>

#include "mixer/commands/capture_fences.h"
#include "mixer/commands/room_log.h"
#include "mixer/mixer_context.h"

namespace cuckoo::mixer {

/// Lets an event end a capture only after two of the room's stores have synced its fences, and
/// lifts the fences that no event uses. See docs/commands.md and models/save_fence.pml.
class FenceKeeper : public std::enable_shared_from_this<FenceKeeper> {
 public:
  struct Request {
    /// Has no side effect.
    Proposal decide;
    /// Charges a decision to the room's rate limits, and may replace it with an error.
    std::function<Result<pb::RoomEvent>(Result<pb::RoomEvent>)> limit;
    /// As for RoomLog::propose_event().
    uint64_t command_id = 0;
    bool is_from_member = false;
  };

  /// `log` must outlive this object.
  FenceKeeper(MixerContext& context, RoomLog& log) : context_(context), log_(log) {}

  /// Fails with kUnavailable, and appends nothing, if a fence cannot be written. Fails with
  /// kUnknownOutcome if the stores cannot record that the event has used its fences.
  Future<Result<pb::RoomEvent>> propose_event(Request request);

  /// As in store::CaptureAuthority.
  bool resolve_fence(const TakeFence& fence);
  [[nodiscard]] std::optional<protocol::CapturePermit> find_permit(uint32_t take_number,
                                                                   MemberId member_id,
                                                                   uint64_t instance_id) const;

 private:
  struct Attempt;

  /// Writes the fences that the request needs if it follows the announced record.
  Future<> write_fences(std::shared_ptr<Attempt> attempt, bool may_lack_etcd);
  static Result<pb::RoomEvent> decide_event(Attempt& attempt, const pb::RoomRecord& record);
  /// Has two stores record the fence numbers of `user_id` as committed, which a backup of etcd then
  /// cannot undo.
  Future<Status> confirm_fences(std::string user_id);
  Future<Status> write_fence(TakeFence fence, bool is_committed);
  /// Call it if a store has `fence` as committed, although the log's record lacks it.
  Detached check_stored_record(TakeFence fence);
  Detached lift_fence(TakeFence fence);

  MixerContext& context_;
  RoomLog& log_;
  /// Those of the requests in progress, which are not to be lifted.
  std::multiset<TakeFence> pending_fences_;
  /// By take number and member id, the highest number that confirm_fences() has written.
  std::map<std::pair<uint32_t, MemberId>, uint32_t> confirmed_numbers_;
  bool is_lifting_ = false;
};

}  // namespace cuckoo::mixer
