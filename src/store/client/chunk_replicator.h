#pragma once

#include <deque>
#include <list>

#include "store/client/blob_pool.h"
#include "store/client/claimed_chunk.h"
#include "store/client/saved_chunk_index.h"
#include "store/client/store_health.h"

namespace cuckoo::store {

/// Sends chunks to their replicas until two have synced them.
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

  SavedChunkIndex& get_saved_chunks() { return saved_chunks_; }
  [[nodiscard]] const SavedChunkIndex& get_saved_chunks() const { return saved_chunks_; }
  [[nodiscard]] const StoreHealthTable& get_health() const { return health_; }
  [[nodiscard]] const MapPointer& get_map() const { return health_.get_map(); }
  [[nodiscard]] WriterStatus get_status() const;

 private:
  static constexpr size_t kMaxWindowBytes = 16 << 20;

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
    std::shared_ptr<StoreHealth> store;
    Batch next_batch;
    std::list<Batch> sent_batches;
    /// Bytes of next_batch and sent_batches.
    size_t window_bytes = 0;
    /// Small after a timeout, and then grows with prompt answers. A full window would queue at
    /// a slow disk until it timed out again.
    size_t window_limit = kMaxWindowBytes;
  };

  bool try_start_attempt(const ChunkPointer& chunk, Time now);
  void retry_backlog(Time now);
  void send_probe(const std::shared_ptr<StoreLink>& link, Time now);
  Detached send_batch(std::shared_ptr<StoreLink> link, Batch batch);
  void record_response(StoreHealth& store, const pb::AppendResponse& response);
  /// Returns true if `outcome` saves the chunk.
  bool apply_outcome(const ChunkPointer& chunk, pb::AppendOutcome outcome,
                     const AcknowledgementPointer& acknowledgement);
  void report_saved_chunks(const std::vector<ChunkPointer>& chunks);
  /// Returns the queue in which `chunk` is to wait.
  std::deque<ChunkPointer>& prepare_backlog(PendingChunk& chunk);
  void release_chunk(PendingChunk& chunk);

  WriterEnvironment environment_;
  const WriterCallbacks& callbacks_;
  const std::shared_ptr<BlobPool> blob_pool_ = std::make_shared<BlobPool>();
  StoreHealthTable health_{environment_.scheduler};
  /// By StoreIndex of the current map.
  std::vector<std::shared_ptr<StoreLink>> links_;
  /// Chunks that wait for an attempt, by placement group. No queue is empty.
  std::map<uint32_t, std::deque<ChunkPointer>> backlog_;
  SavedChunkIndex saved_chunks_;
  uint32_t next_backlog_group_ = 0;
  size_t unsaved_bytes_ = 0;
  uint64_t saved_frame_count_ = 0;
  uint64_t failed_attempt_count_ = 0;
  Time next_map_fetch_time_ = Time::min();
};

}  // namespace cuckoo::store
