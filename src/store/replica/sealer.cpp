#include "store/replica/sealer.h"

#include "base/log.h"
#include "cluster/keys.h"

namespace cuckoo::store {
namespace {

constexpr size_t kMaxConcurrentSeals = 256;
/// A round that finds another attempt's winner in the key commits that one instead.
constexpr int kMaxSealRounds = 3;

Error make_contention_error() {
  return {ErrorCode::kUnavailable, "another store is finishing the take"};
}

/// A member whose user id the description lacks keeps the hash that `previous_state` has.
void add_users(const pb::Manifest& manifest, const pb::TakeState& previous_state,
               pb::TakeState& state) {
  for (const pb::Participant& participant : manifest.description().participants()) {
    if (participant.user_id().empty()) continue;
    pb::TakeState::User& user = *state.add_users();
    user.set_member_id(participant.member_id());
    user.set_user_hash(hash_user_id(participant.user_id()));
  }
  add_missing_users(previous_state, state);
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
  Result<BlobKeys> acknowledged_keys = decode_blob_runs(request.acknowledged_chunks());
  if (!acknowledged_keys) co_return acknowledged_keys.error();
  auto attempt = seal_take(
      take_id, {std::move(*request.mutable_description()), std::move(*acknowledged_keys)});
  const Status status = co_await attempt;
  co_return make_response<pb::Empty>(status);
}

Future<Status> Sealer::seal_take(TakeId take_id, WriterDeclaration declaration) {
  while (attempts_.contains(take_id)) {
    auto outcome = attempts_[take_id].emplace_back().get_future();
    const Status status = co_await outcome;
    if (!status) co_return status;
  }
  if (attempts_.size() == kMaxConcurrentSeals) {
    co_return Error{ErrorCode::kUnavailable, "the store is sealing too many takes"};
  }
  attempts_.try_emplace(take_id);
  auto attempt = attempt_seal(take_id, std::move(declaration));
  const Status status = co_await attempt;
  const auto waiters = attempts_.extract(take_id);
  for (const Promise<Status>& waiter : waiters.mapped()) waiter.resolve(status);
  co_return status;
}

Future<Status> Sealer::attempt_seal(TakeId take_id, WriterDeclaration declaration) {
  // The key is opened before the fence and deleted after the commit. An attempt that starts after
  // another has won therefore finds the winner either in the key or on the replicas.
  const std::string key = kSealPrefix + format_take_id(take_id);
  for (int round = 0; round < kMaxSealRounds; ++round) {
    Result<cluster::KeyValue> seal_key = co_await open_seal_key(key);
    if (!seal_key) co_return seal_key.error();
    Result<pb::TakeState> winner;
    const bool is_decided = winner->ParseFromString(seal_key->value) && !is_open(*winner);
    if (!is_decided) winner = co_await choose_manifest(take_id, *seal_key, declaration);
    if (!winner) co_return winner.error();
    const Status status = co_await commit_state(*seal_key, *winner);
    if (!status || !is_decided) co_return status;
  }
  co_return make_contention_error();
}

Future<Status> Sealer::commit_state(cluster::KeyValue seal_key, pb::TakeState state) {
  const QuorumCaller caller = replica_.make_caller();
  const Status status = co_await caller.write_state(state);
  if (!status) co_return status;
  ++sealed_take_count_;
  // The condition protects the decision of a later revision. If this fails, the next attempt or the
  // sweep of orphaned takes repeats it.
  cluster::Transaction deletion{.conditions = {{seal_key.key, seal_key.revision}},
                                .deletes = {seal_key.key}};
  if (state.revision() > 1)
    deletion.deletes.push_back(
        cluster::get_revision_key(to_take_id(state.take()), state.revision()));
  replica_.environment.key_value_store.commit(deletion);
  co_return status;
}

Future<Result<cluster::KeyValue>> Sealer::open_seal_key(std::string key) {
  // The sweep of stale seals deletes a key that is created late.
  const cluster::Transaction creation{
      .conditions = {{key, 0}}, .puts = {{key, ""}}, .is_late_creation_safe = true};
  const auto revision = co_await replica_.environment.key_value_store.commit(creation);
  if (revision) co_return cluster::KeyValue{key, "", *revision};
  if (!revision.has_error(ErrorCode::kConflict)) co_return revision.error();
  auto entry = co_await replica_.environment.key_value_store.get(key);
  if (entry && entry->revision == 0) entry = co_await open_seal_key(key);
  co_return entry;
}

Future<Status> Sealer::load_base(pb::TakeState state, BlobKeys acknowledged_keys,
                                 AssemblyInput& input) {
  BlobKeys own_keys;
  const auto read_base = [&](DiskReader& reader) {
    input.base = read_sealed_take(reader, state);
    own_keys = list_unreferenced_blobs(reader, state);
  };
  Status status = co_await replica_.run_read(read_base);
  if (status && !input.base) {
    const BlobKeys manifest_keys(1, make_manifest_key(state.manifest_id()));
    status = co_await repairer_.restore_blobs(input.take_id, manifest_keys);
    if (status) status = co_await replica_.run_read(read_base);
  }
  if (!status) co_return status;
  if (!input.base) co_return Error{ErrorCode::kUnavailable, "a copied manifest is missing"};
  erase_members(input.base->manifest, input.erased_member_ids);
  input.base_manifest_id = state.manifest_id();
  acknowledged_keys = subtract_keys(acknowledged_keys, input.base->lost_keys);
  input.new_keys = subtract_keys(
      unite_keys(unite_keys(input.new_keys, own_keys), acknowledged_keys), input.base->chunk_keys);
  co_return status;
}

Future<Result<pb::TakeState>> Sealer::choose_manifest(TakeId take_id, cluster::KeyValue& seal_key,
                                                      WriterDeclaration declaration) {
  Result<FencedTake> fenced = co_await fence_replicas(take_id);
  if (!fenced) co_return fenced.error();
  const pb::TakeState& previous = fenced->state;
  if (previous.is_deleted()) co_return previous;
  AssemblyInput input{.take_id = take_id,
                      .new_keys = std::move(fenced->keys),
                      .description = std::move(declaration.description)};
  input.erased_member_ids.assign(previous.erased_member_ids().begin(),
                                 previous.erased_member_ids().end());
  if (is_readable(previous)) {
    const Status status = co_await load_base(previous, declaration.acknowledged_keys, input);
    if (!status) co_return status.error();
  } else {
    input.new_keys = unite_keys(input.new_keys, declaration.acknowledged_keys);
  }
  std::erase_if(input.new_keys, std::mem_fn(&BlobKey::is_manifest));
  if (!input.has_news()) co_return previous;

  auto assembly = assembler_.assemble_take(std::move(input));
  Result<SealedTake> sealed = co_await assembly;
  if (!sealed) co_return sealed.error();
  auto proposal = propose_manifest(previous, std::move(*sealed));
  Result<pb::TakeState> state = co_await proposal;
  if (!state) co_return state;
  state->set_sealed_unix_ms(is_readable(previous) ? previous.sealed_unix_ms()
                                                  : fenced->wall_time_unix_ms);
  cluster::Transaction decision{.conditions = {{seal_key.key, seal_key.revision}},
                                .puts = {{seal_key.key, state->SerializeAsString()}}};
  if (state->revision() > get_revision(previous))
    decision.puts.push_back({cluster::get_revision_key(take_id, state->revision()), ""});
  const auto revision = co_await replica_.environment.key_value_store.commit(decision);
  if (revision.has_error(ErrorCode::kConflict)) co_return make_contention_error();
  if (!revision) co_return revision.error();
  seal_key.revision = *revision;
  co_return state;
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
  FencedTake fenced{make_take_message<pb::TakeState>(take_id)};
  for (const auto& [index, response] : *answers) {
    const Result<BlobKeys> keys = decode_blob_runs(response.blobs());
    if (!keys) co_return keys.error();
    fenced.state = merge_states(fenced.state, response.state());
    fenced.keys = unite_keys(fenced.keys, *keys);
    fenced.wall_time_unix_ms = std::max(fenced.wall_time_unix_ms, response.wall_time_unix_ms());
  }
  co_return fenced;
}

Future<Result<pb::TakeState>> Sealer::propose_manifest(pb::TakeState previous_state,
                                                       SealedTake sealed) {
  const TakeId take_id = to_take_id(previous_state.take());
  auto request = make_take_message<pb::ProposeRequest>(take_id);
  request.set_manifest_id(compute_content_id(encode_manifest_blob(sealed, take_id, 0)));
  request.set_manifest_blob(encode_manifest_blob(sealed, take_id, request.manifest_id()));
  const QuorumCaller caller = replica_.make_caller();
  const Status status = co_await caller.write_to_quorum(take_id.room_id, request);

  auto state = make_take_message<pb::TakeState>(take_id);
  state.set_manifest_id(request.manifest_id());
  state.set_manifest_index(sealed.manifest_index);
  state.set_revision(sealed.manifest.revision());
  *state.mutable_erased_member_ids() = previous_state.erased_member_ids();
  state.set_started_unix_ms(sealed.manifest.description().started_unix_ms());
  state.set_is_recovered(sealed.manifest.is_recovered());
  add_users(sealed.manifest, previous_state, state);
  co_return make_response(status, std::move(state));
}

Future<Result<pb::Empty>> Sealer::accept_proposal(pb::ProposeRequest request) {
  const TakeId take_id = to_take_id(request.take());
  const auto sealed = parse_manifest_blob(request.manifest_blob(), take_id, request.manifest_id());
  if (!sealed) co_return Error{ErrorCode::kInvalidArgument, "manifest_blob is malformed"};
  BlobKeys missing_keys;
  const auto write_manifest = [&](DiskTransaction& transaction) {
    const pb::TakeState state = apply_fence(transaction, take_id);
    write_take_blob(transaction, state, make_manifest_key(request.manifest_id()),
                    request.manifest_blob());
    if (state.is_deleted()) return;
    missing_keys = subtract_keys(sealed->list_referenced_keys(), list_blobs(transaction, take_id));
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
