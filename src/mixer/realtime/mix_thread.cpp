#include "mixer/realtime/mix_thread.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

/// Covers a stall of the writer thread of 320 ms at the seat limit.
constexpr size_t kQueuedFramesPerSeat = 16;
/// Holds 640 ms of frames and mixes at the seat limit, twice the largest deadline.
constexpr size_t kPayloadBytesPerSeat = 2 * kNominalPayloadBytes * 32;
/// Buffers have space for this many further seats, because a few clients can be bursty.
constexpr size_t kExtraBufferSeats = 64;
constexpr size_t kTaskCapacity = 4096;
constexpr size_t kMaxTasksPerPoll = 128;
/// Rooms that fall due within one step share a wake-up.
constexpr Duration kWakeUpStep = 1ms;
/// Bounds how long a datagram or task waits.
constexpr Duration kMaxSleep = 4ms;
constexpr Duration kIdleSleep = 50ms;
constexpr size_t kHeartbeatsPerBeacon = 16;
/// The control thread posts a task at least once a second.
constexpr Duration kControlThreadTimeout = 3s;

/// Holds a handshake for each seat, and a change of epoch for each duet.
size_t compute_notice_capacity(size_t seat_limit) {
  constexpr size_t kMinNoticeCapacity = 1024;
  return std::max(kMinNoticeCapacity, seat_limit * 3 / 2);
}

/// Makes the channels that are opened first resident, so that a takeover causes no page faults.
void prefault_channels(engine::MixEngine& engine, size_t channel_count) {
  std::vector<engine::ChannelId> channels;
  while (channels.size() < channel_count) {
    const std::optional<engine::ChannelId> channel = engine.open_channel();
    if (!channel) break;
    channels.push_back(*channel);
  }
  for (; !channels.empty(); channels.pop_back()) engine.close_channel(channels.back());
}

}  // namespace

MixThread::MixThread(uint32_t own_id, std::span<const protocol::Key> secrets, uint64_t random_seed,
                     DatagramSender& socket, std::unique_ptr<engine::MixEngine> engine,
                     size_t seat_limit, size_t session_capacity)
    : context_{own_id,
               {secrets.begin(), secrets.end()},
               socket,
               std::move(engine),
               PeerTable(own_id, secrets, random_seed, socket),
               PayloadRing(kPayloadBytesPerSeat * (seat_limit + kExtraBufferSeats)),
               SpscQueue<FrameToSave>(kQueuedFramesPerSeat * (seat_limit + kExtraBufferSeats)),
               SpscQueue<Notice>(std::min(compute_notice_capacity(seat_limit), session_capacity)),
               {},
               OverloadDetector(seat_limit),
               AlarmBudget(seat_limit)},
      tasks_(kTaskCapacity),
      saved_receipts_(session_capacity),
      schedule_(session_capacity),
      router_(context_, schedule_, session_capacity),
      member_jobs_(MixBatch::kMaxRoomCount) {
  prefault_channels(*context_.engine, seat_limit);
}

void MixThread::add_room(MixRoom& room) {
  schedule_.add_room(room);
  router_.add_room(room);
}

void MixThread::remove_room(MixRoom& room) {
  router_.remove_room(room);
  schedule_.remove_room(room);
}

void MixThread::swap_view(Time now, MixRoom& room, std::shared_ptr<const RoomView>& view,
                          MixRoom::RetiredSessions& retired_sessions) {
  room.swap_view(now, view, retired_sessions);
  for (const auto& session : retired_sessions) router_.unregister_session(session.get());
  reschedule_room(room);
}

void MixThread::swap_session(MixRoom& room, size_t seat_index,
                             std::shared_ptr<MemberSession>& session) {
  MemberSession* added_session = session.get();
  room.swap_session(seat_index, session);
  router_.unregister_session(session.get());
  router_.register_session(*added_session);
}

void MixThread::run_tasks(Time now) {
  for (size_t count = 0; count < kMaxTasksPerPoll && tasks_.get_front() != nullptr; ++count) {
    (**tasks_.get_front())(*this, now);
    tasks_.pop();
    control_silence_ = {};
    completed_task_count_.fetch_add(1, std::memory_order_release);
  }
  for (; const ReceiptRange* range = saved_receipts_.get_front(); saved_receipts_.pop()) {
    MemberSession* session = router_.find_session(static_cast<uint32_t>(range->first >> 32));
    for (uint32_t offset = 0; session != nullptr && offset < range->count; ++offset)
      session->room->confirm_saved(*session, static_cast<uint32_t>(range->first + offset));
  }
}

void MixThread::send_heartbeats(Time now) {
  if (now > next_heartbeat_ + kLateMixThreshold)
    context_.overload.record_work(now, next_heartbeat_);
  next_heartbeat_ = now + kHeartbeatInterval;
  const std::span<MixRoom* const> rooms = schedule_.get_rooms();
  if (std::exchange(context_.has_urgent_beacons, false)) {
    for (MixRoom* room : rooms) room->queue_beacons(now, false);
  }
  for (size_t index = ++heartbeat_count_ % kHeartbeatsPerBeacon; index < rooms.size();
       index += kHeartbeatsPerBeacon) {
    rooms[index]->queue_beacons(now, true);
  }
  context_.peers.send_heartbeats(context_.overload.was_just_overloaded());
  context_.counters.overloaded_heartbeats += context_.overload.is_overloaded();
  context_.counters.heartbeat_peers = context_.peers.get_peer_count();
}

void MixThread::mix_due_rooms(Time now) {
  const MixBatch batch = schedule_.select_batch(now, context_.overload);
  for (const MixRoom* room : batch.get_rooms()) room->prefetch_occupied_seats();
  for (const MixRoom* room : batch.get_rooms()) room->prefetch_sessions();
  for (const MixRoom* room : batch.get_rooms()) room->prefetch_payloads();
  std::array<engine::RoomJob, MixBatch::kMaxRoomCount> jobs;
  std::array<MixRoom*, MixBatch::kMaxRoomCount> job_rooms{};
  size_t job_count = 0;
  for (MixRoom* room : batch.get_rooms()) {
    const size_t member_count = room->prepare_mix(now, member_jobs_[job_count]);
    if (member_count == 0) continue;
    jobs[job_count].members = std::span(member_jobs_[job_count]).first(member_count);
    job_rooms[job_count++] = room;
  }
  context_.engine->set_unused_seat_count(context_.off_profile_budget.count_remaining_seats(
      context_.overload.get_free_channel_count()));
  if (job_count > 0) context_.engine->mix_rooms(std::span(jobs).first(job_count));
  if (job_count > 0) job_rooms[0]->prefetch_outputs();
  for (size_t index = 0; index < job_count; ++index) {
    if (index + 1 < job_count) job_rooms[index + 1]->prefetch_outputs();
    job_rooms[index]->finish_mix(now, jobs[index]);
  }
  for (const MixRoom* room : batch.get_rooms()) reschedule_room(*room);
}

Time MixThread::poll(Time now) {
  context_.peers.record_poll(now);
  // A longer pause may have been one of the whole process.
  control_silence_ += std::min(now - last_poll_.value_or(now), kIdleSleep);
  context_.is_control_thread_hung = control_silence_ > kControlThreadTimeout;
  last_poll_ = now;
  const Time next_poll_time = run_due_work(now);
  context_.overload.record_poll(now, next_poll_time);
  stall_share_.store(context_.overload.get_stall_share(), std::memory_order_relaxed);
  return next_poll_time;
}

Time MixThread::run_due_work(Time now) {
  run_tasks(now);
  if (schedule_.get_rooms().empty() && tasks_.get_front() == nullptr) return now + kIdleSleep;
  // If receiving takes longer than their interval, heartbeats must still leave polls for mixing.
  has_just_sent_heartbeats_ = !has_just_sent_heartbeats_ && now >= next_heartbeat_;
  if (has_just_sent_heartbeats_) {
    // Returning flushes the heartbeats, which carry clock readings, before any mixing delays them.
    send_heartbeats(now);
    return now;
  }
  mix_due_rooms(now);
  const Time next_due = schedule_.find_next_due_time();
  if (next_due <= now || tasks_.get_front() != nullptr) return now;
  // The arrival of a room's last frame advances its due time, but does not wake the thread.
  return std::clamp(std::min(next_due - MixRoom::kDueEarliness, next_heartbeat_), now + kWakeUpStep,
                    now + kMaxSleep);
}

}  // namespace cuckoo::mixer
