// What a take says of audio that a singer's device or client did not capture.

#include <complex>
#include <numbers>

#include "audio/opus_codec.h"
#include "client/api_client/control_channel.h"
#include "client/audio_path.h"
#include "client/callback_clock.h"
#include "client/spool/spool.h"
#include "tests/known_issue.h"
#include "tests/upload/upload_fixture.h"

namespace cuckoo::test {
namespace {

constexpr int kCaptureToneCount = 4;

/// The phase change per sample of the tone that belongs to `frame_index`.
double get_tone_step(int64_t frame_index) {
  const auto tone_index = static_cast<double>(frame_index % kCaptureToneCount);
  return 2 * std::numbers::pi * (500 + 200 * tone_index) / kSampleRate;
}

/// A process's monotonic clock without the time for which its system has slept.
class SleepExcludingScheduler final : public Scheduler {
 public:
  explicit SleepExcludingScheduler(Scheduler& process) : process_(process) {}

  [[nodiscard]] Time now() const override { return process_.now() - sleep_duration; }
  [[nodiscard]] WallTime get_wall_time() const override { return process_.get_wall_time(); }
  void schedule_at(Time time, std::function<void()> callback) override {
    process_.schedule_at(time + sleep_duration, std::move(callback));
  }

  Duration sleep_duration{};

 private:
  Scheduler& process_;
};

/// An app whose threads are wired as in libcuckoo. A timer of 10 ms delivers its blocks, and its
/// singer keeps the tempo through a dropout.
class TwoThreadApp final : public client::ClientObserver, private PathSender {
 public:
  TwoThreadApp(simulator::Simulation& simulation, simulator::SimulatedCluster& cluster,
               const load::ClusterAccess& access, const std::string& ticket)
      : node(simulation, "ana"),
        audio_thread_(simulation.world.create_process("sound-card")),
        socket_(simulation.network, node.process),
        http_client_(cluster, node.process),
        channel_(api_client::create_control_channel(node.process, http_client_,
                                                    access.coordinator_addresses, ticket)),
        spool_(spool::create_spool(node.process, node.random, *channel_)),
        client_({scheduler, node.random, *this, *channel_, *spool_, *this}, {},
                path_.get_mix_frame_sink()) {
    socket_.set_handler([this](const SocketAddress& source, ByteSpan datagram) {
      path_.exchange_with(client_, scheduler.now());
      client_.get_session().receive_datagram(source, datagram);
    });
    exchange_periodically();
    run_timer();
  }

  /// How far the backing track is ahead of the room clock.
  [[nodiscard]] Duration get_backing_advance() const {
    const client::Timing& timing = client_.get_timing();
    const Stamp stamp =
        timing.timeline.get_stamp(get_tick_at(timing.to_room_time(scheduler.now())));
    return audio::from_samples(path_.get_backing_position().samples -
                               static_cast<double>(stamp.get_position_samples()));
  }

  client::AudioPath& get_path() { return path_; }
  void leave_room() { client_.get_session().leave_room(); }

  simulator::Node node;
  SleepExcludingScheduler scheduler{node.process};
  bool is_device_running = true;
  double skew_ppm = 0;
  client::DeviceLatency latency{10ms, 10ms};
  std::vector<Error> device_errors;
  std::optional<Status> end_status;

 private:
  struct PlayedBlock {
    Time time;
    double position = -1;
  };

  static constexpr int kBlockSamples = 480;

  void exchange_periodically() {
    path_.exchange_with(client_, scheduler.now());
    node.process.schedule_after(10ms, [this] { exchange_periodically(); });
  }

  void run_timer() {
    for (due_block_count_ += 1 + skew_ppm / 1e6; due_block_count_ >= 1; --due_block_count_) {
      if (is_device_running) process_block();
    }
    audio_thread_.schedule_after(10ms, [this] { run_timer(); });
  }

  void process_block() {
    const Time now = scheduler.now();
    const PlayedBlock& heard = played_blocks_.front();
    const double position =
        heard.position + audio::to_samples(now - heard.time - latency.input - latency.output);
    std::array<float, kBlockSamples> samples{};
    for (int index = 0; index < kBlockSamples && heard.position >= 0; ++index) {
      phase_ +=
          get_tone_step(static_cast<int64_t>(std::max(position + index, 0.0)) / kFrameSamples);
      samples[index] = static_cast<float>(0.2 * std::sin(phase_));
    }
    std::array<client::SongPosition, 1> positions;
    path_.process_block(clock_.filter_time(now, kBlockSamples), latency, samples, samples,
                        positions);
    played_blocks_ = {played_blocks_.back(), {now, positions[0].samples}};
  }

  void on_device_error(const Error& error) override { device_errors.push_back(error); }
  void on_ended(const Status& status) override { end_status = status; }
  void send_on_path(const Path& destination, ByteSpan datagram) override {
    if (!destination.tunnel) socket_.send_datagram(destination.address, datagram);
  }

  simulator::Process& audio_thread_;
  simulator::Socket socket_;
  SimulatedHttpClient http_client_;
  std::unique_ptr<session::ControlChannel> channel_;
  std::shared_ptr<spool::Spool> spool_;
  client::BackingTrack backing_track_;
  client::CallbackClock clock_;
  std::array<PlayedBlock, 2> played_blocks_{};
  double due_block_count_ = 0;
  double phase_ = 0;

  client::AudioPath path_{{}, backing_track_, *this};
  client::Client client_;
};

class CaptureLossTest : public UploadFixture {
 protected:
  void SetUp() override {
    world.run_for(3s);
    start_take();
    world.run_for(3s);
  }
  void TearDown() override { world.kill_all(); }

  void stop_device_for(Duration duration) {
    ana.is_device_running = false;
    world.run_for(duration);
    ana.is_device_running = true;
  }

  void finish_take() {
    apply_command(pb::COMMAND_STOP);
    take = read_finished_take();
    ana.leave_room();
    world.run_for(2s);
  }

  /// Suspends both threads until 3 s after `send_command()`.
  void suspend_app_during(const std::function<void()>& send_command) {
    ana.node.process.pause();
    stop_device_for(2s);
    ana.is_device_running = false;
    send_command();
    stop_device_for(3s);
    ana.node.process.resume();
    world.run_for(2s);
  }

  /// Suspends both threads for `duration`, from just before `send_command()` takes effect.
  void suspend_app_at(const std::function<void()>& send_command, Duration duration) {
    ana.node.process.pause();
    send_command();
    stop_device_for(duration);
    ana.node.process.resume();
    world.run_for(3s);
  }

  /// A suspended app would otherwise find the room's events in its socket's buffer.
  auto disconnect_app() {
    simulator::Network::HostSet hosts;
    for (int index = 0; index < 8; ++index)
      hosts.insert({"mixer-" + std::to_string(index), "coordinator-" + std::to_string(index)});
    return simulation.network.add_partition({"ana"}, hosts);
  }

  /// The device error that the app got before the command arrived must have said so.
  void expect_withdrawn_outage() {
    EXPECT_EQ(get_participant(take, "ana").declarations(0).missed_frame_count(), 0);
    EXPECT_TRUE(take.is_complete());
    EXPECT_THAT(ana.device_errors,
                testing::ElementsAre(testing::Field(
                    &Error::message, testing::HasSubstr("a command that has not arrived"))));
    EXPECT_TRUE(ana.end_status.value()) << ana.end_status->error().message;
  }

  void expect_declared_outage(uint32_t min_frame_count, uint32_t max_frame_count) {
    finish_take();
    EXPECT_THAT(get_participant(take, "ana").declarations(0).missed_frame_count(),
                testing::AllOf(testing::Ge(min_frame_count), testing::Le(max_frame_count)));
    EXPECT_FALSE(take.is_complete());
    EXPECT_EQ(ana.device_errors.size(), 1);
    EXPECT_TRUE(ana.end_status.value().has_error(ErrorCode::kDataLoss));
  }

  /// Expects that the holes are declared as missed, to within 200 ms, and that the app was told.
  void expect_missed_frames(Duration duration) {
    finish_take();
    uint32_t hole_count = 0;
    for (const api::FrameRun& hole : take.stems(0).holes()) hole_count += hole.frame_count();
    const uint32_t missed_count = get_participant(take, "ana").declarations(0).missed_frame_count();
    EXPECT_NEAR(missed_count, hole_count, 10);
    EXPECT_NEAR(missed_count, duration / kFrameDuration, 10);
    EXPECT_FALSE(take.is_complete());
    ASSERT_EQ(ana.device_errors.size(), 1);
    EXPECT_EQ(ana.device_errors[0].code, ErrorCode::kDataLoss);
    EXPECT_TRUE(ana.end_status.value().has_error(ErrorCode::kDataLoss));
  }

  void expect_no_missed_frame() {
    finish_take();
    EXPECT_TRUE(take.is_complete());
    EXPECT_TRUE(ana.device_errors.empty());
    EXPECT_TRUE(ana.end_status.value());
  }

  /// Returns the frames whose strongest tone is that of another position.
  std::set<uint32_t> find_misplaced_frames() {
    std::set<uint32_t> frame_indices;
    audio::Decoder decoder;
    for (const auto& [stamp, payload] : read_stem("ana")) {
      audio::PcmFrame samples{};
      EXPECT_TRUE(decoder.decode_frame(as_byte_span(payload), samples));
      std::array<double, kCaptureToneCount> amplitudes{};
      for (int tone_index = 0; tone_index < kCaptureToneCount; ++tone_index) {
        std::complex<double> sum;
        for (int index = 0; index < kFrameSamples; ++index)
          sum += static_cast<double>(samples[index]) *
                 std::polar(1.0, get_tone_step(tone_index) * index);
        amplitudes[tone_index] = 2 * std::abs(sum) / kFrameSamples;
      }
      const auto* const strongest = std::ranges::max_element(amplitudes);
      if (*strongest > 0.04 &&
          strongest - amplitudes.begin() != stamp.frame_index % kCaptureToneCount)
        frame_indices.insert(stamp.frame_index);
    }
    return frame_indices;
  }

  [[nodiscard]] std::set<uint32_t> list_unverified_frames() const {
    std::set<uint32_t> frame_indices;
    for (const api::FrameRun& run : take.stems(0).unverified_timing_ranges()) {
      for (uint32_t offset = 0; offset < run.frame_count(); ++offset)
        frame_indices.insert(run.first_frame_index() + offset);
    }
    return frame_indices;
  }

  TwoThreadApp ana{simulation, cluster, access, create_ticket("ana")};
  api::Take take;
};

TEST_F(CaptureLossTest, AStoppedDeviceIsReportedAfterOneSecond) {
  stop_device_for(1200ms);
  EXPECT_EQ(ana.device_errors.size(), 1);
  stop_device_for(2s);
  world.run_for(2s);
  expect_missed_frames(3200ms);
}

TEST_F(CaptureLossTest, ALostMicrophoneRecordsNoSilence) {
  ana.get_path().set_has_microphone(false);
  world.run_for(2s);
  ana.get_path().set_has_microphone(true);
  world.run_for(2s);
  expect_missed_frames(2s);
}

TEST_F(CaptureLossTest, AMicrophoneThatStaysLostMakesTheNextTakeIncomplete) {
  ana.get_path().set_has_microphone(false);
  apply_command(pb::COMMAND_STOP);
  world.run_for(3s);
  ana.device_errors.clear();
  set_song_length(100);
  start_take();
  take = read_finished_take();
  EXPECT_EQ(get_participant(take, "ana").declarations(0).missed_frame_count(), 100);
  EXPECT_FALSE(take.is_complete());
  EXPECT_EQ(ana.device_errors.size(), 1);
}

TEST_F(CaptureLossTest, ASuspendedAppDeclaresTheTimeOfItsSuspension) {
  ana.node.process.pause();
  stop_device_for(5s);
  world.run_for(200ms);
  ana.node.process.resume();
  world.run_for(2s);
  expect_missed_frames(5s);
}

TEST_F(CaptureLossTest, ASuspensionThatSpansAPlayIsDeclared) {
  apply_command(pb::COMMAND_STOP);
  world.run_for(3s);
  suspend_app_during([this] { start_take(); });
  expect_declared_outage(100, 160);
}

TEST_F(CaptureLossTest, ASuspensionThatSpansTheEndOfAPauseIsDeclared) {
  apply_command(pb::COMMAND_PAUSE);
  world.run_for(2s);
  suspend_app_during([this] { apply_command(pb::COMMAND_PLAY); });
  expect_declared_outage(100, 160);
}

TEST_F(CaptureLossTest, ASuspensionThatSpansAnUnmuteIsDeclared) {
  apply_command(pb::COMMAND_SET_MUTED, "ana", true);
  world.run_for(2s);
  suspend_app_during([this] { apply_command(pb::COMMAND_SET_MUTED, "ana", false); });
  expect_declared_outage(140, 160);
}

TEST_F(CaptureLossTest, ASleepWithoutASeatMissesNoFrame) {
  apply_command(pb::COMMAND_STOP);
  world.run_for(5s);
  ana.node.process.pause();
  ana.is_device_running = false;
  world.run_for(70s);
  start_take();
  stop_device_for(6s);
  ana.scheduler.sleep_duration = 76s;
  ana.node.process.resume();
  world.run_for(12s);
  expect_no_missed_frame();
  EXPECT_FALSE(read_stem("ana").empty());
}

TEST_F(CaptureLossTest, AnOutageAfterAStopThatArrivesLateLeavesTheStemComplete) {
  ana.node.process.pause();
  apply_command(pb::COMMAND_STOP);
  world.run_for(2s);
  stop_device_for(2s);
  ana.node.process.resume();
  take = read_finished_take();
  ana.leave_room();
  world.run_for(2s);
  EXPECT_THAT(take.stems(0).holes(), testing::IsEmpty());
  expect_withdrawn_outage();
}

TEST_F(CaptureLossTest, AnOutageAfterAPauseThatArrivesLateLeavesTheStemComplete) {
  suspend_app_at([this] { apply_command(pb::COMMAND_PAUSE); }, 4s);
  finish_take();
  expect_withdrawn_outage();
}

TEST_F(CaptureLossTest, AnOutageAfterAMuteThatArrivesLateLeavesTheStemComplete) {
  suspend_app_at([this] { apply_command(pb::COMMAND_SET_MUTED, "ana", true); }, 4s);
  finish_take();
  expect_withdrawn_outage();
}

TEST_F(CaptureLossTest, AStopThatArrivesAfterTheSeatsTimeoutLeavesTheStemComplete) {
  const auto partition = disconnect_app();
  suspend_app_at([this] { apply_command(pb::COMMAND_STOP); }, 70s);
  simulation.network.heal_partition(partition);
  world.run_for(20s);
  ana.leave_room();
  world.run_for(2s);
  take = read_finished_take();
  expect_withdrawn_outage();
}

TEST_F(CaptureLossTest, AnOutageAfterARemovalThatArrivesLateIsNotDeclared) {
  suspend_app_at([this] { apply_command(pb::COMMAND_REMOVE, "ana"); }, 4s);
  world.run_for(10s);
  apply_command(pb::COMMAND_STOP);
  take = read_finished_take();
  EXPECT_EQ(get_participant(take, "ana").declarations(0).missed_frame_count(), 0);
  EXPECT_EQ(ana.device_errors.size(), 1);
  EXPECT_TRUE(take.is_complete());
}

TEST_F(CaptureLossTest, AnOfflineSingerWhoLeavesBeforeHearingOfAStopHasACompleteStem) {
  const auto partition = disconnect_app();
  apply_command(pb::COMMAND_STOP);
  world.run_for(2s);
  stop_device_for(2s);
  ana.leave_room();
  world.run_for(1s);
  simulation.network.heal_partition(partition);
  world.run_for(20s);
  take = read_finished_take();
  EXPECT_THAT(take.stems(0).holes(), testing::IsEmpty());
  EXPECT_KNOWN_ISSUE("WRONG-441", EXPECT_TRUE(take.is_complete()));
}

TEST_F(CaptureLossTest, ASuspensionThatSpansASongAndTheRoomsEndIsDeclared) {
  apply_command(pb::COMMAND_STOP);
  world.run_for(3s);
  const auto partition = disconnect_app();
  ana.node.process.pause();
  ana.is_device_running = false;
  world.run_for(5s);
  start_take();
  world.run_for(4s);
  apply_command(pb::COMMAND_CLOSE);
  stop_device_for(120s);
  simulation.network.heal_partition(partition);
  ana.node.process.resume();
  world.run_for(20s);
  take = read_finished_take();
  EXPECT_KNOWN_ISSUE("WRONG-368", EXPECT_FALSE(take.is_complete()));
}

TEST_F(CaptureLossTest, ALateStopKeepsTheFramesThatWereMissedBeforeIt) {
  suspend_app_during([this] { apply_command(pb::COMMAND_STOP); });
  take = read_finished_take();
  ana.leave_room();
  world.run_for(2s);
  uint32_t hole_count = 0;
  for (const api::FrameRun& hole : take.stems(0).holes()) hole_count += hole.frame_count();
  EXPECT_GE(hole_count, 100);
  EXPECT_EQ(get_participant(take, "ana").declarations(0).missed_frame_count(), hole_count);
  EXPECT_FALSE(take.is_complete());
  EXPECT_THAT(ana.end_status.value().error().message,
              testing::StartsWith(std::to_string(hole_count) + " frames were not captured"));
}

TEST_F(CaptureLossTest, AnUnheardPauseWhoseEventIsGoneKeepsALaterOutage) {
  const auto partition = disconnect_app();
  apply_command(pb::COMMAND_PAUSE);
  world.run_for(1s);
  apply_command(pb::COMMAND_PLAY);
  world.run_for(3s);
  stop_device_for(10s);
  for (int index = 0; index < 70; ++index) {
    apply_command(pb::COMMAND_SET_READY, "ana", index % 2 == 0);
    world.run_for(500ms);
  }
  world.run_for(20s);
  simulation.network.heal_partition(partition);
  world.run_for(30s);
  apply_command(pb::COMMAND_STOP);
  take = read_finished_take();
  EXPECT_NEAR(get_participant(take, "ana").declarations(0).missed_frame_count(), 500, 50);
  EXPECT_FALSE(take.is_complete());
}

TEST_F(CaptureLossTest, AnOutageAfterARemovalThatAnOfflineSingerNeverHearsIsNotDeclared) {
  const auto partition = disconnect_app();
  apply_command(pb::COMMAND_REMOVE, "ana");
  world.run_for(2s);
  stop_device_for(4s);
  simulation.network.heal_partition(partition);
  world.run_for(20s);
  apply_command(pb::COMMAND_STOP);
  take = read_finished_take();
  const pb::CaptureDeclaration declaration = get_participant(take, "ana").declarations(0);
  EXPECT_KNOWN_ISSUE("WRONG-441", EXPECT_EQ(declaration.missed_frame_count(), 0));
}

TEST_F(CaptureLossTest, ALateSeekKeepsTheFramesThatWereMissedAfterIt) {
  suspend_app_during([this] { seek_to(1000); });
  expect_missed_frames(5s);
}

TEST_F(CaptureLossTest, ASuspensionThatSpansAPlayAndTheSeatsTimeoutIsDeclared) {
  apply_command(pb::COMMAND_STOP);
  world.run_for(3s);
  const auto partition = disconnect_app();
  ana.node.process.pause();
  ana.is_device_running = false;
  world.run_for(2s);
  start_take();
  world.run_for(4s);
  apply_command(pb::COMMAND_STOP);
  stop_device_for(70s);
  simulation.network.heal_partition(partition);
  ana.node.process.resume();
  world.run_for(15s);
  ana.leave_room();
  world.run_for(2s);
  take = read_finished_take();
  EXPECT_NEAR(get_participant(take, "ana").declarations(0).missed_frame_count(), 200, 50);
  EXPECT_FALSE(take.is_complete());
  EXPECT_TRUE(ana.end_status.value().has_error(ErrorCode::kDataLoss));
}

TEST_F(CaptureLossTest, ADeviceThatStopsAfterTheSongLeavesTheStemComplete) {
  apply_command(pb::COMMAND_STOP);
  for (int step = 0; step < 200 && ana.get_path().get_backing_position().is_in_song(); ++step)
    world.run_for(10ms);
  ASSERT_FALSE(ana.get_path().get_backing_position().is_in_song());
  ana.is_device_running = false;
  world.run_for(3s);
  take = read_finished_take();
  EXPECT_TRUE(take.is_complete());
  EXPECT_TRUE(ana.device_errors.empty());
}

TEST_F(CaptureLossTest, ADeviceThatStartsLateAfterAPauseLeavesTheStemComplete) {
  apply_command(pb::COMMAND_PAUSE);
  world.run_for(2s);
  ana.is_device_running = false;
  world.run_for(3s);
  apply_command(pb::COMMAND_PLAY);
  stop_device_for(900ms);
  world.run_for(2s);
  expect_no_missed_frame();
}

TEST_F(CaptureLossTest, TheRoundTripDoesNotCountTowardsAnOutage) {
  ana.latency = {150ms, 150ms};
  world.run_for(3s);
  for (const Duration duration : {750ms, 940ms}) {
    stop_device_for(duration);
    world.run_for(3s);
  }
  EXPECT_TRUE(ana.device_errors.empty());
  stop_device_for(1100ms);
  world.run_for(3s);
  expect_declared_outage(50, 75);
}

TEST_F(CaptureLossTest, FramesThatOverflowTheQueueAreDeclaredHoweverFew) {
  ana.node.process.pause();
  world.run_for(1024 * kFrameDuration + 400ms);
  ana.node.process.resume();
  world.run_for(2s);
  expect_missed_frames(400ms);
}

TEST_F(CaptureLossTest, AStallOfTheNetworkThreadAcrossASeekLosesNothing) {
  seek_to(1000);
  world.run_for(100ms);
  ana.node.process.pause();
  world.run_for(5s);
  ana.node.process.resume();
  world.run_for(2s);
  expect_no_missed_frame();
  EXPECT_EQ(read_stem("ana").size(), take.stems(0).frame_count());
  EXPECT_THAT(take.stems(0).holes(), testing::IsEmpty());
}

TEST_F(CaptureLossTest, MutesPausesAndShortDropoutsLeaveTheStemComplete) {
  stop_device_for(800ms);
  world.run_for(1s);
  ana.get_path().set_muted(true);
  stop_device_for(3s);
  ana.get_path().set_muted(false);
  world.run_for(1s);
  ana.node.process.pause();
  ana.get_path().set_muted(true);
  world.run_for(3s);
  ana.get_path().set_muted(false);
  world.run_for(1s);
  ana.node.process.resume();
  world.run_for(1s);
  for (const pb::CommandKind kind : {pb::COMMAND_SET_MUTED, pb::COMMAND_PAUSE}) {
    const bool is_mute = kind == pb::COMMAND_SET_MUTED;
    apply_command(kind, is_mute ? "ana" : "", is_mute);
    world.run_for(1s);
    stop_device_for(3s);
    world.run_for(100ms);
    apply_command(is_mute ? kind : pb::COMMAND_PLAY, is_mute ? "ana" : "");
    world.run_for(2s);
  }
  expect_no_missed_frame();
}

TEST_F(CaptureLossTest, AudioAfterALongDropoutIsNotSavedAtEarlierPositions) {
  for (int index = 0; index < 12; ++index) {
    stop_device_for(210ms + index * 10ms);
    world.run_for(3010ms);
  }
  expect_no_missed_frame();
  EXPECT_THAT(find_misplaced_frames(), testing::IsEmpty());
}

// Two callbacks pass before missed ones can be told from a late thread.
TEST_F(CaptureLossTest, FramesAroundAShortDropoutAreDiscardedOrUnverified) {
  for (int index = 1; index <= 12; ++index) {
    stop_device_for(index * 10ms);
    world.run_for(2010ms);
  }
  expect_no_missed_frame();
  const std::set<uint32_t> unverified_frames = list_unverified_frames();
  EXPECT_THAT(find_misplaced_frames(), testing::IsSubsetOf(unverified_frames));
  EXPECT_LE(unverified_frames.size(), 12 * 4);
}

TEST_F(CaptureLossTest, AFastTimerDrivenDeviceStaysOnTheRoomClockAndIsReported) {
  const Duration initial_advance = ana.get_backing_advance();
  ana.skew_ppm = 3000;
  for (int second = 0; second < 45; ++second) {
    world.run_for(1s);
    ASSERT_LT(ana.get_backing_advance() - initial_advance, 25ms) << second;
  }
  ASSERT_EQ(ana.device_errors.size(), 1);
  EXPECT_THAT(ana.device_errors[0].message, testing::HasSubstr("real sample rate"));
  finish_take();
  EXPECT_FALSE(list_unverified_frames().empty());
}

}  // namespace
}  // namespace cuckoo::test
