#pragma once

#include "coordinator/downloads/take_reader.h"
#include "coordinator/http/api_router.h"

namespace cuckoo::coordinator {

/// Ends a download whose take is deleted, whose link is revoked, or whose file has an erased voice.
class DownloadGuard {
 public:
  /// No part of a file is sent longer than this after a read of its take.
  static constexpr Duration kCheckInterval = 5s;

  /// `take` was read for `request`. The file has the voice of `member_id`, or else all voices.
  DownloadGuard(Scheduler& scheduler, TakeReader& reader, const ApiRequest& request,
                const api::Take& take, std::optional<MemberId> member_id = std::nullopt);

  [[nodiscard]] bool is_check_due() const {
    return scheduler_.now() - check_time_ >= kCheckInterval;
  }
  /// Also fails if the take cannot be read. The guard must outlive the call.
  Future<Status> check_access();
  /// Waits until shortly before the next check is due, and then makes it unless `is_received()`.
  Future<Status> await_check(std::function<bool()> is_received);

 private:
  Scheduler& scheduler_;
  TakeReader& reader_;
  TakeId take_id_;
  uint32_t revision_;
  std::optional<pb::LinkClaims> link_;
  std::vector<MemberId> member_ids_;
  /// No later than the start of the last read, which can have stalled.
  Time check_time_;
};

}  // namespace cuckoo::coordinator
