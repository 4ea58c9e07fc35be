#include <CLI/CLI.hpp>

#include "app/cli/api_connection.h"
#include "base/frame.h"
#include "base/log.h"
#include "base/text.h"
#include "coordinator/lyrics/lyrics.h"
#include "platform/files.h"

namespace cuckoo::cli {
namespace {

constexpr size_t kMaxTrackFileBytes = 256 << 20;

struct SongOptions {
  std::string track_file;
  std::optional<std::string> title;
  std::optional<std::string> lyrics_file;
};

std::string format_song_time(int64_t time_ms) {
  return fmt::format("{}:{:05.2f}", time_ms / 60'000, static_cast<double>(time_ms % 60'000) / 1000);
}

void print_song_list(const std::vector<api::StoredSong>& songs) {
  Table rows = {{"SONG", "LENGTH", "TITLE"}};
  for (const api::StoredSong& song : songs) {
    rows.push_back({song.id(), format_song_time(kFrameDuration * song.frame_count() / 1ms),
                    quote_text(song.title())});
  }
  print_table(rows);
}

void print_song(const api::StoredSong& song) {
  print_song_list({song});
  if (song.has_timing_warning()) log_warning("{}", song.timing_warning());
  for (const api::LyricLine& line : song.lyrics().lines())
    fmt::print("{:>8}  {}\n", format_song_time(line.start_ms()), quote_text(line.text()));
}

/// Parses the file too, so that bad lyrics leave no song behind.
Result<std::string> read_lyrics_file(const std::string& path) {
  Result<std::string> bytes = platform::read_file(path, coordinator::kMaxLyricsBytes);
  if (!bytes) return bytes;
  const Result<api::Lyrics> lyrics = coordinator::parse_lyrics(*bytes);
  if (!lyrics) return Error{lyrics.error().code, path + ": " + lyrics.error().message};
  return bytes;
}

Status add_song(const ApiConnection& connection, const SongOptions& options) {
  const Result<std::string> lyrics =
      options.lyrics_file ? read_lyrics_file(*options.lyrics_file) : std::string();
  if (!lyrics) return lyrics.error();
  Result<std::string> track = platform::read_file(options.track_file, kMaxTrackFileBytes);
  if (!track) return track.error();
  const std::string title =
      options.title.value_or(std::filesystem::path(options.track_file).stem());
  Result<api::StoredSong> song =
      connection.loop.run_until_ready(connection.client.add_song(title, std::move(*track)));
  if (!song) return Error{song.error().code, options.track_file + ": " + song.error().message};
  if (song->has_timing_warning()) log_warning("{}: {}", options.track_file, song->timing_warning());
  return connection.print_reply(options.lyrics_file
                                    ? connection.client.set_lyrics(song->id(), *lyrics)
                                    : make_ready_future(song),
                                [](const auto& added) { fmt::print("{}\n", added.id()); });
}

void add_song_id_command(CLI::App& command, Context& context,
                         Status (*action)(const ApiConnection&, const std::string&)) {
  const auto song_id = std::make_shared<std::string>();
  command.add_option("song", *song_id, "The song's id")->required();
  set_api_action(command, context,
                 [=](const ApiConnection& connection) { return action(connection, *song_id); });
}

}  // namespace

void register_song_commands(CLI::App& app, Context& context) {
  CLI::App& song =
      *app.add_subcommand("song", "Store songs for the room page")->require_subcommand(1);
  CLI::App& add = *song.add_subcommand("add", "Store a backing track, and print the song's id");
  const auto options = std::make_shared<SongOptions>();
  add.add_option("track", options->track_file, "An audio file of up to 15 minutes")->required();
  add.add_option("--title", options->title, "Default: the file's name");
  add.add_option("--lyrics", options->lyrics_file, "An LRC file");
  set_api_action(add, context, [options](const ApiConnection& connection) {
    return add_song(connection, *options);
  });
  set_api_action(*song.add_subcommand("list", "List all songs"), context,
                 [](const ApiConnection& connection) {
                   return connection.print_reply(connection.client.list_songs(), print_song_list);
                 });
  add_song_id_command(*song.add_subcommand("show", "Show a song with its lyrics"), context,
                      [](const ApiConnection& connection, const std::string& song_id) {
                        return connection.print_reply(connection.client.get_song(song_id),
                                                      print_song);
                      });
  add_song_id_command(*song.add_subcommand("delete", "Delete a song; its takes are kept"), context,
                      [](const ApiConnection& connection, const std::string& song_id) {
                        return connection.print_reply(
                            connection.client.delete_song(song_id),
                            [](const auto& /*body*/) { fmt::print("deleted\n"); });
                      });
}

}  // namespace cuckoo::cli
