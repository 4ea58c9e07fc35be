#include "coordinator/render_queue.h"

#include <condition_variable>
#include <mutex>

#include "api/frames.h"

namespace cuckoo::coordinator {
namespace {
constexpr size_t kMaxQueuedTasksPerWorker = 64;
/// They inherit the worker's low priority.
constexpr unsigned kThreadsPerTask = 4;
}  // namespace

/// Passes frames from the event loop to blocked workers.
struct RenderQueue::Channel {
  std::mutex mutex;
  std::condition_variable changed;
  bool is_closed = false;
};

RenderQueue::RenderQueue(Scheduler& scheduler, TakeReader& reader, RenderWorkers workers)
    : reader_(reader),
      workers_(std::move(workers)),
      free_workers_(scheduler, workers_.thread_count),
      channel_(std::make_shared<Channel>()) {}

RenderQueue::~RenderQueue() {
  const std::scoped_lock lock(channel_->mutex);
  channel_->is_closed = true;
  channel_->changed.notify_all();
}

exporting::Take RenderQueue::make_take(const pb::TakeDescription& description) {
  const auto read_frames =
      [reader = &reader_, channel = channel_, post_to_loop = workers_.post_to_loop,
       take_id = TakeId{description.room_id(), description.number()}](
          const exporting::FrameRange& range) -> Result<std::vector<exporting::StoredPacket>> {
    const auto reply = std::make_shared<std::optional<Result<api::FramePage>>>();
    post_to_loop([=] {
      reader->read_frames(take_id, range).then([=](Result<api::FramePage> page) {
        const std::scoped_lock lock(channel->mutex);
        *reply = std::move(page);
        channel->changed.notify_all();
      });
    });
    std::unique_lock lock(channel->mutex);
    channel->changed.wait(lock, [&] { return reply->has_value() || channel->is_closed; });
    if (!reply->has_value()) return Error{ErrorCode::kUnavailable, "the coordinator is stopping"};
    lock.unlock();
    return api::extract_packets<exporting::StoredPacket>(std::move(**reply));
  };
  return {description, read_frames, kThreadsPerTask};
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
