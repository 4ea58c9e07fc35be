#include "coordinator/placement/room_admission.h"

namespace cuckoo::coordinator {
namespace {

/// A queued request whose first attempt is older would probably time out after doing its writes.
constexpr Duration kMaxQueueDelay = 500ms;
constexpr Duration kAdmissionTimeout = 850ms;
/// These count from the caller's first attempt, so that no hedge succeeds after it has given up.
constexpr Duration kHedgedPlacementTimeout = 880ms;
constexpr Duration kHedgedAdmissionTimeout = 930ms;
/// A later failure is a refusal, because no other coordinator could still answer within 1 s.
constexpr Duration kMaxRetriableDelay = 100ms;
/// A failure that takes this long is a timeout, and not a full cluster.
constexpr Duration kCongestionDelay = 350ms;
/// From then on, the key is read beside the offer, whose conflict would take a whole commit.
constexpr Duration kKeyLookupDelay = 150ms;
/// The read takes no token this long before the offer times out, because a refusal needs it.
constexpr Duration kFinalKeyLookupMargin = 200ms;

Error make_used_key_error() {
  return {ErrorCode::kUnknownOutcome,
          "the Idempotency-Key has created a room, but etcd did not return it in time"};
}

}  // namespace

struct RoomAdmission::Request {
  /// Of the caller's first attempt.
  Time arrival_time;
  Time answer_deadline;
  std::shared_ptr<pb::CreateRoomRequest> offer = std::make_shared<pb::CreateRoomRequest>();
  /// Another request's room holds the key, so a refusal would be untrue.
  bool is_key_used = false;
  /// A read has found no other request's room under the key.
  bool is_key_unused = false;
  Promise<Result<pb::RoomState>> answer;
};

Future<Result<pb::RoomState>> RoomAdmission::admit_room(const pb::RoomSettings& settings,
                                                        const std::string& idempotency_key,
                                                        Duration elapsed, bool is_overloaded) {
  const Time now = environment_.scheduler.now();
  if (is_overloaded && !idempotency_key.empty() && !lookup_budget_.try_consume()) {
    return make_ready_future<Result<pb::RoomState>>(
        Error{ErrorCode::kRateLimited,
              "the control plane is overloaded: repeat the request with its Idempotency-Key"});
  }
  // An attempt that starts after the caller's second creates no room, but returns an existing one.
  const Duration timeout = elapsed < kHedgedAdmissionTimeout
                               ? std::min(kAdmissionTimeout, kHedgedAdmissionTimeout - elapsed)
                               : kAdmissionTimeout;
  const auto request = std::make_shared<Request>(Request{now - elapsed, now + timeout});
  *request->offer->mutable_settings() = settings;
  if (!idempotency_key.empty())
    request->offer->mutable_key_claim()->set_key(CreationKeys::get_etcd_key(idempotency_key));
  environment_.scheduler.schedule_at(request->answer_deadline, [request] {
    answer_request(*request,
                   Error{ErrorCode::kNoCapacity, "etcd did not answer in time to admit the room"});
  });
  if (is_overloaded) {
    shed_request(request, "too many commands of admitted rooms are waiting");
  } else {
    run_admission(request);
  }
  return request->answer.get_future();
}

void RoomAdmission::answer_request(const Request& request, Result<pb::RoomState> state) {
  if (state.has_error(ErrorCode::kNoCapacity) && request.offer->has_key_claim()) {
    if (request.is_key_used) {
      state = make_used_key_error();
    } else if (!request.is_key_unused) {
      state = Error{ErrorCode::kUnknownOutcome,
                    "etcd did not show in time whether the Idempotency-Key has created a room"};
    }
  }
  request.answer.resolve(std::move(state));
}

Detached RoomAdmission::shed_request(std::shared_ptr<Request> request, const char* reason) {
  co_await return_earlier_room(request);
  if (!request->is_key_used) answer_request(*request, Error{ErrorCode::kNoCapacity, reason});
}

Detached RoomAdmission::run_admission(std::shared_ptr<Request> request) {
  Scheduler& scheduler = environment_.scheduler;
  const Time deadline = std::min(scheduler.now() + kPlacementTimeout,
                                 request->arrival_time + kHedgedPlacementTimeout);
  const bool has_permit = co_await permits_.acquire_permit(
      std::max(Duration(), request->arrival_time + kMaxQueueDelay - scheduler.now()));
  const Time start_time = scheduler.now();
  if (!has_permit || start_time >= deadline) {
    if (has_permit) permits_.release_permit();
    shed_request(request, "the request waited too long to be admitted within a second");
    co_return;
  }
  look_up_slow_request(request, deadline);
  Result<pb::RoomState> state = co_await place_room(request, deadline);
  if (state) lookup_budget_.record_success(scheduler.now() - start_time);
  // A full cluster refuses a retry before any mixer has looked at its key.
  const bool needs_lookup =
      !state && (!state.has_error(ErrorCode::kRateLimited) || lookup_budget_.try_consume());
  if (needs_lookup && scheduler.now() < deadline) co_await return_earlier_room(request);
  if (state || scheduler.now() - start_time > kCongestionDelay)
    adjust_concurrency(state || request->is_key_used);
  permits_.release_permit();
  if (!state && request->is_key_used) co_return;
  const bool is_retriable =
      state.has_error(ErrorCode::kUnavailable) || state.has_error(ErrorCode::kUnknownOutcome);
  if (is_retriable && scheduler.now() - request->arrival_time > kMaxRetriableDelay)
    state = Error{ErrorCode::kNoCapacity, state.error().message};
  answer_request(*request, std::move(state));
}

Detached RoomAdmission::look_up_slow_request(std::shared_ptr<Request> request, Time deadline) {
  Scheduler& scheduler = environment_.scheduler;
  const Duration delay = std::min(kKeyLookupDelay, (deadline - scheduler.now()) / 2);
  co_await scheduler.sleep_for(delay);
  if (!request->offer->has_key_claim() || request->answer.get_future().is_ready()) co_return;
  const Duration remaining_delay = deadline - kFinalKeyLookupMargin - scheduler.now();
  if (remaining_delay > 0s && !lookup_budget_.try_consume(delay))
    co_await scheduler.sleep_for(remaining_delay);
  co_await return_earlier_room(request);
}

// An admission that times out still costs several offers, and then the closing of its room. Without
// this, callers' retries keep overloaded mixers busy with that work.
void RoomAdmission::adjust_concurrency(bool is_admitted) {
  const size_t count = permits_.get_permit_count();
  permits_.set_permit_count(std::clamp(is_admitted ? count + 1 : count / 2,
                                       kMinConcurrentAdmissions, kMaxConcurrentAdmissions));
}

Future<Result<pb::RoomState>> RoomAdmission::place_room(std::shared_ptr<Request> request,
                                                        Time deadline) {
  cluster::SharedLease& shared_lease = keys_.get_shared_lease();
  for (int attempt = 0; attempt < 2 && !request->is_key_used; ++attempt) {
    const Result<cluster::LeaseId> lease_id = co_await shared_lease.get_lease();
    if (!lease_id) co_return Error{ErrorCode::kUnavailable, lease_id.error().message};
    if (environment_.scheduler.now() >= deadline) break;
    request->offer->set_id_lease_id(*lease_id);
    Result<pb::RoomState> state = co_await placer_.create_room(request->offer, deadline);
    if (!state.has_error(ErrorCode::kNotFound)) co_return state;
    // Either the key is used, or etcd does not know the lease.
    co_await return_earlier_room(request);
    if (!request->is_key_used) shared_lease.invalidate_lease(*lease_id);
  }
  co_return Error{ErrorCode::kUnavailable, "the room's id or Idempotency-Key could not be claimed"};
}

Future<> RoomAdmission::return_earlier_room(std::shared_ptr<Request> request) {
  const pb::CreateRoomRequest& offer = *request->offer;
  const auto is_decided = [&] {
    return request->is_key_used || request->answer.get_future().is_ready();
  };
  if (!offer.has_key_claim() || is_decided()) co_return Unit();
  const Time read_time = environment_.scheduler.now();
  const Result<CreationKeys::Entry> entry = co_await keys_.read_key(offer.key_claim().key());
  const bool is_own_room = entry && entry->creation.room_id() == offer.room_id();
  request->is_key_unused |= is_own_room || entry.has_error(ErrorCode::kNotFound);
  if (!entry || is_own_room || is_decided()) co_return Unit();
  request->is_key_used = true;
  // A confirmation that commits after the answer would keep open a room that nobody has received.
  const Time now = environment_.scheduler.now();
  if (!entry->creation.is_confirmed() && now + (now - read_time) > request->answer_deadline)
    co_return Unit();
  Result<pb::RoomState> state = co_await keys_.confirm_key(*entry, offer.settings());
  if (state.has_error(ErrorCode::kNotFound)) {
    request->is_key_used = false;
    request->is_key_unused = true;
  } else if (state.has_error(ErrorCode::kUnavailable)) {
    answer_request(*request, make_used_key_error());
  } else {
    answer_request(*request, std::move(state));
  }
  co_return Unit();
}

}  // namespace cuckoo::coordinator
