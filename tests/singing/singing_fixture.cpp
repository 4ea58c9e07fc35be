#include "tests/singing/singing_fixture.h"

#include "tests/allocation_counter/allocation_counter.h"

namespace cuckoo::test {
namespace {
constexpr std::array<uint8_t, 3> kSilentPacket{0xf8, 0xff, 0xfe};
}

RecordingMember::RecordingMember(MixerCluster& cluster, const pb::TicketClaims& claims,
                                 const MemberSetup& setup)
    : node(cluster.simulation, claims.user_id()),
      process(cluster.simulation.world.create_process(claims.user_id(), {})),
      own_socket(cluster.simulation.network, process),
      link(
          process, *this,
          [this](const SocketAddress& source, ByteSpan datagram) {
            member->get_session().receive_datagram(source, datagram);
          },
          setup.link, std::hash<std::string>()(claims.user_id())),
      control_channel(cluster, node, claims),
      performer(setup.performer) {
  use_socket(own_socket);
  const client::ClientEnvironment environment{process,         node.random, link,
                                              control_channel, *spool,      *this};
  const auto get_payload = [](Tick, Stamp) { return ByteSpan(kSilentPacket); };
  member = performer ? emulation::create_audio_member(environment, setup.client, setup.sound_card,
                                                      *performer)
                     : emulation::create_preencoded_member(environment, setup.client,
                                                           setup.sound_card, get_payload);
}

void RecordingMember::use_socket(simulator::Socket& socket) {
  socket_ = &socket;
  socket.set_handler([this](const SocketAddress& source, ByteSpan datagram) {
    link.receive_datagram(process.now(), {source}, datagram);
  });
}

void RecordingMember::on_frame_captured(const client::CaptureReport& report) {
  sung_times[report.tick] = report.sung_at;
  if (report.stamp.is_recorded()) ++recorded_frame_count;
}

void RecordingMember::on_frame_played(const client::PlayoutReport& report) {
  const size_t count_before = get_allocation_count();
  if (performer) mix.add_frame(report);
  playouts.emplace_back(report).samples = {};
  own_allocation_count += get_allocation_count() - count_before;
}

void SingingFixture::TearDown() {
  cluster.simulation.world.kill_all();
  for (const RecordingMember& member : members) {
    ASSERT_FALSE(member.playouts.empty());
    for (size_t index = 1; index < member.playouts.size(); ++index) {
      ASSERT_EQ(member.playouts[index].tick, member.playouts[index - 1].tick + 1);
      ASSERT_GT(member.playouts[index].stamp, member.playouts[index - 1].stamp);
    }
  }
}

RecordingMember& SingingFixture::add_member(const MemberSetup& setup) {
  pb::TicketClaims claims;
  claims.set_room_id(kRoomId);
  claims.set_user_id("member-" + std::to_string(members.size()));
  claims.set_role(setup.role);
  return members.emplace_back(cluster, claims, setup);
}

void SingingFixture::start_song() {
  cluster.run_for(2s);
  apply_command(pb::COMMAND_PLAY);
}

void SingingFixture::apply_command(pb::CommandKind kind, uint32_t frame_index) {
  EXPECT_TRUE(cluster.apply_command(kRoomId, make_command(kind, frame_index)));
}

PairQuality SingingFixture::measure_pair(const RecordingMember& singer,
                                         const RecordingMember& receiver, Duration duration) {
  const size_t first_index = receiver.playouts.size();
  cluster.run_for(duration);
  const auto playouts = std::span(receiver.playouts).subspan(first_index);
  const uint32_t seat_index = singer.member->get_session().get_member().seat_index();
  std::vector<double> lags_ms;
  for (const client::PlayoutReport& playout : playouts) {
    if ((playout.mixed_seats >> seat_index & 1) == 0) continue;
    lags_ms.push_back(to_milliseconds(playout.heard_at - singer.sung_times.at(playout.tick)));
  }
  std::ranges::sort(lags_ms);
  const PairQuality quality{.median_lag_ms = lags_ms.at(lags_ms.size() / 2),
                            .p99_lag_ms = lags_ms.at(lags_ms.size() * 99 / 100),
                            .concealed_percent = 100 - 100 * static_cast<double>(lags_ms.size()) /
                                                           static_cast<double>(playouts.size())};
  std::printf("lag median %.1f ms, p99 %.1f ms; %.2f%% concealed\n", quality.median_lag_ms,
              quality.p99_lag_ms, quality.concealed_percent);
  return quality;
}

}  // namespace cuckoo::test
