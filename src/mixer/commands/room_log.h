#pragma once

#include "cluster/shared_lease.h"
#include "mixer/commands/event_scheduler.h"
#include "mixer/commands/position_ledger.h"
#include "mixer/commands/proposal_queue.h"
#include "mixer/commands/room_record.h"
#include "mixer/commands/stored_record.h"
#include "mixer/commands/write_pacer.h"

namespace cuckoo::mixer {

inline Error make_not_primary_error() {
  return {ErrorCode::kUnavailable, "this mixer is not the room's primary"};
}

/// A mixer's copy of a room's record. On the primary it orders proposals through etcd: nothing is
/// announced before it has committed, and no announced position ever moves.
///
/// A primary announces a position only after each standby has consented to that write, or is named
/// in it as unasked. So a successor that was to be asked can determine which committed events were
/// never announced, and gives those a new position with the full notice period. So can any
/// successor to which the writer has resigned, or has reported that those positions have expired.
class RoomLog : public std::enable_shared_from_this<RoomLog> {
 public:
  /// The room's other mixers.
  class Standbys {
   public:
    virtual ~Standbys() = default;
    /// Resolves quickly, once is_unreachable() is up to date for the standbys of `state`.
    virtual Future<> probe_standbys(const pb::RoomState& state) = 0;
    [[nodiscard]] virtual bool is_unreachable(const pb::MixerEndpoint& endpoint) const = 0;
    /// True if a standby knows a newer primary, or this mixer seems cut off from the whole room.
    [[nodiscard]] virtual bool may_be_replaced() const = 0;
    /// As StandbySync::request_veto().
    virtual Future<bool> request_veto(const pb::RoomRecord& record, cluster::Revision revision) = 0;
    /// As StandbySync::request_consent().
    virtual Future<bool> request_consent(const pb::RoomRecord& record,
                                         cluster::Revision revision) = 0;
    /// As StandbySync::withdraw_consent().
    virtual void withdraw_consent(const pb::RoomRecord& record, cluster::Revision revision) = 0;
    /// As StandbySync::send_resignation().
    virtual void send_resignation(protocol::Epoch epoch) = 0;
    /// As StandbySync::send_position_expiry().
    virtual void send_position_expiry(protocol::Epoch epoch, Tick tick) = 0;
  };

  /// Not called after close().
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual Standbys& get_standbys() = 0;
    /// The media epoch, if this mixer is the primary.
    [[nodiscard]] virtual std::optional<protocol::Epoch> get_primary_epoch() const = 0;
    [[nodiscard]] virtual RoomTime get_room_time() const = 0;
    /// True if a member has sent a packet within the last few ticks.
    [[nodiscard]] virtual bool has_recent_member_packet() const = 0;
    /// True if, since this mixer took over, members have had time to hear of any other placement.
    [[nodiscard]] virtual bool is_settled() const = 0;
    /// Returns the placement with which this mixer claims a record in `state`.
    virtual pb::Placement plan_claim(const pb::RoomState& state) = 0;
    [[nodiscard]] virtual bool is_listed(const pb::Placement& placement) const = 0;
    /// True if another mixer has taken over, and `placement` leaves it out.
    [[nodiscard]] virtual bool drops_successor(const pb::Placement& placement) const = 0;
    virtual void on_record_changed(const pb::Placement& previous_placement) = 0;
    /// No mix from `tick` on may be sent until an event after `sequence` is announced, or until the
    /// next call. UINT32_MAX: no position is pending.
    virtual void on_pending_position_changed(uint32_t sequence, Tick tick) = 0;
    /// Returns false if the mix thread has told standbys that `tick` has expired. Otherwise it will
    /// not, and the events up to `sequence`, whose first position that is, must be announced.
    virtual bool try_begin_announcement(uint32_t sequence, Tick tick) = 0;
    /// Another mixer has claimed the record with a higher epoch.
    virtual void on_replaced(const pb::Placement& placement) = 0;
    /// The record was never written, or this mixer has no part in the room.
    virtual void on_record_lost() = 0;
    /// The record existed and is gone: the room has closed, or etcd has lost its data.
    virtual void on_record_deleted() = 0;
  };

  RoomLog(Environment environment, Owner& owner, ArenaRecord record,
          CommitEstimate& commit_estimate, WritePacer& write_pacer);

  /// Writes the record, and claims it, if its revision in etcd is still `revision` (0: absent).
  /// `attachment` is part of that commit.
  Future<Status> establish_record(cluster::Revision revision, cluster::Transaction attachment);
  /// A rejection is recorded under `command_id`, unless that is 0, and with `cancels_join` for
  /// good.
  Future<Result<pb::RoomEvent>> propose_event(Proposal proposal, uint64_t command_id = 0,
                                              bool is_from_member = false,
                                              bool cancels_join = false);
  /// On the primary: reads the record again and claims it, after any write in progress.
  void reclaim_record();
  /// The record's commands remain under a lease of `shared_lease`, for their retries.
  Future<Status> delete_record(cluster::SharedLease& shared_lease);
  /// Takes over a record that has been announced elsewhere, if it is newer.
  void adopt_record(ArenaRecord record);
  void close();
  PositionLedger& get_ledger() { return ledger_; }

  /// The reference is valid until the record changes.
  [[nodiscard]] const pb::RoomRecord& get_record() const { return *record_; }
  /// True if a placement of `record` that this mixer has not heard of leaves it out.
  [[nodiscard]] bool was_dropped(const pb::RoomRecord& record) const;
  [[nodiscard]] bool is_primary() const { return owner_ != nullptr && owner_->get_primary_epoch(); }
  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] bool is_idle() const { return !is_writing_; }
  /// When the log was last idle.
  [[nodiscard]] Time get_write_start_time() const { return write_start_time_; }

 private:
  [[nodiscard]] bool is_claimed() const {
    return record_->state().placement().epoch() == owner_->get_primary_epoch();
  }
  /// Resolves with true if nobody can have heard of the events that the write of `stored` added.
  Future<bool> check_unannounced(const pb::RoomRecord& stored, cluster::Revision revision);
  void append_claim(pb::RoomRecord& draft);
  Detached run_writer();
  Future<Result<ArenaRecord>> load_draft();
  void fill_batch(pb::RoomRecord& draft);
  Future<> write_batch(ArenaRecord draft, bool must_write);
  Future<bool> prepare_announcement(const pb::RoomRecord& draft, Duration notice_period);
  /// For both, `draft` must outlive the call.
  Future<> choose_unasked_standbys(ArenaRecord& draft, bool is_rewrite);
  Future<Result<cluster::Revision>> commit_draft(ArenaRecord& draft, bool is_rewrite);
  /// Tells the standbys if `events` are still unannounced when it is too late to announce them.
  /// Their position is pending from now until then, or until this thread runs on time again.
  Detached report_position_expiry(WrittenEvents events);
  void publish_pending_position();
  /// Returns true if that has freed positions of `draft` to move.
  bool apply_late_resignation(pb::RoomRecord& draft);
  Future<Status> commit_and_announce(ArenaRecord draft);

  Environment environment_;
  Owner* owner_;
  WritePacer& write_pacer_;
  /// Holds only announced events.
  ArenaRecord record_;
  /// Has no revision if etcd may hold something other than `record_`.
  StoredRecord stored_record_;
  EventScheduler event_scheduler_;
  ProposalQueue queue_;
  PositionLedger ledger_;
  /// False from establish_record() until a write is known to have committed.
  bool is_established_ = true;
  bool is_writing_ = false;
  /// A write in progress can have committed before the change that reclaim_record() is to find.
  bool is_reload_due_ = false;
  Time write_start_time_ = environment_.scheduler.now();
  bool is_deleting_ = false;
  /// What the current claim has fixed because its writer may have announced it.
  std::optional<WrittenEvents> inherited_events_;
  /// The epoch of this mixer's last write, until that is announced.
  std::optional<protocol::Epoch> unannounced_epoch_;
  std::vector<WrittenEvents> pending_positions_;
};

}  // namespace cuckoo::mixer
