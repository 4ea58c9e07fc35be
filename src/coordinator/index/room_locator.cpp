#include "coordinator/index/room_locator.h"

#include "coordinator/timeout.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kLookupTimeout = 400ms;
/// After this long without a reply, later lookups go to another indexer.
constexpr Duration kLookupHedgeDelay = 40ms;
/// Bounds one coordinator to 500 requests a second.
constexpr Duration kMinLookupInterval = 2ms;
}  // namespace

RoomLocator::RoomLocator(Scheduler& scheduler, const RoomIndex& index, IndexerClient& indexers)
    : scheduler_(scheduler), index_(index), indexers_(indexers) {
  indexers.set_indexer_handler<pb::RoomPrimaryRequest, pb::RoomPrimaryList>(
      [this](const pb::RoomPrimaryRequest& request) {
        pb::RoomPrimaryList list;
        for (const RoomId room_id : request.room_ids())
          *list.add_primaries() = find_local_primary(room_id, request.lists_standbys());
        return make_ready_future(Result(std::move(list)));
      });
}

pb::RoomPrimary RoomLocator::find_local_primary(RoomId room_id, bool lists_standbys) const {
  pb::RoomPrimary primary;
  const auto room = index_.get_rooms().find(room_id);
  if (room == index_.get_rooms().end()) return primary;
  primary.set_revision(room->second.revision);
  primary.set_endpoint_id(room->second.primary_id);
  primary.set_node_id(room->second.primary_node_id);
  if (lists_standbys) {
    for (const auto& [endpoint_id, node_id] : room->second.standbys) {
      pb::RoomPrimary::Standby& standby = *primary.add_standbys();
      standby.set_endpoint_id(endpoint_id);
      standby.set_node_id(node_id);
    }
  }
  return primary;
}

Future<pb::RoomPrimary> RoomLocator::find_primary(RoomId room_id, bool lists_standbys) {
  if (!indexers_.is_delegating())
    return make_ready_future(find_local_primary(room_id, lists_standbys));
  if (lists_standbys) next_request_.set_lists_standbys(true);
  next_request_.add_room_ids(room_id);
  Future<pb::RoomPrimary> primary = next_promises_.emplace_back().get_future();
  run_lookups();
  return primary;
}

Detached RoomLocator::run_lookups() {
  if (std::exchange(is_running_, true)) co_return;
  while (!next_promises_.empty()) {
    const Time next_send_time = scheduler_.now() + kMinLookupInterval;
    Future<Status> reply = limit_duration(
        scheduler_,
        send_lookups(std::exchange(next_request_, {}), std::exchange(next_promises_, {})),
        kLookupHedgeDelay, {ErrorCode::kUnavailable, "timed out"});
    const Status status = co_await reply;
    if (!status) indexers_.select_next_indexer();
    if (!next_promises_.empty()) co_await scheduler_.sleep_for(next_send_time - scheduler_.now());
  }
  is_running_ = false;
}

Future<Status> RoomLocator::send_lookups(pb::RoomPrimaryRequest request,
                                         std::vector<Promise<pb::RoomPrimary>> promises) {
  const auto list = co_await indexers_.call_indexer<pb::RoomPrimaryList>(request, kLookupTimeout);
  const bool is_answered = list && list->primaries_size() == request.room_ids_size();
  for (int index = 0; const auto& promise : promises)
    promise.resolve(is_answered ? list->primaries(index++) : pb::RoomPrimary::default_instance());
  co_return Status();
}

}  // namespace cuckoo::coordinator
