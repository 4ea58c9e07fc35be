#pragma once

#include <functional>

#include "audio/song_clock/clock_estimator.h"
#include "audio/song_clock/delay_estimator.h"
#include "audio/song_clock/stall_allowance.h"
#include "client/client_observer.h"
#include "client/client_options.h"
#include "client/missed_frame_finder.h"
#include "client/timing.h"

namespace cuckoo::client {

/// All of these must outlive the client.
struct ClientEnvironment {
  Scheduler& scheduler;
  Random& random;
  PathSender& socket;
  session::ControlChannel& control_channel;
  spool::Spool& spool;
  ClientObserver& observer;
};

/// The network thread's half of a member: the session, and the estimates of the room clock and the
/// downlink. The other half is an AudioPath, or a load generator's stand-in for one.
class Client final : private session::SessionObserver {
 public:
  using MixFrameSink = std::function<void(const session::MixFrame&, Time received_at)>;

  /// Starts joining at once.
  Client(const ClientEnvironment& environment, const ClientOptions& options, MixFrameSink sink);

  session::Session& get_session() { return *session_; }
  [[nodiscard]] const Timing& get_timing() const { return timing_; }
  void submit_frame(const CaptureReport& frame);
  /// Declares and reports the frames of `ticks` that a take expects, now or after a late event.
  void record_capture_gap(TickRange ticks, const MissedFrameFinder::Cause& cause) {
    missed_frame_finder_.add_gap(ticks, cause);
  }
  [[nodiscard]] Time get_time() const { return scheduler_.now(); }
  /// Of Session::declare_unplayed_frame(), over all takes.
  [[nodiscard]] uint64_t get_unplayed_frame_count() const { return unplayed_frame_count_; }
  /// As SessionObserver::on_seat_levels(). nullopt if none has arrived in the last 300 ms.
  [[nodiscard]] std::optional<std::array<uint8_t, kMaxSeats>> get_seat_levels() const;
  /// Reports that the sound card runs at `rate_hz`, which steering cannot follow.
  void report_wrong_sample_rate(double rate_hz);
  /// Adds what sending and receiving the next frame will touch.
  void list_working_set(WorkingSet& working_set) const;

 private:
  void on_joined(const pb::RoomState& state, const pb::Member& self) override;
  void on_room_event(const pb::RoomEvent& event, const pb::RoomState& state) override;
  void on_capture_state(const pb::RoomEvent& event, const pb::RoomState& state,
                        bool may_capture) override {
    missed_frame_finder_.follow_event(event, state, may_capture);
  }
  void on_late_event(const pb::RoomEvent& event, Duration lateness) override {
    observer_.on_late_event(event, lateness);
  }
  void on_clock_sample(const session::ClockSample& sample) override;
  void on_mix_frame(const session::MixFrame& frame) override;
  void on_seat_levels(const std::array<uint8_t, kMaxSeats>& levels) override;
  void on_frame_sending(Tick tick, uint32_t mixer_id, bool is_alarmed) override {
    observer_.on_frame_sending(tick, mixer_id, is_alarmed);
  }
  void on_frame_saved(Stamp stamp) override { observer_.on_frame_saved(stamp); }
  void on_frame_abandoned(Stamp stamp) override { observer_.on_frame_abandoned(stamp); }
  void on_take_declared(uint32_t take_number) override { observer_.on_take_declared(take_number); }
  void on_spool_error(const Error& error) override { observer_.on_spool_error(error); }
  void on_ended(const Status& status) override;

  /// Returns false if a frame of `tick` has arrived before.
  bool mark_tick_received(Tick tick);
  /// Until the mixer has measured the uplink, it is assumed to be like the downlink.
  [[nodiscard]] Duration predict_lead(const session::MixFrame& frame) const;
  void update_timing(const session::MixFrame& frame);

  Scheduler& scheduler_;
  ClientObserver& observer_;
  ClientOptions options_;
  MixFrameSink sink_;
  Timing timing_;
  song_clock::ClockEstimator clock_;
  Tick newest_tick_ = 0;
  Tick backup_end_tick_ = 0;
  /// Of the current backup; without one, the newest.
  Duration longest_deadline_{};
  /// Bit i is newest_tick_ - i.
  uint64_t received_ticks_ = 0;
  song_clock::DelayPolicy policy_;
  song_clock::StallAllowance stall_allowance_;
  song_clock::DelayEstimator downlink_;
  std::shared_ptr<session::Session> session_;
  Status device_status_;
  std::array<uint8_t, kMaxSeats> seat_levels_{};
  Time seat_levels_expiry_ = Time::min();
  uint64_t unplayed_frame_count_ = 0;
  MissedFrameFinder missed_frame_finder_{*session_, observer_};
  /// Follows the last tick that was declared as unverified.
  Tick unverified_end_tick_ = 0;
};

}  // namespace cuckoo::client
