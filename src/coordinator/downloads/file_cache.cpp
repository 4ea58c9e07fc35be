#include "coordinator/downloads/file_cache.h"

#include <fmt/format.h>

namespace cuckoo::coordinator {
namespace {
constexpr Duration kEvictionInterval = 2s;
}  // namespace

std::string hash_file_key(std::string_view text) {
  const protocol::Key digest = protocol::compute_sha256(as_byte_span(text));
  return fmt::format("{:02x}", fmt::join(std::span(digest).first<16>(), ""));
}

FileCache::FileCache(RenderQueue& queue) : queue_(queue) { evict_periodically(); }

Future<Result<FilePointer>> FileCache::get_or_open(
    const std::string& key, AbandonmentCheck is_abandoned,
    const SharedRenderings<FilePointer>::Render& open) {
  if (const auto found = entries_by_key_.find(key); found != entries_by_key_.end()) {
    const EntryIterator entry = found->second;
    if (!entry->file->has_failed()) {
      entry->use_time = queue_.get_scheduler().now();
      entries_.splice(entries_.end(), entries_, entry);
      return make_ready_future<Result<FilePointer>>(entry->file);
    }
    remove_entry(entry);
  }
  return openings_.join_or_render(key, std::move(is_abandoned), open);
}

void FileCache::insert_file(const std::string& key, const FilePointer& file) {
  entries_by_key_[key] = entries_.insert(entries_.end(), {key, file, queue_.get_scheduler().now()});
  evict_files();
}

void FileCache::remove_entry(EntryIterator entry) {
  if (entry->file.use_count() == 1) entry->file->close_on_worker();
  entries_by_key_.erase(entry->key);
  entries_.erase(entry);
}

void FileCache::evict_files() {
  const Time cutoff = queue_.get_scheduler().now() - kIdleTimeout;
  for (auto entry = entries_.begin();
       entry != entries_.end() && (entry->use_time < cutoff || entries_.size() > kMaxFileCount ||
                                   usage_->disk_bytes > kMaxIdleBytes);) {
    const auto current = entry++;
    if (current->file.use_count() == 1) remove_entry(current);
  }
}

Detached FileCache::evict_periodically() {
  while (true) {
    co_await queue_.get_scheduler().sleep_for(kEvictionInterval);
    evict_files();
    for (const Entry& entry : entries_) entry.file->release_idle_buffers();
  }
}

Status FileCache::check_space() const {
  if (usage_->disk_bytes < FileUsage::kMaxDiskBytes) return {};
  return Error{ErrorCode::kUnavailable, "the downloads in progress use all the temporary space"};
}

void FileCache::collect_metrics(Metrics& metrics) const {
  metrics.push_back({"cuckoo_coordinator_rendered_files_total", "Files whose rendering has started",
                     static_cast<double>(rendered_file_count_)});
  metrics.push_back({"cuckoo_coordinator_rendered_chunks_total", "Rendered parts of about 5 s",
                     static_cast<double>(usage_->rendered_chunk_count)});
  metrics.push_back({"cuckoo_coordinator_fetched_files_total",
                     "Kept files opened in the object store",
                     static_cast<double>(fetched_file_count_)});
  metrics.push_back({"cuckoo_coordinator_cached_file_bytes",
                     "Bytes of downloads in temporary files",
                     static_cast<double>(usage_->disk_bytes)});
}

}  // namespace cuckoo::coordinator
