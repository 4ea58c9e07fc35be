#include "harness/tap/packet_tap.h"

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "platform/files.h"
#include "platform/native_address.h"
#include "protocol/packet_type.h"

namespace cuckoo::tap {
namespace {

using protocol::PacketType;

struct LoopbackSocket {
  LoopbackSocket() {
    socklen_t size = address.get_size();
    EXPECT_EQ(bind(descriptor.get(), &address.generic, size), 0);
    getsockname(descriptor.get(), &address.generic, &size);
  }

  void send_packet(const LoopbackSocket& destination, PacketType type, uint8_t packet_id) const {
    std::array<uint8_t, 200> datagram{static_cast<uint8_t>(type)};
    datagram[9] = packet_id;
    sendto(descriptor.get(), datagram.data(), datagram.size(), 0, &destination.address.generic,
           destination.address.get_size());
  }

  platform::FileDescriptor descriptor{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  platform::NativeAddress address{.ipv4 = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}};
};

TEST(RealProcessPacketTapTest, RecordsTheKernelTimesOfOnlyTheMixersMediaPackets) {
  if (!platform::FileDescriptor(socket(AF_PACKET, SOCK_RAW, 0)))
    GTEST_SKIP() << "needs CAP_NET_RAW";
  const LoopbackSocket mixer;
  const LoopbackSocket client;
  const uint16_t port = platform::to_socket_address(mixer.address).port;
  Result<PacketTap> tap = PacketTap::open_tap({"lo", {port, port}});
  ASSERT_TRUE(tap) << tap.error().message;

  client.send_packet(mixer, PacketType::kUplink, 1);
  client.send_packet(mixer, PacketType::kHeartbeat, 2);
  client.send_packet(client, PacketType::kUplink, 3);
  std::this_thread::sleep_for(30ms);
  mixer.send_packet(client, PacketType::kDownlink, 4);
  std::this_thread::sleep_for(5 * kReadInterval);

  const auto directory = std::filesystem::temp_directory_path() / ("tap-" + std::to_string(port));
  std::filesystem::create_directory(directory);
  EXPECT_TRUE(tap->read_packets() && tap->write_files(directory));
  const Result<TapFile> file = read_tap_file(directory / "127.0.0.1.tap");
  std::filesystem::remove_all(directory);
  ASSERT_TRUE(file);
  ASSERT_THAT(file->packets, testing::ElementsAre(testing::Field(&PacketRecord::packet_id, 1),
                                                  testing::Field(&PacketRecord::packet_id, 4)));
  EXPECT_GE(file->packets.back().time - file->packets.front().time, 29ms);
}

TEST(RealProcessPacketTapTest, NamesAnInterfaceThatCannotBeOpened) {
  EXPECT_THAT(PacketTap::open_tap({"missing0", {7500, 7500}}).error().message,
              testing::HasSubstr("cannot tap the interface missing0"));
}

}  // namespace
}  // namespace cuckoo::tap
