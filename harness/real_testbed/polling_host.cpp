#include "harness/real_testbed/polling_host.h"

#include <fmt/core.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>

#include "base/frame.h"
#include "platform/http_client.h"
#include "platform/native_address.h"

namespace cuckoo::load {
namespace {
/// An app that wakes from a suspension runs its chain of overdue timers at this pace.
constexpr Duration kOverdueTimerDelay = 500us;
}  // namespace

/// Not connected, so no ICMP error tells the client that a mixer is gone.
class PollingHost::Socket final : public DatagramSender {
 public:
  Socket(PollingHost& host, const WorkingSet& working_set, DatagramHandler handler)
      : host_(host), working_set_(working_set), handler_(std::move(handler)) {
    ++host_.socket_count_;
  }
  ~Socket() override {
    --host_.socket_count_;
    // A child that is being spawned holds a copy, and close() alone would leave it registered.
    epoll_ctl(host_.epoll_.get(), EPOLL_CTL_DEL, descriptor_.get(), nullptr);
  }

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    const platform::NativeAddress address = platform::to_native_address(destination);
    if (!descriptor_) open_descriptor(address.generic.sa_family);
    const ssize_t size = sendto(descriptor_.get(), datagram.data(), datagram.size(), 0,
                                &address.generic, address.get_size());
    ++host_.sent_count_;
    if (size < 0) report_failure("send a client's datagram");
  }

  [[nodiscard]] const WorkingSet& get_working_set() const { return working_set_; }

  void receive_datagram() {
    // Loaded during the system call.
    working_set_.prefetch_ranges();
    platform::NativeAddress source{};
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
    handler_(arrival_time, platform::to_socket_address(source), ByteSpan(buffer).first(size));
  }

 private:
  void open_descriptor(int family) {
    descriptor_ =
        platform::FileDescriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    const int enabled = 1;
    epoll_event event{EPOLLIN, {this}};
    if (!descriptor_ ||
        setsockopt(descriptor_.get(), SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof enabled) != 0 ||
        epoll_ctl(host_.epoll_.get(), EPOLL_CTL_ADD, descriptor_.get(), &event) != 0) {
      report_failure("open a client's socket");
    }
    // A datagram that may be fragmented takes its IP id from a counter that all cores contend for.
    const int discovery_mode = IP_PMTUDISC_DO;
    setsockopt(descriptor_.get(), IPPROTO_IP, IP_MTU_DISCOVER, &discovery_mode,
               sizeof discovery_mode);
  }

  void report_failure(std::string_view action) {
    if (host_.status_) host_.status_ = platform::make_errno_error(action);
  }

  PollingHost& host_;
  const WorkingSet& working_set_;
  platform::FileDescriptor descriptor_;
  DatagramHandler handler_;
};

PollingHost::PollingHost(Duration interval, Duration max_backlog, const std::string& ca_file)
    : interval_(interval), max_backlog_(max_backlog), epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  auto http_client = platform::create_http_client(loop_, ca_file);
  if (http_client) {
    http_client_ = std::move(*http_client);
  } else {
    status_ = http_client.error();
  }
}

std::unique_ptr<DatagramSender> PollingHost::open_socket(const WorkingSet& working_set,
                                                         DatagramHandler handler) {
  return std::make_unique<Socket>(*this, working_set, std::move(handler));
}

void PollingHost::schedule_at(Time time, std::function<void()> callback) {
  add_timer(timers_, time, {std::move(callback)});
}

void PollingHost::schedule_client_timer(TimerKind kind, Time time, std::function<void()> callback,
                                        const WorkingSet& working_set) {
  if (kind == TimerKind::kInternal && time < get_client_time() - kFrameDuration) {
    time = get_client_time() + kOverdueTimerDelay;
  }
  add_timer(kind == TimerKind::kDeparture ? departures_ : timers_, time,
            {std::move(callback), &working_set});
}

void PollingHost::add_timer(TimerWheel& wheel, Time time, TimerWheel::Timer timer) {
  if (time <= wheel.get_horizon()) return wheel.add_timer(time, std::move(timer));
  loop_.schedule_at(time - TimerWheel::kSlotCount / 2 * TimerWheel::kSlotDuration,
                    [this, &wheel, time, timer = std::move(timer)]() mutable {
                      distant_timers_.emplace_back(&wheel, time, std::move(timer));
                    });
}

Time PollingHost::run_pass() {
  const Time start_time = now();
  const Duration wall_clock_offset =
      get_wall_time().time_since_epoch() - start_time.time_since_epoch();
  // A thread that was preempted between the two readings keeps the previous offset.
  if (now() - start_time < 10us) wall_clock_offset_ = wall_clock_offset;
  if (is_overloaded_) return start_time + interval_;
  // Without clients, as while takes are read back, a backlog does no harm.
  const Duration backlog = start_time - get_client_time();
  if (socket_count_ > 0 && backlog > max_backlog_) {
    status_ = Error{ErrorCode::kNoCapacity,
                    fmt::format("a thread of the load generator with {} sockets fell {:.1f} s "
                                "behind; give it more CPUs or fewer rooms",
                                socket_count_, to_seconds(backlog))};
    is_overloaded_ = true;
    return start_time + interval_;
  }
  for (auto& [wheel, time, timer] : std::exchange(distant_timers_, {})) {
    add_timer(*wheel, time, std::move(timer));
  }
  // Departures are cheapest in one batch, but do not wait for a late or long pass.
  const Duration max_departure_age = interval_ * 5 / 4;
  run_departures(max_departure_age);
  receive_datagrams();
  while (timers_.run_slot(start_time)) run_departures(max_departure_age);
  run_departures({});
  // Bounded, so that a burst of HTTP responses does not delay the next departures.
  const Time poll_end = now() + interval_ / 2;
  while (loop_.get_io_context().poll_one() != 0 && now() < poll_end) {
  }
  return start_time + interval_;
}

void PollingHost::run_departures(Duration min_age) {
  const Time end_time = now();
  if (end_time - departures_.get_time() < min_age) return;
  while (departures_.run_slot(end_time)) {
  }
}

void PollingHost::receive_datagrams() {
  std::array<epoll_event, 1024> events;
  const auto get_socket = [&](int index) { return static_cast<Socket*>(events[index].data.ptr); };
  // A socket seldom holds two datagrams, so asking epoll again is cheaper than reading each twice.
  int ready_count = 0;
  do {
    ready_count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    for (int index = 0; index < ready_count; ++index)
      prefetch_bytes(get_socket(index), sizeof(Socket));
    for (int index = 0; index < ready_count; ++index)
      get_socket(index)->get_working_set().prefetch_list();
    for (int index = 0; index < ready_count; ++index) get_socket(index)->receive_datagram();
  } while (ready_count > 0);
}

}  // namespace cuckoo::load
