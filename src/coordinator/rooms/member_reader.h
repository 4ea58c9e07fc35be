#pragma once

#include "cluster/environment.h"
#include "coordinator/http/rate_limiter.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::coordinator {

/// Authorizes the requests of a member that do not reach the room's mixer.
class MemberReader {
 public:
  explicit MemberReader(Environment environment) : environment_(environment) {}

  /// Returns the record of the ticket's room. Fails with kPermissionDenied if the ticket is revoked
  /// or its user has no seat.
  Future<Result<pb::RoomRecord>> read_room(pb::TicketClaims ticket);

 private:
  static constexpr int kReadsPerSecond = 5;

  Environment environment_;
  RateLimiter limiter_{kReadsPerSecond, 4 * kReadsPerSecond};
};

}  // namespace cuckoo::coordinator
