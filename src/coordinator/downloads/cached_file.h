#pragma once

#include <deque>

#include "coordinator/downloads/render_queue.h"

namespace cuckoo::coordinator {

/// What all of a coordinator's cached files hold.
struct FileUsage {
  /// Beyond these, a chunk that can be produced again is only passed to its readers.
  static constexpr uint64_t kMaxDiskBytes = uint64_t{4} << 30;
  static constexpr uint64_t kMaxUnwrittenBytes = 128 << 20;

  uint64_t disk_bytes = 0;
  /// The part of `disk_bytes` that is still in memory.
  uint64_t unwritten_bytes = 0;
  uint64_t rendered_chunk_count = 0;
};

/// Chunks are either rendered on a worker or fetched.
struct FileSource {
  exporting::FileLayout layout;
  std::shared_ptr<exporting::FileRenderer> renderer;
  std::function<Future<Result<std::string>>(uint32_t chunk)> fetch_chunk;
  /// Optional. Awaited before a chunk takes a worker.
  std::function<Future<Status>(uint32_t chunk)> prepare_chunk;
};

/// A file that all its readers share. Each chunk is produced once, when it is first needed, and
/// then read from a temporary file without waiting for any rendering.
class CachedFile : public std::enable_shared_from_this<CachedFile> {
 public:
  CachedFile(RenderQueue& queue, std::shared_ptr<FileUsage> usage, FileSource source);
  /// For a file that is already complete.
  CachedFile(RenderQueue& queue, std::shared_ptr<FileUsage> usage,
             std::shared_ptr<exporting::OutputFile> content);
  CachedFile(const CachedFile&) = delete;
  CachedFile& operator=(const CachedFile&) = delete;
  ~CachedFile();

  /// Unknown until the last chunk, if the layout does not give it.
  [[nodiscard]] std::optional<uint64_t> get_size() const;
  /// True once a chunk could not be produced.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] bool is_fetched() const { return static_cast<bool>(source_.fetch_chunk); }

  /// Returns 1 to `max_size` bytes, or none at the end. `rank` is that of RenderQueue.
  Future<Result<std::string>> read_part(uint64_t offset, uint64_t max_size, int rank);
  /// Returns `size` bytes, or fewer at the end.
  Future<Result<std::string>> read_range(uint64_t offset, uint64_t size, int rank);
  Future<Status> produce_all_chunks(int rank);

  /// Frees the renderer's buffers if nothing was rendered since the previous call.
  void release_idle_buffers();
  /// Closes the temporary file on a worker, because that can take long. Call it last.
  void close_on_worker();

 private:
  /// Owned by the coroutines that are about to produce the chunk.
  struct Demand {
    std::vector<Promise<Status>> waiters;
    std::optional<int> queued_rank;
    bool is_claimed = false;
  };
  struct Chunk {
    bool is_on_disk = false;
    /// Set while the chunk is in memory.
    std::shared_ptr<const std::string> bytes;
    std::weak_ptr<Demand> demand;
  };

  [[nodiscard]] uint64_t get_chunk_start(size_t chunk) const;
  Future<Status> wait_for_chunk(uint32_t chunk, int rank);
  Detached produce_chunk(uint32_t chunk, std::shared_ptr<Demand> demand, int rank);
  void finish_chunk(uint32_t chunk, Demand& demand, Result<std::string> bytes);
  Status accept_chunk(uint32_t chunk, std::string bytes);
  Detached write_chunks();
  void hold_in_memory(uint32_t chunk);

  RenderQueue& queue_;
  std::shared_ptr<FileUsage> usage_;
  FileSource source_;
  const bool is_sequential_ = source_.layout.chunk_ends.empty();
  std::vector<Chunk> chunks_;
  /// For a renderer that is not concurrent.
  Semaphore renderer_lock_;
  /// Null until the first write.
  std::shared_ptr<exporting::OutputFile> content_;
  uint64_t disk_bytes_ = 0;
  std::deque<uint32_t> unwritten_chunks_;
  /// The last chunks that could not be written.
  std::deque<uint32_t> transient_chunks_;
  size_t rendering_count_ = 0;
  bool has_recent_rendering_ = false;
  bool has_failed_ = false;
};

using FilePointer = std::shared_ptr<CachedFile>;

}  // namespace cuckoo::coordinator
