#include "mixer/writer_thread.h"

#include "protocol/capture.h"

namespace cuckoo::mixer {
namespace {

/// The status visits every unsaved chunk.
constexpr size_t kSendsPerStatus = 5;
constexpr Duration kMaxStatusAge = 3s;

}  // namespace

WriterThread::WriterThread(const WriterThreadOptions& options,
                           const MixerOptions::FrameWriterFactory& create_frame_writer,
                           Callbacks callbacks, SpscQueue<FrameToSave>& frames,
                           SpscQueue<ReceiptRange>& receipts)
    : options_(options),
      callbacks_(std::move(callbacks)),
      status_time_(options.environment.scheduler.now()),
      frames_(frames),
      receipts_(receipts),
      writer_(create_frame_writer(
          options.environment,
          {.handle_saved_frames = std::bind_front(&WriterThread::push_receipts, this),
           .resolve_user_id = std::bind_front(&WriterThread::find_user_id, this),
           .fetch_map =
               [this](const std::string& address) {
                 options_.post_to_control([this, address] { callbacks_.fetch_map(address); });
               },
           .capture_authority = this})) {
  send_periodically();
}

void WriterThread::set_user_ids(RoomId room_id, std::shared_ptr<const UserIds> user_ids) {
  queue_task([this, room_id, user_ids = std::move(user_ids)] { user_ids_[room_id] = user_ids; });
}

void WriterThread::set_map(store::MapPointer map) {
  post_task([this, map = std::move(map)] { writer_->set_map(map); });
}

void WriterThread::release_room(RoomId room_id) {
  queue_task([this, room_id] {
    writer_->release_room(room_id);
    user_ids_.erase(room_id);
  });
}

Future<store::BlobKeys> WriterThread::list_saved_chunks(TakeId take_id) {
  const auto promise = listing_promises_.emplace(listing_promises_.end());
  post_task([this, take_id, promise] {
    options_.post_to_control([this, promise, keys = writer_->list_saved_chunks(take_id)]() mutable {
      promise->resolve(std::move(keys));
      listing_promises_.erase(promise);
    });
  });
  return promise->get_future();
}

void WriterThread::forget_take(TakeId take_id) {
  queue_task([this, take_id] { writer_->forget_take(take_id); });
}

store::WriterStatus WriterThread::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

store::GroupSet WriterThread::get_blocked_groups(Time now) const {
  const std::lock_guard lock(mutex_);
  return now - status_time_ > kMaxStatusAge ? ~store::GroupSet() : blocked_groups_;
}

void WriterThread::queue_task(Task task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  has_tasks_ = true;
}

void WriterThread::post_task(Task task) {
  queue_task(std::move(task));
  options_.post_to_writer([this] { run_tasks(); });
}

void WriterThread::run_tasks() {
  if (!has_tasks_) return;
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(tasks_);
    has_tasks_ = false;
  }
  for (const Task& task : tasks) task();
}

Future<std::optional<WriterThread::Permits>> WriterThread::resolve_fence(Query query) {
  const auto promise = fence_promises_.emplace(fence_promises_.end());
  options_.post_to_control([this, promise, query = std::move(query)] {
    // As a task, it follows a release of the room that the answer has seen.
    post_task([this, promise, permits = callbacks_.resolve_fence(query)] {
      promise->resolve(permits);
      fence_promises_.erase(promise);
    });
  });
  return promise->get_future();
}

void WriterThread::report_dropped_frames(RoomId room_id) {
  options_.post_to_control([this, room_id] { callbacks_.report_dropped_frames(room_id); });
}

Detached WriterThread::send_periodically() {
  Scheduler& scheduler = options_.environment.scheduler;
  for (size_t send_count = 0;; ++send_count) {
    co_await scheduler.sleep_for(store::FrameWriter::kSendInterval);
    collect_frames();
    push_receipts({});
    writer_->send_chunks();
    publish_status(send_count % kSendsPerStatus == 0);
  }
}

void WriterThread::publish_status(bool is_complete) {
  const store::GroupSet blocked_groups = writer_->get_blocked_groups();
  std::optional<store::WriterStatus> status;
  if (is_complete) status = writer_->get_status();
  // A room without frames must learn of a recovery as early as the room's other mixers do.
  if (is_complete && blocked_groups.any()) {
    for (const auto& [room_id, user_ids] : user_ids_) {
      if (blocked_groups[store::get_group_index(room_id)]) writer_->request_probes(room_id);
    }
  }
  const std::lock_guard lock(mutex_);
  if (status) status_ = *status;
  blocked_groups_ = blocked_groups;
  status_time_ = options_.environment.scheduler.now();
}

void WriterThread::collect_frames() {
  for (;; frames_.pop()) {
    const FrameToSave* frame = frames_.get_front();
    // After get_front(), so that every task from before the frame is visible.
    run_tasks();
    if (frame == nullptr) return;
    if (frame->releases_earlier_frames) writer_->release_room(frame->room_id);
    if (protocol::is_declaration(frame->stamp)) {
      save_declaration(*frame);
    } else {
      writer_->append_frame(frame->room_id, frame->member_id, frame->stamp,
                            frame->payload.get_bytes(), frame->receipt, frame->claim);
    }
  }
}

/// A declaration that is malformed, or is another instance's, is never acknowledged.
void WriterThread::save_declaration(const FrameToSave& frame) {
  const auto declaration = protocol::parse_declaration(frame.payload.get_bytes());
  if (!declaration || declaration->instance_id() != frame.claim.instance_id ||
      !user_ids_.contains(frame.room_id))
    return;
  writer_->append_declaration({frame.room_id, frame.stamp.take_number}, frame.member_id,
                              *declaration, frame.receipt);
}

void WriterThread::push_receipts(std::span<const ReceiptRange> receipts) {
  while (!waiting_receipts_.empty() && receipts_.try_push(waiting_receipts_.front()))
    waiting_receipts_.pop_front();
  for (const ReceiptRange& range : receipts) {
    if (!receipts_.try_push(range)) waiting_receipts_.push_back(range);
  }
}

std::string WriterThread::find_user_id(RoomId room_id, MemberId member_id) const {
  const auto room = user_ids_.find(room_id);
  if (room == user_ids_.end()) return "";
  const auto entry = std::ranges::find(*room->second, member_id, &UserIds::value_type::first);
  return entry == room->second->end() ? "" : entry->second;
}

void WriterThreadSet::set_map(const store::MapPointer& map) {
  for (WriterThread* writer : writers_) writer->set_map(map);
}

void WriterThreadSet::release_room(RoomId room_id) {
  if (WriterThread* writer = find_writer_(room_id)) writer->release_room(room_id);
}

Future<store::BlobKeys> WriterThreadSet::list_saved_chunks(TakeId take_id) {
  WriterThread* writer = find_writer_(take_id.room_id);
  return writer != nullptr ? writer->list_saved_chunks(take_id)
                           : make_ready_future(store::BlobKeys());
}

void WriterThreadSet::forget_take(TakeId take_id) {
  if (WriterThread* writer = find_writer_(take_id.room_id)) writer->forget_take(take_id);
}

store::WriterStatus WriterThreadSet::get_status() const {
  store::WriterStatus status;
  for (const WriterThread* writer : writers_) status += writer->get_status();
  return status;
}

bool WriterThreadSet::is_room_blocked(RoomId room_id) const {
  // Every check of a quiet room asks this, and the lookup of its writer misses the cache.
  if (!get_blocked_groups()[store::get_group_index(room_id)]) return false;
  const WriterThread* writer = find_writer_(room_id);
  return writer != nullptr &&
         writer->get_blocked_groups(scheduler_.now())[store::get_group_index(room_id)];
}

store::GroupSet WriterThreadSet::get_blocked_groups() const {
  store::GroupSet groups;
  for (const WriterThread* writer : writers_)
    groups |= writer->get_blocked_groups(scheduler_.now());
  return groups;
}

}  // namespace cuckoo::mixer
