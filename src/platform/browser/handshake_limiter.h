#pragma once

#include <vector>

#include "base/random.h"
#include "base/token_bucket.h"
#include "platform/server/connection_table.h"

namespace cuckoo::platform {

/// Bounds the QUIC connections that clients without a ticket can hold at once. Forged
/// source addresses cost other clients only a round trip, and one client only a tenth of the rate.
class HandshakeLimiter {
 public:
  static constexpr int kUnvalidatedBurst = 50;
  static constexpr int kClientBurst = 100;

  /// If this fails, the client must first prove its address by a Retry.
  bool admit_unvalidated(Time now) { return unvalidated_limit_.try_consume(now); }

  bool admit_validated(Time now, const SocketAddress& address) {
    uint64_t hash = salt_;
    for (const uint8_t byte : get_client_id(address)) hash = SeededRandom(hash + byte)();
    return client_limits_[hash % client_limits_.size()].try_consume(now) &&
           total_limit_.try_consume(now);
  }

 private:
  const uint64_t salt_ = SecureRandom()();
  TokenBucket unvalidated_limit_{25, kUnvalidatedBurst};
  TokenBucket total_limit_{250, 250};
  /// By the hash of a client's address.
  std::vector<TokenBucket> client_limits_{1024, TokenBucket(25, kClientBurst)};
};

}  // namespace cuckoo::platform
