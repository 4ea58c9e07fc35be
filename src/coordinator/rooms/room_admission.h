#pragma once

#include "base/semaphore.h"
#include "coordinator/rooms/room_placer.h"

namespace cuckoo::coordinator {

/// Creates rooms, one per idempotency key.
class RoomAdmission {
 public:
  RoomAdmission(Environment environment, CreationKeys& keys, RoomPlacer& placer)
      : environment_(environment),
        keys_(keys),
        placer_(placer),
        permits_(environment.scheduler, kMaxConcurrentAdmissions) {}

  /// Resolves within a second of the caller's first attempt, which began `elapsed` ago.
  /// `idempotency_key` can be empty.
  Future<Result<pb::RoomState>> admit_room(const pb::RoomSettings& settings,
                                           const std::string& idempotency_key, Duration elapsed);

 private:
  /// Sheds new rooms when etcd slows down.
  static constexpr size_t kMaxConcurrentAdmissions = 64;
  static constexpr size_t kMinConcurrentAdmissions = 4;

  void adjust_concurrency(bool is_admitted);
  Future<Result<pb::RoomState>> run_admission(pb::RoomSettings settings,
                                              std::string idempotency_key, Time arrival_time);
  Future<Result<pb::RoomState>> create_room_once(pb::RoomSettings settings,
                                                 std::string idempotency_key, Time deadline);

  Environment environment_;
  CreationKeys& keys_;
  RoomPlacer& placer_;
  Semaphore permits_;
};

}  // namespace cuckoo::coordinator
