#pragma once

#include "coordinator/room_placer.h"
#include "coordinator/semaphore.h"

namespace cuckoo::coordinator {

/// Creates rooms, one per idempotency key.
///
/// A room id is never derived from the key: a late retry would create a closed room again, and its
/// takes would collide with the finished ones. Each request places a room with a random id, and
/// then claims the key in etcd. The loser of a race closes its own room and returns the winner's.
class RoomAdmission {
 public:
  static constexpr Duration kKeyRetention = 10min;

  RoomAdmission(Environment environment, RoomPlacer& placer)
      : environment_(environment),
        placer_(placer),
        permits_(environment.scheduler, kMaxConcurrentAdmissions) {}

  /// Resolves within a second of the caller's first attempt, which began `elapsed` ago.
  /// `idempotency_key` can be empty.
  Future<Result<pb::RoomState>> admit_room(const pb::RoomSettings& settings,
                                           const std::string& idempotency_key, Duration elapsed);

 private:
  /// Sheds new rooms, which need several writes each, when etcd slows down.
  static constexpr size_t kMaxConcurrentAdmissions = 64;

  Future<Result<pb::RoomState>> run_admission(pb::RoomSettings settings,
                                              std::string idempotency_key, Time arrival_time);
  Future<Result<pb::RoomState>> create_room_once(pb::RoomSettings settings, std::string etcd_key,
                                                 Time deadline);
  /// Fails with kNotFound if the key is unused.
  Future<Result<pb::RoomState>> find_created_room(pb::RoomSettings settings, std::string etcd_key);
  Future<Result<metadata::LeaseId>> get_lease();

  Environment environment_;
  RoomPlacer& placer_;
  Semaphore permits_;
  /// Shared by the keys that are claimed until `lease_rotation_time_`.
  metadata::LeaseId lease_id_ = 0;
  Time lease_rotation_time_ = Time::min();
  std::vector<Promise<Result<metadata::LeaseId>>> lease_waiters_;
};

}  // namespace cuckoo::coordinator
