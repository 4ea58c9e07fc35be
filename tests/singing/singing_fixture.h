#pragma once

#include <gtest/gtest.h>

#include "emulation/link/emulated_link.h"
#include "emulation/recorded_performer.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {

struct MemberSetup {
  pb::Role role = pb::ROLE_SINGER;
  emulation::LinkProfile link{.delay_ms = 10, .jitter_ms = 1};
  emulation::SoundCardOptions sound_card;
  client::ClientOptions client;
  /// Null makes a pre-encoded member.
  std::shared_ptr<emulation::Performer> performer;
};

/// A client on an emulated link that keeps what it captured and played. Its clock is the true one.
class RecordingMember final : public client::ClientObserver, private PathSender {
 public:
  RecordingMember(MixerCluster& cluster, const pb::TicketClaims& claims, const MemberSetup& setup);
  void use_socket(simulator::Socket& socket);

  simulator::Node node;
  simulator::Process& process;
  simulator::Socket own_socket;
  emulation::EmulatedLink link;
  DirectControlChannel control_channel;
  std::shared_ptr<cuckoo::spool::Spool> spool =
      spool::create_spool(process, node.random, control_channel);
  std::shared_ptr<emulation::Performer> performer;
  std::shared_ptr<emulation::VirtualMember> member;

  std::map<Tick, Time> sung_times;
  size_t recorded_frame_count = 0;
  size_t saved_frame_count = 0;
  /// Without samples, which are in `mix`.
  std::vector<client::PlayoutReport> playouts;
  emulation::MixRecording mix;
  std::optional<std::array<uint8_t, kMaxSeats>> seat_levels;
  std::optional<Status> end_status;
  std::vector<Error> device_errors;
  /// Made by this observer inside the audio callback.
  size_t own_allocation_count = 0;

 private:
  void on_frame_captured(const client::CaptureReport& report) override;
  void on_frame_played(const client::PlayoutReport& report) override;
  void on_frame_saved(Stamp /*stamp*/) override { ++saved_frame_count; }
  void on_seat_levels(const std::array<uint8_t, kMaxSeats>& levels) override {
    seat_levels = levels;
  }
  void on_device_error(const Error& error) override { device_errors.push_back(error); }
  void on_ended(const Status& status) override { end_status = status; }
  void send_on_path(const Path& path, ByteSpan datagram) override {
    socket_->send_datagram(path.address, datagram);
  }

  simulator::Socket* socket_ = nullptr;
};

class SpeakerRecorder : public emulation::RecordedPerformer {
 public:
  using RecordedPerformer::RecordedPerformer;
  void hear_block(std::span<const client::SongPosition> /*positions*/,
                  std::span<const float> speaker, Time /*heard_at*/) override {
    output.insert(output.end(), speaker.begin(), speaker.end());
  }

  std::vector<float> output;
};

struct PairQuality {
  double median_lag_ms = 0;
  double p99_lag_ms = 0;
  double concealed_percent = 0;
};

/// One room of real clients on real mixers, in the simulator.
class SingingFixture : public testing::Test {
 protected:
  static constexpr RoomId kRoomId = 7;

  void SetUp() override { ASSERT_TRUE(cluster.create_room(kRoomId, kMaxSeats)); }
  /// Checks that every member played every tick once, in order.
  void TearDown() override;

  RecordingMember& add_member(const MemberSetup& setup);
  /// Lets the members talk for two seconds, then plays.
  void start_song();
  void apply_command(pb::CommandKind kind, uint32_t frame_index = 0);
  /// Runs for `duration`, and returns how `receiver` heard `singer` meanwhile.
  PairQuality measure_pair(const RecordingMember& singer, const RecordingMember& receiver,
                           Duration duration);

  MixerCluster cluster{3};
  std::deque<RecordingMember> members;
};

}  // namespace cuckoo::test
