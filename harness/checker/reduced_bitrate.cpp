#include "harness/checker/reduced_bitrate.h"

namespace cuckoo::checker {

bool is_reduced_by_bottleneck(const RoomView& room, const ClientView& listener,
                              const history::MixRecord& mix) {
  using enum history::ClientEventKind;
  // A mix without a voice has at most this size.
  constexpr size_t kSilentPayloadBytes = 3;
  if (mix.payload_size >= kNominalPayloadBytes || mix.payload_size <= kSilentPayloadBytes)
    return false;
  const auto has_reduced_frame = [&](const ClientView& singer) {
    const history::CaptureRecord* capture = singer.get_records(mix.tick).capture;
    return &singer != &listener && capture != nullptr && capture->is_reduced &&
           has_seat(mix.mixed_seats, capture->seat_index) &&
           singer.has_event(kUplinkBottleneck, {capture->time, capture->time});
  };
  return listener.has_event(kDownlinkBottleneck, {mix.departure_time, mix.departure_time}) ||
         std::ranges::any_of(room.clients, has_reduced_frame);
}

}  // namespace cuckoo::checker
