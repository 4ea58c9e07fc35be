#include "coordinator/downloads/download_limiter.h"

#include <fmt/format.h>

namespace cuckoo::coordinator {

Status DownloadLimiter::check_limits(TakeId take_id, const std::string& rendering_key) const {
  bool is_new_rendering = true;
  if (const auto take = usage_->download_counts.find(take_id);
      take != usage_->download_counts.end()) {
    is_new_rendering = !take->second.contains(rendering_key);
    size_t download_count = 0;
    for (const auto& [key, count] : take->second) download_count += count;
    if (download_count >= kMaxDownloadsPerTake ||
        (is_new_rendering && take->second.size() >= kMaxRenderingsPerTake)) {
      return Error{ErrorCode::kRateLimited,
                   fmt::format("a take has at most {} downloads of {} different files at a time",
                               kMaxDownloadsPerTake, kMaxRenderingsPerTake)};
    }
  }
  if (usage_->download_count < kMaxDownloads &&
      (!is_new_rendering || usage_->rendering_count < kMaxRenderings))
    return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("a coordinator has at most {} downloads of {} different files at a time",
                           kMaxDownloads, kMaxRenderings)};
}

Result<DownloadLimiter::Permit> DownloadLimiter::acquire_permit(TakeId take_id,
                                                                const std::string& rendering_key) {
  if (const Status status = check_limits(take_id, rendering_key); !status) return status.error();
  ++usage_->download_count;
  if (++usage_->download_counts[take_id][rendering_key] == 1) ++usage_->rendering_count;
  return Permit(nullptr, [usage = usage_, take_id, rendering_key](void*) {
    --usage->download_count;
    auto& counts = usage->download_counts[take_id];
    if (--counts[rendering_key] > 0) return;
    --usage->rendering_count;
    counts.erase(rendering_key);
    if (counts.empty()) usage->download_counts.erase(take_id);
  });
}

Result<DownloadLimiter::Permit> DownloadLimiter::acquire_listener_permit(TakeId take_id) {
  if (usage_->listener_count >= kMaxListeners) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("a coordinator sends at most {} renditions at a time", kMaxListeners)};
  }
  size_t& take_count = usage_->listener_counts[take_id];
  if (take_count >= kMaxListenersPerTake) {
    return Error{ErrorCode::kRateLimited,
                 fmt::format("a take has at most {} downloads of renditions at a time",
                             kMaxListenersPerTake)};
  }
  ++take_count;
  ++usage_->listener_count;
  return Permit(nullptr, [usage = usage_, take_id](void*) {
    --usage->listener_count;
    if (--usage->listener_counts[take_id] == 0) usage->listener_counts.erase(take_id);
  });
}

}  // namespace cuckoo::coordinator
