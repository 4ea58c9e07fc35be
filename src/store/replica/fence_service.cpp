#include "store/replica/fence_service.h"

namespace cuckoo::store {

FenceService::FenceService(Replica& replica) : replica_(replica) {
  replica.add_handler(*this, &FenceService::write_fence);
  replica.add_handler(*this, &FenceService::read_fences);
}

Future<Result<pb::Empty>> FenceService::write_fence(pb::WriteCaptureFenceRequest request) {
  const TakeId take_id = to_take_id(request.take());
  Status status = replica_.check_epoch(take_id.room_id, request.group_epoch());
  if (!status) co_return status.error();
  // Until a new replica counts, two former ones can still answer reads under the earlier epoch.
  const bool is_counted = !replica_.get_uncounted_groups()[get_group_index(take_id.room_id)];
  auto state = make_take_message<pb::TakeState>(take_id);
  *state.add_capture_fences() = request.fence();
  const uint64_t incarnation = replica_.get_incarnation();
  bool is_synced = false;
  const auto read_fence = [&](DiskReader& reader) {
    is_synced = get_fence_number(read_state(reader, take_id).capture_fences(),
                                 request.fence().member_id()) >= request.fence().number();
  };
  const auto merge_state = [&](DiskTransaction& transaction) { apply_state(transaction, state); };
  // A repeated request does not wait for the next sync.
  status = co_await replica_.run_read(read_fence);
  if (status && !is_synced) status = co_await replica_.run_write(merge_state);
  if (status)
    status = replica_.check_unchanged(incarnation, take_id.room_id, request.group_epoch());
  if (status && !is_counted)
    status = Error{ErrorCode::kUnavailable, "the store has not caught up with the room's group"};
  co_return make_response<pb::Empty>(status);
}

Future<Result<pb::ReadCaptureFencesResponse>> FenceService::read_fences(
    pb::ReadCaptureFencesRequest request) {
  pb::ReadCaptureFencesResponse response;
  const GroupSet counted_groups = replica_.get_current_groups() & ~replica_.get_uncounted_groups();
  for (const auto& query : request.entries()) {
    const uint32_t group_index = get_group_index(query.room_id());
    auto& entry = *response.add_entries();
    entry.set_is_counted(counted_groups[group_index] &&
                         replica_.check_epoch(query.room_id(), query.group_epoch()));
  }
  const auto read_states = [&](DiskReader& reader) {
    for (int index = 0; index < request.entries_size(); ++index) {
      const auto& query = request.entries(index);
      *response.mutable_entries(index)->mutable_fences() =
          read_state(reader, {query.room_id(), query.take_number()}).capture_fences();
    }
  };
  const Status status = co_await replica_.run_read(read_states);
  co_return make_response(status, std::move(response));
}

}  // namespace cuckoo::store
