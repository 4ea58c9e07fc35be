#pragma once

#include <deque>
#include <functional>

#include "base/frame.h"
#include "base/future.h"
#include "mixer/commands/arena_record.h"

namespace cuckoo::mixer {

/// Decides on an event, given the record that it would follow. May be called more than once. An
/// event that already has a sequence number is returned to the proposer and not appended.
using Proposal = std::function<Result<pb::RoomEvent>(const pb::RoomRecord&)>;

/// The proposals to a room's log: those that wait, and the batch that the write in progress
/// decides.
class ProposalQueue {
 public:
  struct Request {
    Proposal proposal;
    /// A rejection is recorded under it, unless it is 0, and with `cancels_join` for good.
    uint64_t command_id = 0;
    bool is_from_member = false;
    bool cancels_join = false;
    Promise<Result<pb::RoomEvent>> promise;
    Result<pb::RoomEvent> decision;
    /// It was part of a claim that may have committed just before another mixer's write.
    bool may_have_committed = false;
  };

  /// Fails `request`, and returns false, if the queue is full.
  bool try_add_request(Request request);
  /// Moves the oldest waiting request to the batch, and records a rejection in `draft` at `tick`.
  /// Returns the event that the caller must append to `draft`, or null.
  pb::RoomEvent* decide_next_request(pb::RoomRecord& draft, Tick tick);
  /// After a conflict: the batch is decided again.
  void requeue_batch(bool may_have_committed);
  /// The events of `record` replace the decided ones, whose positions may have moved.
  void finish_batch(const Status& status, const ArenaRecord& record);
  void fail_waiting_requests(const Error& error);

  [[nodiscard]] bool has_waiting_request() const { return !requests_.empty(); }
  [[nodiscard]] bool has_rejection_in_batch() const;

 private:
  /// Frees an entry of the queue, if it has an attempt that a later one repeats.
  void drop_retried_request(uint64_t new_command_id);

  std::deque<Request> requests_;
  std::vector<Request> batch_;
};

}  // namespace cuckoo::mixer
