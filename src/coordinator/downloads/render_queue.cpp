#include "coordinator/downloads/render_queue.h"

#include <future>

#include "protocol/api/frames.h"

namespace cuckoo::coordinator {
namespace {
constexpr size_t kMaxQueuedTasksPerWorker = 64;
/// They inherit the worker's low priority.
constexpr unsigned kThreadsPerTask = 4;

Error make_stopping_error() { return {ErrorCode::kUnavailable, "the coordinator is stopping"}; }
}  // namespace

RenderQueue::RenderQueue(Scheduler& scheduler, TakeReader& reader, RenderWorkers workers)
    : scheduler_(scheduler),
      reader_(reader),
      workers_(std::move(workers)),
      free_workers_(scheduler, workers_.thread_count),
      long_task_permits_(scheduler, std::max<size_t>(workers_.thread_count, 2) - 1) {}

RenderQueue::~RenderQueue() { *is_closed_ = true; }

exporting::Take RenderQueue::make_take(const api::Take& take, exporting::PassSelection passes,
                                       AbandonmentCheck is_abandoned) {
  const pb::TakeDescription& description = take.description();
  const auto read_frames =
      [reader = &reader_, is_closed = is_closed_, post_to_loop = workers_.post_to_loop,
       revision = take.revision(), take_id = TakeId{description.room_id(), description.number()}](
          const exporting::FrameRange& range) -> Result<std::vector<exporting::StoredPacket>> {
    // Unlike a condition variable, a promise never makes the event loop wait for a preempted
    // worker.
    const auto promise = std::make_shared<std::promise<Result<std::string>>>();
    auto reply = promise->get_future();
    post_to_loop([=] {
      reader->read_frames(take_id, range, revision).then([promise](Result<std::string> page) {
        promise->set_value(std::move(page));
      });
    });
    while (reply.wait_for(100ms) == std::future_status::timeout) {
      if (*is_closed) return make_stopping_error();
    }
    return api::extract_packets<exporting::StoredPacket>(parse_frame_page(reply.get()));
  };
  // A worker does not wait for the answer, and sees it at a later block.
  const auto check_cancelled = [is_abandoned = std::move(is_abandoned), is_closed = is_closed_,
                                is_cancelled = std::make_shared<std::atomic<bool>>(),
                                post_to_loop = workers_.post_to_loop]() -> Status {
    if (*is_closed) return make_stopping_error();
    if (*is_cancelled) return Error{ErrorCode::kUnavailable, "the download was abandoned"};
    post_to_loop([=] { *is_cancelled = is_abandoned(); });
    return {};
  };
  return {description, read_frames, kThreadsPerTask, std::move(passes), check_cancelled};
}

std::shared_ptr<Semaphore> RenderQueue::get_take_permits(TakeId take_id) {
  std::erase_if(take_permits_, [](const auto& entry) { return entry.second.expired(); });
  if (const auto entry = take_permits_.find(take_id); entry != take_permits_.end())
    return entry->second.lock();
  auto permits = std::make_shared<Semaphore>(scheduler_, (workers_.thread_count + 1) / 2);
  take_permits_[take_id] = permits;
  return permits;
}

Status RenderQueue::check_capacity() const {
  if (workers_.thread_count == 0) {
    return Error{ErrorCode::kUnavailable, "this coordinator has no render threads"};
  }
  if (free_workers_.get_waiter_count() >= kMaxQueuedTasksPerWorker * workers_.thread_count) {
    return Error{ErrorCode::kUnavailable, "this coordinator's render queue is full"};
  }
  return {};
}

Future<> RenderQueue::submit_task(std::function<void()> task) {
  co_await free_workers_.acquire_permit();
  const uint64_t task_id = next_task_id_++;
  Future<> completion = running_tasks_[task_id].get_future();
  workers_.post_to_worker(
      [this, task_id, task = std::move(task), post_to_loop = workers_.post_to_loop] {
        task();
        post_to_loop([this, task_id] { running_tasks_.extract(task_id).mapped().resolve({}); });
      });
  co_await completion;
  free_workers_.release_permit();
  co_return Unit();
}

}  // namespace cuckoo::coordinator
