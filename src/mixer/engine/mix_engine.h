#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/bytes.h"
#include "base/frame.h"
#include "base/time.h"

namespace cuckoo::engine {

inline constexpr size_t kMaxRoomsPerCall = 32;

/// The codec state of one member: the decoder of its input and the encoder of its mix stream.
using ChannelId = uint32_t;

enum class InputState {
  kAbsent,   ///< A listener, muted or gone. Fades out if it was contributing.
  kMissing,  ///< Late or lost. Concealed.
  kPresent,  ///< `input` holds one 20 ms Opus packet. A corrupt one is treated as kMissing.
};

struct MemberJob {
  ChannelId channel = 0;
  InputState input_state = InputState::kAbsent;
  ByteSpan input;
  /// The linear gain of `input` in the other members' mixes. A change is ramped over one frame.
  float gain = 1;
  /// The member's price covers the decoding of any Opus, so no limit of the engine refuses `input`.
  bool has_reserved_decoder = false;
  /// Below kNominalPayloadBytes, the size to which `output` is reduced for a slow downlink.
  uint16_t output_size_limit = kMaxPayloadBytes;
  /// Result: one Opus packet with the mix of all other members.
  std::array<uint8_t, kMaxPayloadBytes> output;
  uint16_t output_size = 0;
};

struct RoomJob {
  /// 1 to kMaxSeats members. Membership and order may change between frames.
  std::span<MemberJob> members;
  /// Result: bit i is set if the input of members[i] was accepted, even if it was silent.
  uint8_t mixed_mask = 0;
  /// Result: bit i is set if members[i] was concealed.
  uint8_t concealed_mask = 0;
};

/// Turns each member's Opus frame into each member's mix frame. One thread owns an engine. After
/// construction it never allocates, locks or blocks.
class MixEngine {
 public:
  virtual ~MixEngine() = default;

  /// Returns nullopt if all channels are open. The member's sender and decoder may both be in the
  /// middle of a stream.
  virtual std::optional<ChannelId> open_channel() = 0;
  virtual void close_channel(ChannelId channel) = 0;

  /// Mixes one frame for each of up to kMaxRoomsPerCall rooms. A channel appears at most once.
  /// The cost per member falls until a call has about 32 members. Needs 1 MB of stack.
  virtual void mix_rooms(std::span<RoomJob> rooms) = 0;

  /// The level in dBFS of the channel's last input with audio, before its gain and within about
  /// 6 dB. It is minus infinity once the channel is silent, absent or long lost.
  [[nodiscard]] virtual float get_input_level_db(ChannelId /*channel*/) { return -INFINITY; }

  /// The engine may spend the time of `seat_count` members on costly senders without a reserved
  /// decoder.
  virtual void set_unused_seat_count(size_t /*seat_count*/) {}

  /// How much later than the decoded input the decoded output is.
  virtual int get_delay_samples() const = 0;
};

enum class EngineKind {
  /// Decodes and encodes with libopus, so it accepts any number of SILK, hybrid or stereo senders.
  /// It is off because it takes 12 times the CPU, adds 2.5 ms and has a lower SNR. Choose it if
  /// most clients send such frames; see journal/mdct-mixing.md.
  kLibopus,
  /// Sums CELT frames as MDCT coefficients.
  kMdct,
};
inline constexpr EngineKind kDefaultEngineKind = EngineKind::kMdct;

/// The inverse of get_engine_name.
std::optional<EngineKind> parse_engine_kind(std::string_view name);
std::string_view get_engine_name(EngineKind kind);

/// Reserves address space for `channel_capacity` channels. Only opened ones become resident.
std::unique_ptr<MixEngine> create_mix_engine(EngineKind kind, size_t channel_capacity);

}  // namespace cuckoo::engine
