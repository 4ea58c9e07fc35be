#include "store/client/mark_copies.h"

#include "protocol/mixer_rpc.pb.h"
#include "store/client/mark_recorder.h"

namespace cuckoo::store {
namespace {

/// How many keepers get a request for each write. The others have one request at a time.
constexpr size_t kMarkKeeperCount = 2;
/// Three times the interval at which a store syncs.
constexpr Duration kFirstKeeperTimeout = 150ms;
constexpr Duration kMarkRetryInterval = 1s;

void merge_store_marks(pb::StoreMarks& marks, const pb::StoreMarks& added_marks) {
  for (const pb::StoreMarks::Entry& entry : added_marks.entries())
    merge_store_mark(marks, entry.node_id(), entry.mark());
}

}  // namespace

void merge_store_mark(pb::StoreMarks& marks, const std::string& node_id,
                      const pb::WriteMark& mark) {
  if (mark.incarnation() == 0) return;
  for (pb::StoreMarks::Entry& entry : *marks.mutable_entries()) {
    if (entry.mark().incarnation() != mark.incarnation() || entry.node_id() != node_id) continue;
    if (mark.write_number() > entry.mark().write_number()) *entry.mutable_mark() = mark;
    return;
  }
  pb::StoreMarks::Entry& entry = *marks.add_entries();
  entry.set_node_id(node_id);
  *entry.mutable_mark() = mark;
}

Future<> MarkCopier::copy_marks(RoomId room_id, const pb::StoreMarks& marks,
                                const std::function<bool(StoreIndex)>& is_usable) {
  if (!has_keepers() || marks.entries().empty()) return make_ready_future(Unit());
  const MapPointer map = placement_.get_map();
  const std::span<const StoreIndex> replicas = get_replicas(get_group(*map, room_id));
  const Time now = environment_.scheduler.now();
  const auto copy = std::make_shared<PendingCopy>();
  std::vector<std::string> due_ids;
  for (int offset = 1; offset < map->stores_size(); ++offset) {
    const StoreIndex index = (replicas[0] + offset) % map->stores_size();
    if (std::ranges::count(replicas, index) != 0) continue;
    const pb::PlacedStore& store = map->stores(index);
    Keeper& keeper = keepers_[store.node_id()];
    merge_store_marks(keeper.pending_marks, marks);
    if (!(is_usable ? is_usable(index) : is_present(store)) ||
        now >= keeper.unconfirmed_time.value_or(now) + MarkRecorder::kTimeout)
      continue;
    keeper.waiters.push_back(copy);
    keeper.is_due = true;
    if (++copy->keeper_count <= kMarkKeeperCount || keeper.request_count == 0)
      due_ids.push_back(store.node_id());
  }
  const bool has_usable_keeper = copy->keeper_count != 0;
  for (const std::string& node_id : due_ids) send_marks(node_id, keepers_.at(node_id));
  if (!is_retrying_) retry_pending_marks();
  if (!has_usable_keeper) return make_ready_future(Unit());
  enforce_timeouts(copy->promise);
  return copy->promise.get_future();
}

Detached MarkCopier::send_marks(std::string node_id, Keeper& keeper) {
  keeper.is_due = false;
  const MapPointer map = placement_.get_map();
  const std::optional<StoreIndex> index = find_store(*map, node_id);
  const pb::StoreMarks marks = std::exchange(keeper.pending_marks, {});
  const auto waiters = std::exchange(keeper.waiters, {});
  if (!index) co_return;
  if (!keeper.unconfirmed_time) keeper.unconfirmed_time = environment_.scheduler.now();
  ++keeper.request_count;
  const auto response = co_await environment_.transport.call<pb::Empty>(
      map->stores(*index).address(), marks, kStoreCallTimeout);
  --keeper.request_count;
  if (response) {
    keeper.unconfirmed_time.reset();
    for (const auto& copy : waiters) {
      if (--copy->keeper_count == 0) copy->promise.resolve({});
    }
  } else {
    merge_store_marks(keeper.pending_marks, marks);
  }
  if (keeper.is_due && keeper.request_count == 0) send_marks(node_id, keeper);
}

void MarkCopier::send_pending_marks() {
  for (auto& [node_id, keeper] : keepers_) {
    keeper.is_due = !keeper.pending_marks.entries().empty();
    if (keeper.is_due && keeper.request_count == 0) send_marks(node_id, keeper);
  }
}

Detached MarkCopier::retry_pending_marks() {
  is_retrying_ = true;
  while (!keepers_.empty()) {
    send_pending_marks();
    co_await environment_.scheduler.sleep_for(kMarkRetryInterval);
    std::erase_if(keepers_, [](const auto& entry) {
      return entry.second.request_count == 0 && entry.second.pending_marks.entries().empty();
    });
  }
  is_retrying_ = false;
}

Detached MarkCopier::enforce_timeouts(Promise<> promise) {
  co_await environment_.scheduler.sleep_for(kFirstKeeperTimeout);
  if (promise.get_future().is_ready()) co_return;
  send_pending_marks();
  co_await environment_.scheduler.sleep_for(MarkRecorder::kTimeout - kFirstKeeperTimeout);
  promise.resolve({});
}

}  // namespace cuckoo::store
