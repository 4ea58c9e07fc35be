#pragma once

#include <deque>

#include "base/future.h"
#include "mixer/mixer.h"
#include "mixer/realtime/mix_thread.h"
#include "mixer/writer_thread.h"

namespace cuckoo::mixer {

/// The control thread's end of one mix thread and its writer thread.
class ThreadHandle {
 public:
  ThreadHandle(const MixerOptions& options, size_t index, const std::string& node_id,
               Environment environment, WriterThread::Callbacks writer_callbacks);

  /// Runs `task` on the mix thread, in order. It is destroyed on the control thread afterwards, so
  /// what it captures is never freed on the mix thread.
  Future<> post_task(MixThread::Task task);
  /// Passes on what did not fit in the queue, and completes the tasks that have run.
  void exchange_tasks();
  [[nodiscard]] bool has_rooms() const { return seat_count_ != 0; }
  /// True if the thread has no room and no task, so that there is nothing to exchange.
  [[nodiscard]] bool is_idle() const { return !has_rooms() && tasks_.empty(); }
  /// Resolves at the next post_task().
  Future<> wait_for_task() { return (task_posted_ = {}).get_future(); }

  /// Returns nullptr if the thread's session table is full.
  std::shared_ptr<MemberSession> create_session(const protocol::Key& session_key,
                                                const SocketAddress& address,
                                                const protocol::Key& path_token_key);

  MixThread& get_thread() { return thread_; }
  WriterThread& get_writer() { return writer_; }
  [[nodiscard]] size_t get_index() const { return index_; }
  [[nodiscard]] const pb::MixerEndpoint& get_endpoint() const { return endpoint_; }

  /// True if tasks have waited through about a second of exchanges.
  [[nodiscard]] bool is_hung() const { return stalled_exchange_count_ > 100; }

  [[nodiscard]] double get_stall_share() const { return thread_.get_stall_share(); }

  /// The most seats that try_add_seats() accepts.
  [[nodiscard]] int count_free_table_seats() const {
    return static_cast<int>(session_capacity_ - kMaxSeats - seat_count_);
  }
  /// Counts the seats of all rooms on the thread, standby ones included, against its tables.
  bool try_add_seats(uint32_t seat_count);
  void remove_seats(uint32_t seat_count) { seat_count_ -= seat_count; }

 private:
  static constexpr int kThreadIndexShift = 24;

  struct PostedTask {
    MixThread::Task task;
    Promise<> completion;
  };

  void fill_queue();

  const size_t index_;
  const size_t session_capacity_;
  const pb::MixerEndpoint endpoint_;
  MixThread thread_;
  WriterThread writer_;
  size_t seat_count_ = 0;
  /// Shared with the sessions' deleters. First in, first out, so that an id is rarely reused.
  std::shared_ptr<std::deque<uint32_t>> free_session_ids_ =
      std::make_shared<std::deque<uint32_t>>();
  /// The first `queued_task_count_` have been passed to the thread.
  std::deque<PostedTask> tasks_;
  Promise<> task_posted_;
  size_t queued_task_count_ = 0;
  size_t completed_task_count_ = 0;
  size_t stalled_exchange_count_ = 0;
};

}  // namespace cuckoo::mixer
