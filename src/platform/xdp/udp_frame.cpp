#include "platform/xdp/udp_frame.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <algorithm>

#include "base/check.h"
#include "platform/native_address.h"

namespace cuckoo::platform {
namespace {

constexpr size_t kEtherTypeOffset = offsetof(ether_header, ether_type);
/// What the words of a header or datagram sum to if its checksum is right.
constexpr uint16_t kValidSum = 0xffff;

template <typename Value>
Value load_unaligned(const uint8_t* bytes) {
  Value value;
  std::memcpy(&value, bytes, sizeof(value));
  return value;
}

/// The Internet checksum's sum (RFC 1071), in network byte order and before folding.
uint64_t sum_words(ByteSpan bytes) {
  uint64_t sum = 0;
  uint64_t carry_count = 0;
  size_t offset = 0;
  for (; offset + sizeof(sum) <= bytes.size(); offset += sizeof(sum)) {
    carry_count += __builtin_add_overflow(sum, load_unaligned<uint64_t>(&bytes[offset]), &sum);
  }
  sum = (sum >> 32) + (sum & UINT32_MAX) + carry_count;
  for (; offset + 2 <= bytes.size(); offset += 2) sum += load_unaligned<uint16_t>(&bytes[offset]);
  return offset < bytes.size() ? sum + htons(bytes[offset] << 8) : sum;
}

uint16_t fold_sum(uint64_t sum) {
  sum = (sum >> 32) + (sum & UINT32_MAX);
  for (int step = 0; step < 3; ++step) sum = (sum >> 16) + (sum & UINT16_MAX);
  return sum;
}

/// Serves both families, because the prefix of a mapped IPv4 address sums to negative zero.
uint64_t sum_pseudo_header(const UdpFrame& frame, uint16_t network_order_length) {
  return sum_words(frame.source.ip) + sum_words(frame.destination.ip) + htons(IPPROTO_UDP) +
         network_order_length;
}

void map_ipv4_address(uint32_t ip, SocketAddress& address) {
  address.ip[kMappedIpv4Offset - 2] = address.ip[kMappedIpv4Offset - 1] = 0xff;
  std::memcpy(&address.ip[kMappedIpv4Offset], &ip, sizeof(ip));
}

/// Both set the IP fields of `frame`, and return the packet's payload, or nothing if it is invalid.
ByteSpan parse_ipv4_packet(ByteSpan packet, UdpFrame& frame) {
  if (packet.size() < sizeof(iphdr)) return {};
  const auto header = load_unaligned<iphdr>(packet.data());
  const size_t size = ntohs(header.tot_len);
  const uint32_t source_network = ntohl(header.saddr) >> IN_CLASSA_NSHIFT;
  if (header.version != IPVERSION || header.ihl != sizeof(iphdr) / 4 ||
      header.protocol != IPPROTO_UDP || (ntohs(header.frag_off) & (IP_MF | IP_OFFMASK)) != 0 ||
      size < sizeof(iphdr) || size > packet.size() ||
      fold_sum(sum_words(packet.first(sizeof(iphdr)))) != kValidSum || source_network == 0 ||
      source_network == IN_LOOPBACKNET || IN_MULTICAST(ntohl(header.saddr)) ||
      header.saddr == INADDR_BROADCAST) {
    return {};
  }
  frame.next_hop.hop_limit = header.ttl;
  map_ipv4_address(header.saddr, frame.source);
  map_ipv4_address(header.daddr, frame.destination);
  return packet.first(size).subspan(sizeof(iphdr));
}

ByteSpan parse_ipv6_packet(ByteSpan packet, UdpFrame& frame) {
  if (packet.size() < sizeof(ip6_hdr)) return {};
  const auto header = load_unaligned<ip6_hdr>(packet.data());
  const size_t payload_size = ntohs(header.ip6_plen);
  if (header.ip6_vfc >> 4 != 6 || header.ip6_nxt != IPPROTO_UDP ||
      payload_size > packet.size() - sizeof(ip6_hdr) || IN6_IS_ADDR_UNSPECIFIED(&header.ip6_src) ||
      IN6_IS_ADDR_LOOPBACK(&header.ip6_src) || IN6_IS_ADDR_MULTICAST(&header.ip6_src) ||
      IN6_IS_ADDR_V4MAPPED(&header.ip6_src) || IN6_IS_ADDR_V4MAPPED(&header.ip6_dst)) {
    return {};
  }
  frame.next_hop.hop_limit = header.ip6_hlim;
  std::memcpy(frame.source.ip.data(), &header.ip6_src, sizeof(in6_addr));
  std::memcpy(frame.destination.ip.data(), &header.ip6_dst, sizeof(in6_addr));
  return packet.subspan(sizeof(ip6_hdr), payload_size);
}

/// Both return the header's size.
size_t write_ipv4_header(const UdpFrame& frame, size_t payload_size, uint8_t* output) {
  iphdr header{};
  header.version = IPVERSION;
  header.ihl = sizeof(header) / 4;
  header.tot_len = htons(sizeof(header) + payload_size);
  header.frag_off = htons(IP_DF);
  header.ttl = frame.next_hop.hop_limit;
  header.protocol = IPPROTO_UDP;
  header.saddr = load_unaligned<uint32_t>(&frame.source.ip[kMappedIpv4Offset]);
  header.daddr = load_unaligned<uint32_t>(&frame.destination.ip[kMappedIpv4Offset]);
  header.check = ~fold_sum(sum_words({reinterpret_cast<const uint8_t*>(&header), sizeof(header)}));
  std::memcpy(output, &header, sizeof(header));
  return sizeof(header);
}

size_t write_ipv6_header(const UdpFrame& frame, size_t payload_size, uint8_t* output) {
  ip6_hdr header{};
  header.ip6_flow = htonl(6U << 28);
  header.ip6_plen = htons(payload_size);
  header.ip6_nxt = IPPROTO_UDP;
  header.ip6_hlim = frame.next_hop.hop_limit;
  header.ip6_src = load_unaligned<in6_addr>(frame.source.ip.data());
  header.ip6_dst = load_unaligned<in6_addr>(frame.destination.ip.data());
  std::memcpy(output, &header, sizeof(header));
  return sizeof(header);
}

}  // namespace

std::optional<UdpFrame> parse_udp_frame(ByteSpan bytes) {
  if (bytes.size() < sizeof(ether_header)) return std::nullopt;
  const uint16_t ether_type = ntohs(load_unaligned<uint16_t>(&bytes[kEtherTypeOffset]));
  const ByteSpan packet = bytes.subspan(sizeof(ether_header));
  UdpFrame frame;
  ByteSpan datagram;
  if (ether_type == ETHERTYPE_IP) datagram = parse_ipv4_packet(packet, frame);
  if (ether_type == ETHERTYPE_IPV6) datagram = parse_ipv6_packet(packet, frame);
  if (datagram.size() < sizeof(udphdr)) return std::nullopt;
  const auto header = load_unaligned<udphdr>(datagram.data());
  const size_t size = ntohs(header.len);
  if (size < sizeof(udphdr) || size > datagram.size()) return std::nullopt;
  datagram = datagram.first(size);
  const uint64_t pseudo_header_sum = sum_pseudo_header(frame, header.len);
  // Only IPv4 may omit the checksum. A sender that leaves it to the device writes the sum of the
  // pseudo-header, which reaches us unchanged if the frame crossed only virtual devices.
  const bool is_intact = header.check == 0
                             ? ether_type == ETHERTYPE_IP
                             : header.check == fold_sum(pseudo_header_sum) ||
                                   fold_sum(pseudo_header_sum + sum_words(datagram)) == kValidSum;
  if (!is_intact) return std::nullopt;
  std::memcpy(frame.next_hop.mac_addresses.data(), bytes.data(), kEtherTypeOffset);
  frame.source.port = ntohs(header.source);
  frame.destination.port = ntohs(header.dest);
  frame.payload = datagram.subspan(sizeof(udphdr));
  return frame;
}

size_t write_udp_frame(const UdpFrame& frame, MutableByteSpan output) {
  CUCKOO_CHECK(output.size() >= kMaxFrameHeaderBytes + frame.payload.size());
  const bool is_ipv4 = frame.destination.is_ipv4();
  const uint16_t ether_type = htons(is_ipv4 ? ETHERTYPE_IP : ETHERTYPE_IPV6);
  std::memcpy(output.data(), frame.next_hop.mac_addresses.data(), kEtherTypeOffset);
  std::memcpy(&output[kEtherTypeOffset], &ether_type, sizeof(ether_type));
  const size_t size = sizeof(udphdr) + frame.payload.size();
  size_t offset = sizeof(ether_header);
  offset += is_ipv4 ? write_ipv4_header(frame, size, &output[offset])
                    : write_ipv6_header(frame, size, &output[offset]);
  udphdr header{};
  header.source = htons(frame.source.port);
  header.dest = htons(frame.destination.port);
  header.len = htons(size);
  header.check = ~fold_sum(sum_pseudo_header(frame, header.len) + header.source + header.dest +
                           header.len + sum_words(frame.payload));
  // 0 would mean that there is no checksum.
  if (header.check == 0) header.check = UINT16_MAX;
  std::memcpy(&output[offset], &header, sizeof(header));
  std::ranges::copy(frame.payload, output.data() + offset + sizeof(header));
  return offset + size;
}

}  // namespace cuckoo::platform
