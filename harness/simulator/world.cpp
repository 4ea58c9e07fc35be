#include "harness/simulator/world.h"

namespace cuckoo::simulator {
namespace {
constexpr WallTime kWallTimeAtStart{1'800'000'000s};
constexpr double kMaxSkewPpm = 30;
}  // namespace

Process::Process(World& world, std::string host, ClockError clock_error)
    : world_(world), host_(std::move(host)), clock_error_(clock_error) {}

Time Process::to_local_time(Time true_time) const {
  const auto true_ns = static_cast<double>(true_time.time_since_epoch().count());
  return true_time + clock_error_.offset +
         Duration(static_cast<int64_t>(true_ns * clock_error_.skew_ppm * 1e-6));
}

Time Process::now() const { return to_local_time(world_.get_true_time()); }

WallTime Process::get_wall_time() const {
  return kWallTimeAtStart + world_.get_true_time().time_since_epoch() + wall_clock_offset_;
}

void Process::schedule_at(Time time, std::function<void()> callback) {
  const Time local_now = now();
  Time true_time = world_.get_true_time();
  if (time > local_now) {
    time = std::min(time, local_now + std::chrono::years(1));
    true_time += from_seconds(to_seconds(time - local_now) / (1 + clock_error_.skew_ppm * 1e-6));
    while (to_local_time(true_time) < time) true_time += 1ns;
  }
  schedule_at_true_time(true_time, std::move(callback));
}

void Process::schedule_at_true_time(Time true_time, std::function<void()> callback,
                                    const WorkingSet* working_set) {
  if (!is_alive_) return;
  if (free_slots_.empty()) {
    free_slots_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  callbacks_[slot].swap(callback);
  world_.push_event(std::max(true_time, world_.get_true_time()), *this, slot, working_set);
}

void Process::run_callback(uint32_t slot) {
  if (!is_alive_) return;
  if (world_.get_true_time() < stall_end_time_)
    return world_.push_event(stall_end_time_, *this, slot);
  if (is_paused_) {
    overdue_slots_.push_back(slot);
    return;
  }
  std::function<void()> callback;
  callback.swap(callbacks_[slot]);
  free_slots_.push_back(slot);
  callback();
}

void Process::kill() {
  is_alive_ = false;
  callbacks_ = {};
}

void Process::exit() {
  has_exited_ = true;
  kill();
}

void Process::resume() {
  is_paused_ = false;
  // Time::min() puts them ahead of the callbacks that are due now.
  for (const uint32_t slot : std::exchange(overdue_slots_, {})) {
    world_.push_event(Time::min(), *this, slot);
  }
}

void Process::stall_for(Duration duration) {
  stall_end_time_ = std::max(stall_end_time_, world_.get_true_time() + duration);
}

SeededRandom World::create_random_stream(const std::string& name) {
  uint64_t state = SeededRandom(seed_)() + stream_counts_[name]++;
  for (const unsigned char character : name) state = SeededRandom(state)() ^ character;
  return SeededRandom(SeededRandom(state)());
}

Process& World::create_process(std::string host) {
  SeededRandom random = create_random_stream("clock " + host);
  const Duration offset = from_seconds(1e3 + 1e6 * random.draw_fraction());
  return create_process(std::move(host), {offset, kMaxSkewPpm * (2 * random.draw_fraction() - 1)});
}

Process& World::create_process(std::string host, ClockError clock_error) {
  return processes_.emplace_back(*this, std::move(host), clock_error);
}

void World::kill_all() {
  for (Process& process : processes_) process.kill();
}

void World::push_event(Time time, Process& process, uint32_t slot, const WorkingSet* working_set) {
  events_.push_event({time, event_count_++, &process, slot, working_set});
}

void World::prefetch_events() const {
  // A run with so few events in a bucket fits in the caches.
  constexpr size_t kMinEventCount = 8;
  if (events_.peek_event(kMinEventCount) == nullptr) return;
  prefetch_object(*events_.peek_event(5)->process);
  if (const Event& event = *events_.peek_event(3); event.process->is_alive_) {
    prefetch_object(event.process->callbacks_[event.slot]);
    if (event.working_set != nullptr) event.working_set->prefetch_list();
  }
  if (const Event& event = *events_.peek_event(1); event.process->is_alive_) {
    prefetch_captures(event.process->callbacks_[event.slot]);
    if (event.working_set != nullptr) event.working_set->prefetch_ranges();
  }
}

bool World::run_next_event(Time end_time) {
  const std::optional<Event> event = events_.pop_event(end_time);
  true_time_ = event ? std::max(true_time_, event->time) : end_time;
  if (!event) return false;
  prefetch_events();
  event->process->run_callback(event->slot);
  return true;
}

void World::run_for(Duration duration) {
  const Time end_time = true_time_ + duration;
  while (run_next_event(end_time)) {
  }
}

bool World::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Time end_time = true_time_ + timeout;
  while (!condition()) {
    if (!run_next_event(end_time)) return false;
  }
  return true;
}

}  // namespace cuckoo::simulator
