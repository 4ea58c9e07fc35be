#include "store/replica/fence_service.h"

namespace cuckoo::store {

FenceService::FenceService(Replica& replica, FenceCache& cache) : replica_(replica), cache_(cache) {
  replica.add_handler(*this, &FenceService::write_fence);
  replica.add_handler(*this, &FenceService::read_fences);
}

Future<Result<pb::WriteResponse>> FenceService::write_fence(pb::WriteCaptureFenceRequest request) {
  const TakeId take_id = to_take_id(request.take());
  auto state = make_take_message<pb::TakeState>(take_id);
  *state.add_capture_fences() = request.fence();
  bool is_number_used = false;
  const auto merge_state = [&](DiskTransaction& transaction) {
    const pb::TakeState merged = apply_state(transaction, state);
    const pb::CaptureFence& fence = request.fence();
    const auto stored =
        std::ranges::find(merged.capture_fences(), fence.member_id(), &pb::CaptureFence::member_id);
    is_number_used = stored != merged.capture_fences().end() &&
                     fence.committed_number() < fence.number() &&
                     fence.number() <= stored->committed_number();
  };
  Status status = replica_.check_epoch(take_id.room_id, request.group_epoch());
  if (status) status = co_await replica_.run_write(merge_state);
  if (status) status = replica_.check_epoch(take_id.room_id, request.group_epoch());
  if (status && is_number_used)
    co_return Error{ErrorCode::kPermissionDenied, "a committed event has used the fence's number"};
  // Until a new replica counts, two former ones can still answer reads under the earlier epoch.
  if (status) status = replica_.trust.check_counted(take_id.room_id);
  pb::WriteResponse response;
  *response.mutable_process_numbers() = replica_.list_process_numbers(take_id.room_id);
  co_return make_response(status, std::move(response));
}

Future<Result<pb::ReadCaptureFencesResponse>> FenceService::read_fences(
    pb::ReadCaptureFencesRequest request) {
  pb::ReadCaptureFencesResponse response;
  const GroupSet counted_groups =
      replica_.get_current_groups() & ~replica_.trust.get_uncounted_groups();
  GroupSet groups;
  std::vector<int> uncached_indexes;
  for (const auto& query : request.entries()) {
    const uint32_t group_index = get_group_index(query.room_id());
    groups.set(group_index);
    auto& entry = *response.add_entries();
    entry.set_is_counted(counted_groups[group_index] &&
                         replica_.check_epoch(query.room_id(), query.group_epoch()));
    if (!cache_.find_fences({query.room_id(), query.take_number()}, *entry.mutable_fences()))
      uncached_indexes.push_back(response.entries_size() - 1);
  }
  const auto read_states = [&](DiskReader& reader) {
    for (const int index : uncached_indexes) {
      const auto& query = request.entries(index);
      *response.mutable_entries(index)->mutable_fences() =
          cache_.load_fences(reader, {query.room_id(), query.take_number()});
    }
  };
  Status status;
  if (!uncached_indexes.empty()) status = co_await replica_.run_read(read_states);
  *response.mutable_process_numbers() = replica_.list_process_numbers(groups);
  co_return make_response(status, std::move(response));
}

}  // namespace cuckoo::store
