#include "harness/load/batching_host.h"

#include "base/frame.h"

namespace cuckoo::load {
namespace {
/// A datagram with a mix and its repeat.
constexpr size_t kTypicalArrivalBytes = 448;
}  // namespace

std::optional<BatchingHost::Window> BatchingHost::plan_window(const emulation::LinkProfile& link) {
  // One datagram in 700 has a shorter delay, and can be delivered that much too late.
  constexpr double kDeviationCount = 3;
  const bool is_symmetric = link.jitter_distribution == emulation::JitterDistribution::kNormal;
  const Duration downlink_delay =
      from_milliseconds(link.delay_ms - (is_symmetric ? kDeviationCount * link.jitter_ms : 0));
  const Duration uplink_delay = downlink_delay + from_milliseconds(link.uplink_extra_delay_ms);
  const Duration lookahead = std::min<Duration>(downlink_delay, kFrameDuration);
  const Duration lag = std::min<Duration>(uplink_delay / 2, kFrameDuration - lookahead);
  if (link.is_shared || lookahead < 0s || lag < 0s || lookahead + lag < kFrameDuration / 2)
    return std::nullopt;
  return Window{lookahead, lag};
}

BatchingHost::BatchingHost(ClientHost& host, std::optional<Window> window)
    : host_(host), window_(window) {
  if (!window_) return;
  // A buffer that grows leaves the working sets, which costs only time.
  arrival_bytes_.reserve(4 * kMaxDatagramBytes);
  arrival_set_.add_range(*this, handlers_);
  arrival_set_.add_bytes(arrival_bytes_.data(), kTypicalArrivalBytes);
}

void BatchingHost::list_working_set(WorkingSet& working_set, bool is_departure) const {
  if (!window_) return working_set.add_range(*this, clock_);
  if (is_departure) return;
  working_set.add_range(*this, arrival_set_);
  working_set.add_bytes(arrival_bytes_.data(), kTypicalArrivalBytes);
}

std::unique_ptr<DatagramSender> BatchingHost::open_socket(const WorkingSet& working_set,
                                                          DatagramHandler handler) {
  if (!window_) return host_.open_socket(working_set, std::move(handler));
  const auto index = static_cast<uint32_t>(handlers_.size());
  handlers_.push_back(std::move(handler));
  return host_.open_socket(arrival_set_, [this, index](Time time, const SocketAddress& source,
                                                       ByteSpan datagram) {
    arrivals_.push_back({time, source, static_cast<uint16_t>(datagram.size()), index});
    arrival_bytes_.insert(arrival_bytes_.end(), datagram.data(), datagram.data() + datagram.size());
    start_batches();
  });
}

Time BatchingHost::get_client_time() {
  return is_running_ ? clock_ : std::max(clock_, host_.get_client_time());
}

void BatchingHost::schedule_client_timer(TimerKind kind, Time time, std::function<void()> callback,
                                         const WorkingSet& working_set) {
  if (!window_ || kind == TimerKind::kDeparture)
    return host_.schedule_client_timer(kind, time, std::move(callback), working_set);
  timer_set_ = &working_set;
  timers_.insert(std::ranges::lower_bound(timers_, time, std::greater(), &Timer::time),
                 {time, std::move(callback)});
  start_batches();
}

void BatchingHost::start_batches() {
  if (is_running_) return;
  clock_ = get_client_time();
  is_running_ = true;
  host_.schedule_client_timer(
      TimerKind::kInternal, clock_ + window_->lag, [this] { run_batch(); }, *timer_set_);
}

void BatchingHost::run_batch() {
  for (const Timer& timer : timers_) prefetch_captures(timer.callback);
  ByteSpan bytes(arrival_bytes_.data(), arrival_bytes_.size());
  for (const Arrival& arrival : arrivals_) {
    handlers_[arrival.handler_index](arrival.time, arrival.source, bytes.first(arrival.size));
    bytes = bytes.subspan(arrival.size);
  }
  arrivals_.clear();
  arrival_bytes_.clear();
  const Time end_time = host_.get_client_time() + window_->lookahead;
  while (!timers_.empty() && timers_.back().time <= end_time) {
    const Timer timer = std::move(timers_.back());
    timers_.pop_back();
    clock_ = std::max(clock_, timer.time);
    timer.callback();
  }
  clock_ = end_time;
  is_running_ = false;
  if (!timers_.empty()) start_batches();
}

}  // namespace cuckoo::load
