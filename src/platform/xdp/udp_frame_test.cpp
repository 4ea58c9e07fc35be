#include "platform/xdp/udp_frame.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace cuckoo::platform {
namespace {

using FrameBytes = std::vector<uint8_t>;

constexpr std::string_view kPayload = "hello, singer";
constexpr NextHop kNextHop{{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2}, 64};

struct FrameExample {
  std::string_view source;
  std::string_view destination;
  /// Computed independently.
  std::string_view header_hex;
  uint16_t pseudo_header_sum;
};

constexpr FrameExample kIpv4Example{"192.0.2.1:7500", "198.51.100.7:40000",
                                    "0200000000010200000000020800"
                                    "450000290000400040114e88c0000201c6336407"
                                    "1d4c9c400015b2b5",
                                    0xec62};
constexpr FrameExample kIpv6Example{"[2001:db8::1]:7500", "[2001:db8:1::7]:40000",
                                    "02000000000102000000000286dd"
                                    "6000000000151140"
                                    "20010db8000000000000000000000001"
                                    "20010db8000100000000000000000007"
                                    "1d4c9c4000154377",
                                    0x5ba1};

FrameBytes decode_example(const FrameExample& example) {
  FrameBytes bytes;
  for (size_t index = 0; index < example.header_hex.size(); index += 2) {
    bytes.push_back(std::stoi(std::string(example.header_hex.substr(index, 2)), nullptr, 16));
  }
  bytes.insert(bytes.end(), kPayload.begin(), kPayload.end());
  return bytes;
}

FrameBytes write_frame(std::string_view source, std::string_view destination,
                       ByteSpan payload = as_byte_span(kPayload)) {
  FrameBytes buffer(kMaxFrameHeaderBytes);
  buffer.insert(buffer.end(), payload.begin(), payload.end());
  const ByteSpan frame = write_frame_headers(
      {kNextHop, *parse_socket_address(source), *parse_socket_address(destination), payload},
      buffer.data());
  return {frame.begin(), frame.end()};
}

FrameBytes replace_checksum(const FrameExample& example, uint16_t checksum) {
  FrameBytes bytes = decode_example(example);
  const size_t offset = bytes.size() - kPayload.size() - 2;
  bytes[offset] = checksum >> 8;
  bytes[offset + 1] = checksum & 0xff;
  return bytes;
}

TEST(UdpFrameTest, WritesAndParsesKnownFrames) {
  for (const FrameExample& example : {kIpv4Example, kIpv6Example}) {
    FrameBytes bytes = decode_example(example);
    EXPECT_EQ(write_frame(example.source, example.destination), bytes);
    bytes.resize(bytes.size() + 5, 0xaa);  // Ethernet pads short frames.
    const std::optional<UdpFrame> frame = parse_udp_frame(bytes);
    ASSERT_TRUE(frame);
    EXPECT_EQ(frame->next_hop, kNextHop);
    EXPECT_EQ(format_socket_address(frame->source), example.source);
    EXPECT_EQ(format_socket_address(frame->destination), example.destination);
    EXPECT_EQ(as_string_view(frame->payload), kPayload);
  }
}

TEST(UdpFrameTest, RoundTripsEveryPayloadSize) {
  SeededRandom random(1);
  FrameBytes payload;
  for (; payload.size() <= kMaxDatagramBytes; payload.push_back(random())) {
    for (const FrameExample& example : {kIpv4Example, kIpv6Example}) {
      const FrameBytes bytes = write_frame(example.source, example.destination, payload);
      const std::optional<UdpFrame> frame = parse_udp_frame(bytes);
      ASSERT_TRUE(frame) << payload.size();
      ASSERT_TRUE(std::ranges::equal(frame->payload, payload));
    }
  }
}

TEST(UdpFrameTest, NeverWritesTheChecksumThatMeansNone) {
  for (uint32_t value = 0; value <= UINT16_MAX; ++value) {
    const auto word = static_cast<uint16_t>(value);
    ASSERT_TRUE(parse_udp_frame(
        write_frame(kIpv6Example.source, kIpv6Example.destination, get_object_bytes(word))));
  }
}

TEST(UdpFrameTest, RefusesTruncationAndEveryBitFlipThatAChecksumCovers) {
  constexpr size_t kIpv4HeaderOffset = 14;
  constexpr size_t kIpv6SourceOffset = 22;
  for (const auto& [example, first_offset] :
       {std::pair(kIpv4Example, kIpv4HeaderOffset), {kIpv6Example, kIpv6SourceOffset}}) {
    const FrameBytes bytes = decode_example(example);
    for (size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_FALSE(parse_udp_frame(ByteSpan(bytes).first(size))) << size;
    }
    for (size_t bit = 8 * first_offset; bit < 8 * bytes.size(); ++bit) {
      FrameBytes damaged_bytes = bytes;
      damaged_bytes[bit / 8] ^= 1 << bit % 8;
      EXPECT_FALSE(parse_udp_frame(damaged_bytes)) << bit;
    }
  }
}

TEST(UdpFrameTest, AcceptsAnOffloadedChecksumAndOnlyInIpv4AMissingOne) {
  EXPECT_TRUE(parse_udp_frame(replace_checksum(kIpv4Example, kIpv4Example.pseudo_header_sum)));
  EXPECT_TRUE(parse_udp_frame(replace_checksum(kIpv6Example, kIpv6Example.pseudo_header_sum)));
  EXPECT_TRUE(parse_udp_frame(replace_checksum(kIpv4Example, 0)));
  EXPECT_FALSE(parse_udp_frame(replace_checksum(kIpv6Example, 0)));
}

TEST(UdpFrameTest, RefusesSourcesThatNoRemoteHostCanHave) {
  for (const char* source : {"0.0.0.0:1", "127.0.0.1:1", "224.0.0.1:1", "255.255.255.255:1"}) {
    EXPECT_FALSE(parse_udp_frame(write_frame(source, kIpv4Example.destination))) << source;
  }
  for (const char* source : {"[::]:1", "[::1]:1", "[ff02::1]:1", "192.0.2.1:1"}) {
    EXPECT_FALSE(parse_udp_frame(write_frame(source, kIpv6Example.destination))) << source;
  }
}

}  // namespace
}  // namespace cuckoo::platform
