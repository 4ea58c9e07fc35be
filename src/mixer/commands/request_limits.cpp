#include "mixer/commands/request_limits.h"

#include <algorithm>

#include "base/frame.h"
#include "base/ids.h"
#include "mixer/commands/command_rules.h"

namespace cuckoo::mixer {
namespace {
constexpr size_t kShareCount = kMaxSeats + 1;
constexpr int kShareBurst = 4;
}  // namespace

SharedLimit::SharedLimit(double tokens_per_second, int burst, int reserve, int extra_burst)
    : total_(tokens_per_second, burst),
      extra_(tokens_per_second, extra_burst),
      full_share_(tokens_per_second / kShareCount, kShareBurst),
      reserve_(reserve) {}

bool SharedLimit::try_consume(Time now, const pb::TicketClaims* issuer) {
  if (issuer == nullptr) return total_.try_consume(now);
  std::erase_if(shares_, [now](const auto& entry) {
    return TokenBucket(entry.second).try_consume(now, kShareBurst);
  });
  const bool is_within_share =
      shares_.try_emplace(issuer->user_id(), full_share_).first->second.try_consume(now);
  if (TokenBucket(total_).try_consume(now, 1 + (is_within_share ? reserve_ : 2 * reserve_)))
    return total_.try_consume(now);
  return is_within_share && extra_.try_consume(now);
}

Result<pb::RoomEvent> RequestLimits::limit_decision(Time now, const pb::TicketClaims* issuer,
                                                    Result<pb::RoomEvent> decision) {
  if (is_rejected_by_state(decision) && !rejection_limit_.try_consume(now, issuer)) {
    return Error{ErrorCode::kRateLimited,
                 "the room has rejected more than 2 requests a second; the last because " +
                     decision.error().message};
  }
  if (!decision || decision->sequence() != 0) return decision;
  const pb::CommandKind kind = decision->command().kind();
  SharedLimit& limit = kind <= pb::COMMAND_STOP   ? playback_limit_
                       : kind == pb::COMMAND_JOIN ? join_limit_
                                                  : setting_limit_;
  const uint64_t command_id = decision->command().id();
  if (command_id != 0 && std::ranges::count(paid_command_ids_, command_id) > 0) return decision;
  if (limit.try_consume(now, issuer)) {
    paid_command_ids_[paid_count_++ % paid_command_ids_.size()] = command_id;
    return decision;
  }
  return Error{ErrorCode::kRateLimited,
               "each second a room accepts 3 playback commands, 2 others and 2 joins"};
}

}  // namespace cuckoo::mixer
