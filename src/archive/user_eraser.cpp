#include "archive/user_eraser.h"

#include "archive/state_checker.h"
#include "store/client/concurrency.h"

namespace cuckoo::archive {
namespace {

constexpr int kMaxErasureRounds = 4;

}  // namespace

// A rollback of the stores during a round can hide a take from it, so a last round must find
// none.
Future<Result<store::UserErasure>> UserEraser::erase_user(std::string user_id) {
  size_t erased_take_count = 0;
  for (int round = 0; round < kMaxErasureRounds; ++round) {
    Result<store::UserErasure> erasure = co_await stores_.erase_user(user_id);
    if (!erasure)
      co_return round == 0 ? erasure.error() : store::to_unknown_outcome(erasure.error());
    const bool is_last = round != 0 && erasure->erased_take_count == 0;
    erased_take_count += erasure->erased_take_count;
    Status status;
    if (round == 0) status = co_await guard_.check_bucket();
    if (status)
      status = co_await erase_indexed_takes(store::hash_user_id(user_id), erased_take_count);
    if (status) status = co_await record_all_removals();
    if (!status) co_return store::to_unknown_outcome(status.error());
    erasure->erased_take_count = erased_take_count;
    if (is_last) co_return erasure;
  }
  co_return Error{ErrorCode::kUnknownOutcome, "takes of the user keep finishing"};
}

/// An archiver writes a user's index entry before it reads their data from the stores. So either
/// it misses that data, or this finds the entry.
Future<Status> UserEraser::erase_indexed_takes(std::string user_hash, size_t& erased_take_count) {
  for (std::string start_after;;) {
    const auto entries =
        co_await reader_.list_index(user_hash, start_after, store::kMaxTakesPerPage);
    if (!entries) co_return entries.error();
    if (entries->empty()) co_return Status();
    std::map<TakeId, std::set<IndexEntry>> entries_by_take;
    for (const IndexEntry& entry : *entries) entries_by_take[entry.get_take_id()].insert(entry);
    auto next_take = entries_by_take.begin();
    const auto erase_next = [&](size_t) {
      return erase_from_take((next_take++)->second, erased_take_count);
    };
    const Status status = co_await store::run_concurrently(entries_by_take.size(),
                                                           store::kTakeConcurrency, erase_next);
    if (!status) co_return status;
    start_after = entries->back().sort_key;
  }
}

/// The stores do not list a user's take once they have deleted it or erased the user, perhaps in
/// an earlier call that failed. Older disks would, so the archive must have every such removal.
Future<Status> UserEraser::record_all_removals() {
  pb::ListTakesRequest request;
  request.set_user_hash(store::kAllUsersHash);
  request.set_lists_unarchived_removals(true);
  request.set_limit(store::kMaxTakesPerPage);
  Status status;
  do {
    const Result<store::TakeIdPage> page = co_await catalog_.list_take_ids(request);
    if (!page) co_return page.error();
    const auto record_entry = [&](size_t index) -> Future<Status> {
      const Result<pb::TakeState> state = co_await mover_.record_removals(page->take_ids[index]);
      co_return state ? Status() : state.error();
    };
    status = co_await store::run_concurrently(page->take_ids.size(), store::kTakeConcurrency,
                                              record_entry);
    request.set_start_after(page->last_sort_key);
  } while (status && !request.start_after().empty());
  co_return status;
}

/// `entries` are of one take. Counts it unless the stores have counted it.
Future<Status> UserEraser::erase_from_take(std::set<IndexEntry> entries,
                                           size_t& erased_take_count) {
  TakeListing removals{entries.begin()->get_take_id()};
  for (const IndexEntry& entry : entries) removals.erased_member_ids.insert(entry.member_id);
  const Result<store::QuorumState> current = co_await catalog_.read_state(removals.take_id);
  if (!current) co_return current.error();
  const bool is_moved = store::is_moved(current->state);
  if (is_moved) {
    // The stores can have late chunks.
    pb::TakeState marker = current->state;
    for (const MemberId member_id : removals.erased_member_ids)
      marker.add_erased_member_ids(member_id);
    const Status status = co_await catalog_.write_state(marker);
    if (!status) co_return status;
  }
  const Result<TakeListing> listing = co_await writer_.remove_data(removals, entries);
  if (!listing) co_return listing.error();
  const auto is_new = [&](MemberId member_id) {
    return (is_moved || !listing->erased_member_ids.contains(member_id)) &&
           std::ranges::count(current->state.erased_member_ids(), member_id) == 0;
  };
  if (is_left_to_archive(*current) && !listing->is_deleted &&
      std::ranges::any_of(removals.erased_member_ids, is_new))
    ++erased_take_count;
  co_return Status();
}

}  // namespace cuckoo::archive
