#include "benchmarks/api/room_churn.h"

#include <fmt/core.h>

#include <random>

#include "client/api_client/control_channel.h"

namespace cuckoo::benchmarks {
namespace {

constexpr const char* kSongCommand = "command, during a song";
constexpr const char* kOtherCommand = "command, between songs";

}  // namespace

RoomChurn::RoomChurn(ClusterClients& clients, LatencyTable& latencies, TakeTracker& takes,
                     std::vector<Phase> phases)
    : clients_(clients), latencies_(latencies), takes_(takes), phases_(std::move(phases)) {
  phases_.back().end_time = Time::max();
}

const Phase& RoomChurn::get_phase() const {
  return *std::ranges::upper_bound(phases_, clients_.loop.now(), {}, &Phase::end_time);
}

template <typename Function>
std::invoke_result_t<Function> RoomChurn::retry_call(const char* operation, Function start_call,
                                                     int max_attempt_count) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = co_await latencies_.time_call(operation, start_call());
    const auto delay = result ? std::nullopt : get_retry_delay(result.error().code);
    if (!delay || attempt_count == max_attempt_count) co_return std::move(result);
    co_await clients_.loop.sleep_for(*delay);
  }
}

Detached RoomChurn::add_room(uint32_t room_index) {
  Random& random = clients_.random;
  for (double remaining_fraction = random.draw_fraction();;) {
    Room room{.backend = clients_.create_client(),
              .index = room_index,
              .activity_rank = random.draw_fraction()};
    bool is_healthy = co_await open_room(room);
    for (bool has_song = true; is_healthy && has_song; has_song = random.draw_index(4) != 0) {
      is_healthy = co_await start_song(room);
      if (is_healthy) is_healthy = co_await sing_song(room, std::exchange(remaining_fraction, 1));
      co_await wait_until_started(room);
    }
    if (!is_healthy) co_await clients_.loop.sleep_for(5s);
    co_await close_room(room);
  }
}

Detached RoomChurn::add_visiting_room() {
  constexpr int kMaxCreationCount = 3;
  Room room{.backend = clients_.create_client()};
  bool is_healthy = co_await open_room(room, kMaxCreationCount);
  if (is_healthy) is_healthy = co_await start_song(room);
  if (is_healthy) {
    co_await clients_.loop.sleep_for(2s);
    co_await stop_song(room, std::nullopt);
  }
  co_await close_room(room);
}

Future<> RoomChurn::close_room(Room& room) {
  for (SilentMember& member : room.members)
    std::ignore = co_await send_member_command(room, member, pb::COMMAND_LEAVE);
  if (room.room_id == 0) co_return Unit();
  pb::Command command;
  command.set_id(clients_.random() | 1);
  command.set_kind(pb::COMMAND_CLOSE);
  const auto send_close = [&] { return room.backend.send_command(room.room_id, command); };
  std::ignore = co_await retry_call(kOtherCommand, send_close);
  co_return Unit();
}

Future<bool> RoomChurn::open_room(Room& room, int max_creation_count) {
  Random& random = clients_.random;
  api::NewRoom new_room;
  new_room.set_seat_count(2 + std::discrete_distribution({30, 24, 18, 11, 8, 4, 5})(random));
  const uint64_t idempotency_key = random() | 1;
  const auto create_room = [&] { return room.backend.create_room(new_room, idempotency_key); };
  const auto created = co_await retry_call("create room", create_room, max_creation_count);
  if (!created) co_return false;
  room.room_id = created->room_id();
  while (room.members.size() < new_room.seat_count()) {
    api::NewTicket new_ticket;
    new_ticket.set_user_id(fmt::format("{:016x}{:016x}", random(), random()));
    new_ticket.set_name(fmt::format("Singer {}", random.draw_index(1000)));
    const auto create_ticket = [&] { return room.backend.create_ticket(room.room_id, new_ticket); };
    const auto ticket = co_await retry_call("create ticket", create_ticket);
    if (!ticket) co_return false;
    SilentMember member{
        api_client::create_control_channel(clients_.loop, *clients_.http_client,
                                           clients_.client_config.coordinators, ticket->ticket()),
        random() | 1};
    const auto join_room = [&] { return member.join_room(); };
    const auto grant = co_await retry_call("join", join_room);
    if (!grant) co_return false;
    room.members.push_back(std::move(member));
  }
  co_return true;
}

Future<> RoomChurn::wait_until_started(const Room& room) {
  Duration burst_offset{};
  while (room.index < get_phase().stopped_room_count) {
    burst_offset = kBurstDuration * room.index / get_phase().stopped_room_count;
    co_await clients_.loop.sleep_for(
        std::min<Duration>(get_phase().end_time - clients_.loop.now(), 1h));
  }
  if (burst_offset > Duration()) co_await clients_.loop.sleep_for(burst_offset);
  co_return Unit();
}

Future<bool> RoomChurn::start_song(Room& room) {
  Result<pb::RoomEvent> event = co_await send_room_command(room, pb::COMMAND_SET_SONG);
  for (SilentMember& member : room.members) {
    if (event) event = co_await send_member_command(room, member, pb::COMMAND_SET_READY);
  }
  if (event) event = co_await send_room_command(room, pb::COMMAND_PLAY);
  if (event) room.take_number = event->segment().take_number();
  co_return static_cast<bool>(event);
}

Future<bool> RoomChurn::sing_song(Room& room, double remaining_fraction) {
  Random& random = clients_.random;
  Time last_time = clients_.loop.now();
  double remaining_song_s = (180 + 60 * random.draw_fraction()) * remaining_fraction;
  for (pb::CommandKind kind = pb::COMMAND_PLAY;;) {
    const Time now = clients_.loop.now();
    const Phase& phase = get_phase();
    const Time stop_time =
        room.index < phase.stopped_room_count
            ? phase.start_time + kBurstDuration * room.index / phase.stopped_room_count
            : Time::max();
    remaining_song_s -= to_seconds(now - last_time) * phase.speedup;
    if (now >= stop_time) co_return co_await stop_song(room, phase.start_time);
    if (remaining_song_s <= 0) co_return co_await stop_song(room, std::nullopt);
    // A speedup makes busy rooms more common, not busier, which would pass a room's rate limit.
    const double commands_per_minute =
        room.activity_rank < 0.02 * phase.speedup ? 30 : 0.5 * phase.speedup;
    const Time command_time =
        now + from_seconds(std::exponential_distribution(commands_per_minute / 60)(random));
    last_time = std::min({command_time, phase.end_time, stop_time,
                          now + from_seconds(remaining_song_s / phase.speedup)});
    remaining_song_s -= to_seconds(last_time - now) * phase.speedup;
    co_await clients_.loop.sleep_for(last_time - now);
    if (last_time != command_time) continue;
    const pb::CommandKind drawn_kind =
        random.draw_index(3) == 0 ? pb::COMMAND_PAUSE : pb::COMMAND_SEEK;
    kind = kind == pb::COMMAND_PAUSE ? pb::COMMAND_PLAY : drawn_kind;
    const Result<pb::RoomEvent> event = co_await send_room_command(room, kind);
    if (!event) co_return false;
  }
}

Future<bool> RoomChurn::stop_song(Room& room, std::optional<Time> burst_start_time) {
  const TakeId take_id{room.room_id, room.take_number};
  takes_.record_stop(take_id, clients_.loop.now(), burst_start_time);
  const Result<pb::RoomEvent> event = co_await send_room_command(room, pb::COMMAND_STOP);
  room.take_number = 0;
  if (!event) co_return false;
  std::vector<Future<Status>> settlements;
  for (SilentMember& member : room.members) {
    settlements.push_back(latencies_.time_call(
        "declare and settle", settle_take(clients_, member, {take_id, event->sequence()})));
  }
  for (Future<Status>& settlement : settlements) std::ignore = co_await settlement;
  co_return true;
}

Future<Result<pb::RoomEvent>> RoomChurn::send_room_command(Room& room, pb::CommandKind kind) {
  const auto member_index = static_cast<int>(clients_.random.draw_index(room.members.size()));
  return send_member_command(room, *std::next(room.members.begin(), member_index), kind);
}

Future<Result<pb::RoomEvent>> RoomChurn::send_member_command(const Room& room, SilentMember& member,
                                                             pb::CommandKind kind) {
  Random& random = clients_.random;
  pb::Command command;
  command.set_id(random() | 1);
  command.set_kind(kind);
  command.set_flag(true);
  command.set_frame_index(random.draw_index(9000));
  if (kind == pb::COMMAND_SET_SONG) {
    command.mutable_song()->set_id(fmt::format("song-{}", random.draw_index(100'000)));
    command.mutable_song()->set_track_hash(
        fmt::format("{:016x}{:016x}{:016x}{:016x}", random(), random(), random(), random()));
  }
  const auto send_command = [&] { return member.control_channel->send_command(command); };
  co_return co_await retry_call(room.take_number != 0 ? kSongCommand : kOtherCommand, send_command);
}

}  // namespace cuckoo::benchmarks
