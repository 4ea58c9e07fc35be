#include "audio/analysis.h"
#include "audio/file/audio_file.h"
#include "tests/singing/singing_fixture.h"

namespace cuckoo::test {
namespace {

constexpr float kPeakAmplitude = 0.3F;
/// -46 dBFS. Cutting the voice without a fade gives 30 times as much.
constexpr float kMaxDiscontinuity = 0.005F;

/// A pure tone, which masks nothing, or the recording named by CUCKOO_VOICE_FILE.
std::vector<float> load_voice() {
  const char* path = std::getenv("CUCKOO_VOICE_FILE");
  return path != nullptr ? *audio::read_audio_file(path)
                         : audio::synthesize_tone(233, 30 * kSampleRate, kPeakAmplitude);
}

/// A singer with a voice, a silent singer and a listener, whose speakers must not click.
class ClickTest : public SingingFixture {
 protected:
  void SetUp() override {
    SingingFixture::SetUp();
    add_performer(pb::ROLE_SINGER, voice, 100);
    add_performer(pb::ROLE_SINGER, {}, -100);
    add_performer(pb::ROLE_LISTENER, {}, 100);
    start_song();
    cluster.run_for(2s);
  }

  void TearDown() override {
    cluster.run_for(2s);
    const float voice_discontinuity = audio::measure_discontinuity(voice);
    for (const auto& speaker : speakers) {
      const float discontinuity = audio::measure_discontinuity(speaker->output);
      std::printf("discontinuity %.5f; in the voice itself %.5f\n", discontinuity,
                  voice_discontinuity);
      EXPECT_LT(discontinuity, voice_discontinuity + kMaxDiscontinuity);
      EXPECT_GT(std::ranges::max(speaker->output), 0.9 * kPeakAmplitude);
    }
    SingingFixture::TearDown();
  }

  void add_performer(pb::Role role, const std::vector<float>& own_voice, double skew_ppm) {
    speakers.push_back(std::make_shared<SpeakerRecorder>(
        own_voice, audio::synthesize_tone(139, 30 * kSampleRate, kPeakAmplitude)));
    add_member({.role = role, .sound_card = {.skew_ppm = skew_ppm}, .performer = speakers.back()});
  }

  const std::vector<float> voice = load_voice();
  std::vector<std::shared_ptr<SpeakerRecorder>> speakers;
};

TEST_F(ClickTest, Steering) { cluster.run_for(5s); }

TEST_F(ClickTest, DeadlineChanges) {
  for (const double delay_ms : {30, 70, 10}) {
    members[1].link.set_profile({.delay_ms = delay_ms});
    cluster.run_for(2s);
  }
  cluster.run_for(17s);
  const auto [shortest, longest] =
      std::ranges::minmax(members[2].playouts, {}, &client::PlayoutReport::stretch_samples);
  EXPECT_LT(shortest.stretch_samples, 0);
  EXPECT_GT(longest.stretch_samples, 0);
}

TEST_F(ClickTest, JoinAndLeave) {
  add_performer(pb::ROLE_SINGER, voice, 0);
  add_performer(pb::ROLE_LISTENER, {}, 0);
  cluster.run_for(2s);
  for (const size_t index : {0, 2}) members[index].member->get_session().leave_room();
}

TEST_F(ClickTest, SeekPauseAndStop) {
  for (const pb::CommandKind kind :
       {pb::COMMAND_SEEK, pb::COMMAND_PAUSE, pb::COMMAND_PLAY, pb::COMMAND_STOP}) {
    apply_command(kind, 61);
    cluster.run_for(1s);
  }
}

TEST_F(ClickTest, SeekAnnouncedLate) {
  members[1].link.set_profile({.loss_percent = 100});
  apply_command(pb::COMMAND_SEEK, 61);
  cluster.run_for(900ms);
  members[1].link.set_profile(MemberSetup().link);
}

TEST_F(ClickTest, Failover) {
  cluster.get_placed_mixer(kRoomId, 0).node.process.kill();
  EXPECT_LT(measure_pair(members[0], members[2], 1s).concealed_percent, 30);
}

}  // namespace
}  // namespace cuckoo::test
