#include "harness/real_testbed/polling_host.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "runtime/http_client.h"
#include "runtime/native_address.h"

namespace cuckoo::load {

/// Not connected, so no ICMP error tells the client that a mixer is gone.
class PollingHost::Socket final : public DatagramSender {
 public:
  Socket(PollingHost& host, DatagramHandler handler) : host_(host), handler_(std::move(handler)) {}
  ~Socket() override {
    // A child that is being spawned holds a copy, and close() alone would leave it registered.
    epoll_ctl(host_.epoll_.get(), EPOLL_CTL_DEL, descriptor_.get(), nullptr);
  }

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    const runtime::NativeAddress address = runtime::to_native_address(destination);
    if (!descriptor_) open_descriptor(address.generic.sa_family);
    const ssize_t size = sendto(descriptor_.get(), datagram.data(), datagram.size(), 0,
                                &address.generic, address.get_size());
    ++host_.sent_count_;
    if (size < 0) report_failure("send a client's datagram");
  }

  void receive_datagram() {
    runtime::NativeAddress source{};
    std::array<uint8_t, kMaxDatagramBytes> buffer;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
    iovec vector{buffer.data(), buffer.size()};
    msghdr message{&source, sizeof source, &vector, 1, control.data(), control.size()};
    const ssize_t size = recvmsg(descriptor_.get(), &message, 0);
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    if (size < 0 || header == nullptr) return;
    timespec timestamp{};
    std::memcpy(&timestamp, CMSG_DATA(header), sizeof timestamp);
    const Time arrival_time(timestamp.tv_sec * 1s + timestamp.tv_nsec * 1ns -
                            host_.wall_clock_offset_);
    handler_(arrival_time, runtime::to_socket_address(source), ByteSpan(buffer).first(size));
  }

 private:
  void open_descriptor(int family) {
    descriptor_ =
        runtime::FileDescriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    const int enabled = 1;
    epoll_event event{EPOLLIN, {this}};
    if (!descriptor_ ||
        setsockopt(descriptor_.get(), SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof enabled) != 0 ||
        epoll_ctl(host_.epoll_.get(), EPOLL_CTL_ADD, descriptor_.get(), &event) != 0) {
      report_failure("open a client's socket");
    }
  }

  void report_failure(std::string_view action) {
    if (host_.status_) host_.status_ = runtime::make_errno_error(action);
  }

  PollingHost& host_;
  DatagramHandler handler_;
  runtime::FileDescriptor descriptor_;
};

PollingHost::PollingHost(Duration quantum, Duration max_backlog, const std::string& ca_file)
    : quantum_(quantum),
      max_backlog_(max_backlog),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      next_slot_(loop_.now().time_since_epoch() / quantum_) {
  auto http_client = runtime::create_http_client(loop_, ca_file);
  if (http_client) {
    http_client_ = std::move(*http_client);
  } else {
    status_ = http_client.error();
  }
  loop_.post_callback([this] { run_quantum(); });
}

std::unique_ptr<DatagramSender> PollingHost::open_socket(DatagramHandler handler) {
  return std::make_unique<Socket>(*this, std::move(handler));
}

void PollingHost::schedule_at(Time time, std::function<void()> callback) {
  const int64_t slot = std::max(time.time_since_epoch() / quantum_ + 1, next_slot_);
  // The slot before next_slot_ may be running.
  if (slot - next_slot_ >= kWheelSlotCount - 1) return loop_.schedule_at(time, std::move(callback));
  wheel_[slot % kWheelSlotCount].push_back(std::move(callback));
}

void PollingHost::run_quantum() {
  const Time start_time = now();
  const Duration wall_clock_offset =
      get_wall_time().time_since_epoch() - start_time.time_since_epoch();
  // A thread that was preempted between the two readings keeps the previous offset.
  if (now() - start_time < 10us) wall_clock_offset_ = wall_clock_offset;
  if (start_time - Time(quantum_ * next_slot_) > max_backlog_) {
    status_ = Error{ErrorCode::kNoCapacity,
                    "a thread of the load generator fell behind; give it more CPUs or fewer rooms"};
    is_overloaded_ = true;
    return loop_.stop();
  }
  receive_datagrams();
  while (Time(quantum_ * next_slot_) <= start_time) {
    Callbacks& callbacks = wheel_[next_slot_++ % kWheelSlotCount];
    for (const auto& callback : callbacks) callback();
    callbacks.clear();
  }
  busy_time_ += now() - start_time;
  loop_.schedule_at(Time(quantum_ * next_slot_), [this] { run_quantum(); });
}

void PollingHost::receive_datagrams() {
  std::array<epoll_event, 1024> events;
  // A socket seldom holds two datagrams, so asking epoll again is cheaper than reading each twice.
  int ready_count = 0;
  do {
    ready_count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    for (int index = 0; index < ready_count; ++index) {
      static_cast<Socket*>(events[index].data.ptr)->receive_datagram();
    }
  } while (ready_count > 0);
}

}  // namespace cuckoo::load
