#include "store/replica/sealer.h"

#include "base/log.h"
#include "cluster/feed_events.h"
#include "cluster/keys.h"

namespace cuckoo::store {
namespace {

constexpr size_t kMaxConcurrentSeals = 256;
/// A round that finds another attempt's winner in the key commits that one instead.
constexpr int kMaxSealRounds = 3;
/// The low bits of a seal id, which tell those of one millisecond apart.
constexpr int kSealIdSuffixBits = 20;

Error make_contention_error() {
  return {ErrorCode::kUnavailable, "another store is finishing the take"};
}

bool reaches_write_quorum(Replica& replica, RoomId room_id) {
  const pb::PlacementMap& map = *replica.get_placement().get_map();
  const size_t count =
      std::ranges::count_if(get_replicas(get_group(map, room_id)), [&](StoreIndex index) {
        return !replica.get_unresponsive_addresses().contains(map.stores(index).address());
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

Sealer::Sealer(Replica& replica, Repairer& repairer) : replica_(replica), repairer_(repairer) {
  replica.add_handler(*this, &Sealer::handle_seal_request);
  replica.add_handler(*this, &Sealer::accept_proposal);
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
  // The mixer then asks another replica, without waiting for this one's calls to time out.
  if (!reaches_write_quorum(replica_, take_id.room_id))
    co_return Error{ErrorCode::kUnavailable, "the store cannot reach two of the take's replicas"};
  // The key is opened before the fence and deleted after the commit. An attempt that starts after
  // another has won therefore finds the winner either in the key or on the replicas.
  const std::string key = kSealPrefix + format_take_id(take_id);
  for (int round = 0; round < kMaxSealRounds; ++round) {
    Result<SealKey> seal_key = co_await open_seal_key(key);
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
    Future<> deletion = delete_seal_key(*seal_key, decision->state);
    if (!decision->is_inherited) co_return Status();
    co_await deletion;
  }
  co_return make_contention_error();
}

Future<> Sealer::delete_seal_key(SealKey seal_key, pb::TakeState state) {
  // The condition protects the decision of a later revision. If this fails, the next attempt or a
  // sweep repeats it.
  cluster::Transaction deletion{.conditions = {{seal_key.name, seal_key.revision}},
                                .deletes = {seal_key.name}};
  if (state.revision() > 1) {
    const Status status = co_await cluster::add_revision_event(
        replica_.environment.key_value_store, to_take_id(state.take()), state.revision(),
        replica_.environment.scheduler.get_wall_time(), deletion);
    if (!status) co_return {};
  }
  std::ignore = co_await replica_.environment.key_value_store.commit(deletion);
  co_return {};
}

uint64_t Sealer::create_seal_id(uint64_t highest_seal_id) {
  const uint64_t unix_ms =
      std::max<int64_t>(to_unix_ms(replica_.environment.scheduler.get_wall_time()), 0);
  const uint64_t suffix =
      (replica_.get_incarnation() + ++opened_key_count_) % (uint64_t{1} << kSealIdSuffixBits);
  return std::max(unix_ms, (highest_seal_id >> kSealIdSuffixBits) + 1) << kSealIdSuffixBits |
         suffix;
}

Future<Result<Sealer::SealKey>> Sealer::open_seal_key(std::string name) {
  SealKey seal_key{name};
  seal_key.state.mutable_proposal()->set_seal_id(create_seal_id(0));
  // The sweep of stale seals deletes a key that is created late.
  const cluster::Transaction creation{.is_late_creation_safe = true};
  const Status status = co_await update_seal_key(seal_key, creation);
  if (status) co_return seal_key;
  if (!status.has_error(ErrorCode::kConflict)) co_return status.error();
  const auto entry = co_await replica_.environment.key_value_store.get(name);
  if (!entry) co_return entry.error();
  if (entry->revision == 0) co_return co_await open_seal_key(name);
  seal_key.revision = entry->revision;
  if (!entry->value.empty() && !seal_key.state.ParseFromString(entry->value))
    seal_key.state.Clear();
  co_return seal_key;
}

Future<Status> Sealer::update_seal_key(SealKey& seal_key, cluster::Transaction transaction) {
  transaction.conditions.push_back({seal_key.name, seal_key.revision});
  transaction.puts.insert(transaction.puts.begin(),
                          {seal_key.name, seal_key.state.SerializeAsString()});
  const auto revision = co_await replica_.environment.key_value_store.commit(transaction);
  if (!revision) co_return revision.error();
  seal_key.revision = *revision;
  seal_key.is_owned = true;
  co_return Status();
}

Future<Result<SealedTake>> Sealer::load_manifest(TakeId take_id, uint64_t manifest_id) {
  std::optional<SealedTake> sealed;
  const auto read_own_copy = [&](DiskReader& reader) {
    sealed = read_manifest(reader, take_id, manifest_id);
  };
  Status status = co_await replica_.run_read(read_own_copy);
  if (status && !sealed) {
    const BlobKeys manifest_keys(1, make_manifest_key(manifest_id));
    status = co_await repairer_.restore_blobs(take_id, manifest_keys, CopyPurpose::kSeal);
    if (status) status = co_await replica_.run_read(read_own_copy);
  }
  if (!status) co_return status.error();
  if (!sealed) co_return Error{ErrorCode::kUnavailable, "a copied manifest is missing"};
  co_return std::move(*sealed);
}

Future<Result<SealedTake>> Sealer::load_proposal(pb::TakeState state) {
  const TakeId take_id = to_take_id(state.take());
  Result<SealedTake> sealed = co_await load_manifest(take_id, state.proposal().manifest_id());
  if (!sealed) co_return sealed;
  BlobKeys missing_keys;
  const auto verify_new_chunks = [&](DiskReader& reader) {
    for (const BlobKey& key : sealed->chunk_keys) {
      if (get_manifest_index(sealed->late_chunks, key) == sealed->manifest_index &&
          !read_intact_blob(reader, take_id, key))
        missing_keys.push_back(key);
    }
  };
  Status status = co_await replica_.run_read(verify_new_chunks);
  if (status) status = co_await repairer_.restore_blobs(take_id, missing_keys, CopyPurpose::kSeal);
  co_return make_response(status, std::move(*sealed));
}

Future<Status> Sealer::load_base(pb::TakeState state, BlobKeys acknowledged_keys,
                                 AssemblyInput& input) {
  Result<SealedTake> base = co_await load_manifest(input.take_id, state.manifest_id());
  if (!base) co_return base.error();
  input.base = std::move(*base);
  BlobKeys own_keys;
  const auto list_own_keys = [&](DiskReader& reader) {
    own_keys = list_unreferenced_blobs(reader, state);
  };
  const Status status = co_await replica_.run_read(list_own_keys);
  if (!status) co_return status;
  erase_members(input.base->manifest, input.erased_member_ids);
  input.base_manifest_id = state.manifest_id();
  acknowledged_keys = subtract_keys(acknowledged_keys, input.base->lost_keys);
  input.new_keys = subtract_keys(
      unite_keys(unite_keys(input.new_keys, own_keys), acknowledged_keys), input.base->chunk_keys);
  co_return status;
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
    const Status status = co_await load_base(previous, declaration.acknowledged_keys, input);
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
    const Result<SealedTake> sealed = co_await load_proposal(previous);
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

Future<Result<pb::TakeState>> Sealer::decide_new_manifest(const FencedTake& fenced,
                                                          AssemblyInput input, SealKey& seal_key) {
  const TakeId take_id = input.take_id;
  auto assembly = assembler_.assemble_take(std::move(input));
  const Result<SealedTake> sealed = co_await assembly;
  if (!sealed) co_return sealed.error();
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
    if (status) status = co_await update_seal_key(seal_key, takeover);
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
  // No erasure reaches etcd's files, and the replicas have the users from the proposal.
  seal_key.state = state;
  add_users(sealed.manifest, previous, state);
  log_stems_without_user(sealed.manifest, state);
  cluster::Transaction decision;
  if (is_readable(previous) && state.revision() > get_revision(previous))
    decision.puts.push_back({cluster::get_revision_key(take_id, state.revision()), ""});
  status = co_await update_seal_key(seal_key, decision);
  co_return make_response(status, std::move(state));
}

Future<Result<Sealer::FencedTake>> Sealer::fence_with_highest_id(TakeId take_id, SealKey& seal_key,
                                                                 bool freezes_take) {
  for (int round = 0; round < kMaxSealRounds; ++round) {
    const uint64_t seal_id = seal_key.state.proposal().seal_id();
    Result<FencedTake> fenced = co_await fence_replicas(take_id, seal_id, freezes_take);
    if (!fenced || fenced->state.fenced_seal_id() <= seal_id) co_return fenced;
    seal_key.state.mutable_proposal()->set_seal_id(create_seal_id(fenced->state.fenced_seal_id()));
    const cluster::Transaction takeover;
    const Status status = co_await update_seal_key(seal_key, takeover);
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

Future<Result<pb::WriteResponse>> Sealer::accept_proposal(pb::ProposeRequest request) {
  const TakeId take_id = to_take_id(request.take());
  const auto sealed = parse_manifest_blob(request.manifest_blob(), take_id, request.manifest_id());
  if (!sealed) co_return Error{ErrorCode::kInvalidArgument, "manifest_blob is malformed"};
  *request.mutable_state()->mutable_take() = request.take();
  const bool can_copy = !request.spares_full_stores() || !replica_.is_full();
  BlobKeys missing_keys;
  const uint64_t seal_id = request.state().fenced_seal_id();
  bool is_outranked = false;
  const auto merge_state = [&](DiskTransaction& transaction) {
    is_outranked = seal_id != 0 && read_state(transaction, take_id).fenced_seal_id() > seal_id;
    if (!is_outranked) apply_state(transaction, request.state());
  };
  const auto write_manifest = [&](DiskTransaction& transaction) {
    const pb::TakeState state = apply_fence(transaction, take_id, seal_id);
    if (state.is_deleted()) return;
    missing_keys = subtract_keys(sealed->list_referenced_keys(), list_blobs(transaction, take_id));
    if (!missing_keys.empty() && !can_copy) return;
    write_take_blob(transaction, state, make_manifest_key(request.manifest_id()),
                    request.manifest_blob());
    if (missing_keys.empty()) merge_state(transaction);
  };
  const uint64_t incarnation = replica_.get_incarnation();
  Status status = replica_.check_epoch(take_id.room_id, request.group_epoch());
  if (status) status = replica_.check_counted(take_id.room_id);
  if (status) status = co_await replica_.run_write(write_manifest);
  if (status && !missing_keys.empty()) {
    if (!can_copy) co_return Error{ErrorCode::kNoCapacity, "the store's disk is full"};
    status = co_await repairer_.restore_blobs(take_id, missing_keys, CopyPurpose::kSeal);
    if (status) status = co_await replica_.run_write(merge_state);
  }
  if (status)
    status = replica_.check_unchanged(incarnation, take_id.room_id, request.group_epoch());
  if (status && is_outranked) co_return make_contention_error();
  pb::WriteResponse response;
  *response.mutable_process_numbers() = replica_.list_process_numbers(take_id.room_id);
  co_return make_response(status, std::move(response));
}

}  // namespace cuckoo::store
