#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/frame.h"
#include "base/ids.h"
#include "base/metrics.h"
#include "base/receipt_range.h"
#include "cluster/environment.h"
#include "protocol/capture_permit.h"
#include "protocol/records.pb.h"
#include "store/client/placement_map.h"

namespace cuckoo::store {

/// What a TakeWriter asks its mixer about frames whose claim is below a capture fence. No method
/// may call the writer.
class CaptureAuthority {
 public:
  virtual ~CaptureAuthority() = default;

  /// True if the room's record has the member's fence `number`, or the take admits no more frames.
  /// Otherwise a primary starts to lift the fence.
  virtual bool resolve_fence(TakeId take_id, MemberId member_id, uint32_t number) = 0;
  /// Returns nothing if the take admits no more frames.
  [[nodiscard]] virtual std::optional<protocol::CapturePermit> find_permit(
      TakeId take_id, MemberId member_id, uint64_t instance_id) const = 0;
  /// Frames that their permit does not allow will never be acknowledged.
  virtual void report_dropped_frames(RoomId room_id) = 0;
};

/// The mixer's side of the take store: packs frames into chunks, replicates them and seals takes.
class TakeWriter {
 public:
  /// Receives the receipts of frames that are now synced on two replicas.
  using SavedHandler = std::function<void(std::span<const ReceiptRange> receipts)>;
  /// Returns the user id of a room's member, or an empty string if it is unknown.
  using UserIdResolver = std::function<std::string(RoomId, MemberId)>;

  virtual ~TakeWriter() = default;

  /// Chunks carry a hash of each member's user id, so that erasure by user does not depend on etcd.
  void set_user_id_resolver(UserIdResolver resolver) { user_id_resolver_ = std::move(resolver); }

  /// Without one, fenced frames are held until their room is released.
  virtual void set_capture_authority(CaptureAuthority& authority) = 0;

  /// Retries until the frame is saved, its take is deleted or its room is released. The caller
  /// bounds memory: it has at most 60 s of frames unsaved per singer. A frame can be appended any
  /// number of times, here and on other mixers, in any order, and after the take's seal. Frames and
  /// declarations that would add more than kMaxBlobsPerMember blobs are dropped, and never
  /// acknowledged. If the stores have a capture fence above `claim`, the CaptureAuthority decides.
  virtual void append_frame(RoomId room_id, MemberId member_id, Stamp stamp, ByteSpan payload,
                            uint64_t receipt, protocol::CaptureClaim claim) = 0;

  /// Saves the declaration like a frame. It ends a singer's part of the take, so the room's frames
  /// are sent without the usual delay.
  virtual void append_declaration(TakeId take_id, MemberId member_id,
                                  const pb::CaptureDeclaration& declaration, uint64_t receipt) = 0;

  /// Saves what has changed since the last call for this take, so that the stores can describe it
  /// if no mixer seals it. Does nothing once the take is sealing.
  virtual void save_description(const pb::TakeDescription& description) = 0;

  /// True while a change from save_description() is not synced on two replicas.
  [[nodiscard]] virtual bool has_unsaved_description(RoomId room_id) const = 0;

  /// Succeeds once two of the take's replicas have synced `fence`. From then on, no writer saves a
  /// newly appended frame of that member with a lower claim, unless its CaptureAuthority allows it.
  /// After a failure, the fence may take effect or not.
  virtual Future<Status> write_fence(TakeId take_id, pb::CaptureFence fence) = 0;

  /// Succeeds if etcd has all that two of the room's replicas have seen of it, and so is no backup.
  virtual Future<Status> confirm_etcd(RoomId room_id) = 0;

  /// Drops the room's unsaved frames, which its clients resend to the new primary.
  virtual void release_room(RoomId room_id) = 0;

  /// Makes one attempt, of bounded duration, to finish the take. Idempotent, and safe when several
  /// mixers call it at once with different descriptions: one timeline wins, and the participants
  /// are merged. Declares the chunks that this writer has reported as saved.
  virtual Future<Status> seal_take(pb::TakeDescription description) = 0;

  /// True if two of the room's replicas accept writes from this node, whether or not it is
  /// writing to them. Turns false within about a second of losing them, provided that it is called
  /// every few seconds.
  [[nodiscard]] virtual bool is_writable(RoomId room_id) const = 0;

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
