#include "benchmarks/api/room_churn.h"

#include <fmt/core.h>

#include <random>

#include "api_client/control_channel.h"

namespace cuckoo::benchmarks {

RoomChurn::RoomChurn(BenchmarkCluster& cluster, LatencyTable& latencies, double speedup)
    : cluster_(cluster), latencies_(latencies), speedup_(speedup) {
  follow_events();
}

Detached RoomChurn::add_room() {
  Random& random = cluster_.random;
  for (double remaining_fraction = random.draw_fraction();;) {
    Room room{cluster_.create_client()};
    bool is_healthy = co_await open_room(room);
    for (bool has_song = true; is_healthy && has_song; has_song = random.draw_index(4) != 0) {
      is_healthy = co_await sing_song(room, std::exchange(remaining_fraction, 1));
    }
    if (!is_healthy) co_await cluster_.loop.sleep_for(5s);
    for (const auto& member : room.members)
      co_await send_member_command(*member, pb::COMMAND_LEAVE);
    if (room.room_id == 0) continue;
    pb::Command command;
    command.set_kind(pb::COMMAND_CLOSE);
    std::ignore =
        co_await latencies_.time_call("command", room.backend.send_command(room.room_id, command));
  }
}

Future<bool> RoomChurn::open_room(Room& room) {
  Random& random = cluster_.random;
  // A speedup makes busy rooms more common, not busier, which would pass a room's rate limit.
  room.commands_per_second = (random.draw_fraction() < 0.02 * speedup_ ? 30 : 0.5 * speedup_) / 60;
  api::NewRoom new_room;
  new_room.set_seat_count(2 + std::discrete_distribution({30, 24, 18, 11, 8, 4, 5})(random));
  const auto created =
      co_await latencies_.time_call("create room", room.backend.create_room(new_room));
  if (!created) co_return false;
  room.room_id = created->room_id();
  while (room.members.size() < new_room.seat_count()) {
    api::NewTicket new_ticket;
    new_ticket.set_user_id(fmt::format("{:016x}{:016x}", random(), random()));
    new_ticket.set_name(fmt::format("Singer {}", random.draw_index(1000)));
    const auto ticket = co_await latencies_.time_call(
        "create ticket", room.backend.create_ticket(room.room_id, new_ticket));
    if (!ticket) co_return false;
    auto member = api_client::create_control_channel(
        cluster_.loop, *cluster_.http_client, cluster_.processes.get_client_config().coordinators,
        ticket->ticket());
    pb::JoinRequest request;
    request.set_instance_id(random() | 1);
    const auto grant = co_await latencies_.time_call("join", member->join_room(request));
    if (!grant) co_return false;
    room.members.push_back(std::move(member));
  }
  co_return true;
}

Future<bool> RoomChurn::sing_song(Room& room, double remaining_fraction) {
  Random& random = cluster_.random;
  const Time end_time = cluster_.loop.now() + from_seconds((180 + 60 * random.draw_fraction()) *
                                                           remaining_fraction / speedup_);
  const auto send_command = [&](pb::CommandKind kind) {
    return send_member_command(*room.members[random.draw_index(room.members.size())], kind);
  };
  bool is_healthy = co_await send_command(pb::COMMAND_SET_SONG);
  for (const auto& member : room.members) {
    if (is_healthy) is_healthy = co_await send_member_command(*member, pb::COMMAND_SET_READY);
  }
  if (is_healthy) is_healthy = co_await send_command(pb::COMMAND_PLAY);
  std::exponential_distribution command_interval_s(room.commands_per_second);
  for (pb::CommandKind kind = pb::COMMAND_PLAY; is_healthy;) {
    co_await cluster_.loop.sleep_for(
        std::min(from_seconds(command_interval_s(random)), end_time - cluster_.loop.now()));
    if (cluster_.loop.now() >= end_time) co_return co_await send_command(pb::COMMAND_STOP);
    const pb::CommandKind drawn_kind =
        random.draw_index(3) == 0 ? pb::COMMAND_PAUSE : pb::COMMAND_SEEK;
    kind = kind == pb::COMMAND_PAUSE ? pb::COMMAND_PLAY : drawn_kind;
    is_healthy = co_await send_command(kind);
  }
  co_return false;
}

Future<bool> RoomChurn::send_member_command(session::ControlChannel& member, pb::CommandKind kind) {
  pb::Command command;
  command.set_id(cluster_.random() | 1);
  command.set_kind(kind);
  command.set_flag(true);
  command.set_frame_index(cluster_.random.draw_index(9000));
  if (kind == pb::COMMAND_SET_SONG) {
    command.mutable_song()->set_id(fmt::format("song-{}", cluster_.random.draw_index(100'000)));
    command.mutable_song()->set_track_hash(fmt::format("{:064x}", cluster_.random()));
  }
  const auto event = co_await latencies_.time_call("command", member.send_command(command));
  co_return static_cast<bool>(event);
}

Detached RoomChurn::follow_events() {
  api_client::ApiClient backend = cluster_.create_client();
  for (std::string cursor;;) {
    const auto page = co_await latencies_.time_call("list events", backend.list_events(cursor, 0));
    if (!page || page->events_size() < 1000) co_await cluster_.loop.sleep_for(50ms);
    if (!page) continue;
    cursor = page->cursor();
    for (const api::Event& event : page->events()) {
      if (event.type() == api::EVENT_TAKE_STOPPED)
        stop_times_[event.take_id()] = cluster_.loop.now();
      if (event.type() != api::EVENT_TAKE_FINISHED) continue;
      // at() ends the benchmark if the feed drops or repeats an event.
      latencies_.add_sample("take finished, from its stop",
                            cluster_.loop.now() - stop_times_.at(event.take_id()));
      stop_times_.erase(event.take_id());
    }
  }
}

}  // namespace cuckoo::benchmarks
