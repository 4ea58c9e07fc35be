#pragma once

#include "base/semaphore.h"
#include "base/token_bucket.h"
#include "coordinator/placement/room_placer.h"

namespace cuckoo::coordinator {

/// Creates rooms, one per idempotency key. A request with a key is refused only if etcd has shown
/// that no other request's room holds the key. Otherwise its outcome is unknown, or it is
/// rate limited, which says nothing about earlier requests.
class RoomAdmission {
 public:
  /// A room whose creation takes longer to commit is refused.
  static constexpr Duration kPlacementTimeout = 750ms;

  RoomAdmission(Environment environment, CreationKeys& keys, RoomPlacer& placer)
      : environment_(environment),
        keys_(keys),
        placer_(placer),
        permits_(environment.scheduler, kMaxConcurrentAdmissions) {}

  /// Resolves within a second of the caller's first attempt, which began `elapsed` ago.
  /// `idempotency_key` can be empty. If `is_overloaded`, only an existing room is returned.
  Future<Result<pb::RoomState>> admit_room(const pb::RoomSettings& settings,
                                           const std::string& idempotency_key, Duration elapsed,
                                           bool is_overloaded);

 private:
  /// Sheds new rooms when etcd slows down.
  static constexpr size_t kMaxConcurrentAdmissions = 64;
  static constexpr size_t kMinConcurrentAdmissions = 4;

  struct Request;

  static void answer_request(const Request& request, Result<pb::RoomState> state);
  void adjust_concurrency(bool is_admitted);
  /// Refuses `request`, unless its key has created a room.
  Detached shed_request(std::shared_ptr<Request> request, const char* reason);
  Detached run_admission(std::shared_ptr<Request> request);
  Future<Result<pb::RoomState>> place_room(std::shared_ptr<Request> request, Time deadline);
  /// Answers `request` if another request has created a room with its key.
  Future<> return_earlier_room(std::shared_ptr<Request> request);

  Environment environment_;
  CreationKeys& keys_;
  RoomPlacer& placer_;
  Semaphore permits_;
  /// In an overload most requests are shed, and reading the keys of all would overload etcd.
  TokenBucket shed_lookup_limit_{100, 500};
};

}  // namespace cuckoo::coordinator
