#pragma once

#include "base/metrics.h"
#include "store/client/frame_writer.h"

namespace cuckoo::store {

/// FrameWriters on other threads. Each function is that of the writer which has the room, or of
/// all.
class FrameWriterSet {
 public:
  virtual ~FrameWriterSet() = default;

  virtual void set_map(const MapPointer& map) = 0;
  virtual void release_room(RoomId room_id) = 0;
  virtual Future<BlobKeys> list_saved_chunks(TakeId take_id) = 0;
  virtual void forget_take(TakeId take_id) = 0;
  [[nodiscard]] virtual WriterStatus get_status() const = 0;
  [[nodiscard]] virtual bool is_room_blocked(RoomId room_id) const = 0;
  /// As in FrameWriter, for any of the writers.
  [[nodiscard]] virtual GroupSet get_blocked_groups() const = 0;
};

/// The mixer's side of the take store: describes, fences and seals takes, and tracks the stores'
/// health. It can save frames too, but has no CaptureAuthority: a mixer gives those to other
/// writers.
class TakeWriter : public FrameSink {
 public:
  /// As in WriterCallbacks.
  void set_user_id_resolver(UserIdResolver resolver) { user_id_resolver_ = std::move(resolver); }

  /// From now on, `writers` get the placement map and released rooms, and count in seals, refusals
  /// and metrics.
  virtual void set_other_writers(FrameWriterSet& /*writers*/) {}
  /// Adopts the placement map of the store at `address` if it is newer.
  virtual void fetch_map(const std::string& /*address*/) {}

  /// Call it before the room exists, and the result once this node's write has created it. The
  /// room's takes can then be read while the archive is unavailable.
  virtual std::function<void()> prepare_room_registration(RoomId /*room_id*/) {
    return [] {};
  }

  /// Saves what has changed since the last call for this take, so that the stores can describe it
  /// if no mixer seals it. Does nothing once the take is sealing.
  virtual void save_description(const pb::TakeDescription& description) = 0;

  /// True while a change from save_description() is not synced on two replicas.
  [[nodiscard]] virtual bool has_unsaved_description(RoomId room_id) const = 0;

  /// Succeeds once two of the take's replicas have synced `fence`. From then on, no writer saves a
  /// newly appended frame of that member with a lower claim, unless its CaptureAuthority allows it.
  /// After a failure, the fence may take effect or not. Fails with kPermissionDenied if `fence`
  /// is not committed, and a replica has its number or a higher one as committed.
  virtual Future<Status> write_fence(TakeId take_id, pb::CaptureFence fence) = 0;

  /// Succeeds if etcd has all that two of the room's replicas have seen of it, and so is no backup.
  virtual Future<Status> confirm_etcd(RoomId room_id) = 0;

  /// Makes one attempt, of bounded duration, to finish the take. Idempotent, and safe when several
  /// mixers call it at once with different descriptions: one timeline wins, and the participants
  /// are merged. Declares the chunks that the writers have reported as saved.
  virtual Future<Status> seal_take(pb::TakeDescription description) = 0;

  /// True if two of the room's replicas accept writes from this node, whether or not it is
  /// writing to them. Turns false within about a second of losing them, provided that it is called
  /// every few seconds.
  [[nodiscard]] virtual bool is_writable(RoomId room_id) const = 0;

  /// Like is_writable(), but also requires that the room's frame writer runs, and that its own
  /// connections carry chunks in time. Slow disks do not count, because no mixer has faster ones.
  [[nodiscard]] virtual bool can_save_frames(RoomId room_id) const { return is_writable(room_id); }

  /// The placement groups that must get no new room, because they cannot save or seal takes.
  [[nodiscard]] virtual GroupSet get_unusable_groups() const { return {}; }

  /// Why new rooms must be refused (stores down, full, or behind), or empty if they need not be.
  [[nodiscard]] virtual std::string get_refusal_reason() const = 0;

  virtual void collect_metrics(Metrics& metrics) const = 0;

 protected:
  [[nodiscard]] std::string resolve_user_id(RoomId room_id, MemberId member_id) const {
    return user_id_resolver_ ? user_id_resolver_(room_id, member_id) : "";
  }

 private:
  UserIdResolver user_id_resolver_;
};

std::unique_ptr<TakeWriter> create_take_writer(Environment environment,
                                               TakeWriter::SavedHandler saved_handler);

}  // namespace cuckoo::store
