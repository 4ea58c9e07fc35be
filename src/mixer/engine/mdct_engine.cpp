#include "mixer/engine/mdct_engine.h"

#include <bit>
#include <utility>

#include "audio/celt/frame_encoder.h"
#include "audio/celt/mdct.h"
#include "audio/celt/vector_math.h"
#include "audio/limiter.h"
#include "base/prefetch.h"
#include "mixer/engine/spectral_limiter.h"
#include "mixer/engine/voice_input.h"

namespace cuckoo::engine {
namespace {

constexpr size_t kMaxBatchMembers = celt::FrameEncoder::kMaxBatchSize;
static_assert(kMaxBatchMembers <= celt::FrameOpener::kMaxBatchSize);
constexpr size_t kPrefetchDistance = 4;

/// A single voice fitted its sender's full scale. It is limited only beyond that and its coding
/// noise, so that its level is the same whether it is forwarded or encoded.
constexpr float kSingleVoiceCeiling = 2;

struct MdctChannel {
  SpectralLimiter limiter;
  /// The input's gain at the end of the last frame. Empty before the first, which may continue
  /// another mixer's stream.
  std::optional<float> input_gain;
  VoiceInput input;
  /// Last, because it is prefetched later than the rest.
  alignas(64) celt::MeanPowers mean_mix_powers;
};

/// One member's state while its batch is mixed.
struct BatchMember {
  MemberJob* job = nullptr;
  MdctChannel* channel = nullptr;
  /// The gain at the start of the frame, from which it ramps to job->gain.
  float start_gain = 1;
  /// The room's voices to sum for this member. 0 if the output needs no encoding.
  unsigned voice_mask = 0;
  /// An earlier member whose output this one shares.
  const MemberJob* output_source = nullptr;
  /// The member's voice, and later its mix.
  VoiceInput::Workspace* workspace = nullptr;

  [[nodiscard]] bool is_ramping() const { return start_gain != job->gain; }
  [[nodiscard]] float get_max_gain() const { return std::max(start_gain, job->gain); }
  /// The factor of the voice's spectrum in a mix. A ramp is applied to the spectrum itself.
  [[nodiscard]] float get_mix_gain() const { return is_ramping() ? 1 : job->gain; }
};
using BatchRoom = std::span<BatchMember>;

void set_output(MemberJob& job, ByteSpan packet) {
  std::copy(packet.begin(), packet.end(), job.output.begin());
  job.output_size = packet.size();
}

/// The gain is constant within each overlap, so aliasing still cancels with the adjacent frames.
void ramp_spectrum_gain(float start_gain, float end_gain, celt::Spectrum& spectrum) {
  constexpr float kRampSamples = kFrameSamples - celt::kOverlapSamples;
  alignas(64) std::array<float, kFrameSamples> samples;
  celt::transform_to_samples(spectrum, samples.data());
  for (int i = 0; i < kFrameSamples; ++i) {
    const float progress = static_cast<float>(i - celt::kHalfOverlapSamples) / kRampSamples;
    samples[i] *= start_gain + (end_gain - start_gain) * std::clamp(progress, 0.0F, 1.0F);
  }
  celt::transform_to_spectrum(samples.data(), spectrum);
}

class MdctEngine final : public MixEngine {
 public:
  explicit MdctEngine(size_t capacity)
      : pool_(capacity),
        channels_(capacity, sizeof(MdctChannel)),
        histories_(capacity, sizeof(VoiceInput::History)),
        fallback_decoders_(capacity) {}

  void set_unused_seat_count(size_t seat_count) override {
    fallback_decoders_.set_unused_seat_count(seat_count);
  }

  std::optional<ChannelId> open_channel() override {
    const std::optional<ChannelId> id = pool_.acquire_id();
    if (!id) return id;
    auto* history = new (histories_.get_slot<VoiceInput::History>(*id)) VoiceInput::History{};
    new (channels_.get_slot<MdctChannel>(*id)) MdctChannel{.input{fallback_decoders_, *history}};
    return id;
  }

  void close_channel(ChannelId channel) override {
    pool_.release_id(channel);
    channels_.get_slot<MdctChannel>(channel)->input.release_fallback_decoder();
  }

  void mix_rooms(std::span<RoomJob> rooms) override {
    while (!rooms.empty()) {
      std::array<BatchRoom, kMaxRoomsPerCall> batch;
      size_t room_count = 0;
      BatchRoom unused = std::span(members_).first(kMaxBatchMembers);
      while (room_count < std::min(rooms.size(), batch.size()) &&
             rooms[room_count].members.size() <= unused.size()) {
        const size_t size = rooms[room_count].members.size();
        batch[room_count] = unused.first(size);
        bind_members(rooms[room_count], batch[room_count]);
        unused = unused.subspan(size);
        ++room_count;
      }
      CUCKOO_CHECK(room_count > 0);
      batch_end_ = unused.data();
      mix_batch(rooms, std::span(batch).first(room_count));
      rooms = rooms.subspan(room_count);
    }
  }

  float get_input_level_db(ChannelId channel) override {
    return channels_.get_slot<MdctChannel>(channel)->input.get_level_db();
  }

  int get_delay_samples() const override { return 0; }

 private:
  void bind_members(RoomJob& job, BatchRoom room) {
    CUCKOO_CHECK(room.size() <= kMaxSeats);
    for (size_t i = 0; i < room.size(); ++i) {
      room[i] = {.job = &job.members[i],
                 .channel = channels_.get_slot<MdctChannel>(job.members[i].channel),
                 .workspace = &workspaces_[&room[i] - members_.data()]};
    }
  }

  void mix_batch(std::span<RoomJob> jobs, std::span<const BatchRoom> rooms) {
    open_packets();
    for (size_t i = 0; i < rooms.size(); ++i) accept_inputs(jobs[i], rooms[i]);
    for (const BatchRoom room : rooms) plan_outputs(room);
    prefetch_history(&members_[0]);
    prefetch_history(&members_[1]);
    decoder_.finish_batch();
    for (const BatchRoom room : rooms) queue_mixes(room);
    encoder_.finish_batch();
    for (size_t i = 0; i < encoded_count_; ++i)
      encoded_jobs_[i]->output_size = encoder_.get_packet_size(i);
    encoded_count_ = 0;
    for (const BatchRoom room : rooms) {
      for (const BatchMember& member : room) {
        if (!member.output_source) continue;
        set_output(*member.job,
                   std::span(member.output_source->output).first(kNominalPayloadBytes));
      }
    }
  }

  void prefetch_input(const BatchMember* member) const {
    if (member >= batch_end_) return;
    prefetch_range(member->channel, &member->channel->mean_mix_powers);
    const ByteSpan input = member->job->input;
    if (!input.empty()) prefetch_object(input[0], std::min(input.size(), kMaxPayloadBytes));
  }

  void open_packets() {
    for (size_t i = 0; i < kPrefetchDistance; ++i) prefetch_input(&members_[i]);
    for (const BatchMember* member = members_.data(); member != batch_end_; ++member) {
      prefetch_input(member + kPrefetchDistance);
      member->channel->input.queue_packet(*member->job, opener_, *member->workspace);
    }
    opener_.finish_batch();
  }

  static void accept_inputs(RoomJob& job, BatchRoom room) {
    job.mixed_mask = job.concealed_mask = 0;
    size_t fallback_count = 0;
    for (const BatchMember& member : room)
      fallback_count += member.channel->input.has_fallback_decoder();
    for (size_t i = 0; i < room.size(); ++i) {
      VoiceInput& input = room[i].channel->input;
      fallback_count -= input.has_fallback_decoder();
      if (input.accept_input(*room[i].job, fallback_count, *room[i].workspace)) {
        job.mixed_mask |= 1U << i;
      } else if (room[i].job->input_state != InputState::kAbsent) {
        job.concealed_mask |= 1U << i;
      }
      fallback_count += input.has_fallback_decoder();
      std::optional<float>& gain = room[i].channel->input_gain;
      room[i].start_gain = gain.value_or(room[i].job->gain);
      gain = input.is_fading_out() ? 0 : room[i].job->gain;
    }
  }

  static unsigned get_summed_mask(BatchRoom room) {
    unsigned mask = 0;
    for (const BatchMember& member : room) mask |= member.voice_mask;
    return mask;
  }

  /// Writes the output of a member that hears silence or one forwardable voice, and returns true.
  static bool try_output_without_encoding(BatchRoom room, BatchMember& member,
                                          unsigned heard_mask) {
    if (heard_mask == 0) {
      member.channel->limiter = {};
      set_output(*member.job, celt::kSilencePacket);
      return true;
    }
    if (!std::has_single_bit(heard_mask) || member.channel->limiter.is_attenuating()) return false;
    const BatchMember& singer = room[std::countr_zero(heard_mask)];
    if (!singer.channel->input.is_forwardable() || singer.job->gain != 1 || singer.is_ramping() ||
        singer.job->input.size() > member.job->output_size_limit)
      return false;
    set_output(*member.job, singer.job->input);
    return true;
  }

  /// Sets each voice_mask and queues the decoding of the voices in them.
  void plan_outputs(BatchRoom room) {
    unsigned audible_mask = 0;
    for (size_t i = 0; i < room.size(); ++i) {
      audible_mask |= unsigned{room[i].channel->input.is_audible() && room[i].get_max_gain() > 0}
                      << i;
    }
    for (size_t i = 0; i < room.size(); ++i) {
      const unsigned heard_mask = audible_mask & ~(1U << i);
      if (!try_output_without_encoding(room, room[i], heard_mask)) room[i].voice_mask = heard_mask;
    }
    const unsigned summed_mask = get_summed_mask(room);
    for (size_t i = 0; i < room.size(); ++i) {
      room[i].channel->input.queue_decoding(summed_mask >> i & 1, decoder_, *room[i].workspace);
    }
  }

  void prefetch_history(const BatchMember* member) const {
    if (member < batch_end_) member->channel->input.prefetch_history(*member->workspace);
  }

  void queue_mixes(BatchRoom room) {
    const unsigned summed_mask = get_summed_mask(room);
    const celt::Spectrum* partial_sum = &silence_;
    for (size_t i = 0; i < room.size(); ++i) {
      prefetch_history(&room[i] + 2);
      room[i].channel->input.finish_frame(*room[i].workspace);
      if ((summed_mask >> i & 1) == 0) continue;
      celt::Spectrum& voice = room[i].workspace->current;
      if (room[i].is_ramping()) ramp_spectrum_gain(room[i].start_gain, room[i].job->gain, voice);
      celt::add_spectra(*partial_sum, voice, room[i].get_mix_gain(), room_sum_);
      partial_sum = &room_sum_;
    }
    has_room_samples_ = false;

    // All members whose own voice is not in the sum hear the same mix.
    const BatchMember* first_listener = nullptr;
    SpectralLimiter first_listener_limiter;
    for (size_t i = 0; i < room.size(); ++i) {
      BatchMember& member = room[i];
      if (member.voice_mask == 0) continue;
      const bool is_listener = (summed_mask >> i & 1) == 0;
      const bool can_share = is_listener && member.job->output_size_limit >= kNominalPayloadBytes;
      if (can_share && first_listener && member.channel->limiter == first_listener_limiter) {
        member.channel->limiter = first_listener->channel->limiter;
        member.output_source = first_listener->job;
        continue;
      }
      if (can_share) {
        first_listener = &member;
        first_listener_limiter = member.channel->limiter;
      }
      queue_mix(room, member, is_listener);
    }
  }

  void queue_mix(BatchRoom room, BatchMember& member, bool is_listener) {
    prefetch_object(member.channel->mean_mix_powers);
    celt::Spectrum& mix = member.workspace->current;
    celt::add_spectra(room_sum_, is_listener ? silence_ : mix, -member.get_mix_gain(), mix);
    const bool is_single_voice = std::has_single_bit(member.voice_mask) &&
                                 room[std::countr_zero(member.voice_mask)].get_max_gain() <= 1;
    const float gain = member.channel->limiter.update_gain(
        is_single_voice ? kSingleVoiceCeiling : audio::kPeakCeiling, mix,
        [&] { return measure_mix_peak(member, is_listener); });
    encoder_.add_frame(mix, member.channel->mean_mix_powers,
                       std::span(member.job->output).first<kNominalPayloadBytes>(), gain,
                       std::min<size_t>(member.job->output_size_limit, kNominalPayloadBytes));
    encoded_jobs_[encoded_count_++] = member.job;
  }

  /// Singers whose samples exist already share one transform of the room's sum.
  float measure_mix_peak(const BatchMember& member, bool is_listener) {
    const auto own_samples = member.channel->input.get_samples();
    if (is_listener || !own_samples || member.is_ramping())
      return celt::find_output_peak(member.workspace->current);
    if (!std::exchange(has_room_samples_, true))
      celt::transform_to_samples(room_sum_, room_samples_.data());
    alignas(64) std::array<float, kFrameSamples> samples;
    celt::add_samples(room_samples_, own_samples->data(), -member.job->gain, samples.data());
    return celt::find_output_peak(samples);
  }

  ChannelPool pool_;
  SlotArray channels_;
  SlotArray histories_;
  FallbackDecoders fallback_decoders_;
  /// A member can need its previous frame as well as its current one.
  celt::FrameDecoder decoder_{2 * kMaxBatchMembers};
  celt::FrameEncoder encoder_;
  celt::FrameOpener opener_;
  std::array<BatchMember, kMaxBatchMembers + kPrefetchDistance> members_;
  /// In the order of the encoder's batch.
  std::array<MemberJob*, kMaxBatchMembers> encoded_jobs_{};
  size_t encoded_count_ = 0;
  const BatchMember* batch_end_ = nullptr;
  /// Whether room_samples_ is the transform of room_sum_.
  bool has_room_samples_ = false;
  std::array<VoiceInput::Workspace, kMaxBatchMembers> workspaces_{};
  celt::Spectrum room_sum_{};
  alignas(64) std::array<float, kFrameSamples> room_samples_{};
  const celt::Spectrum silence_{};
};

}  // namespace

std::unique_ptr<MixEngine> create_mdct_engine(size_t channel_capacity) {
  return std::make_unique<MdctEngine>(channel_capacity);
}

}  // namespace cuckoo::engine
