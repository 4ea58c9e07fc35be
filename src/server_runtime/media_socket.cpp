#include "server_runtime/media_socket.h"

#include <linux/sock_diag.h>

#include <algorithm>

#include "common/check.h"
#include "common/log.h"

namespace cuckoo::server_runtime {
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

}  // namespace

Result<std::unique_ptr<MediaSocket>> MediaSocket::open(const SocketAddress& address) {
  const std::string action = "listen on UDP " + format_socket_address(address);
  const runtime::NativeAddress native = runtime::to_native_address(address);
  runtime::FileDescriptor socket(
      ::socket(native.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return runtime::make_errno_error(action);
  set_option(socket.get(), SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  set_option(socket.get(), SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  if (kDontFragment) set_option(socket.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (kTimestamps) set_option(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (!address.is_ipv4()) set_option(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 1);
  if (bind(socket.get(), &native.generic, native.get_size()) != 0) {
    return runtime::make_errno_error(action);
  }
  if (read_memory_statistic(socket.get(), SK_MEMINFO_RCVBUF) < kSocketBufferBytes) {
    log_warning("bursts can overflow the UDP receive buffer: set sysctl net.core.rmem_max={}",
                kSocketBufferBytes);
  }
  return std::make_unique<MediaSocket>(std::move(socket));
}

MediaSocket::MediaSocket(runtime::FileDescriptor socket) : socket_(std::move(socket)) {
  for (size_t index = 0; kTimestamps && index < kBatchSize; ++index) {
    incoming_.headers[index].msg_hdr.msg_control = incoming_.slots[index].control.data();
    incoming_.headers[index].msg_hdr.msg_controllen = incoming_.slots[index].control.size();
  }
}

void MediaSocket::provide_buffer(int buffer_id) {
  std::atomic_ref tail(buffer_ring_[0].resv);
  io_uring_buf& entry = buffer_ring_[tail % kRingBufferCount];
  entry.addr = reinterpret_cast<uintptr_t>(ring_buffers_[buffer_id].data());
  entry.len = ring_buffers_[buffer_id].size();
  entry.bid = buffer_id;
  tail.store(tail + 1, std::memory_order_release);
}

void MediaSocket::arm_receive() {
  if (receive_ring_.ring_fd == 0) {
    CUCKOO_CHECK(io_uring_queue_init(512, &receive_ring_,
                                     IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0);
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uintptr_t>(buffer_ring_.data()),
                                  .ring_entries = kRingBufferCount};
    CUCKOO_CHECK(io_uring_register_buf_ring(&receive_ring_, &registration, 0) == 0);
    for (int buffer_id = 0; buffer_id < kRingBufferCount; ++buffer_id) provide_buffer(buffer_id);
  }
  if (std::exchange(is_armed_, true)) return;
  io_uring_sqe* request = io_uring_get_sqe(&receive_ring_);
  io_uring_prep_recvmsg_multishot(request, socket_.get(), &ring_header_, 0);
  request->flags |= IOSQE_BUFFER_SELECT;
}

// An upper bound on the gain: these sockets do not share the mixer's port, as real ones would.
int MediaSocket::get_connected_socket(const runtime::NativeAddress& destination) {
  runtime::FileDescriptor& connected = connected_sockets_[destination.ipv4.sin_port];
  if (!connected) {
    connected = runtime::FileDescriptor(::socket(destination.generic.sa_family, SOCK_DGRAM, 0));
    CUCKOO_CHECK(connect(connected.get(), &destination.generic, destination.get_size()) == 0);
  }
  return connected.get();
}

void MediaSocket::flush_to_ring() {
  if (send_ring_.ring_fd == 0) {
    CUCKOO_CHECK(io_uring_queue_init(kBatchSize, &send_ring_,
                                     IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0);
  }
  for (size_t index = 0; index < outgoing_count_; ++index) {
    const Slot& slot = outgoing_.slots[index];
    io_uring_sqe* request = io_uring_get_sqe(&send_ring_);
    io_uring_prep_send(request,
                       kConnectedSockets ? get_connected_socket(slot.address) : socket_.get(),
                       slot.bytes.data(), slot.vector.iov_len, MSG_DONTWAIT);
    if (!kConnectedSockets)
      io_uring_prep_send_set_addr(request, &slot.address.generic, slot.address.get_size());
    request->flags |= IOSQE_CQE_SKIP_SUCCESS;
  }
  if (std::exchange(outgoing_count_, 0) != 0) io_uring_submit(&send_ring_);
  CUCKOO_CHECK(io_uring_cq_ready(&send_ring_) == 0);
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
  slot.address = runtime::to_native_address(destination);
  slot.vector.iov_len = datagram.size();
  std::ranges::copy(datagram, slot.bytes.begin());
  if (++outgoing_count_ == kBatchSize) flush();
}

void MediaSocket::flush() {
  if (kUringSend) return flush_to_ring();
  if (kUnbatchedSend || kConnectedSockets) {
    for (const Slot& slot : std::span(outgoing_.slots).first(std::exchange(outgoing_count_, 0))) {
      if (kConnectedSockets) {
        send(get_connected_socket(slot.address), slot.bytes.data(), slot.vector.iov_len, 0);
      } else {
        sendto(socket_.get(), slot.bytes.data(), slot.vector.iov_len, 0, &slot.address.generic,
               slot.address.get_size());
      }
    }
  }
  for (size_t index = 0; index < outgoing_count_;) {
    const int sent_count =
        sendmmsg(socket_.get(), &outgoing_.headers[index], outgoing_count_ - index, 0);
    // An error concerns only the first datagram, for example one with no route.
    if (sent_count <= 0) send_drop_count_.fetch_add(1, std::memory_order_relaxed);
    index += std::max(sent_count, 1);
  }
  outgoing_count_ = 0;
}

SocketAddress MediaSocket::get_address() const {
  runtime::NativeAddress native{};
  socklen_t size = sizeof(native);
  CUCKOO_CHECK(getsockname(socket_.get(), &native.generic, &size) == 0);
  return runtime::to_socket_address(native);
}

uint64_t MediaSocket::get_receive_drop_count() const {
  return read_memory_statistic(socket_.get(), SK_MEMINFO_DROPS);
}

}  // namespace cuckoo::server_runtime
