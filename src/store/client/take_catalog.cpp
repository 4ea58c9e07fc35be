#include "store/client/take_catalog.h"

#include <numeric>
#include <set>

#include "store/client/blob_format.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

/// A quorum call is repeated this often, which outlasts the spread of a new placement map.
constexpr int kQuorumAttemptCount = 4;
constexpr Duration kQuorumRetryDelay = 100ms;

Future<Result<QuorumState>> query_state(QuorumCaller caller, TakeId take_id) {
  const pb::PlacementGroup& group = get_group(caller.get_map(), take_id.room_id);
  auto request = make_take_message<pb::TakeStateRequest>(take_id);
  request.set_group_epoch(group.epoch());
  const auto is_sufficient = [&group](const pb::PlacementMap& map, const auto& answers) {
    return has_read_quorum(map, group, get_votes(answers));
  };
  std::vector<StoreIndex> holders = get_holders(group);
  const auto answers =
      co_await caller.call_stores<pb::TakeStateResponse>(holders, request, is_sufficient);
  if (!answers) co_return answers.error();
  QuorumState result{make_take_message<pb::TakeState>(take_id)};
  for (const auto& [index, response] : *answers) {
    result.state = merge_states(result.state, response.state());
    if (!is_readable(response.state())) continue;
    result.addresses.push_back(caller.get_map().stores(index).address());
    std::erase(holders, index);
  }
  result.manifest_holder_count = std::ranges::count_if(*answers, [&](const auto& answer) {
    return answer.second.state().manifest_id() == result.state.manifest_id();
  });
  for (const StoreIndex index : holders) {
    result.addresses.push_back(caller.get_map().stores(index).address());
  }
  co_return result;
}

Future<Status> append_to_quorum(QuorumCaller caller, pb::AppendRequest request) {
  const pb::PlacementGroup& group = get_group(caller.get_map(), request.chunks(0).room_id());
  request.mutable_group_epochs()->Resize(request.chunks_size(), group.epoch());
  const auto is_sufficient = [chunk_count = request.chunks_size()](const pb::PlacementMap&,
                                                                   const auto& answers) {
    const size_t synced_count = std::ranges::count_if(answers, [&](const auto& answer) {
      return std::ranges::count(answer.second.outcomes(), pb::APPEND_SYNCED) == chunk_count;
    });
    return synced_count >= kWriteQuorum;
  };
  const auto answers =
      co_await caller.call_stores<pb::AppendResponse>(get_replicas(group), request, is_sufficient);
  co_return answers ? Status() : answers.error();
}

Future<Result<TakeIdPage>> query_take_ids(QuorumCaller caller, pb::ListTakesRequest request) {
  request.set_map_version(caller.get_map().version());
  const pb::PlacementGroup* room_group = nullptr;
  std::vector<StoreIndex> stores(caller.get_map().stores_size());
  std::iota(stores.begin(), stores.end(), 0);
  if (request.user_hash().empty()) {
    room_group = &get_group(caller.get_map(), request.room_id());
    stores = get_holders(*room_group);
  }
  const auto is_sufficient = [room_group](const pb::PlacementMap& map, const auto& answers) {
    const auto has_quorum = [&map, votes = get_votes(answers)](const pb::PlacementGroup& group) {
      return has_read_quorum(map, group, votes);
    };
    if (room_group != nullptr) return has_quorum(*room_group);
    return std::all_of(map.groups().begin(), map.groups().end(), has_quorum);
  };
  const auto answers =
      co_await caller.call_stores<pb::ListTakesResponse>(stores, request, is_sufficient);
  if (!answers) co_return answers.error();
  std::set<std::string> sort_keys;
  for (const auto& [index, response] : *answers) {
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
  co_return page;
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
    if (result || attempt_count == kQuorumAttemptCount || !can_retry) co_return result;
    co_await environment_.scheduler.sleep_for(kQuorumRetryDelay * attempt_count);
  }
}

Future<Status> TakeCatalog::write_state(const pb::TakeState& state) {
  return retry_quorum_call<Unit>(
      [state](const QuorumCaller& caller) { return caller.write_state(state); });
}

Future<Status> TakeCatalog::append_chunks(pb::AppendRequest request) {
  return retry_quorum_call<Unit>([request = std::move(request)](const QuorumCaller& caller) {
    return append_to_quorum(caller, request);
  });
}

Future<Result<QuorumState>> TakeCatalog::read_state(TakeId take_id) {
  return retry_quorum_call<QuorumState>(
      [take_id](const QuorumCaller& caller) { return query_state(caller, take_id); });
}

Future<Result<TakeIdPage>> TakeCatalog::list_take_ids(const pb::ListTakesRequest& request) {
  return retry_quorum_call<TakeIdPage>(
      [request](const QuorumCaller& caller) { return query_take_ids(caller, request); });
}

}  // namespace cuckoo::store
