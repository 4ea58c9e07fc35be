#pragma once

#include <list>

#include "base/metrics.h"
#include "coordinator/downloads/cached_file.h"

namespace cuckoo::coordinator {

/// Returns 32 hexadecimal digits of a hash of `text`.
std::string hash_file_key(std::string_view text);

/// The files that a coordinator has recently sent. A file stays while anything else holds it.
class FileCache {
 public:
  static constexpr size_t kMaxFileCount = 4096;
  static constexpr uint64_t kMaxIdleBytes = FileUsage::kMaxDiskBytes / 2;
  /// Also bounds how long the audio of a deleted take stays in a temporary file.
  static constexpr Duration kIdleTimeout = 60s;

  explicit FileCache(RenderQueue& queue);

  /// Concurrent requests for one key share one call of `open`. A file that has failed is replaced.
  Future<Result<FilePointer>> get_or_open(const std::string& key, AbandonmentCheck is_abandoned,
                                          const SharedRenderings<FilePointer>::Render& open);

  /// Takes a FileSource or a complete exporting::OutputFile.
  template <typename Content>
  FilePointer create_file(Content content) {
    auto file = std::make_shared<CachedFile>(queue_, usage_, std::move(content));
    ++(file->is_fetched() ? fetched_file_count_ : rendered_file_count_);
    return file;
  }

  /// Fails while the files in use take up all the temporary space.
  [[nodiscard]] Status check_space() const;
  void collect_metrics(Metrics& metrics) const;

 private:
  struct Entry {
    std::string key;
    FilePointer file;
    Time use_time;
  };
  using EntryIterator = std::list<Entry>::iterator;

  void insert_file(const std::string& key, const FilePointer& file);
  void remove_entry(EntryIterator entry);
  void evict_files();
  Detached evict_periodically();

  RenderQueue& queue_;
  std::shared_ptr<FileUsage> usage_ = std::make_shared<FileUsage>();
  /// Least recently used first.
  std::list<Entry> entries_;
  std::map<std::string, EntryIterator> entries_by_key_;
  SharedRenderings<FilePointer> openings_{std::bind_front(&FileCache::insert_file, this)};
  uint64_t rendered_file_count_ = 0;
  uint64_t fetched_file_count_ = 0;
};

}  // namespace cuckoo::coordinator
