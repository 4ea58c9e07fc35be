#include "tests/store/store_cluster.h"

#include <fmt/core.h>

#include "protocol/crypto.h"
#include "protocol/room_time.h"
#include "store/client/blob_format.h"

namespace cuckoo::store {

std::string make_payload(const FrameId& frame) {
  return fmt::format("audio {} {} {} {}", format_take_id(frame.take_id), frame.member_id,
                     frame.segment, frame.frame_index);
}

pb::TakeDescription make_description(TakeId take_id, uint32_t frame_count) {
  pb::TakeDescription description;
  description.set_room_id(take_id.room_id);
  description.set_number(take_id.number);
  pb::Segment& segment = *description.add_segments();
  segment.set_sequence(take_id.number);
  segment.set_take_number(take_id.number);
  description.add_segments()->set_start_tick(frame_count);
  for (const MemberId member_id : {1, 2}) {
    pb::Participant& participant = *description.add_participants();
    participant.set_member_id(member_id);
    participant.set_user_id(fmt::format("user-{}", member_id));
    participant.set_name(fmt::format("name-{}", member_id));
  }
  return description;
}

void run_seeds(const char* default_range, const std::function<void(uint64_t)>& run_seed) {
  const char* seed_range = std::getenv("CUCKOO_STORE_SEEDS");
  uint64_t seed = 0;
  uint64_t last_seed = 0;
  char separator = 0;
  ASSERT_TRUE(std::istringstream(seed_range != nullptr ? seed_range : default_range) >> seed >>
              separator >> last_seed);
  for (; seed <= last_seed && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_seed(seed);
  }
}

StoreCluster::StoreCluster(size_t store_count, uint64_t seed, StoreOptions options,
                           size_t stores_per_rack, uint64_t cluster_id)
    : simulation(seed, 3, cluster_id), options(options) {
  while (stores.size() < store_count)
    add_store(fmt::format("rack-{}", stores.size() / stores_per_rack));
  const auto record_saved = [this](std::span<const ReceiptRange> receipts) {
    for (const ReceiptRange& range : receipts) {
      for (uint64_t receipt = range.first; receipt < range.get_end(); ++receipt) {
        const auto& [frame, time] = appends_.at(receipt);
        saved_frames.try_emplace(frame, simulation.world.get_true_time() - time);
      }
    }
  };
  for (const char* host : {"mixer-0", "mixer-1"}) {
    writers_.push_back(create_take_writer(
        caller_nodes_.emplace_back(simulation, host).get_environment(), record_saved));
    writers_.back()->set_user_id_resolver(
        [](RoomId, MemberId member_id) { return fmt::format("user-{}", member_id); });
  }
  client_ = create_store_client(caller_nodes_.emplace_back(simulation, "client").get_environment());
  run_for(3s);
  CUCKOO_CHECK(store_count < kReplicaCount || get_writer().get_refusal_reason().empty());
}

StoreCluster::~StoreCluster() { simulation.world.kill_all(); }

void StoreCluster::add_store(std::string rack, std::string host) {
  stores.push_back({fmt::format("store-{}", stores.size()), std::move(rack), std::move(host)});
  start_store(stores.size() - 1);
}

void StoreCluster::start_store(size_t index) {
  kill_store(index);
  Store& store = stores.at(index);
  const std::string& host = store.host.empty() ? store.id : store.host;
  store.node = std::make_unique<simulator::Node>(simulation, host);
  pb::NodeRecord record;
  record.set_id(store.id);
  record.set_role(pb::NODE_ROLE_STORE);
  record.set_rpc_address(host);
  record.set_rack(store.rack);
  const Environment environment = store.node->get_environment();
  store.directory = std::make_unique<cluster::NodeDirectory>(environment, record);
  store.chunk_store = store.disk.open_chunk_store(environment.scheduler);
  store.service = create_store_node(environment, *store.directory, *store.chunk_store, options);
}

void StoreCluster::kill_store(size_t index) {
  Store& store = stores.at(index);
  if (store.node) store.node->process.kill();
  store.service.reset();
  store.chunk_store.reset();
  store.directory.reset();
  store.node.reset();
}

void StoreCluster::accept_loss(size_t index) {
  const auto get_loss_id = [&] { return stores.at(index).service->get_loss_id(); };
  ASSERT_TRUE(simulation.world.run_until([&] { return !get_loss_id().empty(); }, 1min)) << index;
  const StoreOptions previous_options = options;
  options.accepts_data_loss = true;
  options.accepted_loss_id = get_loss_id();
  start_store(index);
  options = previous_options;
}

size_t StoreCluster::accept_losses() {
  size_t store_count = 0;
  for (size_t index = 0; index < stores.size(); ++index) {
    if (!stores[index].node || stores[index].service->get_loss_id().empty()) continue;
    accept_loss(index);
    ++store_count;
  }
  return store_count;
}

simulator::Network::PartitionId StoreCluster::isolate_store(size_t index, bool is_one_way) {
  simulator::Network::HostSet others{"mixer-0", "mixer-1", "client", "etcd-0", "etcd-1", "etcd-2"};
  for (const Store& store : stores) others.insert(store.id);
  others.erase(stores.at(index).id);
  return simulation.network.add_partition(others, {stores.at(index).id}, is_one_way);
}

Future<Result<MapPointer>> StoreCluster::start_recovery(RecoveryOptions recovery) {
  if (recovery.store_ids.empty()) {
    for (const Store& store : stores) {
      if (store.node) recovery.store_ids.insert(store.id);
    }
  }
  simulator::Node& node =
      operator_node_ ? *operator_node_ : operator_node_.emplace(simulation, "operator");
  return store::recover_cluster(node.process, node.random, node.etcd_client, recovery);
}

Result<MapPointer> StoreCluster::recover_cluster(RecoveryOptions recovery) {
  return wait_for(start_recovery(std::move(recovery)));
}

Detached StoreCluster::replace_etcd() {
  simulation.etcd.lose_all_data();
  while (true) {
    RecoveryOptions recovery{.is_forced = true, .timeout = 2s};
    for (const Store& store : stores) {
      if (store.node && store.node->process.is_running()) recovery.store_ids.insert(store.id);
    }
    const Result<MapPointer> map = co_await start_recovery(recovery);
    if (map) co_return;
    co_await operator_node_->process.sleep_for(100ms);
  }
}

void StoreCluster::register_take(TakeId take_id) {
  if (registers_rooms && registered_rooms_.insert(take_id.room_id).second)
    get_writer().prepare_room_registration(take_id.room_id)();
  pb::RoomRecord record;
  record.ParseFromString(
      simulation.etcd.get_key_space().get_entry(cluster::get_room_key(take_id.room_id)).value);
  if (record.clock_origin_unix_ms() == 0)
    record.set_clock_origin_unix_ms(to_unix_ms(get_mixer_wall_time() - protocol::kInitialRoomTime));
  record.clear_open_takes();
  record.add_open_takes()->set_number(take_id.number);
  CUCKOO_CHECK(simulation.etcd.get_key_space().commit(
      {.puts = {{cluster::get_room_key(take_id.room_id), record.SerializeAsString()}}}));
}

void StoreCluster::append_frame(const FrameId& frame, size_t writer_index) {
  if (registered_takes_.insert(frame.take_id).second) register_take(frame.take_id);
  appended_frames.insert(frame);
  appends_.emplace_back(frame, simulation.world.get_true_time());
  get_writer(writer_index)
      .append_frame(frame.take_id.room_id, frame.member_id,
                    {frame.segment, frame.frame_index, frame.take_id.number},
                    as_byte_span(make_payload(frame)), appends_.size() - 1, {});
}

void StoreCluster::append_range(TakeId take_id, uint32_t first_index, uint32_t end_index,
                                size_t writer_index) {
  for (uint32_t frame_index = first_index; frame_index < end_index; ++frame_index) {
    for (const MemberId member_id : {1, 2}) {
      append_frame({take_id, member_id, take_id.number, frame_index}, writer_index);
    }
  }
}

Status StoreCluster::upload_range(TakeId take_id, uint32_t first_index, uint32_t end_index,
                                  MemberId member_id) {
  TakeAddition addition{take_id, make_description(take_id, 0).participants(member_id - 1)};
  addition.is_take_finished = true;
  std::map<FrameId, std::string> payloads;
  for (uint32_t index = first_index; index < end_index; ++index) {
    const FrameId frame{take_id, member_id, take_id.number, index};
    addition.frames.push_back({{frame.segment, index}, payloads[frame] = make_payload(frame)});
    appended_frames.insert(frame);
  }
  const Status status = wait_for(client_->add_to_take(addition));
  for (const auto& [frame, payload] : payloads) {
    if (status) saved_frames.try_emplace(frame);
  }
  return status;
}

Future<> StoreCluster::start_seal(pb::TakeDescription description, size_t writer_index) {
  Scheduler& scheduler = caller_nodes_[writer_index].process;
  description.set_started_unix_ms(to_unix_ms(scheduler.get_wall_time()));
  while (true) {
    const Status status = co_await get_writer(writer_index).seal_take(description);
    if (status) co_return {};
    co_await scheduler.sleep_for(500ms);
  }
}

std::vector<TakeId> StoreCluster::record_takes(size_t take_count, uint32_t frame_count) {
  std::vector<TakeId> take_ids;
  while (take_ids.size() < take_count)
    append_range(take_ids.emplace_back(draw_take_id()), 0, frame_count);
  CUCKOO_CHECK(wait_until_saved());
  for (const TakeId take_id : take_ids)
    wait_for(start_seal(make_description(take_id, frame_count)));
  return take_ids;
}

bool StoreCluster::wait_until_saved(Duration timeout) {
  return simulation.world.run_until([&] { return saved_frames.size() == appended_frames.size(); },
                                    timeout);
}

bool StoreCluster::wait_until_settled(Duration timeout) {
  constexpr Duration kStableDuration = 4s;
  for (; timeout > 0s; timeout -= kStableDuration) {
    const MapPointer map = get_map();
    run_for(kStableDuration);
    bool is_settled = map && map->version() == get_map()->version();
    for (size_t index = 0; is_settled && index < stores.size(); ++index) {
      const pb::StoreState state = get_store_state(index);
      is_settled = stores[index].node
                       ? state == pb::STORE_STATE_ACTIVE || state == pb::STORE_STATE_DRAINED
                       : state == pb::STORE_STATE_ABSENT || state == pb::STORE_STATE_LOST;
    }
    if (is_settled) return true;
  }
  return false;
}

Result<std::vector<FrameId>> StoreCluster::read_take(TakeId take_id) {
  const Result<pb::Manifest> manifest = wait_for(client_->get_manifest(take_id));
  if (!manifest) return manifest.error();
  std::vector<FrameId> frames;
  for (const pb::Stem& stem : manifest->stems()) {
    const size_t initial_count = frames.size();
    std::string hashed_bytes;
    for (std::optional<Stamp> stamp = Stamp(); stamp;) {
      const auto page = wait_for(client_->read_stem(take_id, stem.member_id(), *stamp,
                                                    kMaxFramesPerPage, manifest->revision()));
      if (!page) return page.error();
      for (const StemFrame& frame : list_stem_frames(*page)) {
        frames.push_back({take_id, stem.member_id(), frame.stamp.segment, frame.stamp.frame_index});
        if (frame.payload != make_payload(frames.back())) return Error{.message = "wrong payload"};
        append_big_endian(hashed_bytes, frame.stamp.segment);
        append_big_endian(hashed_bytes, frame.stamp.frame_index);
        append_big_endian(hashed_bytes, static_cast<uint16_t>(frame.payload.size()));
        hashed_bytes += frame.payload;
      }
      stamp = page->has_more() ? std::optional(get_next_stamp(*page)) : std::nullopt;
    }
    if (frames.size() - initial_count != stem.frame_count() ||
        as_string_view(protocol::compute_sha256(as_byte_span(hashed_bytes))) != stem.sha256()) {
      return Error{.message = "the frames read differ from the manifest"};
    }
  }
  return frames;
}

testing::AssertionResult StoreCluster::verify_take(TakeId take_id) {
  auto failure = testing::AssertionFailure() << "take " << format_take_id(take_id) << ": ";
  const Result<std::vector<FrameId>> frames = read_take(take_id);
  if (!frames) return failure << frames.error().message;
  if (std::ranges::adjacent_find(*frames, std::greater_equal()) != frames->end()) {
    return failure << "frames are repeated or out of order";
  }
  for (const FrameId& frame : *frames) {
    if (!appended_frames.contains(frame)) return failure << "a frame was never appended";
  }
  for (auto saved = saved_frames.lower_bound({take_id});
       saved != saved_frames.end() && saved->first.take_id == take_id; ++saved) {
    if (!std::ranges::binary_search(*frames, saved->first)) {
      return failure << "saved frame " << saved->first.frame_index << " is missing";
    }
  }
  return testing::AssertionSuccess();
}

testing::AssertionResult StoreCluster::verify_takes(const std::vector<TakeId>& take_ids) {
  for (const TakeId take_id : take_ids) {
    if (testing::AssertionResult result = verify_take(take_id); !result) return result;
  }
  return testing::AssertionSuccess();
}

std::map<FrameId, size_t> StoreCluster::count_copies() {
  std::map<FrameId, size_t> copy_counts;
  for (const Store& store : stores) {
    if (!store.node) continue;
    std::set<FrameId> frames;
    store.disk.visit_synced_frames([&](RoomId room_id, MemberId member_id, Stamp stamp, ByteSpan) {
      frames.insert({{room_id, stamp.take_number}, member_id, stamp.segment, stamp.frame_index});
    });
    for (const FrameId& frame : frames) ++copy_counts[frame];
  }
  return copy_counts;
}

std::pair<size_t, size_t> StoreCluster::get_copy_count_range() {
  std::map<FrameId, size_t> copy_counts = count_copies();
  std::pair<size_t, size_t> range(SIZE_MAX, 0);
  for (const auto& [frame, latency] : saved_frames) {
    range = {std::min(range.first, copy_counts[frame]), std::max(range.second, copy_counts[frame])};
  }
  return range;
}

testing::AssertionResult StoreCluster::has_three_copies() {
  const auto [least, greatest] = get_copy_count_range();
  return testing::AssertionResult(least == kReplicaCount && greatest == kReplicaCount)
         << "saved frames have " << least << " to " << greatest << " copies";
}

bool StoreCluster::is_seal_decided(TakeId take_id) {
  pb::TakeState state;
  return state.ParseFromString(simulation.etcd.get_key_space()
                                   .get_entry(kSealPrefix + format_take_id(take_id))
                                   .value) &&
         state.manifest_id() != 0;
}

double StoreCluster::sum_metric(size_t index, std::string_view name) {
  Metrics metrics;
  stores.at(index).service->collect_metrics(metrics);
  double sum = 0;
  for (const Metric& metric : metrics) sum += metric.name == name ? metric.value : 0;
  return sum;
}

MapPointer StoreCluster::get_map() {
  return parse_placement_map(simulation.etcd.get_key_space().get_entry(kPlacementKey).value);
}

pb::StoreState StoreCluster::get_store_state(size_t index) {
  auto statuses = wait_for(client_->get_store_statuses());
  while (!statuses) statuses = wait_for(client_->get_store_statuses());
  const auto status = std::ranges::find(*statuses, stores.at(index).id, &pb::StoreStatus::node_id);
  return status == statuses->end() ? pb::STORE_STATE_LOST : status->state();
}

}  // namespace cuckoo::store
