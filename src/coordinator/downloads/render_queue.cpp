#include "coordinator/downloads/render_queue.h"

#include <future>

#include "coordinator/downloads/stem_error.h"
#include "protocol/api/frames.h"

namespace cuckoo::coordinator {
namespace {
constexpr size_t kMaxQueuedTasksPerWorker = 64;
/// They inherit the worker's low priority.
constexpr unsigned kThreadsPerTask = 4;

Error make_stopping_error() { return {ErrorCode::kUnavailable, "the coordinator is stopping"}; }
}  // namespace

RenderQueue::RenderQueue(Scheduler& scheduler, FrameReader& reader, RenderWorkers workers)
    : scheduler_(scheduler),
      reader_(reader),
      workers_(std::move(workers)),
      free_workers_(scheduler, workers_.thread_count),
      render_permits_(scheduler, std::max<size_t>(workers_.thread_count, 2) - 1),
      non_urgent_permits_(scheduler, std::max<size_t>(workers_.thread_count, 3) - 2),
      long_task_permits_(scheduler, std::max<size_t>(workers_.thread_count, 4) - 3) {}

RenderQueue::~RenderQueue() { *is_closed_ = true; }

std::function<Result<std::string>(const RenderQueue::Read&)> RenderQueue::make_blocking_reader()
    const {
  return [is_closed = is_closed_,
          post_to_loop = workers_.post_to_loop](const Read& read) -> Result<std::string> {
    // Unlike a condition variable, a promise never makes the event loop wait for a preempted
    // worker.
    const auto promise = std::make_shared<std::promise<Result<std::string>>>();
    auto reply = promise->get_future();
    post_to_loop([=] {
      read().then([promise](Result<std::string> bytes) { promise->set_value(std::move(bytes)); });
    });
    while (reply.wait_for(100ms) == std::future_status::timeout) {
      if (*is_closed) return make_stopping_error();
    }
    return reply.get();
  };
}

exporting::Take RenderQueue::make_take(const api::Take& take, exporting::PassSelection passes,
                                       AbandonmentCheck is_abandoned) {
  const pb::TakeDescription& description = take.description();
  const auto read_frames = [reader = &reader_, wait_for_read = make_blocking_reader(),
                            revision = take.revision(),
                            take_id = TakeId{description.room_id(), description.number()}](
                               const exporting::FrameRange& range) {
    Result<std::string> page =
        wait_for_read([=] { return reader->read_frames(take_id, range, revision); });
    if (!page) page = convert_stem_error(page.error());
    return api::extract_packets<exporting::StoredPacket>(parse_frame_page(page));
  };
  // A worker does not wait for the answer, and sees it at a later block.
  const auto check_cancelled = [is_abandoned = std::move(is_abandoned), is_closed = is_closed_,
                                is_cancelled = std::make_shared<std::atomic<bool>>(),
                                post_to_loop = workers_.post_to_loop]() -> Status {
    if (*is_closed) return make_stopping_error();
    if (*is_cancelled) return Error{ErrorCode::kUnavailable, "the download was abandoned"};
    if (is_abandoned) post_to_loop([=] { *is_cancelled = is_abandoned(); });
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
  if (render_permits_.get_waiter_count() >= kMaxQueuedTasksPerWorker * workers_.thread_count) {
    return Error{ErrorCode::kUnavailable, "this coordinator's render queue is full"};
  }
  return {};
}

Future<> RenderQueue::acquire_render_permit(int rank) {
  if (rank != kUrgentRank) co_await non_urgent_permits_.acquire_permit(std::nullopt, rank);
  co_await render_permits_.acquire_permit(std::nullopt, rank);
  co_return Unit();
}

void RenderQueue::release_render_permit(int rank) {
  render_permits_.release_permit();
  if (rank != kUrgentRank) non_urgent_permits_.release_permit();
}

Future<> RenderQueue::submit_task(int rank, std::function<void()> task) {
  co_await free_workers_.acquire_permit();
  const uint64_t task_id = next_task_id_++;
  Future<> completion = running_tasks_[task_id].get_future();
  const auto& post_task =
      rank == kUrgentRank ? workers_.post_to_urgent_worker : workers_.post_to_worker;
  post_task([this, task_id, task = std::move(task), post_to_loop = workers_.post_to_loop] {
    task();
    post_to_loop([this, task_id] { running_tasks_.extract(task_id).mapped().resolve({}); });
  });
  co_await completion;
  free_workers_.release_permit();
  co_return Unit();
}

}  // namespace cuckoo::coordinator
