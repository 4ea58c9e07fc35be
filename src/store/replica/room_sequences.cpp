#include "store/replica/room_sequences.h"

namespace cuckoo::store {
namespace {

/// An entry lasts at least this long after the room's last request.
constexpr Duration kEntryLifetime = 1h;
/// An older verification could precede an entry's expiry, or a move of its group to this store.
constexpr Duration kMaxVerificationAge = 3s;

}  // namespace

RoomSequences::RoomSequences(Replica& replica) : replica_(replica) {
  replica.add_handler(*this, &RoomSequences::exchange_sequence);
  remove_expired_entries();
}

Future<Result<pb::RoomSequence>> RoomSequences::exchange_sequence(pb::RoomSequenceRequest request) {
  Entry& entry = entries_[request.room_id()];
  entry.sequence = std::max(entry.sequence, request.sequence());
  entry.request_time = replica_.environment.scheduler.now();
  entry.is_verified |= Duration(request.verification_age_ns()) <=
                       std::min(entry.request_time - start_time_, kMaxVerificationAge);
  const Status status = replica_.check_epoch(request.room_id(), request.group_epoch());
  if (!status) co_return status.error();
  if (replica_.get_uncounted_groups()[get_group_index(request.room_id())])
    co_return Error{ErrorCode::kUnavailable, "the store has not caught up with the room's group"};
  if (!entry.is_verified)
    co_return Error{ErrorCode::kUnavailable, "the store may have forgotten a higher sequence"};
  pb::RoomSequence response;
  response.set_sequence(entry.sequence);
  co_return response;
}

Detached RoomSequences::remove_expired_entries() {
  Scheduler& scheduler = replica_.environment.scheduler;
  while (true) {
    const Time start_time = scheduler.now();
    co_await scheduler.sleep_for(kEntryLifetime);
    erase_if(entries_, [&](const auto& entry) { return entry.second.request_time < start_time; });
  }
}

}  // namespace cuckoo::store
