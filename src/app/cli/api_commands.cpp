#include <CLI/CLI.hpp>
#include <algorithm>

#include "app/cli/api_connection.h"
#include "app/cli/commands.h"
#include "app/cli/diagnostics.h"

namespace cuckoo::cli {
namespace {

constexpr Duration kDrainPollInterval = 200ms;

std::string describe_node_load(const api::Node& node) {
  if (node.has_usage()) {
    return fmt::format("{} placement groups, {:.1f} GB free", node.usage().group_count(),
                       static_cast<double>(node.usage().free_bytes()) / 1e9);
  }
  if (!node.has_load()) return "";
  const pb::MixerLoad& load = node.load();
  return fmt::format(
      "{} rooms, standby for {}, {}/{} seats{}", load.room_count(), load.standby_room_count(),
      load.reserved_seats(), load.seat_capacity(),
      load.refusal_reason().empty() ? "" : "; refuses rooms: " + load.refusal_reason());
}

void print_cluster_status(const api::ClusterStatus& status) {
  Table rows = {{"ROLE", "ID", "PID", "STATE", "RACK", "LOAD"}};
  for (const api::Node& node : status.nodes()) {
    rows.push_back({api::format_enum(node.role()), node.id(),
                    node.state() == api::NODE_STATE_DOWN ? "-" : std::to_string(node.pid()),
                    api::format_enum(node.state()), node.rack(), describe_node_load(node)});
  }
  print_table(rows);
  fmt::print(
      "\nnodes up: {} of {}, rooms: {}, members: {}, seats reserved: {} of {}, failovers: {}\n",
      std::ranges::count(status.nodes(), api::NODE_STATE_UP, &api::Node::state),
      status.nodes_size(), status.room_count(), status.member_count(), status.reserved_seats(),
      status.seat_capacity(), status.takeover_count());
  if (status.is_stale()) fmt::print("not up to date: the coordinator cannot reach etcd\n");
  if (status.unreachable_room_count() != 0)
    fmt::print("rooms whose mixer does not answer: {}\n", status.unreachable_room_count());
  if (!status.refusal_reason().empty())
    fmt::print("new rooms are refused: {}\n", status.refusal_reason());
}

struct DrainArguments {
  std::string node_id;
  uint32_t timeout_s = 600;
};

Status wait_until_drained(const ApiConnection& connection, const DrainArguments& arguments) {
  const Time deadline = connection.loop.now() + arguments.timeout_s * 1s;
  for (std::string last_progress;;) {
    const Result<api::Node> node =
        connection.loop.run_until_ready(connection.client.drain_node(arguments.node_id));
    if (!node || node->state() == api::NODE_STATE_DRAINED) {
      return connection.print_reply(make_ready_future(node), [](const api::Node& drained) {
        fmt::print("{} is drained and can be stopped\n", drained.id());
      });
    }
    const std::string progress = describe_node_load(*node);
    if (connection.loop.now() >= deadline) {
      return Error{ErrorCode::kUnknownOutcome,
                   fmt::format("{} is still draining after --timeout-s {}: {}", node->id(),
                               arguments.timeout_s, progress)};
    }
    if (std::exchange(last_progress, progress) != progress) {
      print_diagnostic("draining {}: {}\n", node->id(), progress);
    }
    connection.loop.run_until_ready(connection.loop.sleep_for(kDrainPollInterval));
  }
}

}  // namespace

void register_api_commands(CLI::App& app, Context& context) {
  set_api_action(*app.add_subcommand("status", "Show the nodes, the capacity and the room count"),
                 context, [](const ApiConnection& connection) {
                   return connection.print_reply(connection.client.get_status(),
                                                 print_cluster_status);
                 });
  register_room_commands(app, context);
  register_take_commands(app, context);

  CLI::App& node = *app.add_subcommand("node", "Administer nodes")->require_subcommand(1);
  CLI::App& drain = *node.add_subcommand(
      "drain",
      "Move a mixer's rooms or a store's takes to other nodes, and wait until it is empty");
  const auto arguments = std::make_shared<DrainArguments>();
  drain.add_option("node", arguments->node_id, "An id from `cuckoo status`")->required();
  drain.add_option("--timeout-s", arguments->timeout_s, "How long to wait; the drain continues")
      ->capture_default_str();
  set_api_action(drain, context, [arguments](const ApiConnection& connection) {
    return wait_until_drained(connection, *arguments);
  });
  CLI::App& retire = *node.add_subcommand("retire", "Remove a node that is down from the status");
  retire.add_option("node", arguments->node_id, "An id from `cuckoo status`")->required();
  set_api_action(retire, context, [arguments](const ApiConnection& connection) {
    return connection.print_reply(
        connection.client.retire_node(arguments->node_id),
        [](const api::Node& retired) { fmt::print("{} is retired\n", retired.id()); });
  });
}

}  // namespace cuckoo::cli
