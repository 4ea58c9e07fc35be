#include "mixer/thread_handle.h"

#include <bit>

#include "base/check.h"

namespace cuckoo::mixer {
namespace {

pb::MixerEndpoint make_endpoint(const MixerOptions& options, size_t index,
                                const std::string& node_id, Random& random) {
  pb::MixerEndpoint endpoint;
  endpoint.set_id(1 + random.draw_index(std::numeric_limits<uint32_t>::max()));
  endpoint.set_node_id(node_id);
  for (const SocketAddress& address : options.threads[index].advertised_addresses)
    endpoint.add_media_addresses(format_socket_address(address));
  for (const SocketAddress& address : options.tunnel_addresses)
    endpoint.add_tunnel_addresses(format_socket_address(address));
  if (options.browser_port != 0) endpoint.set_browser_port(options.browser_port);
  if (!options.websocket_url.empty()) endpoint.set_websocket_url(options.websocket_url);
  return endpoint;
}

WriterThreadOptions make_single_threaded_options(Environment environment) {
  const auto post_task = [&scheduler = environment.scheduler](std::function<void()> task) {
    scheduler.schedule_after({}, std::move(task));
  };
  return {{environment.scheduler, environment.random, environment.transport}, post_task, post_task};
}

}  // namespace

ThreadHandle::ThreadHandle(const MixerOptions& options, size_t index, const std::string& node_id,
                           Environment environment, WriterThread::Callbacks writer_callbacks)
    : index_(index),
      // A thread is a standby of about twice as many seats as it serves.
      session_capacity_(std::bit_ceil(size_t{4} * options.thread_seat_limit + kMaxSeats)),
      endpoint_(make_endpoint(options, index, node_id, environment.random)),
      thread_(endpoint_.id(), options.list_secrets(), environment.random(),
              *options.threads[index].socket, options.create_engine(session_capacity_),
              options.thread_seat_limit, session_capacity_),
      writer_(
          options.threads[index].writer_thread.value_or(make_single_threaded_options(environment)),
          options.create_frame_writer, std::move(writer_callbacks),
          thread_.get_context().frames_to_save, thread_.get_receipt_queue()) {
  CUCKOO_CHECK(index < 256 && session_capacity_ < (1U << kThreadIndexShift));
  for (uint32_t id = 1; id <= session_capacity_; ++id) free_session_ids_->push_back(id);
}

Future<> ThreadHandle::post_task(MixThread::Task task) {
  tasks_.push_back({std::move(task)});
  fill_queue();
  task_posted_.resolve({});
  return tasks_.back().completion.get_future();
}

void ThreadHandle::fill_queue() {
  while (queued_task_count_ < tasks_.size() &&
         thread_.get_task_queue().try_push(&tasks_[queued_task_count_].task)) {
    ++queued_task_count_;
  }
}

void ThreadHandle::exchange_tasks() {
  stalled_exchange_count_ += !tasks_.empty();
  for (const size_t completed = thread_.get_completed_task_count();
       completed_task_count_ < completed; ++completed_task_count_) {
    const Promise<> completion = tasks_.front().completion;
    tasks_.pop_front();
    --queued_task_count_;
    stalled_exchange_count_ = 0;
    completion.resolve({});
  }
  fill_queue();
}

std::shared_ptr<MemberSession> ThreadHandle::create_session(const protocol::Key& session_key,
                                                            const SocketAddress& address,
                                                            const protocol::Key& path_token_key) {
  if (free_session_ids_->empty()) return nullptr;
  const uint32_t id = free_session_ids_->front();
  free_session_ids_->pop_front();
  // The next id of the same table slot. It skips 0, which means "no session".
  uint32_t next_id = (id + session_capacity_) % (1U << kThreadIndexShift);
  if (next_id == 0) next_id = session_capacity_;
  return {new MemberSession(
              MemberLink(index_ << kThreadIndexShift | id, session_key, address, path_token_key)),
          [free_ids = free_session_ids_, next_id](const MemberSession* session) {
            free_ids->push_back(next_id);
            delete session;
          }};
}

bool ThreadHandle::try_add_seats(uint32_t seat_count) {
  if (std::cmp_greater(seat_count, count_free_table_seats())) return false;
  seat_count_ += seat_count;
  return true;
}

}  // namespace cuckoo::mixer
