#include "coordinator/sharing/annotation_queue.h"

#include <fmt/core.h>

namespace cuckoo::coordinator {

Future<Status> AnnotationQueue::run_write(TakeId take_id, std::function<Future<Status>()> write) {
  std::deque<Promise<>>& writes = writes_[take_id];
  if (writes.size() == kMaxWritesPerTake) {
    co_return Error{
        ErrorCode::kRateLimited,
        fmt::format("{} saves and revocations of the take are unfinished", kMaxWritesPerTake)};
  }
  Future<> turn = writes.emplace_back().get_future();
  if (writes.size() > 1) co_await turn;
  const Status status = co_await write();
  writes.pop_front();
  if (writes.empty()) {
    writes_.erase(take_id);
  } else {
    writes.front().resolve({});
  }
  co_return status;
}

}  // namespace cuckoo::coordinator
