#include "harness/checker/reduced_bitrate.h"

namespace cuckoo::checker {
namespace {

using history::ClientEventKind;

/// A mix without a voice has at most this size.
constexpr size_t kSilentPayloadBytes = 3;
/// A marker is looked for this far from its tick.
constexpr Tick kMarkerReachTicks = 2;

Reduction classify_reduction(const ClientView& client, ClientEventKind bottleneck, Duration time) {
  return client.has_event(bottleneck, {time, time}) ? Reduction::kScripted
                                                    : Reduction::kUnexplained;
}

Reduction find_seat_reduction(const RoomView& room, const ClientView& listener, Tick tick,
                              uint8_t seat_mask) {
  Reduction reduction = Reduction::kNone;
  for (const ClientView& singer : room.clients) {
    const history::CaptureRecord* capture = singer.get_records(tick).capture;
    if (&singer != &listener && capture != nullptr && has_seat(seat_mask, capture->seat_index))
      reduction = std::max(reduction, find_uplink_reduction(singer, tick));
  }
  return reduction;
}

}  // namespace

Reduction find_uplink_reduction(const ClientView& singer, Tick tick) {
  const history::CaptureRecord* capture = singer.get_records(tick).capture;
  if (capture == nullptr || !capture->is_reduced) return Reduction::kNone;
  return classify_reduction(singer, ClientEventKind::kUplinkBottleneck, capture->time);
}

Reduction find_mix_reduction(const RoomView& room, const ClientView& listener,
                             const history::MixRecord& mix) {
  if (mix.payload_size >= kNominalPayloadBytes || mix.payload_size <= kSilentPayloadBytes)
    return Reduction::kNone;
  if (find_seat_reduction(room, listener, mix.tick, mix.mixed_seats) == Reduction::kScripted)
    return Reduction::kScripted;
  return classify_reduction(listener, ClientEventKind::kDownlinkBottleneck, mix.departure_time);
}

Reduction find_audio_reduction(const RoomView& room, const ClientView& listener, Tick tick,
                               uint8_t seat_mask) {
  Reduction reduction = Reduction::kNone;
  for (Tick other = tick - kMarkerReachTicks; other != tick + kMarkerReachTicks + 1; ++other) {
    reduction = std::max(reduction, find_seat_reduction(room, listener, other, seat_mask));
    if (const history::MixRecord* mix = listener.get_records(other).mix)
      reduction = std::max(reduction, find_mix_reduction(room, listener, *mix));
  }
  return reduction;
}

}  // namespace cuckoo::checker
