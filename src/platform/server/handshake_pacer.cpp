#include "platform/server/handshake_pacer.h"

namespace cuckoo::platform {

bool HandshakePacer::schedule_step(const SocketAddress& client, std::function<void()> step) {
  if (step_count_ == kMaxStepCount) return false;
  const auto [entry, is_new] = steps_.try_emplace(get_client_id(client));
  if (entry->second.size() == kMaxClientStepCount) return false;
  if (is_new) turns_.push_back(entry->first);
  entry->second.push_back(std::move(step));
  ++step_count_;
  if (!is_running_) run_steps();
  return true;
}

Detached HandshakePacer::run_steps() {
  constexpr int kElapsedTimePerCpuTime = 4;
  // Steps run without a pause for 1 ms of CPU time, which spares cheap ones a timer.
  constexpr Duration kMaxAdvance = kElapsedTimePerCpuTime * 1ms;
  is_running_ = true;
  while (!turns_.empty()) {
    if (const Duration advance = balanced_time_ - scheduler_.now(); advance > kMaxAdvance)
      co_await scheduler_.sleep_for(advance);
    const Time start_time = scheduler_.now();
    const Duration start_cpu_time = cpu_clock_();
    const auto entry = steps_.find(turns_.front());
    turns_.pop_front();
    const std::function<void()> step = std::move(entry->second.front());
    entry->second.pop_front();
    --step_count_;
    if (entry->second.empty()) {
      steps_.erase(entry);
    } else {
      turns_.push_back(entry->first);
    }
    step();
    balanced_time_ = std::max(balanced_time_, start_time) +
                     kElapsedTimePerCpuTime * (cpu_clock_() - start_cpu_time);
  }
  is_running_ = false;
}

}  // namespace cuckoo::platform
