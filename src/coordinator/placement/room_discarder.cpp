#include "coordinator/placement/room_discarder.h"

#include "cluster/key_claim.h"
#include "coordinator/index/room_index.h"

namespace cuckoo::coordinator {
namespace {

constexpr Duration kDiscardRetryDelay = 2s;
constexpr Duration kDiscardCommandTimeout = 5s;

}  // namespace

Detached RoomDiscarder::discard_room(RoomId room_id, RoomClaims claims) {
  for (;;) {
    const Status status = co_await try_discard_room(room_id, claims);
    if (status ||
        environment_.scheduler.now() > claims.claim_time + cluster::SharedLease::kTimeToLive)
      co_return;
    co_await environment_.scheduler.sleep_for(kDiscardRetryDelay);
  }
}

Future<Status> RoomDiscarder::try_discard_room(RoomId room_id, RoomClaims claims) {
  cluster::KeyValueStore& store = environment_.key_value_store;
  auto room = co_await read_room_record(store, room_id);
  if (room.has_error(ErrorCode::kNotFound)) {
    const cluster::Transaction fence = cluster::make_room_id_claim(room_id, claims.lease_id);
    const Result<cluster::Revision> revision = co_await store.commit(fence);
    if (revision) co_return Status();
    if (!revision.has_error(ErrorCode::kConflict) && !revision.has_error(ErrorCode::kNotFound))
      co_return revision.error();
    room = co_await read_room_record(store, room_id);
    if (room.has_error(ErrorCode::kNotFound)) co_return Status();
  }
  if (!room) co_return room.error();
  const pb::RoomState& state = room->record.state();
  if (state.is_closed()) co_return Status();
  if (!claims.key.empty()) {
    const Result<bool> is_released =
        co_await keys_.release_key(claims.key, room_id, claims.claim_time);
    if (!is_released) co_return is_released.error();
    if (!*is_released) co_return Status();
  }
  const auto mixer = monitor_.find_mixer(state.placement().mixers(0).node_id());
  if (!mixer) co_return Error{ErrorCode::kUnavailable, "the room's primary is not registered"};
  pb::RoomCommandRequest request;
  request.set_room_id(room_id);
  request.mutable_command()->set_id(environment_.random() | 1);
  request.mutable_command()->set_kind(pb::COMMAND_CLOSE);
  const auto event = co_await environment_.transport.call<pb::RoomEvent>(
      mixer->node.rpc_address(), request, kDiscardCommandTimeout);
  if (!event) co_return event.error();
  co_return Status();
}

}  // namespace cuckoo::coordinator
