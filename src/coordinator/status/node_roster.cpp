#include "coordinator/status/node_roster.h"

#include "cluster/keys.h"
#include "cluster/node_directory.pb.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kPingInterval = 1s;
/// Bounds one coordinator to 100 pings a second in a large cluster.
constexpr Duration kPingIntervalPerNode = 10ms;
}  // namespace

NodeRoster::NodeRoster(Environment environment, const cluster::NodeDirectory& directory,
                       const RoomIndex& index)
    : environment_(environment),
      directory_(directory),
      index_(index),
      mirror_(environment, cluster::kRosterPrefix,
              std::bind_front(&NodeRoster::apply_events, this)) {
  ping_periodically();
}

std::map<std::string, pb::NodeRecord> NodeRoster::list_nodes() const {
  std::map<std::string, pb::NodeRecord> nodes = directory_.get_nodes();
  nodes.insert(records_.begin(), records_.end());
  return nodes;
}

std::vector<std::string> NodeRoster::list_other_coordinators() const {
  std::vector<std::string> addresses;
  for (const auto& [node_id, record] : records_) {
    if (record.role() == pb::NODE_ROLE_COORDINATOR && node_id != directory_.get_self().id())
      addresses.push_back(record.rpc_address());
  }
  return addresses;
}

Future<Status> NodeRoster::retire_node(std::string node_id) {
  const cluster::Transaction removal{
      .conditions = {{cluster::kNodePrefix + node_id, 0}},
      .deletes = {cluster::kRosterPrefix + node_id, cluster::kDamagedStorePrefix + node_id}};
  const Result<cluster::Revision> revision = co_await environment_.key_value_store.commit(removal);
  if (!revision) co_return revision.error();
  // The caller's next status must not depend on the watch's delay.
  if (mirror_.get_revision() < *revision) records_.erase(node_id);
  co_return Status();
}

void NodeRoster::apply_events(const std::vector<cluster::WatchEvent>& events) {
  for (const cluster::WatchEvent& event : events) {
    const std::string node_id = event.entry.key.substr(cluster::kRosterPrefix.size());
    if (event.is_deleted || !records_[node_id].ParseFromString(event.entry.value))
      records_.erase(node_id);
  }
}

Future<std::set<uint64_t>> NodeRoster::find_silent_stores() {
  return ping_nodes(
      [this](const pb::NodeRecord& node) {
        return node.role() == pb::NODE_ROLE_STORE && !is_silent(node);
      },
      silent_incarnations_);
}

Detached NodeRoster::ping_periodically() {
  const auto is_selected = [this](const pb::NodeRecord& node) {
    return index_.is_loaded() && node.role() != pb::NODE_ROLE_MIXER;
  };
  for (;;) {
    const auto node_count = std::ranges::count_if(
        directory_.get_nodes(), [&](const auto& entry) { return is_selected(entry.second); });
    Future<> next_round = environment_.scheduler.sleep_for(
        std::max(kPingInterval, kPingIntervalPerNode * node_count));
    Future<std::set<uint64_t>> round = ping_nodes(is_selected);
    silent_incarnations_ = co_await round;
    co_await next_round;
  }
}

Future<std::set<uint64_t>> NodeRoster::ping_nodes(
    std::function<bool(const pb::NodeRecord&)> is_selected,
    std::set<uint64_t> silent_incarnations) {
  const pb::PingRequest request;
  std::vector<std::pair<uint64_t, Future<Result<pb::PingRequest>>>> replies;
  for (const auto& [node_id, node] : directory_.get_nodes()) {
    if (node_id == directory_.get_self().id() || !is_selected(node)) continue;
    replies.emplace_back(node.incarnation(), environment_.transport.call<pb::PingRequest>(
                                                 node.rpc_address(), request, kPingInterval));
  }
  for (auto& [incarnation, reply] : replies) {
    const Result<pb::PingRequest> response = co_await reply;
    // A restarted node answers at the same address before it has registered.
    if (!response || response->incarnation() != incarnation)
      silent_incarnations.insert(incarnation);
  }
  co_return silent_incarnations;
}

}  // namespace cuckoo::coordinator
