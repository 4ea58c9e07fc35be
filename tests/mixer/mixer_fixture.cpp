#include "tests/mixer/mixer_fixture.h"

#include "cluster/keys.h"
#include "cluster/relay.h"
#include "protocol/capture.h"
#include "protocol/packet_type.h"
#include "protocol/room_state.h"
#include "tests/allocation_counter/allocation_counter.h"

namespace cuckoo::test {
namespace {

/// Saves each frame after 200 ms, unless its mixer dies first.
class FakeFrameWriter final : public store::FrameWriter {
 public:
  FakeFrameWriter(MixerCluster& cluster, Scheduler& scheduler, SavedHandler saved_handler)
      : cluster_(cluster), scheduler_(scheduler), saved_handler_(std::move(saved_handler)) {}

  void append_frame(RoomId /*room_id*/, MemberId member_id, Stamp stamp, ByteSpan /*payload*/,
                    uint64_t receipt, protocol::CaptureClaim /*claim*/) override {
    scheduler_.schedule_after(200ms, [=, this] {
      cluster_.saved_stamps[member_id].insert(stamp);
      saved_handler_({{{receipt, 1}}});
    });
  }
  void append_declaration(TakeId /*take_id*/, MemberId /*member_id*/,
                          const pb::CaptureDeclaration& /*declaration*/,
                          uint64_t receipt) override {
    scheduler_.schedule_after(200ms, [=, this] { saved_handler_({{{receipt, 1}}}); });
  }
  void release_room(RoomId /*room_id*/) override {}
  void send_chunks() override {}
  void set_map(store::MapPointer /*map*/) override {}
  [[nodiscard]] store::BlobKeys list_saved_chunks(TakeId /*take_id*/) const override { return {}; }
  void forget_take(TakeId /*take_id*/) override {}
  [[nodiscard]] store::WriterStatus get_status() const override { return {}; }

 private:
  MixerCluster& cluster_;
  Scheduler& scheduler_;
  SavedHandler saved_handler_;
};

/// Keeps no fences.
class FakeTakeWriter final : public store::TakeWriter {
 public:
  FakeTakeWriter(MixerCluster& cluster, const MixerHost& host, Scheduler& scheduler)
      : cluster_(cluster), host_(host), scheduler_(scheduler) {}

  void append_frame(RoomId /*room_id*/, MemberId /*member_id*/, Stamp /*stamp*/,
                    ByteSpan /*payload*/, uint64_t /*receipt*/,
                    protocol::CaptureClaim /*claim*/) override {
    CUCKOO_CHECK(!"the control thread saves no frames");
  }
  void append_declaration(TakeId /*take_id*/, MemberId /*member_id*/,
                          const pb::CaptureDeclaration& /*declaration*/,
                          uint64_t /*receipt*/) override {
    CUCKOO_CHECK(!"the control thread saves no declarations");
  }
  std::function<void()> prepare_room_registration(RoomId room_id) override {
    return [this, room_id] { cluster_.registered_room_ids.push_back(room_id); };
  }
  void save_description(const pb::TakeDescription& /*description*/) override {}
  [[nodiscard]] bool has_unsaved_description(RoomId /*room_id*/) const override { return false; }
  Future<Status> write_fence(TakeId /*take_id*/, pb::CaptureFence /*fence*/) override {
    co_await scheduler_.sleep_for(300us);
    if (host_.reaches_stores) co_return Status();
    co_return Error{ErrorCode::kUnavailable, "the stores are unreachable"};
  }
  Future<Status> confirm_etcd(RoomId /*room_id*/) override { co_return Status(); }
  void release_room(RoomId /*room_id*/) override {}
  Future<Status> seal_take(pb::TakeDescription description) override {
    cluster_.sealed_takes.push_back(std::move(description));
    if (cluster_.seal_duration > 0s) co_await host_.node.process.sleep_for(cluster_.seal_duration);
    co_return Status();
  }
  [[nodiscard]] bool is_writable(RoomId /*room_id*/) const override { return host_.reaches_stores; }
  [[nodiscard]] std::string get_refusal_reason() const override {
    return host_.reaches_stores ? "" : "too few stores accept writes";
  }
  void collect_metrics(Metrics& /*metrics*/) const override {}

 private:
  MixerCluster& cluster_;
  const MixerHost& host_;
  Scheduler& scheduler_;
};

pb::NodeRecord make_node_record(const std::string& node_id, pb::NodeRole role,
                                const std::string& rack = "") {
  pb::NodeRecord record;
  record.set_rack(rack);
  record.set_id(node_id);
  record.set_rpc_address(node_id);
  record.set_role(role);
  return record;
}

}  // namespace

MixerHost::MixerHost(MixerCluster& cluster, const std::string& node_id, uint32_t seat_limit_factor,
                     const std::string& rack)
    : cluster(cluster),
      node(cluster.simulation, node_id),
      mix_process(cluster.separates_mix_threads ? cluster.simulation.world.create_process(node_id)
                                                : node.process),
      socket(cluster.simulation.network, mix_process),
      directory(node.get_environment(), make_node_record(node_id, pb::NODE_ROLE_MIXER, rack)) {
  mixer::MixerOptions options{
      .cluster_secret = {1},
      .threads = {{this, {socket.get_address()}}},
      .thread_seat_limit = MixerCluster::kThreadSeatLimit * seat_limit_factor};
  options.failover_reserve = cluster.failover_reserve;
  options.count_tunnel_datagrams = [this] { return tunnel_datagram_count; };
  options.count_browser_datagrams = [this] { return browser_datagram_count; };
  options.read_cpu_time = [this] { return control_cpu_time; };
  options.create_engine = [](size_t capacity) {
    return engine::create_mix_engine(engine::kDefaultEngineKind, capacity);
  };
  options.create_take_writer =
      [this, &cluster](
          Environment environment,
          store::TakeWriter::SavedHandler handler) -> std::unique_ptr<store::TakeWriter> {
    if (cluster.has_stores()) return store::create_take_writer(environment, std::move(handler));
    return std::make_unique<FakeTakeWriter>(cluster, *this, environment.scheduler);
  };
  if (!cluster.has_stores()) {
    options.create_frame_writer = [&cluster](store::WriterEnvironment environment,
                                             const store::WriterCallbacks& callbacks) {
      return std::make_unique<FakeFrameWriter>(cluster, environment.scheduler,
                                               callbacks.handle_saved_frames);
    };
  }
  if (cluster.edit_options) cluster.edit_options(*this, options);
  mixer = mixer::create_mixer(node.get_environment(), directory, options);
  socket.set_handler([this](const SocketAddress& source, ByteSpan datagram) {
    const size_t count_before = get_allocation_count();
    mixer->get_mix_loop(0).receive_datagram(node.process.now(), source, datagram);
    this->cluster.mix_thread_allocation_count += get_allocation_count() - count_before;
  });
  poll_loop();
}

void MixerHost::send_datagram(const SocketAddress& destination, ByteSpan datagram) {
  // The simulated network allocates; a real socket does not.
  const size_t count_before = get_allocation_count();
  socket.send_datagram(destination, datagram);
  cluster.mix_thread_allocation_count -= get_allocation_count() - count_before;
}

void MixerHost::poll_loop() {
  if (is_mix_thread_hung) return socket.set_handler(nullptr);
  const size_t count_before = get_allocation_count();
  const Time next_poll = mixer->get_mix_loop(0).poll(node.process.now());
  cluster.mix_thread_allocation_count += get_allocation_count() - count_before;
  mix_process.schedule_at(mix_process.now() + (next_poll - node.process.now()),
                          [this] { poll_loop(); });
}

TestSinger::TestSinger(MixerCluster& cluster, pb::TicketClaims claims, std::string host)
    : node(cluster.simulation, std::move(host)),
      control_channel_(cluster, node, std::move(claims)),
      socket_(cluster.simulation.network, node.process) {
  session = session::create_session(node.process, node.random, *this, control_channel_, *spool_,
                                    *this, {});
  socket_.set_handler([this](const SocketAddress& source, ByteSpan datagram) {
    if (loses_media_downlink &&
        protocol::get_packet_type(datagram) == protocol::PacketType::kDownlink)
      return;
    delay_datagram(datagram,
                   [this, source](ByteSpan bytes) { session->receive_datagram(source, bytes); });
  });
}

std::set<Stamp> TestSinger::list_acknowledged_stamps() const {
  std::set<Stamp> stamps;
  std::ranges::set_difference(saved_stamps, control_channel_.uploaded_stamps,
                              std::inserter(stamps, stamps.end()));
  return stamps;
}

void TestSinger::send_on_path(const Path& path, ByteSpan datagram) {
  ++sent_datagram_count;
  if (loss_period != 0 && sent_datagram_count % loss_period == 0) return;
  delay_datagram(datagram, [this, address = path.address](ByteSpan bytes) {
    socket_.send_datagram(address, bytes);
  });
}

void TestSinger::delay_datagram(ByteSpan datagram, const std::function<void(ByteSpan)>& deliver) {
  if (link_delay == Duration()) return deliver(datagram);
  node.process.schedule_after(
      link_delay,
      [deliver, bytes = std::vector(datagram.begin(), datagram.end())] { deliver(bytes); });
}

Future<Result<pb::JoinGrant>> DirectControlChannel::join_room(pb::JoinRequest join) {
  if (cluster_.join_error_code) {
    ++cluster_.failed_join_count;
    co_return Error{*cluster_.join_error_code, "the test fails every join"};
  }
  pb::RoomJoinRequest request;
  *request.mutable_claims() = claims_;
  instance_id_ = join.instance_id();
  *request.mutable_join() = std::move(join);
  simulator::Node& caller = cluster_.join_caller != nullptr ? *cluster_.join_caller : node_;
  Result<pb::JoinGrant> grant = co_await cluster_.call_primary<pb::JoinGrant>(caller, request);
  if (grant) member_id_ = grant->member().id();
  if (grant.has_error(ErrorCode::kPermissionDenied)) member_id_ = 0;
  co_return grant;
}

Future<Result<pb::UploadResponse>> DirectControlChannel::send_upload(std::string /*upload_token*/,
                                                                     pb::UploadRequest request) {
  if (member_id_ == 0) co_return Error{ErrorCode::kPermissionDenied, "the run has no seat"};
  for (const pb::UploadRequest::Run& run : request.runs()) {
    for (int index = 0; index < run.payloads_size(); ++index)
      uploaded_stamps.insert(
          {run.segment(), run.first_frame_index() + index, request.take_number()});
  }
  co_return pb::UploadResponse();
}

Future<Result<pb::RoomEvent>> DirectControlChannel::send_command(pb::Command command) {
  pb::RoomCommandRequest request;
  request.set_room_id(claims_.room_id());
  *request.mutable_issuer() = claims_;
  request.set_instance_id(instance_id_);
  *request.mutable_command() = std::move(command);
  return cluster_.call_primary<pb::RoomEvent>(node_, request);
}

void TestSinger::on_room_event(const pb::RoomEvent& event, const pb::RoomState& /*state*/) {
  events.emplace_back(event, clock_origin_.value_or(Time()) +
                                 get_tick_start(event.segment().start_tick()).time_since_epoch() -
                                 node.process.now());
}

void TestSinger::on_clock_sample(const session::ClockSample& sample) {
  if (!std::exchange(clock_origin_, sample.reply_received - sample.room_time.time_since_epoch()))
    capture_frames();
}

void TestSinger::on_mix_frame(const session::MixFrame& frame) {
  ++received_mix_count;
  if (frame.mixed_seats != 0) heard_stamps.emplace(frame.tick, frame.stamp);
}

Detached TestSinger::capture_frames() {
  // Any bytes after the table-of-contents byte of a 20 ms CELT frame decode to some sound.
  constexpr uint8_t kCeltFullband20ms = 0xf8;
  std::array<uint8_t, kNominalPayloadBytes> payload{kCeltFullband20ms};
  for (Tick tick = get_tick_at(RoomTime(node.process.now() - *clock_origin_)) + 1;; ++tick) {
    co_await node.process.sleep_for(*clock_origin_ + get_tick_end(tick).time_since_epoch() -
                                    node.process.now());
    std::generate(payload.begin() + 1, payload.end(), std::ref(node.random));
    const cuckoo::session::CapturedFrame frame{
        tick, protocol::make_timeline(session->get_room_state()).get_stamp(tick), payload};
    if (!session->submit_frame(frame) || !frame.stamp.is_recorded()) continue;
    recorded_stamps.insert(frame.stamp);
    recorded_hashes[protocol::hash_frame(frame.stamp.segment, frame.stamp.frame_index, payload)] =
        frame.stamp;
  }
}

MixerCluster::MixerCluster(size_t mixer_count, simulator::Simulation* store_simulation)
    : own_simulation_(store_simulation == nullptr ? std::make_unique<simulator::Simulation>()
                                                  : nullptr),
      simulation(store_simulation == nullptr ? *own_simulation_ : *store_simulation) {
  backend_directory_.emplace(backend_.get_environment(),
                             make_node_record("backend", pb::NODE_ROLE_COORDINATOR));
  cluster::serve_relay_requests(backend_.get_environment(), *backend_directory_);
  for (size_t index = 0; index < mixer_count; ++index)
    mixers.emplace_back(*this, "mixer-" + std::to_string(index));
  run_for(4s);
}

Result<pb::RoomState> MixerCluster::create_room(RoomId room_id, uint32_t seat_count,
                                                size_t mixer_index) {
  return simulation.world.wait_for(offer_room(room_id, seat_count, mixer_index));
}

Future<Result<pb::RoomState>> MixerCluster::offer_room(RoomId room_id, uint32_t seat_count,
                                                       size_t mixer_index) {
  pb::CreateRoomRequest request;
  request.set_room_id(room_id);
  request.mutable_settings()->set_seat_count(seat_count);
  return backend_.transport.call<pb::RoomState>(mixers[mixer_index].node.process.get_host(),
                                                request, 1s);
}

TestSinger& MixerCluster::add_singer(RoomId room_id, const std::string& user_id,
                                     const std::string& host, pb::Role role) {
  pb::TicketClaims claims;
  claims.set_room_id(room_id);
  claims.set_user_id(user_id);
  claims.set_role(role);
  TestSinger& singer = singers_.emplace_back(*this, claims, host.empty() ? user_id : host);
  run_for(500ms);
  return singer;
}

Future<Result<pb::RoomEvent>> MixerCluster::send_command(RoomId room_id, pb::Command command) {
  if (command.id() == 0) command.set_id(backend_.random());
  pb::RoomCommandRequest request;
  request.set_room_id(room_id);
  *request.mutable_command() = std::move(command);
  return call_primary<pb::RoomEvent>(backend_, request);
}

Result<pb::RoomEvent> MixerCluster::apply_command(RoomId room_id, const pb::Command& command) {
  return simulation.world.wait_for(send_command(room_id, command));
}

pb::RoomRecord MixerCluster::read_record(RoomId room_id) {
  pb::RoomRecord record;
  CUCKOO_CHECK(record.ParseFromString(
      simulation.world.wait_for(backend_.key_value_store.get(cluster::get_room_key(room_id)))
          ->value));
  return record;
}

pb::RecoverRoomRequest MixerCluster::make_recovery_request(RoomId room_id) {
  const pb::RoomRecord record = read_record(room_id);
  const WallTime clock_origin(record.clock_origin_unix_ms() * 1ms);
  pb::RecoverRoomRequest request;
  request.set_room_id(room_id);
  request.set_lost_epoch(record.state().placement().epoch());
  request.set_room_time_ns(Duration(backend_.process.get_wall_time() - clock_origin).count());
  return request;
}

MixerHost& MixerCluster::get_placed_mixer(RoomId room_id, int rank) {
  const std::string node_id = read_record(room_id).state().placement().mixers().at(rank).node_id();
  return *std::ranges::find(mixers, node_id,
                            [](const MixerHost& host) { return host.node.process.get_host(); });
}

pb::Command make_command(pb::CommandKind kind, uint32_t frame_index) {
  pb::Command command;
  command.set_kind(kind);
  command.set_frame_index(frame_index);
  return command;
}

}  // namespace cuckoo::test
