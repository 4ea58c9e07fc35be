#include "store/replica/sealer.h"

#include "base/log.h"
#include "cluster/feed_events.h"
#include "cluster/keys.h"
#include "store/client/erasure_record.h"
#include "store/replica/proposal_service.h"

namespace cuckoo::store {
namespace {

constexpr size_t kMaxConcurrentSeals = 256;
/// Half of a mixer's timeout for the call. A refused seal goes to another replica, which has not
/// hashed the take while it was recorded.
constexpr Duration kMaxSealWait = 4s;
/// A round that finds another attempt's winner in the key commits that one instead.
constexpr int kMaxSealRounds = 3;

bool reaches_write_quorum(Replica& replica, RoomId room_id) {
  const pb::PlacementMap& map = *replica.placement.get_map();
  const size_t count =
      std::ranges::count_if(get_replicas(get_group(map, room_id)), [&](StoreIndex index) {
        return !replica.peers.unresponsive_addresses.contains(map.stores(index).address());
      });
  return count >= kWriteQuorum;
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
}

/// The room follows only the captures that are open at their take's seal, so no later command
/// would write a fence for the others.
void fence_ended_captures(const pb::TakeDescription& description, pb::TakeState& state) {
  if (!description.is_sealing() || state.is_deleted()) return;
  CaptureFences fences;
  for (const pb::Participant& participant : description.participants()) {
    if (participant.windows().empty() || !participant.windows().rbegin()->has_end_tick()) continue;
    pb::CaptureFence& fence = *fences.Add();
    fence.set_member_id(participant.member_id());
    fence.set_number(kFinalFenceNumber);
  }
  merge_capture_fences(fences, *state.mutable_capture_fences());
}

void log_stems_without_user(const pb::Manifest& manifest, const pb::TakeState& state) {
  for (const pb::Stem& stem : manifest.stems()) {
    if (has_user(state, stem.member_id())) continue;
    log_warning("member {} of take {} has no user id, so user erasure cannot find its stem",
                stem.member_id(), format_take_id(to_take_id(state.take())));
  }
}

}  // namespace

Sealer::Sealer(Replica& replica, BlobCopier& copier)
    : replica_(replica),
      loader_(replica, copier),
      assembler_(replica, copier),
      permits_(replica.environment.scheduler, kMaxConcurrentSeals) {
  replica.add_handler(*this, &Sealer::handle_seal_request);
  replica.add_handler(*this, &Sealer::finalize_take);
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

Future<Result<pb::Empty>> Sealer::finalize_take(pb::FinalizeTakeRequest request) {
  auto attempt = seal_take(to_take_id(request.take()), {.finalizes_take = true});
  const Status status = co_await attempt;
  co_return make_response<pb::Empty>(status);
}

Future<Status> Sealer::seal_take(TakeId take_id, WriterDeclaration declaration) {
  while (attempts_.contains(take_id)) {
    auto outcome = attempts_[take_id].emplace_back().get_future();
    const Status status = co_await outcome;
    if (!status) co_return status;
  }
  attempts_.try_emplace(take_id);
  Status status = Error{ErrorCode::kUnavailable, "the store is sealing too many takes"};
  const bool has_permit = co_await permits_.acquire_permit(kMaxSealWait);
  if (has_permit) {
    auto attempt = attempt_seal(take_id, std::move(declaration));
    status = co_await attempt;
    permits_.release_permit();
  }
  const auto waiters = attempts_.extract(take_id);
  for (const Promise<Status>& waiter : waiters.mapped()) waiter.resolve(status);
  co_return status;
}

Future<Status> Sealer::attempt_seal(TakeId take_id, WriterDeclaration declaration) {
  // The mixer then asks another replica, without waiting for this one's calls to time out.
  if (!reaches_write_quorum(replica_, take_id.room_id))
    co_return Error{ErrorCode::kUnavailable, "the store cannot reach two of the take's replicas"};
  // The key is opened before the fence and deleted after the commit. An attempt that starts after
  // another has won therefore finds the winner either in the key or on the replicas.
  const std::string key = kSealPrefix + format_take_id(take_id);
  for (int round = 0; round < kMaxSealRounds; ++round) {
    Result<SealKey> seal_key = co_await seal_keys_.open_key(key);
    if (!seal_key) co_return seal_key.error();
    Result<Decision> decision = Decision{seal_key->state, true};
    if (is_open(seal_key->state))
      decision = co_await choose_manifest(take_id, *seal_key, declaration);
    if (decision.has_error(ErrorCode::kConflict)) break;
    if (!decision) co_return decision.error();
    if (declaration.description) fence_ended_captures(*declaration.description, decision->state);
    const QuorumCaller caller = replica_.make_caller();
    const Status status = co_await caller.write_state(decision->state);
    if (!status) co_return status;
    ++sealed_take_count_;
    Future<> deletion = seal_keys_.delete_key(*seal_key, decision->state);
    if (!decision->is_inherited) co_return Status();
    co_await deletion;
  }
  co_return make_contention_error();
}

Future<Result<Sealer::Decision>> Sealer::choose_manifest(TakeId take_id, SealKey& seal_key,
                                                         WriterDeclaration declaration) {
  Result<FencedTake> fenced =
      co_await fence_with_highest_id(take_id, seal_key, declaration.finalizes_take);
  if (!fenced) co_return fenced.error();
  const pb::TakeState& previous = fenced->state;
  if (previous.is_deleted()) co_return Decision{previous};
  AssemblyInput input{.take_id = take_id,
                      .new_keys = std::move(fenced->keys),
                      .description = std::move(declaration.description),
                      .revision_floor = fenced->revision_floor,
                      .is_final = declaration.finalizes_take};
  input.erased_member_ids.assign(previous.erased_member_ids().begin(),
                                 previous.erased_member_ids().end());
  if (is_readable(previous)) {
    const Status status =
        co_await loader_.load_base(previous, declaration.acknowledged_keys, input);
    if (!status) co_return status.error();
  } else {
    input.new_keys = unite_keys(input.new_keys, declaration.acknowledged_keys);
  }
  std::erase_if(input.new_keys, std::mem_fn(&BlobKey::is_manifest));
  if (!input.needs_manifest()) co_return Decision{previous};

  // A proposal under an earlier key may have won before etcd lost its data, and be on one replica
  // that the fence has missed. No other manifest outranks a winner.
  pb::TakeState::Proposal proposal = previous.proposal();
  if (previous.has_proposal() &&
      (proposal.seal_id() != seal_key.state.proposal().seal_id() || proposal.is_inherited() ||
       proposal.ballot() > seal_key.revision)) {
    proposal.set_is_inherited(true);
    const Result<SealedTake> sealed = co_await loader_.load_proposal(previous);
    // Below the floor, a rollback can have hidden another winner with the same number.
    if (sealed && sealed->manifest_index >= input.get_min_number(sealed->manifest)) {
      const Result<pb::TakeState> state =
          co_await decide_manifest(*fenced, *sealed, proposal, seal_key);
      if (!state) co_return state.error();
      co_return Decision{*state, true};
    }
    if (!sealed && !sealed.has_error(ErrorCode::kDataLoss)) co_return sealed.error();
  }
  auto decision = decide_new_manifest(*fenced, std::move(input), seal_key);
  const Result<pb::TakeState> state = co_await decision;
  if (!state) co_return state.error();
  co_return Decision{*state};
}

Future<Result<pb::TakeState>> Sealer::decide_new_manifest(FencedTake fenced, AssemblyInput input,
                                                          SealKey& seal_key) {
  const TakeId take_id = input.take_id;
  auto assembly = assembler_.assemble_take(std::move(input));
  Result<SealedTake> sealed = co_await assembly;
  if (!sealed) co_return sealed.error();
  if (!is_readable(fenced.state)) {
    pb::ClusterPosition key_position;
    key_position.set_cluster_id(replica_.environment.etcd_guard.get_cluster_id());
    key_position.set_incarnation(replica_.environment.etcd_guard.get_incarnation());
    key_position.set_revision(seal_key.revision);
    pb::TakeDescription& description = *sealed->manifest.mutable_description();
    *fenced.state.mutable_end_position() = compute_end_position(description.origin(), key_position);
    description.clear_origin();
  }
  pb::TakeState::Proposal proposal;
  // Not that of `sealed`: a proposal must not outlive a rival that wins with a lower index.
  proposal.set_manifest_index(is_readable(fenced.state) ? fenced.state.manifest_index() + 1 : 0);
  proposal.set_manifest_id(compute_content_id(encode_manifest_blob(*sealed, take_id, 0)));
  co_return co_await decide_manifest(fenced, *sealed, proposal, seal_key);
}

Future<Result<pb::TakeState>> Sealer::decide_manifest(const FencedTake& fenced,
                                                      const SealedTake& sealed,
                                                      pb::TakeState::Proposal proposal,
                                                      SealKey& seal_key) {
  proposal.set_seal_id(seal_key.state.proposal().seal_id());
  proposal.clear_ballot();
  if (!seal_key.is_owned) {
    // Taking over the key defeats its owner. The chunks are copied first, so that this attempt
    // has less left to do than the next one that could defeat it.
    Status status = co_await propose_manifest(fenced, sealed, proposal);
    const cluster::Transaction takeover;
    if (status) status = co_await seal_keys_.update_key(seal_key, takeover);
    if (!status) co_return status.error();
  }
  proposal.set_ballot(seal_key.revision);
  Status status = co_await propose_manifest(fenced, sealed, proposal);
  if (!status) co_return status.error();
  const pb::TakeState& previous = fenced.state;
  const TakeId take_id = to_take_id(previous.take());
  auto state = make_take_message<pb::TakeState>(take_id);
  state.set_manifest_id(proposal.manifest_id());
  state.set_manifest_index(sealed.manifest_index);
  state.set_revision(sealed.manifest.revision());
  *state.mutable_erased_member_ids() = previous.erased_member_ids();
  state.set_started_unix_ms(sealed.manifest.description().started_unix_ms());
  state.set_sealed_unix_ms(is_readable(previous) ? previous.sealed_unix_ms()
                                                 : fenced.wall_time_unix_ms);
  state.set_is_recovered(sealed.manifest.is_recovered());
  if (previous.has_end_position()) *state.mutable_end_position() = previous.end_position();
  // No erasure reaches etcd's files, and the replicas have the users from the proposal.
  seal_key.state = state;
  add_users(sealed.manifest, previous, state);
  log_stems_without_user(sealed.manifest, state);
  cluster::Transaction decision;
  if (is_readable(previous) && state.revision() > get_revision(previous))
    decision.puts.push_back({cluster::get_revision_key(take_id, state.revision()), ""});
  status = co_await seal_keys_.update_key(seal_key, decision);
  co_return make_response(status, std::move(state));
}

Future<Result<Sealer::FencedTake>> Sealer::fence_with_highest_id(TakeId take_id, SealKey& seal_key,
                                                                 bool freezes_take) {
  for (int round = 0; round < kMaxSealRounds; ++round) {
    const uint64_t seal_id = seal_key.state.proposal().seal_id();
    Result<FencedTake> fenced = co_await fence_replicas(take_id, seal_id, freezes_take);
    if (!fenced || fenced->state.fenced_seal_id() <= seal_id) co_return fenced;
    seal_key.state.mutable_proposal()->set_seal_id(
        seal_keys_.create_seal_id(fenced->state.fenced_seal_id()));
    const cluster::Transaction takeover;
    const Status status = co_await seal_keys_.update_key(seal_key, takeover);
    if (!status) co_return status.error();
  }
  co_return make_contention_error();
}

Future<Result<Sealer::FencedTake>> Sealer::fence_replicas(TakeId take_id, uint64_t seal_id,
                                                          bool freezes_take) {
  const QuorumCaller caller = replica_.make_caller();
  const pb::PlacementGroup& group = get_group(caller.get_map(), take_id.room_id);
  auto request = make_take_message<pb::FenceRequest>(take_id);
  request.set_group_epoch(group.epoch());
  request.set_seal_id(seal_id);
  request.set_freezes_take(freezes_take);
  const auto is_sufficient = [&group](const pb::PlacementMap& map, const auto& answers) {
    return has_read_quorum(group, get_votes(map, answers));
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
    fenced.has_full_replica |= response.is_full();
    fenced.revision_floor = std::max(fenced.revision_floor, response.revision_floor());
    fenced.wall_time_unix_ms = std::max(fenced.wall_time_unix_ms, response.wall_time_unix_ms());
  }
  co_return fenced;
}

Future<Status> Sealer::propose_manifest(const FencedTake& fenced, const SealedTake& sealed,
                                        pb::TakeState::Proposal proposal) {
  const TakeId take_id = to_take_id(fenced.state.take());
  auto request = make_take_message<pb::ProposeRequest>(take_id);
  request.set_manifest_id(proposal.manifest_id());
  request.set_manifest_blob(encode_manifest_blob(sealed, take_id, request.manifest_id()));
  auto state = make_take_message<pb::TakeState>(take_id);
  if (proposal.ballot() != 0) *state.mutable_proposal() = proposal;
  add_users(sealed.manifest, fenced.state, state);
  *request.mutable_state() = merge_states(fenced.state, state);
  request.set_spares_full_stores(true);
  const QuorumCaller caller = replica_.make_caller();
  const Status status = co_await caller.write_to_quorum(take_id.room_id, request);
  if (status || !fenced.has_full_replica) co_return status;
  request.set_spares_full_stores(false);
  co_return co_await caller.write_to_quorum(take_id.room_id, request);
}

}  // namespace cuckoo::store
