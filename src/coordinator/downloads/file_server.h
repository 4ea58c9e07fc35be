#pragma once

#include "coordinator/downloads/download_guard.h"
#include "coordinator/downloads/download_limiter.h"
#include "coordinator/downloads/file_cache.h"
#include "coordinator/http/api_router.h"

namespace cuckoo::coordinator {

/// Sends cached files, whole or in byte ranges, within the limits on downloads.
class FileServer {
 public:
  explicit FileServer(RenderQueue& queue) : cache_(queue) {}

  FileCache& get_cache() { return cache_; }
  DownloadLimiter& get_limiter() { return limiter_; }

  /// Resolves once the first bytes are ready. A file whose size is not known yet is sent without a
  /// length, unless the request needs one and so waits for the whole rendering.
  ApiReply send_file(const http::Request& request, FilePointer file, http::Headers headers,
                     DownloadLimiter::Permit permit, DownloadGuard guard);
  void collect_metrics(Metrics& metrics) const;

 private:
  struct Transfer;
  Future<Result<std::string>> read_next_part(std::shared_ptr<Transfer> transfer);

  FileCache cache_;
  DownloadLimiter limiter_;
  uint64_t downloaded_bytes_ = 0;
};

}  // namespace cuckoo::coordinator
