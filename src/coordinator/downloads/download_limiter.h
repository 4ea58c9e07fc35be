#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/ids.h"
#include "base/result.h"

namespace cuckoo::coordinator {

/// Bounds the downloads in progress, and the different renderings that they read, for each take and
/// in total. A link opens one take, so its holders cannot use up the totals.
class DownloadLimiter {
 public:
  static constexpr size_t kMaxDownloadsPerTake = 256;
  static constexpr size_t kMaxDownloads = 2048;
  static constexpr size_t kMaxRenderingsPerTake = 16;
  static constexpr size_t kMaxRenderings = 128;
  /// Downloads of renditions, which share their few files.
  static constexpr size_t kMaxListenersPerTake = 4096;
  static constexpr size_t kMaxListeners = 8192;

  /// The download counts until the last copy is destroyed, which may be after this limiter is.
  using Permit = std::shared_ptr<void>;

  /// Fails with kRateLimited at a take's limit, and with kUnavailable at a total.
  Result<Permit> acquire_permit(TakeId take_id, const std::string& rendering_key);
  Result<Permit> acquire_listener_permit(TakeId take_id);

 private:
  struct Usage {
    std::map<TakeId, std::map<std::string, size_t>> download_counts;
    size_t download_count = 0;
    size_t rendering_count = 0;
    std::map<TakeId, size_t> listener_counts;
    size_t listener_count = 0;
  };

  [[nodiscard]] Status check_limits(TakeId take_id, const std::string& rendering_key) const;

  std::shared_ptr<Usage> usage_ = std::make_shared<Usage>();
};

}  // namespace cuckoo::coordinator
