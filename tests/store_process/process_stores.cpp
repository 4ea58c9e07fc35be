#include "tests/store_process/process_stores.h"

#include "app/config/etcd_connection.h"
#include "app/config/secret_file.h"
#include "store/client/concurrency.h"
#include "store/client/placement_map.h"

namespace cuckoo::store {
namespace {

template <typename T>
T require_success(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

std::array<uint8_t, kNominalPayloadBytes> make_frame_payload(MemberId member_id,
                                                             uint32_t frame_index) {
  std::array<uint8_t, kNominalPayloadBytes> payload{};
  payload.fill(static_cast<uint8_t>(frame_index * ProcessStores::kSingerCount + member_id));
  return payload;
}

}  // namespace

ProcessStores::ProcessStores(const std::filesystem::path& directory, size_t writer_count)
    : cluster_({.data_directory = directory,
                .node_program = platform::get_program_path().parent_path() / "cuckoo-fault-node",
                .mixer_count = 0,
                .coordinator_count = 1}) {
  require_success(cluster_.plan_nodes());
  // Only the coordinator's etcd member is needed.
  cluster_.get_nodes().erase(cluster_.get_nodes().begin());
  const config::NodeConfig& config = get_stores()[0].config;
  const auto secrets = require_success(config::load_secrets("secret", config.cluster_secret_file));
  const auto connector = platform::create_tcp_connector(loop_);
  etcd_client_.emplace(loop_, connector, require_success(create_etcd_tls_context(config)),
                       config.etcd_endpoints);
  etcd_guard_.emplace(loop_, random_, etcd_store_.emplace(*etcd_client_), *etcd_client_);
  const auto create_environment = [&] {
    auto& transport = transports_.emplace_back(
        loop_, connector, std::vector{protocol::compute_sha256(as_byte_span(secrets[0]))});
    return Environment{loop_, random_, transport, *etcd_guard_, *etcd_guard_};
  };
  while (writers_.size() < writer_count) {
    writers_.push_back(create_take_writer(create_environment(),
                                          std::bind_front(&ProcessStores::record_receipts, this)));
    writers_.back()->set_user_id_resolver(
        [](RoomId room_id, MemberId member_id) { return format_take_id({room_id, member_id}); });
    // The writers of different mixers do not send at the same time.
    loop_.run_until_ready(loop_.sleep_for(FrameWriter::kSendInterval / writer_count));
  }
  client_ = create_store_client(create_environment());
}

void ProcessStores::record_receipts(std::span<const ReceiptRange> receipts) {
  for (const ReceiptRange& range : receipts) {
    saved_count_ += range.count;
    if (range.first >> 32 != 1) continue;
    for (uint64_t receipt = range.first; receipt < range.get_end(); ++receipt)
      latencies_.push_back(loop_.now() - tick_times_.at(static_cast<uint32_t>(receipt)));
  }
}

void ProcessStores::wait_until(const std::function<bool()>& condition) {
  for (const Time deadline = loop_.now() + 5min; !condition();) {
    if (loop_.now() > deadline) throw std::runtime_error("timed out waiting for the stores");
    loop_.run_until_ready(loop_.sleep_for(50ms));
  }
}

void ProcessStores::start_processes() {
  local_cluster::LocalEtcd& etcd = cluster_.get_etcd();
  if (!etcd.get_members()[0].process.is_running()) {
    require_success(etcd.start_members());
    require_success(cluster_.initialize_cluster());
  }
  for (Node& node : cluster_.get_nodes()) {
    if (!node.process.is_running()) require_success(cluster_.start_node(node));
  }
  require_success(cluster_.wait_until_ready());
}

void ProcessStores::wait_until_verified() {
  wait_until([&] {
    auto snapshot = loop_.run_until_ready(read_placement_snapshot(*etcd_store_));
    return snapshot && std::ranges::all_of(get_stores(), [&](const Node& store) {
             const auto entry =
                 loop_.run_until_ready(etcd_store_->get(cluster::kNodePrefix + store.config.id));
             const pb::StoreReport& report = snapshot->reports[store.config.id];
             pb::NodeRecord record;
             return entry && record.ParseFromString(entry->value) &&
                    report.node_incarnation() == record.incarnation() &&
                    report.trust() == pb::TRUST_VERIFIED;
           });
  });
}

void ProcessStores::cut_power(Node& store) {
  store.process.kill();
  harness::drop_unsynced_writes(store.process.get_data_directory());
}

void ProcessStores::lose_etcd() {
  local_cluster::ManagedProcess& process = cluster_.get_etcd().get_members()[0].process;
  process.kill();
  remove_all(process.get_data_directory());
  require_success(cluster_.get_etcd().start_members());
  require_success(cluster_.recover_cluster());
}

std::shared_ptr<process::FaultSwitches> ProcessStores::get_switches(const Node& store) {
  return require_success(process::map_fault_switches(store.process.directory));
}

std::vector<Duration> ProcessStores::record_takes(size_t take_count, uint32_t tick_count) {
  std::vector<RoomId> room_ids;
  pb::RoomRecord record;
  record.add_open_takes()->set_number(1);
  while (room_ids.size() < take_count) {
    cluster::Transaction registration;
    while (room_ids.size() < take_count && registration.puts.size() < 100) {
      room_ids.push_back(get_take_id(take_count_++).room_id);
      registration.puts.push_back(
          {cluster::get_room_key(room_ids.back()), record.SerializeAsString()});
    }
    wait_until([&] {
      return static_cast<bool>(loop_.run_until_ready(etcd_store_->commit(registration)));
    });
  }
  for (const auto& writer : writers_)
    wait_until([&] { return writer->get_refusal_reason().empty(); });

  const size_t expected_count = saved_count_ + take_count * tick_count * kSingerCount;
  const Time start_time = loop_.now();
  for (uint32_t tick = 0; tick < tick_count; ++tick) {
    const Time tick_time = start_time + tick * kFrameDuration;
    loop_.run_until_ready(loop_.sleep_for(tick_time - loop_.now()));
    tick_times_.push_back(tick_time);
    for (const RoomId room_id : room_ids) {
      for (MemberId member_id = 1; member_id <= kSingerCount; ++member_id) {
        get_writer(room_id).append_frame(room_id, member_id, {1, tick, 1},
                                         make_frame_payload(member_id, tick),
                                         uint64_t{member_id} << 32 | (tick_times_.size() - 1), {});
      }
    }
  }
  wait_until([&] { return saved_count_ == expected_count; });
  return std::exchange(latencies_, {});
}

void ProcessStores::seal_takes() {
  const auto seal_take = [this](size_t index) {
    pb::TakeDescription description;
    description.set_room_id(get_take_id(index).room_id);
    description.set_number(1);
    for (MemberId member_id = 1; member_id <= kSingerCount; ++member_id) {
      description.add_participants()->set_member_id(member_id);
    }
    return get_writer(description.room_id()).seal_take(description);
  };
  wait_until([&] {
    return static_cast<bool>(loop_.run_until_ready(run_concurrently(take_count_, 128, seal_take)));
  });
}

Future<Result<size_t>> ProcessStores::count_stem_frames(TakeId take_id, MemberId member_id) {
  size_t frame_count = 0;
  for (Stamp stamp;;) {
    const Result<pb::StemPage> page = co_await client_->read_stem(take_id, member_id, stamp);
    if (!page) co_return page.error();
    for (const StemFrame& frame : list_stem_frames(*page)) {
      if (frame.payload == as_string_view(make_frame_payload(member_id, frame_count)))
        ++frame_count;
    }
    if (!page->has_more()) co_return frame_count;
    stamp = get_next_stamp(*page);
  }
}

double ProcessStores::read_takes() {
  size_t read_count = 0;
  const auto read_stem = [&](size_t index) -> Future<Status> {
    const auto frame_count =
        co_await count_stem_frames(get_take_id(index / kSingerCount), 1 + index % kSingerCount);
    if (!frame_count) co_return frame_count.error();
    read_count += *frame_count;
    co_return Status();
  };
  wait_until([&] {
    read_count = 0;
    const auto reading = run_concurrently(take_count_ * kSingerCount, 16, read_stem);
    return !loop_.run_until_ready(reading).has_error(ErrorCode::kUnavailable);
  });
  return static_cast<double>(read_count) / static_cast<double>(saved_count_);
}

Future<uint64_t> ProcessStores::rebuild_store(Node& store) {
  store.process.kill();
  remove_all(store.process.get_data_directory());
  std::optional<uint64_t> old_disk_id;
  while (true) {
    co_await loop_.sleep_for(50ms);
    auto snapshot = co_await read_placement_snapshot(*etcd_store_);
    if (!snapshot) continue;
    const pb::StoreReport& report = snapshot->reports[store.config.id];
    if (!old_disk_id) {
      old_disk_id = report.disk_id();
      require_success(cluster_.start_node(store));
    } else if (report.disk_id() != old_disk_id && report.trust() == pb::TRUST_VERIFIED &&
               report.incomplete_take_count() == 0) {
      co_return report.repaired_bytes();
    }
  }
}

}  // namespace cuckoo::store
