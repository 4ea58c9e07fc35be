#pragma once

#include <array>
#include <map>

#include "base/result.h"
#include "base/token_bucket.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::mixer {

/// Limits a room's requests so that no member can use up the limit. The last `reserve` tokens are
/// for the backend, and as many before those for members that stay within their share of the rate.
/// Such members have `extra_burst` more, so that all of them can send at once.
class SharedLimit {
 public:
  SharedLimit(double tokens_per_second, int burst, int reserve, int extra_burst);

  /// `issuer` is null for the backend.
  bool try_consume(Time now, const pb::TicketClaims* issuer);

 private:
  TokenBucket total_;
  TokenBucket extra_;
  TokenBucket full_share_;
  /// By user id. Full ones are dropped.
  std::map<std::string, TokenBucket> shares_;
  int reserve_;
};

/// The rate limits of one room. With them the segments that are announced at one time fit in a
/// Timeline.
class RequestLimits {
 public:
  /// Returns `decision`, which was made against `state`, or kRateLimited.
  Result<pb::RoomEvent> limit_decision(Time now, const pb::TicketClaims* issuer,
                                       Result<pb::RoomEvent> decision);

 private:
  /// A command is decided again after each failed write, but pays only once.
  std::array<uint64_t, 16> paid_command_ids_{};
  size_t paid_count_ = 0;
  SharedLimit playback_limit_{3, 12, 1, 0};
  SharedLimit setting_limit_{2, 24, 4, 16};
  SharedLimit join_limit_{2, 20, 2, 16};
  /// A rejection costs a write to etcd too.
  SharedLimit rejection_limit_{2, 16, 2, 8};
};

}  // namespace cuckoo::mixer
