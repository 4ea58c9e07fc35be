// Runs as the hub sends a frame to a mixer, and does what the wire and the mixer's card would do.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
// These need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

/// The media port of the mixer's first thread.
const volatile __u32 first_port = 0;

SEC("tc")
int steer_queue(struct __sk_buff* packet) {
  const __u32 kCloneMark = 1;
  const struct ethhdr* ethernet = (const void*)(long)packet->data;
  const struct iphdr* ip = (const void*)(ethernet + 1);
  const struct udphdr* udp = (const void*)(ip + 1);
  if (packet->mark == kCloneMark || (const void*)(udp + 1) > (const void*)(long)packet->data_end ||
      ethernet->h_proto != bpf_htons(ETH_P_IP) || ip->protocol != IPPROTO_UDP) {
    return TC_ACT_OK;
  }
  // The kernel subtracts 1 from a recorded queue.
  packet->queue_mapping = (__u8)(bpf_ntohs(udp->dest) - first_port) + 1;
  // A clone belongs to no socket. Freeing the original would have the mixer's core update the
  // client's socket and wake its pollers.
  packet->mark = kCloneMark;
  bpf_clone_redirect(packet, packet->ifindex, 0);
  return TC_ACT_STOLEN;
}
