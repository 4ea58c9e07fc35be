#include "platform/xdp/xdp_socket.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/text.h"

namespace cuckoo::platform {
namespace {

/// The smallest size that the kernel accepts.
constexpr uint32_t kBufferBytes = 2048;
/// 80 ms of 1,000 singers.
constexpr uint32_t kReceiveBufferCount = 4096;
constexpr uint32_t kSendBufferCount = 2048;
constexpr size_t kAreaBytes = size_t{kReceiveBufferCount + kSendBufferCount} * kBufferBytes;
constexpr uint32_t kReceiveBatchSize = 64;
/// The kernel sends at most this many frames per system call.
constexpr uint32_t kSendBatchSize = 32;
/// The kernel releases the queue of a process that has just ended in the background.
constexpr Duration kQueueReleaseTimeout = 5s;

}  // namespace

struct XdpSocket::Rings {
  ~Rings() {
    xsk_socket__delete(socket);
    xsk_umem__delete(memory);
    munmap(area, kAreaBytes);
  }

  uint8_t* area = static_cast<uint8_t*>(
      mmap(nullptr, kAreaBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  xsk_umem* memory = nullptr;
  xsk_socket* socket = nullptr;
  int descriptor = -1;
  xsk_ring_prod fill{};
  xsk_ring_cons receive{};
  xsk_ring_prod transmit{};
  xsk_ring_cons completion{};
};

XdpSocket::XdpSocket() = default;
XdpSocket::~XdpSocket() = default;

Result<std::unique_ptr<XdpSocket>> XdpSocket::open(XdpProgram& program, uint32_t queue_index,
                                                   std::span<const UdpSocket> udp_sockets) {
  auto socket = std::make_unique<XdpSocket>();
  Status status = socket->bind_queue(program.get_interface_name(), queue_index);
  constexpr Duration kRetryInterval = 20ms;
  for (Duration elapsed{}; status.has_error(ErrorCode::kConflict) && elapsed < kQueueReleaseTimeout;
       elapsed += kRetryInterval) {
    std::this_thread::sleep_for(kRetryInterval);
    status = socket->bind_queue(program.get_interface_name(), queue_index);
  }
  if (!status) return status.error();
  std::vector<SocketAddress> addresses;
  for (const auto& [descriptor, address] : udp_sockets) {
    socket->families_[address.is_ipv4() ? 0 : 1] =
        Family{address, NextHopObserver(descriptor, address, program.get_interface_index())};
    addresses.push_back(address);
  }
  status = program.add_socket(queue_index, addresses, socket->rings_->descriptor);
  if (!status) return status.error();
  return socket;
}

Status XdpSocket::bind_queue(const std::string& interface_name, uint32_t queue_index) {
  rings_ = std::make_unique<Rings>();
  Rings& rings = *rings_;
  if (rings.area == MAP_FAILED) return make_errno_error("allocate AF_XDP buffers");
  madvise(rings.area, kAreaBytes, MADV_HUGEPAGE);
  const xsk_umem_config memory_config{.fill_size = 2 * kReceiveBufferCount,
                                      .comp_size = kSendBufferCount,
                                      .frame_size = kBufferBytes};
  errno = -xsk_umem__create(&rings.memory, rings.area, kAreaBytes, &rings.fill, &rings.completion,
                            &memory_config);
  if (errno != 0) {
    return make_errno_error(fmt::format(
        "open an AF_XDP socket, which needs CAP_NET_RAW and {} MiB of RLIMIT_MEMLOCK per thread",
        kAreaBytes >> 20));
  }
  const xsk_socket_config config{.rx_size = kReceiveBufferCount,
                                 .tx_size = kSendBufferCount,
                                 .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
                                 .bind_flags = XDP_COPY};
  errno = -xsk_socket__create(&rings.socket, interface_name.c_str(), queue_index, rings.memory,
                              &rings.receive, &rings.transmit, &config);
  if (errno != 0) {
    const ErrorCode code = errno == EBUSY ? ErrorCode::kConflict : ErrorCode::kUnavailable;
    return make_errno_error(fmt::format("bind to queue {} of {}, which needs a queue per thread",
                                        queue_index, quote_text(interface_name)),
                            code);
  }
  rings.descriptor = xsk_socket__fd(rings.socket);
  uint32_t fill_index = 0;
  xsk_ring_prod__reserve(&rings.fill, kReceiveBufferCount, &fill_index);
  for (uint64_t index = 0; index < kReceiveBufferCount; ++index) {
    *xsk_ring_prod__fill_addr(&rings.fill, fill_index++) = index * kBufferBytes;
  }
  xsk_ring_prod__submit(&rings.fill, kReceiveBufferCount);
  for (uint64_t index = 0; index < kSendBufferCount; ++index) {
    free_send_offsets_.push_back((kReceiveBufferCount + index) * kBufferBytes);
  }
  return {};
}

bool XdpSocket::receive_batch(mixer::MixLoop& mix_loop) {
  Rings& rings = *rings_;
  uint32_t first_index = 0;
  const uint32_t count = xsk_ring_cons__peek(&rings.receive, kReceiveBatchSize, &first_index);
  if (count == 0) return false;
  const auto get_bytes = [&](uint32_t index) {
    const xdp_desc* descriptor = xsk_ring_cons__rx_desc(&rings.receive, first_index + index);
    return ByteSpan(rings.area + descriptor->addr, descriptor->len);
  };
  std::array<ByteSpan, kReceiveBatchSize> datagrams;
  std::array<SocketAddress, kReceiveBatchSize> sources;
  std::array<int64_t, kReceiveBatchSize> arrival_times_ns;
  size_t datagram_count = 0;
  for (uint32_t index = 0; index < count; ++index) {
    const ByteSpan bytes = get_bytes(index);
    const std::optional<UdpFrame> frame = parse_udp_frame(bytes);
    if (!frame || frame->payload.size() > kMaxDatagramBytes) continue;
    datagrams[datagram_count] = frame->payload;
    sources[datagram_count] = frame->source;
    // redirect.bpf.c has written it over the MAC addresses.
    std::memcpy(&arrival_times_ns[datagram_count++], bytes.data(), sizeof(int64_t));
  }
  mix_loop.prefetch_receivers(std::span(datagrams).first(datagram_count));
  for (size_t index = 0; index < datagram_count; ++index) {
    mix_loop.receive_datagram(Time(arrival_times_ns[index] * 1ns), sources[index],
                              datagrams[index]);
  }
  uint32_t fill_index = 0;
  // The ring has room for every buffer twice, because the kernel's index into it can lag.
  CUCKOO_CHECK(xsk_ring_prod__reserve(&rings.fill, count, &fill_index) == count);
  for (uint32_t index = 0; index < count; ++index) {
    *xsk_ring_prod__fill_addr(&rings.fill, fill_index + index) =
        get_bytes(index).data() - rings.area;
  }
  xsk_ring_cons__release(&rings.receive, count);
  xsk_ring_prod__submit(&rings.fill, count);
  received_count_.fetch_add(datagram_count, std::memory_order_relaxed);
  // Peeking does not read the kernel's index while it has entries left from an earlier reading.
  return count == kReceiveBatchSize || xsk_cons_nb_avail(&rings.receive, 1) != 0;
}

bool XdpSocket::queue_datagram(const SocketAddress& destination, ByteSpan datagram) {
  std::optional<Family>& family = families_[destination.is_ipv4() ? 0 : 1];
  if (!family) return false;
  const NextHop* next_hop = next_hops_.find_next_hop(destination, flush_time_);
  uint32_t index = 0;
  if (next_hop == nullptr || free_send_offsets_.empty() ||
      xsk_ring_prod__reserve(&rings_->transmit, 1, &index) != 1) {
    ++family->missed_count;
    return false;
  }
  const uint64_t offset = free_send_offsets_.back();
  free_send_offsets_.pop_back();
  const uint32_t size = write_udp_frame({*next_hop, family->address, destination, datagram},
                                        {rings_->area + offset, kBufferBytes});
  *xsk_ring_prod__tx_desc(&rings_->transmit, index) = {.addr = offset, .len = size};
  if (++queued_count_ == kSendBatchSize) transmit_frames();
  return true;
}

void XdpSocket::transmit_frames() {
  Rings& rings = *rings_;
  xsk_ring_prod__submit(&rings.transmit, queued_count_);
  sent_count_.fetch_add(std::exchange(queued_count_, 0), std::memory_order_relaxed);
  const auto count_unsent = [&] {
    return kSendBufferCount - xsk_prod_nb_free(&rings.transmit, kSendBufferCount);
  };
  // Without progress the device is busy or down, and the frames wait for the next flush.
  for (uint32_t unsent_count = count_unsent(); unsent_count != 0;) {
    if (sendto(rings.descriptor, nullptr, 0, MSG_DONTWAIT, nullptr, 0) < 0 && errno == EBUSY) {
      send_drop_count_.fetch_add(1, std::memory_order_relaxed);
    }
    const uint32_t earlier_count = std::exchange(unsent_count, count_unsent());
    if (unsent_count == earlier_count) break;
  }
  uint32_t first_index = 0;
  const uint32_t count = xsk_ring_cons__peek(&rings.completion, kSendBufferCount, &first_index);
  for (uint32_t index = 0; index < count; ++index) {
    free_send_offsets_.push_back(*xsk_ring_cons__comp_addr(&rings.completion, first_index + index));
  }
  xsk_ring_cons__release(&rings.completion, count);
}

void XdpSocket::flush(Time now) {
  flush_time_ = now;
  transmit_frames();
  for (std::optional<Family>& family : families_) {
    if (!family) continue;
    // Stacked devices and the resolution of a neighbour can leave more frames than datagrams.
    constexpr size_t kMaxFramesPerDatagram = 4;
    family->observer.read_frames(kMaxFramesPerDatagram * std::exchange(family->missed_count, 0),
                                 next_hops_, now);
  }
}

uint64_t XdpSocket::get_receive_drop_count() const {
  xdp_statistics statistics{};
  socklen_t size = sizeof(statistics);
  getsockopt(rings_->descriptor, SOL_XDP, XDP_STATISTICS, &statistics, &size);
  return statistics.rx_dropped + statistics.rx_ring_full;
}

}  // namespace cuckoo::platform
