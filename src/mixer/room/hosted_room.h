#pragma once

#include "mixer/commands/room_log.h"
#include "mixer/room_handle.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::mixer {

/// The seats that a room takes in its thread's tables. Nobody joins a closed room.
uint32_t count_table_seats(const pb::RoomState& state);

/// What this mixer knows of one room: its record, its epoch, and the last snapshot of its mix
/// thread. The parts of a RoomController read it, and their coroutines keep it, and thereby
/// themselves, alive.
class HostedRoom : public RoomLog::Owner, public std::enable_shared_from_this<HostedRoom> {
 public:
  /// Does nothing unless `epoch` is higher than the room's.
  void set_epoch(protocol::Epoch epoch);
  void take_over() { set_epoch(protocol::make_next_epoch(epoch_, get_own_id())); }
  void on_replaced(const pb::Placement& placement) final;
  void remove_room();
  /// Reports the room's health to the mix thread, and reads the room's state there.
  virtual Future<> refresh_snapshot() = 0;
  void record_snapshot(const RoomSnapshot& snapshot);
  /// Appends an event that another mixer has announced.
  void adopt_event(const pb::RoomEvent& event);
  /// `record` is the one in `request`.
  void receive_sync(const pb::SyncRoomRequest& request, ArenaRecord record);
  void receive_notice(const Notice& notice);

  [[nodiscard]] MixerContext& get_context() const { return context_; }
  [[nodiscard]] RoomLog& get_log() const { return *log_; }
  RoomHandle& get_handle() { return handle_; }
  [[nodiscard]] ThreadHandle& get_thread() const { return handle_.get_thread(); }
  [[nodiscard]] uint32_t get_own_id() const { return get_thread().get_endpoint().id(); }
  [[nodiscard]] protocol::Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] bool is_primary() const { return protocol::get_primary_id(epoch_) == get_own_id(); }
  [[nodiscard]] bool is_established() const { return log_->is_established(); }
  [[nodiscard]] bool is_removed() const { return is_removed_; }
  [[nodiscard]] const pb::RoomRecord& get_record() const { return log_->get_record(); }
  [[nodiscard]] const pb::RoomState& get_state() const { return get_record().state(); }
  [[nodiscard]] const RoomSnapshot& get_snapshot() const { return snapshot_; }
  [[nodiscard]] RoomTime get_snapshot_time() const { return snapshot_time_; }
  [[nodiscard]] RoomTime get_room_time() const final;
  [[nodiscard]] bool has_recent_member_packet() const final;
  [[nodiscard]] bool has_connected_member() const;
  [[nodiscard]] bool has_member_in_outage() const;
  [[nodiscard]] pb::ConnectedMembers list_connected_members() const;
  [[nodiscard]] bool is_lost(const pb::MixerEndpoint& endpoint) const;
  [[nodiscard]] Result<pb::RoomStatus> get_status() const;
  /// Time since the oldest stopped, unfinished take ended; 0 if there is none.
  [[nodiscard]] Duration get_unfinished_take_age() const;

 protected:
  /// The room's seats must have been added to `thread`.
  HostedRoom(MixerContext& context, ThreadHandle& thread, ArenaRecord record, RoomTime room_time);

  /// Tells neither the mix thread nor on_epoch_changed().
  void set_initial_epoch(protocol::Epoch epoch) { epoch_ = epoch; }
  /// Frees the table seats that the record no longer needs.
  void shrink_table_seats();
  virtual void on_epoch_changed() = 0;
  /// Called last before the room leaves the mixer's table.
  virtual void on_removed() = 0;

 private:
  [[nodiscard]] std::optional<protocol::Epoch> get_primary_epoch() const final;
  [[nodiscard]] bool is_listed(const pb::Placement& placement) const final;
  [[nodiscard]] bool drops_successor(const pb::Placement& placement) const final;
  void on_record_lost() final { remove_room(); }
  void on_pending_position_changed(uint32_t sequence, Tick tick) final {
    handle_.set_pending_position({sequence, tick});
  }
  bool try_begin_announcement(uint32_t sequence, Tick tick) final {
    return handle_.get_announcement_gate().try_announce(sequence, tick);
  }
  void adopt_announcements(ByteSpan bytes);

  MixerContext& context_;
  RoomSnapshot snapshot_;
  RoomTime snapshot_time_;
  RoomHandle handle_;
  const std::shared_ptr<RoomLog> log_;
  protocol::Epoch epoch_ = 0;
  uint32_t table_seat_count_ = count_table_seats(get_state());
  bool is_removed_ = false;
};

}  // namespace cuckoo::mixer
