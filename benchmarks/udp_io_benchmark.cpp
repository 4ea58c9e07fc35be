// Measures what kernel I/O costs a mix thread. The real driver runs a loop that does no protocol
// work: per singer and 20 ms it receives one datagram, spins for --work-us, and sends one.

#include <fmt/core.h>
#include <sys/epoll.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "base/check.h"
#include "platform/event_loop.h"
#include "platform/server/mix_thread.h"
#include "platform/server/scheduling.h"

namespace cuckoo {
namespace {

using platform::read_monotonic_clock;
using namespace platform;

constexpr Duration kPeriod = 20ms;
constexpr int64_t kRoomSize = 4;
constexpr int64_t kMaxRoomsPerPoll = 32;
constexpr std::array<uint8_t, 220> kPayload{};

struct Options {
  size_t thread_count = 1;
  int64_t singers_per_thread = 1000;
  int64_t singers_per_socket = 1;
  bool discards_mixes = false;
  double duration_s = 2;
  int64_t wakeup_us = 1000;
  int64_t work_us = 0;
  int64_t control_burst_us = 0;
  std::string address = "127.0.0.1:0";
};

void spin_for(Duration duration) {
  for (const Time end = read_monotonic_clock() + duration; read_monotonic_clock() < end;) {
  }
}

/// The singers' sockets. Polled, so that no delivery wakes a thread.
class Singers {
 public:
  explicit Singers(const Options& options) : discards_mixes_(options.discards_mixes) {
    while (std::ssize(addresses) < options.singers_per_thread) {
      platform::NativeAddress address =
          platform::to_native_address(*parse_socket_address(options.address));
      socklen_t size = address.get_size();
      const int descriptor =
          sockets_.emplace_back(socket(address.generic.sa_family, SOCK_DGRAM, 0)).get();
      epoll_event event{EPOLLIN, {.fd = descriptor}};
      CUCKOO_CHECK(bind(descriptor, &address.generic, size) == 0 &&
                   getsockname(descriptor, &address.generic, &size) == 0 &&
                   epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0);
      addresses.insert(addresses.end(), options.singers_per_socket, to_socket_address(address));
    }
  }

  void exchange_datagrams(const std::stop_token& stop, const SocketAddress& mixer, int core) {
    pin_thread({&core, 1});
    const platform::NativeAddress destination = platform::to_native_address(mixer);
    const Time start = read_monotonic_clock();
    std::array<epoll_event, 1024> events;
    auto buffer = kPayload;
    for (int64_t sent_count = 0; !stop.stop_requested(); std::this_thread::sleep_for(100us)) {
      const int64_t due_count = (read_monotonic_clock() - start) * std::ssize(addresses) / kPeriod;
      for (; sent_count < due_count; ++sent_count) {
        sendto(sockets_[sent_count % sockets_.size()].get(), kPayload.data(), kPayload.size(), 0,
               &destination.generic, destination.get_size());
      }
      if (discards_mixes_) continue;
      for (int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0); count > 0;) {
        const int descriptor = events[--count].data.fd;
        while (recv(descriptor, buffer.data(), buffer.size(), MSG_DONTWAIT) > 0 &&
               sockets_.size() < addresses.size()) {
        }
      }
    }
  }

  std::vector<SocketAddress> addresses;

 private:
  bool discards_mixes_;
  platform::FileDescriptor epoll_{epoll_create1(0)};
  std::vector<platform::FileDescriptor> sockets_;
};

/// Serves rooms whose deadlines are spread evenly over the period.
struct TimedLoop final : MixLoop {
  explicit TimedLoop(const Options& options) : options(options), singers(options) {
    lateness.reserve(options.duration_s * options.singers_per_thread * (1s / kPeriod));
  }

  void receive_datagram(Time, const SocketAddress&, ByteSpan) override { ++received_count; }

  [[nodiscard]] Time get_due_time() const {
    return *start + kPeriod * sent_count / options.singers_per_thread;
  }

  Time poll(Time now) override {
    if (!start) start = now;
    if (now - *start > from_seconds(options.duration_s)) {
      if (cpu_time.load() == Duration()) cpu_time = read_cpu_time();
      cpu_time.notify_one();
      return now + kPeriod;
    }
    for (int64_t room = 0; room < kMaxRoomsPerPoll && get_due_time() <= now; ++room) {
      lateness.push_back(now - get_due_time());
      if (options.work_us != 0) spin_for(kRoomSize * options.work_us * 1us);
      for (int64_t seat = 0; seat < kRoomSize; ++seat) {
        thread.send_datagram(singers.addresses[sent_count++ % options.singers_per_thread],
                             kPayload);
      }
    }
    return get_due_time() <= now ? now : std::max(get_due_time(), now + options.wakeup_us * 1us);
  }

  const Options& options;
  Singers singers;
  std::optional<Time> start;
  int64_t sent_count = 0;
  std::atomic<int64_t> received_count = 0;
  std::vector<Duration> lateness;
  /// Set last, when the run has ended.
  std::atomic<Duration> cpu_time{};
  MixThread thread;
  std::jthread singer_thread;
  std::jthread control_thread;
};

/// Stands for the control thread, which shares the first mix thread's core.
void run_control_bursts(const std::stop_token& stop, Duration burst, int core) {
  pin_thread({&core, 1});
  lower_thread_priority();
  for (; !stop.stop_requested(); std::this_thread::sleep_for(10 * burst)) {
    for (const Duration end = read_cpu_time() + burst; read_cpu_time() < end;) spin_for(200us);
  }
}

void run_benchmark(const Options& options) {
  platform::raise_open_file_limit();
  const std::vector<int> cores = get_allowed_cores();
  std::deque<TimedLoop> loops;
  while (loops.size() < options.thread_count) loops.emplace_back(options);
  for (size_t index = 0; index < loops.size(); ++index) {
    TimedLoop& loop = loops[index];
    loop.singer_thread = std::jthread(std::bind_front(&Singers::exchange_datagrams, &loop.singers),
                                      *loop.thread.listen(*parse_socket_address(options.address)),
                                      cores[loops.size() + index % (cores.size() - loops.size())]);
    loop.thread.start(loop, index, {cores[index]});
  }
  if (options.control_burst_us != 0) {
    loops[0].control_thread =
        std::jthread(run_control_bursts, options.control_burst_us * 1us, cores[0]);
  }

  Duration cpu_time{};
  int64_t sent_count = 0;
  int64_t received_count = 0;
  std::vector<Duration> lateness;
  for (TimedLoop& loop : loops) {
    loop.cpu_time.wait(Duration());
    cpu_time += loop.cpu_time;
    sent_count += loop.sent_count;
    received_count += loop.received_count;
    lateness.insert(lateness.end(), loop.lateness.begin(), loop.lateness.end());
  }
  std::ranges::sort(lateness);
  fmt::print(
      "{:.2f} us per singer-frame; sent {}, received {}; lateness p99.9 {:.2f} ms, max {:.2f} ms\n",
      to_seconds(cpu_time) * 1e6 / sent_count - options.work_us, sent_count, received_count,
      to_milliseconds(lateness[lateness.size() * 999 / 1000]), to_milliseconds(lateness.back()));
}

}  // namespace
}  // namespace cuckoo

int main(int argument_count, char** arguments) {
  cuckoo::Options options;
  CLI::App app("Kernel I/O cost of a mix thread, on loopback");
  app.option_defaults()->always_capture_default();
  app.add_option("--threads", options.thread_count, "Mix threads; the other cores run the singers")
      ->check(CLI::Range(size_t{1}, cuckoo::get_allowed_cores().size() - 1))
      ->force_callback();
  app.add_option("--singers", options.singers_per_thread, "Per thread")
      ->check(CLI::Range(4, 10000));
  app.add_option("--singers-per-socket", options.singers_per_socket)->check(CLI::PositiveNumber);
  app.add_flag("--discard", options.discards_mixes, "Singers never read, so delivery ends early");
  app.add_option("--seconds", options.duration_s)->check(CLI::Range(0.1, 600.0));
  app.add_option("--wakeup-us", options.wakeup_us, "Least time between wake-ups");
  app.add_option("--work-us", options.work_us, "Stands for the codec; subtracted from the result");
  app.add_option("--control-burst-us", options.control_burst_us,
                 "Bursts of a control thread at 9% load");
  app.add_flag_callback("--ipv6", [&] { options.address = "[::1]:0"; });
  CLI11_PARSE(app, argument_count, arguments);
  cuckoo::run_benchmark(options);
}
