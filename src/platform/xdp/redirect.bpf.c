// Redirects a UDP datagram to the AF_XDP socket of the queue on which it arrived, if it is
// addressed to that queue's mix thread. Every other frame goes to the kernel's network stack
// unchanged.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>
// These need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "queue_endpoint.h"

// XdpProgram sets the sizes of the maps.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __type(key, __u32);
  __type(value, struct QueueEndpoint);
} endpoints SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __type(key, __u32);
  __type(value, struct QueueCredit);
} credits SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_XSKMAP);
  __type(key, __u32);
  __type(value, __u32);
} sockets SEC(".maps");

// Both return the endpoint at `key` if the packet is addressed to it, or else null.
static __always_inline struct QueueEndpoint* match_ipv4(const struct iphdr* ip, const void* end,
                                                        __u32 key) {
  const __u16 kFragmentMask = 0x3fff;
  const struct udphdr* udp = (const void*)(ip + 1);
  if ((const void*)(udp + 1) > end || ip->protocol != IPPROTO_UDP || ip->ihl != sizeof(*ip) / 4 ||
      (ip->frag_off & bpf_htons(kFragmentMask)) != 0) {
    return 0;
  }
  struct QueueEndpoint* endpoint = bpf_map_lookup_elem(&endpoints, &key);
  return endpoint && endpoint->port == udp->dest && endpoint->ip[3] == ip->daddr ? endpoint : 0;
}

static __always_inline struct QueueEndpoint* match_ipv6(const struct ipv6hdr* ip, const void* end,
                                                        __u32 key) {
  const struct udphdr* udp = (const void*)(ip + 1);
  if ((const void*)(udp + 1) > end || ip->nexthdr != IPPROTO_UDP) return 0;
  struct QueueEndpoint* endpoint = bpf_map_lookup_elem(&endpoints, &key);
  const __u32* words = ip->daddr.in6_u.u6_addr32;
  const int is_match = endpoint && endpoint->port == udp->dest && endpoint->ip[0] == words[0] &&
                       endpoint->ip[1] == words[1] && endpoint->ip[2] == words[2] &&
                       endpoint->ip[3] == words[3];
  return is_match ? endpoint : 0;
}

SEC("xdp")
int redirect_media(struct xdp_md* context) {
  struct ethhdr* ethernet = (void*)(long)context->data;
  const void* end = (const void*)(long)context->data_end;
  const void* ip = ethernet + 1;
  const __u32 queue_index = context->rx_queue_index;
  if (ip > end) return XDP_PASS;
  struct QueueEndpoint* endpoint = 0;
  if (ethernet->h_proto == bpf_htons(ETH_P_IP)) endpoint = match_ipv4(ip, end, 2 * queue_index);
  if (ethernet->h_proto == bpf_htons(ETH_P_IPV6))
    endpoint = match_ipv6(ip, end, 2 * queue_index + 1);
  if (!endpoint || endpoint->port == 0) return XDP_PASS;
  if (endpoint->kernel_datagram_count > 0) {
    --endpoint->kernel_datagram_count;
    const __u32 mark = bpf_htonl(kPollingSocketMark);
    __builtin_memcpy(ethernet->h_source, &mark, sizeof(mark));
    return XDP_PASS;
  }
  struct QueueCredit* credit = bpf_map_lookup_elem(&credits, &queue_index);
  if (!credit || credit->datagram_count == 0) return XDP_PASS;
  if (bpf_redirect_map(&sockets, queue_index, XDP_PASS) != XDP_REDIRECT) return XDP_PASS;
  --credit->datagram_count;
  const struct FrameOrigin origin = {bpf_ktime_get_ns(), bpf_get_smp_processor_id()};
  __builtin_memcpy(ethernet, &origin, sizeof(origin));
  return XDP_REDIRECT;
}
