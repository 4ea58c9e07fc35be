#include "mixer/failover/quiet_rooms.h"

#include "mixer/failover/room_health.h"
#include "mixer/mixer_context.h"
#include "mixer/thread_handle.h"

namespace cuckoo::mixer {

Time get_next_round_time(Time now) {
  return align_wakeup(now + kMaintenanceInterval - kMaintenanceStep, kMaintenanceStep);
}

bool QuietState::matches_snapshot(const RoomSnapshot& snapshot) const {
  const auto is_absent = [](const RoomSnapshot::Seat& seat) {
    return seat.join_sequence != 0 && !seat.is_connected();
  };
  if (snapshot.epoch != epoch || snapshot.sequence != sequence || snapshot.is_health_expired ||
      snapshot.count_lost_mixers() > 0 || std::ranges::any_of(snapshot.seats, is_absent))
    return false;
  if (is_primary) {
    return snapshot.sum_longest_gap_frames() <= longest_gap_frame_sum &&
           std::ranges::any_of(snapshot.seats, &RoomSnapshot::Seat::has_recent_packet);
  }
  return std::ranges::any_of(snapshot.seats, &RoomSnapshot::Seat::is_connected) &&
         snapshot.beacon_silence <= 2 * kMaintenanceInterval &&
         snapshot.empty_room_health == protocol::HealthRank::kFull;
}

Future<QuietRooms::Round> QuietRooms::skip_rounds(ThreadHandle& thread,
                                                  std::shared_ptr<const MixRoom> room,
                                                  QuietState state, Time due_time,
                                                  Duration max_skipped_time) {
  std::vector<Entry>& entries = get_batch(thread, due_time);
  entries.push_back({room->get_id(), std::move(room), state, max_skipped_time});
  return entries.back().promise.get_future();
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
  const bool is_healthy = lateness <= RoomHealth::kStallThreshold && !context_.is_draining &&
                          context_.directory.is_connected(kMaintenanceInterval) &&
                          context_.planner.has_reserve(thread.get_index(), 1);
  for (Entry& entry : entries) {
    entry.is_quiet = is_healthy && entry.skipped_time < entry.max_skipped_time &&
                     context_.take_writer.is_writable(entry.room_id);
  }
  start_rounds(entries, lateness);
  if (entries.empty()) co_return;

  Future<> check = thread.post_task([rooms = std::span(entries)](MixThread&, Time now) {
    for (Entry& entry : rooms)
      entry.is_quiet = entry.state.matches_snapshot(entry.room->take_snapshot(now));
  });
  co_await check;
  start_rounds(entries, lateness);
  for (Entry& entry : entries) entry.skipped_time += kMaintenanceInterval;
  if (!entries.empty())
    std::ranges::move(entries, std::back_inserter(get_batch(thread, next_due_time)));
}

void QuietRooms::start_rounds(std::vector<Entry>& entries, Duration lateness) {
  std::erase_if(entries, [lateness](const Entry& entry) {
    if (!entry.is_quiet) entry.promise.resolve({lateness, entry.skipped_time});
    return !entry.is_quiet;
  });
}

}  // namespace cuckoo::mixer
