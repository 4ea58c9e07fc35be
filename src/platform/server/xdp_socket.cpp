#include "platform/server/xdp_socket.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/text.h"
#include "platform/server/queue_polling.h"

namespace cuckoo::platform {
namespace {

/// The smallest size that the kernel accepts.
constexpr uint32_t kBufferBytes = 2048;
/// 80 ms of frames. Those of a longer stall wait in the UDP socket.
constexpr size_t kReceiveBuffersPerSeat = 4;
constexpr uint32_t kMaxReceiveBufferCount = 4096;
constexpr uint32_t kSendBufferCount = 1024;
/// The next-hop cache shares the buffers' huge pages, because a lookup would otherwise miss the
/// TLB.
constexpr size_t kFixedBytes = size_t{kSendBufferCount} * kBufferBytes + sizeof(NextHopCache);
constexpr size_t kHugePageBytes = 2 << 20;
constexpr uint32_t kReceiveBatchSize = 64;
/// Frames that were redirected reach the receive ring only at the end of the driver's poll.
constexpr uint32_t kMaxUnflushedFrameCount = 128;
/// Bounds how much too early a datagram can be dated.
constexpr Duration kMaxMeanWait = 1ms;
/// The kernel releases the queue of a process that has just ended in the background.
constexpr Duration kQueueReleaseTimeout = 5s;

size_t compute_mapping_bytes(size_t seat_limit) {
  const size_t buffer_count =
      std::min<size_t>(kReceiveBuffersPerSeat * seat_limit, kMaxReceiveBufferCount);
  const size_t needed_bytes = buffer_count * kBufferBytes + kFixedBytes;
  return (needed_bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

/// Receive buffers also fill the rest of the last huge page. The buffers must end on a page
/// boundary.
uint32_t count_receive_buffers(size_t mapping_bytes) {
  constexpr size_t kMaxPageBytes = 64 << 10;
  const size_t free_bytes = (mapping_bytes - kFixedBytes) / kMaxPageBytes * kMaxPageBytes;
  return std::min<size_t>(free_bytes / kBufferBytes, kMaxReceiveBufferCount);
}

}  // namespace

struct XdpSocket::Rings {
  explicit Rings(size_t size) : mapping_bytes(size) {}
  ~Rings() {
    xsk_socket__delete(socket);
    xsk_umem__delete(memory);
    munmap(area, mapping_bytes);
  }

  size_t mapping_bytes;
  uint8_t* area = static_cast<uint8_t*>(
      mmap(nullptr, mapping_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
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
                                                   std::span<MediaSocket* const> udp_sockets,
                                                   size_t seat_limit) {
  auto socket = std::make_unique<XdpSocket>();
  Status status = socket->bind_queue(program.get_interface_name(), queue_index, seat_limit);
  constexpr Duration kRetryInterval = 20ms;
  for (Duration elapsed{}; status.has_error(ErrorCode::kConflict) && elapsed < kQueueReleaseTimeout;
       elapsed += kRetryInterval) {
    std::this_thread::sleep_for(kRetryInterval);
    status = socket->bind_queue(program.get_interface_name(), queue_index, seat_limit);
  }
  if (!status) return status.error();
  std::vector<SocketAddress> addresses;
  for (MediaSocket* udp_socket : udp_sockets) {
    const SocketAddress address = udp_socket->get_address();
    auto polling_socket = open_polling_socket(*udp_socket, kReceiveBatchSize);
    if (!polling_socket) return polling_socket.error();
    socket->get_family(address) = Family{
        udp_socket, std::move(*polling_socket), address,
        NextHopObserver(udp_socket->get_descriptor(), address, program.get_interface_index())};
    addresses.push_back(address);
  }
  socket->program_ = &program;
  socket->queue_index_ = queue_index;
  socket->renew_credit();
  status = program.add_socket(queue_index, addresses, socket->rings_->descriptor);
  if (!status) return status.error();
  return socket;
}

Status XdpSocket::bind_queue(const std::string& interface_name, uint32_t queue_index,
                             size_t seat_limit) {
  rings_ = std::make_unique<Rings>(compute_mapping_bytes(seat_limit));
  Rings& rings = *rings_;
  receive_buffer_count_ = count_receive_buffers(rings.mapping_bytes);
  const size_t area_bytes = size_t{receive_buffer_count_ + kSendBufferCount} * kBufferBytes;
  if (rings.area == MAP_FAILED) return make_errno_error("allocate AF_XDP buffers");
  madvise(rings.area, rings.mapping_bytes, MADV_HUGEPAGE);
  next_hops_ = new (rings.area + area_bytes) NextHopCache;
  const xsk_umem_config memory_config{.fill_size = 2 * kMaxReceiveBufferCount,
                                      .comp_size = kSendBufferCount,
                                      .frame_size = kBufferBytes};
  errno = -xsk_umem__create(&rings.memory, rings.area, area_bytes, &rings.fill, &rings.completion,
                            &memory_config);
  if (errno != 0) {
    return make_errno_error(fmt::format(
        "open an AF_XDP socket, which needs CAP_NET_RAW and {} MiB of RLIMIT_MEMLOCK per thread",
        rings.mapping_bytes >> 20));
  }
  const xsk_socket_config config{.rx_size = kMaxReceiveBufferCount,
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
  xsk_ring_prod__reserve(&rings.fill, receive_buffer_count_, &fill_index);
  for (uint64_t index = 0; index < receive_buffer_count_; ++index) {
    *xsk_ring_prod__fill_addr(&rings.fill, fill_index++) = index * kBufferBytes;
  }
  xsk_ring_prod__submit(&rings.fill, receive_buffer_count_);
  for (uint64_t index = 0; index < kSendBufferCount; ++index) {
    free_send_offsets_.push_back((receive_buffer_count_ + index) * kBufferBytes);
  }
  return {};
}

bool XdpSocket::receive_batch(MixLoop& mix_loop, Time poll_time) {
  // A frame that busy polling found is stamped only then, but arrived at any time since the
  // previous poll. Its stamp would add half the wake-up interval to its room's deadline.
  const Duration mean_wait =
      std::min((poll_time - std::exchange(poll_time_, poll_time)) / 2, kMaxMeanWait);
  for (std::optional<Family>& family : families_) {
    if (family) family->polling_socket->receive_batch(mix_loop);
  }
  Rings& rings = *rings_;
  uint32_t first_index = 0;
  const uint32_t count = xsk_ring_cons__peek(&rings.receive, kReceiveBatchSize, &first_index);
  if (count == 0) {
    renew_credit();
    return false;
  }
  const auto get_bytes = [&](uint32_t index) {
    const xdp_desc* descriptor = xsk_ring_cons__rx_desc(&rings.receive, first_index + index);
    return ByteSpan(rings.area + descriptor->addr, descriptor->len);
  };
  for (uint32_t index = 0; index < count; ++index) {
    const ByteSpan bytes = get_bytes(index);
    prefetch_range(bytes.data(), bytes.data() + bytes.size());
  }
  std::array<ByteSpan, kReceiveBatchSize> datagrams;
  std::array<SocketAddress, kReceiveBatchSize> sources;
  std::array<FrameOrigin, kReceiveBatchSize> origins;
  size_t datagram_count = 0;
  for (uint32_t index = 0; index < count; ++index) {
    const ByteSpan bytes = get_bytes(index);
    const std::optional<UdpFrame> frame = parse_udp_frame(bytes);
    if (!frame || frame->payload.size() > kMaxDatagramBytes) continue;
    datagrams[datagram_count] = frame->payload;
    sources[datagram_count] = frame->source;
    std::memcpy(&origins[datagram_count++], bytes.data(), sizeof(FrameOrigin));
  }
  mix_loop.prefetch_receivers(std::span(datagrams).first(datagram_count));
  const auto own_core_index = static_cast<uint32_t>(sched_getcpu());
  uint64_t cross_core_count = 0;
  for (size_t index = 0; index < datagram_count; ++index) {
    cross_core_count += origins[index].core_index != own_core_index;
    const Time time(static_cast<int64_t>(origins[index].arrival_time_ns) * 1ns);
    mix_loop.receive_datagram(time < poll_time ? time : poll_time - mean_wait, sources[index],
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
  renew_credit();
  received_count_.fetch_add(datagram_count, std::memory_order_relaxed);
  if (cross_core_count != 0)
    cross_core_count_.fetch_add(cross_core_count, std::memory_order_relaxed);
  // Peeking does not read the kernel's index while it has entries left from an earlier reading.
  return count == kReceiveBatchSize || xsk_cons_nb_avail(&rings.receive, 1) != 0;
}

void XdpSocket::renew_credit() {
  const xsk_ring_cons& ring = rings_->receive;
  const uint32_t used_count =
      std::atomic_ref(*ring.producer).load() - ring.cached_cons + kMaxUnflushedFrameCount;
  program_->set_credit(queue_index_,
                       receive_buffer_count_ - std::min(used_count, receive_buffer_count_));
}

void XdpSocket::queue_datagram(const SocketAddress& destination, ByteSpan datagram) {
  CUCKOO_CHECK(datagram.size() <= kMaxDatagramBytes);
  std::optional<Family>& family = get_family(destination);
  if (!family) return;
  if (free_send_offsets_.empty()) return family->send_through_kernel(destination, datagram);
  next_hops_->prefetch_entry(destination);
  const uint64_t offset = free_send_offsets_.back();
  free_send_offsets_.pop_back();
  std::copy_n(datagram.data(), datagram.size(), rings_->area + offset + kMaxFrameHeaderBytes);
  batch_[batch_size_++] = {destination, static_cast<uint16_t>(datagram.size()), offset};
  if (batch_size_ == kSendBatchSize) transmit_frames();
}

void XdpSocket::submit_batch() {
  uint32_t frame_count = 0;
  for (const auto& [destination, size, offset] :
       std::span(batch_).first(std::exchange(batch_size_, 0))) {
    Family& family = *get_family(destination);
    uint8_t* const buffer = rings_->area + offset;
    const ByteSpan payload(buffer + kMaxFrameHeaderBytes, size);
    const NextHop* next_hop = next_hops_->find_next_hop(destination, flush_time_);
    uint32_t index = 0;
    if (next_hop == nullptr || xsk_ring_prod__reserve(&rings_->transmit, 1, &index) != 1) {
      family.send_through_kernel(destination, payload);
      free_send_offsets_.push_back(offset);
      continue;
    }
    const ByteSpan frame =
        write_frame_headers({*next_hop, family.address, destination, payload}, buffer);
    *xsk_ring_prod__tx_desc(&rings_->transmit, index) = {
        .addr = static_cast<uint64_t>(frame.data() - rings_->area),
        .len = static_cast<uint32_t>(frame.size())};
    ++frame_count;
  }
  xsk_ring_prod__submit(&rings_->transmit, frame_count);
  sent_count_.fetch_add(frame_count, std::memory_order_relaxed);
}

void XdpSocket::transmit_frames() {
  submit_batch();
  Rings& rings = *rings_;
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
    const uint64_t frame_offset = *xsk_ring_cons__comp_addr(&rings.completion, first_index + index);
    free_send_offsets_.push_back(frame_offset - frame_offset % kBufferBytes);
  }
  xsk_ring_cons__release(&rings.completion, count);
}

void XdpSocket::flush(Time now) {
  flush_time_ = now;
  transmit_frames();
  for (std::optional<Family>& family : families_) {
    if (!family) continue;
    family->udp_socket->flush();
    // Stacked devices and the resolution of a neighbour can leave more frames than datagrams.
    constexpr size_t kMaxFramesPerDatagram = 4;
    family->observer.read_frames(kMaxFramesPerDatagram * std::exchange(family->missed_count, 0),
                                 *next_hops_, now);
  }
}

uint32_t XdpSocket::get_polled_napi_id() const {
  uint32_t napi_id = 0;
  for (const std::optional<Family>& family : families_) {
    if (family) napi_id = std::max(napi_id, get_napi_id(*family->polling_socket));
  }
  return napi_id;
}

uint64_t XdpSocket::get_receive_drop_count() const {
  xdp_statistics statistics{};
  socklen_t size = sizeof(statistics);
  getsockopt(rings_->descriptor, SOL_XDP, XDP_STATISTICS, &statistics, &size);
  return statistics.rx_dropped + statistics.rx_ring_full;
}

}  // namespace cuckoo::platform
