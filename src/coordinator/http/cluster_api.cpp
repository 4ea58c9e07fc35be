#include "coordinator/http/cluster_api.h"

#include <fmt/core.h>

#include <algorithm>

#include "coordinator/placement/room_admission.h"
#include "coordinator/placement/room_placer.h"

namespace cuckoo::coordinator {
namespace {

constexpr Duration kStoreStatusTimeout = 200ms;
/// The status waits longer rather than show older states of the stores, and is otherwise stale.
constexpr Duration kMaxStoreStatusAge = 2s;
constexpr Duration kExpiredStoreStatusTimeout = 1s;
constexpr Duration kDrainCallTimeout = 1s;

api::Node make_node_view(const pb::NodeRecord& record) {
  api::Node node;
  node.set_id(record.id());
  node.set_role(record.role());
  node.set_pid(record.pid());
  node.set_state(record.is_draining() ? api::NODE_STATE_DRAINING : api::NODE_STATE_UP);
  node.set_rack(record.rack());
  node.set_address(record.rpc_address());
  return node;
}

api::Node make_mixer_view(const pb::NodeRecord& record, const std::optional<pb::MixerLoad>& load) {
  api::Node node = make_node_view(record);
  if (!load) {
    node.set_state(api::NODE_STATE_UNREACHABLE);
    return node;
  }
  *node.mutable_load() = *load;
  node.mutable_load()->clear_unusable_groups();
  if (record.is_draining() && load->room_count() == 0 && load->standby_room_count() == 0) {
    node.set_state(api::NODE_STATE_DRAINED);
  }
  return node;
}

api::NodeState convert_store_state(pb::StoreState state) {
  switch (state) {
    case pb::STORE_STATE_ACTIVE:
      return api::NODE_STATE_UP;
    case pb::STORE_STATE_CATCHING_UP:
      return api::NODE_STATE_CATCHING_UP;
    case pb::STORE_STATE_DRAINING:
      return api::NODE_STATE_DRAINING;
    case pb::STORE_STATE_DRAINED:
      return api::NODE_STATE_DRAINED;
    default:
      return api::NODE_STATE_UNREACHABLE;
  }
}

/// True if the cluster no longer waits for the store's data.
bool is_store_released(const std::vector<pb::StoreStatus>& statuses, const std::string& node_id) {
  const auto status = std::ranges::find(statuses, node_id, &pb::StoreStatus::node_id);
  return status == statuses.end() || status->state() == pb::STORE_STATE_DRAINED ||
         (status->state() == pb::STORE_STATE_LOST && status->waiting_group_count() == 0);
}

/// A restarted store needs both other replicas of each of its groups.
bool blocks_restarts(const pb::StoreStatus& status, api::NodeState state) {
  const bool is_serving = state == api::NODE_STATE_UP || state == api::NODE_STATE_DRAINING;
  return status.is_holder() && !(is_serving && status.can_save());
}

api::Node make_store_view(const pb::NodeRecord& record,
                          const std::vector<pb::StoreStatus>& statuses) {
  api::Node node = make_node_view(record);
  const auto status = std::ranges::find(statuses, record.id(), &pb::StoreStatus::node_id);
  // The report of an earlier run says nothing about the disk of this one.
  if (status == statuses.end() ||
      (record.incarnation() != 0 && record.incarnation() != status->node_incarnation())) {
    node.set_state(api::NODE_STATE_CATCHING_UP);
    return node;
  }
  node.set_state(convert_store_state(status->state()));
  if (node.state() == api::NODE_STATE_UNREACHABLE) return node;
  api::StoreUsage& usage = *node.mutable_usage();
  usage.set_group_count(status->group_count());
  usage.set_free_bytes(status->free_bytes());
  usage.set_capacity_bytes(status->capacity_bytes());
  usage.set_incomplete_take_count(status->incomplete_take_count());
  return node;
}

pb::MixerLoss find_covered_loss(const api::ClusterStatus& status) {
  std::optional<pb::MixerLoss> loss;
  for (const api::Node& node : status.nodes()) {
    if (!node.has_load() || node.state() != api::NODE_STATE_UP) continue;
    loss = std::min(loss.value_or(pb::MixerLoss_MAX), node.load().covered_loss());
  }
  return loss.value_or(pb::MIXER_LOSS_NONE);
}

/// Returns why a room of the default size would be refused, or an empty string.
std::string find_refusal_reason(const api::ClusterStatus& status, const MixerMonitor& monitor,
                                const Result<Duration>& commit_latency) {
  std::string reason = "no mixer answers";
  std::optional<uint32_t> max_room_seats;
  for (const api::Node& node : status.nodes()) {
    if (!node.has_load()) continue;
    if (node.load().refusal_reason().empty()) {
      max_room_seats = std::max(max_room_seats.value_or(0), node.load().max_room_seats());
    } else {
      reason =
          fmt::format("no mixer admits rooms ({}: {})", node.id(), node.load().refusal_reason());
    }
  }
  if (!max_room_seats) return reason;
  if (!commit_latency) return "writes to etcd fail: " + commit_latency.error().message;
  if (*commit_latency > RoomAdmission::kPlacementTimeout)
    return fmt::format("a write to etcd takes {} ms", *commit_latency / 1ms);
  if (*max_room_seats >= kMaxSeats) {
    return are_free_seats_needed(monitor, kMaxSeats)
               ? "the free seats are kept for rooms whose mixers are lost or above their capacity"
               : "";
  }
  if (*max_room_seats < 2) return "the cluster is full";
  return fmt::format("the cluster is full for rooms of over {} seats", *max_room_seats);
}

}  // namespace

void ClusterApi::add_routes(ApiRouter& router) {
  router.add_route({.method = "GET",
                    .path = "/v1/status",
                    .handler = [this](const ApiRequest&) { return get_status(); },
                    .needs_index = true,
                    .reports_staleness = true});
  router.add_route(
      {"DELETE", "/v1/nodes/{node_id}", std::bind_front(&ClusterApi::retire_node, this)});
  router.add_route(
      {"POST", "/v1/nodes/{node_id}/drain", std::bind_front(&ClusterApi::drain_node, this)});
}

Future<Status> ClusterApi::refresh_store_statuses() {
  const Time request_time = environment_.scheduler.now();
  auto statuses = co_await store_.get_store_statuses();
  if (!statuses) co_return statuses.error();
  if (request_time >= store_status_time_) {
    store_statuses_ = std::move(*statuses);
    store_status_time_ = request_time;
  }
  co_return Status();
}

ApiReply ClusterApi::get_status() {
  const Promise<> refreshed;
  const Time now = environment_.scheduler.now();
  const bool awaits_stores =
      store_status_time_ < now - kMaxStoreStatusAge && directory_.is_connected();
  environment_.scheduler.schedule_after(
      awaits_stores ? kExpiredStoreStatusTimeout : kStoreStatusTimeout,
      [refreshed] { refreshed.resolve({}); });
  refresh_store_statuses().then([refreshed](const Status&) { refreshed.resolve({}); });
  return report_status(refreshed.get_future(), now - kMaxStoreStatusAge);
}

// The placement map outlives etcd, so it has the dead stores that a new roster lacks.
std::map<std::string, pb::NodeRecord> ClusterApi::list_nodes() const {
  std::map<std::string, pb::NodeRecord> nodes = roster_.list_nodes();
  for (const pb::StoreStatus& store : store_statuses_) {
    if (nodes.contains(store.node_id()) || is_store_released(store_statuses_, store.node_id()))
      continue;
    pb::NodeRecord& node = nodes[store.node_id()];
    node.set_id(store.node_id());
    node.set_role(pb::NODE_ROLE_STORE);
    node.set_rack(store.rack());
  }
  return nodes;
}

ApiReply ClusterApi::report_status(Future<> refreshed, Time min_store_status_time) {
  // `cuckoo node check-restart` relies on it: a store is up only if it has answered since the
  // request arrived.
  Future<std::set<uint64_t>> pings = roster_.find_silent_stores();
  co_await refreshed;
  const std::set<uint64_t> silent_incarnations = co_await pings;
  api::ClusterStatus status;
  status.set_is_stale(!environment_.etcd_guard.is_usable() || !directory_.is_connected() ||
                      !index_.is_loaded() || !roster_.is_loaded() || !takeovers_.is_loaded() ||
                      index_.get_barrier().is_behind() ||
                      store_status_time_ < min_store_status_time);
  const cluster::EtcdGuard& guard = environment_.etcd_guard;
  if (guard.is_usable()) status.set_incarnation(guard.get_incarnation());
  if (!guard.get_refusal_reason().empty()) status.set_required_action(guard.get_refusal_reason());
  if (index_.is_loaded()) {
    status.set_room_count(std::ranges::count_if(
        index_.get_rooms(), [](const auto& room) { return !room.second.position.is_closed; }));
    status.set_unreachable_room_count(std::ranges::count_if(
        index_.get_rooms(), [&](const auto& room) { return !monitor_.is_reachable(room.second); }));
  }
  // An earlier value would be below one that another coordinator has reported.
  if (takeovers_.is_loaded() && guard.is_usable() && directory_.is_connected())
    status.set_takeover_count(takeovers_.get_count());
  const std::map<std::string, pb::NodeRecord> records = list_nodes();
  // Its groups lack a replica until other stores have taken them.
  const bool has_retired_holder = std::ranges::any_of(store_statuses_, [&](const auto& store) {
    return store.is_holder() && !records.contains(store.node_id());
  });
  for (const auto& [node_id, record] : records) {
    const bool is_silent = silent_incarnations.contains(record.incarnation());
    api::Node& node = *status.add_nodes() = describe_node(record, is_silent);
    if (has_retired_holder && record.role() == pb::NODE_ROLE_STORE) node.set_blocks_restarts(true);
    const pb::MixerLoad& load = node.load();
    status.set_seat_capacity(status.seat_capacity() + load.seat_capacity());
    status.set_reserved_seats(status.reserved_seats() + load.reserved_seats());
    status.set_member_count(status.member_count() + load.member_count());
  }
  status.set_covered_loss(find_covered_loss(status));
  for (const pb::StoreStatus& store : store_statuses_) {
    status.set_shared_rack_group_count(status.shared_rack_group_count() +
                                       store.shared_rack_group_count());
  }
  status.set_refusal_reason(
      find_refusal_reason(status, monitor_, index_.get_barrier().get_commit_latency()));
  if (status.has_required_action()) status.set_refusal_reason(status.required_action());
  if (status.refusal_reason().empty() && is_overloaded_())
    status.set_refusal_reason(directory_.get_self().id() + " is overloaded");
  co_return api::make_json_response(status);
}

api::Node ClusterApi::describe_node(const pb::NodeRecord& record, bool is_silent) {
  const bool is_registered = directory_.find_node(record.id()) != nullptr;
  // A mixer that has lost only etcd still serves its rooms.
  const auto mixer = monitor_.find_mixer(record.id());
  if (mixer && (is_registered || mixer->load)) return make_mixer_view(record, mixer->load);
  api::Node node = make_node_view(record);
  if (!is_registered) {
    node.set_state(api::NODE_STATE_DOWN);
  } else if (is_silent) {
    node.set_state(api::NODE_STATE_UNREACHABLE);
  } else if (record.role() == pb::NODE_ROLE_STORE) {
    node = make_store_view(record, store_statuses_);
  }
  const auto status = std::ranges::find(store_statuses_, record.id(), &pb::StoreStatus::node_id);
  if (status != store_statuses_.end() && status->waiting_group_count() != 0)
    node.set_waiting_group_count(status->waiting_group_count());
  if (record.role() == pb::NODE_ROLE_STORE)
    node.set_blocks_restarts(status != store_statuses_.end() &&
                             blocks_restarts(*status, node.state()));
  return node;
}

ApiReply ClusterApi::retire_node(ApiRequest request) {
  const std::string& node_id = request.node_id;
  if (!roster_.is_loaded())
    co_return Error{ErrorCode::kUnavailable, "the nodes are not loaded yet"};
  const auto record = list_nodes().extract(node_id);
  if (!record)
    co_return Error{ErrorCode::kNotFound, "no node has the id " + api::percent_encode(node_id)};
  const Error running_error{ErrorCode::kConflict, node_id + " is not down: stop it first"};
  const api::Node node = describe_node(record.mapped(), roster_.is_silent(record.mapped()));
  if (node.state() != api::NODE_STATE_DOWN) co_return running_error;
  if (node.role() == pb::NODE_ROLE_STORE) {
    const Status refreshed = co_await refresh_store_statuses();
    if (!refreshed) co_return refreshed.error();
    if (!is_store_released(store_statuses_, node_id))
      co_return Error{ErrorCode::kConflict, node_id + " may still hold takes: drain it first"};
  }
  const Status status = co_await roster_.retire_node(node_id);
  if (!status) co_return status.has_error(ErrorCode::kConflict) ? running_error : status.error();
  co_return api::make_json_response(node);
}

ApiReply ClusterApi::drain_node(const ApiRequest& request) {
  const pb::NodeRecord* record = directory_.find_node(request.node_id);
  if (record == nullptr) {
    // A store that has died is unregistered, but still in the placement map.
    pb::NodeRecord absent_store;
    absent_store.set_id(request.node_id);
    absent_store.set_role(pb::NODE_ROLE_STORE);
    return drain_store(absent_store);
  }
  if (record->role() == pb::NODE_ROLE_MIXER) return drain_mixer(*record);
  if (record->role() == pb::NODE_ROLE_STORE) return drain_store(*record);
  return make_ready_future<Result<http::Response>>(
      Error{ErrorCode::kInvalidArgument,
            record->id() + " is a coordinator, which holds nothing to drain and can be stopped"});
}

ApiReply ClusterApi::drain_mixer(pb::NodeRecord record) {
  const pb::DrainMixerRequest drain_request;
  const auto started = co_await environment_.transport.call<pb::Empty>(
      record.rpc_address(), drain_request, kDrainCallTimeout);
  if (!started) co_return started.error();
  const pb::MixerLoadRequest load_request;
  const auto load = co_await environment_.transport.call<pb::MixerLoad>(
      record.rpc_address(), load_request, kDrainCallTimeout);
  if (!load) co_return Error{ErrorCode::kUnknownOutcome, load.error().message};
  record.set_is_draining(true);
  co_return api::make_json_response(make_mixer_view(record, *load));
}

ApiReply ClusterApi::drain_store(pb::NodeRecord record) {
  const bool is_down = directory_.is_connected() && directory_.find_node(record.id()) == nullptr;
  const Status started = co_await store_.drain_store(record.id(), is_down);
  if (started.has_error(ErrorCode::kNotFound)) {
    co_return Error{ErrorCode::kNotFound,
                    "no mixer or store has the id " + api::percent_encode(record.id())};
  }
  if (!started) co_return started.error();
  const Status refreshed = co_await refresh_store_statuses();
  if (!refreshed) co_return Error{ErrorCode::kUnknownOutcome, refreshed.error().message};
  api::Node node = make_store_view(record, store_statuses_);
  if (is_store_released(store_statuses_, record.id())) node.set_state(api::NODE_STATE_DRAINED);
  co_return api::make_json_response(node);
}

}  // namespace cuckoo::coordinator
