#include "mixer/realtime/takeover_policy.h"

#include <algorithm>
#include <utility>

#include "mixer/realtime/failover_timing.h"
#include "mixer/realtime/room_view.h"

namespace cuckoo::mixer {
namespace {

void update_period(std::optional<Time>& start, bool is_active, Time now) {
  start = is_active ? std::optional(start.value_or(now)) : std::nullopt;
}

/// The evidence of the members who stream to a standby, under the current primary.
class Evidence {
 public:
  Evidence(Time now, const StandbyStatus& standby, std::span<const ClientEvidence> clients)
      : now_(now), standby_(standby), clients_(clients) {}

  [[nodiscard]] size_t count_streaming(const auto& predicate) const {
    return std::ranges::count_if(clients_, [&](const ClientEvidence& client) {
      return client.is_streaming_at(now_) && predicate(client);
    });
  }

  [[nodiscard]] bool has_majority_alarm() const {
    // Members who return from an outage together have old alarms.
    const size_t count = count_streaming([this](const ClientEvidence& client) {
      return is_alarmed(client) && client.alarm_time > standby_.room_time - kBackupAlarmTimeout;
    });
    return count >= 2 && is_majority(count);
  }

  [[nodiscard]] bool needs_backup() const {
    if (standby_.is_overloaded && !is_primary_unreachable()) return false;
    // A primary that works serves a minority of the members through this standby's relay.
    const size_t alarm_count =
        count_streaming([this](const ClientEvidence& client) { return is_alarmed(client); });
    if (standby_.primary_silence <= kBackupTimeout && !standby_.is_primary_overloaded &&
        !standby_.is_unheard && !is_majority(alarm_count))
      return false;
    const bool is_eager =
        standby_.is_next_in_rank && !standby_.is_saturated &&
        (standby_.is_primary_failing() || standby_.is_primary_overloaded || has_majority_alarm());
    const auto requests_backup = [&](const ClientEvidence& client) {
      return is_eager ||
             (is_alarmed(client) &&
              has_lasted(client, client.alarm_start, kBackupAlarmTimeout - client.round_trip));
    };
    const auto is_confirmed = [&](const ClientEvidence& client) {
      return requests_backup(client) &&
             has_lasted(client, client.confirmation_start, 2 * kFrameDuration);
    };
    // One member alone usually streams because of its own link.
    return count_streaming(requests_backup) >= (standby_.is_primary_failing() ? 1 : 2) ||
           count_streaming(is_confirmed) > 0;
  }

  [[nodiscard]] bool has_primary_failed() const {
    const Duration timeout = kOwnershipTimeout + get_rank_delay();
    const Duration silence = std::min(standby_.primary_silence, standby_.epoch_age);
    const int backoff_level = std::min(standby_.backoff_level, kMaxBackoffLevel);
    const auto count_confirmed = [&](Duration duration) {
      return count_streaming([&](const ClientEvidence& client) {
        return has_lasted(client, client.confirmation_start, duration);
      });
    };
    // An overload explains these alarms, and moves a room only to a healthier standby.
    if (!standby_.is_primary_overloaded &&
        is_majority(count_confirmed(kOwnershipTimeout + timeout + kAlarmBackoff * backoff_level)))
      return true;
    // Commands wait for the successor of a dead primary, so its backoff is short.
    const Duration silence_backoff = kOwnershipTimeout * backoff_level;
    if (silence <= timeout + silence_backoff) return false;
    // The packets must be newer than the timeout, or this standby may be the one that is cut off.
    const size_t witness_count = count_streaming([&](const ClientEvidence& client) {
      return client.alarm_start && silence - (now_ - *client.last_heard) > timeout - kFrameDuration;
    });
    return (silence < 2 * kOwnershipTimeout + silence_backoff && is_majority(witness_count)) ||
           count_confirmed(timeout) > 0;
  }

  /// Counts the members for whom a transfer is due within `lead`.
  [[nodiscard]] size_t count_transfers(Duration lead) const {
    return count_streaming([&](const ClientEvidence& client) {
      return has_lasted(client, client.transfer_start, get_transfer_delay(client) - lead);
    });
  }

 private:
  /// The alarms that a stall leaves behind are no evidence against a primary that runs again.
  [[nodiscard]] bool is_alarmed(const ClientEvidence& client) const {
    return client.alarm_start && (standby_.primary_silence > kBackupTimeout ||
                                  !client.is_alarm_explained_by(standby_.primary_stall));
  }

  /// True if the primary is not merely slow: this standby or most members have long not heard it.
  [[nodiscard]] bool is_primary_unreachable() const {
    if (standby_.primary_silence >= kBackupAlarmTimeout) return true;
    return !standby_.is_primary_overloaded && standby_.primary_silence <= kBackupTimeout &&
           is_majority(count_streaming([this](const ClientEvidence& client) {
             return is_alarmed(client) &&
                    has_lasted(client, client.alarm_start, kBackupAlarmTimeout);
           }));
  }

  /// A period counts only as far as packets have shown it.
  [[nodiscard]] bool has_lasted(const ClientEvidence& client, std::optional<Time> start,
                                Duration duration) const {
    const Time end = std::min(now_, *client.last_heard + kFrameDuration);
    return start && std::min(end - *start, standby_.epoch_age) >= duration;
  }

  [[nodiscard]] size_t count_connected() const {
    return std::ranges::count_if(clients_, [&](const auto& client) {
      // An alarmed member streams, so its silence shows sooner that it is gone.
      return client.last_heard > now_ - (client.alarm_start ? kOwnershipTimeout : kWitnessTimeout);
    });
  }

  [[nodiscard]] bool is_majority(size_t count) const { return 2 * count > count_connected(); }

  [[nodiscard]] Duration get_rank_delay() const {
    return standby_.is_next_in_rank ? Duration() : kRankDelay;
  }

  [[nodiscard]] Duration get_transfer_delay(const ClientEvidence& client) const {
    // The first standby may wait kOwnershipTimeout for its last member.
    const Duration delay =
        kWarmUpTime + (standby_.is_next_in_rank ? Duration() : kOwnershipTimeout + kRankDelay);
    const bool is_urgent =
        standby_.command_wait >= get_rank_delay() && !standby_.is_primary_overloaded;
    if (is_urgent || !protocol::is_transient(client.primary_rank)) return delay;
    return delay + from_seconds(to_seconds(kSlowTransferTimeout) * (1 + standby_.transfer_order));
  }

  const Time now_;
  const StandbyStatus& standby_;
  const std::span<const ClientEvidence> clients_;
};

}  // namespace

bool StandbyStatus::is_primary_failing() const {
  const Duration silence = std::min(primary_silence, epoch_age);
  return silence > kBackupTimeout && silence < 2 * kOwnershipTimeout;
}

void ClientEvidence::record_packet(Time arrival_time, const protocol::UplinkPacket& packet,
                                   protocol::HealthRank own_rank,
                                   protocol::HealthRank min_primary_rank) {
  if (!is_streaming_at(arrival_time)) alarm_start = confirmation_start = transfer_start = {};
  if (packet.alarm_time && *packet.alarm_time != alarm_time) {
    alarm_time = *packet.alarm_time;
    alarm_start = confirmation_start = {};
  }
  if (!last_heard) first_heard = arrival_time;
  last_heard = arrival_time;
  is_streaming = packet.is_streaming;
  // Both standbys would otherwise be due at once when a slow transfer turns into a quick one.
  const protocol::HealthRank rank = std::max(packet.primary_health_rank, min_primary_rank);
  if (std::exchange(primary_rank, rank) != rank) transfer_start.reset();
  if (packet.report) round_trip = packet.report->round_trip;
  update_period(alarm_start, packet.alarm_time.has_value(), arrival_time);
  update_period(confirmation_start, packet.is_alarm_confirmed, arrival_time);
  update_period(transfer_start, primary_rank < own_rank, arrival_time);
}

bool ClientEvidence::is_streaming_at(Time now) const {
  return is_streaming && now - *last_heard <= kStreamTimeout;
}

bool ClientEvidence::is_alarm_explained_by(const PeerStall& stall) const {
  return alarm_start > stall.start_time &&
         *last_heard - round_trip - 2 * kFrameDuration < stall.end_time;
}

bool needs_backup_for_all(Time now, const StandbyStatus& standby,
                          std::span<const ClientEvidence> clients) {
  return standby.is_primary_failing() || Evidence(now, standby, clients).has_majority_alarm();
}

StandbyAction choose_standby_action(Time now, const StandbyStatus& standby,
                                    std::span<const ClientEvidence> clients) {
  const Evidence evidence(now, standby, clients);
  if (evidence.count_streaming([](const ClientEvidence&) { return true; }) == 0)
    return StandbyAction::kIdle;
  if (evidence.has_primary_failed()) return StandbyAction::kTakeOver;
  if (evidence.count_transfers({}) >= std::max<size_t>(standby.member_count, 1) ||
      evidence.count_transfers(standby.is_next_in_rank ? -kOwnershipTimeout : Duration()) > 0)
    return StandbyAction::kHandOver;
  // A successor's deadline can be ticks ahead of the primary's, so it sends before it owns.
  const bool is_warming_up = evidence.count_transfers(kWarmUpTime) > 0;
  return is_warming_up || evidence.needs_backup() ? StandbyAction::kBackUp : StandbyAction::kWatch;
}

}  // namespace cuckoo::mixer
