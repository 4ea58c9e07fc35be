#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>

#include "base/bytes.h"
#include "base/frame.h"
#include "base/ids.h"
#include "base/receipt_range.h"
#include "cluster/environment.h"
#include "protocol/capture_permit.h"
#include "protocol/records.pb.h"
#include "store/client/blob_format.h"
#include "store/client/placement_map.h"

namespace cuckoo::store {

/// What a FrameWriter asks its mixer about frames whose claim is below a capture fence.
class CaptureAuthority {
 public:
  struct Query {
    TakeId take_id;
    MemberId member_id = 0;
    uint32_t fence_number = 0;
    std::set<uint64_t> instance_ids;
  };
  /// By instance id. Empty if the take admits no more frames.
  using Permits = std::map<uint64_t, protocol::CapturePermit>;

  virtual ~CaptureAuthority() = default;

  /// Resolves with nothing if the take admits frames and the room's record lacks the fence. A
  /// primary then starts to lift the fence.
  virtual Future<std::optional<Permits>> resolve_fence(Query query) = 0;
  /// Frames that their permit does not allow will never be acknowledged.
  virtual void report_dropped_frames(RoomId room_id) = 0;
};

/// Packs frames into chunks, and replicates them.
class FrameSink {
 public:
  /// Receives the receipts of frames that are now synced on two replicas.
  using SavedHandler = std::function<void(std::span<const ReceiptRange> receipts)>;
  /// Returns the user id of a room's member, or an empty string if it is unknown.
  using UserIdResolver = std::function<std::string(RoomId, MemberId)>;

  virtual ~FrameSink() = default;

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

  /// Drops the room's unsaved frames, which its clients resend to the new primary.
  virtual void release_room(RoomId room_id) = 0;
};

/// The part of an Environment that a thread other than the control thread can have.
struct WriterEnvironment {
  Scheduler& scheduler;
  Random& random;
  Transport& transport;
};

struct WriterCallbacks {
  FrameSink::SavedHandler handle_saved_frames;
  /// Chunks carry a hash of each member's user id, so that erasure by user does not depend on etcd.
  FrameSink::UserIdResolver resolve_user_id;
  /// The store at `address` has a newer placement map.
  std::function<void(std::string address)> fetch_map;
  /// Without one, fenced frames are held until their room is released.
  CaptureAuthority* capture_authority = nullptr;
};

struct WriterStatus {
  WriterStatus& operator+=(const WriterStatus& other) {
    saved_frame_count += other.saved_frame_count;
    failed_attempt_count += other.failed_attempt_count;
    unsaved_bytes += other.unsaved_bytes;
    is_behind |= other.is_behind;
    return *this;
  }

  uint64_t saved_frame_count = 0;
  uint64_t failed_attempt_count = 0;
  size_t unsaved_bytes = 0;
  /// A chunk has waited for seconds, although its replicas accept writes.
  bool is_behind = false;
};

/// A FrameSink that needs no etcd, so that each thread can have its own.
class FrameWriter : public FrameSink {
 public:
  static constexpr Duration kSendInterval = 50ms;

  /// Closes and sends the chunks that are due. Call it every kSendInterval.
  virtual void send_chunks() = 0;
  /// Nothing is saved before the first call.
  virtual void set_map(MapPointer map) = 0;
  /// Returns the chunks that were saved since the room was last released or the take was forgotten.
  [[nodiscard]] virtual BlobKeys list_saved_chunks(TakeId take_id) const = 0;
  virtual void forget_take(TakeId take_id) = 0;
  [[nodiscard]] virtual WriterStatus get_status() const = 0;
  /// The placement groups in which this writer's own connections reach no write quorum in time.
  [[nodiscard]] virtual GroupSet get_blocked_groups() const { return {}; }
  /// Has the room's replicas probed at the full rate for a few seconds.
  virtual void request_probes(RoomId /*room_id*/) {}
};

/// The writer must live as long as the environment's event loop runs.
std::unique_ptr<FrameWriter> create_frame_writer(WriterEnvironment environment,
                                                 WriterCallbacks callbacks);

}  // namespace cuckoo::store
