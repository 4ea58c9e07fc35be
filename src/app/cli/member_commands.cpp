// The commands of `cuckoo room` that name a member or a song.

#include <CLI/CLI.hpp>
#include <cmath>

#include "app/cli/api_connection.h"
#include "base/text.h"
#include "protocol/room_state.h"

namespace cuckoo::cli {
namespace {

struct SongChoice {
  pb::Song song;
  std::optional<double> duration_s;
};

Status send_described_command(const ApiConnection& connection, RoomId room_id,
                              const pb::Command& command, const std::string& description) {
  return connection.print_reply(connection.client.send_command(room_id, command),
                                [&](const auto&) { fmt::print("{}\n", description); });
}

Result<pb::Song> resolve_song(const ApiConnection& connection, const SongChoice& choice) {
  pb::Song song = choice.song;
  if (choice.duration_s) {
    constexpr double kMaxSeconds = to_seconds(kFrameDuration * protocol::kMaxFrameIndex);
    if (!(*choice.duration_s >= 0 && *choice.duration_s < kMaxSeconds)) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("--duration-s must be at least 0 and below {}, not {}", kMaxSeconds,
                               *choice.duration_s)};
    }
    const Duration duration = from_seconds(*choice.duration_s);
    song.set_frame_count((duration + kFrameDuration - 1us) / kFrameDuration);
    return song;
  }
  const auto stored = connection.loop.run_until_ready(connection.client.get_song(song.id()));
  if (!stored) {
    return Error{stored.error().code,
                 stored.error().message + "; for a song that is not stored, pass --duration-s"};
  }
  song.set_id(stored->id());
  song.set_track_hash(stored->track_hash());
  song.set_frame_count(stored->frame_count());
  return song;
}

void register_set_song_command(CLI::App& room, Context& context) {
  const auto choice = std::make_shared<SongChoice>();
  const auto set_song = [choice](const ApiConnection& connection, RoomId room_id) -> Status {
    const Result<pb::Song> song = resolve_song(connection, *choice);
    if (!song) return song.error();
    pb::Command command;
    command.set_kind(pb::COMMAND_SET_SONG);
    *command.mutable_song() = *song;
    return send_described_command(connection, room_id, command,
                                  "song set to " + quote_text(song->id()));
  };
  CLI::App& command = add_room_id_command(room, context, "set-song",
                                          "Choose the song, while the room is stopped", set_song);
  command
      .add_option("song", *choice->song.mutable_id(), "The id of a stored song, or the app's own")
      ->required();
  CLI::Option* duration = command.add_option(
      "--duration-s", choice->duration_s, "Of a song that is not stored. 0: it plays until `stop`");
  command.add_option("--track-hash", *choice->song.mutable_track_hash(), "Of that song's audio")
      ->needs(duration);
}

/// Adds a command whose second argument is the user id of `body`.
CLI::App& add_member_command(CLI::App& room, Context& context, const std::string& name,
                             const std::string& help, const std::shared_ptr<pb::Command>& body,
                             const std::string& outcome) {
  const auto send = [body, outcome](const ApiConnection& connection, RoomId room_id) -> Status {
    if (!std::isfinite(body->gain_db()))
      return Error{ErrorCode::kInvalidArgument, "gain_db must be a finite number"};
    return send_described_command(connection, room_id, *body,
                                  fmt::format("{} {}", outcome, quote_text(body->user_id())));
  };
  CLI::App& command = add_room_id_command(room, context, name, help, send);
  command.add_option("user", *body->mutable_user_id(), "The user id, as in `room show`")
      ->required();
  return command;
}

std::shared_ptr<pb::Command> create_command_body(pb::CommandKind kind, bool flag = false) {
  auto body = std::make_shared<pb::Command>();
  body->set_kind(kind);
  body->set_flag(flag);
  return body;
}

}  // namespace

void register_member_commands(CLI::App& room, Context& context) {
  register_set_song_command(room, context);
  add_member_command(room, context, "mute", "Stop hearing and saving a member",
                     create_command_body(pb::COMMAND_SET_MUTED, true), "muted");
  add_member_command(room, context, "unmute", "Undo a mute",
                     create_command_body(pb::COMMAND_SET_MUTED), "unmuted");
  const auto gain = create_command_body(pb::COMMAND_SET_GAIN);
  add_member_command(room, context, "gain", "Set a member's gain", gain, "set the gain of")
      .add_option_function<float>(
          "gain_db", [gain](float gain_db) { gain->set_gain_db(gain_db); }, "From -40 to 12")
      ->required();
  const auto removal = create_command_body(pb::COMMAND_REMOVE);
  add_member_command(room, context, "remove", "Free a member's seat, and revoke the user's tickets",
                     removal, "removed")
      .add_flag_callback(
          "--revoke-invitation", [removal] { removal->set_revokes_invitation(true); },
          "Also revoke the invitation by which this guest came");
}

}  // namespace cuckoo::cli
