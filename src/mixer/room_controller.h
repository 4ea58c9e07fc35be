#pragma once

#include <set>

#include "mixer/commands/former_clock.h"
#include "mixer/commands/request_limits.h"
#include "mixer/commands/room_log.h"
#include "mixer/commands/room_timeouts.h"
#include "mixer/failover/fence_keeper.h"
#include "mixer/failover/room_health.h"
#include "mixer/failover/standby_sync.h"
#include "mixer/room_handle.h"
#include "mixer/take_links.h"
#include "mixer/window_saver.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::mixer {

/// One room on the control thread, as primary or standby. It connects the room's log to its mix
/// thread, and keeps the room's standbys chosen and up to date.
class RoomController final : public RoomLog::Owner,
                             public std::enable_shared_from_this<RoomController> {
 public:
  /// The room's seats must have been added to `thread`.
  RoomController(MixerContext& context, ThreadHandle& thread, ArenaRecord record,
                 RoomTime room_time);

  void start_as_standby(const pb::SyncRoomRequest& request);
  /// Holds commands until the members have arrived, or have had to leave the room's former mixers.
  void await_member_leases() {
    member_lease_end_ = get_room_time() + protocol::kMemberLeaseDuration;
    timeouts_.record_recovery(log_->get_record());
  }
  /// The recovered room's clock has skipped the rest of the song.
  void interrupt_song() { timeouts_.interrupt_take(get_state().take_number()); }
  /// Reserves no seats, and refuses joins, until the thread has seats for a member who joins.
  void defer_seats() { are_seats_deferred_ = true; }
  /// Starts with `epoch`, provided that the record's revision is still `revision` (0: absent).
  Future<Result<pb::RoomState>> start_as_primary(protocol::Epoch epoch, cluster::Revision revision,
                                                 cluster::Transaction attachment = {});

  Future<Result<pb::RoomEvent>> apply_command(pb::RoomCommandRequest request);
  Future<Result<pb::JoinGrant>> join_member(pb::RoomJoinRequest request);
  /// Resolves once this mixer is the primary, or with kUnavailable after `timeout`.
  Future<Result<pb::Empty>> await_takeover(Duration timeout);
  [[nodiscard]] Result<pb::RoomStatus> get_status() const;
  [[nodiscard]] const RoomSnapshot& get_snapshot() const { return snapshot_; }
  TakeLinks& get_take_links() { return take_links_; }
  FenceKeeper& get_fence_keeper() { return *fence_keeper_; }
  /// Makes the clients resend the frames that are not saved.
  void discard_unsaved_frames() { room_.discard_unsaved_frames(); }
  /// Time since the oldest stopped, unfinished take ended; 0 if there is none.
  [[nodiscard]] Duration get_unfinished_take_age() const;
  /// `record` is the one in `request`.
  void receive_sync(const pb::SyncRoomRequest& request, ArenaRecord record);
  Result<pb::Empty> handle_consent_request(const pb::ConsentRequest& request);
  void receive_resignation(const pb::ResignationRequest& request) {
    log_->record_resignation(request.epoch(), request.sequence());
  }
  void receive_position_expiry(const pb::PositionExpiryRequest& request) {
    log_->record_resignation(request.epoch(), request.sequence(), request.tick());
  }
  void receive_notice(const Notice& notice);
  /// Makes a primary read the record from etcd again.
  void reload_record() { log_->reclaim_record(); }
  /// Makes a primary give up the room if etcd names a later one. Fails if etcd does not answer.
  Future<Status> check_replacement();
  void remove_room();

  [[nodiscard]] bool is_primary() const { return protocol::get_primary_id(epoch_) == get_own_id(); }
  [[nodiscard]] bool is_established() const { return log_->is_established(); }
  [[nodiscard]] const pb::RoomState& get_state() const { return log_->get_record().state(); }
  [[nodiscard]] WriterThread& get_writer() const { return room_.get_thread().get_writer(); }
  [[nodiscard]] RoomTime get_room_time() const override;
  [[nodiscard]] bool has_connected_member() const;
  [[nodiscard]] pb::ConnectedMembers list_connected_members() const;

 private:
  [[nodiscard]] std::optional<protocol::Epoch> get_primary_epoch() const override;
  [[nodiscard]] bool has_recent_member_packet() const override;
  [[nodiscard]] bool is_settled() const override;
  pb::Placement plan_claim(const pb::RoomState& state) override;
  Future<> probe_standbys(const pb::RoomState& state) override;
  [[nodiscard]] bool is_unreachable(const pb::MixerEndpoint& endpoint) const override;
  [[nodiscard]] bool may_be_replaced() const override;
  Future<bool> request_veto(const pb::RoomRecord& record, cluster::Revision revision) override;
  Future<bool> request_consent(const pb::RoomRecord& record, cluster::Revision revision) override;
  void withdraw_consent(const pb::RoomRecord& record, cluster::Revision revision) override {
    standby_sync_->withdraw_consent(record, revision);
  }
  void send_resignation(protocol::Epoch epoch) override;
  void send_position_expiry(protocol::Epoch epoch, Tick tick) override {
    standby_sync_->send_position_expiry(get_state(), epoch, tick);
  }
  [[nodiscard]] bool is_listed(const pb::Placement& placement) const override;
  [[nodiscard]] bool drops_successor(const pb::Placement& placement) const override;
  void on_record_changed(const pb::Placement& previous_placement) override;
  void on_replaced(const pb::Placement& placement) override;
  void on_record_lost() override { remove_room(); }
  void on_record_deleted() override;
  /// Makes a primary give up the room if etcd has no record of it.
  Detached check_record_deletion();

  [[nodiscard]] uint32_t get_own_id() const { return room_.get_thread().get_endpoint().id(); }

  [[nodiscard]] bool has_lost_all_standbys() const;
  [[nodiscard]] bool is_lost(const pb::MixerEndpoint& endpoint) const;
  /// True while a room that has had no member is on this mixer alone, which may be cut off.
  [[nodiscard]] bool awaits_first_standby() const;
  /// True while a member may still be with the mixers from which the room was recovered.
  [[nodiscard]] bool awaits_members() const;
  Future<Result<pb::RoomEvent>> propose_command(const pb::RoomCommandRequest& request);
  /// Delays `outcome` until the stores have the capture windows too, unless they are down or slow.
  Future<Result<pb::RoomEvent>> await_saved_windows(Future<Result<pb::RoomEvent>> outcome);
  void set_epoch(protocol::Epoch epoch);
  void take_over();
  void update_reservation(const pb::Placement& placement);
  /// `first_standby_id` is 0 if there is none.
  void update_reservation(uint32_t first_standby_id);
  void update_counts();
  [[nodiscard]] int count_unreserved_seats() const;
  bool try_reserve_deferred_seats();
  void adopt_announcements(ByteSpan bytes);
  void adopt_event(const pb::RoomEvent& event);
  /// Sends the record to the standbys that lack it, and to those that only `previous_placement`
  /// has.
  void sync_standbys(const pb::Placement& previous_placement = {});
  [[nodiscard]] pb::SyncRoomRequest make_sync_request() const;

  // Periodic work, in room_maintenance.cpp.
  Detached run_maintenance();
  /// Does not wait for the next round if etcd counts as lost earlier, because a command is waiting.
  Detached report_etcd_loss();
  Future<QuietRooms::Round> wait_for_round(Time due_time);
  /// True if rounds would only advance `timeouts_`, unless QuietRooms detects a change.
  [[nodiscard]] bool may_skip_rounds() const;
  Future<> refresh_snapshot();
  [[nodiscard]] protocol::Health get_primary_health() const;
  [[nodiscard]] protocol::Health get_standby_health() const;
  [[nodiscard]] bool is_first_standby(const pb::Placement& placement) const;
  [[nodiscard]] bool has_reserve() const;
  [[nodiscard]] bool has_waiting_command() const;
  [[nodiscard]] bool is_primary_silent() const;
  /// True if a command waits for a lost primary, and every member of `state` is silent too.
  [[nodiscard]] bool is_takeover_urgent(const pb::RoomState& state) const;
  /// Keeps a mixer that may have been dropped unnoticed from serving a member who returns to it.
  void update_fence();
  void maintain_as_standby();
  void maintain_as_primary();
  [[nodiscard]] Duration get_move_delay() const;
  void start_move_if_overloaded();
  void advance_drain();
  Detached check_drain_target_sessions();
  [[nodiscard]] bool is_draining() const { return context_.is_draining || is_moving_; }
  [[nodiscard]] bool has_member_in_outage() const;
  [[nodiscard]] bool may_members_follow_lost_standby() const;
  [[nodiscard]] bool is_suspect(const pb::MixerEndpoint& standby) const;
  /// Returns nothing if the room keeps its placement.
  std::optional<pb::Placement> plan_placement();
  Detached update_placement();
  void propose_due_events();
  void propose_placement(const pb::RoomEvent& event);
  void start_seals();
  Detached seal_take(pb::TakeDescription take);
  Detached delete_room();
  /// Reads the room clock of a primary whose beacons do not arrive, through a coordinator.
  Detached refresh_clock();
  Detached check_silent_primary();
  /// Resolves with true if `primary` answers, directly or not, that a member is connected to it.
  Future<bool> check_primary_has_members(pb::MixerEndpoint primary);

  MixerContext& context_;
  RoomSnapshot snapshot_;
  RoomTime snapshot_time_;
  RoomHandle room_;
  const std::shared_ptr<RoomLog> log_;
  FormerClockGuard former_clock_guard_;
  const std::shared_ptr<FenceKeeper> fence_keeper_ = std::make_shared<FenceKeeper>(context_, *log_);
  const std::shared_ptr<StandbySync> standby_sync_;
  const std::shared_ptr<WindowSaver> window_saver_ = std::make_shared<WindowSaver>(context_);
  RoomTimeouts timeouts_{context_.options.silence_timeouts};
  TakeLinks take_links_{context_.environment.random()};

  protocol::Epoch epoch_ = 0;
  /// A successor may be moving the positions of this revision.
  cluster::Revision vetoed_revision_ = 0;
  RoomTime member_lease_end_;
  CapacityPlanner::Reservation reservation_;
  /// This room's part of MixerContext::room_counts.
  RoomCounts counts_;
  std::vector<Promise<Result<pb::Empty>>> takeover_waiters_;
  bool is_first_holder_ = false;
  bool are_seats_deferred_ = false;
  bool is_removed_ = false;
  bool is_probing_new_standbys_ = false;
  /// The room leaves a thread that is above its capacity, in the same way as in a drain.
  bool is_moving_ = false;

  RequestLimits limits_;

  /// Proposals of timers that the log has not answered yet.
  size_t pending_event_count_ = 0;
  bool is_placement_pending_ = false;
  std::set<uint32_t> sealing_take_numbers_;
  RoomHealth health_;
  /// To the mix thread, with the last request for a snapshot.
  bool has_reported_full_health_ = false;
  /// The standby chosen to take the room in a drain, and for how long it has been first in rank.
  uint32_t drain_target_id_ = 0;
  Duration drain_time_{};
  /// The drain added its target to the placement, so members must first open sessions with it.
  bool is_drain_target_new_ = false;
  /// The target last reported that a member of this mixer has not reached it.
  bool drain_target_lacks_session_ = false;
  Duration session_wait_time_{};
  /// Every peer is at its seat limit, so the room stays for now.
  bool lacks_drain_target_ = false;
  Duration closed_time_{};
  /// These are counted in maintenance rounds, so that this mixer's own pauses add nothing.
  Duration placement_age_{};
  Duration busy_log_time_{};
  Duration primary_silence_{};
  Duration healthier_time_{};
  Duration mixer_loss_time_{};
  Duration remaining_fence_time_{};
  Time next_primary_check_time_ = Time::min();
  Time next_clock_refresh_time_ = Time::min();
};

}  // namespace cuckoo::mixer
