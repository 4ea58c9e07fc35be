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

/// True if the archive has takes of which the stores have never heard.
bool is_restored(const pb::PlacementMap& map) { return map.object_store().restore_id() != 0; }

/// A former replica can have an older map, by which it is still a current one.
template <typename Response>
size_t count_registrations(const pb::PlacementMap& map, RoomId room_id,
                           const Answers<Response>& answers) {
  const std::set<StoreIndex> replaced_indexes = find_replaced_stores(map, answers);
  return std::ranges::count_if(answers, [&](const auto& answer) {
    return answer.second.is_room_registered() && !replaced_indexes.contains(answer.first) &&
           std::ranges::count(get_replicas(get_group(map, room_id)), answer.first) != 0;
  });
}

/// True unless the answer of another replica can give the room a second registration.
template <typename Response>
bool is_registration_decided(const pb::PlacementMap& map, RoomId room_id,
                             const Answers<Response>& answers) {
  return count_registrations(map, room_id, answers) >= kWriteQuorum ||
         answers.size() == get_holders(get_group(map, room_id)).size();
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
  const size_t current_count = std::ranges::count_if(answers, [&](const auto& answer) {
    return get_visible_version(answer.second.state()) == get_visible_version(result.state);
  });
  result.registration_count = count_registrations(map, take_id.room_id, answers);
  result.is_confirmed = current_count >= kWriteQuorum;
  return result;
}

Future<Result<QuorumState>> query_state(QuorumCaller caller, TakeId take_id, bool has_archive,
                                        bool awaits_registrations) {
  if (!has_archive && is_restored(caller.get_map())) co_return make_no_archive_error();
  const pb::PlacementGroup& group = get_group(caller.get_map(), take_id.room_id);
  auto request = make_take_message<pb::TakeStateRequest>(take_id);
  request.set_group_epoch(group.epoch());
  const auto is_sufficient = [=](const pb::PlacementMap& map, const auto& answers) {
    return has_read_quorum(get_group(map, take_id.room_id), get_votes(map, answers)) &&
           (!awaits_registrations || is_registration_decided(map, take_id.room_id, answers));
  };
  auto round =
      caller.call_stores<pb::TakeStateResponse>(get_holders(group), request, is_sufficient);
  const auto answers = co_await round;
  if (!answers) co_return answers.error();
  for (const auto& [index, response] : *answers) {
    if (response.expired_unix_ms() != 0 && !has_archive) co_return make_no_archive_error();
  }
  co_return merge_answers(caller.get_map(), take_id, *answers);
}

Future<Status> append_to_quorum(QuorumCaller caller, pb::AppendRequest request) {
  const pb::PlacementGroup& group = get_group(caller.get_map(), request.chunks(0).room_id());
  request.mutable_group_epochs()->Resize(request.chunks_size(), group.epoch());
  const auto is_over_quota = std::make_shared<bool>(false);
  const auto is_synced = [chunk_count = request.chunks_size(),
                          is_over_quota](const pb::AppendResponse& response) {
    *is_over_quota |= std::ranges::count(response.outcomes(), pb::APPEND_OVER_QUOTA) != 0;
    return std::ranges::count(response.outcomes(), pb::APPEND_SYNCED) == chunk_count;
  };
  const auto is_sufficient = [is_synced](const pb::PlacementMap& map, const auto& answers) {
    return has_write_quorum(map, answers, is_synced);
  };
  auto round = caller.call_stores<pb::AppendResponse>(get_replicas(group), request, is_sufficient);
  const auto answers = co_await round;
  if (answers) co_return Status();
  if (!*is_over_quota) co_return answers.error();
  co_return Error{
      ErrorCode::kRateLimited,
      fmt::format(
          "a member's uploads are limited to {} chunks per take, and to {} MiB per {} positions",
          kMaxBlobsPerMember, kMaxUploadedBytesPerBlock >> 20, kBlockFrames)};
}

/// Returns `state` with the removals that two replicas have once they have merged it.
Future<Result<pb::TakeState>> merge_on_quorum(QuorumCaller caller, pb::TakeState state) {
  const pb::PlacementGroup& group = get_group(caller.get_map(), state.take().room_id());
  pb::MergeStateRequest request;
  *request.mutable_state() = state;
  request.set_group_epoch(group.epoch());
  const auto is_sufficient = [](const pb::PlacementMap& map, const auto& answers) {
    return has_write_quorum(map, answers, [](const pb::WriteResponse&) { return true; });
  };
  auto round = caller.call_stores<pb::WriteResponse>(get_replicas(group), request, is_sufficient);
  const auto answers = co_await round;
  if (!answers) co_return answers.error();
  for (const auto& [index, response] : *answers) {
    if (response.has_state()) state = merge_states(state, response.state());
  }
  co_return state;
}

bool can_answer_listing(const pb::PlacementMap& map, const GroupSet& groups,
                        const Answers<pb::ListTakesResponse>& answers) {
  const std::set<StoreIndex> replaced_indexes = find_replaced_stores(map, answers);
  return std::ranges::all_of(to_group_indexes(groups), [&](uint32_t group_index) {
    std::vector<Vote> votes;
    votes.reserve(answers.size());
    for (const auto& [index, response] : answers) {
      votes.push_back({index, replaced_indexes.contains(index)
                                  ? pb::TRUST_EMPTY
                                  : get_group_trust(response, group_index)});
    }
    return has_read_quorum(map.groups(group_index), votes);
  });
}

TakeIdPage merge_listings(const pb::PlacementMap& map, const pb::ListTakesRequest& request,
                          const Answers<pb::ListTakesResponse>& answers) {
  std::set<std::string> sort_keys;
  for (const auto& [index, response] : answers) {
    sort_keys.insert(response.sort_keys().begin(), response.sort_keys().end());
  }
  // Stores list one key past the limit, which shows whether another page follows.
  TakeIdPage page = make_take_id_page(sort_keys, request.limit());
  for (const auto& [index, response] : answers) {
    page.has_moved_takes |= response.has_moved_takes();
    page.has_unretired_loss |= response.has_unretired_loss();
    page.has_accepted_loss |= response.has_accepted_loss();
  }
  page.registration_count = count_registrations(map, request.room_id(), answers);
  return page;
}

Future<Result<TakeIdPage>> query_take_ids(QuorumCaller caller, pb::ListTakesRequest request,
                                          bool awaits_registrations) {
  if (!request.lists_moved_takes() && !request.lists_open_takes() && is_restored(caller.get_map()))
    co_return make_no_archive_error();
  request.set_map_version(caller.get_map().version());
  GroupSet groups = ~GroupSet();
  std::vector<StoreIndex> stores(caller.get_map().stores_size());
  std::iota(stores.begin(), stores.end(), 0);
  if (request.user_hash().empty()) {
    groups.reset().set(get_group_index(request.room_id()));
    stores = get_holders(get_group(caller.get_map(), request.room_id()));
  }
  const auto is_sufficient = [=, room_id = request.room_id()](const pb::PlacementMap& map,
                                                              const auto& answers) {
    return can_answer_listing(map, groups, answers) &&
           (!awaits_registrations || is_registration_decided(map, room_id, answers));
  };
  auto round = caller.call_stores<pb::ListTakesResponse>(stores, request, is_sufficient);
  const auto answers = co_await round;
  if (!answers) co_return answers.error();
  co_return merge_listings(caller.get_map(), request, *answers);
}

}  // namespace

TakeIdPage make_take_id_page(const std::set<std::string>& sort_keys, size_t limit) {
  TakeIdPage page;
  for (const std::string& sort_key : sort_keys) {
    if (sort_key.size() < kEncodedTakeIdBytes) continue;
    auto suffix = std::string_view(sort_key).substr(sort_key.size() - kEncodedTakeIdBytes);
    page.take_ids.push_back(consume_take_id(suffix));
    page.sort_keys.push_back(sort_key);
    if (page.take_ids.size() < limit) continue;
    if (sort_keys.size() > limit) page.last_sort_key = sort_key;
    break;
  }
  return page;
}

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
  return retry_quorum_call<Unit>(
      [state](const QuorumCaller& caller) { return caller.write_state(state); });
}

Future<Status> TakeCatalog::confirm_state(const QuorumState& current) {
  if (is_open(current.state) || current.is_confirmed) return make_ready_future(Status());
  return write_state(current.state);
}

Future<Status> TakeCatalog::append_chunks(pb::AppendRequest request) {
  return retry_quorum_call<Unit>([request = std::move(request)](const QuorumCaller& caller) {
    return append_to_quorum(caller, request);
  });
}

Future<Result<QuorumState>> TakeCatalog::read_state(TakeId take_id, bool awaits_registrations) {
  return retry_quorum_call<QuorumState>([=, this](const QuorumCaller& caller) {
    return query_state(caller, take_id, has_archive_, awaits_registrations);
  });
}

Future<Result<QuorumState>> TakeCatalog::read_confirmed_state(TakeId take_id,
                                                              bool awaits_registrations) {
  Result<QuorumState> current = co_await read_state(take_id, awaits_registrations);
  if (!current || is_open(current->state) || current->is_confirmed) co_return current;
  const auto merge_state = [&](const QuorumCaller& caller) {
    return merge_on_quorum(caller, current->state);
  };
  // A further round follows only a further removal, of which a take has few.
  for (bool is_confirmed = false; !is_confirmed;) {
    const Result<pb::TakeState> merged = co_await retry_quorum_call<pb::TakeState>(merge_state);
    if (!merged) co_return merged.error();
    is_confirmed = !has_new_removal(current->state, *merged);
    current->state = *merged;
  }
  co_return current;
}

Future<Result<TakeIdPage>> TakeCatalog::list_take_ids(pb::ListTakesRequest request,
                                                      bool awaits_registrations) {
  request.set_lists_moved_takes(has_archive_);
  return retry_quorum_call<TakeIdPage>([=](const QuorumCaller& caller) {
    return query_take_ids(caller, request, awaits_registrations);
  });
}

}  // namespace cuckoo::store
