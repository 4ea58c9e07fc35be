#include "store/client/user_erasure.h"

#include "store/client/concurrency.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

Future<Result<bool>> has_open_take(TakeCatalog& catalog, std::string user_id) {
  pb::ListTakesRequest request;
  request.set_user_hash(hash_user_id(user_id));
  request.set_lists_open_takes(true);
  request.set_limit(kMaxTakesPerPage);
  do {
    const Result<TakeIdPage> page = co_await catalog.list_take_ids(request);
    if (!page) co_return page.error();
    // A replica that is behind lists finished takes too.
    for (const TakeId take_id : page->take_ids) {
      const Result<QuorumState> current = co_await catalog.read_state(take_id);
      if (!current) co_return current.error();
      if (is_open(current->state)) co_return true;
    }
    request.set_start_after(page->last_sort_key);
  } while (!request.start_after().empty());
  co_return false;
}

Future<Result<UserErasure>> erase_from_finished_takes(TakeCatalog& catalog, std::string user_id) {
  pb::ListTakesRequest request;
  request.set_user_hash(hash_user_id(user_id));
  request.set_limit(kMaxTakesPerPage);
  UserErasure erasure;
  do {
    const Result<TakeIdPage> page = co_await catalog.list_take_ids(request);
    if (!page)
      co_return erasure.erased_take_count == 0 ? page.error() : to_unknown_outcome(page.error());
    erasure.has_unretired_loss |= page->has_unretired_loss;
    const auto erase_from_take = [&](size_t index) -> Future<Status> {
      Result<QuorumState> current = co_await catalog.read_state(page->take_ids[index]);
      if (!current) co_return current.error();
      pb::TakeState& state = current->state;
      const int initial_count = state.erased_member_ids_size();
      for (const pb::TakeState::User& user : state.users()) {
        if (user.user_hash() == request.user_hash()) state.add_erased_member_ids(user.member_id());
      }
      if (state.erased_member_ids_size() != initial_count) ++erasure.erased_take_count;
      // An unchanged state is written too: an earlier attempt may have reached one replica only.
      co_return co_await catalog.write_state(state);
    };
    const Status status =
        co_await run_concurrently(page->take_ids.size(), kTakeConcurrency, erase_from_take);
    if (!status) co_return to_unknown_outcome(status.error());
    request.set_start_after(page->last_sort_key);
  } while (!request.start_after().empty());
  co_return erasure;
}

}  // namespace

Future<Result<UserErasure>> erase_user(TakeCatalog& catalog, std::string user_id) {
  // Checked first: a take that finishes during the erasure can be missed by it.
  const Result<bool> is_in_open_take = co_await has_open_take(catalog, user_id);
  if (!is_in_open_take) co_return is_in_open_take.error();
  const Result<UserErasure> result = co_await erase_from_finished_takes(catalog, user_id);
  if (!result) co_return result;
  UserErasure erasure = *result;
  erasure.has_open_take = *is_in_open_take;
  const auto snapshot = co_await read_placement_snapshot(catalog.get_environment().key_value_store);
  if (!snapshot) co_return to_unknown_outcome(snapshot.error());
  for (const pb::PlacedStore& store : catalog.get_map()->stores()) {
    const auto report = snapshot->reports.find(store.node_id());
    if (report != snapshot->reports.end()) {
      if (report->second.has_quarantined_files())
        erasure.damaged_store_ids.push_back(store.node_id());
      erasure.has_late_chunks |= report->second.has_late_chunks();
    } else if (is_present(store)) {
      co_return Error{ErrorCode::kUnknownOutcome, store.node_id() + " has no report in etcd yet"};
    }
  }
  const cluster::RangeRequest range{.prefix = cluster::kDamagedStorePrefix};
  const auto removed_stores = co_await catalog.get_environment().key_value_store.get_range(range);
  if (!removed_stores) co_return to_unknown_outcome(removed_stores.error());
  for (const cluster::KeyValue& entry : removed_stores->entries) {
    const std::string node_id = entry.key.substr(range.prefix.size());
    // A store that runs again reports its files itself.
    const auto report = snapshot->reports.find(node_id);
    if ((report == snapshot->reports.end() || report->second.has_quarantined_files()) &&
        std::ranges::count(erasure.damaged_store_ids, node_id) == 0)
      erasure.damaged_store_ids.push_back(node_id);
  }
  co_return erasure;
}

}  // namespace cuckoo::store
