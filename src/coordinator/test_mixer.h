#pragma once

#include "cluster/feed_events.h"
#include "cluster/key_claim.h"
#include "cluster/keys.h"
#include "cluster/relay.h"
#include "cluster/test_node.h"
#include "coordinator/index/room_index.h"
#include "mixer/recovered_clock.h"
#include "protocol/mixer_rpc.pb.h"
#include "protocol/room_state.h"

namespace cuckoo::coordinator {

using cluster::TestNode;

/// A mixer without audio or standbys, so that a test decides when a room moves.
class TestMixer : public TestNode {
 public:
  TestMixer(simulator::Simulation& simulation, const std::string& node_id, uint32_t capacity)
      : TestNode(simulation, node_id, pb::NODE_ROLE_MIXER), seat_capacity(capacity) {
    node.transport.set_handler<pb::MixerLoadRequest>([this](const auto&) {
      ++load_request_count;
      pb::MixerLoad load;
      load.set_seat_capacity(seat_capacity);
      load.set_reserved_seats(count_reserved_seats());
      load.set_room_count(room_seats.size());
      load.set_max_room_seats(
          std::clamp<int>(seat_capacity - count_reserved_seats(), 0, kMaxSeats));
      load.set_takeover_count(takeover_count);
      load.mutable_unusable_groups()->mutable_indexes()->Assign(unusable_groups.begin(),
                                                                unusable_groups.end());
      return make_ready_future<Result<pb::MixerLoad>>(load);
    });
    node.transport.set_handler<pb::DrainMixerRequest>([this](const auto&) {
      directory.mark_draining();
      return make_ready_future<Result<pb::Empty>>(pb::Empty());
    });
    const auto bind = [this](auto method) { return std::bind_front(method, this); };
    node.transport.set_handler<pb::CreateRoomRequest>(bind(&TestMixer::create_room));
    node.transport.set_handler<pb::RecoverRoomRequest>(bind(&TestMixer::recover_room));
    node.transport.set_handler<pb::RoomCommandRequest>(bind(&TestMixer::apply_command));
    node.transport.set_handler<pb::RoomJoinRequest>([this](const auto& request) {
      return get_state<pb::JoinGrant>(request.claims().room_id());
    });
    node.transport.set_handler<pb::RoomStatusRequest>(
        [this](const auto& request) { return get_state<pb::RoomStatus>(request.room_id()); });
    node.transport.set_handler<pb::AwaitTakeoverRequest>([this](const auto&) {
      ++takeover_wait_count;
      return make_ready_future<Result<pb::Empty>>(Error{ErrorCode::kNotFound, "unknown room"});
    });
    cluster::serve_relay_requests(node.get_environment(), directory);
  }
  ~TestMixer() { node.process.kill(); }

  [[nodiscard]] uint32_t count_reserved_seats() const {
    uint32_t seat_count = 0;
    for (const auto& [room_id, seats] : room_seats) seat_count += seats;
    return seat_count;
  }

  /// With lost_epoch 0, this acts as a standby's takeover.
  Future<Result<pb::RoomState>> recover_room(pb::RecoverRoomRequest request) {
    auto room = co_await read_room_record(node.key_value_store, request.room_id());
    if (!room) co_return room.error();
    const uint64_t epoch = room->record.state().placement().epoch();
    if (request.lost_epoch() != 0 && request.lost_epoch() != epoch) {
      co_return Error{ErrorCode::kConflict, "the epoch has changed"};
    }
    const auto clock =
        mixer::recover_room_clock(room->record, request, node.process.get_wall_time());
    if (!clock) co_return clock.error();
    recovered_room_time = Duration(request.room_time_ns());
    clock_fallback = request.clock_fallback();
    const cluster::Transaction no_claims;
    co_return co_await claim_room(*room, no_claims);
  }

  uint32_t seat_capacity;
  pb::ClockFallback clock_fallback = pb::CLOCK_FALLBACK_NONE;
  uint64_t takeover_count = 0;
  std::vector<uint32_t> unusable_groups;
  size_t load_request_count = 0;
  size_t takeover_wait_count = 0;
  std::map<RoomId, uint32_t> room_seats;
  std::optional<Duration> recovered_room_time;
  /// If set, every command fails with it.
  std::optional<Error> command_error;
  std::vector<pb::RoomCommandRequest> received_commands;
  /// A test can commit one again, as the network can deliver a copy late.
  std::vector<cluster::Transaction> sent_writes;

 private:
  Future<Result<pb::RoomState>> create_room(const pb::CreateRoomRequest& request) {
    if (count_reserved_seats() + request.settings().seat_count() > seat_capacity) {
      return make_ready_future<Result<pb::RoomState>>(Error{ErrorCode::kNoCapacity, "full"});
    }
    VersionedRecord room;
    room.record.mutable_state()->set_room_id(request.room_id());
    room.record.mutable_state()->add_segments();
    *room.record.mutable_state()->mutable_settings() = request.settings();
    return claim_room(room, cluster::make_claim_transaction(request));
  }

  Future<Result<pb::RoomState>> claim_room(VersionedRecord room, cluster::Transaction claims) {
    pb::RoomState& state = *room.record.mutable_state();
    state.mutable_placement()->set_epoch(state.placement().epoch() + 1);
    state.mutable_placement()->clear_mixers();
    pb::MixerEndpoint& endpoint = *state.mutable_placement()->add_mixers();
    endpoint.set_id(directory.get_self().incarnation());
    endpoint.set_node_id(directory.get_self().id());
    room_seats[state.room_id()] = state.settings().seat_count();
    const auto revision = co_await write_record(room, cluster::get_feed_position(state), claims);
    if (revision) co_return state;
    room_seats.erase(state.room_id());
    co_return revision.error();
  }

  Future<Result<cluster::Revision>> write_record(const VersionedRecord& room,
                                                 cluster::FeedPosition stored_position,
                                                 const cluster::Transaction& claims) {
    const std::string key = cluster::get_room_key(room.record.state().room_id());
    cluster::Transaction transaction = claims;
    transaction.conditions.push_back({key, room.revision});
    cluster::add_room_events(room.revision, stored_position, room.record,
                             node.process.get_wall_time(), transaction);
    if (room.record.state().is_closed()) {
      transaction.deletes.push_back(key);
      return node.key_value_store.commit(transaction);
    }
    transaction.puts.push_back({key, room.record.SerializeAsString()});
    sent_writes.push_back(transaction);
    return node.key_value_store.commit(transaction);
  }

  Future<Result<VersionedRecord>> read_own_room(RoomId room_id) {
    if (room_seats.contains(room_id)) return read_room_record(node.key_value_store, room_id);
    return make_ready_future<Result<VersionedRecord>>(Error{ErrorCode::kNotFound, "unknown room"});
  }

  template <typename Response>
  Future<Result<Response>> get_state(RoomId room_id) {
    const auto room = co_await read_own_room(room_id);
    if (!room) co_return room.error();
    Response response;
    *response.mutable_state() = room->record.state();
    co_return response;
  }

  Future<Result<pb::RoomEvent>> apply_command(pb::RoomCommandRequest request) {
    received_commands.push_back(request);
    if (command_error) co_return *command_error;
    auto room = co_await read_own_room(request.room_id());
    if (!room) co_return room.error();
    for (const pb::RoomEvent& event : room->record.recent_events()) {
      if (event.command().id() == request.command().id()) co_return event;
    }
    const cluster::FeedPosition position = cluster::get_feed_position(room->record.state());
    pb::RoomEvent& event = *room->record.add_recent_events();
    event.set_sequence(room->record.state().sequence() + 1);
    *event.mutable_command() = request.command();
    protocol::apply_event(*room->record.mutable_state(), event);
    const cluster::Transaction no_claims;
    const auto revision = co_await write_record(*room, position, no_claims);
    if (!revision) co_return revision.error();
    if (room->record.state().is_closed()) room_seats.erase(request.room_id());
    co_return event;
  }
};

}  // namespace cuckoo::coordinator
