#include "mixer/commands/proposal_queue.h"

#include "mixer/commands/command_history.h"
#include "mixer/commands/command_rules.h"
#include "mixer/commands/former_instances.h"
#include "mixer/commands/room_record.h"

namespace cuckoo::mixer {
namespace {

constexpr size_t kMaxQueuedRequests = 64;

void fail_request(const ProposalQueue::Request& request, Error error) {
  if (request.may_have_committed) error.code = ErrorCode::kUnknownOutcome;
  request.promise.resolve(std::move(error));
}

}  // namespace

bool ProposalQueue::try_add_request(Request request) {
  if (requests_.size() >= kMaxQueuedRequests) drop_retried_request(request.command_id);
  if (requests_.size() >= kMaxQueuedRequests) {
    fail_request(request, {ErrorCode::kRateLimited, "too many commands are waiting in this room"});
    return false;
  }
  requests_.push_back(std::move(request));
  return true;
}

void ProposalQueue::drop_retried_request(uint64_t new_command_id) {
  const auto retried = std::ranges::find_if(requests_, [&](const Request& request) {
    return request.command_id != 0 &&
           (request.command_id == new_command_id ||
            std::ranges::count(requests_, request.command_id, &Request::command_id) > 1);
  });
  if (retried == requests_.end()) return;
  const Request request = std::move(*retried);
  requests_.erase(retried);
  fail_request(request, {ErrorCode::kUnknownOutcome, "a later attempt of the command is waiting"});
}

pb::RoomEvent* ProposalQueue::decide_next_request(pb::RoomRecord& draft, Tick tick) {
  Request& request = batch_.emplace_back(std::move(requests_.front()));
  requests_.pop_front();
  request.decision = request.proposal(draft);
  if (is_rejected_by_state(request.decision) && request.cancels_join) {
    record_cancellation(draft, request.command_id);
  } else if (is_rejected_by_state(request.decision)) {
    pb::RoomRecord::PastCommand rejection;
    rejection.set_id(request.command_id);
    rejection.set_tick(tick);
    rejection.set_is_from_member(request.is_from_member);
    rejection.set_error_code(static_cast<uint32_t>(request.decision.error().code));
    record_rejection(draft, rejection);
  }
  return request.decision && request.decision->sequence() == 0 ? &*request.decision : nullptr;
}

void ProposalQueue::requeue_batch(bool may_have_committed) {
  for (Request& request : batch_) request.may_have_committed |= may_have_committed;
  requests_.insert(requests_.begin(), batch_.begin(), batch_.end());
  batch_.clear();
}

void ProposalQueue::finish_batch(const Status& status, const ArenaRecord& record) {
  for (Request& request : std::exchange(batch_, {})) {
    if (!status) {
      fail_request(request, status.error());
      continue;
    }
    if (request.decision) {
      if (const auto* event = find_recent_event(*record, request.decision->sequence()))
        request.decision = *event;
    }
    request.promise.resolve(std::move(request.decision));
  }
}

void ProposalQueue::fail_waiting_requests(const Error& error) {
  for (const Request& request : std::exchange(requests_, {})) fail_request(request, error);
}

bool ProposalQueue::has_rejection_in_batch() const {
  return std::ranges::any_of(batch_, is_rejected_by_state, &Request::decision);
}

}  // namespace cuckoo::mixer
