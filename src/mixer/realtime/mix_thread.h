#pragma once

#include <functional>

#include "base/mix_loop.h"
#include "base/receipt_range.h"
#include "mixer/realtime/datagram_router.h"
#include "mixer/realtime/room_schedule.h"

namespace cuckoo::mixer {

/// The loop of one mix thread: each poll runs the control thread's tasks, and then sends the
/// heartbeats or mixes a batch of due rooms.
///
/// The control thread uses only the constructor, the queues and the two atomic getters. It
/// calls the other functions from tasks, and keeps rooms and sessions alive while they are added.
class MixThread final : public MixLoop {
 public:
  using Task = std::function<void(MixThread&, Time now)>;

  /// `session_capacity` bounds the seats of all rooms, standby ones included.
  MixThread(uint32_t own_id, std::span<const protocol::Key> secrets, uint64_t random_seed,
            DatagramSender& socket, std::unique_ptr<engine::MixEngine> engine, size_t seat_limit,
            size_t session_capacity);

  void prefetch_receivers(std::span<const ByteSpan> datagrams) override {
    router_.prefetch_receivers(datagrams);
  }
  void receive_datagram(Time arrival_time, const SocketAddress& source,
                        ByteSpan datagram) override {
    router_.receive_datagram(arrival_time, source, datagram);
  }
  Time poll(Time now) override;

  ThreadContext& get_context() { return context_; }
  SpscQueue<Task*>& get_task_queue() { return tasks_; }
  SpscQueue<ReceiptRange>& get_receipt_queue() { return saved_receipts_; }
  [[nodiscard]] size_t get_completed_task_count() const {
    return completed_task_count_.load(std::memory_order_acquire);
  }

  /// As OverloadDetector::get_stall_share().
  [[nodiscard]] double get_stall_share() const {
    return stall_share_.load(std::memory_order_relaxed);
  }

  void add_room(MixRoom& room);
  /// Requires that the room's view is empty.
  void remove_room(MixRoom& room);
  void swap_view(Time now, MixRoom& room, std::shared_ptr<const RoomView>& view,
                 MixRoom::RetiredSessions& retired_sessions);
  /// No other session's id may equal this one's modulo the session capacity.
  void swap_session(MixRoom& room, size_t seat_index, std::shared_ptr<MemberSession>& session);
  /// Must follow anything that can change room.get_due_time().
  void reschedule_room(const MixRoom& room) { schedule_.reschedule_room(room); }

 private:
  void run_tasks(Time now);
  void send_heartbeats(Time now);
  void mix_due_rooms(Time now);
  /// Returns when to poll next.
  Time run_due_work(Time now);

  ThreadContext context_;
  SpscQueue<Task*> tasks_;
  SpscQueue<ReceiptRange> saved_receipts_;
  std::atomic<size_t> completed_task_count_ = 0;
  std::atomic<double> stall_share_ = 0;

  RoomSchedule schedule_;
  DatagramRouter router_;

  std::optional<Time> last_poll_;
  /// For how long this thread has run without getting a task.
  Duration control_silence_{};
  Time next_heartbeat_ = Time::min();
  size_t heartbeat_count_ = 0;
  bool has_just_sent_heartbeats_ = false;
  std::vector<std::array<engine::MemberJob, kMaxSeats>> member_jobs_;
};

}  // namespace cuckoo::mixer
