#include "platform/xdp/next_hop_observer.h"

#include <netinet/in.h>
// These need libc's types.
#include <linux/errqueue.h>
#include <linux/net_tstamp.h>

#include <cstring>

#include "base/check.h"

namespace cuckoo::platform {
namespace {

struct TransmitReport {
  int interface_index = 0;
  uint32_t datagram_id = 0;
};

TransmitReport parse_transmit_report(msghdr& message) {
  TransmitReport report;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    const auto read_field = [&](int level, int type, size_t offset, auto& field) {
      if (header->cmsg_level == level && header->cmsg_type == type)
        std::memcpy(&field, CMSG_DATA(header) + offset, sizeof(field));
    };
    read_field(SOL_IP, IP_PKTINFO, offsetof(in_pktinfo, ipi_ifindex), report.interface_index);
    read_field(SOL_IPV6, IPV6_PKTINFO, offsetof(in6_pktinfo, ipi6_ifindex), report.interface_index);
    read_field(SOL_IP, IP_RECVERR, offsetof(sock_extended_err, ee_data), report.datagram_id);
    read_field(SOL_IPV6, IPV6_RECVERR, offsetof(sock_extended_err, ee_data), report.datagram_id);
  }
  return report;
}

}  // namespace

NextHopObserver::NextHopObserver(int socket, const SocketAddress& address, int interface_index)
    : socket_(socket), address_(address), interface_index_(interface_index) {
  const int flags = SOF_TIMESTAMPING_TX_SCHED | SOF_TIMESTAMPING_OPT_CMSG | SOF_TIMESTAMPING_OPT_ID;
  const int enabled = 1;
  CUCKOO_CHECK(setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPING, &flags, sizeof(flags)) == 0);
  CUCKOO_CHECK(setsockopt(socket, address.is_ipv4() ? SOL_IP : SOL_IPV6,
                          address.is_ipv4() ? IP_PKTINFO : IPV6_RECVPKTINFO, &enabled,
                          sizeof(enabled)) == 0);
}

void NextHopObserver::read_frames(size_t max_count, NextHopCache& cache, Time now) {
  for (size_t index = 0; index < max_count; ++index) {
    std::array<uint8_t, kMaxFrameHeaderBytes + kMaxDatagramBytes> bytes;
    alignas(cmsghdr) std::array<uint8_t, 256> control;
    iovec vector{bytes.data(), bytes.size()};
    msghdr message{nullptr, 0, &vector, 1, control.data(), control.size()};
    const ssize_t size = recvmsg(socket_, &message, MSG_ERRQUEUE | MSG_DONTWAIT);
    if (size < 0) return;
    const TransmitReport report = parse_transmit_report(message);
    // Each of a stack of devices reports the datagram. Below a VLAN, the frame would lack its tag.
    if (std::exchange(last_datagram_id_, report.datagram_id) == report.datagram_id) continue;
    const std::optional<UdpFrame> frame = parse_udp_frame(ByteSpan(bytes).first(size));
    if (!frame) continue;
    // The source differs if netfilter has translated it.
    const bool is_direct = report.interface_index == interface_index_ && frame->source == address_;
    cache.record_next_hop(frame->destination,
                          is_direct ? std::optional(frame->next_hop) : std::nullopt, now);
  }
}

}  // namespace cuckoo::platform
