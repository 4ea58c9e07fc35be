#pragma once

#include <array>

#include "harness/checker/faults.h"
#include "harness/checker/room_clock.h"

namespace cuckoo::checker {

constexpr bool has_seat(uint8_t seats, uint8_t seat_index) {
  return seat_index < kMaxSeats && (seats >> seat_index & 1) != 0;
}

constexpr uint64_t get_epoch(const history::MixRecord& mix) {
  return uint64_t{mix.epoch_counter} << 32 | mix.mixer_id;
}

/// One client's records of one tick.
struct TickRecords {
  struct Arrival {
    uint32_t mixer_id = 0;
    history::Timestamp time = history::kNever;
  };

  const history::CaptureRecord* capture = nullptr;
  /// The first with the most voices, repairs apart, and the first from any other mixer.
  const history::MixRecord* mix = nullptr;
  const history::MixRecord* other_mix = nullptr;
  const history::PlayoutRecord* playout = nullptr;
  history::Timestamp first_send_time = history::kNever;
  /// The captured frame's first arrival at each of the first three mixers that it reached.
  std::array<Arrival, 3> arrivals;
  /// The same for the packets that carried an alarm, which are the only ones that a standby relays.
  std::array<Arrival, 3> alarmed_arrivals;
  /// A scripted link dropped or held the live frame, or the mix frame.
  bool is_uplink_scripted = false;
  bool is_downlink_scripted = false;
  /// A scripted outage or change of address hit the tick's packets.
  bool is_disconnected = false;

  [[nodiscard]] history::Timestamp get_arrival_time(uint32_t mixer_id) const {
    const auto arrival = std::ranges::find(arrivals, mixer_id, &Arrival::mixer_id);
    return arrival == arrivals.end() ? history::kNever : arrival->time;
  }
};

/// An index by tick over one client's history. Checks of order and uniqueness read the history
/// itself, because the index keeps one record per tick.
class ClientView {
 public:
  ClientView(const history::ClientHistory& client, const history::RunHistory& run,
             const RoomClockMap& clock);

  /// Returns empty records for a tick outside [first_tick, get_end_tick()).
  [[nodiscard]] const TickRecords& get_records(Tick tick) const {
    static constexpr TickRecords kEmpty;
    return tick - first_tick < ticks_.size() ? ticks_[tick - first_tick] : kEmpty;
  }
  [[nodiscard]] Tick get_end_tick() const { return first_tick + ticks_.size(); }
  [[nodiscard]] uint8_t get_seat_index(Duration time) const;

  /// Whether an event of `kind` overlaps `period`.
  [[nodiscard]] bool has_event(history::ClientEventKind kind, Period period) const;
  /// Whether an outage or a change of address overlaps `period`.
  [[nodiscard]] bool is_disconnected(Period period) const;
  /// Whether the client was in the room to play another member's frame.
  [[nodiscard]] bool should_play(const history::CaptureRecord& capture) const;

  const history::ClientHistory& records;
  /// From joining to leaving, crashing or the end of the workload.
  Period presence;
  Tick first_tick = 0;

 private:
  TickRecords* find_records(Tick tick);
  void index_mixes();
  void index_uplinks();
  void mark_link_changes();
  void mark_disconnections(const RoomClockMap& clock);

  std::vector<TickRecords> ticks_;
};

}  // namespace cuckoo::checker
