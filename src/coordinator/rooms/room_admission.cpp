#include "coordinator/rooms/room_admission.h"

#include "coordinator/timeout.h"

namespace cuckoo::coordinator {
namespace {

/// A request that has waited longer would probably time out after doing its writes.
constexpr Duration kMaxQueueDelay = 500ms;
constexpr Duration kPlacementTimeout = 750ms;
constexpr Duration kAdmissionTimeout = 850ms;
/// These count from the caller's first attempt, so that no hedge succeeds after it has given up.
constexpr Duration kHedgedPlacementTimeout = 880ms;
constexpr Duration kHedgedAdmissionTimeout = 930ms;
/// A later failure is a refusal, because no other coordinator could still answer within 1 s.
constexpr Duration kMaxRetriableDelay = 100ms;
/// A failure that takes this long is a timeout, and not a full cluster.
constexpr Duration kCongestionDelay = 350ms;

}  // namespace

Future<Result<pb::RoomState>> RoomAdmission::admit_room(const pb::RoomSettings& settings,
                                                        const std::string& idempotency_key,
                                                        Duration elapsed) {
  const Time arrival_time = environment_.scheduler.now() - elapsed;
  return limit_duration(environment_.scheduler,
                        run_admission(settings, idempotency_key, arrival_time),
                        std::min(kAdmissionTimeout, kHedgedAdmissionTimeout - elapsed),
                        {ErrorCode::kNoCapacity, "etcd did not answer in time to admit the room"});
}

Future<Result<pb::RoomState>> RoomAdmission::run_admission(pb::RoomSettings settings,
                                                           std::string idempotency_key,
                                                           Time arrival_time) {
  const Time deadline = std::min(environment_.scheduler.now() + kPlacementTimeout,
                                 arrival_time + kHedgedPlacementTimeout);
  co_await permits_.acquire_permit();
  Result<pb::RoomState> state =
      Error{ErrorCode::kNoCapacity, "the request waited too long to be admitted within a second"};
  if (environment_.scheduler.now() - arrival_time < kMaxQueueDelay) {
    auto creation = idempotency_key.empty() ? placer_.create_room(settings, {}, deadline)
                                            : create_room_once(settings, idempotency_key, deadline);
    const Time start_time = environment_.scheduler.now();
    state = co_await creation;
    if (state || environment_.scheduler.now() - start_time > kCongestionDelay)
      adjust_concurrency(static_cast<bool>(state));
  }
  permits_.release_permit();
  const bool is_retriable =
      state.has_error(ErrorCode::kUnavailable) || state.has_error(ErrorCode::kUnknownOutcome);
  if (is_retriable && environment_.scheduler.now() - arrival_time > kMaxRetriableDelay) {
    co_return Error{ErrorCode::kNoCapacity, state.error().message};
  }
  co_return state;
}

// An admission that times out still costs several offers, and then the closing of its room. Without
// this, callers' retries keep overloaded mixers busy with that work.
void RoomAdmission::adjust_concurrency(bool is_admitted) {
  const size_t count = permits_.get_permit_count();
  permits_.set_permit_count(std::clamp(is_admitted ? count + 1 : count / 2,
                                       kMinConcurrentAdmissions, kMaxConcurrentAdmissions));
}

Future<Result<pb::RoomState>> RoomAdmission::create_room_once(pb::RoomSettings settings,
                                                              std::string idempotency_key,
                                                              Time deadline) {
  const Result<pb::KeyClaim> claim = co_await keys_.prepare_claim(idempotency_key);
  if (!claim) co_return claim.error();
  Result<pb::RoomState> state = co_await placer_.create_room(settings, *claim, deadline);
  if (state || environment_.scheduler.now() >= deadline) co_return state;
  // A full cluster refuses a retry before any mixer has looked at its key.
  Result<pb::RoomState> earlier_state = co_await keys_.confirm_key(claim->key(), settings);
  if (!earlier_state.has_error(ErrorCode::kNotFound)) co_return earlier_state;
  if (!state.has_error(ErrorCode::kNotFound)) co_return state;
  keys_.invalidate_lease();
  co_return Error{ErrorCode::kUnavailable, "the Idempotency-Key could not be claimed"};
}

}  // namespace cuckoo::coordinator
