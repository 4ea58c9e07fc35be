#include "store/client/annotation_writes.h"

#include <fmt/core.h>

#include "store/client/take_annotations.h"
#include "store/client/take_catalog.h"

namespace cuckoo::store {
namespace {

constexpr int kSaveAttemptCount = 8;
constexpr Duration kSaveRetryDelay = 100ms;

/// Returns the annotations that a read finds after `update` is merged.
Future<Result<TakeVersion>> merge_and_read(StoreClient& client, TakeId take_id,
                                           pb::TakeAnnotations update) {
  const Status status = co_await client.annotate_take(take_id, update);
  if (!status) co_return status.error();
  co_return co_await client.get_take_version(take_id);
}

}  // namespace

// This is Disk Paxos on one register that only grows. An attempt announces its ballot before it
// reads the mix, and looks for a higher ballot after it has written its own. So of two attempts,
// either the higher one sees the lower one's mix, or the lower one does not succeed.
// models/mix_save.pml checks that.
Future<Status> save_mix(StoreClient& client, TakeId take_id, std::string mix,
                        std::function<bool(const std::string&)> accepts_current) {
  if (mix.size() > kMaxMixBytes) {
    co_return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("the mix takes {} bytes, and the limit is {}", mix.size(), kMaxMixBytes)};
  }
  const Environment& environment = client.get_catalog().get_environment();
  bool has_written_mix = false;
  const auto convert_error = [&](Error error) {
    // Before a deletion, readers can have seen the mix.
    if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kUnknownOutcome ||
        (has_written_mix && error.code == ErrorCode::kNotFound))
      error.code = has_written_mix ? ErrorCode::kUnknownOutcome : ErrorCode::kUnavailable;
    return error;
  };
  const auto is_replaceable = [&](const TakeVersion& version) {
    return version.annotations.mix() == mix || accepts_current(version.annotations.mix());
  };
  const Error conflict{ErrorCode::kConflict, "the saved mix has changed"};
  for (int attempt_count = 1; attempt_count <= kSaveAttemptCount; ++attempt_count) {
    Result<TakeVersion> version = co_await client.get_take_version(take_id);
    if (!version) co_return convert_error(version.error());
    if (!is_replaceable(*version)) co_return conflict;
    pb::TakeAnnotations update;
    pb::MixBallot& ballot = *update.mutable_promised_ballot();
    ballot.set_number(version->annotations.promised_ballot().number() + 1);
    ballot.set_nonce(environment.random());
    const auto is_highest_ballot = [&] {
      return get_ballot_rank(version->annotations.promised_ballot()) == get_ballot_rank(ballot);
    };
    version = co_await merge_and_read(client, take_id, update);
    if (!version) co_return convert_error(version.error());
    if (!is_replaceable(*version)) co_return conflict;
    if (is_highest_ballot()) {
      update.set_mix(mix);
      *update.mutable_mix_ballot() = ballot;
      has_written_mix = true;
      version = co_await merge_and_read(client, take_id, update);
      if (!version) co_return convert_error(version.error());
      if (is_highest_ballot()) co_return Status();
    }
    co_await environment.scheduler.sleep_for(from_seconds(
        to_seconds(kSaveRetryDelay) * attempt_count * (1 + environment.random.draw_fraction())));
  }
  co_return convert_error({ErrorCode::kUnavailable, "other saves of the mix keep interfering"});
}

Future<Result<uint32_t>> confirm_link_generation(StoreClient& client, TakeId take_id) {
  const Result<TakeVersion> version = co_await client.get_take_version(take_id);
  if (!version) co_return version.error();
  pb::TakeAnnotations update;
  update.set_link_generation(version->annotations.link_generation());
  Status status;
  if (update.link_generation() != 0) status = co_await client.annotate_take(take_id, update);
  if (status.has_error(ErrorCode::kUnknownOutcome))
    co_return Error{ErrorCode::kUnavailable, status.error().message};
  if (!status) co_return status.error();
  co_return update.link_generation();
}

Future<Status> revoke_link(StoreClient& client, TakeId take_id, uint32_t generation,
                           uint64_t link_id) {
  const Result<TakeVersion> version = co_await client.get_take_version(take_id);
  if (!version) co_return version.error();
  if (!is_link_revoked(version->annotations, generation, link_id) &&
      version->annotations.revoked_link_ids_size() >= kMaxRevokedLinks) {
    co_return Error{ErrorCode::kConflict,
                    fmt::format("{} links of the take are revoked one by one, which is the limit; "
                                "revoke all of its links instead",
                                kMaxRevokedLinks)};
  }
  // Also for a revoked link, because an earlier attempt may not have reached the archive.
  pb::TakeAnnotations update;
  update.set_link_generation(generation);
  update.add_revoked_link_ids(link_id);
  co_return co_await client.annotate_take(take_id, update);
}

Future<Status> revoke_all_links(StoreClient& client, TakeId take_id) {
  const Result<TakeVersion> version = co_await client.get_take_version(take_id);
  if (!version) co_return version.error();
  pb::TakeAnnotations update;
  update.set_link_generation(version->annotations.link_generation() + 1);
  co_return co_await client.annotate_take(take_id, update);
}

}  // namespace cuckoo::store
