#include "client/session/placement_monitor.h"

namespace cuckoo::session {
namespace {

/// No room is placed again before its primary has lacked etcd for this long.
constexpr Duration kMinEtcdOutageForRecovery = 3s;
/// For this long after a command has failed, the member looks for another placement.
constexpr Duration kFailedCommandRejoinPeriod = 3s;

}  // namespace

bool PlacementMonitor::is_primary_isolated(Time now) const {
  const auto silent_count = std::ranges::count_if(links_, [&](const MixerLink& link) {
    return !links_.is_primary(link) && link.is_silent(now);
  });
  return (links_.get_primary_status().health_rank != protocol::HealthRank::kFull &&
          silent_count + 1 == std::ranges::ssize(links_)) ||
         (silent_count > 0 && has_primary_lost_etcd(now));
}

bool PlacementMonitor::is_rejoin_requested(Time now) const {
  const MixerLink::MixerStatus& primary = links_.get_primary_status();
  // A standby that has etcd takes the room over instead.
  return primary.has_lost_etcd && primary.may_be_replaced &&
         std::ranges::all_of(links_, [now](const MixerLink& link) {
           return link.get_status().has_lost_etcd || link.is_silent(now);
         });
}

bool PlacementMonitor::has_primary_lost_etcd(Time now) const {
  if (is_rejoin_requested(now)) return true;
  const bool suspects_recovery = links_.get_primary_status().may_be_replaced ||
                                 failed_command_time_ > now - kFailedCommandRejoinPeriod;
  return now - primary_etcd_time_ >
         (suspects_recovery ? kMinEtcdOutageForRecovery : protocol::kMemberLeaseDuration);
}

bool PlacementMonitor::take_replacement_report() {
  const bool is_reported = links_.get_primary_status().may_be_replaced;
  return !std::exchange(has_taken_replacement_report_, is_reported) && is_reported;
}

}  // namespace cuckoo::session
