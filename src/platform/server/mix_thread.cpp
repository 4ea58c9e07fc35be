#include "platform/server/mix_thread.h"

#include <fmt/format.h>

#include "base/log.h"
#include "platform/event_loop.h"
#include "platform/server/queue_polling.h"
#include "platform/server/scheduling.h"

namespace cuckoo::platform {
namespace {

/// Bounds the time spent receiving, so that a flood cannot keep the thread from mixing.
constexpr int kMaxBatchesPerIteration = 32;
/// If the sockets were read longer ago than this, as after a preemption, they are read again before
/// mixing. Otherwise a frame that arrived before its deadline would be concealed.
constexpr Duration kMaxReceiveAge = 500us;
/// Bounds the time that stopping the thread takes.
constexpr Duration kMaxSleep = 100ms;

size_t get_family_index(const SocketAddress& address) { return address.is_ipv4() ? 0 : 1; }

}  // namespace

Result<SocketAddress> MixThread::listen(const SocketAddress& address) {
  Result<std::unique_ptr<MediaSocket>> socket = MediaSocket::open(address);
  if (!socket) return socket.error();
  return (sockets_[get_family_index(address)] = std::move(*socket))->get_address();
}

Status MixThread::enable_xdp(XdpProgram& program, uint32_t queue_index, size_t seat_limit) {
  std::vector<MediaSocket*> udp_sockets;
  for (const std::unique_ptr<MediaSocket>& socket : sockets_) {
    if (socket) udp_sockets.push_back(socket.get());
  }
  Result<std::unique_ptr<XdpSocket>> socket =
      XdpSocket::open(program, queue_index, udp_sockets, seat_limit);
  if (!socket) return socket.error();
  xdp_socket_ = std::move(*socket);
  return {};
}

void MixThread::start(MixLoop& mix_loop, size_t thread_index, std::vector<int> cores) {
  thread_index_ = thread_index;
  if (cores.size() == 1) core_ = cores.front();
  thread_ = std::jthread([this, &mix_loop, cores = std::move(cores)](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), ("mix-" + std::to_string(thread_index_)).c_str());
    pin_thread(cores);
    RealTimePolicy policy;
    if (!policy.is_permitted() && thread_index_ == 0) {
      log_info("other processes can delay the mix threads: set RLIMIT_RTPRIO to 1 (ulimit -r 1)");
    }
    while (!stop.stop_requested()) policy.sleep_until(run_iteration(mix_loop));
  });
  pthread_getcpuclockid(thread_.native_handle(), &cpu_clock_);
}

Time MixThread::receive_datagrams(MixLoop& mix_loop) {
  Time now = platform::read_monotonic_clock();
  bool has_more = true;
  for (int batch = 0; has_more && batch < kMaxBatchesPerIteration; ++batch) {
    has_more = false;
    for (const std::unique_ptr<MediaSocket>& socket : sockets_) {
      if (socket) has_more |= socket->receive_batch(mix_loop);
    }
    if (xdp_socket_) has_more |= xdp_socket_->receive_batch(mix_loop, now);
    const Time batch_start = std::exchange(now, platform::read_monotonic_clock());
    has_more |= now - batch_start > kMaxReceiveAge;
  }
  return now;
}

Time MixThread::run_iteration(MixLoop& mix_loop) {
  const Time start_time = platform::read_monotonic_clock();
  const Time now = receive_datagrams(mix_loop);
  const Time next_poll_time = std::min(mix_loop.poll(now), now + kMaxSleep);
  if (xdp_socket_) xdp_socket_->flush(now);
  for (const std::unique_ptr<MediaSocket>& socket : sockets_) {
    if (socket) socket->flush();
  }
  busy_time_ += platform::read_monotonic_clock() - start_time;
  return next_poll_time;
}

void MixThread::send_datagram(const SocketAddress& destination, ByteSpan datagram) {
  if (xdp_socket_) return xdp_socket_->queue_datagram(destination, datagram);
  if (const auto& socket = sockets_[get_family_index(destination)]) {
    socket->queue_datagram(destination, datagram);
  }
}

Status MixThread::check_receive_core() {
  if (!xdp_socket_) return {};
  const uint64_t previous_count =
      std::exchange(cross_core_count_, xdp_socket_->get_cross_core_count());
  const uint32_t previous_napi_id = std::exchange(napi_id_, xdp_socket_->get_polled_napi_id());
  const std::string& interface_name = xdp_socket_->get_interface_name();
  if (core_ && napi_id_ != previous_napi_id) {
    Status status = pin_napi_thread(interface_name, napi_id_, *core_);
    cross_core_count_ = xdp_socket_->get_cross_core_count();
    return status;
  }
  if (cross_core_count_ == previous_count) return {};
  return Error{
      ErrorCode::kUnavailable,
      fmt::format("queue {} of {} is served on another core than its mix thread, so a stall of "
                  "that core conceals frames: {}",
                  thread_index_, interface_name,
                  core_ ? fmt::format("pin the queue's interrupt to core {}", *core_)
                        : "set `threads` to the number of cores, and pin each queue's interrupt")};
}

Status MixThread::check_receive_queue() {
  // Fewer datagrams do not load a thread.
  constexpr uint64_t kMinBypassCount = 100;
  if (!xdp_socket_) return {};
  uint64_t bypass_count = 0;
  for (const std::unique_ptr<MediaSocket>& socket : sockets_) {
    if (socket) bypass_count += socket->get_remote_received_count();
  }
  bypass_count -= std::exchange(bypass_count_, bypass_count);
  uint64_t xdp_count = xdp_socket_->get_received_count();
  xdp_count -= std::exchange(xdp_count_, xdp_count);
  const std::string queue =
      fmt::format("queue {} of {}", thread_index_, xdp_socket_->get_interface_name());
  if (bypass_count >= kMinBypassCount && bypass_count > xdp_count) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("{} of {} datagrams bypassed AF_XDP, so they cost more CPU time, "
                             "and can be delayed: steer their port to {}",
                             bypass_count, bypass_count + xdp_count, queue)};
  }
  if (xdp_count == 0 || xdp_socket_->get_polled_napi_id() != 0) return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("{} is not busy-polled, so gro_flush_timeout delays its frames: let the "
                           "firewall accept the media port, and restart the mixer",
                           queue)};
}

void MixThread::collect_metrics(Metrics& metrics) const {
  const std::map<std::string, std::string> labels{{"thread", std::to_string(thread_index_)}};
  double receive_drop_count = 0;
  double send_drop_count = 0;
  for (const std::unique_ptr<MediaSocket>& socket : sockets_) {
    if (!socket) continue;
    receive_drop_count += socket->get_receive_drop_count();
    send_drop_count += socket->get_send_drop_count();
  }
  if (xdp_socket_) {
    receive_drop_count += xdp_socket_->get_receive_drop_count();
    send_drop_count += xdp_socket_->get_send_drop_count();
    metrics.push_back({"cuckoo_xdp_received_datagrams_total", "Datagrams received through AF_XDP.",
                       static_cast<double>(xdp_socket_->get_received_count()), labels});
    metrics.push_back({"cuckoo_xdp_sent_datagrams_total", "Datagrams sent through AF_XDP.",
                       static_cast<double>(xdp_socket_->get_sent_count()), labels});
    metrics.push_back({"cuckoo_xdp_cross_core_datagrams_total",
                       "Datagrams for which the driver ran on another core than the mix thread.",
                       static_cast<double>(xdp_socket_->get_cross_core_count()), labels});
  }
  metrics.push_back({"cuckoo_udp_receive_drops_total",
                     "Datagrams dropped because the socket's receive buffer was full.",
                     receive_drop_count, labels});
  metrics.push_back({"cuckoo_udp_send_drops_total", "Datagrams that the kernel refused to send.",
                     send_drop_count, labels});
  metrics.push_back({"cuckoo_mix_thread_cpu_seconds_total", "User and kernel time of a mix thread.",
                     to_seconds(read_cpu_time(cpu_clock_)), labels});
}

}  // namespace cuckoo::platform
