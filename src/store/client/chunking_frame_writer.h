#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "store/client/chunk_replicator.h"
#include "store/client/fence_gate.h"
#include "store/client/store_transport.h"

namespace cuckoo::store {

/// The FrameWriter of create_frame_writer().
class ChunkingFrameWriter final : public FrameWriter {
 public:
  ChunkingFrameWriter(WriterEnvironment environment, WriterCallbacks callbacks);

  void append_frame(RoomId room_id, MemberId member_id, Stamp stamp, ByteSpan payload,
                    uint64_t receipt, protocol::CaptureClaim claim) override;
  void append_declaration(TakeId take_id, MemberId member_id,
                          const pb::CaptureDeclaration& declaration, uint64_t receipt) override;
  void release_room(RoomId room_id) override;
  void send_chunks() override;
  void set_map(MapPointer map) override { replicator_.set_map(std::move(map)); }
  [[nodiscard]] BlobKeys list_saved_chunks(TakeId take_id) const override {
    return replicator_.get_saved_chunks().list_chunks(take_id);
  }
  void forget_take(TakeId take_id) override;
  [[nodiscard]] WriterStatus get_status() const override;
  [[nodiscard]] GroupSet get_blocked_groups() const override {
    return replicator_.get_health().get_blocked_groups();
  }
  void request_probes(RoomId room_id) override {
    std::ignore = replicator_.get_health().is_writable(room_id);
  }

  ChunkReplicator& get_replicator() { return replicator_; }

 private:
  /// The chunks of one block, of which the newest is being filled. They get consecutive ids, which
  /// keeps the take's chunk list short.
  struct ChunkStream {
    [[nodiscard]] bool is_empty() const { return blob == start_blob(); }

    uint32_t take_number = 0;
    BlobKey key;
    std::string blob;
    /// Every frame searches them, so they are stored inline.
    boost::container::small_vector<FrameRun, kMaxSeats> members;
    /// The chunk's runs that precede those in `members`.
    std::vector<FrameRun> earlier_runs;
    std::vector<pb::TakeState::User> users;
    /// Becomes true, and then null, once a chunk that lists all of `users` is saved.
    std::shared_ptr<bool> are_users_saved;
  };

  struct RoomStreams {
    boost::container::small_vector<ChunkStream, 1> streams;
    /// The cycle in which the chunks close next.
    uint64_t due_cycle = 0;
  };

  /// The rooms' frames arrive mixed, so each would otherwise wait for its own cache misses.
  void prefetch_streams() const;
  bool try_charge_blob(TakeId take_id, MemberId member_id);
  /// Returns null if the frame needs a chunk that the member's quota does not cover.
  ChunkStream* get_stream(RoomId room_id, MemberId member_id, Stamp stamp);
  void add_users(RoomId room_id, ChunkStream& stream) const;
  void close_chunk(RoomId room_id, ChunkStream& stream);
  void close_urgent_chunks();
  /// Closes an equal share of the rooms in each send. Taking them in the order of their ids keeps
  /// a placement group's rooms together, so that its replicas get few, large requests.
  void close_due_chunks();

  StoreTransport transport_;
  WriterEnvironment environment_;
  const WriterCallbacks callbacks_;
  ChunkReplicator replicator_{environment_, callbacks_};
  FenceGate gate_{environment_, replicator_, callbacks_.capture_authority};
  boost::unordered_flat_map<RoomId, RoomStreams> rooms_;
  std::map<TakeId, std::map<MemberId, uint32_t>> charged_blob_counts_;
  /// Their chunks close at the next send.
  std::vector<RoomId> urgent_room_ids_;
  /// Since the last send.
  bool has_prefetched_ = false;
  uint64_t cycle_ = 0;
  /// Of the current cycle, this send included.
  size_t remaining_send_count_ = 0;
};

}  // namespace cuckoo::store
