#include "app/cli/api_connection.h"

#include <fmt/chrono.h>

#include <CLI/CLI.hpp>

#include "platform/http_client.h"
#include "platform/origin_resolution.h"

namespace cuckoo::cli {
namespace {

template <typename Id>
CLI::App& add_id_argument(CLI::App& command, Context& context, const std::string& name,
                          Result<Id> (*parse_id)(std::string_view),
                          std::function<Status(const ApiConnection&, Id)> action) {
  const auto text = std::make_shared<std::string>();
  command.add_option(name, *text, "The " + name + "'s id")->required();
  set_api_action(command, context,
                 [=, action = std::move(action)](const ApiConnection& connection) -> Status {
                   const Result<Id> id = parse_id(*text);
                   if (!id) return id.error();
                   return action(connection, *id);
                 });
  return command;
}

}  // namespace

void set_api_action(CLI::App& command, Context& context,
                    std::function<Status(const ApiConnection&)> action) {
  context.set_action(command, [&context, action = std::move(action)]() -> Status {
    const Result<config::ClientConfig> config = context.load_client_config();
    if (!config) return config.error();
    if (config->api_key.empty()) {
      return Error{ErrorCode::kInvalidArgument, "client.toml has no api_key"};
    }
    platform::EventLoop loop;
    const auto http_client = platform::create_http_client(loop, config->ca_file);
    if (!http_client) return http_client.error();
    loop.run_until_ready(platform::wait_for_origin_addresses(loop, config->coordinators));
    SecureRandom random;
    api_client::ApiClient client(loop, random, **http_client, config->coordinators,
                                 config->api_key);
    return action({*config, loop, client, context.is_json()});
  });
}

CLI::App& add_room_id_command(CLI::App& parent, Context& context, const std::string& name,
                              const std::string& description,
                              std::function<Status(const ApiConnection&, RoomId)> action) {
  return add_id_argument(*parent.add_subcommand(name, description), context, "room", parse_room_id,
                         std::move(action));
}

CLI::App& add_take_id_command(CLI::App& parent, Context& context, const std::string& name,
                              const std::string& description,
                              std::function<Status(const ApiConnection&, TakeId)> action) {
  return add_id_argument(*parent.add_subcommand(name, description), context, "take", parse_take_id,
                         std::move(action));
}

void print_table(const Table& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  for (const auto& row : rows) {
    std::string line;
    for (size_t index = 0; index < row.size(); ++index) {
      line += fmt::format("{:{}}", row[index], widths[index] + 2);
    }
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

std::string format_unix_ms(int64_t unix_ms) {
  if (unix_ms == 0) return "unknown";
  return fmt::format("{:%F %T} UTC", fmt::gmtime(unix_ms / 1000));
}

}  // namespace cuckoo::cli
