#include "harness/load/batching_host.h"

#include <gtest/gtest.h>

#include "emulation/link/emulated_link.h"
#include "harness/load/client_scheduler.h"
#include "harness/simulator/world.h"

namespace cuckoo::load {
namespace {

/// A client that answers each datagram and sends a frame every 20 ms, with a mixer that logs them.
class EchoRun final : private ClientHost, private PathSender {
 public:
  EchoRun(const emulation::LinkProfile& profile, std::optional<BatchingHost::Window> window)
      : host_(*this, window),
        socket_(host_.open_socket(
            working_set_,
            [this](Time arrival_time, const SocketAddress& source, ByteSpan datagram) {
              link_.receive_datagram(arrival_time, {source}, datagram);
            })),
        link_(scheduler_, *this, std::bind_front(&EchoRun::answer_datagram, this), profile, 1) {
    link_.set_uplink_scheduler(departure_scheduler_);
    scheduler_.schedule_after(1ms, [this] { send_frame(); });
    for (uint8_t index = 0; index < 200; ++index) {
      process_.schedule_after(index * 19ms + 333us, [this, index] {
        handler_(process_.now(), {}, std::vector<uint8_t>(index + 1, index));
      });
    }
    world_.run_for(4s);
  }

  /// What the client saw on its own clock, and the mixer on the true one.
  std::vector<std::pair<Time, std::vector<uint8_t>>> deliveries;
  std::vector<std::pair<Time, std::vector<uint8_t>>> departures;
  size_t internal_timer_count = 0;

 private:
  struct Socket final : DatagramSender {
    explicit Socket(EchoRun& owner) : run(owner) {}
    void send_datagram(const SocketAddress& /*destination*/, ByteSpan bytes) override {
      run.departures.emplace_back(run.process_.now(), std::vector(bytes.begin(), bytes.end()));
    }
    EchoRun& run;
  };

  Scheduler& get_scheduler() override { return process_; }
  http::Client& get_http_client() override { std::abort(); }
  void post_callback(std::function<void()> /*callback*/) override { std::abort(); }
  std::unique_ptr<DatagramSender> open_socket(const WorkingSet& /*working_set*/,
                                              DatagramHandler handler) override {
    handler_ = std::move(handler);
    return std::make_unique<Socket>(*this);
  }
  void schedule_client_timer(TimerKind kind, Time time, std::function<void()> callback,
                             const WorkingSet& /*working_set*/) override {
    internal_timer_count += kind == TimerKind::kInternal ? 1 : 0;
    process_.schedule_at(time, std::move(callback));
  }

  void send_on_path(const Path& path, ByteSpan datagram) override {
    socket_->send_datagram(path.address, datagram);
  }
  void answer_datagram(const SocketAddress& source, ByteSpan bytes) {
    deliveries.emplace_back(scheduler_.now(), std::vector(bytes.begin(), bytes.end()));
    link_.send_on_path({source}, bytes);
  }
  void send_frame() {
    link_.send_on_path({}, as_byte_span("frame"));
    scheduler_.schedule_after(20ms, [this] { send_frame(); });
  }

  simulator::World world_;
  simulator::Process& process_ = world_.create_process("client", {});
  DatagramHandler handler_;
  WorkingSet working_set_;
  BatchingHost host_;
  ClientScheduler scheduler_{host_, TimerKind::kInternal, working_set_};
  ClientScheduler departure_scheduler_{host_, TimerKind::kDeparture, working_set_};
  std::unique_ptr<DatagramSender> socket_;
  emulation::EmulatedLink link_;
};

TEST(BatchingHost, ChangesNoTimeThatTheClientOrTheMixerSees) {
  for (const double delay_ms : {7, 18, 40}) {
    const emulation::LinkProfile profile{
        .delay_ms = delay_ms,
        .jitter_ms = 4,
        .jitter_distribution = emulation::JitterDistribution::kPareto,
        .loss_percent = 2};
    const EchoRun expected(profile, std::nullopt);
    const EchoRun batched(profile, BatchingHost::plan_window(profile));
    EXPECT_TRUE(BatchingHost::plan_window(profile));
    EXPECT_GT(expected.deliveries.size(), 180);
    EXPECT_EQ(batched.deliveries, expected.deliveries);
    EXPECT_EQ(batched.departures, expected.departures);
    if (delay_ms < 10) continue;
    EXPECT_LT(batched.internal_timer_count, expected.internal_timer_count * 0.6);
  }
}

TEST(BatchingHost, PlansNoWindowThatALinkCannotHide) {
  EXPECT_FALSE(BatchingHost::plan_window({}));
  EXPECT_FALSE(BatchingHost::plan_window({.delay_ms = 30, .jitter_ms = 9}));
  EXPECT_FALSE(BatchingHost::plan_window({.delay_ms = 30, .is_shared = true}));
}

}  // namespace
}  // namespace cuckoo::load
