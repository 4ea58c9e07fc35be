#pragma once

#include "base/prefetch.h"
#include "mixer/realtime/member_link.h"
#include "mixer/realtime/room_view.h"
#include "mixer/realtime/thread_context.h"

namespace cuckoo::mixer {

class MixRoom;

/// Everything that a mix thread holds for one handshake of one member.
struct MemberSession {
  struct LiveFrame {
    Tick tick = 0;
    Stamp stamp;
    PayloadRing::Reference payload;
  };
  struct SentMix {
    /// Without its payload.
    protocol::DownlinkMix mix;
    PayloadRing::Reference payload;
  };
  /// Consecutive frames that the room's view allows to be saved. It spares each of them a search of
  /// the member's permits, which takes four dependent loads.
  struct AllowedFrames {
    /// Returns nothing if `stamp` is not one of the frames.
    [[nodiscard]] std::optional<int64_t> find_capture_tick(Stamp stamp) const {
      const int64_t offset = int64_t{stamp.frame_index} - first_stamp.frame_index;
      if (stamp.take_number != first_stamp.take_number || stamp.segment != first_stamp.segment ||
          offset < 0 || offset >= frame_count)
        return std::nullopt;
      return first_tick + offset;
    }

    Stamp first_stamp;
    uint32_t frame_count = 0;
    int64_t first_tick = 0;
    MemberId member_id = 0;
    protocol::CaptureClaim claim;
  };
  /// Consecutive frames of a similar delay.
  struct DelayRun {
    bool try_extend(Duration delay, Duration max_spread) {
      min_delay = std::min(min_delay, delay);
      max_delay = std::max(max_delay, delay);
      ++frame_count;
      return max_delay - min_delay <= max_spread;
    }

    Duration min_delay = 1h;
    Duration max_delay = -1h;
    uint32_t frame_count = 0;
  };
  struct Relay {
    /// On the primary: whether the member's mixes are to go through the standby too.
    [[nodiscard]] bool is_direct_path_cut() const {
      // A slow or lossy link also raises alarms, and relayed mixes would double its downlink.
      constexpr uint32_t kMinCutPacketCount = 3;
      return cut_packet_count >= kMinCutPacketCount;
    }
    /// On a standby: whether the primary's mixes pass through it.
    [[nodiscard]] bool is_carrying_mixes(Time now) const {
      // Outlasts the interval of the mixes on the slowest downlink.
      constexpr Duration kRelayedMixTimeout = 3 * kFrameDuration;
      return last_time > now - kRelayedMixTimeout;
    }

    /// When a relayed packet last arrived.
    Time last_time = Time::min();
    /// On the primary, the consecutive such packets that showed the direct path to be cut.
    uint32_t cut_packet_count = 0;
  };

  explicit MemberSession(const MemberLink& member_link) : link(member_link) {}

  [[nodiscard]] const LiveFrame& get_live_frame(Tick tick) const {
    return live_frames[tick % live_frames.size()];
  }

  /// Keeps the frames from `first_tick` on readable, however fast other sessions fill `payloads`.
  void renew_live_frames(Tick first_tick, PayloadRing& payloads) {
    const Tick end_tick = std::min<Tick>(newest_tick + 1, first_tick + live_frames.size());
    for (Tick tick = first_tick; tick < end_tick; ++tick) {
      LiveFrame& frame = live_frames[tick % live_frames.size()];
      if (frame.tick == tick) payloads.renew_payload(frame.payload);
    }
  }

  [[nodiscard]] uint16_t get_mix_size_limit() const {
    if (mix_byte_limit >= kNominalPayloadBytes) return kMaxPayloadBytes;
    return std::max<uint16_t>(mix_byte_limit, protocol::kMinReducedPayloadBytes);
  }

  /// Spreads as many repeats over the ticks as `mix_byte_limit` has space for.
  [[nodiscard]] bool has_space_for_repeat(Tick tick) const {
    if (mix_byte_limit <= kNominalPayloadBytes) return false;
    const uint64_t spare_bytes = mix_byte_limit - kNominalPayloadBytes;
    return spare_bytes >= protocol::kRepeatedMixBytes ||
           tick * spare_bytes % protocol::kRepeatedMixBytes < spare_bytes;
  }

  /// True if a best-effort uplink held the frame up, so that the room must not wait for its like.
  bool detect_held_frame(Duration delay) {
    constexpr Duration kBaseGrowthPerFrame = 200us;
    constexpr Duration kMaxJitter = 25ms;
    constexpr uint32_t kMinSteadyFrameCount = 20;
    base_delay = std::min(delay, base_delay + kBaseGrowthPerFrame);
    // A retransmission or a growing queue changes the delay, and a longer route keeps it.
    if (!steady_delay.try_extend(delay, kMaxJitter)) steady_delay = {delay, delay, 1};
    if (steady_delay.frame_count == kMinSteadyFrameCount &&
        steady_delay.min_delay > base_delay + kMaxJitter / 2)
      base_delay = steady_delay.min_delay;
    // The frames behind a held one arrive with it, each 20 ms less late.
    const bool is_held = delay > base_delay + std::min(kMaxJitter, 8ms + 3 * mean_jitter) ||
                         delay < held_delay - kFrameDuration / 2;
    if (!is_held) mean_jitter += (delay - base_delay - mean_jitter) / 32;
    held_delay = is_held ? delay : -1h;
    return is_held;
  }

  void reset_base_delay() {
    base_delay = 1h;
    held_delay = -1h;
    steady_delay = {};
  }

  [[nodiscard]] bool is_saving(Time now) const {
    return saving_time > now - kConnectionTimeout || save_window.is_pending(saving_serial);
  }

  void record_frame_to_save(Time now, uint32_t take_number, uint32_t serial) {
    if (take_number > saving_take_number && is_saving(now)) return;
    saving_take_number = take_number;
    saving_serial = serial;
    saving_time = now;
  }

  /// Loads what every packet uses, except for the keys.
  void prefetch_header() const {
    link.prefetch_state();
    prefetch_client_state();
  }
  /// Loads the fields from `room` to the start of `save_window`.
  void prefetch_client_state() const {
    prefetch_range(static_cast<const void*>(&room),
                   reinterpret_cast<const char*>(&save_window) + 24);
  }
  /// Reads the header, and loads what the next frame in sequence uses.
  void prefetch_next_frame() const {
    prefetch_object(get_live_frame(newest_tick));
    prefetch_object(get_live_frame(newest_tick + 1));
    save_window.prefetch_ends();
  }
  /// Loads what the mix of `tick` uses besides the header.
  void prefetch_tick(Tick tick) const {
    for (const Tick offset : {0, 1, 2}) prefetch_object(get_live_frame(tick + offset));
    prefetch_object(sent_mixes[tick % sent_mixes.size()]);
    prefetch_object(sent_mixes[(tick - 1) % sent_mixes.size()]);
  }

  MemberLink link;
  /// Set while the session has a seat.
  MixRoom* room = nullptr;
  size_t seat_index = 0;
  /// Another run of the app has the seat: nothing more is received or sent.
  bool is_revoked = false;
  /// On the primary, the standby that relays this member's packets, or 0.
  uint32_t relay_id = 0;

  // From the client's newest packet.
  bool is_capturing = false;
  bool requests_repeats = false;
  bool is_best_effort = false;
  bool rejoins_on_request = false;
  bool requests_levels = false;
  uint16_t mix_byte_limit = UINT16_MAX;
  uint32_t applied_sequence = 0;
  /// The highest in `live_frames`.
  Tick newest_tick = 0;
  /// The last frame received of the oldest take that is_saving().
  uint32_t saving_take_number = 0;
  uint32_t saving_serial = 0;
  Time saving_time = Time::min();
  /// Lets a client clear its backlog at five times real time.
  TokenBucket save_limit{300, 600};
  AllowedFrames allowed_frames;
  SaveWindow save_window;
  /// Both are indexed by tick modulo their size. 640 ms covers the largest lead plus deadline.
  std::array<LiveFrame, 32> live_frames;
  std::array<SentMix, 2> sent_mixes;
  /// The last announcement sent, if later ones did not fit in that packet; otherwise 0.
  uint32_t announcement_cursor = 0;
  /// While `is_best_effort`: the uplink's delay without its queue and retransmissions.
  Duration base_delay = 1h;
  /// Above `base_delay`, of the frames that were not held.
  Duration mean_jitter = 6ms;
  /// Of the previous frame, if that was held.
  Duration held_delay = -1h;
  DelayRun steady_delay;
  Relay relay;
};

}  // namespace cuckoo::mixer
