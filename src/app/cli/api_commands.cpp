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
  const auto format_count = [](bool is_known, uint64_t count) {
    return is_known ? std::to_string(count) : "unknown";
  };
  fmt::print(
      "\nnodes up: {} of {}, rooms: {}, members: {}, seats reserved: {} of {}, failovers: {}\n",
      std::ranges::count(status.nodes(), api::NODE_STATE_UP, &api::Node::state),
      status.nodes_size(), format_count(status.has_room_count(), status.room_count()),
      status.member_count(), status.reserved_seats(), status.seat_capacity(),
      format_count(status.has_takeover_count(), status.takeover_count()));
  if (status.has_required_action()) {
    fmt::print("not up to date: {}\n", status.required_action());
    return;
  }
  if (status.is_stale()) fmt::print("not up to date: the coordinator cannot reach etcd\n");
  fmt::print("loss that the mixers' reserve covers: {}\n", api::format_enum(status.covered_loss()));
  if (status.shared_rack_group_count() != 0) {
    fmt::print("placement groups with two replicas in one rack: {}\n",
               status.shared_rack_group_count());
  }
  if (status.unreachable_room_count() != 0)
    fmt::print("rooms whose mixer does not answer: {}\n", status.unreachable_room_count());
  if (!status.refusal_reason().empty())
    fmt::print("new rooms are refused: {}\n", status.refusal_reason());
  for (const api::Node& node : status.nodes()) {
    if (!node.has_waiting_group_count()) continue;
    fmt::print(
        "{} placement groups wait for {}: start it, bring etcd back, or accept its loss "
        "(docs/runbooks/store-down.md)\n",
        node.waiting_group_count(), node.id());
  }
}

Result<api::Node> check_restart(const Result<api::ClusterStatus>& status,
                                const std::string& node_id) {
  if (!status) return status.error();
  if (status->is_stale())
    return Error{ErrorCode::kUnavailable, "the coordinator's status is not up to date"};
  const auto node = std::ranges::find(status->nodes(), node_id, &api::Node::id);
  if (node == status->nodes().end())
    return Error{ErrorCode::kNotFound, "no node has the id " + node_id};
  for (const api::Node& other : status->nodes()) {
    if (node->role() != pb::NODE_ROLE_STORE || other.role() != pb::NODE_ROLE_STORE ||
        other.id() == node_id)
      continue;
    const bool is_serving = other.state() == api::NODE_STATE_UP ||
                            other.state() == api::NODE_STATE_DRAINING ||
                            other.state() == api::NODE_STATE_DRAINED;
    // A rolling upgrade reaches the coordinators last.
    if (other.has_blocks_restarts() ? !other.blocks_restarts() : is_serving) continue;
    return Error{
        ErrorCode::kConflict,
        fmt::format("{} is {}, so a restart of {} would stop their placement groups", other.id(),
                    is_serving ? "full, not verified or lacks a retired peer"
                               : api::format_enum(other.state()),
                    node_id)};
  }
  return *node;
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
  register_song_commands(app, context);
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
  CLI::App& check = *node.add_subcommand(
      "check-restart", "Fail if a restart of a store would stop placement groups");
  check.add_option("node", arguments->node_id, "An id from `cuckoo status`")->required();
  set_api_action(check, context, [arguments](const ApiConnection& connection) {
    const auto status = connection.loop.run_until_ready(connection.client.get_status());
    return connection.print_reply(
        make_ready_future(check_restart(status, arguments->node_id)),
        [](const api::Node& checked) { fmt::print("{} can be restarted\n", checked.id()); });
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
