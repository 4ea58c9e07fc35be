#include "platform/xdp/udp_frame.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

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

template <typename... Fields>
void store_fields(uint8_t* output, const Fields&... fields) {
  ((std::memcpy(output, &fields, sizeof(fields)), output += sizeof(fields)), ...);
}

/// The Internet checksum's sum (RFC 1071), in network byte order and before folding.
inline uint64_t sum_words(ByteSpan bytes) {
  __uint128_t wide_sum = 0;
  size_t offset = 0;
  for (; offset + 8 <= bytes.size(); offset += 8)
    wide_sum += load_unaligned<uint64_t>(&bytes[offset]);
  const auto low_sum = static_cast<uint64_t>(wide_sum);
  uint64_t sum = (low_sum >> 32) + (low_sum & UINT32_MAX) + static_cast<uint64_t>(wide_sum >> 64);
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

void write_ipv4_header(const UdpFrame& frame, size_t payload_size, uint8_t* output) {
  const uint16_t version_word = htons((IPVERSION << 4 | sizeof(iphdr) / 4) << 8);
  const uint16_t length = htons(sizeof(iphdr) + payload_size);
  const uint16_t protocol_word = htons(frame.next_hop.hop_limit << 8 | IPPROTO_UDP);
  const auto source = load_unaligned<uint32_t>(&frame.source.ip[kMappedIpv4Offset]);
  const auto destination = load_unaligned<uint32_t>(&frame.destination.ip[kMappedIpv4Offset]);
  const uint16_t checksum = ~fold_sum(uint64_t{source} + destination + version_word + length +
                                      htons(IP_DF) + protocol_word);
  store_fields(output, version_word, length, uint16_t{0}, htons(IP_DF), protocol_word, checksum,
               source, destination);
}

void write_ipv6_header(const UdpFrame& frame, size_t payload_size, uint8_t* output) {
  store_fields(output, htonl(6U << 28), htons(payload_size), uint8_t{IPPROTO_UDP},
               frame.next_hop.hop_limit, frame.source.ip, frame.destination.ip);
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

ByteSpan write_frame_headers(const UdpFrame& frame, uint8_t* buffer) {
  const bool is_ipv4 = frame.destination.is_ipv4();
  uint8_t* const udp_header = buffer + kMaxFrameHeaderBytes - sizeof(udphdr);
  uint8_t* const ip_header = udp_header - (is_ipv4 ? sizeof(iphdr) : sizeof(ip6_hdr));
  uint8_t* const ethernet_header = ip_header - sizeof(ether_header);
  const size_t size = sizeof(udphdr) + frame.payload.size();
  const uint16_t source_port = htons(frame.source.port);
  const uint16_t destination_port = htons(frame.destination.port);
  const uint16_t length = htons(size);
  const uint16_t checksum = ~fold_sum(sum_pseudo_header(frame, length) + source_port +
                                      destination_port + length + sum_words(frame.payload));
  store_fields(ethernet_header, frame.next_hop.mac_addresses,
               htons(is_ipv4 ? ETHERTYPE_IP : ETHERTYPE_IPV6));
  (is_ipv4 ? write_ipv4_header : write_ipv6_header)(frame, size, ip_header);
  // 0 would mean that there is no checksum.
  store_fields(udp_header, source_port, destination_port, length,
               checksum == 0 ? kValidSum : checksum);
  return {ethernet_header, udp_header + size};
}

}  // namespace cuckoo::platform
