#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>

#include "app/cli/api_connection.h"
#include "app/cli/enum_option.h"
#include "base/text.h"
#include "protocol/room_state.h"

namespace cuckoo::cli {
namespace {

std::string format_position(uint32_t frame_index) {
  return fmt::format("{:.2f} s", to_seconds(kFrameDuration * frame_index));
}

std::string describe_primary(const api::Room& room) {
  return room.primary() + (room.is_reachable() ? "" : " (unreachable)");
}

void print_room(const api::Room& room) {
  print_table({
      {"room", format_room_id(room.room_id()) + (room.is_closed() ? " (closed)" : "")},
      {"playback",
       api::format_enum(room.playback()) +
           (room.has_frame_index() ? " at " + format_position(room.frame_index()) : "")},
      {"take", room.has_take_id() ? room.take_id() : "none"},
      {"song", room.has_song() ? quote_text(room.song().id()) : "none"},
      {"seats", fmt::format("{} of {} taken", room.members_size(), room.settings().seat_count())},
      {"primary", describe_primary(room)},
      {"standbys", fmt::to_string(fmt::join(room.standbys(), ", "))},
  });
  if (room.members().empty()) return;
  Table rows = {
      {},
      {"MEMBER", "ROLE", "CONNECTED", "MUTED", "GAIN", "ROUND TRIP", "CONCEALED", "USER", "NAME"}};
  for (const api::RoomMember& member : room.members()) {
    const pb::LinkReport& link = member.link();
    rows.push_back({std::to_string(member.id()), api::format_enum(member.role()),
                    member.is_connected() ? "yes" : "no", member.is_muted() ? "yes" : "no",
                    fmt::format("{:g} dB", member.gain_db()),
                    fmt::format("{} ms", link.round_trip_us() / 1000),
                    fmt::format("{}/{}", link.concealed_frames(),
                                link.concealed_frames() + link.mixed_frames()),
                    quote_text(member.user_id()), quote_text(member.name())});
  }
  print_table(rows);
}

void print_room_list(const std::vector<api::Room>& rooms) {
  Table rows = {{"ROOM", "PLAYBACK", "SEATS", "PRIMARY"}};
  for (const api::Room& room : rooms) {
    rows.push_back({format_room_id(room.room_id()),
                    room.is_closed() ? "closed" : api::format_enum(room.playback()),
                    fmt::format("{}/{}", room.members_size(), room.settings().seat_count()),
                    describe_primary(room)});
  }
  print_table(rows);
}

std::string describe_room_event(RoomId room_id, const pb::RoomEvent& event) {
  const pb::Segment& segment = event.segment();
  switch (event.command().kind()) {
    case pb::COMMAND_PLAY:
      return fmt::format("playing from {}, take {}", format_position(segment.start_frame_index()),
                         format_take_id({room_id, segment.take_number()}));
    case pb::COMMAND_PAUSE:
      return "paused at " + format_position(segment.left_frame_index());
    case pb::COMMAND_SEEK:
      return "position set to " + format_position(event.command().frame_index());
    case pb::COMMAND_STOP:
      return "stopped";
    default:
      return "closed";
  }
}

Status send_room_command(const ApiConnection& connection, RoomId room_id, pb::CommandKind kind,
                         uint32_t frame_index = 0) {
  pb::Command command;
  command.set_kind(kind);
  command.set_frame_index(frame_index);
  return connection.print_reply(
      connection.client.send_command(room_id, command),
      [room_id](const auto& event) { fmt::print("{}\n", describe_room_event(room_id, event)); });
}

void register_playback_commands(CLI::App& room, Context& context) {
  const auto add_command = [&](pb::CommandKind kind, const std::string& description) {
    add_room_id_command(room, context, api::format_enum(kind), description,
                        [kind](const ApiConnection& connection, RoomId room_id) {
                          return send_room_command(connection, room_id, kind);
                        });
  };
  add_command(pb::COMMAND_PLAY, "Begin a take, or resume after a pause");
  add_command(pb::COMMAND_PAUSE, "Pause the song");
  const auto seconds = std::make_shared<double>();
  const auto send_seek = [seconds](const ApiConnection& connection, RoomId room_id) -> Status {
    constexpr double kMaxSeconds = to_seconds(kFrameDuration * protocol::kMaxFrameIndex);
    if (!(*seconds >= 0 && *seconds < kMaxSeconds)) {
      return Error{
          ErrorCode::kInvalidArgument,
          fmt::format("seconds must be at least 0 and below {}, not {}", kMaxSeconds, *seconds)};
    }
    return send_room_command(connection, room_id, pb::COMMAND_SEEK,
                             std::lround(*seconds / to_seconds(kFrameDuration)));
  };
  add_room_id_command(room, context, "seek", "Move to a song position", send_seek)
      .add_option("seconds", *seconds, "The position; rounded to 20 ms")
      ->required();
  add_command(pb::COMMAND_STOP, "End the take");
  add_command(pb::COMMAND_CLOSE, "End the take and the room; its takes are kept");
}

void register_create_room_command(CLI::App& room, Context& context) {
  CLI::App& command = *room.add_subcommand("create", "Create a room and print its id");
  const auto body = std::make_shared<api::NewRoom>();
  command.add_option_function<uint32_t>(
      "--seats", [body](uint32_t seat_count) { body->set_seat_count(seat_count); },
      "Seats for singers and listeners: 2 to 8 (default 8)");
  add_enum_option<pb::Preset>(command, "--preset", "Lag against concealment (default balanced)",
                              [body](pb::Preset preset) { body->set_preset(preset); });
  add_enum_option<pb::CodecProfile>(
      command, "--codec-profile", "What members send (default standard, as libcuckoo does)",
      [body](pb::CodecProfile profile) { body->set_codec_profile(profile); });
  command.add_flag_callback(
      "--only-hosts-command", [body] { body->set_only_hosts_command(true); },
      "Only hosts, not all singers, may play, pause, seek and stop");
  set_api_action(command, context, [body](const ApiConnection& connection) {
    return connection.print_reply(connection.client.create_room(*body), [](const auto& created) {
      fmt::print("{}\n", format_room_id(created.room_id()));
    });
  });
}

void register_ticket_command(CLI::App& room, Context& context) {
  const auto body = std::make_shared<api::NewTicket>();
  const auto create_ticket = [body](const ApiConnection& connection, RoomId room_id) {
    return connection.print_reply(connection.client.create_ticket(room_id, *body),
                                  [](const auto& ticket) { fmt::print("{}\n", ticket.ticket()); });
  };
  CLI::App& command = add_room_id_command(
      room, context, "ticket", "Print a ticket with which one user joins the room", create_ticket);
  command.add_option("user", *body->mutable_user_id(), "The app's user id")->required();
  command.add_option_function<std::string>(
      "--name", [body](const std::string& name) { body->set_name(name); },
      "The name that members see (default: the user id)");
  add_enum_option<pb::Role>(command, "--role", "Default: singer",
                            [body](pb::Role role) { body->set_role(role); });
}

}  // namespace

void register_room_commands(CLI::App& app, Context& context) {
  CLI::App& room = *app.add_subcommand("room", "Create and control rooms")->require_subcommand(1);
  register_create_room_command(room, context);
  set_api_action(*room.add_subcommand("list", "List all rooms"), context,
                 [](const ApiConnection& connection) {
                   return connection.print_reply(connection.client.list_rooms(), print_room_list);
                 });
  add_room_id_command(room, context, "show", "Show a room's playback, mixers and members",
                      [](const ApiConnection& connection, RoomId room_id) {
                        return connection.print_reply(connection.client.get_room(room_id),
                                                      print_room);
                      });
  register_ticket_command(room, context);
  register_invitation_commands(room, context);
  register_playback_commands(room, context);
  register_member_commands(room, context);
}

}  // namespace cuckoo::cli
