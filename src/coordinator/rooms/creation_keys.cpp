#include "coordinator/rooms/creation_keys.h"

#include <fmt/format.h>

#include "cluster/keys.h"
#include "coordinator/coordinator.pb.h"
#include "coordinator/rooms/room_index.h"
#include "protocol/crypto.h"

namespace cuckoo::coordinator {
namespace {

constexpr Duration kKeyRetention = 10min;
/// Short, because etcd deletes all keys of an expired lease in one blocking step.
constexpr Duration kLeaseRotationInterval = 5s;
/// A lease stays in use while its successor is granted, so that no admission waits for that.
constexpr Duration kMaxLeaseAge = 30s;
constexpr int kKeyUpdateAttempts = 3;

}  // namespace

Future<Result<pb::KeyClaim>> CreationKeys::prepare_claim(std::string idempotency_key) {
  const Result<cluster::LeaseId> lease_id = co_await get_lease();
  if (!lease_id) co_return Error{ErrorCode::kUnavailable, lease_id.error().message};
  const protocol::Key digest = protocol::compute_sha256(as_byte_span(idempotency_key));
  pb::KeyClaim claim;
  claim.set_key(fmt::format("{}room-creations/{:02x}", cluster::kKeyPrefix,
                            fmt::join(std::span(digest).first<16>(), "")));
  claim.set_lease_id(*lease_id);
  co_return claim;
}

void CreationKeys::set_claim_value(RoomId room_id, const pb::RoomSettings& settings,
                                   pb::KeyClaim& claim) {
  pb::RoomCreation creation;
  creation.set_room_id(room_id);
  *creation.mutable_settings() = settings;
  creation.set_lease_id(claim.lease_id());
  claim.set_value(creation.SerializeAsString());
}

Future<Result<pb::RoomState>> CreationKeys::confirm_key(std::string key,
                                                        pb::RoomSettings settings) {
  cluster::KeyValueStore& store = environment_.key_value_store;
  const Result<cluster::KeyValue> entry = co_await store.get(key);
  if (!entry) co_return Error{ErrorCode::kUnavailable, entry.error().message};
  if (entry->revision == 0) co_return Error{ErrorCode::kNotFound, "the Idempotency-Key is unused"};
  pb::RoomCreation creation;
  if (!creation.ParseFromString(entry->value) ||
      creation.settings().SerializeAsString() != settings.SerializeAsString()) {
    co_return Error{ErrorCode::kConflict, "the Idempotency-Key was used with a different body"};
  }
  if (!creation.is_confirmed()) {
    creation.set_is_confirmed(true);
    const cluster::Transaction update{
        .conditions = {{key, entry->revision}},
        .puts = {{key, creation.SerializeAsString(), creation.lease_id()}}};
    const Result<cluster::Revision> revision = co_await store.commit(update);
    if (revision.has_error(ErrorCode::kConflict)) co_return co_await confirm_key(key, settings);
    if (!revision) co_return Error{ErrorCode::kUnknownOutcome, revision.error().message};
  }
  const auto room = co_await read_room_record(store, creation.room_id());
  if (room) co_return room->record.state();
  if (!room.has_error(ErrorCode::kNotFound)) co_return room.error();
  co_return Error{ErrorCode::kConflict,
                  fmt::format("the Idempotency-Key created room {}, which has closed",
                              format_room_id(creation.room_id()))};
}

Future<bool> CreationKeys::release_key(std::string key, RoomId room_id, Time claim_time) {
  cluster::KeyValueStore& store = environment_.key_value_store;
  for (int attempt = 0; attempt < kKeyUpdateAttempts; ++attempt) {
    const Result<cluster::KeyValue> entry = co_await store.get(key);
    pb::RoomCreation creation;
    if (!entry || !creation.ParseFromString(entry->value)) continue;
    // After a long pause of this process, the key may instead have been confirmed and then expired.
    if (creation.room_id() != room_id)
      co_return environment_.scheduler.now() < claim_time + kKeyRetention;
    if (creation.is_confirmed()) co_return false;
    const cluster::Transaction deletion{.conditions = {{key, entry->revision}}, .deletes = {key}};
    const Result<cluster::Revision> revision = co_await store.commit(deletion);
    if (revision) co_return true;
  }
  co_return false;
}

Future<Result<cluster::LeaseId>> CreationKeys::get_lease() {
  const Time now = environment_.scheduler.now();
  const Duration age = lease_grant_time_ ? now - *lease_grant_time_ : kMaxLeaseAge;
  if (age >= kLeaseRotationInterval && !std::exchange(is_granting_, true)) {
    environment_.key_value_store.grant_lease(kKeyRetention + kMaxLeaseAge + kLeaseRotationInterval)
        .then([this, now](const Result<cluster::LeaseId>& lease_id) {
          is_granting_ = false;
          if (lease_id) {
            lease_id_ = *lease_id;
            lease_grant_time_ = now;
          }
          for (const auto& waiter : std::exchange(lease_waiters_, {})) waiter.resolve(lease_id);
        });
  }
  if (age < kMaxLeaseAge) return make_ready_future<Result<cluster::LeaseId>>(lease_id_);
  return lease_waiters_.emplace_back().get_future();
}

}  // namespace cuckoo::coordinator
