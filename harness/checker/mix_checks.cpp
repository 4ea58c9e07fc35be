#include <opus.h>

#include "harness/checker/host_stalls.h"
#include "harness/checker/reduced_bitrate.h"
#include "harness/checker/room_checks.h"

namespace cuckoo::checker {
namespace {

using history::MixRecord;

constexpr Duration kArrivalMargin = 2ms;
/// A mixer need not send to a member for this long after it joins or regains its link.
constexpr Duration kSessionSetupTime = 1s;
/// Concealment fades out, so after this many missing frames a singer may be reported absent.
constexpr Tick kMinConcealedFrames = 3;

/// The periods in which a datagram sent to each mixer, by id, may not have reached it.
std::multimap<uint32_t, Period> find_unreachable_periods(const RoomView& room) {
  std::multimap<uint32_t, Period> periods;
  for (const auto& [mixer_id, node_id] : room.records.mixer_nodes) {
    for (const history::FaultRecord& fault : room.run.faults) {
      if (disrupts_node(fault, node_id) && fault.is_cut_from_clients) {
        periods.emplace(mixer_id, Period(fault.interval).widen_by(kFrameDuration, kFrameDuration));
      }
    }
  }
  return periods;
}

bool was_recently_mixed(const ClientView& listener, const MixRecord& mix, uint8_t seat_index) {
  for (Tick age = 1; age <= kMinConcealedFrames; ++age) {
    const MixRecord* earlier = listener.get_records(mix.tick - age).mix;
    if (earlier != nullptr && get_epoch(*earlier) == get_epoch(mix) &&
        has_seat(earlier->mixed_seats, seat_index)) {
      return true;
    }
  }
  return false;
}

class MixContentChecker {
 public:
  explicit MixContentChecker(RoomView& room)
      : room_(room), unreachable_periods_(find_unreachable_periods(room)) {}

  void check_mix(const ClientView& listener, const MixRecord& mix) {
    const TickRecords& records = listener.get_records(mix.tick);
    for (const MixRecord* first : {records.mix, records.other_mix}) {
      if (first != nullptr && first != &mix && get_epoch(*first) == get_epoch(mix)) {
        room_.add_violation(Check::kMixComplete, mix.departure_time, &listener,
                            "one mixer sent two mix frames for tick {}", mix.tick);
      }
    }
    Duration due_time = room_.get_due_time(listener, mix);
    // Times are observed at the load generator. A frame reaches the mixer one network delay later,
    // and the mixer's deadline passes one network delay earlier.
    const auto round_trip = room_.records.network_round_trips_us.find(mix.mixer_id);
    if (round_trip != room_.records.network_round_trips_us.end()) {
      due_time -= round_trip->second * 1us;
    }
    uint8_t unexplained_seats = mix.mixed_seats;
    for (const ClientView& singer : room_.clients) {
      const TickRecords& sung = singer.get_records(mix.tick);
      if (&singer == &listener || sung.capture == nullptr) continue;
      unexplained_seats &= ~(1U << sung.capture->seat_index % kMaxSeats);
      check_singer_frame(listener, mix, due_time, sung);
    }
    if (unexplained_seats != 0) {
      room_.add_violation(Check::kMixComplete, mix.departure_time, &listener,
                          "the mix of tick {} for seat {} has seats {:#010b}, in which no other "
                          "member captured that tick",
                          mix.tick, listener.get_seat_index(mix.departure_time), unexplained_seats);
    }
  }

 private:
  [[nodiscard]] bool is_reachable(uint32_t mixer_id, Duration time) const {
    const auto [first, last] = unreachable_periods_.equal_range(mixer_id);
    return std::none_of(first, last,
                        [&](const auto& entry) { return entry.second.contains(time); });
  }

  /// Whether a fault kept the standby from receiving the packet of `arrival`, or from relaying it
  /// to the sender of `mix` before that mix left.
  [[nodiscard]] bool is_relay_blocked(const MixRecord& mix, TickRecords::Arrival arrival) const {
    // A fault on a real process begins and ends a little inside its recorded interval.
    constexpr Duration kInjectionTime = 100ms;
    return std::ranges::any_of(room_.run.faults, [&](const history::FaultRecord& fault) {
      const Period period = Period(fault.interval).widen_by(-kInjectionTime, -kInjectionTime);
      if (!period.contains(arrival.time) || !period.contains(mix.departure_time)) return false;
      if (disrupts_node(fault, get_node_id(room_.records, arrival.mixer_id)))
        return stops_node_media(fault);
      return fault.is_cut_from_mixers &&
             disrupts_node(fault, get_node_id(room_.records, mix.mixer_id));
    });
  }

  /// Returns when the frame first reached a standby that could relay it to the sender of `mix`, or
  /// kNever. Only a packet with an alarm is relayed, and only to the primary.
  [[nodiscard]] Duration find_relay_time(const MixRecord& mix, const TickRecords& sung) const {
    Duration time = history::kNever;
    if (mix.is_backup) return time;
    for (const TickRecords::Arrival& arrival : sung.alarmed_arrivals) {
      if (arrival.mixer_id != mix.mixer_id && arrival.time < time &&
          !is_relay_blocked(mix, arrival))
        time = arrival.time;
    }
    return time;
  }

  void check_singer_frame(const ClientView& listener, const MixRecord& mix, Duration due_time,
                          const TickRecords& sung) {
    const uint8_t seat_index = sung.capture->seat_index;
    const bool is_mixed = has_seat(mix.mixed_seats, seat_index);
    if (sung.capture->stamp != mix.stamp) {
      if (is_mixed) {
        room_.add_violation(Check::kSeekPosition, mix.departure_time, &listener,
                            "the mix of tick {} at {} blends seat {}'s frame at {}", mix.tick,
                            format_stamp(mix.stamp), seat_index, format_stamp(sung.capture->stamp));
      }
      return;
    }
    if (!sung.capture->is_voiced) return;
    const Duration arrival_time = sung.get_arrival_time(mix.mixer_id);
    if (arrival_time <= due_time - kArrivalMargin && is_reachable(mix.mixer_id, arrival_time)) {
      room_.add_cases(Check::kMixComplete);
      if (!is_mixed) {
        room_.add_violation(
            Check::kMixComplete, mix.departure_time, &listener,
            "seat {}'s tick {} reached {} {:.2f} ms before its deadline but is not in the mix",
            seat_index, mix.tick, get_node_id(room_.records, mix.mixer_id),
            to_milliseconds(due_time - arrival_time));
      }
    } else if (arrival_time > mix.departure_time + kArrivalMargin) {
      room_.add_cases(Check::kConcealment);
      // The load generator reads the clock after sending, and can be preempted in between.
      const Duration first_arrival_time = std::min(arrival_time, find_relay_time(mix, sung));
      if (is_mixed &&
          first_arrival_time - room_.run.schedule_accuracy.max_lateness > mix.departure_time) {
        room_.add_violation(Check::kConcealment, mix.departure_time, &listener,
                            "the mix of tick {} has seat {}, whose frame had not arrived", mix.tick,
                            seat_index);
      } else if (!has_seat(mix.mixed_seats | mix.concealed_seats, seat_index) &&
                 was_recently_mixed(listener, mix, seat_index)) {
        room_.add_violation(Check::kConcealment, mix.departure_time, &listener,
                            "seat {}'s late tick {} was not concealed", seat_index, mix.tick);
      }
    }
  }

  RoomView& room_;
  std::multimap<uint32_t, Period> unreachable_periods_;
};

/// Returns nullptr if no member of the room got a mix frame for `tick`.
const MixRecord* find_room_mix(const RoomView& room, Tick tick) {
  for (const ClientView& client : room.clients) {
    if (const MixRecord* mix = client.get_records(tick).mix) return mix;
  }
  return nullptr;
}

/// Whether the member lost its seat in an outage, and has not yet been seated again at `time`.
bool is_rejoining(const ClientView& client, Duration time) {
  constexpr Duration kMaxRejoinTime = 3s;
  const std::vector<history::JoinRecord>& joins = client.records.joins;
  return std::ranges::adjacent_find(joins, [&](const auto& previous, const auto& join) {
           return join.join_sequence != previous.join_sequence &&
                  Period(join.time - kMaxRejoinTime, join.time + kSessionSetupTime)
                      .contains(time) &&
                  client.has_event(history::ClientEventKind::kOutage,
                                   {join.time - kMaxRejoinTime, join.time});
         }) != joins.end();
}

bool is_mix_expected(const ClientView& client, Tick tick, Duration due_time) {
  const bool has_started =
      due_time > client.presence.start + kSessionSetupTime ||
      (!client.records.mixes.empty() && tick > client.records.mixes.front().tick);
  // A frame that was sent just before the client ended may not have been recorded.
  return has_started &&
         due_time + client.records.description.round_trip + 100ms < client.presence.end &&
         !client.is_disconnected({due_time - kSessionSetupTime, due_time + kFrameDuration}) &&
         !is_rejoining(client, due_time);
}

void describe_untimely_mix(RoomView& room, const ClientView& client, Tick tick, Duration due_time) {
  room.summary.untimely_examples.add_violation(history::to_timestamp(due_time), [&] {
    const MixRecord* mix = client.get_records(tick).mix;
    return fmt::format(
        "room {}, client {}: the mix of tick {} {}", room.records.room_index,
        client.records.description.name, tick,
        mix == nullptr
            ? "was not sent"
            : fmt::format("left {:.2f} ms late", to_milliseconds(mix->departure_time - due_time)));
  });
}

void record_lateness(RoomView& room, const MixRecord& mix, Duration due_time) {
  const auto lateness = history::to_timestamp(mix.departure_time - due_time);
  room.summary.mix_lateness.add_value(lateness);
  const auto has_just_begun = [&](const history::FaultRecord& fault) {
    return due_time >= fault.interval.start && due_time < fault.interval.start + 1s;
  };
  if (std::ranges::any_of(room.run.faults, has_just_begun))
    room.summary.mix_lateness_after_fault.add_value(lateness);
}

bool is_cpu_stolen(const RoomView& room, uint32_t mixer_id, Duration time) {
  return std::ranges::any_of(room.run.faults, [&](const history::FaultRecord& fault) {
    return Period(fault.interval).contains(time) && fault.action == "steal_cpu" &&
           disrupts_node(fault, get_node_id(room.records, mixer_id));
  });
}

/// A mixer that holds every packet after stamping it shifts the clock samples too, but lengthens
/// the round trip. That shows only without a real network, where packets have no ids.
Duration find_constant_send_delay(const RoomView& room, const MixRecord& mix) {
  constexpr Duration kMaxLocalRoundTrip = 500us;
  const auto round_trip = room.records.network_round_trips_us.find(mix.mixer_id);
  if (mix.packet_id != 0 || round_trip == room.records.network_round_trips_us.end()) return {};
  return std::max<Duration>(0s, round_trip->second * 1us - kMaxLocalRoundTrip);
}

void count_due_mixes(RoomView& room, const ClientView& client) {
  if (client.presence.start >= client.presence.end) return;
  Tick tick = UINT32_MAX;
  for (const ClientView& member : room.clients) tick = std::min(tick, member.first_tick);
  // Stands in for a frame that no member got: the latest one that any did.
  MixRecord latest;
  std::map<uint32_t, std::map<int32_t, MixWindow>*> windows_by_mixer;
  for (Duration elapsed{}; elapsed < room.run.duration + 1s; elapsed += kFrameDuration, ++tick) {
    const TickRecords& records = client.get_records(tick);
    const MixRecord* mix = records.mix;
    if (records.other_mix != nullptr && records.other_mix->departure_time < mix->departure_time)
      mix = records.other_mix;
    if (const MixRecord* known = mix != nullptr ? mix : find_room_mix(room, tick)) latest = *known;
    latest.tick = tick;
    const Duration due_time =
        room.get_due_time(client, latest) - find_constant_send_delay(room, latest);
    if (due_time >= client.presence.end) break;
    if ((mix == nullptr && !is_mix_expected(client, tick, due_time)) ||
        std::ranges::any_of(room.failovers, [&](const Failover& failover) {
          return failover.interrupts_mixing(due_time, mix == nullptr);
        })) {
      continue;
    }
    const bool is_untimely =
        mix == nullptr || std::chrono::abs(mix->departure_time - due_time) > kMaxMixLateness;
    auto*& windows = windows_by_mixer[latest.mixer_id];
    if (windows == nullptr) {
      windows = &room.summary.mix_windows[get_node_id(room.records, latest.mixer_id)];
    }
    MixWindow& window = (*windows)[static_cast<int32_t>(due_time / kTimelinessWindow)];
    if (mix != nullptr) record_lateness(room, *mix, due_time);
    if (is_cpu_stolen(room, latest.mixer_id, due_time)) {
      window.unjudged.add_case(is_untimely);
      continue;
    }
    window.untimely.add_case(is_untimely);
    if (is_untimely) {
      describe_untimely_mix(room, client, tick, due_time);
      if (mix != nullptr && is_covered_by_stall(room.run, room.records, *mix, due_time))
        ++window.covered_count;
    }
    if (records.is_uplink_scripted && records.capture != nullptr) {
      room.summary.held_up_mixes.add_case(is_untimely);
    }
  }
}

/// Whether a scripted link kept a voiced frame of `singer` from the mix of another member.
bool has_frame_to_conceal(const RoomView& room, const ClientView& singer) {
  constexpr Duration kMaxRepairTime = 200ms;
  return std::ranges::any_of(singer.records.captures, [&](const history::CaptureRecord& capture) {
    const TickRecords& sung = singer.get_records(capture.tick);
    return capture.is_voiced && sung.is_uplink_scripted &&
           sung.arrivals.front().time > sung.first_send_time + kMaxRepairTime &&
           std::ranges::any_of(room.clients, [&](const ClientView& listener) {
             return &listener != &singer && listener.should_play(capture);
           });
  });
}

/// Whether the member had a link for long enough to set up a session.
bool was_ever_connected(const ClientView& client) {
  constexpr Duration kMinConnectedTime = 2 * kSessionSetupTime;
  for (Duration start = client.presence.start; start + kMinConnectedTime < client.presence.end;
       start += kFrameDuration) {
    if (!client.is_disconnected({start, start + kMinConnectedTime})) return true;
  }
  return false;
}

void check_codec_settings(RoomView& room, const ClientView& listener) {
  constexpr uint64_t kFramesPerAverage = 250;
  uint64_t frame_count = 0;
  uint64_t byte_count = 0;
  for (const MixRecord& mix : listener.records.mixes) {
    const bool has_voice = std::ranges::any_of(room.clients, [&](const ClientView& singer) {
      const history::CaptureRecord* capture = singer.get_records(mix.tick).capture;
      return capture != nullptr && capture->is_voiced &&
             has_seat(mix.mixed_seats, capture->seat_index);
    });
    if (!has_voice) continue;
    if (is_reduced_by_bottleneck(room, listener, mix)) {
      ++room.summary.get_check(Check::kAdmission).unjudged_count;
      continue;
    }
    if (opus_packet_get_bandwidth(&mix.opus_toc) != OPUS_BANDWIDTH_FULLBAND) {
      room.add_violation(Check::kAdmission, mix.departure_time, &listener,
                         "the mix of tick {} is not fullband", mix.tick);
    }
    byte_count += mix.payload_size;
    if (++frame_count < kFramesPerAverage) continue;
    if (byte_count * 10 < frame_count * kNominalPayloadBytes * 9) {
      room.add_violation(Check::kAdmission, mix.departure_time, &listener,
                         "voiced mix frames up to tick {} average {} bytes, not {}", mix.tick,
                         byte_count / frame_count, kNominalPayloadBytes);
    }
    frame_count = byte_count = 0;
  }
}

}  // namespace

void check_mixes(RoomView& room) {
  MixContentChecker content_checker(room);
  for (const ClientView& client : room.clients) {
    if (has_frame_to_conceal(room, client)) room.require_cases(Check::kConcealment);
    if (!room.clock.has_samples()) {
      if (was_ever_connected(client)) {
        room.add_violation(Check::kTimeliness, client.presence.start, &client,
                           "joined, but no mixer ever answered");
      }
      continue;
    }
    for (const MixRecord& mix : client.records.mixes) {
      if (!mix.is_repair) content_checker.check_mix(client, mix);
    }
    count_due_mixes(room, client);
    check_codec_settings(room, client);
  }
}

}  // namespace cuckoo::checker
