#include "platform/server/mix_thread.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>

#include "platform/udp_socket.h"

namespace cuckoo::platform {
namespace {

/// Answers each datagram with `kCopyCount` copies, each after a datagram that cannot be sent.
struct EchoLoop final : MixLoop {
  static constexpr size_t kCopyCount = MediaSocket::kBatchSize / 2 + 3;

  void receive_datagram(Time /*now*/, const SocketAddress& source, ByteSpan datagram) override {
    for (size_t index = 0; index < kCopyCount; ++index) {
      socket->send_datagram({source.ip, 0}, datagram);
      socket->send_datagram(source, datagram);
    }
  }
  Time poll(Time now) override { return now + 1ms; }

  DatagramSender* socket = nullptr;
};

TEST(ThreadedMixThreadTest, ExchangesDatagramsInBothFamilies) {
  EchoLoop echo_loop;
  MixThread thread;
  echo_loop.socket = &thread;
  std::vector<SocketAddress> addresses{*thread.listen(*parse_socket_address("127.0.0.1:0"))};
  const Result<SocketAddress> ipv6_address = thread.listen(*parse_socket_address("[::1]:0"));
  if (ipv6_address) addresses.push_back(*ipv6_address);
  thread.start(echo_loop, 0, {});

  platform::EventLoop loop;
  const std::string payload(kMaxDatagramBytes, 'x');
  for (const SocketAddress& address : addresses) {
    size_t received_count = 0;
    const auto socket = create_udp_socket(loop, [&](const SocketAddress& source, ByteSpan bytes) {
      EXPECT_EQ(source, address);
      EXPECT_EQ(as_string_view(bytes), payload);
      if (++received_count == EchoLoop::kCopyCount) loop.stop();
    });
    socket->send_datagram(address, as_byte_span("too long" + payload));
    socket->send_datagram(address, as_byte_span(payload));
    loop.run();
  }
  Metrics metrics;
  thread.collect_metrics(metrics);
  EXPECT_EQ(std::ranges::find(metrics, "cuckoo_udp_send_drops_total", &Metric::name)->value,
            EchoLoop::kCopyCount * addresses.size());
}

/// Stalls in its first datagram while a second one arrives.
struct StallingLoop final : MixLoop {
  void send_to_self() {
    sender->queue_datagram(address, as_byte_span("a"));
    sender->flush();
  }
  void receive_datagram(Time, const SocketAddress&, ByteSpan) override {
    if (++received_count > 1) return;
    send_to_self();
    std::this_thread::sleep_for(5ms);
  }
  Time poll(Time now) override {
    if (!std::exchange(has_polled, true)) count_at_first_poll.set_value(received_count);
    return now + 1ms;
  }

  std::unique_ptr<MediaSocket> sender =
      std::move(*MediaSocket::open(*parse_socket_address("127.0.0.1:0")));
  SocketAddress address;
  int received_count = 0;
  bool has_polled = false;
  std::promise<int> count_at_first_poll;
};

TEST(ThreadedMixThreadTest, ReceivesWhatArrivedDuringAStallBeforeMixing) {
  StallingLoop loop;
  MixThread thread;
  loop.address = *thread.listen(*parse_socket_address("127.0.0.1:0"));
  loop.send_to_self();
  std::future<int> count = loop.count_at_first_poll.get_future();
  thread.start(loop, 0, {});
  EXPECT_EQ(count.get(), 2);
}

TEST(ThreadedMixThreadTest, BusyTimeIncludesAStallThatTakesNoCpuTime) {
  struct SleepingLoop final : MixLoop {
    void receive_datagram(Time, const SocketAddress&, ByteSpan) override {}
    Time poll(Time now) override {
      if (++poll_count == 1) std::this_thread::sleep_for(20ms);
      if (poll_count == 2) busy_time.set_value(thread->get_busy_time());
      return now + 1ms;
    }

    const MixThread* thread = nullptr;
    int poll_count = 0;
    std::promise<Duration> busy_time;
  } loop;
  MixThread thread;
  loop.thread = &thread;
  std::future<Duration> busy_time = loop.busy_time.get_future();
  thread.start(loop, 0, {});
  EXPECT_GE(busy_time.get(), 20ms);
}

struct ArrivalRecorder final : MixLoop {
  void receive_datagram(Time time, const SocketAddress&, ByteSpan) override {
    arrival_times.push_back(time);
  }
  Time poll(Time now) override { return now; }

  std::vector<Time> arrival_times;
};

TEST(MediaSocketTest, DatesADatagramByItsArrivalAndNotByItsReading) {
  const auto socket = std::move(*MediaSocket::open(*parse_socket_address("127.0.0.1:0")));
  // The kernel turns timestamping on asynchronously, and until then dates datagrams when read.
  for (int attempt = 0; attempt < 500; ++attempt) {
    socket->queue_datagram(socket->get_address(), as_byte_span("a"));
    socket->flush();
    std::this_thread::sleep_for(20ms);
    const Time read_time = platform::read_monotonic_clock();
    ArrivalRecorder recorder;
    socket->receive_batch(recorder);
    if (recorder.arrival_times.at(0) < read_time - 19ms) return;
  }
  FAIL() << "no arrival time preceded the reading";
}

TEST(MediaSocketTest, CountsEveryDatagramAsReceivedOrDropped) {
  const auto socket = std::move(*MediaSocket::open(*parse_socket_address("127.0.0.1:0")));
  constexpr size_t kSentCount = 10000;
  const std::array<uint8_t, kMaxDatagramBytes> payload{};
  for (size_t index = 0; index < kSentCount; ++index) {
    socket->queue_datagram(socket->get_address(), payload);
  }
  socket->flush();
  ArrivalRecorder recorder;
  while (socket->receive_batch(recorder)) {
  }
  const size_t received_count = recorder.arrival_times.size();
  EXPECT_LT(received_count, kSentCount);
  EXPECT_EQ(received_count + socket->get_receive_drop_count(), kSentCount);
}

}  // namespace
}  // namespace cuckoo::platform
