#include "cluster/member_selector.h"

#include "base/log.h"

namespace cuckoo::cluster {
namespace {

/// The delay between probes of one member, and before the first probe of the other members. Probes
/// overlap, because one that an election swallows is never answered.
constexpr Duration kProbeInterval = 150ms;
/// A search that outlasts an election slows down in a large cluster. etcd also executes probes that
/// have timed out, so those of all nodes would keep it overloaded.
constexpr Duration kMaxElectionDuration = 2500ms;
constexpr Duration kSlowProbeIntervalPerNode = 5ms;
constexpr Duration kMaxProbeInterval = 1s;
constexpr Duration kProbeTimeout = 750ms;
/// Its answer measures a queue that is longer than the other timeouts.
constexpr Duration kFirstProbeTimeout = 5s;
/// Longer than the time between two lease renewals of a small cluster, and than a short stall.
constexpr Duration kMinQueueDuration = 750ms;
/// Leaves a call time to be answered within its timeout.
constexpr Duration kMaxQueueDelay = 400ms;
constexpr Duration kQuickProbeTimeout = 50ms;

}  // namespace

MemberSelector::MemberSelector(Scheduler& scheduler, size_t member_count, size_t first_member_index,
                               Sender<Unit> send_probe)
    : scheduler_(scheduler),
      member_count_(member_count),
      member_index_(first_member_index),
      send_probe_(std::move(send_probe)) {}

bool MemberSelector::select_member(size_t index) {
  if (probe_) return false;
  if (std::exchange(member_index_, index) == index) return true;
  for (const uint64_t operation_id : std::exchange(lasting_operation_ids_, {})) {
    if (const auto entry = abort_functions_.extract(operation_id)) entry.mapped()();
  }
  return true;
}

void MemberSelector::record_answer(Time start_time) {
  const Time now = scheduler_.now();
  if (now - start_time <= get_slow_call_threshold(count_nodes_())) last_quick_answer_time_ = now;
  // A slow commit is no sign of a queue if a lease renewal has overtaken it.
  const bool is_queued =
      last_quick_answer_time_ <= start_time && now - last_quick_answer_time_ > kMinQueueDuration;
  queue_delay_ = is_queued && last_quick_answer_time_ != now ? now - start_time : Duration();
}

void MemberSelector::resize_windows(bool is_answered) {
  const bool is_congested = !is_answered || queue_delay_ > kMaxQueueDelay;
  for (Semaphore& window : windows_) {
    const size_t size = window.get_permit_count();
    window.set_permit_count(std::clamp(is_congested ? size / 2 : size + 1,
                                       queue_delay_ > 0s ? 1 : kMinWindowSize, kMaxWindowSize));
  }
}

void MemberSelector::monitor_next_operation() {
  scheduler_.schedule_after(get_threshold(), [this, operation_id = operation_count_ + 1] {
    if (abort_functions_.contains(operation_id)) probe_members();
  });
}

Detached MemberSelector::probe_members() {
  if (probe_) co_return;
  const std::shared_ptr<Probe> probe = probe_ = std::make_shared<Probe>(Probe{operation_count_});
  probe_member(member_index_);
  for (const Time start_time = scheduler_.now();;) {
    const Duration interval = scheduler_.now() - start_time < kMaxElectionDuration
                                  ? kProbeInterval
                                  : std::clamp<Duration>(kSlowProbeIntervalPerNode * count_nodes_(),
                                                         kProbeInterval, kMaxProbeInterval);
    co_await scheduler_.sleep_for(interval + 2 * queue_delay_);
    if (probe != probe_) co_return;
    const bool is_silent = last_answer_time_ <= scheduler_.now() - get_threshold();
    if (is_silent) probe->last_lost_operation_id = operation_count_;
    // probe_member() ignores the other members while the current one answers calls.
    for (size_t index = 0; index < (is_silent ? member_count_ : 1); ++index)
      probe_member((member_index_ + index) % member_count_);
  }
}

Detached MemberSelector::probe_member(size_t index) {
  const std::shared_ptr<Probe> probe = probe_;

  const bool is_first = !std::exchange(probe->has_started, true);
  const Time start = scheduler_.now();
  const Status status =
      co_await send_probe_(index, is_first ? kFirstProbeTimeout : kProbeTimeout + 2 * queue_delay_);
  if (status && index == member_index_) record_answer(start);
  if (probe != probe_) co_return;
  // A member that still answers calls is only slow. Leaving it would abort writes and restart
  // watches, and so add to the load that made it slow.
  if (last_answer_time_ > start - get_threshold() && (index != member_index_ || !status)) co_return;
  if (status) {
    // If a later probe overtakes the first, that one and what preceded it were lost.
    if (is_first) probe->last_lost_operation_id = 0;
    finish_probe(index);
    if (!is_first || scheduler_.now() - start > kProbeInterval) abort_lost_operations();
  }
}

void MemberSelector::finish_probe(size_t healthy_index) {
  uint64_t last_lost_operation_id = std::exchange(probe_, nullptr)->last_lost_operation_id;
  if (std::exchange(member_index_, healthy_index) != healthy_index) {
    log_info("using the etcd member at index {} of the endpoints", healthy_index);
    lasting_operation_ids_.clear();
    last_lost_operation_id = operation_count_;
  }
  abort_operations(last_lost_operation_id);
}

// A slow probe and then a quick one mean that an election has ended, not that etcd is slow.
Detached MemberSelector::abort_lost_operations() {
  const uint64_t last_lost_operation_id = operation_count_;
  co_await scheduler_.sleep_for(get_slow_call_threshold(count_nodes_()));

  const Status status = co_await send_probe_(member_index_, kQuickProbeTimeout);
  if (!status) co_return;
  record_answer(scheduler_.now());
  attempt_timeouts_.fill(kMinAttemptTimeout);
  abort_operations(last_lost_operation_id);
}

void MemberSelector::abort_operations(uint64_t last_lost_operation_id) {
  for (uint64_t operation_id = 0;;) {
    const auto entry = abort_functions_.upper_bound(operation_id);
    if (entry == abort_functions_.end() || entry->first > last_lost_operation_id) return;
    operation_id = entry->first;
    if (!lasting_operation_ids_.contains(operation_id)) abort_functions_.extract(entry).mapped()();
  }
}

}  // namespace cuckoo::cluster
