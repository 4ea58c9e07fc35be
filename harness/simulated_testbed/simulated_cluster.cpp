#include "harness/simulated_testbed/simulated_cluster.h"

#include "cluster/commit_relay.h"
#include "coordinator/coordinator.h"
#include "harness/load/fault_injector.h"
#include "harness/load/stolen_cpu.h"
#include "harness/simulated_testbed/mix_thread.h"
#include "harness/simulated_testbed/null_engine.h"
#include "store/client/cluster_recovery.h"
#include "store/replica/store_node.h"

namespace cuckoo::simulator {
namespace {

using load::NodeRef;
using load::Role;
using workload::Fault;
using workload::FaultAction;

/// Virtual time costs no CPU, so there is nothing to calibrate a limit from.
constexpr uint32_t kDefaultThreadSeatLimit = 600;
constexpr protocol::Key kClusterSecret{1};
constexpr const char* kApiKey = "simulated-api-key";
/// Short enough that a run sees damage found and repaired.
constexpr Duration kScrubInterval = 2s;
constexpr Duration kOperatorInterval = 500ms;
/// Outlasts the delayed requests and the delays of the archivers' retries.
constexpr Duration kArchiveCatchUpTime = 2min;
constexpr Duration kMaxBucketDelay = 30s;
/// Up to this delay, for which commands keep their limits, a slow disk of etcd delays reads too.
/// The limits that workloads state for longer delays assume quick reads (MISS-36).
constexpr Duration kMaxPromisedCommitDelay = 400ms;
constexpr size_t kTruncatedBytes = 256 << 10;

std::string get_origin(NodeRef node) { return "http://" + node.get_id(); }

Network::HostSet get_hosts(const std::vector<NodeRef>& nodes) {
  Network::HostSet hosts;
  for (const NodeRef& node : nodes) {
    hosts.insert(node.get_id());
    if (node.role == Role::kCoordinator) hosts.insert(NodeRef{Role::kEtcd, node.index}.get_id());
  }
  return hosts;
}

/// Passes an audio body through a reader, as the HTTP server does.
void stream_audio_body(http::Request& request) {
  if (!http::get_header(request.headers, "content-type").starts_with("audio/")) return;
  request.body_reader = [body = std::exchange(request.body, {})]() mutable {
    return make_ready_future<Result<std::string>>(std::exchange(body, {}));
  };
}

}  // namespace

struct SimulatedCluster::Server {
  Server(Simulation& simulation, const pb::NodeRecord& record, double min_relayed_write_rate)
      : node(simulation, record.id()),
        directory(node.get_environment(), record),
        relaying_store(node.get_environment(), directory, min_relayed_write_rate) {
    const bool is_coordinator = record.role() == pb::NODE_ROLE_COORDINATOR;
    node.etcd_client.enable_batching(
        is_coordinator ? cluster::CommitBatcher::kCoordinatorLinger : 0s,
        [this] { return directory.get_nodes().size(); });
  }

  Environment get_environment() {
    return {node.process, node.random, node.transport, relaying_store, node.key_value_store};
  }

  Node node;
  cluster::NodeDirectory directory;
  cluster::RelayingStore relaying_store;
  std::deque<MixThread> mix_threads;
  std::unique_ptr<mixer::Mixer> mixer;
  std::unique_ptr<store::ChunkStore> chunk_store;
  std::unique_ptr<store::StoreNode> store;
  std::optional<BucketClient> bucket;
  std::unique_ptr<coordinator::Coordinator> coordinator;
};

SimulatedCluster::SimulatedCluster(Simulation& simulation, workload::ClusterSpec spec,
                                   bool mixes_audio, ClusterHooks hooks)
    : simulation_(simulation),
      spec_(std::move(spec)),
      mixes_audio_(mixes_audio),
      hooks_(std::move(hooks)),
      supervisor_(simulation.world.create_process("supervisor")) {}

SimulatedCluster::~SimulatedCluster() {
  simulation_.world.kill_all();
  for (auto& [node, machine] : machines_) machine.server.reset();
}

Result<load::ClusterAccess> SimulatedCluster::start_nodes() {
  load::ClusterAccess access{.api_key = kApiKey};
  if (hooks_.adjust_network) hooks_.adjust_network(simulation_.network);
  if (hooks_.adjust_etcd) hooks_.adjust_etcd(simulation_.etcd, simulation_.world);
  if (spec_.archive) bucket_.emplace(simulation_.network);
  if (bucket_ && hooks_.adjust_bucket) hooks_.adjust_bucket(*bucket_);
  for (const NodeRef& node : load::list_nodes(spec_)) {
    if (node.role == Role::kStore && hooks_.adjust_disk) hooks_.adjust_disk(machines_[node].disk);
    if (node.role == Role::kCoordinator) access.coordinator_addresses.push_back(get_origin(node));
    start_node(node);
  }
  return access;
}

void SimulatedCluster::start_node(NodeRef node, store::StoreOptions store_options) {
  constexpr std::array kRoles{pb::NODE_ROLE_MIXER, pb::NODE_ROLE_STORE, pb::NODE_ROLE_COORDINATOR};
  pb::NodeRecord record;
  record.set_id(node.get_id());
  record.set_role(kRoles.at(static_cast<size_t>(node.role)));
  record.set_rpc_address(node.get_id());
  record.set_rack(node.get_rack(spec_));
  Machine& machine = machines_[node];
  machine.server = std::make_unique<Server>(
      simulation_, record,
      spec_.relays_all_writes ? 0 : cluster::RelayingStore::kMinClusterWriteRate);
  Server& server = *machine.server;
  machine.last_process = &server.node.process;
  const Environment environment = server.get_environment();
  if (node.role == Role::kMixer) {
    start_mixer(server);
  } else if (node.role == Role::kStore) {
    server.chunk_store = machine.disk.open_chunk_store(server.node.process);
    store_options.scrub_interval = kScrubInterval;
    server.store =
        store::create_store_node(environment, server.directory, *server.chunk_store, store_options);
  } else {
    simulation_.etcd.restart_member(node.index);
    coordinator::CoordinatorOptions options{.cluster_secret = kClusterSecret,
                                            .api_keys = {kApiKey}};
    if (bucket_) {
      options.object_store = &server.bucket.emplace(*bucket_, server.node.process);
      options.archive = {.is_durable = true, .keep_duration = from_seconds(spec_.archive->keep_s)};
    }
    server.coordinator = coordinator::create_coordinator(environment, server.directory, options);
  }
}

void SimulatedCluster::start_bucket_faults(Duration delay) {
  if (!bucket_) return;
  const Time origin = bucket_fault_end_time_ = supervisor_.now() + delay;
  const auto update_faults = [this, origin] {
    Bucket::Faults& faults = bucket_->faults = {.max_delay = kMaxBucketDelay};
    for (const workload::BucketFault& fault : spec_.archive->faults) {
      const Duration age = supervisor_.now() - origin - from_seconds(fault.at_s);
      if (age < 0s || age >= from_seconds(fault.duration_s)) continue;
      using enum workload::BucketAction;
      faults.is_down |= fault.action == kOutage;
      if (fault.action == kFail)
        faults.failure_probability = faults.lost_reply_probability = fault.fraction / 2;
      if (fault.action == kDelay) faults.delay_probability = fault.fraction;
      if (fault.action == kCorrupt) faults.corruption_probability = fault.fraction;
    }
  };
  for (const workload::BucketFault& fault : spec_.archive->faults) {
    const Time start_time = origin + from_seconds(fault.at_s);
    const Time end_time = start_time + from_seconds(fault.duration_s);
    supervisor_.schedule_at(start_time + 1ms, update_faults);
    supervisor_.schedule_at(end_time + 1ms, update_faults);
    bucket_fault_end_time_ = std::max(bucket_fault_end_time_, end_time);
  }
}

bool SimulatedCluster::poll_archive() {
  if (!bucket_) return true;
  if (!archive_end_time_) {
    archive_end_time_ = std::max(supervisor_.now(), bucket_fault_end_time_) +
                        from_seconds(spec_.archive->keep_s) + kArchiveCatchUpTime;
  }
  return supervisor_.now() >= *archive_end_time_;
}

void SimulatedCluster::start_mixer(Server& server) {
  mixer::MixerOptions options{.cluster_secret = kClusterSecret,
                              .deadline = spec_.get_deadline_options()};
  options.thread_seat_limit =
      spec_.thread_seat_limit > 0 ? spec_.thread_seat_limit : kDefaultThreadSeatLimit;
  options.create_engine = [this](size_t channel_capacity) -> std::unique_ptr<engine::MixEngine> {
    if (!mixes_audio_) return std::make_unique<NullEngine>(channel_capacity);
    return engine::create_mix_engine(
        engine::parse_engine_kind(spec_.engine).value_or(engine::kDefaultEngineKind),
        channel_capacity);
  };
  for (size_t index = 0; index < spec_.mixer_cores; ++index) {
    MixThread& thread = server.mix_threads.emplace_back(simulation_, server.node.process);
    // The network routes by the last three bytes, so the socket has an IPv6 address too.
    SocketAddress ipv6_address = thread.socket.get_address();
    ipv6_address.ip[0] = 0xfd;
    options.threads.push_back({&thread, {thread.socket.get_address(), ipv6_address}});
  }
  // The clients' links emulate the tunnels.
  options.tunnel_addresses = options.threads.front().advertised_addresses;
  if (hooks_.adjust_mixer) hooks_.adjust_mixer(server.node.process, options);
  server.mixer = mixer::create_mixer(server.get_environment(), server.directory, options);
  for (size_t index = 0; index < spec_.mixer_cores; ++index) {
    server.mix_threads[index].loop = &server.mixer->get_mix_loop(index);
    server.mix_threads[index].poll_loop();
  }
}

std::vector<Process*> SimulatedCluster::get_processes(NodeRef node) {
  const auto& server = machines_.at(node).server;
  if (!server) return {};
  std::vector<Process*> processes{&server->node.process};
  for (MixThread& thread : server->mix_threads) processes.push_back(&thread.process);
  if (node.role == Role::kCoordinator)
    processes.push_back(&simulation_.etcd.get_member(node.index));
  return processes;
}

void SimulatedCluster::end_node(NodeRef node, void (Process::*end_process)()) {
  std::ranges::for_each(get_processes(node), end_process);
  machines_.at(node).server.reset();
}

void SimulatedCluster::drain_node(NodeRef node) {
  Machine& machine = machines_.at(node);
  if (!machine.server->mixer) return end_node(node, &Process::exit);
  machine.server->mixer->drain().then([this, node, &machine](Unit) {
    supervisor_.schedule_after(0s, [this, node, &machine] {
      end_node(node, &Process::exit);
      if (std::exchange(machine.restarts_after_exit, false)) start_node(node);
    });
  });
}

Detached SimulatedCluster::steal_cpu(const Fault& fault, NodeRef node) {
  SeededRandom random = simulation_.world.create_random_stream("stolen CPU " + node.get_id());
  Machine& machine = machines_.at(node);
  machine.steal_fault = &fault;
  const Time end_time =
      fault.duration_s ? supervisor_.now() + from_seconds(*fault.duration_s) : Time::max();
  while (true) {
    const load::StolenCpuCycle cycle = load::draw_stolen_cpu_cycle(random, fault.cpu_fraction);
    co_await supervisor_.sleep_for(cycle.run_time);
    if (machine.steal_fault != &fault) co_return;
    for (Process* process : get_processes(node))
      process->stall_for(std::min(cycle.stall_time, end_time - supervisor_.now()));
    co_await supervisor_.sleep_for(cycle.stall_time);
  }
}

Detached SimulatedCluster::accept_losses() {
  if (std::exchange(is_operator_present_, true)) co_return;
  // A store that has only just started has an id until it has polled its peers.
  for (std::map<NodeRef, std::string> previous_ids;;) {
    co_await supervisor_.sleep_for(kOperatorInterval);
    for (auto& [node, machine] : machines_) {
      const bool is_running = machine.server && machine.last_process->is_running();
      const std::string loss_id =
          is_running && machine.server->store ? machine.server->store->get_loss_id() : "";
      if (loss_id != std::exchange(previous_ids[node], loss_id) || loss_id.empty()) continue;
      end_node(node, &Process::exit);
      start_node(node, {.accepts_data_loss = true, .accepted_loss_id = loss_id});
    }
  }
}

void SimulatedCluster::retire_former_disks() {
  const NodeRef node{Role::kStore, 0};
  end_node(node, &Process::exit);
  start_node(node, {.retires_former_disks = true});
}

Status SimulatedCluster::damage_disk(FaultAction action, Machine& machine) {
  bool has_data = true;
  if (action == FaultAction::kWipe) {
    machine.disk.wipe_contents();
  } else if (action == FaultAction::kRestoreOldDisk) {
    if (!machine.disk_copy) return Error{ErrorCode::kNotFound, "no copy_disk came first"};
    machine.disk.restore_image(*machine.disk_copy);
  } else if (action == FaultAction::kFlipBits) {
    SeededRandom random = simulation_.world.create_random_stream("bit flips");
    has_data = machine.disk.flip_bits(random, load::kFlippedBitCount);
  } else if (action == FaultAction::kTruncateFile) {
    has_data = machine.disk.truncate_blobs(kTruncatedBytes);
  }
  return has_data ? Status() : Error{ErrorCode::kNotFound, "the disk holds no data"};
}

void SimulatedCluster::set_sync_delay(NodeRef node, Duration delay) {
  if (node.role != Role::kCoordinator) return machines_.at(node).disk.set_sync_delay(delay);
  simulation_.etcd.set_disk_delay(delay <= kMaxPromisedCommitDelay ? delay : 0s);
  simulation_.etcd.set_commit_delay(delay);
}

Status SimulatedCluster::apply_to_node(const Fault& fault, NodeRef node) {
  Machine& machine = machines_.at(node);
  if (!machine.server && fault.action == FaultAction::kJumpClock) return {};
  if (!machine.server) return Error{ErrorCode::kConflict, node.get_id() + " is not running"};
  switch (fault.action) {
    case FaultAction::kPause:
      std::ranges::for_each(get_processes(node), &Process::pause);
      break;
    case FaultAction::kHangThread:
      machine.server->mix_threads.front().process.pause();
      break;
    case FaultAction::kSlowCpu:
      for (MixThread& thread : machine.server->mix_threads) thread.cpu_load = fault.cpu_load;
      break;
    case FaultAction::kStealCpu:
      steal_cpu(fault, node);
      break;
    case FaultAction::kSlowDisk:
      set_sync_delay(node, from_milliseconds(fault.fsync_delay_ms));
      break;
    case FaultAction::kFullDisk:
      machine.disk.set_full(true);
      break;
    case FaultAction::kDrain:
      drain_node(node);
      break;
    case FaultAction::kJumpClock:
      machine.last_process->jump_wall_clock(from_seconds(fault.jump_s));
      break;
    case FaultAction::kCopyDisk:
      machine.disk_copy = machine.disk.copy_image();
      break;
    default:
      end_node(node, &Process::kill);
      if (node.role == Role::kStore && fault.action != FaultAction::kKill) accept_losses();
      return damage_disk(fault.action, machine);
  }
  return {};
}

void SimulatedCluster::undo_on_node(const Fault& fault, NodeRef node) {
  Machine& machine = machines_.at(node);
  switch (fault.action) {
    case FaultAction::kPause:
    case FaultAction::kHangThread:
      std::ranges::for_each(get_processes(node), &Process::resume);
      break;
    case FaultAction::kSlowCpu:
      if (!machine.server) break;
      for (MixThread& thread : machine.server->mix_threads) thread.cpu_load = 0;
      break;
    case FaultAction::kStealCpu:
      machine.steal_fault = nullptr;
      break;
    case FaultAction::kSlowDisk:
      return set_sync_delay(node, 0s);
    case FaultAction::kFullDisk:
      return machine.disk.set_full(false);
    case FaultAction::kJumpClock:
      return machine.last_process->jump_wall_clock(from_seconds(-fault.jump_s));
    case FaultAction::kCopyDisk:
      break;
    default:
      machine.restarts_after_exit = machine.server != nullptr;
      if (!machine.server) start_node(node);
  }
}

Network::HostSet SimulatedCluster::get_peer_hosts(const Fault& fault) const {
  using enum workload::PeerGroup;
  std::vector<NodeRef> peers = load::list_nodes(spec_);
  std::erase_if(peers, [&](NodeRef peer) {
    constexpr std::array kGroups{kMixers, kStores, kCoordinators};
    return std::ranges::count(fault.from, kGroups.at(static_cast<size_t>(peer.role))) == 0;
  });
  Network::HostSet hosts = get_hosts(peers);
  if (std::ranges::count(fault.from, kClients) > 0) hosts.insert(kClientHost);
  return hosts;
}

Status SimulatedCluster::apply_fault(const Fault& fault, const std::vector<NodeRef>& nodes) {
  if (fault.action == FaultAction::kPartition) {
    partitions_[{&fault, nodes.front()}] =
        simulation_.network.add_partition(get_peer_hosts(fault), get_hosts(nodes), fault.one_way);
    return {};
  }
  const size_t coordinator_count = std::ranges::count(nodes, Role::kCoordinator, &NodeRef::role);
  if (fault.action == FaultAction::kWipe && coordinator_count == spec_.coordinators) {
    simulation_.etcd.get_key_space().erase_all();
    recover_cluster();
  }
  // Of several nodes, some may be down already.
  Status result = Error();
  for (const NodeRef& node : nodes) {
    const Status status = apply_to_node(fault, node);
    if (!result) result = status;
  }
  return result;
}

Future<> SimulatedCluster::recover_cluster() {
  if (!operator_node_) operator_node_ = std::make_unique<Node>(simulation_, "operator");
  accept_losses();
  for (store::RecoveryOptions options{.is_forced = true, .timeout = 2s};;
       options.store_ids.clear()) {
    for (const auto& [node, machine] : machines_) {
      if (node.role == Role::kStore && machine.server && machine.last_process->is_running())
        options.store_ids.insert(node.get_id());
    }
    const Result<store::MapPointer> map = co_await store::recover_cluster(
        operator_node_->process, operator_node_->random, operator_node_->etcd_client, options);
    if (map) co_return Unit();
    co_await supervisor_.sleep_for(100ms);
  }
}

Status SimulatedCluster::undo_fault(const Fault& fault, const std::vector<NodeRef>& nodes) {
  if (fault.action == FaultAction::kPartition) {
    simulation_.network.heal_partition(partitions_.at({&fault, nodes.front()}));
  } else {
    for (const NodeRef& node : nodes) undo_on_node(fault, node);
  }
  return {};
}

Result<size_t> SimulatedCluster::find_etcd_leader() {
  if (const auto index = simulation_.etcd.get_leader_index()) return *index;
  return Error{ErrorCode::kUnavailable, "etcd has no leader"};
}

Future<Result<http::Response>> SimulatedCluster::send_http_request(Process& client,
                                                                   const std::string& origin,
                                                                   http::Request request,
                                                                   Duration timeout) {
  const Machine& machine =
      machines_.at({Role::kCoordinator, std::stoul(origin.substr(origin.rfind('-') + 1))});
  stream_audio_body(request);
  return simulation_.network.call<http::Response>(
      client, machine.last_process, timeout, [&machine, request = std::move(request)]() mutable {
        const Promise<Result<http::Response>> promise;
        machine.server->coordinator->handle_request(std::move(request))
            .then([promise](http::Response response) { promise.resolve(std::move(response)); });
        return promise.get_future();
      });
}

}  // namespace cuckoo::simulator
