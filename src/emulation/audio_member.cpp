#include <deque>

#include "client/audio_path.h"
#include "emulation/clocked_member.h"

namespace cuckoo::emulation {
namespace {

class AudioMember final : public ClockedMember {
 public:
  AudioMember(const client::ClientEnvironment& environment, const client::ClientOptions& options,
              const SoundCardOptions& sound_card, Performer& performer)
      : ClockedMember(environment.scheduler, sound_card),
        performer_(performer),
        microphone_(sound_card.period_samples),
        speaker_(sound_card.period_samples),
        positions_(sound_card.period_samples),
        audio_path_(options, performer, environment.observer),
        client_(environment, options, audio_path_.get_mix_frame_sink()) {}

  session::Session& get_session() override { return client_.get_session(); }
  void set_muted(bool is_muted) override { audio_path_.set_muted(is_muted); }

  void schedule_block(int64_t sample_index) {
    const client::DeviceBlock block = get_sound_card().get_block(sample_index);
    schedule_at(block.callback_time, [this, block] { process_block(block); });
  }

 private:
  void submit_captured_frames(Time time) {
    if (const auto next_time = audio_path_.exchange_with(client_, time)) {
      schedule_at(*next_time, [this, next_time] { submit_captured_frames(*next_time); });
    }
  }

  void process_block(const client::DeviceBlock& block) {
    sing_block();
    audio_path_.process_block(block.callback_time, block.latency, microphone_, speaker_,
                              positions_);
    performer_.hear_block(positions_, speaker_,
                          block.callback_time + get_sound_card().get_true_output_latency());
    submit_captured_frames(block.callback_time);
    positions_in_flight_.insert(positions_in_flight_.end(), positions_.begin(), positions_.end());
    schedule_block(block.index + block.sample_count);
  }

  void sing_block() {
    // A device whose latency rises is silent meanwhile, and one whose latency falls drops samples.
    const size_t round_trip = get_sound_card().get_true_round_trip_samples();
    while (positions_in_flight_.size() < round_trip) positions_in_flight_.emplace_front();
    while (positions_in_flight_.size() > round_trip) positions_in_flight_.pop_front();
    for (client::SongPosition& position : positions_) {
      position = positions_in_flight_.front();
      positions_in_flight_.pop_front();
    }
    std::ranges::fill(microphone_, 0.0F);
    performer_.sing_block(positions_, microphone_);
  }

  Performer& performer_;
  std::vector<float> microphone_;
  std::vector<float> speaker_;
  std::vector<client::SongPosition> positions_;
  /// The delay line from the output, through the speaker and the singer, to the input.
  std::deque<client::SongPosition> positions_in_flight_;
  client::AudioPath audio_path_;
  client::Client client_;
};

}  // namespace

std::shared_ptr<VirtualMember> create_audio_member(const client::ClientEnvironment& environment,
                                                   const client::ClientOptions& options,
                                                   const SoundCardOptions& sound_card,
                                                   Performer& performer) {
  auto member = std::make_shared<AudioMember>(environment, options, sound_card, performer);
  member->schedule_block(0);
  return member;
}

}  // namespace cuckoo::emulation
