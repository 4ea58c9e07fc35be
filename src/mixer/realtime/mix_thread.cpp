#include "mixer/realtime/mix_thread.h"

#include <algorithm>

#include "protocol/handshake.h"
#include "protocol/wire.h"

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
constexpr size_t kMaxPrefetchedSessions = 64;
/// Rooms that fall due within one step share a wake-up.
constexpr Duration kWakeUpStep = 1ms;
/// Bounds how long a datagram or task waits.
constexpr Duration kMaxSleep = 4ms;
constexpr Duration kIdleSleep = 50ms;
/// A longer pause between polls means that this thread, not its peers, was silent.
constexpr Duration kOwnStallThreshold = 20ms;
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
      sessions_(session_capacity),
      member_jobs_(MixBatch::kMaxRoomCount) {
  room_index_.reserve(session_capacity);
  rooms_.reserve(session_capacity);
  due_times_.reserve(session_capacity);
  due_indices_.reserve(session_capacity);
  nearly_due_indices_.reserve(session_capacity);
  prefault_channels(*context_.engine, seat_limit);
}

void MixThread::add_room(MixRoom& room) {
  CUCKOO_CHECK(rooms_.size() < rooms_.capacity());
  room.schedule_index = rooms_.size();
  rooms_.push_back(&room);
  due_times_.push_back(room.get_due_time());
  const std::pair entry(room.get_id(), &room);
  room_index_.insert(std::ranges::lower_bound(room_index_, entry), entry);
}

void MixThread::remove_room(MixRoom& room) {
  room_index_.erase(std::ranges::lower_bound(room_index_, std::pair(room.get_id(), &room)));
  const size_t index = room.schedule_index;
  rooms_[index] = rooms_.back();
  rooms_[index]->schedule_index = index;
  due_times_[index] = due_times_.back();
  rooms_.pop_back();
  due_times_.pop_back();
}

void MixThread::swap_view(Time now, MixRoom& room, std::shared_ptr<const RoomView>& view,
                          MixRoom::RetiredSessions& retired_sessions) {
  room.swap_view(now, view, retired_sessions);
  for (const auto& session : retired_sessions) unregister_session(session.get());
  reschedule_room(room);
}

void MixThread::swap_session(MixRoom& room, size_t seat_index,
                             std::shared_ptr<MemberSession>& session) {
  MemberSession* added_session = session.get();
  room.swap_session(seat_index, session);
  unregister_session(session.get());
  sessions_[added_session->link.get_session_id() % sessions_.size()] = added_session;
}

void MixThread::unregister_session(const MemberSession* session) {
  if (session != nullptr) sessions_[session->link.get_session_id() % sessions_.size()] = nullptr;
}

MemberSession* MixThread::find_session(uint32_t session_id) const {
  MemberSession* session = sessions_[session_id % sessions_.size()];
  return session != nullptr && session->link.get_session_id() == session_id ? session : nullptr;
}

MixRoom* MixThread::find_room(RoomId room_id) const {
  const auto entry =
      std::ranges::lower_bound(room_index_, room_id, {}, &std::pair<RoomId, MixRoom*>::first);
  return entry != room_index_.end() && entry->first == room_id ? entry->second : nullptr;
}

// Each pass follows one pointer from what the previous pass loaded, so that the cache misses of
// different datagrams overlap.
void MixThread::prefetch_receivers(std::span<const ByteSpan> datagrams) {
  std::array<const MemberSession*, kMaxPrefetchedSessions> found_sessions{};
  size_t session_count = 0;
  for (const ByteSpan datagram : datagrams) {
    const auto header = protocol::read_media_header(datagram);
    if (!header || session_count == found_sessions.size()) continue;
    const MemberSession* session = sessions_[header->session_id % sessions_.size()];
    if (session == nullptr) continue;
    session->prefetch_header();
    session->link.prefetch_keys(datagram.size());
    found_sessions[session_count++] = session;
  }
  const auto sessions = std::span(found_sessions).first(session_count);
  for (const MemberSession* session : sessions) {
    session->prefetch_next_frame();
    session->room->prefetch_header();
    session->room->prefetch_seat(session->seat_index);
  }
  for (const MemberSession* session : sessions)
    session->room->prefetch_delay_window(session->seat_index);
}

void MixThread::receive_datagram(Time arrival_time, const SocketAddress& source,
                                 ByteSpan datagram) {
  using protocol::PacketType;
  const PacketType type = protocol::get_packet_type(datagram);
  const bool is_accepted =
      (type == PacketType::kUplink && receive_uplink(arrival_time, source, datagram)) ||
      (type == PacketType::kHeartbeat && receive_heartbeat(arrival_time, datagram)) ||
      (type == PacketType::kRelay && receive_relayed_packet(arrival_time, datagram)) ||
      (type == PacketType::kHello && receive_hello(arrival_time, source, datagram));
  ++context_.counters.received_packets;
  context_.counters.rejected_packets += !is_accepted;
}

bool MixThread::receive_uplink(Time arrival_time, const SocketAddress& source, ByteSpan datagram) {
  const auto header = protocol::read_media_header(datagram);
  MemberSession* session = header ? find_session(header->session_id) : nullptr;
  if (session == nullptr || session->is_revoked) return false;
  // This load overlaps with the decryption.
  constexpr size_t kUsedSlotBytes = sizeof(FrameToSave) - kMaxPayloadBytes + kNominalPayloadBytes;
  if (const FrameToSave* slot = context_.frames_to_save.get_free_slot()) {
    prefetch_object(*slot, kUsedSlotBytes);
  }
  protocol::DatagramBuffer buffer;
  const auto packet =
      session->link.receive_uplink(arrival_time, source, header->counter, datagram, buffer);
  if (!packet) return false;
  session->room->receive_uplink(arrival_time, *session, *packet,
                                header->counter == session->link.get_highest_counter());
  reschedule_room(*session->room);
  return true;
}

bool MixThread::receive_heartbeat(Time arrival_time, ByteSpan datagram) {
  BeaconBatch batch;
  if (!context_.peers.receive_heartbeat(arrival_time, datagram, batch)) return false;
  for (const RoomBeacon& beacon : std::span(batch.beacons).first(batch.count)) {
    MixRoom* room = find_room(beacon.room_id);
    if (room == nullptr) continue;
    room->receive_beacon(arrival_time, beacon);
    reschedule_room(*room);
  }
  return true;
}

bool MixThread::receive_relayed_packet(Time arrival_time, ByteSpan datagram) {
  protocol::DatagramBuffer buffer;
  const auto packet = context_.peers.receive_relayed_packet(datagram, buffer);
  MixRoom* room = packet ? find_room(packet->room_id) : nullptr;
  if (room == nullptr) return false;
  room->receive_relayed_packet(arrival_time, *packet);
  reschedule_room(*room);
  return true;
}

bool MixThread::receive_hello(Time arrival_time, const SocketAddress& source, ByteSpan datagram) {
  if (datagram.size() != protocol::Hello::kBytes) return false;
  RoomId room_id = 0;
  protocol::WireReader(datagram.subspan(1)).transfer(room_id);
  MixRoom* room = find_room(room_id);
  if (room == nullptr || !room->admit_hello(arrival_time, datagram)) return false;
  context_.post_notice(Notice::Kind::kHello, room_id, source, datagram);
  return true;
}

void MixThread::run_tasks(Time now) {
  for (size_t count = 0; count < kMaxTasksPerPoll && tasks_.get_front() != nullptr; ++count) {
    (**tasks_.get_front())(*this, now);
    tasks_.pop();
    control_silence_ = {};
    completed_task_count_.fetch_add(1, std::memory_order_release);
  }
  for (; const ReceiptRange* range = saved_receipts_.get_front(); saved_receipts_.pop()) {
    MemberSession* session = find_session(static_cast<uint32_t>(range->first >> 32));
    for (uint32_t offset = 0; session != nullptr && offset < range->count; ++offset)
      session->room->confirm_saved(*session, static_cast<uint32_t>(range->first + offset));
  }
}

void MixThread::send_heartbeats(Time now) {
  if (now > next_heartbeat_ + kLateMixThreshold)
    context_.overload.record_work(now, next_heartbeat_);
  next_heartbeat_ = now + kHeartbeatInterval;
  if (std::exchange(context_.has_urgent_beacons, false)) {
    for (MixRoom* room : rooms_) room->queue_beacons(now, false);
  }
  for (size_t index = ++heartbeat_count_ % kHeartbeatsPerBeacon; index < rooms_.size();
       index += kHeartbeatsPerBeacon) {
    rooms_[index]->queue_beacons(now, true);
  }
  context_.peers.send_heartbeats(context_.overload.was_just_overloaded());
  context_.counters.overloaded_heartbeats += context_.overload.is_overloaded();
  context_.counters.heartbeat_peers = context_.peers.get_peer_count();
}

Time MixThread::find_due_rooms(Time now) {
  const Time nearly_due_time = now + (MixRoom::kMaxMixEarliness - MixRoom::kDueEarliness);
  Time later_due_time = Time::max();
  due_indices_.clear();
  nearly_due_indices_.clear();
  uint32_t index = 0;
  for (const Time due_time : due_times_) {
    if (due_time > nearly_due_time) {
      later_due_time = std::min(later_due_time, due_time);
    } else {
      (due_time <= now ? due_indices_ : nearly_due_indices_).push_back(index);
      rooms_[index]->prefetch_header();
    }
    ++index;
  }
  return later_due_time;
}

MixBatch MixThread::select_batch(Time now) {
  const auto urgent =
      std::span(due_indices_).first(std::min(due_indices_.size(), MixBatch::kMaxRoomCount));
  std::ranges::partial_sort(due_indices_, due_indices_.begin() + std::ssize(urgent), {},
                            [this](uint32_t index) { return rooms_[index]->get_deadline_time(); });
  const auto oldest =
      std::ranges::find_if(urgent, [this](uint32_t index) { return rooms_[index]->is_mixing(); });
  if (oldest != urgent.end()) {
    context_.overload.record_work(now, rooms_[*oldest]->get_deadline_time());
  } else if (urgent.size() == due_indices_.size()) {
    context_.overload.record_work(now, now);
  }

  MixBatch batch;
  for (const uint32_t index : urgent) batch.try_add_room(*rooms_[index], now);
  if (batch.get_rooms().size() < due_indices_.size() || !batch.is_partly_filled()) return batch;
  // Spare lanes cost as much as used ones.
  for (const uint32_t index : nearly_due_indices_) {
    if (rooms_[index]->is_mixable(now)) batch.try_add_room(*rooms_[index], now);
  }
  return batch;
}

void MixThread::mix_due_rooms(Time now) {
  const MixBatch batch = select_batch(now);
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
  if (last_poll_ && now - *last_poll_ > kOwnStallThreshold)
    context_.peers.discount_stall(now, now - *last_poll_);
  // A longer pause may have been one of the whole process.
  control_silence_ += std::min(now - last_poll_.value_or(now), kIdleSleep);
  context_.is_control_thread_hung = control_silence_ > kControlThreadTimeout;
  last_poll_ = now;
  const Time next_poll_time = run_due_work(now);
  context_.overload.record_poll(now, next_poll_time);
  is_short_of_cpu_.store(context_.overload.is_short_of_cpu(), std::memory_order_relaxed);
  return next_poll_time;
}

Time MixThread::run_due_work(Time now) {
  run_tasks(now);
  if (rooms_.empty() && tasks_.get_front() == nullptr) return now + kIdleSleep;
  // If receiving takes longer than their interval, heartbeats must still leave polls for mixing.
  has_just_sent_heartbeats_ = !has_just_sent_heartbeats_ && now >= next_heartbeat_;
  if (has_just_sent_heartbeats_) {
    // Returning flushes the heartbeats, which carry clock readings, before any mixing delays them.
    send_heartbeats(now);
    return now;
  }
  Time next_due = find_due_rooms(now);
  mix_due_rooms(now);
  for (const uint32_t index : due_indices_) next_due = std::min(next_due, due_times_[index]);
  for (const uint32_t index : nearly_due_indices_) next_due = std::min(next_due, due_times_[index]);
  if (next_due <= now || tasks_.get_front() != nullptr) return now;
  // The arrival of a room's last frame advances its due time, but does not wake the thread.
  return std::clamp(std::min(next_due - MixRoom::kDueEarliness, next_heartbeat_), now + kWakeUpStep,
                    now + kMaxSleep);
}

}  // namespace cuckoo::mixer
