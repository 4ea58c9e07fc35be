#pragma once

#include "harness/history/recorder.h"
#include "harness/load/app_scheduler.h"
#include "harness/load/app_spool.h"
#include "harness/load/batching_host.h"
#include "harness/load/client_network.h"
#include "harness/load/marked_performer.h"
#include "harness/load/run_context.h"

namespace cuckoo::load {

/// What a room's driver shares with its clients.
struct RoomContext {
  RunContext& run;
  ClientHost& host;
  const workload::RoomGroup& group;
  history::RoomHistory& history;
  history::ScheduleAccuracy schedule_accuracy;
  /// Called with every state of the room that a member learns.
  std::function<void(const pb::RoomState&)> state_handler;
  std::optional<Duration> last_upload_time;
  /// By the link that the members were given.
  std::map<const emulation::LinkProfile*, emulation::BottleneckPair> shared_bottlenecks;

  /// Passes `command`, whose id is set, to `send`, and records it and its outcome.
  Future<Result<pb::RoomEvent>> send_recorded_command(
      pb::Command command, std::function<Future<Result<pb::RoomEvent>>(const pb::Command&)> send);
};

/// A member's properties, which outlive a run of their app.
struct MemberProfile {
  history::ClientDescription description;
  const emulation::LinkProfile* link = nullptr;
  VoiceLibrary::Track track;  ///< Unless description.has_audio_path.
  std::string ticket;
  /// Null unless the workload relaunches apps.
  std::shared_ptr<DeviceStorage> storage;
};

/// One run of one member's app: the production client, and the recording of all that it sends,
/// receives and plays. It must live for as long as its host runs.
class LoadClient final : private client::ClientObserver, private ClientNetwork::Observer {
 public:
  LoadClient(RoomContext& room, MemberProfile profile, uint64_t seed);

  [[nodiscard]] const MemberProfile& get_profile() const { return profile_; }
  [[nodiscard]] bool is_running() const { return member_ != nullptr; }
  [[nodiscard]] bool is_suspended() const { return app_scheduler_.is_suspended(); }
  [[nodiscard]] bool is_joining() const { return !has_joined_ && !is_ending_; }
  [[nodiscard]] bool is_seated() const { return has_joined_ && !is_ending_; }
  [[nodiscard]] bool is_online() const { return is_seated() && network_.is_online(); }
  /// False for a client that is killed, or offline for good.
  [[nodiscard]] bool is_saving() const {
    return spool_ && !is_offline_for_good_ && spool_->get_status().pending_take_count > 0;
  }

  /// Requires is_running().
  Future<Result<pb::RoomEvent>> send_command(const pb::Command& command);
  /// Requires is_seated(). Undoes the event after its duration, except for a crash.
  void apply_event(const workload::ClientEvent& event);
  void leave_room();
  /// Call on a killed run just before the next run opens its spool.
  void record_relaunch() { save_recorder_.record_relaunch(); }
  /// Stands for a next run that only uploads, because the room has closed.
  void relaunch_for_upload();
  /// From now on the client is not expected to sing or to hear.
  void record_end(history::EndReason reason, std::string error_message = {});

 private:
  /// A frame in a datagram that is on its way through the uplink.
  struct PendingUplink {
    history::UplinkRecord record;
    uint64_t serial = 0;  ///< 0 until the datagram enters the link.
    Duration link_delay{};
    /// When it should leave the link. Set for the first transmission of a frame.
    std::optional<Time> planned_time;
  };

  void on_joined(const pb::RoomState& state, const pb::Member& self) override;
  void on_room_event(const pb::RoomEvent& event, const pb::RoomState& state) override;
  void on_clock_sample(const session::ClockSample& sample) override;
  void on_mix_frame(const session::MixFrame& frame) override;
  void on_frame_sending(Tick tick, uint32_t mixer_id, bool is_alarmed) override;
  void on_frame_saved(Stamp stamp) override { save_recorder_.on_frame_saved(stamp); }
  void on_frame_abandoned(Stamp stamp) override { save_recorder_.on_frame_abandoned(stamp); }
  void on_take_declared(uint32_t number) override { save_recorder_.on_take_declared(number); }
  void on_ended(const Status& status) override;
  void on_frame_captured(const client::CaptureReport& report) override;
  void on_frame_played(const client::PlayoutReport& report) override;

  void on_datagram_entered(const emulation::Transit& transit, ByteSpan datagram) override;
  void on_datagram_sent(const emulation::Transit& transit) override;
  void on_datagram_received(const SocketAddress& source, ByteSpan datagram) override;
  void on_join_requested(const pb::JoinRequest& request) override;
  void on_upload_ended() override { room_.last_upload_time = get_run_time(); }

  [[nodiscard]] Duration get_run_time() const { return room_.run.to_run_time(scheduler_.now()); }
  [[nodiscard]] Duration to_run_time(Time app_time) const {
    return room_.run.to_run_time(app_scheduler_.to_true_time(app_time));
  }
  [[nodiscard]] history::PacketId get_packet_id(ByteSpan datagram) const {
    return room_.run.records_packet_ids ? history::read_packet_id(datagram) : 0;
  }
  void record_dropped_mix(Time departure_time, ByteSpan datagram);
  /// Returns how to undo `event`.
  std::function<void()> begin_event(const workload::ClientEvent& event);
  void record_bottlenecks(const emulation::LinkProfile& link, Duration end_time);
  void change_output_latency(Duration extra_latency);
  Detached send_flood(const workload::ClientEvent& event);
  void stop_app();
  /// Lists what the timers will touch until the frame after `frame_index` is captured.
  void update_working_sets(uint32_t frame_index);

  RoomContext& room_;
  /// Has the true clock.
  Scheduler& host_scheduler_;
  BatchingHost host_;
  ClientScheduler scheduler_{host_, ClientHost::TimerKind::kInternal, internal_set_};
  MemberProfile profile_;
  SeededRandom random_;
  AppScheduler app_scheduler_;
  history::ClientRecorder recorder_;
  SaveRecorder save_recorder_{room_.run, scheduler_, recorder_, profile_.storage != nullptr};
  ClientNetwork network_;
  /// Outlives the session, but not a kill.
  std::shared_ptr<spool::Spool> spool_ =
      create_app_spool(app_scheduler_, random_, network_, profile_.storage.get());
  std::unique_ptr<MarkedPerformer> performer_;
  std::vector<PendingUplink> pending_uplinks_;
  /// From the datagram being received.
  std::optional<session::ClockSample> clock_sample_;
  /// The mix frame of a held datagram, until the session has passed it on.
  std::optional<session::MixFrame> unrecorded_mix_;
  /// From the end of a suspension until the app has handed over its overdue frames.
  bool is_catching_up_ = false;
  bool has_joined_ = false;
  bool is_ending_ = false;
  bool is_offline_for_good_ = false;
  std::shared_ptr<emulation::VirtualMember> member_;
  WorkingSet internal_set_;
  WorkingSet socket_set_;
};

}  // namespace cuckoo::load
