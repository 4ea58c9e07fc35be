#pragma once

#include <fmt/core.h>

#include "app/cli/context.h"
#include "client/api_client/api_client.h"
#include "platform/event_loop.h"

namespace cuckoo::cli {

/// What a command that calls the HTTP API works with.
struct ApiConnection {
  const config::ClientConfig& config;
  platform::EventLoop& loop;
  api_client::ApiClient& client;
  bool is_json = false;

  /// Waits for `reply`, and prints it as JSON or by calling `print_text(body)`.
  template <typename Body, typename PrintText>
  Status print_reply(Future<Result<Body>> reply, const PrintText& print_text) const {
    const Result<Body> body = loop.run_until_ready(std::move(reply));
    if (!body) return body.error();
    if (is_json) {
      fmt::print("{}\n", format_body(*body));
    } else {
      print_text(*body);
    }
    return {};
  }

  static std::string format_body(const google::protobuf::Message& body) {
    return api::format_json(body, 2);
  }

  template <typename Item>
  static std::string format_body(const std::vector<Item>& items) {
    std::string text;
    for (const Item& item : items) text += (text.empty() ? "" : ", ") + format_body(item);
    return "[" + text + "]";
  }
};

/// Like Context::set_action(), for an action that calls the configured cluster.
void set_api_action(CLI::App& command, Context& context,
                    std::function<Status(const ApiConnection&)> action);

/// These add a subcommand whose first argument is a room id or a take id.
CLI::App& add_room_id_command(CLI::App& parent, Context& context, const std::string& name,
                              const std::string& description,
                              std::function<Status(const ApiConnection&, RoomId)> action);
CLI::App& add_take_id_command(CLI::App& parent, Context& context, const std::string& name,
                              const std::string& description,
                              std::function<Status(const ApiConnection&, TakeId)> action);

/// Waits while the take is stopped but not yet sealed, or unavailable, as when its stores restart.
/// Does not wait if no coordinator answers the first request.
Result<api::Take> wait_until_take_finished(const ApiConnection& connection, TakeId take_id,
                                           uint32_t revision);

void register_room_commands(CLI::App& app, Context& context);
void register_invitation_commands(CLI::App& room_command, Context& context);
void register_member_commands(CLI::App& room, Context& context);
void register_song_commands(CLI::App& app, Context& context);
void register_take_commands(CLI::App& app, Context& context);
void register_take_export_command(CLI::App& take_command, Context& context);
void register_take_render_command(CLI::App& take_command, Context& context);

using Table = std::vector<std::vector<std::string>>;
void print_table(const Table& rows);

/// Returns "YYYY-MM-DD HH:MM:SS UTC".
std::string format_unix_ms(int64_t unix_ms);

}  // namespace cuckoo::cli
