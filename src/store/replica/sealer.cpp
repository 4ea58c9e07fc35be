#include "store/replica/sealer.h"

#include "base/log.h"
#include "protocol/crypto.h"

namespace cuckoo::store {
namespace {

constexpr size_t kMaxConcurrentSeals = 256;

/// Equal proposals get equal ids, so repeated attempts leave one blob.
uint64_t compute_manifest_id(const SealedTake& sealed, TakeId take_id) {
  const auto digest =
      protocol::compute_sha256(as_byte_span(encode_manifest_blob(sealed, take_id, 0)));
  std::string_view bytes = as_string_view(digest);
  return consume_big_endian<uint64_t>(bytes) | 1;
}

/// Succeeds if every store in `fences` still has the incarnation that answered. All the fences then
/// existed at one instant, so a store that loses its own afterwards copies another one's.
Future<Status> confirm_fences(QuorumCaller caller, TakeId take_id,
                              const Answers<pb::TakeStateResponse>& fences) {
  std::vector<StoreIndex> indexes;
  std::map<StoreIndex, uint64_t> incarnations;
  for (const auto& [index, response] : fences) {
    indexes.push_back(index);
    incarnations[index] = response.incarnation();
  }
  auto request = make_take_message<pb::TakeStateRequest>(take_id);
  request.set_group_epoch(get_group(caller.get_map(), take_id.room_id).epoch());
  const auto is_sufficient = [count = indexes.size()](const pb::PlacementMap&,
                                                      const auto& answers) {
    return answers.size() == count;
  };
  auto round = caller.call_stores<pb::TakeStateResponse>(indexes, request, is_sufficient);
  const auto answers = co_await round;
  if (!answers) co_return answers.error();
  for (const auto& [index, response] : *answers) {
    if (response.incarnation() == incarnations[index]) continue;
    co_return Error{ErrorCode::kUnavailable,
                    caller.get_map().stores(index).node_id() + " restarted after it was fenced"};
  }
  co_return Status();
}

/// A member whose user id the description lacks keeps the hash that `open_state` has.
void add_users(const pb::Manifest& manifest, const pb::TakeState& open_state,
               pb::TakeState& state) {
  for (const pb::Participant& participant : manifest.description().participants()) {
    if (participant.user_id().empty()) continue;
    pb::TakeState::User& user = *state.add_users();
    user.set_member_id(participant.member_id());
    user.set_user_hash(hash_user_id(participant.user_id()));
  }
  add_missing_users(open_state, state);
  for (const pb::Stem& stem : manifest.stems()) {
    if (has_user(state, stem.member_id())) continue;
    log_warning("member {} of take {} has no user id, so user erasure cannot find its stem",
                stem.member_id(), format_take_id(to_take_id(state.take())));
  }
}

}  // namespace

Sealer::Sealer(Replica& replica, Repairer& repairer) : replica_(replica), repairer_(repairer) {
  replica.add_handler(*this, &Sealer::handle_seal_request);
  replica.add_handler(*this, &Sealer::accept_proposal);
}

Future<Result<pb::Empty>> Sealer::handle_seal_request(pb::SealRequest request) {
  const TakeId take_id{request.description().room_id(), request.description().number()};
  auto attempt = seal_take(take_id, std::move(*request.mutable_description()));
  const Status status = co_await attempt;
  co_return make_response<pb::Empty>(status);
}

Future<Status> Sealer::seal_take(TakeId take_id, std::optional<pb::TakeDescription> description) {
  if (const auto attempt = attempts_.find(take_id); attempt != attempts_.end()) {
    auto outcome = attempt->second.emplace_back().get_future();
    co_return co_await outcome;
  }
  if (attempts_.size() == kMaxConcurrentSeals) {
    co_return Error{ErrorCode::kUnavailable, "the store is sealing too many takes"};
  }
  attempts_.try_emplace(take_id);
  auto attempt = attempt_seal(take_id, std::move(description));
  const Status status = co_await attempt;
  const auto waiters = attempts_.extract(take_id);
  for (const Promise<Status>& waiter : waiters.mapped()) waiter.resolve(status);
  co_return status;
}

Future<Status> Sealer::attempt_seal(TakeId take_id,
                                    std::optional<pb::TakeDescription> description) {
  // The key is opened before the fence and deleted after the commit. An attempt that starts after
  // another has won therefore finds the winner either in the key or on the replicas.
  const std::string key = kSealPrefix + format_take_id(take_id);
  const Result<cluster::KeyValue> seal_key = co_await open_seal_key(key);
  if (!seal_key) co_return seal_key.error();
  Result<pb::TakeState> winner;
  if (!winner->ParseFromString(seal_key->value) || is_open(*winner)) {
    winner = co_await choose_manifest(take_id, *seal_key, description);
  }
  if (!winner) co_return winner.error();
  const QuorumCaller caller = replica_.make_caller();
  const Status status = co_await caller.write_state(*winner);
  if (!status) co_return status;
  ++sealed_take_count_;
  // If this fails, the sweep of orphaned takes repeats it.
  replica_.environment.key_value_store.commit({.deletes = {key}});
  co_return status;
}

Future<Result<cluster::KeyValue>> Sealer::open_seal_key(std::string key) {
  const cluster::Transaction creation{.conditions = {{key, 0}}, .puts = {{key, ""}}};
  const auto revision = co_await replica_.environment.key_value_store.commit(creation);
  if (revision) co_return cluster::KeyValue{key, "", *revision};
  if (!revision.has_error(ErrorCode::kConflict)) co_return revision.error();
  auto entry = co_await replica_.environment.key_value_store.get(key);
  if (entry && entry->revision == 0) entry = co_await open_seal_key(key);
  co_return entry;
}

Future<Result<pb::TakeState>> Sealer::choose_manifest(
    TakeId take_id, cluster::KeyValue seal_key, std::optional<pb::TakeDescription> description) {
  Result<FencedTake> fenced = co_await fence_replicas(take_id);
  if (!fenced) co_return fenced.error();
  if (!is_open(fenced->state)) co_return fenced->state;
  auto assembly =
      assembler_.assemble_take(take_id, std::move(fenced->keys), std::move(description));
  Result<SealedTake> sealed = co_await assembly;
  if (!sealed) co_return sealed.error();
  auto proposal = propose_manifest(std::move(fenced->state), std::move(*sealed));
  const Result<pb::TakeState> state = co_await proposal;
  if (!state) co_return state;
  const cluster::Transaction decision{.conditions = {{seal_key.key, seal_key.revision}},
                                      .puts = {{seal_key.key, state->SerializeAsString()}}};
  const auto revision = co_await replica_.environment.key_value_store.commit(decision);
  if (revision.has_error(ErrorCode::kConflict)) {
    co_return Error{ErrorCode::kUnavailable, "another store is finishing the take"};
  }
  co_return revision ? state : revision.error();
}

Future<Result<Sealer::FencedTake>> Sealer::fence_replicas(TakeId take_id) {
  const QuorumCaller caller = replica_.make_caller();
  const pb::PlacementGroup& group = get_group(caller.get_map(), take_id.room_id);
  auto request = make_take_message<pb::FenceRequest>(take_id);
  request.set_group_epoch(group.epoch());
  // Two current replicas must be fenced even if the others are lost, as those may still be running.
  const auto is_sufficient = [&group](const pb::PlacementMap& map, const auto& answers) {
    const std::vector<Vote> votes = get_votes(answers);
    const size_t fenced_count = std::ranges::count_if(get_replicas(group), [&](StoreIndex index) {
      return std::ranges::count(votes, index, &Vote::store_index) != 0;
    });
    return fenced_count >= kWriteQuorum && has_read_quorum(map, group, votes, pb::TRUST_VERIFIED);
  };
  auto round =
      caller.call_stores<pb::TakeStateResponse>(get_holders(group), request, is_sufficient);
  const auto answers = co_await round;
  if (!answers) co_return answers.error();
  const Status status = co_await confirm_fences(caller, take_id, *answers);
  if (!status) co_return status.error();
  FencedTake fenced{make_take_message<pb::TakeState>(take_id)};
  for (const auto& [index, response] : *answers) {
    const Result<BlobKeys> keys = decode_blob_runs(response.blobs());
    if (!keys) co_return keys.error();
    fenced.state = merge_states(fenced.state, response.state());
    std::ranges::set_union(std::exchange(fenced.keys, {}), *keys, std::back_inserter(fenced.keys));
  }
  co_return fenced;
}

Future<Result<pb::TakeState>> Sealer::propose_manifest(pb::TakeState open_state,
                                                       SealedTake sealed) {
  const TakeId take_id = to_take_id(open_state.take());
  auto request = make_take_message<pb::ProposeRequest>(take_id);
  request.set_manifest_id(compute_manifest_id(sealed, take_id));
  request.set_manifest_blob(encode_manifest_blob(sealed, take_id, request.manifest_id()));
  const QuorumCaller caller = replica_.make_caller();
  const Status status = co_await caller.write_to_quorum(take_id.room_id, request);

  auto state = make_take_message<pb::TakeState>(take_id);
  state.set_manifest_id(request.manifest_id());
  state.set_started_unix_ms(sealed.manifest.description().started_unix_ms());
  state.set_is_recovered(sealed.manifest.is_recovered());
  add_users(sealed.manifest, open_state, state);
  co_return make_response(status, std::move(state));
}

Future<Result<pb::Empty>> Sealer::accept_proposal(pb::ProposeRequest request) {
  const TakeId take_id = to_take_id(request.take());
  const auto sealed = parse_manifest_blob(request.manifest_blob(), take_id, request.manifest_id());
  if (!sealed) co_return Error{ErrorCode::kInvalidArgument, "manifest_blob is malformed"};
  BlobKeys missing_keys;
  const auto write_manifest = [&](DiskTransaction& transaction) {
    const pb::TakeState state = apply_fence(transaction, take_id);
    write_copied_blob(transaction, state, make_manifest_key(request.manifest_id()),
                      request.manifest_blob());
    // Once the take is finished no other proposal can win, and repair completes the winner.
    if (is_open(state))
      missing_keys = subtract_keys(sealed->chunk_keys, list_blobs(transaction, take_id));
  };
  const uint64_t incarnation = replica_.get_incarnation();
  Status status = replica_.check_epoch(take_id.room_id, request.group_epoch());
  if (status) status = co_await replica_.run_write(write_manifest);
  if (status) status = co_await repairer_.restore_blobs(take_id, missing_keys);
  if (status)
    status = replica_.check_unchanged(incarnation, take_id.room_id, request.group_epoch());
  co_return make_response<pb::Empty>(status);
}

}  // namespace cuckoo::store
