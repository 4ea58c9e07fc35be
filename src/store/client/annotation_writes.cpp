#include "store/client/annotation_writes.h"

#include <fmt/core.h>

#include <ranges>

#include "store/client/take_annotations.h"
#include "store/client/take_catalog.h"

namespace cuckoo::store {
namespace {

constexpr int kSaveAttemptCount = 10;
constexpr Duration kMaxSaveRetryDelay = 1s;
/// A save that is overtaken by more saves than this cannot learn its outcome.
constexpr int kMaxFormerMixNonces = 32;

/// Returns the annotations that a read finds after `update` is merged.
Future<Result<TakeVersion>> merge_and_read(StoreClient& client, TakeId take_id,
                                           pb::TakeAnnotations update) {
  const Status status = co_await client.annotate_take(take_id, update);
  if (!status) co_return status.error();
  co_return co_await client.get_take_version(take_id);
}

/// Returns the update that makes `proposal` the saved mix after that of `current`.
pb::TakeAnnotations make_mix_decision(const pb::TakeAnnotations& current,
                                      const pb::MixProposal& proposal) {
  pb::TakeAnnotations update;
  update.set_mix(proposal.mix());
  *update.mutable_mix_ballot() = proposal.id();
  update.add_former_mix_nonces(current.mix_ballot().nonce());
  for (const uint64_t nonce :
       current.former_mix_nonces() | std::views::take(kMaxFormerMixNonces - 1))
    update.add_former_mix_nonces(nonce);
  return update;
}

/// Returns the nonce of the mix that replaced the one with `base_nonce`, if `current` still has it.
std::optional<uint64_t> find_successor_nonce(const pb::TakeAnnotations& current,
                                             uint64_t base_nonce) {
  uint64_t successor = current.mix_ballot().nonce();
  for (const uint64_t nonce : current.former_mix_nonces()) {
    if (nonce == base_nonce) return successor;
    successor = nonce;
  }
  return std::nullopt;
}

/// One call of save_mix().
///
/// The successor of each saved mix is decided by Disk Paxos on one register that only grows. An
/// attempt announces its ballot, and then proposes the proposal that it finds, or else its own mix.
/// If no higher ballot has appeared by then, every later attempt finds that proposal, so it is
/// decided, and only then written as the saved mix. models/mix_save.pml checks that.
struct MixSave {
  /// The proposal that this call has written, while another attempt can still decide it.
  struct PendingProposal {
    pb::MixBallot id;
    /// Identifies the mix that it would replace.
    uint64_t base_nonce = 0;
  };

  /// Returns the call's result if `current` determines it.
  std::optional<Status> find_outcome(const pb::TakeAnnotations& current) {
    if (pending) {
      if (current.mix_ballot().nonce() == pending->base_nonce) return std::nullopt;
      const std::optional<uint64_t> successor = find_successor_nonce(current, pending->base_nonce);
      if (!successor)
        return Error{ErrorCode::kUnknownOutcome, "too many other saves of the mix have followed"};
      if (*successor == pending->id.nonce()) return Status();
      pending.reset();
    }
    if (Status status = check_access ? check_access(current) : Status(); !status) return status;
    if (current.mix() == mix || accepts_current(current.mix())) return std::nullopt;
    return Error{ErrorCode::kConflict, "the saved mix has changed"};
  }

  /// The attempt that decided the proposal may not have reached the archive with it.
  Future<Result<bool>> confirm_outcome(Status outcome, pb::TakeAnnotations current) {
    if (outcome) outcome = co_await client.annotate_take(take_id, current);
    if (!outcome) co_return outcome.error();
    co_return true;
  }

  /// Returns true once the mix is saved, and false if the call needs another attempt.
  Future<Result<bool>> run_attempt() {
    Result<TakeVersion> version = co_await client.get_take_version(take_id);
    if (!version) co_return version.error();
    std::optional<Status> outcome = find_outcome(version->annotations);
    if (outcome) co_return co_await confirm_outcome(*outcome, version->annotations);
    pb::TakeAnnotations update;
    pb::MixBallot ballot;
    ballot.set_number(version->annotations.promised_ballot().number() + 1);
    ballot.set_nonce(client.get_catalog().get_environment().random() | 1);
    const auto is_own_ballot = [&](const pb::MixBallot& other) {
      return get_ballot_rank(other) == get_ballot_rank(ballot);
    };
    *update.mutable_promised_ballot() = ballot;
    version = co_await merge_and_read(client, take_id, update);
    if (!version) co_return version.error();
    outcome = find_outcome(version->annotations);
    if (outcome) co_return co_await confirm_outcome(*outcome, version->annotations);
    if (!is_own_ballot(version->annotations.promised_ballot())) co_return false;

    update = version->annotations;
    pb::MixProposal& proposal = *update.mutable_proposal();
    if (!proposal.has_id()) {
      if (!pending) pending = {ballot, update.mix_ballot().nonce()};
      proposal.set_mix(mix);
      *proposal.mutable_id() = pending->id;
    }
    *proposal.mutable_ballot() = ballot;
    version = co_await merge_and_read(client, take_id, update);
    if (!version) co_return version.error();
    if (!is_own_ballot(version->annotations.promised_ballot()) ||
        !is_own_ballot(version->annotations.proposal().ballot()))
      co_return false;
    const Status status =
        co_await client.annotate_take(take_id, make_mix_decision(update, proposal));
    if (!status) co_return status.error();
    co_return pending && pending->id.nonce() == proposal.id().nonce();
  }

  StoreClient& client;
  TakeId take_id;
  std::string mix;
  std::function<bool(const std::string&)> accepts_current;
  std::function<Status(const pb::TakeAnnotations&)> check_access;
  std::optional<PendingProposal> pending;
};

/// Returns an update that only repeats the generation of `current`.
pb::TakeAnnotations copy_link_generation(const pb::TakeAnnotations& current) {
  pb::TakeAnnotations update;
  update.set_link_generation(current.link_generation());
  *update.mutable_generation_nonces() = current.generation_nonces();
  return update;
}

}  // namespace

Future<Status> save_mix(StoreClient& client, TakeId take_id, std::string mix,
                        std::function<bool(const std::string&)> accepts_current,
                        std::function<Status(const pb::TakeAnnotations&)> check_access) {
  if (mix.size() > kMaxMixBytes) {
    co_return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("the mix takes {} bytes, and the limit is {}", mix.size(), kMaxMixBytes)};
  }
  const Environment& environment = client.get_catalog().get_environment();
  MixSave save{client, take_id, std::move(mix), std::move(accepts_current),
               std::move(check_access)};
  Error error{ErrorCode::kUnavailable, "other saves of the mix keep interfering"};
  for (int attempt_count = 1; attempt_count <= kSaveAttemptCount; ++attempt_count) {
    const Time start_time = environment.scheduler.now();
    const Result<bool> is_saved = co_await save.run_attempt();
    if (!is_saved) {
      error = is_saved.error();
      break;
    }
    if (*is_saved) co_return Status();
    // The competing attempt takes about as long as this one, with or without an archive.
    const Duration delay = std::min<Duration>(
        (environment.scheduler.now() - start_time) * attempt_count, kMaxSaveRetryDelay);
    co_await environment.scheduler.sleep_for(
        from_seconds(to_seconds(delay) * (1 + environment.random.draw_fraction())));
  }
  if (save.pending) {
    error.code = ErrorCode::kUnknownOutcome;
  } else if (error.code == ErrorCode::kUnknownOutcome) {
    error.code = ErrorCode::kUnavailable;
  }
  co_return error;
}

Future<Result<LinkGeneration>> confirm_link_generation(StoreClient& client, TakeId take_id) {
  const Result<TakeVersion> version = co_await client.get_take_version(take_id);
  if (!version) co_return version.error();
  const pb::TakeAnnotations update = copy_link_generation(version->annotations);
  Status status;
  if (update.link_generation() != 0) status = co_await client.annotate_take(take_id, update);
  if (status.has_error(ErrorCode::kUnknownOutcome))
    co_return Error{ErrorCode::kUnavailable, status.error().message};
  if (!status) co_return status.error();
  co_return LinkGeneration{update.link_generation(),
                           update.generation_nonces().empty() ? 0 : update.generation_nonces(0)};
}

Future<Status> revoke_link(StoreClient& client, TakeId take_id, uint32_t generation,
                           uint64_t link_id, uint64_t generation_nonce) {
  const Result<TakeVersion> version = co_await client.get_take_version(take_id);
  if (!version) co_return version.error();
  // Also written for a revoked link, because an earlier attempt may not have reached the archive.
  pb::TakeAnnotations update = copy_link_generation(version->annotations);
  if (!is_link_revoked(update, generation, link_id, generation_nonce))
    update.add_revoked_link_ids(link_id);
  if (!is_link_revoked(version->annotations, generation, link_id, generation_nonce) &&
      version->annotations.revoked_link_ids_size() >= kMaxRevokedLinks) {
    co_return Error{ErrorCode::kConflict,
                    fmt::format("{} links of the take are revoked one by one, which is the limit; "
                                "revoke all of its links instead",
                                kMaxRevokedLinks)};
  }
  co_return co_await client.annotate_take(take_id, update);
}

Future<Status> revoke_all_links(StoreClient& client, TakeId take_id) {
  const Result<TakeVersion> version = co_await client.get_take_version(take_id);
  if (!version) co_return version.error();
  pb::TakeAnnotations update;
  update.set_link_generation(version->annotations.link_generation() + 1);
  update.add_generation_nonces(client.get_catalog().get_environment().random() | 1);
  co_return co_await client.annotate_take(take_id, update);
}

}  // namespace cuckoo::store
