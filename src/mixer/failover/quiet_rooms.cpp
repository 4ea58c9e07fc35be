#include "mixer/failover/quiet_rooms.h"

#include "mixer/mixer_context.h"
#include "mixer/thread_handle.h"

namespace cuckoo::mixer {

Time get_next_round_time(Time now) {
  return align_wakeup(now + kMaintenanceInterval - kMaintenanceStep, kMaintenanceStep);
}

std::bitset<kMaxSeats> get_connected_seats(const RoomSnapshot& snapshot) {
  std::bitset<kMaxSeats> seats;
  for (size_t index = 0; index < kMaxSeats; ++index)
    seats[index] = snapshot.seats[index].is_connected();
  return seats;
}

bool QuietState::matches_snapshot(const RoomSnapshot& snapshot) const {
  if (snapshot.epoch != epoch || snapshot.sequence != sequence || snapshot.is_health_expired ||
      snapshot.count_lost_mixers() > 0 || get_connected_seats(snapshot) != connected_seats)
    return false;
  if (is_primary) {
    return connected_seats.none() ||
           (snapshot.sum_longest_gap_frames() <= longest_gap_frame_sum &&
            std::ranges::any_of(snapshot.seats, &RoomSnapshot::Seat::has_recent_packet));
  }
  return snapshot.beacon_silence <= 2 * kMaintenanceInterval &&
         snapshot.empty_room_health == protocol::HealthRank::kFull;
}

Future<QuietRooms::Round> QuietRooms::skip_rounds(ThreadHandle& thread,
                                                  std::shared_ptr<MixRoom> room, QuietState state,
                                                  StallRecord stalls, Time due_time,
                                                  Duration max_skipped_time) {
  std::vector<Entry>& entries = get_batch(thread, due_time);
  entries.push_back({room->get_id(), std::move(room), state, stalls, max_skipped_time});
  return entries.back().promise.get_future();
}

Semaphore& QuietRooms::get_round_permits(const ThreadHandle& thread) {
  // A snapshot takes one exchange of 10 ms, so this allows 1,600 rooms all their rounds.
  constexpr size_t kMaxConcurrentRounds = 64;
  return round_permits_
      .try_emplace(thread.get_index(), context_.environment.scheduler, kMaxConcurrentRounds)
      .first->second;
}

std::vector<QuietRooms::Entry>& QuietRooms::get_batch(ThreadHandle& thread, Time due_time) {
  const auto [batch, is_new] = batches_.try_emplace({due_time, thread.get_index()});
  if (is_new) check_batch(thread, due_time);
  return batch->second;
}

Detached QuietRooms::check_batch(ThreadHandle& thread, Time due_time) {
  Scheduler& scheduler = context_.environment.scheduler;
  co_await scheduler.sleep_for(due_time - scheduler.now());
  std::vector<Entry> entries = std::move(batches_.extract({due_time, thread.get_index()}).mapped());
  const Duration lateness = scheduler.now() - due_time;
  const Time next_due_time = get_next_round_time(scheduler.now());
  const bool is_healthy = !context_.is_draining && !context_.directory.is_renewal_overdue() &&
                          context_.planner.has_reserve(thread.get_index(), 1);
  const bool must_review_placements = may_placements_change(thread.get_index());
  store::GroupSet writable_groups;
  for (Entry& entry : entries) {
    const Duration max_skipped_time = must_review_placements && entry.state.is_primary
                                          ? kMaxActivePrimarySkipTime
                                          : entry.max_skipped_time;
    entry.is_quiet = is_healthy && entry.skipped_time < max_skipped_time;
    auto is_writable = writable_groups[store::get_group_index(entry.room_id)];
    if (entry.is_quiet && !is_writable)
      entry.is_quiet = is_writable = context_.take_writer.can_save_frames(entry.room_id);
  }
  start_rounds(entries, lateness);
  if (entries.empty()) co_return;

  Future<> check = thread.post_task([rooms = std::span(entries), lateness](MixThread&, Time now) {
    for (Entry& entry : rooms) {
      entry.is_quiet = entry.state.matches_snapshot(entry.room->take_snapshot(now));
      if (!entry.is_quiet) continue;
      const bool had_stall = entry.stalls.has_recent_stall();
      entry.stalls.record_round(kMaintenanceInterval, lateness);
      if (entry.stalls.has_recent_stall() != had_stall)
        entry.room->set_health(now, {}, {.refuses_rooms = !had_stall});
    }
  });
  co_await check;
  start_rounds(entries, lateness);
  for (Entry& entry : entries) entry.skipped_time += kMaintenanceInterval;
  if (!entries.empty())
    std::ranges::move(entries, std::back_inserter(get_batch(thread, next_due_time)));
}

bool QuietRooms::may_placements_change(size_t thread_index) {
  // By then the peers' status shows the change too.
  constexpr Duration kMembershipSettleTime = 5s;
  const Time now = context_.environment.scheduler.now();
  const uint64_t version = context_.directory.get_version();
  if (std::exchange(directory_version_, version) != version) directory_change_time_ = now;
  return directory_change_time_ > now - kMembershipSettleTime ||
         context_.planner.get_free_seats(thread_index) < 0;
}

void QuietRooms::start_rounds(std::vector<Entry>& entries, Duration lateness) {
  std::erase_if(entries, [lateness](const Entry& entry) {
    if (!entry.is_quiet) entry.promise.resolve({lateness, entry.skipped_time, entry.stalls});
    return !entry.is_quiet;
  });
}

}  // namespace cuckoo::mixer
