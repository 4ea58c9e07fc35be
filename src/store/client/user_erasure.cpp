#include "store/client/user_erasure.h"

#include <fmt/core.h>

#include "store/client/concurrency.h"
#include "store/client/erasure_record.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

/// How much longer than its own timeout a store's answer to a PurgeUserRequest is awaited.
constexpr Duration kPurgeAnswerSlack = 1s;

/// Without a recovery of etcd or an accepted loss, every take is in a room's record or on a quorum.
bool can_have_unseen_takes(const TakeCatalog& catalog, const TakeIdPage& page) {
  return page.has_accepted_loss || catalog.get_environment().etcd_guard.get_incarnation() > 1;
}

Future<Status> find_open_take(TakeCatalog& catalog, std::string user_hash,
                              RemainingCopies& copies) {
  pb::ListTakesRequest request;
  request.set_user_hash(user_hash);
  request.set_lists_open_takes(true);
  request.set_limit(kMaxTakesPerPage);
  do {
    const Result<TakeIdPage> page = co_await catalog.list_take_ids(request);
    if (!page) co_return page.error();
    // A replica that is behind lists finished takes too.
    for (const TakeId take_id : page->take_ids) {
      const Result<QuorumState> current = co_await catalog.read_state(take_id);
      if (!current) co_return current.error();
      if (!is_open(current->state)) continue;
      copies.push_back({CopyLocation::kOpenTake,
                        fmt::format("take {} is not finished yet", format_take_id(take_id))});
      co_return Status();
    }
    request.set_start_after(page->last_sort_key);
  } while (!request.start_after().empty());
  co_return Status();
}

/// Returns the first page of the listing.
Future<Result<TakeIdPage>> erase_from_finished_takes(TakeCatalog& catalog, std::string user_hash,
                                                     size_t& erased_take_count) {
  pb::ListTakesRequest request;
  request.set_user_hash(user_hash);
  request.set_limit(kMaxTakesPerPage);
  std::optional<TakeIdPage> first_page;
  do {
    const Result<TakeIdPage> page = co_await catalog.list_take_ids(request);
    if (!page) co_return erased_take_count == 0 ? page.error() : to_unknown_outcome(page.error());
    if (!first_page) first_page = *page;
    const auto erase_from_take = [&](size_t index) -> Future<Status> {
      Result<QuorumState> current = co_await catalog.read_state(page->take_ids[index]);
      if (!current) co_return current.error();
      pb::TakeState& state = current->state;
      const int initial_count = state.erased_member_ids_size();
      for (const pb::TakeState::User& user : state.users()) {
        if (user.user_hash() == user_hash) state.add_erased_member_ids(user.member_id());
      }
      if (state.erased_member_ids_size() != initial_count) ++erased_take_count;
      // An unchanged state is written too: an earlier attempt may have reached one replica only.
      co_return co_await catalog.write_state(state);
    };
    const Status status =
        co_await run_concurrently(page->take_ids.size(), kTakeConcurrency, erase_from_take);
    if (!status) co_return to_unknown_outcome(status.error());
    request.set_start_after(page->last_sort_key);
  } while (!request.start_after().empty());
  co_return *first_page;
}

/// Adds the copies that the stores' reports in etcd show.
Future<Status> find_remaining_copies(TakeCatalog& catalog, RemainingCopies& copies) {
  cluster::KeyValueStore& key_value_store = catalog.get_environment().key_value_store;
  const auto snapshot = co_await read_placement_snapshot(key_value_store);
  if (!snapshot) co_return snapshot.error();
  std::set<std::string> damaged_ids;
  for (const pb::PlacedStore& store : catalog.get_map()->stores()) {
    const auto report = snapshot->reports.find(store.node_id());
    if (report == snapshot->reports.end()) {
      if (!is_present(store)) continue;
      co_return Error{ErrorCode::kUnavailable, store.node_id() + " has no report in etcd yet"};
    }
    if (report->second.has_quarantined_files()) damaged_ids.insert(store.node_id());
    if (!report->second.has_late_chunks()) continue;
    copies.push_back({CopyLocation::kLateChunks,
                      fmt::format("store {} has chunks of a moved take that the archive lacks "
                                  "(docs/runbooks/archive.md)",
                                  store.node_id())});
  }
  const cluster::RangeRequest range{.prefix = cluster::kDamagedStorePrefix};
  const auto removed_stores = co_await key_value_store.get_range(range);
  if (!removed_stores) co_return removed_stores.error();
  for (const cluster::KeyValue& entry : removed_stores->entries) {
    const std::string node_id = entry.key.substr(range.prefix.size());
    // A store that runs again reports its files itself.
    const auto report = snapshot->reports.find(node_id);
    if (report == snapshot->reports.end() || report->second.has_quarantined_files())
      damaged_ids.insert(node_id);
  }
  for (const std::string& node_id : damaged_ids) {
    copies.push_back({CopyLocation::kDamagedFiles,
                      fmt::format("store {} has a damaged-* directory, which can be the last copy "
                                  "of a take (docs/runbooks/store-disk-damaged.md)",
                                  node_id)});
  }
  co_return Status();
}

}  // namespace

Future<Result<UserErasure>> erase_user(TakeCatalog& catalog, std::string user_id) {
  const std::string user_hash = hash_user_id(user_id);
  UserErasure erasure;
  // Checked first: a take that finishes during the erasure can be missed by it.
  Status status = co_await find_open_take(catalog, user_hash, erasure.remaining_copies);
  if (!status) co_return status.error();
  const Result<TakeIdPage> page =
      co_await erase_from_finished_takes(catalog, user_hash, erasure.erased_take_count);
  if (!page) co_return page.error();
  if (page->has_unretired_loss) {
    erasure.remaining_copies.push_back(
        {CopyLocation::kFormerDisk,
         "a disk from before an accepted loss or the upgrade can still have the user's takes: "
         "retire the former disks (docs/runbooks/store-down.md)"});
  }
  // This reads etcd, so the records' position is after the start of this call.
  status = co_await find_remaining_copies(catalog, erasure.remaining_copies);
  if (status && can_have_unseen_takes(catalog, *page))
    status = co_await write_erasure_records(catalog, user_hash);
  if (!status) co_return to_unknown_outcome(status.error());
  co_return erasure;
}

Future<RemainingCopies> find_unpurged_stores(TakeCatalog& catalog, std::string user_id,
                                             Duration timeout) {
  pb::PurgeUserRequest request;
  request.set_user_hash(hash_user_id(user_id));
  request.set_timeout_ms(timeout / 1ms);
  std::vector<std::string> node_ids;
  std::vector<Future<Result<pb::PurgeUserResponse>>> calls;
  for (const pb::PlacedStore& store : catalog.get_map()->stores()) {
    node_ids.push_back(store.node_id());
    calls.push_back(is_present(store)
                        ? catalog.get_environment().transport.call<pb::PurgeUserResponse>(
                              store.address(), request, timeout + kPurgeAnswerSlack)
                        : make_ready_future<Result<pb::PurgeUserResponse>>(
                              Error{ErrorCode::kUnavailable, "it is absent"}));
  }
  RemainingCopies copies;
  for (size_t index = 0; index < calls.size(); ++index) {
    const Result<pb::PurgeUserResponse> response = co_await calls[index];
    if (response && response->is_purged()) continue;
    const std::string& node_id = node_ids[index];
    copies.push_back(
        {CopyLocation::kStore,
         response ? fmt::format("store {} has yet to purge the user's data from its files", node_id)
                  : fmt::format("store {} can have the user's audio, and does not answer: {}",
                                node_id, response.error().message)});
  }
  co_return copies;
}

Future<Result<bool>> delete_unseen_take(TakeCatalog& catalog, TakeId take_id) {
  pb::ListTakesRequest request;
  request.set_room_id(take_id.room_id);
  request.set_lists_open_takes(true);
  request.set_limit(1);
  const Result<TakeIdPage> page = co_await catalog.list_take_ids(request);
  if (!page) co_return page.error();
  if (!can_have_unseen_takes(catalog, *page)) co_return false;
  auto tombstone = make_take_message<pb::TakeState>(take_id);
  tombstone.set_is_deleted(true);
  const Status status = co_await catalog.write_state(tombstone);
  if (!status) co_return to_unknown_outcome(status.error());
  co_return true;
}

}  // namespace cuckoo::store
