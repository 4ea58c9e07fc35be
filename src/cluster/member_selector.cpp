#include "cluster/member_selector.h"

#include "base/log.h"

namespace cuckoo::cluster {
namespace {

/// The spacing of probes that a member refuses, and the least time that the current member has to
/// answer one.
constexpr Duration kProbeInterval = 150ms;
/// A search that outlasts an election slows down in a large cluster.
constexpr Duration kMaxElectionDuration = 2500ms;
constexpr Duration kSlowProbeIntervalPerNode = 5ms;
constexpr Duration kMaxProbeInterval = 1s;
/// While etcd answers slowly, all nodes together compare the members at most 50 times a second.
constexpr Duration kComparisonIntervalPerNode = 20ms;
constexpr Duration kMinComparisonInterval = 5s;
/// The latencies of equally slow members vary, so one lost comparison can be chance.
constexpr int kMaxLostComparisonCount = 3;
/// An answer within this time shows that the member has no queue.
constexpr Duration kQuickAnswerLatency = 50ms;
/// Above the 650 ms commits with which commands must still apply in time.
constexpr Duration kMinLossTimeout = 700ms;

}  // namespace

MemberSelector::MemberSelector(Scheduler& scheduler, size_t member_count, size_t first_member_index,
                               Sender<Unit> send_probe)
    : scheduler_(scheduler),
      member_count_(member_count),
      member_index_(first_member_index),
      send_probe_(std::move(send_probe)) {}

Future<Status> MemberSelector::make_abortable(Future<Status> watch) {
  return track_operation(std::move(watch), nullptr);
}

bool MemberSelector::select_member(size_t index) {
  if (search_) return false;
  if (std::exchange(member_index_, index) != index)
    abort_operations([](const Operation& operation) { return operation.call_class == nullptr; });
  return true;
}

// etcd silently drops what it has forwarded to a former leader. A request that has reached the new
// leader is answered during the delay.
void MemberSelector::record_term(size_t member_index, uint64_t term) {
  // Another member can lag. The current one's term falls if etcd has been replaced.
  if (member_index != member_index_ && term <= term_) return;
  const uint64_t previous_term = std::exchange(term_, term);
  if (term <= previous_term || (previous_term == 0 && !search_)) return;
  const Duration delay =
      std::min(kQuickAnswerLatency + 2 * writes_.get_typical_latency(), kMinLossTimeout);
  scheduler_.schedule_after(delay, [this, change_time = scheduler_.now()] {
    abort_operations([&](const Operation& operation) {
      return operation.call_class != nullptr && operation.start_time < change_time;
    });
  });
}

Duration MemberSelector::get_threshold(const CallClass& call_class) const {
  return get_slow_call_threshold(count_nodes_()) + 2 * call_class.get_typical_latency();
}

Duration MemberSelector::get_loss_timeout(const CallClass& call_class) {
  return std::max(kMinLossTimeout, 3 * call_class.attempt_duration);
}

bool MemberSelector::is_queue_shared() const { return renewals_.latencies.back() > kProbeInterval; }

uint64_t MemberSelector::add_operation(CallClass* call_class, std::function<void()> abort) {
  const uint64_t operation_id = ++operation_count_;
  operations_.emplace(operation_id, Operation{call_class, scheduler_.now(), std::move(abort)});
  if (call_class != nullptr) {
    scheduler_.schedule_after(get_threshold(*call_class), [this, operation_id] {
      if (operations_.contains(operation_id)) monitor_operation(operation_id);
    });
  }
  return operation_id;
}

void MemberSelector::finish_operation(uint64_t operation_id, bool is_answered) {
  const auto entry = operations_.extract(operation_id);
  if (!entry) return;
  const Time start_time = entry.mapped().start_time;
  CallClass* const call_class = entry.mapped().call_class;
  if (call_class == nullptr) {
    if (!is_answered) start_search();
    return;
  }
  const Time now = scheduler_.now();
  call_class->attempt_duration = now - start_time;
  if (!is_answered) {
    if (call_class->last_answer_time <= start_time) start_search();
    return;
  }
  call_class->latencies = {call_class->latencies[1], now - start_time};
  call_class->last_answer_time = now;
  if (call_class != &renewals_) abort_overtaken_calls(start_time);
  if (call_class->get_typical_latency() > kProbeInterval && now >= next_comparison_time_)
    start_search();
}

// The second search provides the quick request that shows the call to be lost.
Detached MemberSelector::monitor_operation(uint64_t operation_id) {
  const Time start_time = operations_.at(operation_id).start_time;
  const CallClass& call_class = *operations_.at(operation_id).call_class;
  if (call_class.last_answer_time <= start_time) start_search();
  const Duration loss_delay = start_time + get_loss_timeout(call_class) - scheduler_.now();
  if (loss_delay <= 0s) co_return;
  co_await scheduler_.sleep_for(loss_delay);
  if (operations_.contains(operation_id) && call_class.last_answer_time <= start_time)
    start_search();
}

void MemberSelector::abort_operations(const std::function<bool(const Operation&)>& is_lost) {
  std::vector<std::function<void()>> abort_functions;
  std::erase_if(operations_, [&](const auto& entry) {
    if (!is_lost(entry.second)) return false;
    abort_functions.push_back(entry.second.abort);
    return true;
  });
  for (const auto& abort : abort_functions) abort();
}

// A member also drops requests without a change of term, while it is briefly cut from its leader.
void MemberSelector::abort_overtaken_calls(Time answered_start_time) {
  const Time now = scheduler_.now();
  if (now - answered_start_time > kQuickAnswerLatency) return;
  const auto oldest_call = std::ranges::find_if(
      operations_, [](const auto& entry) { return entry.second.call_class != nullptr; });
  if (oldest_call == operations_.end() || now - oldest_call->second.start_time < kMinLossTimeout)
    return;
  abort_operations([now](const Operation& operation) {
    const Duration age = now - operation.start_time;
    if (operation.call_class == nullptr || age < get_loss_timeout(*operation.call_class))
      return false;
    operation.call_class->attempt_duration = age;
    return true;
  });
}

void MemberSelector::start_search() {
  if (search_) return;
  const auto search = search_ = std::make_shared<Search>(Search{scheduler_.now(), term_});
  probe_own_member(search);
  for (size_t offset = 1; offset < member_count_; ++offset)
    probe_other_member(search, (member_index_ + offset) % member_count_);
}

Duration MemberSelector::get_probe_interval(const Search& search) const {
  if (scheduler_.now() - search.start_time < kMaxElectionDuration) return kProbeInterval;
  return std::clamp<Duration>(kSlowProbeIntervalPerNode * count_nodes_(), kProbeInterval,
                              kMaxProbeInterval);
}

// Probes never overlap. A member holds a read until it has a quorum, or refuses it.
Detached MemberSelector::probe_own_member(std::shared_ptr<Search> search) {
  if (search != search_ || search->own_probe_time) co_return;
  const Time start_time = scheduler_.now();
  search->own_probe_time = start_time;
  const std::optional<size_t> working_index = search->working_index;
  const Status status = co_await send_probe_(member_index_, KeyValueStore::kTimeout);
  search->own_probe_time.reset();
  if (search != search_) co_return;
  if (status) {
    lost_comparison_count_ = search->faster_index ? lost_comparison_count_ + 1 : 0;
    const bool is_slower = lost_comparison_count_ >= kMaxLostComparisonCount;
    finish_search(is_slower ? *search->faster_index : member_index_);
    co_return abort_overtaken_calls(start_time);
  }
  if (working_index && search->working_index) co_return finish_search(*search->working_index);
  const Time retry_time = start_time + (search->working_index ? 0s : get_probe_interval(*search));
  scheduler_.schedule_at(retry_time, [this, search] { probe_own_member(search); });
}

Detached MemberSelector::probe_other_member(std::shared_ptr<Search> search, size_t index) {
  Duration expected_latency = get_threshold(reads_);
  Time silence_start_time = search->start_time;
  // A stall may have just ended, and the members work off their queues at different speeds.
  const Duration recovery_delay = std::max<Duration>(kProbeInterval - kQuickAnswerLatency,
                                                     get_slow_call_threshold(count_nodes_()) / 3);
  for (Duration delay = kQuickAnswerLatency;;) {
    co_await scheduler_.sleep_for(delay);
    if (search != search_) co_return;
    const Time start_time = scheduler_.now();
    const Status status = co_await send_probe_(index, KeyValueStore::kTimeout);
    if (search != search_) co_return;
    Duration latency = scheduler_.now() - start_time;
    if (!status) {
      if (search->working_index == index) search->working_index.reset();
      delay = std::max<Duration>(get_probe_interval(*search) - latency, 0s);
      continue;
    }
    search->working_index = index;
    probe_own_member(search);
    delay = get_slow_call_threshold(count_nodes_());
    // The probe has waited for an election, which says nothing about the member's speed.
    if (search->start_term != 0 && term_ > search->start_term && latency > expected_latency)
      latency = reads_.get_typical_latency();
    // An unexpected latency can be that of a stall, after which every member has a queue.
    if (latency > std::exchange(expected_latency, std::max(expected_latency, 2 * latency)))
      continue;
    co_await scheduler_.sleep_for(2 * latency + recovery_delay);
    if (search != search_) co_return;
    // A member whose log has stalled still renews leases.
    if (std::max(reads_.last_answer_time, writes_.last_answer_time) <= silence_start_time)
      co_return finish_search(index);
    silence_start_time = scheduler_.now();
    search->faster_index = index;
    delay = get_threshold(reads_);
  }
}

void MemberSelector::finish_search(size_t selected_index) {
  search_.reset();
  const bool is_change = std::exchange(member_index_, selected_index) != selected_index;
  if (is_change) lost_comparison_count_ = 0;
  next_comparison_time_ = scheduler_.now();
  if (lost_comparison_count_ == 0) {
    next_comparison_time_ +=
        std::max<Duration>(kMinComparisonInterval, kComparisonIntervalPerNode * count_nodes_());
  }
  if (!is_change) return;
  log_info("using the etcd member at index {} of the endpoints", selected_index);
  for (CallClass* call_class : {&reads_, &writes_, &renewals_}) {
    call_class->latencies = {};
    call_class->attempt_duration = {};
  }
  abort_operations([](const Operation&) { return true; });
}

}  // namespace cuckoo::cluster
