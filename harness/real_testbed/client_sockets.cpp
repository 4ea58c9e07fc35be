#include "harness/real_testbed/client_sockets.h"

#include <sys/epoll.h>

#include <atomic>

namespace cuckoo::load {
namespace {

constexpr int kSharedBufferBytes = 4 << 20;
/// A client's mixes of about a second, with the kernel's overhead.
constexpr size_t kBufferBytesPerClient = 48 << 10;

/// Returns the first of `count` consecutive addresses of `network`, in host byte order.
uint32_t allocate_addresses(const ClientNetworkPrefix& network, uint32_t count) {
  // After a wrap, the port still tells two clients with one IP address apart.
  static std::atomic<uint32_t> allocated_count = 0;
  const uint32_t offset = allocated_count.fetch_add(count) % (0xfffe - count) + 1;
  return (uint32_t{network[0]} << 24 | uint32_t{network[1]} << 16) + offset;
}

template <typename T>
T read_control_data(const cmsghdr& header) {
  T value{};
  std::memcpy(&value, CMSG_DATA(&header), sizeof value);
  return value;
}

}  // namespace

class ClientSockets::Socket {
 public:
  Socket(ClientSockets& owner, int family)
      : owner_(owner), descriptor_(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
    // A datagram that may be fragmented takes its IP id from a counter that all cores contend for.
    set_option(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
    set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1);
    set_option(SOL_SOCKET, SO_RXQ_OVFL, 1);
    if (owner.network_ && family == AF_INET) {
      share_socket();
    } else if (epoll_event event{EPOLLIN, {this}};
               epoll_ctl(owner.epoll_.get(), EPOLL_CTL_ADD, descriptor_.get(), &event) != 0) {
      owner.report_failure(platform::make_errno_error("open a client's socket"));
    }
  }
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket() {
    std::erase(owner_.shared_sockets_, this);
    // A child that is being spawned holds a copy, and close() alone would leave it registered.
    epoll_ctl(owner_.epoll_.get(), EPOLL_CTL_DEL, descriptor_.get(), nullptr);
  }

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] bool is_full() const { return endpoints_.size() == address_count_; }

  /// Returns the endpoint's IP address in host byte order, or 0 if the kernel chooses it.
  uint32_t add_endpoint(Endpoint& endpoint) {
    endpoints_.push_back(&endpoint);
    return first_address_ + endpoints_.size() - 1;
  }
  void remove_endpoint(uint32_t address) { endpoints_[address - first_address_] = nullptr; }
  [[nodiscard]] Endpoint* find_endpoint(uint32_t address) const {
    const uint32_t index = address - first_address_;
    return index < endpoints_.size() ? endpoints_[index] : nullptr;
  }

 private:
  void set_option(int level, int name, int value) {
    if (setsockopt(descriptor_.get(), level, name, &value, sizeof value) != 0)
      owner_.report_failure(platform::make_errno_error("open a client's socket"));
  }

  /// Takes as many addresses as the buffer that net.core.rmem_max grants has space for.
  void share_socket() {
    set_option(IPPROTO_IP, IP_PKTINFO, 1);
    set_option(SOL_SOCKET, SO_SNDBUF, kSharedBufferBytes);
    set_option(SOL_SOCKET, SO_RCVBUF, kSharedBufferBytes);
    int buffer_bytes = 0;
    socklen_t size = sizeof buffer_bytes;
    getsockopt(descriptor_.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &size);
    address_count_ = std::max<size_t>(buffer_bytes / kBufferBytesPerClient, 1);
    first_address_ = allocate_addresses(*owner_.network_, address_count_);
    owner_.shared_sockets_.push_back(this);
  }

  ClientSockets& owner_;
  platform::FileDescriptor descriptor_;
  uint32_t first_address_ = 0;
  uint32_t address_count_ = 1;
  /// By address. Null once closed: an address is not used again.
  std::vector<Endpoint*> endpoints_;
};

class ClientSockets::Endpoint final : public DatagramSender {
 public:
  Endpoint(ClientSockets& owner, const WorkingSet& working_set, ClientHost::DatagramHandler handler)
      : owner_(owner), working_set_(working_set), handler_(std::move(handler)) {
    ++owner_.endpoint_count_;
  }
  ~Endpoint() override {
    --owner_.endpoint_count_;
    if (socket_) socket_->remove_endpoint(address_);
  }

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    platform::NativeAddress native = platform::to_native_address(destination);
    if (!socket_) {
      socket_ = owner_.acquire_socket(native.generic.sa_family);
      address_ = socket_->add_endpoint(*this);
    }
    const cmsghdr header{CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
    const in_pktinfo source{.ipi_spec_dst = {htonl(address_)}};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof source)> control{};
    std::memcpy(control.data(), &header, sizeof header);
    std::memcpy(&control[CMSG_LEN(0)], &source, sizeof source);
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): sendmsg() only reads it.
    iovec vector{const_cast<uint8_t*>(datagram.data()), datagram.size()};
    const msghdr message{&native, native.get_size(), &vector,
                         1,       control.data(),    address_ == 0 ? 0 : control.size()};
    ++owner_.sent_count_;
    if (sendmsg(socket_->get_descriptor(), &message, 0) < 0)
      owner_.report_failure(platform::make_errno_error("send a client's datagram"));
  }

  [[nodiscard]] const WorkingSet& get_working_set() const { return working_set_; }
  [[nodiscard]] const ClientHost::DatagramHandler& get_handler() const { return handler_; }

 private:
  ClientSockets& owner_;
  const WorkingSet& working_set_;
  std::shared_ptr<Socket> socket_;
  uint32_t address_ = 0;
  ClientHost::DatagramHandler handler_;
};

ClientSockets::ClientSockets(std::optional<ClientNetworkPrefix> network, Status& status)
    : network_(network), status_(status), epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  for (size_t index = 0; index < kBatchSize; ++index) reset_header(index);
}

std::unique_ptr<DatagramSender> ClientSockets::open_endpoint(const WorkingSet& working_set,
                                                             ClientHost::DatagramHandler handler) {
  return std::make_unique<Endpoint>(*this, working_set, std::move(handler));
}

std::shared_ptr<ClientSockets::Socket> ClientSockets::acquire_socket(int family) {
  std::shared_ptr<Socket> socket = newest_socket_.lock();
  if (!socket || socket->is_full() || family != AF_INET)
    newest_socket_ = socket = std::make_shared<Socket>(*this, family);
  return socket;
}

void ClientSockets::receive_datagrams(Duration wall_clock_offset) {
  const auto empty_socket = [&](Socket& socket) {
    while (receive_batch(socket, wall_clock_offset) == kBatchSize) {
    }
  };
  for (Socket* socket : shared_sockets_) empty_socket(*socket);
  std::array<epoll_event, 1024> events;
  for (int ready_count = events.size(); ready_count == std::ssize(events);) {
    ready_count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    for (int index = 0; index < ready_count; ++index)
      empty_socket(*static_cast<Socket*>(events[index].data.ptr));
  }
}

void ClientSockets::reset_header(size_t index) {
  Message& message = messages_[index];
  message.vector = {message.bytes.data(), message.bytes.size()};
  headers_[index].msg_hdr = {&message.source,        sizeof message.source, &message.vector, 1,
                             message.control.data(), message.control.size()};
}

size_t ClientSockets::receive_batch(Socket& socket, Duration wall_clock_offset) {
  const size_t count =
      std::max(recvmmsg(socket.get_descriptor(), headers_.data(), kBatchSize, 0, nullptr), 0);
  std::array<Endpoint*, kBatchSize> endpoints;
  std::array<Time, kBatchSize> arrival_times;
  for (size_t index = 0; index < count; ++index) {
    msghdr& message = headers_[index].msg_hdr;
    uint32_t address = 0;
    for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
         header = CMSG_NXTHDR(&message, header)) {
      if (header->cmsg_level == IPPROTO_IP) {
        address = ntohl(read_control_data<in_pktinfo>(*header).ipi_addr.s_addr);
      } else if (header->cmsg_type == SCM_TIMESTAMPNS) {
        const auto time = read_control_data<timespec>(*header);
        arrival_times[index] = Time(time.tv_sec * 1s + time.tv_nsec * 1ns - wall_clock_offset);
      } else {
        report_failure({ErrorCode::kNoCapacity,
                        "a receive buffer of the load generator overflowed; give it more CPUs or "
                        "fewer rooms"});
      }
    }
    endpoints[index] = socket.find_endpoint(address);
    prefetch_bytes(endpoints[index], sizeof(Endpoint));
    reset_header(index);
  }
  for (const Endpoint* endpoint : std::span(endpoints).first(count)) {
    if (endpoint != nullptr) endpoint->get_working_set().prefetch_list();
  }
  for (size_t index = 0; index < count; ++index) {
    if (index + 1 < count && endpoints[index + 1] != nullptr)
      endpoints[index + 1]->get_working_set().prefetch_ranges();
    if (endpoints[index] == nullptr) continue;
    const Message& message = messages_[index];
    endpoints[index]->get_handler()(arrival_times[index],
                                    platform::to_socket_address(message.source),
                                    ByteSpan(message.bytes).first(headers_[index].msg_len));
  }
  return count;
}

void ClientSockets::report_failure(Error error) {
  if (status_) status_ = std::move(error);
}

}  // namespace cuckoo::load
