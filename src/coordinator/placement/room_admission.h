#pragma once

#include "base/semaphore.h"
#include "coordinator/placement/room_placer.h"

namespace cuckoo::coordinator {

/// Creates rooms, one per idempotency key. A request with a key is refused only if etcd has shown
/// that no other request's room holds the key. Otherwise its outcome is unknown, or it is
/// rate limited, which says nothing about earlier requests.
class RoomAdmission {
 public:
  /// A room whose creation takes longer to commit is refused.
  static constexpr Duration kPlacementTimeout = 750ms;

  RoomAdmission(Environment environment, const cluster::NodeDirectory& directory,
                CreationKeys& keys, RoomPlacer& placer)
      : environment_(environment),
        keys_(keys),
        placer_(placer),
        permits_(environment.scheduler, kMaxConcurrentAdmissions),
        lookup_budget_(environment.scheduler, directory, kLookupBudget) {}

  /// Resolves within a second of the caller's first attempt, which began `elapsed` ago.
  /// `idempotency_key` can be empty. If `is_overloaded`, only an existing room is returned.
  Future<Result<pb::RoomState>> admit_room(const pb::RoomSettings& settings,
                                           const std::string& idempotency_key, Duration elapsed,
                                           bool is_overloaded);

 private:
  /// Sheds new rooms when etcd slows down.
  static constexpr size_t kMaxConcurrentAdmissions = 64;
  static constexpr size_t kMinConcurrentAdmissions = 4;
  /// A token is one read of the key of a request that is slow, or is shed in an overload.
  static constexpr RetryBudget::Options kLookupBudget{
      .tokens_per_success = 0.1, .cluster_tokens_per_second = 30, .cluster_burst = 600};

  struct Request;

  static void answer_request(const Request& request, Result<pb::RoomState> state);
  void adjust_concurrency(bool is_admitted);
  /// Refuses `request`, unless its key has created a room.
  Detached shed_request(std::shared_ptr<Request> request, const char* reason);
  Detached run_admission(std::shared_ptr<Request> request);
  Future<Result<pb::RoomState>> place_room(std::shared_ptr<Request> request, Time deadline);
  /// Calls return_earlier_room() while the offer that must end by `deadline` is slow.
  Detached look_up_slow_request(std::shared_ptr<Request> request, Time deadline);
  /// Answers `request` if another request has created a room with its key.
  Future<> return_earlier_room(std::shared_ptr<Request> request);

  Environment environment_;
  CreationKeys& keys_;
  RoomPlacer& placer_;
  Semaphore permits_;
  RetryBudget lookup_budget_;
};

}  // namespace cuckoo::coordinator
