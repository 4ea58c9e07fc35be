#include "store/client/fence_write.h"

#include "store/client/quorum.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

/// Leaves a command time for its commit.
constexpr Duration kFenceWriteTimeout = 1500ms;

Future<Status> write_fence_once(Transport& transport, const pb::PlacementMap& map,
                                const pb::WriteCaptureFenceRequest& request) {
  struct Tally {
    Promise<Status> promise;
    size_t synced_count = 0;
    size_t failed_count = 0;
  };
  const auto tally = std::make_shared<Tally>();
  const auto count_response = [tally](const Result<pb::Empty>& response) {
    if (response) {
      if (++tally->synced_count == kWriteQuorum) tally->promise.resolve({});
    } else if (++tally->failed_count > kReplicaCount - kWriteQuorum) {
      tally->promise.resolve(Error{ErrorCode::kUnavailable, response.error().message});
    }
  };
  for (const StoreIndex index : get_replicas(get_group(map, request.take().room_id()))) {
    transport.call<pb::Empty>(map.stores(index).address(), request, kFenceWriteTimeout)
        .then(count_response);
  }
  return tally->promise.get_future();
}

}  // namespace

Future<Status> write_capture_fence(Environment environment, MapPointer map, TakeId take_id,
                                   pb::CaptureFence fence) {
  if (!map) co_return make_no_map_error();
  auto request = make_take_message<pb::WriteCaptureFenceRequest>(take_id);
  request.set_group_epoch(get_group(*map, take_id.room_id).epoch());
  *request.mutable_fence() = std::move(fence);
  const Status status = co_await write_fence_once(environment.transport, *map, request);
  if (!status) co_return status;
  // The first store to answer may since have lost its disk, and have compared itself with its peers
  // before the second one had the fence. A comparison that starts from now on finds the fence.
  co_return co_await write_fence_once(environment.transport, *map, request);
}

}  // namespace cuckoo::store
