#include "store/client/fence_write.h"

#include "store/client/quorum.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

/// Leaves a command time for its commit.
constexpr Duration kFenceWriteTimeout = 1500ms;

struct FenceWrite {
  void add_response(StoreIndex index, Result<pb::WriteResponse> response) {
    --pending_count;
    if (response.has_error(ErrorCode::kPermissionDenied)) promise.resolve(response.error());
    if (response) {
      answers.emplace_back(index, std::move(*response));
    } else {
      failures +=
          "; " + map->stores(static_cast<int>(index)).node_id() + ": " + response.error().message;
    }
    if (has_write_quorum(*map, answers, [](const pb::WriteResponse&) { return true; })) {
      promise.resolve({});
    } else if (pending_count == 0 || answers.size() + pending_count < kWriteQuorum) {
      promise.resolve(
          Error{ErrorCode::kUnavailable, "too few replicas synced the fence" + failures});
    }
  }

  MapPointer map;
  Promise<Status> promise;
  Answers<pb::WriteResponse> answers;
  std::string failures;
  size_t pending_count = kReplicaCount;
};

}  // namespace

Future<Status> write_capture_fence(Transport& transport, const MapPointer& map, TakeId take_id,
                                   pb::CaptureFence fence) {
  if (!map) return make_ready_future<Status>(make_no_map_error());
  const pb::PlacementGroup& group = get_group(*map, take_id.room_id);
  auto request = make_take_message<pb::WriteCaptureFenceRequest>(take_id);
  request.set_group_epoch(group.epoch());
  *request.mutable_fence() = std::move(fence);
  const auto write = std::make_shared<FenceWrite>();
  write->map = map;
  for (const StoreIndex index : get_replicas(group)) {
    transport
        .call<pb::WriteResponse>(map->stores(static_cast<int>(index)).address(), request,
                                 kFenceWriteTimeout)
        .then([write, index](Result<pb::WriteResponse> response) {
          write->add_response(index, std::move(response));
        });
  }
  return write->promise.get_future();
}

}  // namespace cuckoo::store
