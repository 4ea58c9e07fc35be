#include "harness/real_testbed/polling_host.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>

#include "base/frame.h"
#include "platform/http_client.h"

namespace cuckoo::load {
namespace {
/// An app that wakes from a suspension runs its chain of overdue timers at this pace.
constexpr Duration kOverdueTimerDelay = 500us;
}  // namespace

PollingHost::PollingHost(Duration interval, Duration max_backlog, const std::string& ca_file,
                         std::optional<ClientNetworkPrefix> client_network)
    : interval_(interval), max_backlog_(max_backlog), sockets_(client_network, status_) {
  auto http_client = platform::create_http_client(loop_, ca_file);
  if (http_client) {
    http_client_ = std::move(*http_client);
  } else {
    status_ = http_client.error();
  }
}

std::unique_ptr<DatagramSender> PollingHost::open_socket(const WorkingSet& working_set,
                                                         DatagramHandler handler) {
  return sockets_.open_endpoint(working_set, std::move(handler));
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
  if (sockets_.get_endpoint_count() > 0 && backlog > max_backlog_) {
    status_ = Error{ErrorCode::kNoCapacity,
                    fmt::format("a thread of the load generator with {} sockets fell {:.1f} s "
                                "behind; give it more CPUs or fewer rooms",
                                sockets_.get_endpoint_count(), to_seconds(backlog))};
    is_overloaded_ = true;
    return start_time + interval_;
  }
  for (auto& [wheel, time, timer] : std::exchange(distant_timers_, {})) {
    add_timer(*wheel, time, std::move(timer));
  }
  // Departures are cheapest in one batch, but do not wait for a late or long pass.
  const Duration max_departure_age = interval_ * 5 / 4;
  run_departures(max_departure_age);
  sockets_.receive_datagrams(wall_clock_offset_);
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

}  // namespace cuckoo::load
