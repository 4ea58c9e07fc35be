#pragma once

#include <set>

#include "client/api_client/api_client.h"
#include "harness/load/load_client.h"
#include "harness/load/revision_watcher.h"
#include "harness/load/room_plan.h"

namespace cuckoo::load {

/// Asks for the room at its planned time and records the outcome. Returns the node id of its
/// primary, or an empty string.
Future<std::string> create_planned_room(const RunContext& run, Scheduler& scheduler,
                                        api_client::ApiClient& api, const RoomPlan& plan,
                                        history::RoomHistory& history);

/// Plays the app's backend and the members of one room. After construction it is used only on
/// `host`, and must live for as long as that runs.
class RoomDriver {
 public:
  RoomDriver(RunContext& run, ClientHost& host, RoomPlan plan, history::RoomHistory& history);

  /// Resolves when the room is refused, or is closed with its takes finished and its members'
  /// uploads in them, or when the time allowed for that has passed. Creates the room, unless the
  /// history has its admission already.
  Future<> run_room();
  /// Closes the room and waits up to `timeout` for its takes, if any is unfinished. Resolves with
  /// true if one has finished meanwhile.
  Future<bool> await_late_takes(Duration timeout);
  /// Reads each take's revisions. Failures that may pass are retried until `retry_deadline`.
  Future<> read_takes(Time retry_deadline);

  [[nodiscard]] ClientHost& get_host() const { return room_.host; }
  [[nodiscard]] const history::ScheduleAccuracy& get_schedule_accuracy() const {
    return room_.schedule_accuracy;
  }

 private:
  api_client::ApiClient create_api_client();
  [[nodiscard]] Duration get_run_time() const { return room_.run.to_run_time(scheduler_.now()); }
  [[nodiscard]] Duration get_sealing_period() const {
    return from_seconds(room_.run.workload.sealing_period_s);
  }
  [[nodiscard]] Duration get_sealing_deadline() const {
    return std::max(plan_.stop_time, last_take_end_) + get_sealing_period();
  }
  Future<> sleep_until(Duration run_time) {
    return scheduler_.sleep_for(run_time - get_run_time());
  }
  Future<> wait_until(bool (RoomDriver::*condition)() const, Duration deadline);
  [[nodiscard]] bool have_members_joined() const;
  [[nodiscard]] bool have_members_ended() const;
  [[nodiscard]] bool have_members_saved() const;
  [[nodiscard]] bool has_free_seat() const;
  [[nodiscard]] bool is_take_finished(uint32_t take_number) const;
  [[nodiscard]] bool are_takes_finished() const;
  void observe_state(const pb::RoomState& state);

  MemberProfile draw_member(bool is_singer);
  Detached add_member(bool is_singer, bool waits_for_seat);
  /// Returns nullptr if no singer is online.
  LoadClient* choose_online_singer();
  void apply_client_event(const workload::ClientEvent& event);
  void relaunch_app(LoadClient& killed);

  /// Sends the command from `issuer`, or from the backend if that is null.
  Future<Result<pb::RoomEvent>> send_command(LoadClient* issuer, pb::CommandKind kind,
                                             uint32_t frame_index = 0);
  /// Repeats the command until it is applied, does not apply, or `deadline` has passed.
  Future<> retry_command(pb::CommandKind kind, Duration deadline);
  Detached run_step(StepKind kind, Duration song_time, Duration song_end);
  Future<> sing_song(const SongPlan& song);
  Detached request_playback(uint32_t take_number);
  Future<> close_room();
  /// Records the end of each take, until all are finished or `deadline` has passed.
  Future<> poll_takes(Duration deadline);
  Future<> wait_for_uploads();

  RoomPlan plan_;
  RoomContext room_;
  Scheduler& scheduler_;
  SeededRandom random_;
  api_client::ApiClient api_;
  RevisionWatcher revisions_;
  std::deque<LoadClient> clients_;
  size_t member_count_ = 0;
  /// Members that have a seat set aside but no ticket yet.
  size_t pending_member_count_ = 0;
  /// From the newest state that any member has seen.
  uint32_t newest_sequence_ = 0;
  /// When the last stop was answered, which a slow etcd can delay past the plan.
  Duration last_take_end_{};
  /// When the last outage of a member ends, or the last killed app is relaunched.
  Duration last_return_time_{};
  size_t pending_relaunch_count_ = 0;
  size_t occupied_seat_count_ = 0;
  std::set<uint32_t> take_numbers_;
  bool is_closing_ = false;
};

}  // namespace cuckoo::load
