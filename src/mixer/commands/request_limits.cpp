#include "mixer/commands/request_limits.h"

#include <algorithm>

#include "mixer/commands/command_rules.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {
namespace {
constexpr size_t kShareCount = kMaxSeats + 1;
constexpr int kShareBurst = 4;
}  // namespace

SharedLimit::SharedLimit(double tokens_per_second, int burst, int reserve)
    : total_(tokens_per_second, burst),
      shares_(kShareCount, TokenBucket(tokens_per_second / kShareCount, kShareBurst)),
      reserve_(reserve) {}

bool SharedLimit::try_consume(Time now, const pb::RoomState& state,
                              const pb::TicketClaims* issuer) {
  int required_count = 1;
  if (issuer != nullptr) {
    const pb::Member* member = protocol::find_member(state, issuer->user_id());
    TokenBucket& share = member != nullptr ? shares_.at(member->seat_index()) : shares_.back();
    required_count += share.try_consume(now) ? reserve_ : 2 * reserve_;
  }
  return TokenBucket(total_).try_consume(now, required_count) && total_.try_consume(now);
}

Result<pb::RoomEvent> RequestLimits::limit_decision(Time now, const pb::RoomState& state,
                                                    const pb::TicketClaims* issuer,
                                                    Result<pb::RoomEvent> decision) {
  if (is_rejected_by_state(decision) && !rejection_limit_.try_consume(now, state, issuer)) {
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
  if (limit.try_consume(now, state, issuer)) {
    paid_command_ids_[paid_count_++ % paid_command_ids_.size()] = command_id;
    return decision;
  }
  return Error{ErrorCode::kRateLimited,
               "each second a room accepts 3 playback commands, 2 others and 2 joins"};
}

}  // namespace cuckoo::mixer
