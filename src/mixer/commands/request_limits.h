#pragma once

#include <array>
#include <vector>

#include "base/result.h"
#include "base/token_bucket.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::mixer {

/// Limits a room's requests so that no member can use up the limit. The last `reserve` tokens are
/// for the backend, and as many before those for members that stay within their share of the rate.
class SharedLimit {
 public:
  SharedLimit(double tokens_per_second, int burst, int reserve);

  /// `issuer` is null for the backend. Users without a seat count as one member.
  bool try_consume(Time now, const pb::RoomState& state, const pb::TicketClaims* issuer);

 private:
  TokenBucket total_;
  /// By seat index, and one for users without a seat.
  std::vector<TokenBucket> shares_;
  int reserve_;
};

/// The rate limits of one room. With them a command's id stays among the recent events for as long
/// as it is retried, and the segments that are announced at one time fit in a Timeline.
class RequestLimits {
 public:
  /// Returns `decision`, which was made against `state`, or kRateLimited.
  Result<pb::RoomEvent> limit_decision(Time now, const pb::RoomState& state,
                                       const pb::TicketClaims* issuer,
                                       Result<pb::RoomEvent> decision);

 private:
  /// A command is decided again after each failed write, but pays only once.
  std::array<uint64_t, 16> paid_command_ids_{};
  size_t paid_count_ = 0;
  SharedLimit playback_limit_{3, 12, 1};
  SharedLimit setting_limit_{2, 24, 4};
  SharedLimit join_limit_{2, 20, 2};
  /// A rejection costs a write to etcd too.
  SharedLimit rejection_limit_{2, 16, 2};
};

}  // namespace cuckoo::mixer
