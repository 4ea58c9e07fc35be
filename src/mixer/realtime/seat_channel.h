#pragma once

#include "mixer/realtime/member_session.h"

namespace cuckoo::mixer {

/// One seat's channel of the mix engine: its share of the thread, the input that it gets in each
/// tick, and the counts of what the engine did with that input.
class SeatChannel {
 public:
  [[nodiscard]] bool is_open() const { return id_.has_value(); }
  /// Requires !is_open(). Returns false if the engine has no free channel.
  bool open(ThreadContext& thread, pb::CodecProfile codec_profile);
  void close(ThreadContext& thread);
  void set_gain(float gain) { gain_ = gain; }

  /// Requires is_open(). Fills `job` for a member without input.
  void prepare_job(pb::CodecProfile codec_profile, const MemberSession& session,
                   engine::MemberJob& job) {
    job.channel = *id_;
    job.gain = gain_;
    job.has_reserved_decoder = codec_profile == pb::CODEC_PROFILE_ANY;
    job.output_size_limit = session.get_mix_size_limit();
    job.input = {};
    job.input_state = engine::InputState::kAbsent;
    is_frame_refused_ = false;
  }

  /// Follows prepare_job() for an audible member. Adds the frame of `tick`, if that has `stamp`.
  void add_input(ThreadContext& thread, pb::CodecProfile codec_profile,
                 const MemberSession& session, Tick tick, Stamp stamp, engine::MemberJob& job) {
    const MemberSession::LiveFrame& frame = session.get_live_frame(tick);
    if (frame.tick == tick && frame.stamp == stamp)
      job.input = thread.payloads.get_payload(frame.payload);
    if (!job.has_reserved_decoder &&
        !thread.off_profile_budget.admit_frame(off_profile_sender_, tick, job.input,
                                               thread.overload.get_free_channel_count(),
                                               codec_profile == pb::CODEC_PROFILE_CELT)) {
      // The voice fades out, because concealing it would cost more than decoding it.
      is_frame_refused_ = true;
    } else if (!job.input.empty()) {
      job.input_state = engine::InputState::kPresent;
      concealment_end_ = tick + 1 + kMinConcealedTicks;
    } else if (session.is_capturing || tick < concealment_end_) {
      job.input_state = engine::InputState::kMissing;
      thread.counters.misaligned_frames += frame.tick == tick;
    }
  }

  /// True if the thread has no time for the frame of the tick being mixed.
  [[nodiscard]] bool is_frame_refused() const { return is_frame_refused_; }
  /// Requires is_open(). Of the tick that has just been mixed.
  [[nodiscard]] float get_input_level_db(const ThreadContext& thread) const {
    return thread.engine->get_input_level_db(*id_);
  }

  void count_frame(ThreadCounters& counters, bool is_mixed, bool is_concealed) {
    statistics_.mixed_frames += is_mixed;
    statistics_.concealed_frames += is_concealed;
    statistics_.current_gap_frames = is_concealed ? statistics_.current_gap_frames + 1 : 0;
    statistics_.longest_gap_frames =
        std::max(statistics_.longest_gap_frames, statistics_.current_gap_frames);
    counters.mixed_frames += is_mixed;
    counters.concealed_frames += is_concealed;
  }
  /// For a tick of a closed channel, which costs the thread no concealment.
  void count_missing_frame() {
    ++statistics_.concealed_frames;
    statistics_.longest_gap_frames =
        std::max(statistics_.longest_gap_frames, ++statistics_.current_gap_frames);
  }
  void count_late_frame() { ++statistics_.late_frames; }
  void reset_statistics() { statistics_ = {}; }
  [[nodiscard]] const SeatStatistics& get_statistics() const { return statistics_; }

 private:
  static constexpr Tick kMinConcealedTicks = 3;

  std::optional<engine::ChannelId> id_;
  /// Before this tick a missing frame is concealed, even if the client has since stopped capturing.
  Tick concealment_end_ = 0;
  OffProfileBudget::Sender off_profile_sender_;
  bool is_frame_refused_ = false;
  /// The seats of the thread that the open channel takes.
  uint8_t seat_count_ = 0;
  /// A copy from the view.
  float gain_ = 1;
  SeatStatistics statistics_;
};

}  // namespace cuckoo::mixer
