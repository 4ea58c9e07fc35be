#pragma once

#include <algorithm>
#include <set>

#include "protocol/mixer_rpc.pb.h"
#include "store/client/placement_cache.h"
#include "store/client/replica.pb.h"

namespace cuckoo::store {

struct Vote {
  StoreIndex store_index = 0;
  pb::Trust trust = pb::TRUST_DAMAGED;
  bool accepts_data_loss = false;
};

/// True if the voters together have every write that two replicas of `group` acknowledged: in each
/// of the group's replica sets, two verified stores have voted, or all three, of which at most one
/// is empty.
///
/// Only for a store's comparison with its peers is `lowest_trust` below TRUST_VERIFIED. Two voters
/// then need TRUST_PRESUMED if the third store is absent, and TRUST_UNCHECKED if it is lost.
/// Two that both accept a loss of data need the third.
bool has_read_quorum(const pb::PlacementMap& map, const pb::PlacementGroup& group,
                     std::span<const Vote> votes, pb::Trust lowest_trust = pb::TRUST_VERIFIED);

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

/// Returns the stores whose answer is from a disk or process that another has replaced, according
/// to `map` or to another answer. The store itself may not know that yet.
template <typename Response>
std::set<StoreIndex> find_replaced_stores(const pb::PlacementMap& map,
                                          const Answers<Response>& answers) {
  std::map<std::string_view, pb::StoreHistory> histories;
  for (const auto& [index, response] : answers) {
    for (const auto& [node_id, history] : response.peer_histories()) {
      pb::StoreHistory& merged = histories[node_id];
      merged.set_rebuild_version(std::max(merged.rebuild_version(), history.rebuild_version()));
      merged.mutable_replaced_incarnations()->MergeFrom(history.replaced_incarnations());
    }
  }
  std::set<StoreIndex> indexes;
  for (const auto& [index, response] : answers) {
    const pb::PlacedStore& store = map.stores(index);
    const pb::StoreHistory& history = histories[store.node_id()];
    const uint64_t min_version = std::max(store.rebuild_version(), history.rebuild_version());
    if ((response.has_rebuild_version() && response.rebuild_version() < min_version) ||
        std::ranges::count(history.replaced_incarnations(), response.incarnation()) != 0)
      indexes.insert(index);
  }
  return indexes;
}

/// Lowers `trust` to TRUST_DAMAGED for a store in `replaced_indexes`.
inline Vote make_vote(const std::set<StoreIndex>& replaced_indexes, StoreIndex store_index,
                      pb::Trust trust) {
  const bool is_replaced = replaced_indexes.contains(store_index);
  return {store_index, is_replaced ? std::min(trust, pb::TRUST_DAMAGED) : trust};
}

template <typename Response>
std::vector<Vote> get_votes(const pb::PlacementMap& map, const Answers<Response>& answers) {
  const std::set<StoreIndex> replaced_indexes = find_replaced_stores(map, answers);
  std::vector<Vote> votes;
  votes.reserve(answers.size());
  for (const auto& [store_index, response] : answers)
    votes.push_back(make_vote(replaced_indexes, store_index, response.trust()));
  return votes;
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
    const auto is_sufficient = [](const pb::PlacementMap&, const Answers<pb::Empty>& answers) {
      return answers.size() >= kWriteQuorum;
    };
    const auto answers =
        co_await call_stores<pb::Empty>(get_replicas(group), request, is_sufficient);
    co_return answers ? Status() : answers.error();
  }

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
