#include "mixer/room_table.h"

#include <fmt/format.h>

#include "cluster/key_claim.h"
#include "cluster/keys.h"
#include "mixer/recovered_clock.h"
#include "protocol/room_time.h"

namespace cuckoo::mixer {
namespace {

/// A recovered room's epoch passes takeovers that its clients saw but etcd did not.
constexpr uint32_t kRecoveryEpochStep = 16;
/// An outage that expired this mixer's lease may have expired those of the room's mixers too.
constexpr Duration kMinLeaseAgeForRecovery = 1500ms;

/// The seats' price allows for stalls in a tenth of a mix thread's time. With a fifth, even a
/// half-empty thread misses the lag limits, but a nearly empty one still catches up at once.
double compute_usable_seat_share(double stall_share) {
  return std::lerp(1, 0.25, std::clamp((stall_share - 0.1) / 0.1, 0.0, 1.0));
}

bool is_superseded_by(const pb::RoomState& own, const pb::RoomState& committed) {
  return committed.sequence() > own.sequence() ||
         (committed.sequence() == own.sequence() &&
          committed.placement().epoch() != own.placement().epoch());
}

}  // namespace

RoomTable::RoomTable(MixerContext& context, std::deque<ThreadHandle>& threads)
    : context_(context), threads_(threads) {
  context_.erase_room = [this](RoomId room_id) {
    context_.take_writer.release_room(room_id);
    rooms_.erase(room_id);
    context_.peers.set_has_rooms(!rooms_.empty());
  };
}

RoomController* RoomTable::find_room(RoomId room_id) const {
  const auto room = rooms_.find(room_id);
  return room == rooms_.end() ? nullptr : room->second.get();
}

std::string RoomTable::get_refusal_reason() const {
  if (context_.is_draining) return "the mixer is draining";
  if (!context_.directory.is_connected()) return "the mixer cannot reach etcd";
  if (!context_.peers.is_settled()) return "the mixer is starting";
  if (context_.planner.get_seat_capacity() == 0) return "the mixer cannot reach a standby";
  if (has_hung_thread()) return "a mix thread is not running";
  const double stall_share =
      std::ranges::max_element(threads_, {}, &ThreadHandle::get_stall_share)->get_stall_share();
  if (stall_share > 0 &&
      context_.planner.get_reserved_seats() >=
          compute_usable_seat_share(stall_share) * context_.planner.get_seat_capacity())
    return "the host takes over a tenth of a mix thread's time";
  if (context_.control_load.is_saturated()) return "the mixer's control thread is overloaded";
  return context_.take_writer.get_refusal_reason();
}

int RoomTable::count_free_standby_seats(const ThreadHandle& thread) const {
  return thread.count_free_table_seats() -
         std::max(context_.planner.get_free_seats(thread.get_index()), 0);
}

bool RoomTable::has_hung_thread() const {
  return std::ranges::any_of(threads_, &ThreadHandle::is_hung);
}

Result<std::shared_ptr<RoomController>> RoomTable::add_room(std::optional<size_t> thread_index,
                                                            ArenaRecord record,
                                                            RoomTime room_time) {
  const pb::RoomState& state = record->state();
  if (rooms_.contains(state.room_id()))
    return Error{ErrorCode::kConflict, "the mixer already holds this room"};
  if (!thread_index || !threads_[*thread_index].try_add_seats(count_table_seats(state))) {
    return Error{ErrorCode::kNoCapacity, fmt::format("the mixer has fewer than {} free seats",
                                                     protocol::get_seat_price(state.settings()))};
  }
  context_.peers.set_has_rooms(true);
  return rooms_[state.room_id()] = std::make_shared<RoomController>(
             context_, threads_[*thread_index], std::move(record), room_time);
}

Future<Result<pb::RoomState>> RoomTable::create_room(pb::CreateRoomRequest request) {
  const uint32_t seat_count = request.settings().seat_count();
  if (seat_count < 2 || seat_count > kMaxSeats ||
      !pb::Preset_IsValid(request.settings().preset()) ||
      !pb::CodecProfile_IsValid(request.settings().codec_profile())) {
    co_return Error{ErrorCode::kInvalidArgument,
                    "seat_count must be from 2 to 8, and preset and codec_profile known ones"};
  }
  std::string refusal_reason = get_refusal_reason();
  if (refusal_reason.empty() &&
      (!context_.take_writer.is_writable(request.room_id()) ||
       context_.take_writer.get_unusable_groups()[store::get_group_index(request.room_id())]))
    refusal_reason = "the room's stores are not writable";
  if (!refusal_reason.empty()) co_return Error{ErrorCode::kNoCapacity, refusal_reason};

  const int seat_price = protocol::get_seat_price(request.settings());
  const std::optional<size_t> thread_index = context_.planner.choose_thread(seat_price);
  pb::Placement placement;
  if (thread_index) {
    placement.set_epoch(protocol::make_epoch(1, threads_[*thread_index].get_endpoint().id()));
    *placement.add_mixers() = threads_[*thread_index].get_endpoint();
    for (const auto* standby :
         context_.standby_selector.choose_standbys({*thread_index, seat_price})) {
      *placement.add_mixers() = *standby;
      context_.planner.record_new_standby(*standby, static_cast<int>(seat_count));
    }
  }
  // Golden-ratio steps spread the rooms' ticks evenly over the frame period.
  next_phase_ = (next_phase_ + kFrameDuration * 618034 / 1000000) % kFrameDuration;
  const Duration room_age =
      protocol::kInitialRoomTime +
      (context_.environment.scheduler.now().time_since_epoch() + next_phase_) % kFrameDuration;
  pb::RoomRecord record =
      make_room_record(request.room_id(), request.settings(), placement,
                       context_.environment.scheduler.get_wall_time() - room_age);
  record.mutable_origin()->set_cluster_id(context_.environment.etcd_guard.get_cluster_id());
  record.mutable_origin()->set_incarnation(context_.environment.etcd_guard.get_incarnation());
  if (request.coordinator_unix_ms() != 0)
    record.set_coordinator_clock_origin_unix_ms(request.coordinator_unix_ms() - room_age / 1ms);
  const auto room = add_room(thread_index, ArenaRecord(record), RoomTime(room_age));
  if (!room) co_return room.error();
  const auto register_room = context_.take_writer.prepare_room_registration(request.room_id());
  auto start =
      (*room)->start_as_primary(placement.epoch(), 0, cluster::make_claim_transaction(request));
  Result<pb::RoomState> state = co_await start;
  if (state) register_room();
  co_return state;
}

Future<Result<pb::RoomState>> RoomTable::recover_room(pb::RecoverRoomRequest request) {
  if (context_.is_draining || has_hung_thread() || !context_.peers.is_settled())
    co_return Error{ErrorCode::kNoCapacity, get_refusal_reason()};
  if (context_.directory.get_lease_age() < kMinLeaseAgeForRecovery)
    co_return Error{ErrorCode::kNoCapacity, "the mixer has only just registered"};
  const Time arrival_time = context_.environment.scheduler.now();
  const auto entry =
      co_await context_.environment.key_value_store.get(cluster::get_room_key(request.room_id()));
  if (!entry) co_return entry.error();
  pb::RoomRecord record;
  if (entry->revision == 0 || !record.ParseFromString(entry->value)) {
    co_return Error{ErrorCode::kNotFound,
                    fmt::format("room {} does not exist", format_room_id(request.room_id()))};
  }
  if (record.state().placement().epoch() != request.lost_epoch())
    co_return Error{ErrorCode::kConflict, "the room has a new primary already"};
  const pb::RoomState& state = record.state();

  advance_request_clocks(request, context_.environment.scheduler.now() - arrival_time);
  const Result<RecoveredClock> clock =
      recover_room_clock(record, request, context_.environment.scheduler.get_wall_time());
  if (!clock) co_return clock.error();
  auto thread_index =
      context_.planner.choose_recovery_thread(protocol::get_seat_price(state.settings()));
  const bool defers_seats = !thread_index && request.may_defer_seats();
  if (defers_seats) thread_index = context_.planner.find_least_loaded_thread();
  const auto room = add_room(thread_index, ArenaRecord(record), clock->room_time);
  if (!room) co_return room.error();
  (*room)->await_member_leases();
  if (clock->interrupts_song) (*room)->interrupt_song();
  if (defers_seats) (*room)->defer_seats();
  const auto& silent_node_ids = request.silent_node_ids();
  (*room)->get_placement_keeper().set_silent_mixers(
      {silent_node_ids.begin(), silent_node_ids.end()});
  cluster::Transaction deregistration;
  for (const std::string& node_id : silent_node_ids)
    deregistration.deletes.push_back(cluster::kNodePrefix + node_id);
  auto start = (*room)->start_as_primary(
      protocol::make_next_epoch(state.placement().epoch(),
                                threads_[*thread_index].get_endpoint().id(), kRecoveryEpochStep),
      entry->revision, std::move(deregistration));
  co_return co_await start;
}

Result<pb::Empty> RoomTable::sync_room(const pb::SyncRoomRequest& request) {
  ArenaRecord record;
  if (!record->ParseFromString(request.record()))
    return Error{ErrorCode::kInvalidArgument, "the record of a SyncRoomRequest is malformed"};
  const RoomId room_id = record->state().room_id();
  if (RoomController* room = find_room(room_id)) {
    if (room->is_established()) {
      room->receive_sync(request, std::move(record));
    } else if (is_superseded_by(room->get_state(), record->state())) {
      // This mixer's pending write will fail, which a slow etcd can take seconds to report.
      room->remove_room();
    } else {
      return Error{ErrorCode::kUnavailable, "this mixer is trying to place the same room"};
    }
    if (rooms_.contains(room_id) || request.is_deleted()) return pb::Empty();
    // The record can name another thread, or the same one in a new role.
    return sync_room(request);
  }
  const auto thread = std::ranges::find_if(threads_, [&](const ThreadHandle& candidate) {
    return has_endpoint(record->state().placement(), candidate.get_endpoint().id());
  });
  if (request.is_deleted() || thread == threads_.end()) return pb::Empty();
  if (std::cmp_greater(count_table_seats(record->state()), count_free_standby_seats(*thread)))
    return Error{ErrorCode::kNoCapacity, "the mixer has no space for another standby room"};
  const auto standby =
      add_room(thread->get_index(), std::move(record), context_.peers.estimate_room_time(request));
  if (!standby) return standby.error();
  (*standby)->start_as_standby(request);
  return pb::Empty();
}

}  // namespace cuckoo::mixer
