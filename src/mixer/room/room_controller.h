#pragma once

#include "mixer/failover/isolation_fence.h"
#include "mixer/failover/placement_keeper.h"
#include "mixer/failover/standby_consent.h"
#include "mixer/room/command_handler.h"
#include "mixer/room/record_deleter.h"

namespace cuckoo::mixer {

/// One room on the control thread, as primary or standby. It owns the room's parts, and calls them
/// at each change of its record or epoch, and in each maintenance round.
class RoomController final : public HostedRoom {
 public:
  /// The room's seats must have been added to `thread`.
  RoomController(MixerContext& context, ThreadHandle& thread, ArenaRecord record,
                 RoomTime room_time)
      : HostedRoom(context, thread, std::move(record), room_time) {}

  void start_as_standby(const pb::SyncRoomRequest& request);
  /// Holds commands until the members have arrived, or have had to leave the room's former mixers.
  void await_member_leases() { timeout_proposer_.record_recovery(); }
  /// The recovered room's clock has skipped the rest of the song.
  void interrupt_song() { timeouts_.interrupt_take(get_state().take_number()); }
  /// Reserves no seats, and refuses joins, until the thread has seats for a member who joins.
  void defer_seats() { seats_.set_seats_deferred(true); }
  /// Starts with `epoch`, provided that the record's revision is still `revision` (0: absent).
  Future<Result<pb::RoomState>> start_as_primary(protocol::Epoch epoch, cluster::Revision revision,
                                                 cluster::Transaction attachment = {});

  CommandHandler& get_command_handler() { return command_handler_; }
  PrimaryMonitor& get_primary_monitor() { return primary_monitor_; }
  PlacementKeeper& get_placement_keeper() { return placement_keeper_; }
  IsolationFence& get_isolation_fence() { return isolation_fence_; }
  TakeLinks& get_take_links() { return take_links_; }
  FenceKeeper& get_fence_keeper() { return *fence_keeper_; }

 private:
  RoomLog::Standbys& get_standbys() override { return standby_consent_; }
  [[nodiscard]] bool is_settled() const override { return placement_keeper_.is_settled(); }
  pb::Placement plan_claim(const pb::RoomState& state) override {
    return placement_keeper_.plan_claim(state);
  }
  void on_record_changed(const pb::Placement& previous_placement) override;
  void on_record_deleted() override;
  void on_epoch_changed() override;
  void on_removed() override { seats_.release_reservation(); }
  Future<> refresh_snapshot() override;

  Detached run_maintenance();
  Future<QuietRooms::Round> wait_for_round(Time due_time);
  /// True if the room is closed or has a stopped take, so that a failed write may need a retry.
  [[nodiscard]] bool has_background_work() const;
  /// True if rounds would only advance `timeouts_`, unless QuietRooms detects a change.
  [[nodiscard]] bool may_skip_rounds() const;
  void maintain_as_primary();

  const std::shared_ptr<FenceKeeper> fence_keeper_ =
      std::make_shared<FenceKeeper>(get_context(), get_log());
  const std::shared_ptr<StandbySync> standby_sync_ =
      std::make_shared<StandbySync>(get_context(), get_own_id());
  const std::shared_ptr<WindowSaver> window_saver_ = std::make_shared<WindowSaver>(get_context());
  RoomTimeouts timeouts_{get_context().options.silence_timeouts};
  TakeLinks take_links_{get_context().environment.random()};
  TakeSealer sealer_{*this, timeouts_, take_links_};
  TimeoutProposer timeout_proposer_{*this, timeouts_, *fence_keeper_, sealer_};
  RecordReplicator replicator_{*this, *standby_sync_, timeout_proposer_};
  RecordDeleter deleter_{*this, replicator_};
  StandbyConsent standby_consent_{*this, *standby_sync_};
  RoomHandover handover_{*this};
  SeatReservation seats_{*this, handover_};
  PrimaryMonitor primary_monitor_{*this};
  HealthReporter health_reporter_{*this, handover_, primary_monitor_};
  IsolationFence isolation_fence_{*this};
  PlacementKeeper placement_keeper_{*this, *standby_sync_, handover_, seats_, health_reporter_};
  CommandHandler command_handler_{
      *this, *fence_keeper_, *window_saver_, timeouts_, timeout_proposer_, replicator_, seats_};
};

}  // namespace cuckoo::mixer
