#include "store/client/take_catalog.h"

#include <fmt/core.h>

#include <numeric>
#include <set>

#include "store/client/blob_format.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

/// A quorum call is repeated this often, which outlasts the spread of a new placement map.
constexpr int kQuorumAttemptCount = 4;
constexpr Duration kQuorumRetryDelay = 100ms;

/// Stores that have all just restarted can have written an unconfirmed map back from old backups.
/// Until they are verified, other nodes have time to replace it.
bool can_answer_read(const pb::PlacementMap& map, const pb::PlacementGroup& group,
                     std::span<const Vote> votes) {
  return has_read_quorum(map, group, votes) && (!map.is_unconfirmed() || has_verified_vote(votes));
}

QuorumState merge_answers(const pb::PlacementMap& map, TakeId take_id,
                          const Answers<pb::TakeStateResponse>& answers) {
  std::vector<StoreIndex> holders = get_holders(get_group(map, take_id.room_id));
  QuorumState result{make_take_message<pb::TakeState>(take_id)};
  for (const auto& [index, response] : answers) {
    result.state = merge_states(result.state, response.state());
    result.has_open_replica |= response.has_open_take();
    if (!is_readable(response.state())) continue;
    result.addresses.push_back(map.stores(index).address());
    std::erase(holders, index);
  }
  for (const StoreIndex index : holders) result.addresses.push_back(map.stores(index).address());
  return result;
}

Future<Result<QuorumState>> query_state(const QuorumCaller& caller, TakeId take_id) {
  const pb::PlacementGroup& group = get_group(caller.get_map(), take_id.room_id);
  auto request = make_take_message<pb::TakeStateRequest>(take_id);
  request.set_group_epoch(group.epoch());
  request.set_map_version(caller.get_map().version());
  const Promise<> third_answer;
  const Promise<> last_answer;
  const auto receipt = std::make_shared<WriteReceipt>(take_id.room_id, third_answer.get_future(),
                                                      last_answer.get_future());
  const Promise<Result<QuorumState>> quorum;
  const auto add_answer = [=, result = QuorumState(), checked_count = size_t{0}](
                              const pb::PlacementMap& map,
                              const Answers<pb::TakeStateResponse>& answers) mutable {
    const bool had_quorum = checked_count != 0;
    if (!had_quorum) {
      if (!can_answer_read(map, get_group(map, take_id.room_id), get_votes(map, answers)))
        return false;
      result = merge_answers(map, take_id, answers);
      result.receipt = receipt;
    }
    for (; checked_count < answers.size(); ++checked_count) {
      const auto& [index, response] = answers[checked_count];
      if (get_visible_version(response.state()) == get_visible_version(result.state))
        receipt->add_acknowledgement({map.stores(index), response.write_mark()});
    }
    if (!had_quorum) quorum.resolve(result);
    return receipt->has_all_replicas();
  };
  caller.call_stores<pb::TakeStateResponse>(get_holders(group), request, add_answer)
      .then([=](const Result<Answers<pb::TakeStateResponse>>& answers) {
        if (!answers) quorum.resolve(answers.error());
        third_answer.resolve({});
        last_answer.resolve({});
      });
  return quorum.get_future();
}

Future<Result<WriteReceipt::Pointer>> append_to_quorum(QuorumCaller caller,
                                                       pb::AppendRequest request) {
  const RoomId room_id = request.chunks(0).room_id();
  request.mutable_group_epochs()->Resize(request.chunks_size(),
                                         get_group(caller.get_map(), room_id).epoch());
  const auto is_over_quota = std::make_shared<bool>(false);
  const auto is_synced = [chunk_count = request.chunks_size(),
                          is_over_quota](const pb::AppendResponse& response) {
    *is_over_quota |= std::ranges::count(response.outcomes(), pb::APPEND_OVER_QUOTA) != 0;
    return std::ranges::count(response.outcomes(), pb::APPEND_SYNCED) == chunk_count;
  };
  auto write =
      WriteReceipt::write_to_replicas<pb::AppendResponse>(caller, room_id, request, is_synced);
  const Result<WriteReceipt::Pointer> receipt = co_await write;
  if (receipt || !*is_over_quota) co_return receipt;
  co_return Error{
      ErrorCode::kRateLimited,
      fmt::format(
          "a member's uploads are limited to {} chunks per take, and to {} MiB per {} positions",
          kMaxBlobsPerMember, kMaxUploadedBytesPerBlock >> 20, kBlockFrames)};
}

bool can_answer_listing(const pb::PlacementMap& map, const GroupSet& groups,
                        const Answers<pb::ListTakesResponse>& answers) {
  const std::set<StoreIndex> replaced_indexes = find_replaced_stores(map, answers);
  return std::ranges::all_of(to_group_indexes(groups), [&](uint32_t group_index) {
    std::vector<Vote> votes;
    votes.reserve(answers.size());
    for (const auto& [store_index, response] : answers)
      votes.push_back(
          make_vote(replaced_indexes, store_index, get_group_trust(response, group_index)));
    return can_answer_read(map, map.groups(group_index), votes);
  });
}

/// Returns TakeIdPage::receipts, with one for all groups that have the same holders.
std::vector<WriteReceipt::Pointer> list_partial_receipts(
    const pb::PlacementMap& map, const GroupSet& groups,
    const Answers<pb::ListTakesResponse>& answers) {
  std::vector<WriteReceipt::Pointer> receipts;
  std::set<std::set<StoreIndex>> holder_sets;
  for (const uint32_t group_index : to_group_indexes(groups)) {
    const auto& indexes = map.groups(group_index).store_indexes();
    const auto [holders, is_new] = holder_sets.emplace(indexes.begin(), indexes.end());
    if (!is_new) continue;
    auto receipt = std::make_shared<WriteReceipt>(
        get_first_room_id(group_index), make_ready_future(Unit()), make_ready_future(Unit()));
    for (const auto& [index, response] : answers) {
      if (holders->contains(index))
        receipt->add_acknowledgement({map.stores(index), response.write_mark()});
    }
    if (!receipt->has_all_replicas()) receipts.push_back(std::move(receipt));
  }
  return receipts;
}

TakeIdPage merge_listings(const pb::ListTakesRequest& request,
                          const Answers<pb::ListTakesResponse>& answers) {
  std::set<std::string> sort_keys;
  for (const auto& [index, response] : answers) {
    sort_keys.insert(response.sort_keys().begin(), response.sort_keys().end());
  }
  // Stores list one key past the limit, which shows whether another page follows.
  TakeIdPage page;
  for (const std::string& sort_key : sort_keys) {
    if (sort_key.size() < kEncodedTakeIdBytes) continue;
    auto suffix = std::string_view(sort_key).substr(sort_key.size() - kEncodedTakeIdBytes);
    page.take_ids.push_back(consume_take_id(suffix));
    if (page.take_ids.size() < request.limit()) continue;
    if (sort_keys.size() > request.limit()) page.last_sort_key = sort_key;
    break;
  }
  return page;
}

Future<Result<TakeIdPage>> query_take_ids(Scheduler& scheduler, const QuorumCaller& caller,
                                          pb::ListTakesRequest request) {
  request.set_map_version(caller.get_map().version());
  GroupSet groups = ~GroupSet();
  std::vector<StoreIndex> stores(caller.get_map().stores_size());
  std::iota(stores.begin(), stores.end(), 0);
  if (request.user_hash().empty()) {
    groups.reset().set(get_group_index(request.room_id()));
    stores = get_holders(get_group(caller.get_map(), request.room_id()));
  }
  // A listing of open takes shows no removal.
  const GroupSet confirmed_groups = request.lists_open_takes() ? GroupSet() : groups;
  struct Listing {
    Answers<pb::ListTakesResponse> answers;
    bool has_quorum = false;
  };
  const auto listing = std::make_shared<Listing>();
  const Promise<Result<TakeIdPage>> promise;
  const auto resolve_page = [=] {
    if (promise.get_future().is_ready()) return;
    TakeIdPage page = merge_listings(request, listing->answers);
    page.receipts = list_partial_receipts(caller.get_map(), confirmed_groups, listing->answers);
    promise.resolve(std::move(page));
  };
  const auto add_answer = [=, &scheduler](const pb::PlacementMap& map,
                                          const Answers<pb::ListTakesResponse>& answers) {
    listing->answers.push_back(answers.back());
    if (!listing->has_quorum) {
      if (!can_answer_listing(map, groups, answers)) return false;
      listing->has_quorum = true;
      scheduler.schedule_after(kThirdReplicaTimeout, resolve_page);
    }
    return list_partial_receipts(map, confirmed_groups, answers).empty();
  };
  caller.call_stores<pb::ListTakesResponse>(stores, request, add_answer)
      .then([=](const Result<Answers<pb::ListTakesResponse>>& answers) {
        if (listing->has_quorum) return resolve_page();
        promise.resolve(answers.error());
      });
  return promise.get_future();
}

}  // namespace

template <typename T>
Future<Result<T>> TakeCatalog::retry_quorum_call(
    std::function<Future<Result<T>>(QuorumCaller)> attempt) {
  const Time deadline = environment_.scheduler.now() + kStoreCallTimeout;
  Result<T> result = make_no_map_error();
  for (int attempt_count = 1;; ++attempt_count) {
    const uint64_t version = placement_.get_version();
    if (placement_.get_map()) {
      const QuorumCaller caller(environment_.transport, placement_);
      result = co_await attempt(caller);
    }
    const bool can_retry =
        environment_.scheduler.now() < deadline || placement_.get_version() != version;
    if (result || result.has_error(ErrorCode::kRateLimited) ||
        attempt_count == kQuorumAttemptCount || !can_retry)
      co_return result;
    co_await environment_.scheduler.sleep_for(kQuorumRetryDelay * attempt_count);
  }
}

Future<Status> TakeCatalog::write_state(const pb::TakeState& state) {
  return retry_quorum_call<Unit>([this, state](const QuorumCaller& caller) {
    return witness_.confirm_write(WriteReceipt::write_state(caller, state));
  });
}

Future<Status> TakeCatalog::confirm_state(const QuorumState& current) {
  if (is_open(current.state)) co_return Status();
  const pb::TakeState state = current.state;
  Result<WriteReceipt::Pointer> receipt = current.receipt;
  if (current.receipt->get_acknowledgements().size() < kWriteQuorum) {
    auto write = retry_quorum_call<WriteReceipt::Pointer>(
        [state](const QuorumCaller& caller) { return WriteReceipt::write_state(caller, state); });
    receipt = co_await write;
    if (!receipt) co_return receipt.error();
  }
  co_await witness_.confirm_state(state, *receipt);
  co_return Status();
}

Future<Status> TakeCatalog::append_chunks(pb::AppendRequest request) {
  return retry_quorum_call<Unit>([this, request = std::move(request)](const QuorumCaller& caller) {
    return witness_.confirm_write(append_to_quorum(caller, request));
  });
}

Future<Result<QuorumState>> TakeCatalog::read_state(TakeId take_id) {
  return retry_quorum_call<QuorumState>(
      [take_id](const QuorumCaller& caller) { return query_state(caller, take_id); });
}

Future<Result<TakeIdPage>> TakeCatalog::list_take_ids(const pb::ListTakesRequest& request) {
  auto listing = retry_quorum_call<TakeIdPage>([this, request](const QuorumCaller& caller) {
    return query_take_ids(environment_.scheduler, caller, request);
  });
  Result<TakeIdPage> page = co_await listing;
  if (page) co_await witness_.record_marks(page->receipts);
  co_return page;
}

}  // namespace cuckoo::store
