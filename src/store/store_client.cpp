#include "store/store_client.h"

#include <fmt/core.h>
#include <google/protobuf/stubs/strutil.h>

#include <numeric>
#include <set>

#include "store/blob_format.h"
#include "store/concurrency.h"
#include "store/quorum.h"
#include "store/store_transport.h"
#include "store/take_state.h"

namespace cuckoo::store {
namespace {

constexpr size_t kTakeConcurrency = 16;
/// A quorum call is repeated this often, which outlasts the spread of a new placement map.
constexpr int kQuorumAttemptCount = 4;
constexpr Duration kQuorumRetryDelay = 100ms;

struct TakeIdPage {
  std::vector<TakeId> take_ids;
  std::string last_sort_key;  ///< Empty on the last page.
};

/// A change that reached one replica spreads to the others.
Error to_unknown_outcome(const Error& error) { return {ErrorCode::kUnknownOutcome, error.message}; }

pb::StoreState get_store_state(const pb::PlacedStore& store, const pb::StoreReport& report,
                               uint32_t group_count, bool is_in_changing_group) {
  if (store.presence() == pb::PRESENCE_LOST) return pb::STORE_STATE_LOST;
  if (store.presence() == pb::PRESENCE_ABSENT) return pb::STORE_STATE_ABSENT;
  if (store.is_draining()) {
    const bool is_empty = group_count == 0 && !is_in_changing_group && !report.has_takes();
    return is_empty ? pb::STORE_STATE_DRAINED : pb::STORE_STATE_DRAINING;
  }
  const bool is_current = report.trust() == pb::TRUST_VERIFIED && !is_in_changing_group &&
                          report.incomplete_take_count() == 0;
  return is_current ? pb::STORE_STATE_ACTIVE : pb::STORE_STATE_CATCHING_UP;
}

class QuorumStoreClient final : public StoreClient {
 public:
  explicit QuorumStoreClient(Environment environment)
      : transport_(environment),
        environment_(transport_.get_environment()),
        placement_(environment_) {}

  Future<Result<pb::Manifest>> get_manifest(TakeId take_id) override {
    return read_from_replica<pb::Manifest>(take_id, pb::ReadManifestRequest());
  }

  Future<Result<pb::StemPage>> read_stem(TakeId take_id, MemberId member_id, Stamp first_stamp,
                                         uint32_t max_frame_count) override {
    pb::ReadStemRequest request;
    request.set_member_id(member_id);
    request.set_max_frame_count(max_frame_count);
    request.set_first_segment(first_stamp.segment);
    request.set_first_frame_index(first_stamp.frame_index);
    return read_from_replica<pb::StemPage>(take_id, std::move(request));
  }

  Future<Result<TakePage>> list_room_takes(RoomId room_id, std::string page_token,
                                           size_t limit) override {
    pb::ListTakesRequest request;
    request.set_room_id(room_id);
    return list_manifests(std::move(request), std::move(page_token), limit);
  }

  Future<Result<TakePage>> list_user_takes(std::string user_id, std::string page_token,
                                           size_t limit) override {
    pb::ListTakesRequest request;
    request.set_user_hash(hash_user_id(user_id));
    return list_manifests(std::move(request), std::move(page_token), limit);
  }

  Future<Status> delete_take(TakeId take_id) override {
    Result<QuorumState> current = co_await read_state(take_id);
    if (!current) co_return current.error();
    if (is_open(current->state)) co_return make_no_take_error(take_id);
    current->state.set_is_deleted(true);
    const Status status = co_await write_state(current->state);
    co_return status ? status : to_unknown_outcome(status.error());
  }

  Future<Result<UserErasure>> erase_user(std::string user_id) override {
    // Checked first: a take that finishes during the erasure can be missed by it.
    const Result<bool> is_in_open_take = co_await has_open_take(user_id);
    if (!is_in_open_take) co_return is_in_open_take.error();
    const Result<size_t> erased_count = co_await erase_from_finished_takes(user_id);
    if (!erased_count) co_return erased_count.error();
    UserErasure erasure{*erased_count, *is_in_open_take};
    const auto snapshot = co_await read_placement_snapshot(environment_.key_value_store);
    if (!snapshot) co_return to_unknown_outcome(snapshot.error());
    for (const pb::PlacedStore& store : placement_.get_map()->stores()) {
      const auto report = snapshot->reports.find(store.node_id());
      if (report != snapshot->reports.end()) {
        if (report->second.has_quarantined_files())
          erasure.damaged_store_ids.push_back(store.node_id());
      } else if (is_present(store)) {
        co_return Error{ErrorCode::kUnknownOutcome, store.node_id() + " has no report in etcd yet"};
      }
    }
    co_return erasure;
  }

  Future<Status> drain_store(std::string node_id) override {
    while (true) {
      const auto snapshot = co_await read_placement_snapshot(environment_.key_value_store);
      if (!snapshot) co_return snapshot.error();
      if (!snapshot->map) co_return make_no_map_error();
      pb::PlacementMap map = *snapshot->map;
      const Status status = mark_draining(map, node_id);
      if (!status) co_return status;
      advance_version(map, environment_.scheduler.get_wall_time());
      const metadata::Transaction update = make_map_update(map, snapshot->map_revision);
      const auto revision = co_await environment_.key_value_store.commit(update);
      if (revision) co_return Status();
      if (!revision.has_error(ErrorCode::kConflict)) co_return revision.error();
    }
  }

  Future<Result<std::vector<pb::StoreStatus>>> get_store_statuses() override {
    auto snapshot = co_await read_placement_snapshot(environment_.key_value_store);
    if (!snapshot) co_return snapshot.error();
    std::vector<pb::StoreStatus> statuses;
    if (!snapshot->map) co_return statuses;
    const std::vector<uint32_t> group_counts = count_groups_per_store(*snapshot->map);
    std::set<StoreIndex> changing_stores;
    for (const pb::PlacementGroup& group : snapshot->map->groups()) {
      if (!has_earlier_replicas(group)) continue;
      changing_stores.insert(group.store_indexes().begin(), group.store_indexes().end());
    }
    for (const pb::PlacedStore& store : snapshot->map->stores()) {
      const StoreIndex index = statuses.size();
      const pb::StoreReport& report = snapshot->reports[store.node_id()];
      pb::StoreStatus& status = statuses.emplace_back();
      status.set_node_id(store.node_id());
      status.set_rack(store.rack());
      status.set_state(
          get_store_state(store, report, group_counts[index], changing_stores.contains(index)));
      status.set_node_incarnation(report.node_incarnation());
      status.set_group_count(group_counts[index]);
      status.set_free_bytes(report.free_bytes());
      status.set_capacity_bytes(report.capacity_bytes());
      status.set_incomplete_take_count(report.incomplete_take_count());
      status.set_repaired_bytes(report.repaired_bytes());
    }
    co_return statuses;
  }

 private:
  struct QuorumState {
    pb::TakeState state;
    /// The take's holders, starting with those that answered fastest.
    std::vector<std::string> addresses;
  };

  Future<Result<bool>> has_open_take(std::string user_id) {
    pb::ListTakesRequest request;
    request.set_user_hash(hash_user_id(user_id));
    request.set_lists_open_takes(true);
    request.set_limit(kMaxTakesPerPage);
    do {
      const Result<TakeIdPage> page = co_await list_take_ids(request);
      if (!page) co_return page.error();
      // A replica that is behind lists finished takes too.
      for (const TakeId take_id : page->take_ids) {
        const Result<QuorumState> current = co_await read_state(take_id);
        if (!current) co_return current.error();
        if (is_open(current->state)) co_return true;
      }
      request.set_start_after(page->last_sort_key);
    } while (!request.start_after().empty());
    co_return false;
  }

  Future<Result<size_t>> erase_from_finished_takes(std::string user_id) {
    pb::ListTakesRequest request;
    request.set_user_hash(hash_user_id(user_id));
    request.set_limit(kMaxTakesPerPage);
    size_t erased_count = 0;
    do {
      const Result<TakeIdPage> page = co_await list_take_ids(request);
      if (!page) co_return erased_count == 0 ? page.error() : to_unknown_outcome(page.error());
      const auto erase_from_take = [&](size_t index) -> Future<Status> {
        Result<QuorumState> current = co_await read_state(page->take_ids[index]);
        if (!current) co_return current.error();
        pb::TakeState& state = current->state;
        const int initial_count = state.erased_member_ids_size();
        for (const pb::TakeState::User& user : state.users()) {
          if (user.user_hash() == request.user_hash())
            state.add_erased_member_ids(user.member_id());
        }
        if (state.erased_member_ids_size() != initial_count) ++erased_count;
        // An unchanged state is written too: an earlier attempt may have reached one replica only.
        co_return co_await write_state(state);
      };
      const Status status =
          co_await run_concurrently(page->take_ids.size(), kTakeConcurrency, erase_from_take);
      if (!status) co_return to_unknown_outcome(status.error());
      request.set_start_after(page->last_sort_key);
    } while (!request.start_after().empty());
    co_return erased_count;
  }

  static Status mark_draining(pb::PlacementMap& map, const std::string& node_id) {
    const std::optional<StoreIndex> index = find_store(map, node_id);
    if (!index) return Error{ErrorCode::kNotFound, "no store has this node id"};
    pb::PlacedStore& store = *map.mutable_stores(*index);
    if (!is_present(store)) {
      store.set_presence(pb::PRESENCE_LOST);
      return {};
    }
    store.set_is_draining(true);
    const auto remaining_count =
        std::count_if(map.stores().begin(), map.stores().end(), accepts_groups);
    if (std::cmp_greater_equal(remaining_count, kReplicaCount)) return {};
    return Error{ErrorCode::kConflict,
                 fmt::format("only {} stores would remain for {} replicas: add a store first",
                             remaining_count, kReplicaCount)};
  }

  /// Returns the first success of `attempt`. After a timeout, repeats it only under a new map.
  template <typename T>
  Future<Result<T>> retry_quorum_call(std::function<Future<Result<T>>(QuorumCaller)> attempt) {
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

  Future<Status> write_state(const pb::TakeState& state) {
    return retry_quorum_call<Unit>(
        [state](const QuorumCaller& caller) { return caller.write_state(state); });
  }

  Future<Result<QuorumState>> read_state(TakeId take_id) {
    return retry_quorum_call<QuorumState>(
        [take_id](const QuorumCaller& caller) { return query_state(caller, take_id); });
  }

  static Future<Result<QuorumState>> query_state(QuorumCaller caller, TakeId take_id) {
    const pb::PlacementGroup& group = get_group(caller.get_map(), take_id.room_id);
    auto request = make_take_message<pb::TakeStateRequest>(take_id);
    request.set_group_epoch(group.epoch());
    const auto is_sufficient = [&group](const pb::PlacementMap& map, const auto& answers) {
      return has_read_quorum(map, group, get_votes(answers), pb::TRUST_PRESUMED);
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
    for (const StoreIndex index : holders) {
      result.addresses.push_back(caller.get_map().stores(index).address());
    }
    co_return result;
  }

  /// With a `user_hash`, also fails with kNotFound unless the take has that user.
  template <typename Response, typename Request>
  Future<Result<Response>> read_from_replica(TakeId take_id, Request request,
                                             std::string user_hash = "") {
    const Result<QuorumState> current = co_await read_state(take_id);
    if (!current) co_return current.error();
    const bool lacks_user =
        !user_hash.empty() &&
        std::ranges::count(current->state.users(), user_hash, &pb::TakeState::User::user_hash) == 0;
    if (!is_readable(current->state) || lacks_user) co_return make_no_take_error(take_id);
    *request.mutable_state() = current->state;
    Error error;
    for (const std::string& address : current->addresses) {
      Result<Response> response =
          co_await environment_.transport.call<Response>(address, request, kStoreCallTimeout);
      if (response || response.has_error(ErrorCode::kNotFound)) co_return response;
      if (error.code != ErrorCode::kDataLoss) error = response.error();
    }
    if (error.code != ErrorCode::kDataLoss) error.code = ErrorCode::kUnavailable;
    co_return error;
  }

  Future<Result<TakeIdPage>> list_take_ids(const pb::ListTakesRequest& request) {
    return retry_quorum_call<TakeIdPage>(
        [request](const QuorumCaller& caller) { return query_take_ids(caller, request); });
  }

  static Future<Result<TakeIdPage>> query_take_ids(QuorumCaller caller,
                                                   pb::ListTakesRequest request) {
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
        return has_read_quorum(map, group, votes, pb::TRUST_PRESUMED);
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

  Future<Result<TakePage>> list_manifests(pb::ListTakesRequest request, std::string page_token,
                                          size_t limit) {
    if (limit == 0 || limit > kMaxTakesPerPage) {
      co_return Error{ErrorCode::kInvalidArgument,
                      fmt::format("limit is {}, expected 1 to {}", limit, kMaxTakesPerPage)};
    }
    if (!google::protobuf::WebSafeBase64Unescape(page_token, request.mutable_start_after())) {
      co_return Error{ErrorCode::kInvalidArgument, "page_token is malformed"};
    }
    request.set_limit(limit);
    const Result<TakeIdPage> ids = co_await list_take_ids(request);
    if (!ids) co_return ids.error();
    TakePage page;
    page.manifests.resize(ids->take_ids.size());
    const auto load_manifest = [&](size_t index) -> Future<Status> {
      auto read = read_from_replica<pb::Manifest>(ids->take_ids[index], pb::ReadManifestRequest(),
                                                  request.user_hash());
      Result<pb::Manifest> manifest = co_await read;
      if (manifest) page.manifests[index] = std::move(*manifest);
      co_return manifest || manifest.has_error(ErrorCode::kNotFound) ? Status() : manifest.error();
    };
    const Status status =
        co_await run_concurrently(ids->take_ids.size(), kTakeConcurrency, load_manifest);
    if (!status) co_return status.error();
    // A replica that is behind still lists deleted takes and erased users.
    std::erase_if(page.manifests, std::not_fn(&pb::Manifest::has_description));
    google::protobuf::WebSafeBase64Escape(ids->last_sort_key, &page.next_page_token);
    co_return page;
  }

  StoreTransport transport_;
  Environment environment_;
  PlacementCache placement_;
};

}  // namespace

std::unique_ptr<StoreClient> create_store_client(Environment environment) {
  return std::make_unique<QuorumStoreClient>(environment);
}

}  // namespace cuckoo::store
