#pragma once

// Shared by redirect.bpf.c and xdp_program.cpp.

#include <linux/types.h>

/// The address at which a queue's mix thread listens in one family, in network byte order. The map
/// `endpoints` holds it at 2 * queue index for IPv4, and at the next index for IPv6.
struct QueueEndpoint {
  /// IPv4 is held as ::ffff:a.b.c.d.
  __u32 ip[4];  // NOLINT(modernize-avoid-c-arrays): C includes this file.
  /// 0 if the thread does not listen in this family.
  __u32 port;
  /// How many more datagrams go to the thread's polling socket, which learns from them which queue
  /// to busy-poll. An AF_XDP socket does not learn that from every driver.
  __u32 kernel_datagram_count;
};

/// How many more datagrams a queue's AF_XDP socket has buffers for. The program counts it down, and
/// the mix thread sets it again through shared memory. At 0, datagrams go to the thread's UDP
/// socket, because the kernel would drop them.
struct __attribute__((aligned(64))) QueueCredit {
  __u32 datagram_count;
};

/// Replaces the first four bytes of the source MAC address of a datagram for the polling socket. It
/// is in host byte order, and the address is a locally administered one.
enum { kPollingSocketMark = 0x02636b6f };

/// Replaces the MAC addresses of a redirected frame, because not every driver has room for
/// metadata.
struct __attribute__((packed)) FrameOrigin {
  __u64 arrival_time_ns;
  /// On which the driver ran.
  __u32 core_index;
};
