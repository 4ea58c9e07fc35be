#include "platform/server/media_socket.h"

#include <linux/sock_diag.h>

#include <algorithm>

#include "base/check.h"
#include "base/log.h"
#include "base/prefetch.h"
#include "platform/event_loop.h"

namespace cuckoo::platform {
namespace {

/// The kernel doubles this and charges about 1 kB per datagram: 160 ms of 1,000 singers.
constexpr int kSocketBufferBytes = 4 << 20;

void set_option(int socket, int level, int name, int value) {
  CUCKOO_CHECK(setsockopt(socket, level, name, &value, sizeof(value)) == 0);
}

uint32_t read_memory_statistic(int socket, size_t index) {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[index];
}

SocketAddress read_bound_address(int socket) {
  platform::NativeAddress native{};
  socklen_t size = sizeof(native);
  CUCKOO_CHECK(getsockname(socket, &native.generic, &size) == 0);
  return platform::to_socket_address(native);
}

}  // namespace

Result<std::unique_ptr<MediaSocket>> MediaSocket::open(const SocketAddress& address) {
  const std::string action = "listen on UDP " + format_socket_address(address);
  const platform::NativeAddress native = platform::to_native_address(address);
  platform::FileDescriptor socket(
      ::socket(native.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return platform::make_errno_error(action);
  set_option(socket.get(), SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  set_option(socket.get(), SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  set_option(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (address.is_ipv4()) {
    // A datagram that cannot be fragmented needs no IP id, whose counter all cores share.
    set_option(socket.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  } else {
    set_option(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 1);
  }
  if (bind(socket.get(), &native.generic, native.get_size()) != 0) {
    return platform::make_errno_error(action);
  }
  if (read_memory_statistic(socket.get(), SK_MEMINFO_RCVBUF) < kSocketBufferBytes) {
    log_warning("bursts can overflow the UDP receive buffer: set sysctl net.core.rmem_max={}",
                kSocketBufferBytes);
  }
  return std::make_unique<MediaSocket>(std::move(socket));
}

MediaSocket::MediaSocket(platform::FileDescriptor socket)
    : socket_(std::move(socket)),
      address_(read_bound_address(socket_.get())),
      drained_time_(platform::read_monotonic_clock()) {
  for (size_t index = 0; index < kBatchSize; ++index) {
    incoming_.headers[index].msg_hdr.msg_control = incoming_.slots[index].control.data();
    incoming_.headers[index].msg_hdr.msg_controllen = incoming_.slots[index].control.size();
  }
}

bool MediaSocket::receive_batch(MixLoop& mix_loop) {
  const Time call_time = platform::read_monotonic_clock();
  const int count = recvmmsg(socket_.get(), incoming_.headers.data(), kBatchSize, 0, nullptr);
  // Preemption between these two readings makes arrivals look late, never early.
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  const Time now = platform::read_monotonic_clock();
  std::array<ByteSpan, kBatchSize> datagrams;
  for (int index = 0; index < count; ++index) {
    datagrams[index] = {incoming_.slots[index].bytes.data(), incoming_.headers[index].msg_len};
  }
  if (count > 0) mix_loop.prefetch_receivers(std::span(datagrams).first(count));
  uint64_t remote_count = 0;
  for (int index = 0; index < count; ++index) {
    const mmsghdr& header = incoming_.headers[index];
    if ((header.msg_hdr.msg_flags & MSG_TRUNC) != 0) continue;
    const Slot& slot = incoming_.slots[index];
    timespec timestamp;
    std::memcpy(&timestamp, &slot.control[CMSG_LEN(0)], sizeof(timestamp));
    // The timestamp is wall time. Clamping bounds the error when that clock steps.
    const Duration age = wall_time - timestamp.tv_sec * 1s - timestamp.tv_nsec * 1ns;
    const SocketAddress source = platform::to_socket_address(slot.address);
    remote_count += std::memcmp(source.ip.data(), address_.ip.data(), source.ip.size()) != 0;
    mix_loop.receive_datagram(std::clamp(now - age, drained_time_, now), source, datagrams[index]);
  }
  if (remote_count != 0) remote_received_count_.fetch_add(remote_count, std::memory_order_relaxed);
  if (count != kBatchSize) drained_time_ = call_time;
  return count == kBatchSize;
}

MediaSocket::Batch::Batch() {
  for (size_t index = 0; index < kBatchSize; ++index) {
    Slot& slot = slots[index];
    slot.vector = {slot.bytes.data(), slot.bytes.size()};
    headers[index].msg_hdr = {.msg_name = &slot.address,
                              .msg_namelen = sizeof(slot.address),
                              .msg_iov = &slot.vector,
                              .msg_iovlen = 1};
  }
}

void MediaSocket::queue_datagram(const SocketAddress& destination, ByteSpan datagram) {
  CUCKOO_CHECK(datagram.size() <= kMaxDatagramBytes);
  Slot& slot = outgoing_.slots[outgoing_count_];
  slot.address = platform::to_native_address(destination);
  slot.vector.iov_len = datagram.size();
  std::copy(datagram.begin(), datagram.end(), slot.bytes.begin());
  if (++outgoing_count_ == kBatchSize) flush();
  prefetch_object(outgoing_.slots[outgoing_count_], offsetof(Slot, bytes) + datagram.size());
}

void MediaSocket::flush() {
  for (size_t index = 0; index < outgoing_count_;) {
    const int sent_count =
        sendmmsg(socket_.get(), &outgoing_.headers[index], outgoing_count_ - index, 0);
    // An error concerns only the first datagram, for example one with no route.
    if (sent_count <= 0) send_drop_count_.fetch_add(1, std::memory_order_relaxed);
    index += std::max(sent_count, 1);
  }
  outgoing_count_ = 0;
}

uint64_t MediaSocket::get_receive_drop_count() const {
  return read_memory_statistic(socket_.get(), SK_MEMINFO_DROPS);
}

}  // namespace cuckoo::platform
