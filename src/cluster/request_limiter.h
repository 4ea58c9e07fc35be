#pragma once

#include <array>
#include <functional>

#include "base/semaphore.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::cluster {

/// In the order in which queued requests are served.
enum class WorkClass {
  /// What a room needs during a song, and whatever has no other class.
  kSinging,
  /// Tickets, joins, and the commands between songs.
  kJoining,
  kNewRoom,
};

inline WorkClass get_request_class(const pb::RoomCommandRequest& request) {
  const pb::CommandKind kind = request.command().kind();
  return kind == pb::COMMAND_SET_SONG || kind == pb::COMMAND_SET_READY ? WorkClass::kJoining
                                                                       : WorkClass::kSinging;
}

inline WorkClass get_request_class(const pb::RoomJoinRequest& request) {
  return request.join().is_resumption() ? WorkClass::kSinging : WorkClass::kJoining;
}

/// Bounds the requests in progress, and queues the others. The queue absorbs a burst or an etcd
/// election. Once it has been non-empty for longer, requests time out before clients hedge them.
/// That is judged for each class, so an overload of later classes sheds none of the first.
class RequestLimiter {
 public:
  static constexpr size_t kMaxQueuedRequests = 8192;
  static constexpr Duration kBurstQueueTimeout = 2500ms;
  static constexpr Duration kOverloadQueueTimeout = 100ms;
  static constexpr Duration kSheddingHoldTime = 1s;
  /// Longer than a garbage collection of etcd, and below the delay after which clients hedge.
  static constexpr Duration kBacklogAge = 350ms;

  RequestLimiter(Scheduler& scheduler, size_t max_request_count)
      : scheduler_(scheduler), permits_(scheduler, max_request_count) {}

  /// After success the caller must call finish_request(). A request that has queued for
  /// kOverloadQueueTimeout fails if `is_abandoned`, which can be null, then returns true.
  Future<Status> start_request(WorkClass work_class = WorkClass::kSinging,
                               std::function<bool()> is_abandoned = nullptr) {
    const Time arrival_time = scheduler_.now();
    const int rank = static_cast<int>(work_class);
    bool has_permit = false;
    if ((work_class != WorkClass::kNewRoom || !has_backlog()) &&
        (permits_.get_waiter_count() < kMaxQueuedRequests || permits_.evict_waiter_after(rank))) {
      for (int index = rank; index < std::ssize(queues_); ++index) {
        if (!permits_.has_waiter_up_to(index)) queues_[index].start_time = scheduler_.now();
      }
      const bool is_shedding = has_queued_for(rank, kBurstQueueTimeout) || is_shedding_held(rank);
      has_permit = co_await permits_.acquire_permit(
          is_shedding ? kOverloadQueueTimeout : kBurstQueueTimeout, rank);
      // Shedding empties the queue now and then, which is not the end of the overload.
      for (int index = rank; !has_permit && is_shedding && index < std::ssize(queues_); ++index)
        queues_[index].shedding_end_time = scheduler_.now() + kSheddingHoldTime;
    }
    if (has_permit && is_abandoned && scheduler_.now() - arrival_time >= kOverloadQueueTimeout &&
        is_abandoned()) {
      finish_request();
      has_permit = false;
    }
    if (has_permit) co_return Status();
    co_return Error{ErrorCode::kRateLimited,
                    "the control plane is overloaded: too many requests are queued"};
  }

  void finish_request() { permits_.release_permit(); }
  void set_max_request_count(size_t count) { permits_.set_permit_count(count); }

  [[nodiscard]] bool is_overloaded() const { return has_queued_for(kLastRank, kBurstQueueTimeout); }
  /// True if the requests that are already admitted need all the capacity.
  [[nodiscard]] bool has_backlog() const {
    return has_queued_for(kLastRank, kBacklogAge) || is_shedding_held(kLastRank);
  }

 private:
  static constexpr int kLastRank = static_cast<int>(WorkClass::kNewRoom);

  /// The requests of one class and of the classes before it.
  struct Queue {
    /// When it was last empty.
    Time start_time;
    Time shedding_end_time = Time::min();
  };

  [[nodiscard]] bool has_queued_for(int rank, Duration duration) const {
    return permits_.has_waiter_up_to(rank) &&
           scheduler_.now() - queues_[rank].start_time >= duration;
  }
  [[nodiscard]] bool is_shedding_held(int rank) const {
    return scheduler_.now() < queues_[rank].shedding_end_time;
  }

  Scheduler& scheduler_;
  Semaphore permits_;
  /// By rank.
  std::array<Queue, kLastRank + 1> queues_;
};

}  // namespace cuckoo::cluster
