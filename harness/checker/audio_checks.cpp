#include <bit>
#include <cmath>

#include "audio/opus_codec.h"
#include "harness/checker/room_checks.h"
#include "harness/markers/detector.h"

namespace cuckoo::checker {
namespace {

constexpr Duration kMaxAlignmentError = 10ms;
constexpr Duration kMaxLatencyExemption = 1s;
/// A band level that the concealment of a voiced frame stays above.
constexpr double kSilentLevel = 0.15;
/// Opus mutes a concealed frame whose extrapolation is unstable, so one silent frame is no proof.
constexpr int kSilentConcealmentLimit = 3;

/// The largest distance between any two of some markers and the position at which they belong.
class OffsetSpread {
 public:
  void add_offset(Duration offset) {
    earliest_ = std::min(earliest_, offset);
    latest_ = std::max(latest_, offset);
  }
  [[nodiscard]] Duration get_error() const { return latest_ - earliest_; }

 private:
  Duration earliest_{};
  Duration latest_{};
};

/// Concealment smears markers into the bands between them, and the powers of the smears add.
double get_audible_level(const history::MixRecord& mix) {
  constexpr double kSmearLevel = 0.3;
  return std::max(markers::kAudibleLevel,
                  kSmearLevel * std::sqrt(std::popcount(mix.concealed_seats)));
}

/// `time` is the start of a frame, whose marker is looked for in the 50 ms that follow.
bool is_exempt_from_alignment(const ClientView& client, Duration time) {
  return std::ranges::any_of(client.records.client_events, [&](const auto& event) {
    // Audio that was rendered before the report is still on its way through the device.
    const Duration end = std::min<Duration>(
        event.interval.end + kFrameDuration + client.records.description.output_latency,
        event.interval.start + kMaxLatencyExemption);
    return event.kind == history::ClientEventKind::kLatencyChange &&
           Period(event.interval.start - 50ms, end).contains(time);
  });
}

void evaluate_alignment(RoomView& room, const ClientView& listener, Duration time, Tick tick,
                        const OffsetSpread& spread, std::string_view signal_name) {
  room.add_cases(Check::kAlignment);
  room.group.alignment_error.add_value(history::to_timestamp(spread.get_error()));
  if (spread.get_error() > kMaxAlignmentError) {
    room.add_violation(Check::kAlignment, time, &listener,
                       "markers in the {} of tick {} are {:.2f} ms from each other or the stamp",
                       signal_name, tick, to_milliseconds(spread.get_error()));
  }
}

/// Decodes the frames that one mixer sent to one client, and compares the audio with their headers.
class MixStreamChecker {
 public:
  MixStreamChecker(RoomView& room, const ClientView& listener) : room_(room), listener_(listener) {}

  /// Frames are added in order of tick. Each is checked once the next two are decoded.
  void add_frame(const history::MixRecord& mix, ByteSpan payload) {
    if (mixes_.back() != nullptr && mixes_.back()->tick + 1 != mix.tick) finish_stream();
    decode_frame(&mix, payload);
  }

  void finish_stream() {
    for (size_t count = 0; count < kCenter; ++count) decode_frame(nullptr, {});
  }

 private:
  static constexpr size_t kCenter = 2;
  static constexpr size_t kWindowFrames = 2 * kCenter + 1;

  void decode_frame(const history::MixRecord* mix, ByteSpan payload) {
    std::shift_left(mixes_.begin(), mixes_.end(), 1);
    std::shift_left(audio_.begin(), audio_.end(), kFrameSamples);
    mixes_.back() = mix;
    audio::PcmFrame samples{};
    if (mix != nullptr && !decoder_.decode_frame(payload, samples)) {
      room_.add_violation(Check::kMixComplete, mix->departure_time, &listener_,
                          "the mix of tick {} is not a 20 ms Opus frame", mix->tick);
    }
    std::ranges::copy(samples, audio_.end() - kFrameSamples);
    if (mixes_[kCenter] != nullptr) check_frame(*mixes_[kCenter]);
  }

  [[nodiscard]] static size_t get_start_index(const history::MixRecord& mix) {
    return kCenter * kFrameSamples + std::clamp<int>(mix.delay_samples, 0, kFrameSamples);
  }

  [[nodiscard]] markers::BandSpectrum analyze_band(const history::MixRecord& mix,
                                                   uint8_t seat_index) const {
    return {std::span(audio_).subspan(get_start_index(mix)).first<kFrameSamples>(), seat_index};
  }

  /// Returns the other member that captured `tick` in the seat, or nullptr.
  [[nodiscard]] const ClientView* find_singer(Tick tick, uint8_t seat_index) const {
    for (const ClientView& singer : room_.clients) {
      const history::CaptureRecord* capture = singer.get_records(tick).capture;
      if (&singer != &listener_ && capture != nullptr && capture->seat_index == seat_index) {
        return &singer;
      }
    }
    return nullptr;
  }

  void check_frame(const history::MixRecord& mix) {
    std::optional<OffsetSpread> spread;
    for (uint8_t seat_index = 0; seat_index < kMaxSeats; ++seat_index) {
      const ClientView* singer = find_singer(mix.tick, seat_index);
      if (!has_seat(mix.mixed_seats | mix.concealed_seats, seat_index)) {
        check_absent_seat(mix, seat_index);
      } else if (singer == nullptr || !singer->records.description.has_audio_path) {
        continue;
      } else if (!has_seat(mix.mixed_seats, seat_index)) {
        check_concealed_seat(mix, *singer, seat_index);
      } else if (const std::optional<Duration> offset = measure_offset(mix, *singer)) {
        if (!spread) spread.emplace();
        spread->add_offset(*offset);
      }
    }
    if (spread) evaluate_alignment(room_, listener_, mix.departure_time, mix.tick, *spread, "mix");
  }

  std::optional<Duration> measure_offset(const history::MixRecord& mix, const ClientView& singer) {
    const history::CaptureRecord& capture = *singer.get_records(mix.tick).capture;
    if (!capture.is_voiced || is_exempt_from_alignment(singer, capture.time)) return std::nullopt;
    const std::optional<double> offset = markers::locate_marker(
        audio_, static_cast<int64_t>(get_start_index(mix)), capture.seat_index,
        {singer.records.description.voice_seed, mix.stamp.frame_index});
    if (offset) return from_seconds(*offset / kSampleRate);
    room_.add_cases(Check::kAlignment);
    room_.add_violation(Check::kAlignment, mix.departure_time, &listener_,
                        "the mix of tick {} claims seat {}, but its marker for {} is not within "
                        "30 ms",
                        mix.tick, capture.seat_index, format_stamp(mix.stamp));
    return std::nullopt;
  }

  /// The listener's own voice, or one from another room, fills a band that should be empty.
  void check_absent_seat(const history::MixRecord& mix, uint8_t seat_index) {
    for (size_t index = 0; index < kCenter; ++index) {
      const history::MixRecord* earlier = mixes_[index];
      const bool may_be_fading =
          earlier == nullptr ||
          has_seat(earlier->mixed_seats | earlier->concealed_seats, seat_index);
      if (may_be_fading) return;
    }
    const double level = analyze_band(mix, seat_index).get_level();
    if (level <= get_audible_level(mix)) return;
    // A click also fills the band, but for one frame only.
    if (std::exchange(last_audible_ticks_[seat_index], mix.tick) + 1 != mix.tick) return;
    const bool is_own_seat = seat_index == listener_.get_seat_index(mix.departure_time);
    room_.add_violation(Check::kMixComplete, mix.departure_time, &listener_,
                        "the mix of tick {} has a voice at level {:.2f} in the band of {} seat {}",
                        mix.tick, level, is_own_seat ? "the listener's own" : "unlisted",
                        seat_index);
  }

  void check_concealed_seat(const history::MixRecord& mix, const ClientView& singer,
                            uint8_t seat_index) {
    constexpr Tick kMaxReplayAge = 10;
    constexpr double kReplayConfidence = 10;
    const markers::BandSpectrum band = analyze_band(mix, seat_index);
    for (Tick age = 1; age <= kMaxReplayAge; ++age) {
      const history::CaptureRecord* capture = singer.get_records(mix.tick - age).capture;
      const history::MixRecord* earlier = listener_.get_records(mix.tick - age).mix;
      if (capture == nullptr || earlier == nullptr || has_seat(earlier->mixed_seats, seat_index)) {
        continue;
      }
      const markers::MarkerId id{singer.records.description.voice_seed, capture->stamp.frame_index};
      if (band.match_marker(id, 24).confidence > kReplayConfidence) {
        room_.add_violation(Check::kConcealment, mix.departure_time, &listener_,
                            "seat {}'s late tick {} plays at tick {}", seat_index, capture->tick,
                            mix.tick);
      }
    }

    for (size_t index = 0; index < kCenter; ++index) {
      const history::MixRecord* earlier = mixes_[index];
      if (earlier == nullptr || !has_seat(earlier->mixed_seats, seat_index)) return;
      const history::CaptureRecord* capture = singer.get_records(earlier->tick).capture;
      if (capture == nullptr || !capture->is_voiced) return;
    }
    silent_concealment_count_ = band.get_level() < kSilentLevel ? silent_concealment_count_ + 1 : 0;
    if (silent_concealment_count_ >= kSilentConcealmentLimit) {
      room_.add_violation(Check::kConcealment, mix.departure_time, &listener_,
                          "seat {}'s concealed tick {} is silent, as were the {} losses before it",
                          seat_index, mix.tick, silent_concealment_count_ - 1);
    }
  }

  RoomView& room_;
  const ClientView& listener_;
  audio::Decoder decoder_;
  std::array<const history::MixRecord*, kWindowFrames> mixes_{};
  std::array<float, kWindowFrames * kFrameSamples> audio_{};
  std::array<Tick, kMaxSeats> last_audible_ticks_{};
  int silent_concealment_count_ = 0;
};

void check_mix_streams(RoomView& room, const ClientView& listener) {
  // The emulated link reorders packets, so the frames are put back in the order they were encoded.
  const history::ClientHistory& client = listener.records;
  std::map<uint64_t, std::map<Tick, size_t>> rows_by_epoch;
  for (size_t row = 0; row < std::min(client.mixes.size(), client.mix_payloads.size()); ++row) {
    rows_by_epoch[get_epoch(client.mixes[row])].try_emplace(client.mixes[row].tick, row);
  }
  for (const auto& [epoch, rows] : rows_by_epoch) {
    MixStreamChecker checker(room, listener);
    for (const auto& [tick, row] : rows) {
      checker.add_frame(client.mixes[row], client.mix_payloads[row]);
    }
    checker.finish_stream();
  }
}

void check_speaker_markers(RoomView& room, const ClientView& client) {
  std::map<Tick, OffsetSpread> spreads;
  for (const history::SpeakerMarkerRecord& marker : client.records.speaker_markers) {
    const history::PlayoutRecord* playout = client.get_records(marker.tick).playout;
    const bool is_singer_exempt = std::ranges::any_of(room.clients, [&](const ClientView& singer) {
      const history::CaptureRecord* capture = singer.get_records(marker.tick).capture;
      return capture != nullptr && capture->seat_index == marker.seat_index &&
             is_exempt_from_alignment(singer, capture->time);
    });
    if (playout == nullptr || is_singer_exempt || is_exempt_from_alignment(client, playout->time)) {
      continue;
    }
    spreads[marker.tick].add_offset(marker.offset);
    if (!marker.is_found) {
      room.add_violation(Check::kAlignment, playout->time, &client,
                         "the speaker output of tick {} lacks the marker of seat {}", marker.tick,
                         marker.seat_index);
    }
  }
  for (const auto& [tick, spread] : spreads) {
    evaluate_alignment(room, client, client.get_records(tick).playout->time, tick, spread,
                       "speaker output");
  }
}

}  // namespace

void check_audio(RoomView& room) {
  for (const ClientView& client : room.clients) {
    if (!client.records.description.has_audio_path) continue;
    room.require_cases(Check::kAlignment);
    check_mix_streams(room, client);
    check_speaker_markers(room, client);
  }
}

}  // namespace cuckoo::checker
