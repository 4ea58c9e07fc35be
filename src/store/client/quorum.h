#pragma once

#include <algorithm>
#include <set>

#include "protocol/mixer_rpc.pb.h"
#include "store/client/placement_cache.h"
#include "store/client/replica.pb.h"

namespace cuckoo::store {

struct Vote {
  StoreIndex store_index = 0;
  pb::Trust trust = pb::TRUST_EMPTY;
};

/// True if the voters together have every write that two replicas of `group` acknowledged, although
/// one replica's disk has lost any writes: in each of the group's replica sets, two verified stores
/// have voted, or all three, of which none is empty.
bool has_read_quorum(const pb::PlacementGroup& group, std::span<const Vote> votes);
/// Returns the silent and empty stores because of which `votes` are no quorum.
std::set<StoreIndex> find_awaited_stores(const pb::PlacementGroup& group,
                                         std::span<const Vote> votes);

inline bool has_verified_vote(std::span<const Vote> votes) {
  return std::ranges::count(votes, pb::TRUST_VERIFIED, &Vote::trust) != 0;
}

/// For a response with `trust` and `verified_groups`.
pb::Trust get_group_trust(const auto& response, uint32_t group_index) {
  return std::ranges::binary_search(response.verified_groups(), group_index) ? pb::TRUST_VERIFIED
                                                                             : response.trust();
}

/// Responses in order of arrival.
template <typename Response>
using Answers = std::vector<std::pair<StoreIndex, Response>>;

/// By node id. See pb::DiskIdentity.
using ProcessNumbers = google::protobuf::Map<std::string, uint64_t>;

/// Returns 0 for an unknown store.
uint64_t get_process_number(const ProcessNumbers& numbers, const std::string& node_id);
/// True if a peer knows a later process of store `node_id` than the one that sent `own_numbers`.
bool is_process_replaced(const std::string& node_id, const ProcessNumbers& own_numbers,
                         const ProcessNumbers& peer_numbers);

/// Returns the stores whose answer is from a process that a later one has replaced, according to
/// another answer. The process itself may not know that.
template <typename Response>
std::set<StoreIndex> find_replaced_stores(const pb::PlacementMap& map,
                                          const Answers<Response>& answers) {
  std::map<std::string_view, uint64_t> newest_numbers;
  for (const auto& [index, response] : answers) {
    for (const auto& [node_id, number] : response.process_numbers())
      newest_numbers[node_id] = std::max(newest_numbers[node_id], number);
  }
  std::set<StoreIndex> indexes;
  for (const auto& [index, response] : answers) {
    const std::string& node_id = map.stores(index).node_id();
    if (get_process_number(response.process_numbers(), node_id) < newest_numbers[node_id])
      indexes.insert(index);
  }
  return indexes;
}

/// A replaced process counts as empty.
template <typename Response>
std::vector<Vote> get_votes(const pb::PlacementMap& map, const Answers<Response>& answers) {
  const std::set<StoreIndex> replaced_indexes = find_replaced_stores(map, answers);
  std::vector<Vote> votes;
  votes.reserve(answers.size());
  for (const auto& [index, response] : answers)
    votes.push_back({index, replaced_indexes.contains(index) ? pb::TRUST_EMPTY : response.trust()});
  return votes;
}

/// True if two of the answers are `is_acknowledgement` and not from a replaced process.
template <typename Response, typename Predicate>
bool has_write_quorum(const pb::PlacementMap& map, const Answers<Response>& answers,
                      Predicate is_acknowledgement) {
  const std::set<StoreIndex> replaced_indexes = find_replaced_stores(map, answers);
  const size_t count = std::ranges::count_if(answers, [&](const auto& answer) {
    return is_acknowledgement(answer.second) && !replaced_indexes.contains(answer.first);
  });
  return count >= kWriteQuorum;
}

/// Calls several stores at once under one version of the placement map.
class QuorumCaller {
 public:
  /// `placement` must have a map.
  QuorumCaller(Transport& transport, PlacementCache& placement)
      : transport_(transport), placement_(placement), map_(placement.get_map()) {}

  [[nodiscard]] const pb::PlacementMap& get_map() const { return *map_; }

  /// Resolves as soon as `is_sufficient(map, answers)`, or with kUnavailable once every call has
  /// ended. A store that answers kConflict has its map fetched first.
  template <typename Response, typename Request, typename Predicate>
  Future<Result<Answers<Response>>> call_stores(std::span<const StoreIndex> store_indexes,
                                                const Request& request,
                                                Predicate is_sufficient) const {
    const auto round = std::make_shared<Round<Response>>();
    round->is_sufficient = std::move(is_sufficient);
    round->pending_count = store_indexes.size();
    const Promise<Result<Answers<Response>>> promise;
    for (const StoreIndex index : store_indexes) {
      collect_answer(
          *this, round, promise, index,
          transport_.call<Response>(map_->stores(index).address(), request, kStoreCallTimeout));
    }
    return promise.get_future();
  }

  /// Succeeds once two current replicas of the room have answered `request`.
  template <typename Request>
  Future<Status> write_to_quorum(RoomId room_id, Request request) const {
    const pb::PlacementGroup& group = get_group(*map_, room_id);
    request.set_group_epoch(group.epoch());
    const auto is_sufficient = [](const pb::PlacementMap& map, const auto& answers) {
      return has_write_quorum(map, answers, [](const pb::WriteResponse&) { return true; });
    };
    const auto answers =
        co_await call_stores<pb::WriteResponse>(get_replicas(group), request, is_sufficient);
    co_return answers ? Status() : answers.error();
  }
  /// Succeeds once two current replicas have merged `state`.
  Future<Status> write_state(const pb::TakeState& state) const;

 private:
  template <typename Response>
  struct Round {
    std::function<bool(const pb::PlacementMap&, const Answers<Response>&)> is_sufficient;
    Answers<Response> answers;
    std::string failures;
    /// 0 once the round is decided.
    size_t pending_count = 0;
  };

  template <typename Response>
  static Detached collect_answer(QuorumCaller caller, std::shared_ptr<Round<Response>> round,
                                 Promise<Result<Answers<Response>>> promise, StoreIndex index,
                                 Future<Result<Response>> call) {
    Result<Response> response = co_await call;
    const pb::PlacedStore& store = caller.map_->stores(index);
    if (response.has_error(ErrorCode::kConflict) && caller.placement_.get_map() == caller.map_) {
      co_await caller.placement_.fetch_map(store.address());
    }
    if (round->pending_count == 0) co_return;
    --round->pending_count;
    if (response) {
      round->answers.emplace_back(index, std::move(*response));
    } else {
      round->failures += "; " + store.node_id() + ": " + response.error().message;
    }
    if (response && round->is_sufficient(*caller.map_, round->answers)) {
      round->pending_count = 0;
      promise.resolve(std::move(round->answers));
    } else if (round->pending_count == 0) {
      promise.resolve(
          Error{ErrorCode::kUnavailable, "too few intact replicas answered" + round->failures});
    }
  }

  Transport& transport_;
  PlacementCache& placement_;
  MapPointer map_;
};

}  // namespace cuckoo::store
