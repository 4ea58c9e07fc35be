#pragma once

#include <set>

#include "client/session/session.h"
#include "client/spool/spool.h"
#include "harness/simulator/simulation.h"
#include "mixer/mixer.h"
#include "protocol/mixer_rpc.pb.h"

// Mixers and sessions in the simulator, without coordinators, stores or audio devices, so that a
// test can place a fault at an exact step of the protocol.

namespace cuckoo::test {

class MixerCluster;

struct MixerHost final : DatagramSender {
  MixerHost(MixerCluster& cluster, const std::string& node_id, uint32_t seat_limit_factor = 1,
            const std::string& rack = "");
  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override;
  void poll_loop();

  MixerCluster& cluster;
  simulator::Node node;
  /// Runs the mix loop, with the clock of `node`. See MixerCluster::separates_mix_threads.
  simulator::Process& mix_process;
  simulator::Socket socket;
  cluster::NodeDirectory directory;
  uint64_t tunnel_datagram_count = 0;
  uint64_t browser_datagram_count = 0;
  Duration control_cpu_time{};
  std::unique_ptr<mixer::Mixer> mixer;
  bool is_mix_thread_hung = false;
  bool reaches_stores = true;
};

/// Calls the room's primary as a coordinator would.
class DirectControlChannel final : public session::ControlChannel {
 public:
  DirectControlChannel(MixerCluster& cluster, simulator::Node& node, pb::TicketClaims claims)
      : cluster_(cluster), node_(node), claims_(std::move(claims)) {}

  Future<Result<pb::JoinGrant>> join_room(pb::JoinRequest join) override;
  Future<Result<pb::RoomEvent>> send_command(pb::Command command) override;
  /// Refuses a replaced or removed run. Stores nothing, so that it hides no frame that a mixer
  /// lost.
  Future<Result<pb::UploadResponse>> send_upload(std::string upload_token,
                                                 pb::UploadRequest request) override;

  std::set<Stamp> uploaded_stamps;

 private:
  MixerCluster& cluster_;
  simulator::Node& node_;
  const pb::TicketClaims claims_;
  MemberId member_id_ = 0;
  uint64_t instance_id_ = 0;
};

/// A singer who submits one frame per tick.
class TestSinger final : public session::SessionObserver, private PathSender {
 public:
  TestSinger(MixerCluster& cluster, pb::TicketClaims claims, std::string host);

  /// Those of `saved_stamps` that a mixer has acknowledged.
  [[nodiscard]] std::set<Stamp> list_acknowledged_stamps() const;

  simulator::Node node;
  std::shared_ptr<session::Session> session;
  /// Each event with the time from its arrival to the start of its segment.
  std::vector<std::pair<pb::RoomEvent, Duration>> events;
  /// By sequence.
  std::map<uint32_t, Duration> reported_lateness;
  /// The mixes that held another singer's real frame.
  std::map<Tick, Stamp> heard_stamps;
  std::set<Stamp> recorded_stamps;
  std::set<Stamp> saved_stamps;
  /// By the protocol::hash_frame() of each recorded frame.
  std::map<uint64_t, Stamp> recorded_hashes;
  std::optional<Status> end_status;
  size_t sent_datagram_count = 0;
  size_t received_mix_count = 0;
  /// Every sent datagram with a multiple of this number is lost. 0: none.
  size_t loss_period = 0;
  /// Added to each datagram, in both directions.
  Duration link_delay{};
  /// The downlink loses everything but the answers to handshakes.
  bool loses_media_downlink = false;

 private:
  void on_room_event(const pb::RoomEvent& event, const pb::RoomState& state) override;
  void on_late_event(const pb::RoomEvent& event, Duration lateness) override {
    reported_lateness[event.sequence()] = lateness;
  }
  void on_clock_sample(const session::ClockSample& sample) override;
  void on_mix_frame(const session::MixFrame& frame) override;
  void on_frame_saved(Stamp stamp) override { saved_stamps.insert(stamp); }
  void on_ended(const Status& status) override { end_status = status; }
  void send_on_path(const Path& path, ByteSpan datagram) override;
  void delay_datagram(ByteSpan datagram, const std::function<void(ByteSpan)>& deliver);
  Detached capture_frames();

  DirectControlChannel control_channel_;
  std::shared_ptr<spool::Spool> spool_ =
      spool::create_spool(node.process, node.random, control_channel_);
  simulator::Socket socket_;
  std::optional<Time> clock_origin_;
};

class MixerCluster {
  /// Outlives all other members.
  std::unique_ptr<simulator::Simulation> own_simulation_;

 public:
  static constexpr uint32_t kThreadSeatLimit = 36;

  /// With `store_simulation`, the mixers run in it and write to its stores.
  explicit MixerCluster(size_t mixer_count = 4, simulator::Simulation* store_simulation = nullptr);
  ~MixerCluster() { simulation.world.kill_all(); }

  /// For the mixers that start from now on.
  pb::MixerLoss failover_reserve = pb::MIXER_LOSS_RACK;
  /// The mix loop gets a process of its own, so that pausing `node` stalls only the control thread.
  bool separates_mix_threads = false;
  std::function<void(MixerHost&, mixer::MixerOptions&)> edit_options;

  [[nodiscard]] bool has_stores() const { return own_simulation_ == nullptr; }
  simulator::Node& get_backend() { return backend_; }
  void run_for(Duration duration) { simulation.world.run_for(duration); }
  Future<Result<pb::RoomState>> offer_room(RoomId room_id, uint32_t seat_count, size_t mixer_index);
  Result<pb::RoomState> create_room(RoomId room_id, uint32_t seat_count, size_t mixer_index = 0);
  /// Starts a singer and lets it join. Its host is named like the user, unless `host` is given.
  TestSinger& add_singer(RoomId room_id, const std::string& user_id, const std::string& host = "",
                         pb::Role role = pb::ROLE_SINGER);
  /// Sends the command as the app's backend, retrying until it is applied or rejected.
  Future<Result<pb::RoomEvent>> send_command(RoomId room_id, pb::Command command);
  Result<pb::RoomEvent> apply_command(RoomId room_id, const pb::Command& command);
  /// Empty if the room does not exist.
  pb::RoomRecord read_record(RoomId room_id);
  /// As for a member's rejoin. The backend's wall clock stands in for that member's estimate.
  pb::RecoverRoomRequest make_recovery_request(RoomId room_id);
  /// Rank 0 is the primary.
  MixerHost& get_placed_mixer(RoomId room_id, int rank);

  /// Offers `request` to each mixer that the backend reaches, until one answers as the primary.
  template <typename Response, typename Request>
  Future<Result<Response>> call_primary(simulator::Node& caller, Request request) {
    for (size_t index = 0;; index = (index + 1) % mixers.size()) {
      if (!simulation.network.can_reach(backend_.process, mixers[index].node.process)) continue;
      auto response = co_await caller.transport.call<Response>(
          mixers[index].node.process.get_host(), request, 300ms);
      if (!response.has_error(ErrorCode::kUnavailable) &&
          !response.has_error(ErrorCode::kNotFound) &&
          !response.has_error(ErrorCode::kUnknownOutcome)) {
        co_return response;
      }
      co_await caller.process.sleep_for(5ms);
    }
  }

  simulator::Simulation& simulation;
  /// These two are filled only without stores.
  std::map<MemberId, std::set<Stamp>> saved_stamps;
  std::vector<pb::TakeDescription> sealed_takes;
  /// Applies only without stores.
  Duration seal_duration{};
  std::vector<RoomId> registered_room_ids;
  size_t mix_thread_allocation_count = 0;
  /// If set, joins are sent from this node instead of the singer's.
  simulator::Node* join_caller = nullptr;
  /// If set, every join fails with this code, and is counted.
  std::optional<ErrorCode> join_error_code;
  size_t failed_join_count = 0;
  std::deque<MixerHost> mixers;

 private:
  simulator::Node backend_{simulation, "backend"};
  /// The backend also relays calls between mixers, as a coordinator does.
  std::optional<cluster::NodeDirectory> backend_directory_;
  std::deque<TestSinger> singers_;
};

pb::Command make_command(pb::CommandKind kind, uint32_t frame_index = 0);

}  // namespace cuckoo::test
