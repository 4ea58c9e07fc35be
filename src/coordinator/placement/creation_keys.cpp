#include "coordinator/placement/creation_keys.h"

#include <fmt/format.h>

#include "cluster/keys.h"
#include "coordinator/index/room_index.h"
#include "protocol/crypto.h"

namespace cuckoo::coordinator {

cluster::SharedLease& CreationKeys::get_shared_lease() {
  if (!std::exchange(is_refreshing_, true)) refresh_lease();
  return shared_lease_;
}

Detached CreationKeys::refresh_lease() {
  for (;;) {
    std::ignore = co_await shared_lease_.get_lease();
    co_await environment_.scheduler.sleep_for(cluster::SharedLease::kMaxLeaseAge / 3);
  }
}

std::string CreationKeys::get_etcd_key(const std::string& idempotency_key) {
  const protocol::Key digest = protocol::compute_sha256(as_byte_span(idempotency_key));
  return fmt::format("{}{:02x}", cluster::kRoomCreationPrefix,
                     fmt::join(std::span(digest).first<16>(), ""));
}

void CreationKeys::set_claim_value(pb::CreateRoomRequest& request) {
  pb::RoomCreation creation;
  creation.set_room_id(request.room_id());
  *creation.mutable_settings() = request.settings();
  creation.set_lease_id(request.id_lease_id());
  request.mutable_key_claim()->set_value(creation.SerializeAsString());
  request.mutable_key_claim()->set_lease_id(request.id_lease_id());
}

Future<Result<CreationKeys::Entry>> CreationKeys::read_key(std::string key) {
  const Result<cluster::KeyValue> stored = co_await environment_.key_value_store.get(key);
  if (!stored) co_return Error{ErrorCode::kUnavailable, stored.error().message};
  if (stored->revision == 0) co_return Error{ErrorCode::kNotFound, "the Idempotency-Key is unused"};
  Entry entry{.key = key, .revision = stored->revision};
  if (entry.creation.ParseFromString(stored->value)) co_return std::move(entry);
  co_return Error{ErrorCode::kInternal, "the etcd key " + key + " holds a malformed value"};
}

Future<Result<pb::RoomState>> CreationKeys::confirm_key(Entry entry, pb::RoomSettings settings) {
  cluster::KeyValueStore& store = environment_.key_value_store;
  pb::RoomCreation& creation = entry.creation;
  if (creation.settings().SerializeAsString() != settings.SerializeAsString())
    co_return Error{ErrorCode::kConflict, "the Idempotency-Key was used with a different body"};
  // The read may precede the confirmation, which fails if the room was discarded meanwhile.
  auto room_read = read_room_record(store, creation.room_id());
  if (!creation.is_confirmed()) {
    creation.set_is_confirmed(true);
    const cluster::Transaction update{
        .conditions = {{entry.key, entry.revision}},
        .puts = {{entry.key, creation.SerializeAsString(), creation.lease_id()}}};
    const Result<cluster::Revision> revision = co_await store.commit(update);
    if (revision.has_error(ErrorCode::kConflict)) {
      const Result<Entry> newer_entry = co_await read_key(entry.key);
      if (!newer_entry) co_return newer_entry.error();
      co_return co_await confirm_key(*newer_entry, settings);
    }
    if (!revision) co_return Error{ErrorCode::kUnknownOutcome, revision.error().message};
  }
  const auto room = co_await room_read;
  if (room && !room->record.state().is_closed()) co_return room->record.state();
  if (!room && !room.has_error(ErrorCode::kNotFound)) co_return room.error();
  co_return Error{ErrorCode::kConflict,
                  fmt::format("the Idempotency-Key created room {}, which has closed",
                              format_room_id(creation.room_id()))};
}

Future<Result<bool>> CreationKeys::release_key(std::string key, RoomId room_id, Time claim_time) {
  const Result<Entry> entry = co_await read_key(key);
  if (!entry && !entry.has_error(ErrorCode::kNotFound)) co_return entry.error();
  // After a long pause of this process, the key may instead have been confirmed and then expired.
  if (!entry || entry->creation.room_id() != room_id)
    co_return environment_.scheduler.now() < claim_time + cluster::SharedLease::kKeyRetention;
  if (entry->creation.is_confirmed()) co_return false;
  const cluster::Transaction deletion{.conditions = {{key, entry->revision}}, .deletes = {key}};
  const Result<cluster::Revision> revision = co_await environment_.key_value_store.commit(deletion);
  if (!revision) co_return revision.error();
  co_return true;
}

}  // namespace cuckoo::coordinator
