#include "coordinator/room_admission.h"

#include <fmt/format.h>

#include "coordinator/coordinator.pb.h"
#include "coordinator/room_index.h"
#include "coordinator/timeout.h"
#include "metadata/keys.h"
#include "protocol/crypto.h"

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
/// Short, because etcd deletes all keys of an expired lease in one blocking step.
constexpr Duration kLeaseRotationInterval = 5s;

std::string get_creation_key(const std::string& idempotency_key) {
  const protocol::Key digest = protocol::compute_sha256(as_byte_span(idempotency_key));
  return fmt::format("{}room-creations/{:02x}", metadata::kKeyPrefix,
                     fmt::join(std::span(digest).first<16>(), ""));
}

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
    auto creation = idempotency_key.empty()
                        ? placer_.create_room(settings, deadline)
                        : create_room_once(settings, get_creation_key(idempotency_key), deadline);
    state = co_await creation;
  }
  permits_.release_permit();
  const bool is_retriable =
      state.has_error(ErrorCode::kUnavailable) || state.has_error(ErrorCode::kUnknownOutcome);
  if (is_retriable && environment_.scheduler.now() - arrival_time > kMaxRetriableDelay) {
    co_return Error{ErrorCode::kNoCapacity, state.error().message};
  }
  co_return state;
}

Future<Result<pb::RoomState>> RoomAdmission::create_room_once(pb::RoomSettings settings,
                                                              std::string etcd_key, Time deadline) {
  Future<Result<metadata::LeaseId>> pending_lease = get_lease();
  Result<pb::RoomState> state = co_await find_created_room(settings, etcd_key);
  if (!state.has_error(ErrorCode::kNotFound)) co_return state;
  const Result<metadata::LeaseId> lease_id = co_await pending_lease;
  if (!lease_id) co_return Error{ErrorCode::kUnavailable, lease_id.error().message};
  state = co_await placer_.create_room(settings, deadline);
  if (!state) co_return state;

  pb::RoomCreation creation;
  creation.set_room_id(state->room_id());
  *creation.mutable_settings() = settings;
  metadata::Transaction claim;
  claim.conditions.push_back({etcd_key, 0});
  claim.puts.push_back({etcd_key, creation.SerializeAsString(), *lease_id});
  const Result<metadata::Revision> revision = co_await environment_.key_value_store.commit(claim);
  if (revision) co_return state;
  if (revision.has_error(ErrorCode::kUnknownOutcome)) co_return revision.error();
  placer_.discard_room(*state);
  if (revision.has_error(ErrorCode::kConflict)) {
    co_return co_await find_created_room(settings, etcd_key);
  }
  lease_rotation_time_ = Time::min();  // A replaced etcd does not know the lease.
  co_return Error{ErrorCode::kUnavailable, revision.error().message};
}

Future<Result<pb::RoomState>> RoomAdmission::find_created_room(pb::RoomSettings settings,
                                                               std::string etcd_key) {
  const Result<metadata::KeyValue> entry = co_await environment_.key_value_store.get(etcd_key);
  if (!entry) co_return Error{ErrorCode::kUnavailable, entry.error().message};
  if (entry->revision == 0) co_return Error{ErrorCode::kNotFound, "the Idempotency-Key is unused"};
  pb::RoomCreation creation;
  if (!creation.ParseFromString(entry->value) ||
      creation.settings().SerializeAsString() != settings.SerializeAsString()) {
    co_return Error{ErrorCode::kConflict, "the Idempotency-Key was used with a different body"};
  }
  const auto room = co_await read_room_record(environment_.key_value_store, creation.room_id());
  if (room) co_return room->record.state();
  if (!room.has_error(ErrorCode::kNotFound)) co_return room.error();
  co_return Error{ErrorCode::kConflict,
                  fmt::format("the Idempotency-Key created room {}, which has closed",
                              format_room_id(creation.room_id()))};
}

Future<Result<metadata::LeaseId>> RoomAdmission::get_lease() {
  const Time now = environment_.scheduler.now();
  if (now < lease_rotation_time_) return make_ready_future<Result<metadata::LeaseId>>(lease_id_);
  if (lease_waiters_.empty()) {
    environment_.key_value_store.grant_lease(kKeyRetention + 2 * kLeaseRotationInterval)
        .then([this, now](const Result<metadata::LeaseId>& lease_id) {
          if (lease_id) {
            lease_id_ = *lease_id;
            lease_rotation_time_ = now + kLeaseRotationInterval;
          }
          for (const auto& waiter : std::exchange(lease_waiters_, {})) waiter.resolve(lease_id);
        });
  }
  return lease_waiters_.emplace_back().get_future();
}

}  // namespace cuckoo::coordinator
