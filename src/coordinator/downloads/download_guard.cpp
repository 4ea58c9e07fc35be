#include "coordinator/downloads/download_guard.h"

#include "coordinator/sharing/link_access.h"

namespace cuckoo::coordinator {

DownloadGuard::DownloadGuard(Scheduler& scheduler, TakeReader& reader, const ApiRequest& request,
                             const api::Take& take, std::optional<MemberId> member_id)
    : scheduler_(scheduler),
      reader_(reader),
      take_id_(request.take_id),
      revision_(request.revision),
      link_(request.link),
      check_time_(request.arrival_time) {
  for (const api::Stem& stem : take.stems()) {
    if (!member_id || *member_id == stem.member_id()) member_ids_.push_back(stem.member_id());
  }
}

Future<Status> DownloadGuard::await_check(std::function<bool()> is_received) {
  constexpr Duration kReadAllowance = 1s;
  const Duration delay = check_time_ + kCheckInterval - kReadAllowance - scheduler_.now();
  co_await scheduler_.sleep_for(std::max<Duration>(delay, 0s));
  if (is_received()) co_return Status();
  co_return co_await check_access();
}

Future<Status> DownloadGuard::check_access() {
  const Time start_time = scheduler_.now();
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(take_id_, revision_);
  if (!snapshot) co_return snapshot.error();
  if (const Status status = link_ ? check_revocation(*link_, **snapshot) : Status(); !status)
    co_return status;
  for (const MemberId member_id : member_ids_) {
    if (std::ranges::count((*snapshot)->take.stems(), member_id, &api::Stem::member_id) == 0)
      co_return Error{ErrorCode::kUnavailable, "a singer was erased during the download"};
  }
  check_time_ = start_time;
  co_return Status();
}

}  // namespace cuckoo::coordinator
