#include "mixer/failover/fence_keeper.h"

#include <fmt/core.h>

#include "cluster/keys.h"
#include "mixer/commands/command_rules.h"
#include "store/client/take_state.h"

namespace cuckoo::mixer {
namespace {

/// A further attempt follows only if an event has changed the user's captures meanwhile.
constexpr int kMaxFenceAttempts = 4;

bool is_new_event(const Result<pb::RoomEvent>& decision) {
  return decision && decision->sequence() == 0;
}

/// Also true for the repetition of a command, which needs no fence of its own.
bool ends_capture(const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  return event.is_fenced() || command.kind() == pb::COMMAND_REMOVE ||
         command.kind() == pb::COMMAND_LEAVE ||
         (command.kind() == pb::COMMAND_SET_MUTED && command.flag());
}

}  // namespace

struct FenceKeeper::Attempt {
  Request request;
  /// The request has passed the rate limits.
  bool is_charged = false;
  std::vector<TakeFence> fences;
  /// Of writing `fences`.
  Status status;
  /// The last decision needed other fences.
  bool lacks_fences = false;
};

Future<Result<pb::RoomEvent>> FenceKeeper::propose_event(Request request) {
  // The log owns the promise that this coroutine waits on, so owning the room would form a cycle.
  const std::weak_ptr<FenceKeeper> keeper = weak_from_this();
  const auto attempt = std::make_shared<Attempt>();
  attempt->request = std::move(request);
  const Proposal proposal = [attempt](const pb::RoomRecord& record) {
    return decide_event(*attempt, record);
  };
  for (int attempt_count = 1;; ++attempt_count) {
    co_await write_fences(attempt, attempt_count == 1 && !context_.directory.is_connected());
    if (keeper.expired()) co_return make_not_primary_error();
    Result<pb::RoomEvent> event = co_await log_.propose_event(proposal, attempt->request.command_id,
                                                              attempt->request.is_from_member);
    if (keeper.expired()) co_return event;
    for (const TakeFence& fence : std::exchange(attempt->fences, {}))
      pending_fences_.erase(pending_fences_.find(fence));
    if (event && ends_capture(*event)) {
      Future<Status> confirmation = confirm_fences(event->command().user_id());
      const Status status = co_await confirmation;
      if (status) co_return event;
      co_return Error{
          ErrorCode::kUnknownOutcome,
          "two of the room's stores must record the command: " + status.error().message};
    }
    if (!std::exchange(attempt->lacks_fences, false) || !event.has_error(ErrorCode::kUnavailable) ||
        attempt_count == kMaxFenceAttempts)
      co_return event;
  }
}

Future<> FenceKeeper::write_fences(std::shared_ptr<Attempt> attempt, bool may_lack_etcd) {
  const pb::RoomRecord& record = log_.get_record();
  const Result<pb::RoomEvent> decision = attempt->request.decide(record);
  if (!log_.is_primary() || !is_new_event(decision)) co_return Unit();
  const std::vector<TakeFence> fences = list_required_fences(record, *decision);
  if (fences.empty()) co_return Unit();
  if (may_lack_etcd) {
    // Without etcd the fences could not be lifted. The request waits for this read or the write in
    // progress, and then fails or gets another attempt.
    if (log_.is_idle()) log_.reclaim_record();
    co_return Unit();
  }
  // A request that is refused must not pause a member's saving.
  if (!attempt->is_charged && !attempt->request.limit(decision)) co_return Unit();
  attempt->is_charged = true;
  attempt->fences = fences;
  attempt->status = {};
  pending_fences_.insert(fences.begin(), fences.end());
  std::vector<Future<Status>> writes;
  writes.reserve(fences.size());
  // Only a committed seal makes a fence final.
  for (const TakeFence& fence : fences)
    writes.push_back(write_fence(fence, fence.number == store::kFinalFenceNumber));
  for (Future<Status>& write : writes) {
    const Status status = co_await write;
    if (!status) attempt->status = status;
  }
  co_return Unit();
}

Future<Status> FenceKeeper::write_fence(TakeFence fence, bool is_committed) {
  const std::weak_ptr<FenceKeeper> keeper = weak_from_this();
  pb::CaptureFence message;
  message.set_member_id(fence.member_id);
  message.set_number(fence.number);
  if (is_committed) message.set_committed_number(fence.number);
  Future<Status> write = context_.take_writer.write_fence(
      {log_.get_record().state().room_id(), fence.take_number}, message);
  const Status status = co_await write;
  if (keeper.expired()) co_return status;
  if (status.has_error(ErrorCode::kPermissionDenied)) check_stored_record(fence);
  if (status && is_committed) {
    uint32_t& number = confirmed_numbers_[{fence.take_number, fence.member_id}];
    number = std::max(number, fence.number);
  }
  co_return status;
}

Future<Status> FenceKeeper::confirm_fences(std::string user_id) {
  const pb::RoomRecord& record = log_.get_record();
  std::erase_if(confirmed_numbers_, [&](const auto& entry) {
    return find_admitted_participant(record, entry.first.first, entry.first.second) == nullptr;
  });
  std::vector<Future<Status>> writes;
  for (const pb::TakeDescription& take : record.open_takes()) {
    for (const pb::Participant& participant : take.participants()) {
      const TakeFence fence{take.number(), participant.member_id(), participant.fence_number()};
      if (!take.is_sealing() && participant.user_id() == user_id &&
          fence.number > confirmed_numbers_[{fence.take_number, fence.member_id}])
        writes.push_back(write_fence(fence, true));
    }
  }
  Status outcome;
  for (Future<Status>& write : writes) {
    const Status status = co_await write;
    if (!status) outcome = status;
  }
  co_return outcome;
}

Detached FenceKeeper::check_stored_record(TakeFence fence) {
  const Environment environment = context_.environment;
  const RoomId room_id = log_.get_record().state().room_id();
  // A mixer that has been replaced learns of that from this read.
  if (log_.is_primary() && log_.is_idle()) log_.reclaim_record();
  const auto entry = co_await environment.key_value_store.get(cluster::get_room_key(room_id));
  pb::RoomRecord record;
  if (!entry || !record.ParseFromString(entry->value)) co_return;
  const pb::Participant* participant =
      find_admitted_participant(record, fence.take_number, fence.member_id);
  if (participant == nullptr || participant->fence_number() >= fence.number) co_return;
  environment.etcd_guard.require_recovery(
      fmt::format("etcd is a backup: room {} lacks a command that a store has recorded",
                  format_room_id(room_id)));
}

Result<pb::RoomEvent> FenceKeeper::decide_event(Attempt& attempt, const pb::RoomRecord& record) {
  attempt.lacks_fences = false;
  Result<pb::RoomEvent> decision = attempt.request.decide(record);
  if (!attempt.is_charged || !is_new_event(decision))
    decision = attempt.request.limit(std::move(decision));
  if (!is_new_event(decision)) return decision;
  const std::vector<TakeFence> fences = list_required_fences(record, *decision);
  if (fences.empty()) return decision;
  attempt.is_charged = true;
  if (!attempt.status) {
    return Error{ErrorCode::kUnavailable,
                 "ending a singer's capture needs two of the room's three stores: " +
                     attempt.status.error().message};
  }
  attempt.lacks_fences = std::ranges::any_of(fences, [&](const TakeFence& fence) {
    return std::ranges::count(attempt.fences, fence) == 0;
  });
  if (attempt.lacks_fences)
    return Error{ErrorCode::kUnavailable, "other commands kept changing the singer's capture"};
  decision->set_is_fenced(true);
  return decision;
}

bool FenceKeeper::resolve_fence(const TakeFence& fence) {
  const pb::Participant* participant =
      find_admitted_participant(log_.get_record(), fence.take_number, fence.member_id);
  if (participant == nullptr || participant->fence_number() >= fence.number) return true;
  if (log_.is_primary() && !is_lifting_ && !pending_fences_.contains(fence)) lift_fence(fence);
  return false;
}

Detached FenceKeeper::lift_fence(TakeFence fence) {
  const std::weak_ptr<FenceKeeper> keeper = weak_from_this();
  is_lifting_ = true;
  // The log can call the writer, from which this was called.
  co_await context_.environment.scheduler.sleep_for({});
  if (keeper.expired()) co_return;
  // A backup of etcd can lack the event that uses the fence, and still have this mixer's record.
  Status status = co_await context_.take_writer.confirm_etcd(log_.get_record().state().room_id());
  if (keeper.expired()) co_return;
  // The stores refuse the record's next number if such an event has been confirmed.
  const pb::Participant* admitted =
      find_admitted_participant(log_.get_record(), fence.take_number, fence.member_id);
  if (status && admitted != nullptr && admitted->fence_number() < fence.number) {
    Future<Status> write =
        write_fence({fence.take_number, fence.member_id, admitted->fence_number() + 1}, false);
    status = co_await write;
    if (keeper.expired()) co_return;
  }
  if (!status || pending_fences_.contains(fence)) {
    is_lifting_ = false;
    co_return;
  }
  // A mixer that has been replaced learns of that from this write.
  const Proposal proposal = [fence](const pb::RoomRecord& record) -> Result<pb::RoomEvent> {
    const pb::Participant* participant =
        find_admitted_participant(record, fence.take_number, fence.member_id);
    if (participant == nullptr || participant->fence_number() >= fence.number)
      return Error{ErrorCode::kNotFound, "the fence no longer holds any frame"};
    pb::RoomEvent event = make_mixer_event(pb::COMMAND_LIFT_FENCE);
    event.mutable_command()->set_take_number(fence.take_number);
    event.mutable_lifted_fence()->set_member_id(fence.member_id);
    event.mutable_lifted_fence()->set_number(fence.number);
    return event;
  };
  // If this fails, the writer asks again.
  [[maybe_unused]] const auto event = co_await log_.propose_event(proposal);
  if (!keeper.expired()) is_lifting_ = false;
}

std::optional<protocol::CapturePermit> FenceKeeper::find_permit(uint32_t take_number,
                                                                MemberId member_id,
                                                                uint64_t instance_id) const {
  const pb::RoomRecord& record = log_.get_record();
  const pb::Participant* participant = find_admitted_participant(record, take_number, member_id);
  if (participant == nullptr) return std::nullopt;
  return protocol::CapturePermit(*find_open_take(record, take_number), *participant, instance_id);
}

}  // namespace cuckoo::mixer
