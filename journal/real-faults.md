# Injecting faults into real processes

## Problem

The fault tests need silent deaths, one-way partitions, hung threads and clock jumps on real
processes, on a developer's machine and in CI, without fault hooks in the product.

## Options

| Option | Verdict |
|---|---|
| Network namespaces and packet filters | Most faithful, but need privileges. Not built |
| An `LD_PRELOAD` shim | Runs the real binary, but must imitate stalls beneath edge-triggered epoll, and does not reach etcd, which makes its own system calls. Not built |
| Decorating `Transport` | Skips the real reconnection and silence detection, which a partition should test. Not built |
| Decorating the byte stream and the UDP socket, in a harness-only program | Chosen. One decorator covers node links and etcd calls |

SIGKILL is not a silent death: the kernel resets the TCP connections and answers datagrams with ICMP
errors. A kill is therefore a SIGSTOP that is never continued.

etcd members reach each other through a proxy, but only in workloads that partition a coordinator.
All members advertise one address to all others, so the proxy finds the caller by matching the source
port to a process in `/proc`.

## What running on real processes found

- The mix thread read its sockets, then the clock, then mixed. Preempted between the first two, it
  would conceal frames that had arrived in time. On an oversubscribed machine the checker reported a
  frame that arrived 2.6 ms before its deadline and was not mixed; the simulator has no preemption.
  The driver now reads again if 500 us have passed.
- After an etcd outage, the client failed every pending call once its probe succeeded, also writes
  sent after the member had recovered. The contract tests failed on the first write after start-up.
- OpenSSL's server refuses a pre-shared key if `SSL_VERIFY_PEER` is set without a session context,
  and its client fails if one is set. Dropping the flag would let any server with a certificate pass
  as a node, so it is set on client sessions only, and a test presents a certificate.
