#include "mixer/engine/libopus_engine.h"

#include <algorithm>
#include <cmath>

#include "audio/limiter.h"
#include "audio/signal.h"
#include "mixer/engine/channel_pool.h"
#include "mixer/engine/input_gain.h"

namespace cuckoo::engine {
namespace {

// A member's decoder may hold band energies from another mixer's stream. Predicting from a new
// encoder's zeroed energies would then decode up to 30 dB too loud.
constexpr int kInitialIntraFrames = 3;
// libopus's concealment decays only to its estimate of the background noise, which rises during a
// long note. So it is faded out between these numbers of consecutive concealed frames.
constexpr int kConcealmentFadeStartFrames = 5;
constexpr int kConcealmentFadeEndFrames = 20;

struct Channel {
  [[nodiscard]] float get_concealment_gain() const {
    return std::min(1.0F, static_cast<float>(kConcealmentFadeEndFrames - concealed_frame_count) /
                              (kConcealmentFadeEndFrames - kConcealmentFadeStartFrames));
  }

  audio::Limiter limiter;
  /// The gain at the end of the last frame. Empty before the first, which may continue a stream.
  std::optional<float> input_gain;
  bool is_contributing = false;
  float level_db = -INFINITY;
  int concealed_frame_count = 0;
  int intra_frames_left = kInitialIntraFrames;
};

class LibopusEngine final : public MixEngine {
 public:
  LibopusEngine(size_t capacity, int complexity)
      : complexity_(complexity),
        pool_(capacity),
        channels_(capacity, sizeof(Channel)),
        decoders_(capacity, opus_decoder_get_size(1)),
        encoders_(capacity, opus_encoder_get_size(1)) {}

  std::optional<ChannelId> open_channel() override {
    const std::optional<ChannelId> id = pool_.acquire_id();
    if (id) {
      std::construct_at(channels_.get_slot<Channel>(*id));
      audio::initialize_decoder(decoders_.get_slot<OpusDecoder>(*id));
      audio::initialize_encoder(encoders_.get_slot<OpusEncoder>(*id),
                                {.complexity = complexity_, .prediction_disabled = true});
    }
    return id;
  }

  void close_channel(ChannelId channel) override { pool_.release_id(channel); }

  void mix_rooms(std::span<RoomJob> rooms) override {
    for (RoomJob& room : rooms) {
      CUCKOO_CHECK(room.members.size() <= kMaxSeats);
      room.mixed_mask = room.concealed_mask = 0;
      for (size_t i = 0; i < room.members.size(); ++i) decode_input(room, i);
      for (size_t i = 0; i < room.members.size(); ++i) encode_mix(room, i);
    }
  }

  float get_input_level_db(ChannelId id) override {
    const Channel& channel = *channels_.get_slot<Channel>(id);
    return channel.is_contributing ? channel.level_db : -INFINITY;
  }

  int get_delay_samples() const override { return audio::kCodecDelaySamples; }

 private:
  void decode_input(RoomJob& room, size_t member_index) {
    const MemberJob& member = room.members[member_index];
    Channel& channel = *channels_.get_slot<Channel>(member.channel);
    auto* decoder = decoders_.get_slot<OpusDecoder>(member.channel);
    audio::PcmFrame& samples = inputs_[member_index];

    const bool is_absent = member.input_state == InputState::kAbsent;
    if (member.input_state == InputState::kPresent &&
        audio::decode_packet(decoder, member.input, samples)) {
      room.mixed_mask |= 1U << member_index;
      channel.is_contributing = true;
      channel.level_db = audio::compute_level_db(samples);
      channel.concealed_frame_count = 0;
    } else {
      if (!is_absent) room.concealed_mask |= 1U << member_index;
      samples.fill(0);
      if (is_absent && !channel.is_contributing) channel.input_gain = 0;
      if (!channel.is_contributing) return;
      audio::conceal_packet(decoder, samples);
      ++channel.concealed_frame_count;
    }
    const float gain = is_absent ? 0 : member.gain * channel.get_concealment_gain();
    apply_input_gain(channel.input_gain.value_or(gain), gain, samples);
    channel.input_gain = gain;
    if (is_absent || channel.concealed_frame_count == kConcealmentFadeEndFrames) {
      opus_decoder_ctl(decoder, OPUS_RESET_STATE);
      channel.is_contributing = false;
    }
  }

  void encode_mix(RoomJob& room, size_t member_index) {
    MemberJob& member = room.members[member_index];
    Channel& channel = *channels_.get_slot<Channel>(member.channel);
    auto* encoder = encoders_.get_slot<OpusEncoder>(member.channel);

    audio::PcmFrame mix{};
    for (size_t source = 0; source < room.members.size(); ++source) {
      if (source == member_index) continue;
      for (size_t i = 0; i < mix.size(); ++i) mix[i] += inputs_[source][i];
    }
    channel.limiter.limit_frame(mix);
    member.output_size = audio::encode_packet(
        encoder, mix, std::span(member.output).first(member.output_size_limit));
    if (channel.intra_frames_left > 0) {
      --channel.intra_frames_left;
      opus_encoder_ctl(encoder, OPUS_SET_PREDICTION_DISABLED(channel.intra_frames_left > 0));
    }
  }

  int complexity_;
  ChannelPool pool_;
  SlotArray channels_;
  SlotArray decoders_;
  SlotArray encoders_;
  std::array<audio::PcmFrame, kMaxSeats> inputs_{};
};

}  // namespace

std::unique_ptr<MixEngine> create_libopus_engine(size_t channel_capacity, int complexity) {
  return std::make_unique<LibopusEngine>(channel_capacity, complexity);
}

}  // namespace cuckoo::engine
