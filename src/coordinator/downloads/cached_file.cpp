#include "coordinator/downloads/cached_file.h"

#include "base/log.h"
#include "store/client/concurrency.h"

namespace cuckoo::coordinator {
namespace {

constexpr size_t kMaxTransientChunks = 2;
constexpr size_t kChunkConcurrency = 4;

using OutputPointer = std::shared_ptr<exporting::OutputFile>;

Result<OutputPointer> write_to_file(const OutputPointer& existing_file, uint64_t offset,
                                    const std::shared_ptr<const std::string>& bytes) {
  Result<OutputPointer> file =
      existing_file ? existing_file : exporting::OutputFile::create_unnamed();
  if (!file) return file;
  const Status status = (*file)->write_range(offset, *bytes);
  return status ? file : status.error();
}

Error make_no_space_error() {
  return {ErrorCode::kUnavailable, "the coordinator has no temporary space for the file"};
}

}  // namespace

CachedFile::CachedFile(RenderQueue& queue, std::shared_ptr<FileUsage> usage, FileSource source)
    : queue_(queue),
      usage_(std::move(usage)),
      source_(std::move(source)),
      chunks_(source_.layout.chunk_count),
      renderer_lock_(queue.get_scheduler(), source_.layout.is_concurrent ? SIZE_MAX : 1) {}

CachedFile::CachedFile(RenderQueue& queue, std::shared_ptr<FileUsage> usage, OutputPointer content)
    : CachedFile(queue, std::move(usage), FileSource{{1, {content->get_size()}}}) {
  content_ = std::move(content);
  chunks_.front().is_on_disk = true;
  usage_->disk_bytes += disk_bytes_ = *get_size();
}

CachedFile::~CachedFile() { usage_->disk_bytes -= disk_bytes_; }

std::optional<uint64_t> CachedFile::get_size() const {
  if (source_.layout.chunk_ends.size() < chunks_.size()) return std::nullopt;
  return source_.layout.chunk_ends.back();
}

uint64_t CachedFile::get_chunk_start(size_t chunk) const {
  return chunk == 0 ? 0 : source_.layout.chunk_ends[chunk - 1];
}

Future<Result<std::string>> CachedFile::read_part(uint64_t offset, uint64_t max_size, int rank) {
  const FilePointer self = shared_from_this();
  const std::vector<uint64_t>& ends = source_.layout.chunk_ends;
  uint32_t index = 0;
  while (true) {
    index = std::ranges::upper_bound(ends, offset) - ends.begin();
    if (index == chunks_.size()) co_return std::string();
    if (chunks_[index].is_on_disk || chunks_[index].bytes) break;
    const Status status = co_await wait_for_chunk(index, rank);
    if (!status) co_return status.error();
  }
  if (const auto& bytes = chunks_[index].bytes)
    co_return bytes->substr(offset - get_chunk_start(index), max_size);
  while (ends[index] - offset < max_size && index + 1 < chunks_.size() &&
         chunks_[index + 1].is_on_disk)
    ++index;
  const uint64_t size = std::min(max_size, ends[index] - offset);
  if (std::optional<std::string> bytes = content_->read_cached_range(offset, size))
    co_return std::move(*bytes);
  auto pending_bytes = queue_.run_file_task<Result<std::string>>(
      std::bind_front(&exporting::OutputFile::read_range, content_, offset, size));
  co_return co_await pending_bytes;
}

Future<Result<std::string>> CachedFile::read_range(uint64_t offset, uint64_t size, int rank) {
  const FilePointer self = shared_from_this();
  std::string bytes;
  while (bytes.size() < size) {
    const Result<std::string> part =
        co_await read_part(offset + bytes.size(), size - bytes.size(), rank);
    if (!part) co_return part;
    if (part->empty()) break;
    bytes += *part;
  }
  co_return std::move(bytes);
}

Future<Status> CachedFile::produce_all_chunks(int rank) {
  return store::run_concurrently(chunks_.size(),
                                 source_.layout.is_concurrent ? kChunkConcurrency : 1,
                                 [self = shared_from_this(), rank](size_t index) {
                                   return self->wait_for_chunk(index, rank);
                                 });
}

Future<Status> CachedFile::wait_for_chunk(uint32_t chunk, int rank) {
  if (chunks_[chunk].is_on_disk || chunks_[chunk].bytes) return make_ready_future(Status());
  if (is_sequential_ && has_failed_)
    return make_ready_future<Status>(
        Error{ErrorCode::kUnavailable, "the file's rendering has failed"});
  std::shared_ptr<Demand> demand = chunks_[chunk].demand.lock();
  if (!demand) chunks_[chunk].demand = demand = std::make_shared<Demand>();
  Future<Status> future = demand->waiters.emplace_back().get_future();
  // A more urgent reader queues again, and whichever gets a worker first produces the chunk.
  if (!demand->is_claimed && (!demand->queued_rank || rank < *demand->queued_rank)) {
    demand->queued_rank = rank;
    produce_chunk(chunk, demand, rank);
  }
  return future;
}

Detached CachedFile::produce_chunk(uint32_t chunk, std::shared_ptr<Demand> demand, int rank) {
  const FilePointer self = shared_from_this();
  if (source_.fetch_chunk) {
    demand->is_claimed = true;
    Result<std::string> bytes = co_await source_.fetch_chunk(chunk);
    finish_chunk(chunk, *demand, std::move(bytes));
    co_return;
  }
  if (source_.prepare_chunk) {
    const Status status = co_await source_.prepare_chunk(chunk);
    if (!status) {
      if (!std::exchange(demand->is_claimed, true)) finish_chunk(chunk, *demand, status.error());
      co_return;
    }
  }
  co_await renderer_lock_.acquire_permit(std::nullopt, rank);
  co_await queue_.acquire_render_permit(rank);
  const auto release_permits = [this, rank] {
    queue_.release_render_permit(rank);
    renderer_lock_.release_permit();
  };
  if (std::exchange(demand->is_claimed, true)) {
    release_permits();
    co_return;
  }
  ++rendering_count_;
  ++usage_->rendered_chunk_count;
  auto pending_bytes = queue_.run_permitted_task<Result<std::string>>(
      rank, std::bind_front(&exporting::FileRenderer::render_chunk, source_.renderer, chunk));
  Result<std::string> bytes = co_await pending_bytes;
  --rendering_count_;
  has_recent_rendering_ = true;
  release_permits();
  finish_chunk(chunk, *demand, std::move(bytes));
}

void CachedFile::finish_chunk(uint32_t chunk, Demand& demand, Result<std::string> bytes) {
  const Status status = bytes ? accept_chunk(chunk, std::move(*bytes)) : bytes.error();
  has_failed_ |= !status;
  chunks_[chunk].demand.reset();
  for (const Promise<Status>& waiter : std::exchange(demand.waiters, {})) waiter.resolve(status);
}

Status CachedFile::accept_chunk(uint32_t chunk, std::string bytes) {
  const bool has_space = usage_->disk_bytes + bytes.size() <= FileUsage::kMaxDiskBytes &&
                         usage_->unwritten_bytes <= FileUsage::kMaxUnwrittenBytes;
  if (is_sequential_) {
    if (!has_space) return make_no_space_error();
    source_.layout.chunk_ends.push_back(get_chunk_start(chunk) + bytes.size());
  } else if (get_chunk_start(chunk) + bytes.size() != source_.layout.chunk_ends[chunk]) {
    return Error{ErrorCode::kInternal, "a chunk does not have the size in the file's layout"};
  }
  const uint64_t size = bytes.size();
  chunks_[chunk].bytes = std::make_shared<const std::string>(std::move(bytes));
  if (!has_space) {
    hold_in_memory(chunk);
    return {};
  }
  disk_bytes_ += size;
  usage_->disk_bytes += size;
  usage_->unwritten_bytes += size;
  unwritten_chunks_.push_back(chunk);
  if (unwritten_chunks_.size() == 1) write_chunks();
  return {};
}

Detached CachedFile::write_chunks() {
  const FilePointer self = shared_from_this();
  for (; !unwritten_chunks_.empty(); unwritten_chunks_.pop_front()) {
    const uint32_t index = unwritten_chunks_.front();
    Chunk& chunk = chunks_[index];
    const uint64_t size = chunk.bytes->size();
    auto pending_file = queue_.run_file_task<Result<OutputPointer>>(
        std::bind_front(write_to_file, content_, get_chunk_start(index), chunk.bytes));
    const Result<OutputPointer> file = co_await pending_file;
    usage_->unwritten_bytes -= size;
    if (file) {
      content_ = *file;
      chunk = {.is_on_disk = true};
      continue;
    }
    if (transient_chunks_.empty())
      log_warning("a download is not cached: {}", file.error().message);
    disk_bytes_ -= size;
    usage_->disk_bytes -= size;
    has_failed_ |= is_sequential_;
    hold_in_memory(index);
  }
}

void CachedFile::hold_in_memory(uint32_t chunk) {
  transient_chunks_.push_back(chunk);
  if (transient_chunks_.size() <= kMaxTransientChunks) return;
  chunks_[transient_chunks_.front()].bytes.reset();
  transient_chunks_.pop_front();
}

void CachedFile::release_idle_buffers() {
  if (source_.renderer && rendering_count_ == 0 && !std::exchange(has_recent_rendering_, false))
    source_.renderer->release_buffers();
}

void CachedFile::close_on_worker() {
  if (!content_) return;
  queue_.run_file_task<Unit>([owner = std::make_shared<OutputPointer>(std::move(content_))] {
    owner->reset();
    return Unit();
  });
}

}  // namespace cuckoo::coordinator
