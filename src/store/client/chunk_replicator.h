#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>

#include "store/client/blob_pool.h"
#include "store/client/claimed_chunk.h"
#include "store/client/frame_writer.h"
#include "store/client/quorum.h"

namespace cuckoo::store {

/// Sends chunks to their replicas until two have synced them, and tracks the stores' health.
///
/// An attempt sends a chunk to every replica that is healthy and has room in its window, if there
/// are at least two. A replica that is skipped receives the chunk when the take is sealed.
class ChunkReplicator {
 public:
  /// How often send_batches() must be called.
  static constexpr Duration kSendInterval = FrameWriter::kSendInterval;

  /// `callbacks` must outlive this object.
  ChunkReplicator(WriterEnvironment environment, const WriterCallbacks& callbacks)
      : environment_(environment), callbacks_(callbacks) {}

  void set_map(MapPointer map);
  /// It gets the blobs of saved chunks.
  BlobPool& get_blob_pool() { return *blob_pool_; }

  /// Sets `saved_flag`, unless it is null, once the chunk is saved. A chunk of a high `age` is sent
  /// with the backlog.
  void add_chunk(pb::Chunk chunk, const ChunkReceipts& receipts, std::shared_ptr<bool> saved_flag,
                 Duration age = {});
  /// Sends each store the chunks added since the last call and part of the
  /// backlog.
  void send_batches();
  /// Sends only the chunks that were added.
  void flush_batches();
  void drop_room(RoomId room_id);
  /// Returns the chunks that were saved since the room was last dropped or the take was forgotten.
  [[nodiscard]] BlobKeys list_saved_chunks(TakeId take_id) const;
  void forget_saved_chunks(TakeId take_id);

  [[nodiscard]] const MapPointer& get_map() const { return map_; }
  /// Addresses of the room's replicas that accept writes. Slow ones are left out if
  /// `excludes_slow`.
  [[nodiscard]] std::vector<std::string> get_writable_addresses(RoomId room_id,
                                                                bool excludes_slow) const;
  [[nodiscard]] bool is_store_writable(StoreIndex index, RoomId room_id) const {
    return links_[index]->is_writable(get_group_index(room_id), environment_.scheduler.now());
  }
  /// Those that refuse chunks for lack of space. They still seal takes.
  [[nodiscard]] std::vector<std::string> get_full_addresses(RoomId room_id) const;
  /// Also has the room's replicas probed at the full rate for a while.
  [[nodiscard]] bool is_writable(RoomId room_id) const;
  [[nodiscard]] GroupSet get_unusable_groups() const;
  /// Considers the stores' health, and not the backlog.
  [[nodiscard]] std::string get_refusal_reason() const;
  [[nodiscard]] WriterStatus get_status() const;

 private:
  static constexpr size_t kMaxWindowBytes = 16 << 20;

  /// A chunk within its room.
  struct ChunkName {
    uint32_t take_number = 0;
    BlobKey key;
  };

  /// One store's answer to a batch.
  struct Acknowledgement {
    std::string node_id;
    ProcessNumbers process_numbers;
  };
  using AcknowledgementPointer = std::shared_ptr<const Acknowledgement>;

  /// Together a serialized AppendRequest with one chunk.
  struct ChunkBytes {
    ~ChunkBytes() { pool->return_blob(std::move(blob)); }

    /// The transport can hold the bytes for longer than the replicator exists.
    std::shared_ptr<BlobPool> pool;
    std::string request_start;
    std::string blob;
  };

  struct PendingChunk {
    RoomId room_id = 0;
    ChunkName name;
    Time creation_time;
    /// Null once the chunk is saved or dropped.
    std::shared_ptr<const ChunkBytes> bytes;
    size_t byte_count = 0;
    ChunkReceipts receipts;
    std::shared_ptr<bool> saved_flag;
    // The current attempt.
    uint8_t call_count = 0;
    uint8_t synced_count = 0;
    bool is_refused = false;
    /// Only once, or a replaced process that keeps answering would end every attempt.
    bool may_retry_early = true;
    /// The first synced_count are set.
    std::array<AcknowledgementPointer, kReplicaCount> acknowledgements;
  };
  using ChunkPointer = std::shared_ptr<PendingChunk>;

  struct Batch {
    std::vector<ChunkPointer> chunks;
    /// Their request bytes until the batch is sent, even if other replicas save them first.
    Transport::RequestParts parts;
    pb::AppendRequest header;  ///< Everything but the chunks.
    size_t byte_count = 0;
  };

  struct StoreLink {
    std::string node_id;
    std::string address;
    Batch next_batch;
    std::list<Batch> sent_batches;
    /// Bytes of next_batch and sent_batches.
    size_t window_bytes = 0;
    /// Small after a timeout, and then grows with prompt answers. A full window would queue at
    /// a slow disk until it timed out again.
    size_t window_limit = kMaxWindowBytes;
    Time accepting_until = Time::min();
    /// Of the last probe or answer.
    Time contact_time = Time::min();
    /// Until then, the store holds a room of which this mixer is the primary or a standby.
    Time needed_until = Time::min();
    GroupSet uncounted_groups;
    GroupSet waiting_groups;
    bool is_slow = false;
    bool is_low_on_space = false;
    bool is_full = false;

    [[nodiscard]] bool is_writable(uint32_t group_index, Time now) const {
      return now < accepting_until && !uncounted_groups[group_index];
    }
  };

  bool try_start_attempt(const ChunkPointer& chunk, Time now);
  void retry_backlog(Time now);
  [[nodiscard]] Duration get_probe_interval(const StoreLink& link, Time now) const;
  Detached send_batch(std::shared_ptr<StoreLink> link, Batch batch);
  void update_health(StoreLink& link, const pb::AppendResponse& response);
  /// Returns true if `outcome` saves the chunk.
  bool apply_outcome(const ChunkPointer& chunk, pb::AppendOutcome outcome,
                     const AcknowledgementPointer& acknowledgement);
  void report_saved_chunks(const std::vector<ChunkPointer>& chunks);
  /// Returns the queue in which `chunk` is to wait.
  std::deque<ChunkPointer>& prepare_backlog(PendingChunk& chunk);
  void release_chunk(PendingChunk& chunk);
  /// True if at least two of the group's replicas are writable and free of `defect`, if given.
  bool has_healthy_quorum(uint32_t group_index, Time now, bool StoreLink::* defect) const;

  WriterEnvironment environment_;
  const WriterCallbacks& callbacks_;
  const std::shared_ptr<BlobPool> blob_pool_ = std::make_shared<BlobPool>();
  /// Null until a map is known.
  MapPointer map_;
  /// By StoreIndex of the current map.
  std::vector<std::shared_ptr<StoreLink>> links_;
  /// Chunks that wait for an attempt, by placement group. No queue is empty.
  std::map<uint32_t, std::deque<ChunkPointer>> backlog_;
  boost::unordered_flat_map<RoomId, std::vector<ChunkName>> saved_chunks_;
  uint32_t next_backlog_group_ = 0;
  size_t unsaved_bytes_ = 0;
  uint64_t saved_frame_count_ = 0;
  uint64_t failed_attempt_count_ = 0;
  Time next_map_fetch_time_ = Time::min();
};

}  // namespace cuckoo::store
