#include "client/session/join_policy.h"

#include <algorithm>

#include "protocol/room_state.h"

namespace cuckoo::session {
namespace {

/// Replaces kRejoinTimeout while no mixer answers at all, so that no failover can be in progress.
constexpr Duration kLostMixersTimeout = 600ms;
/// Spreads the joins of such members, and leaves time for four round trips within 2 s.
constexpr Duration kLostMixersJoinBackoff = 100ms;
constexpr Duration kMinJoinBackoff = 250ms;
constexpr Duration kMaxJoinBackoff = 2s;
/// Applies while the mixers lack only etcd or the servers are overloaded, because every client of
/// the cluster then asks.
constexpr Duration kMaxSharedJoinBackoff = 8s;
/// Applies once an offline member has lost its seat, because then no mixer shows that it is back.
constexpr Duration kMaxOfflineJoinBackoff = 500ms;
/// A first join is given up after this long. A resumption never is.
constexpr Duration kFirstJoinTimeout = 15s;

}  // namespace

bool JoinPolicy::needs_rejoin() const {
  return has_lost_room() || media_.get_placement_monitor().has_primary_lost_etcd(scheduler_.now());
}

bool JoinPolicy::hears_no_mixer() const {
  return room_.has_joined() && get_primary_silence() > kLostMixersTimeout &&
         media_.get_links().get_last_received() < scheduler_.now() - kLostMixersTimeout;
}

Duration JoinPolicy::get_first_backoff() const {
  if (!room_.has_joined()) return {};
  return hears_no_mixer() ? kLostMixersJoinBackoff : kRejoinTimeout / 2;
}

bool JoinPolicy::has_lost_room() const {
  return get_primary_silence() > kRejoinTimeout || hears_no_mixer() ||
         media_.get_placement_monitor().is_primary_isolated(scheduler_.now()) ||
         has_missed_too_many_events();
}

bool JoinPolicy::has_missed_too_many_events() const {
  return media_.get_links().get_newest_sequence() >
         room_.get_state().sequence() + protocol::kRecentEventCount;
}

Duration JoinPolicy::get_max_backoff(bool has_sent_leave, bool is_overloaded) const {
  if (room_.has_joined() && get_primary_silence() > protocol::kMemberTimeout &&
      control_channel_.is_offline())
    return kMaxOfflineJoinBackoff;
  if (!room_.has_joined() || has_sent_leave) return kMaxJoinBackoff;
  const bool lacks_only_etcd = needs_rejoin() && !has_lost_room();
  return lacks_only_etcd || (is_overloaded && !control_channel_.is_offline())
             ? kMaxSharedJoinBackoff
             : kMaxJoinBackoff;
}

Duration JoinPolicy::get_next_backoff(Duration backoff, bool has_sent_leave,
                                      bool is_overloaded) const {
  return std::clamp(backoff * 2, kMinJoinBackoff, get_max_backoff(has_sent_leave, is_overloaded));
}

bool JoinPolicy::should_retry_join(const Error& error) const {
  const bool is_retriable = is_transient(error) || error.code == ErrorCode::kRateLimited ||
                            error.code == ErrorCode::kNoCapacity;
  // A credential that is no longer accepted does not end a session whose link may recover.
  if (room_.has_joined() && error.code == ErrorCode::kUnauthenticated) {
    return get_primary_silence() < protocol::kMemberTimeout && !has_missed_too_many_events();
  }
  return is_retriable &&
         (room_.has_joined() || scheduler_.now() - creation_time_ < kFirstJoinTimeout);
}

}  // namespace cuckoo::session
