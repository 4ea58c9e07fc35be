#include "harness/checker/client_view.h"

#include <bit>
#include <span>

namespace cuckoo::checker {
namespace {

using history::ClientEventKind;
using history::DeliveryStatus;

constexpr Tick kMaxTickCount = history::kNever / kFrameDuration;

bool is_scripted(DeliveryStatus delivery) {
  return delivery == DeliveryStatus::kHeld || delivery == DeliveryStatus::kDropped;
}

/// False for a resend, and for a copy to a mixer that did not mix the tick.
bool is_live(const history::UplinkRecord& uplink, const TickRecords& tick) {
  return uplink.send_time < tick.first_send_time + 1ms &&
         (tick.mix == nullptr || tick.mix->mixer_id == uplink.mixer_id);
}

void add_arrival(std::span<TickRecords::Arrival> arrivals, const history::UplinkRecord& uplink) {
  for (TickRecords::Arrival& arrival : arrivals) {
    if (arrival.mixer_id != uplink.mixer_id && arrival.mixer_id != 0) continue;
    arrival = {uplink.mixer_id, std::min(arrival.time, uplink.arrival_time)};
    break;
  }
}

}  // namespace

ClientView::ClientView(const history::ClientHistory& client, const history::RunHistory& run,
                       const RoomClockMap& clock)
    : records(client),
      presence(client.joins.empty() ? history::kNever : client.joins.front().time,
               std::min(client.end_time, run.duration)),
      first_tick(UINT32_MAX) {
  Tick last_tick = 0;
  const auto extend_range = [&](const auto& table) {
    for (const auto& row : table) {
      first_tick = std::min(first_tick, row.tick);
      last_tick = std::max(last_tick, row.tick);
    }
  };
  extend_range(client.captures);
  extend_range(client.mixes);
  extend_range(client.playouts);
  if (first_tick > last_tick) return;
  if (is_disconnected({presence.end, presence.end}) && clock.has_samples()) {
    // An app that ends while it is suspended has no records of its last ticks.
    const Duration unrecorded_time = presence.end - clock.get_true_time(get_tick_end(last_tick));
    last_tick += std::max<int64_t>(0, unrecorded_time / kFrameDuration);
  }
  ticks_.resize(std::min(last_tick - first_tick, kMaxTickCount) + 1);

  for (const history::CaptureRecord& capture : client.captures) {
    if (TickRecords* tick = find_records(capture.tick)) tick->capture = &capture;
  }
  for (const history::PlayoutRecord& playout : client.playouts) {
    if (TickRecords* tick = find_records(playout.tick)) tick->playout = &playout;
  }
  index_mixes();
  index_uplinks();
  mark_disconnections(clock);
  mark_link_changes();
}

TickRecords* ClientView::find_records(Tick tick) {
  return tick - first_tick < ticks_.size() ? &ticks_[tick - first_tick] : nullptr;
}

void ClientView::index_mixes() {
  for (const history::MixRecord& mix : records.mixes) {
    TickRecords* tick = find_records(mix.tick);
    if (tick == nullptr || mix.is_repair) continue;
    if (tick->mix == nullptr) {
      tick->mix = &mix;
      tick->is_downlink_scripted = is_scripted(mix.delivery);
    } else if (get_epoch(mix) != get_epoch(*tick->mix)) {
      if (std::popcount(mix.mixed_seats) > std::popcount(tick->mix->mixed_seats)) {
        tick->other_mix = std::exchange(tick->mix, &mix);
        tick->is_downlink_scripted = is_scripted(mix.delivery);
      } else if (tick->other_mix == nullptr) {
        tick->other_mix = &mix;
      }
    }
  }
}

void ClientView::index_uplinks() {
  for (const history::UplinkRecord& uplink : records.uplinks) {
    TickRecords* tick = find_records(uplink.tick);
    if (tick == nullptr) continue;
    tick->first_send_time = std::min(tick->first_send_time, uplink.send_time);
    if (uplink.delivery != DeliveryStatus::kDelivered && uplink.delivery != DeliveryStatus::kHeld)
      continue;
    add_arrival(tick->arrivals, uplink);
    if (uplink.is_alarmed) add_arrival(tick->alarmed_arrivals, uplink);
  }
  for (const history::UplinkRecord& uplink : records.uplinks) {
    TickRecords* tick = find_records(uplink.tick);
    if (tick != nullptr && is_scripted(uplink.delivery) && is_live(uplink, *tick)) {
      tick->is_uplink_scripted = true;
    }
  }
}

void ClientView::mark_disconnections(const RoomClockMap& clock) {
  if (records.client_events.empty()) return;
  // A mix frame that is sent to an abandoned address or a suspended app leaves no record.
  const Duration margin = records.description.round_trip + 2 * kFrameDuration;
  for (size_t index = 0; index < ticks_.size(); ++index) {
    const Duration time = clock.get_true_time(get_tick_end(first_tick + index));
    if (is_disconnected({time - margin, time + margin})) {
      ticks_[index].is_downlink_scripted = ticks_[index].is_disconnected = true;
    }
    if (has_event(ClientEventKind::kOutage, {time - margin, time})) {
      ticks_[index].is_uplink_scripted = true;
    }
  }
}

void ClientView::mark_link_changes() {
  if (records.client_events.empty()) return;
  // A step in a link's delay holds packets until the deadlines adapt. It exempts only ticks that
  // were mixed, and so never the silence of a failed mixer.
  constexpr Duration kAdaptationTime = 1s;
  for (TickRecords& tick : ticks_) {
    if (tick.mix == nullptr) continue;
    const Duration time = tick.mix->departure_time;
    if (has_event(ClientEventKind::kLinkChange, {time, time}) ==
        has_event(ClientEventKind::kLinkChange, {time - kAdaptationTime, time - kAdaptationTime})) {
      continue;
    }
    const history::Timestamp arrival_time = tick.get_arrival_time(tick.mix->mixer_id);
    tick.is_uplink_scripted |= arrival_time > time && arrival_time != history::kNever;
    tick.is_downlink_scripted |= tick.playout != nullptr && tick.playout->is_concealed;
  }
}

uint8_t ClientView::get_seat_index(Duration time) const {
  uint8_t seat_index = records.joins.empty() ? 0 : records.joins.front().seat_index;
  for (const history::JoinRecord& join : records.joins) {
    if (join.time <= time) seat_index = join.seat_index;
  }
  return seat_index;
}

bool ClientView::has_event(ClientEventKind kind, Period period) const {
  return std::ranges::any_of(records.client_events, [&](const history::ClientEventRecord& event) {
    return event.kind == kind && Period(event.interval).overlaps(period);
  });
}

bool ClientView::is_disconnected(Period period) const {
  return has_event(ClientEventKind::kOutage, period) || has_event(ClientEventKind::kRebind, period);
}

bool ClientView::should_play(const history::CaptureRecord& capture) const {
  // The limits by time make a client that starts playing late, or stops early, count as concealing.
  const bool has_played = !records.playouts.empty();
  return (capture.time >= presence.start + 1s ||
          (has_played && capture.tick >= records.playouts.front().tick)) &&
         (capture.time < presence.end - 1s ||
          (has_played && capture.tick <= records.playouts.back().tick &&
           capture.time < presence.end));
}

}  // namespace cuckoo::checker
