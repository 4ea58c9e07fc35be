#include "archive/archive_guard.h"

#include <fmt/core.h>

#include "archive/archive.pb.h"
#include "archive/archive_reader.h"
#include "archive/layout.h"
#include "base/log.h"

namespace cuckoo::archive {
namespace {

constexpr Duration kBucketCheckInterval = 1min;
/// Without an archive. With one, each pass of the archiver repeats a check that is due.
constexpr Duration kDueCheckInterval = 5s;
/// Bounds the reads of etcd that requests to a refused bucket cause.
constexpr Duration kRefusalDuration = 200ms;
constexpr int kIdentityCheckAttemptCount = 4;
/// Matches archive/takes/ and archive/times/, whose entry is a take's first object.
const std::string kArchivedTakesPrefix = kArchivePrefix + "t";

Error make_other_bucket_error(const std::string& expected_id) {
  return {ErrorCode::kUnavailable,
          fmt::format("the object store is not the cluster's archive, whose {} has the id {}",
                      kIdentityKey, expected_id)};
}

std::string encode_identity(const std::string& bucket_id) {
  pb::ArchiveIdentity identity;
  identity.set_format_version(kFormatVersion);
  identity.set_id(bucket_id);
  return encode_document(identity);
}

}  // namespace

Result<std::string> parse_archive_id(std::string_view text) {
  pb::ArchiveIdentity identity;
  if (!parse_document(text, identity))
    return Error{ErrorCode::kDataLoss, fmt::format("object {} is corrupt", kIdentityKey)};
  if (identity.format_version() == kFormatVersion) return identity.id();
  return Error{ErrorCode::kConflict, fmt::format("the archive has format_version {}, expected {}",
                                                 identity.format_version(), kFormatVersion)};
}

ArchiveGuard::ArchiveGuard(Environment environment, store::TakeCatalog& catalog,
                           objects::ObjectStore* bucket, bool has_archive)
    : environment_(environment),
      catalog_(catalog),
      bucket_(bucket),
      has_archive_(has_archive),
      id_reads_(environment.scheduler, [this] { return read_bucket_id(record_.claim_id()); }),
      identity_checks_(environment.scheduler, [this] { return check_identity(); }),
      bucket_checks_(environment.scheduler, [this] { return check_identity_and_settings(); }),
      versioning_checks_(environment.scheduler, [this] { return bucket_->check_settings(); }),
      needs_registration_(has_archive),
      is_usable_(!has_archive) {
  if (!has_archive_) check_periodically();
}

Future<Result<objects::ObjectStore::Response>> ArchiveGuard::GuardedStore::send_request(
    Request request) {
  const Request::Kind kind = request.kind;
  const bool is_put = kind == Request::Kind::kPut || kind == Request::Kind::kPutIfAbsent;
  const bool is_write = is_put || kind == Request::Kind::kDelete;
  Status status = co_await guard_.require_identity(is_put);
  if (status && is_put && mode_ == Mode::kErasable) status = co_await guard_.check_bucket_if_due();
  if (!status) co_return to_unavailable(status.error());
  Result<Response> response = co_await guard_.bucket_->send_request(std::move(request));
  // Another bucket has none of the cluster's objects, so one that was found needs no confirmation.
  const bool needs_confirmation =
      response ? is_write || (kind == Request::Kind::kList && response->page.keys.empty())
               : response.has_error(ErrorCode::kNotFound);
  if (mode_ == Mode::kUnconfirmed || !needs_confirmation) co_return std::move(response);
  status = co_await guard_.confirm_identity();
  if (status) co_return std::move(response);
  co_return is_write ? store::to_unknown_outcome(status.error()) : status.error();
}

Future<Result<std::string>> ArchiveGuard::read_bucket_id(uint64_t claim_id) {
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<std::string> text = co_await bucket_->get_object(make_claim_key(claim_id));
    if (text.has_error(ErrorCode::kNotFound)) co_return std::string();
    if (!text) co_return to_unavailable(text.error());
    const Result<std::string> bucket_id = parse_archive_id(*text);
    if (bucket_id) co_return bucket_id;
    if (bucket_id.has_error(ErrorCode::kConflict)) record_refusal(bucket_id.error());
    if (!bucket_id.has_error(ErrorCode::kDataLoss) || attempt_count == 2)
      co_return to_unavailable(bucket_id.error());
  }
}

Future<Result<bool>> ArchiveGuard::has_object(std::string prefix) {
  const Result<objects::ObjectPage> page = co_await bucket_->list_objects(prefix, "", 1);
  if (!page) co_return page.error();
  co_return !page->keys.empty();
}

Future<Status> ArchiveGuard::check_no_take_has_moved() {
  pb::ListTakesRequest request;
  request.set_user_hash(store::kAllUsersHash);
  request.set_limit(1);
  const Result<store::TakeIdPage> page = co_await catalog_.list_take_ids(request);
  if (!page) co_return to_unavailable(page.error());
  if (!page->has_moved_takes) co_return Status();
  co_return Error{ErrorCode::kUnavailable,
                  "takes have moved, and etcd has no record of their object store, so an operator "
                  "must confirm this one (docs/runbooks/archive.md)"};
}

Future<Result<pb::ObjectStoreRecord>> ArchiveGuard::adopt_bucket(BucketRegistration registration,
                                                                 std::string bucket_id) {
  pb::ObjectStoreRecord record;
  if (bucket_id.empty() && !needs_registration_ && !registration.is_replacement_requested) {
    // An earlier release has stored songs and events without an identity.
    const Result<bool> is_used = co_await has_object("");
    if (!is_used) co_return is_used.error();
    if (!*is_used) co_return record;
  }
  if (!bucket_id.empty() && bucket_id == registration.record.id()) co_return registration.record;
  Status status;
  if (registration.map && !registration.is_replacement_requested)
    status = co_await check_no_take_has_moved();
  if (status && bucket_id.empty() && has_archive_)
    status = co_await bucket_->check_settings(kArchivePrefix);
  if (!status) co_return to_unavailable(status.error());
  // The cluster has no other bucket, so reads and deletions need no write to this one, which can be
  // full or read-only. Writes still wait for the claim.
  if (!has_archive_ && registration.record.id().empty() && record_.claim_id() == 0) {
    record_.set_id(bucket_id);
    initial_claim_id_ = 0;
    is_identity_confirmed_ = true;
  }
  if (bucket_id.empty()) {
    bucket_id = fmt::format("{:016x}", environment_.random());
    status = co_await bucket_->put_object_if_absent(kIdentityKey, encode_identity(bucket_id));
    if (!status) co_return status.error();
  }
  const Result<bool> has_takes = co_await has_object(kArchivedTakesPrefix);
  if (!has_takes) co_return has_takes.error();
  record.set_id(bucket_id);
  if (*has_takes) record.set_restore_id(environment_.random() | 1);
  co_return record;
}

Future<Status> ArchiveGuard::compare_with_record(pb::ObjectStoreRecord record,
                                                 std::string bucket_id) {
  Error error = make_other_bucket_error(record.id());
  if (bucket_id == record.id()) {
    const Result<std::string> claimed_id = co_await read_bucket_id(record.claim_id());
    if (!claimed_id) co_return claimed_id.error();
    if (*claimed_id == record.id()) co_return Status();
    error.message = fmt::format(
        "the object store is not the cluster's archive, but a former or outdated copy without {}",
        make_claim_key(record.claim_id()));
  }
  record_refusal(error);
  co_return error;
}

Future<Result<uint64_t>> ArchiveGuard::write_claim(std::string bucket_id) {
  const uint64_t claim_id = environment_.random() | 1;
  const Status status =
      co_await bucket_->put_object(make_claim_key(claim_id), encode_identity(bucket_id));
  if (!status) co_return status.error();
  // A claim that has gone to another bucket would lock every coordinator out of the right one.
  for (int count = 0; count < 2; ++count) {
    const Result<std::string> read_id = co_await read_bucket_id(count == 0 ? 0 : claim_id);
    if (!read_id) co_return read_id.error();
    if (*read_id != bucket_id) co_return make_other_bucket_error(bucket_id);
  }
  co_return claim_id;
}

Future<Status> ArchiveGuard::try_identity_check() {
  const Result<BucketRegistration> registration =
      co_await read_bucket_registration(environment_.key_value_store);
  if (!registration && (!bucket_ || record_.id().empty())) co_return registration.error();
  // While etcd is unreachable, the last record still tells whether the bucket is back.
  pb::ObjectStoreRecord record = registration ? registration->record : record_;
  if (!initial_claim_id_) initial_claim_id_ = record.claim_id();
  if (registration && registration->is_replacement_requested) record.Clear();
  if (!bucket_) {
    if (registration->is_replacement_requested) {
      // The placement map loses the record too, because the request does not outlast etcd's data.
      auto update = registration->plan_update(record, environment_.scheduler.get_wall_time());
      const auto revision = co_await environment_.key_value_store.commit(std::move(*update));
      if (!revision) co_return revision.error();
    }
    record_ = record;
    is_identity_confirmed_ = true;
    co_return Status();
  }
  const Result<std::string> bucket_id = co_await read_bucket_id(0);
  if (!bucket_id) co_return bucket_id.error();
  const bool is_adoption = record.id().empty();
  if (is_adoption) {
    const Result<pb::ObjectStoreRecord> adopted = co_await adopt_bucket(*registration, *bucket_id);
    if (!adopted) co_return adopted.error();
    record = *adopted;
  } else {
    const Status status = co_await compare_with_record(record, *bucket_id);
    // Also after a refusal, so that no confirmation accepts a former record's bucket.
    if (status || !is_identity_confirmed_) record_ = record;
    if (!status) co_return status;
    is_identity_confirmed_ = true;
    if (!registration) co_return registration.error();
  }
  if (!record.id().empty() && (is_adoption || !has_new_claim(record))) {
    const Result<uint64_t> claim_id = co_await write_claim(record.id());
    if (!claim_id) co_return claim_id.error();
    record.set_claim_id(*claim_id);
    if (is_adoption) record.set_adoption_id(*claim_id);
  }
  if (auto update = registration->plan_update(record, environment_.scheduler.get_wall_time())) {
    const auto revision = co_await environment_.key_value_store.commit(std::move(*update));
    if (!revision) co_return revision.error();
  }
  // A concurrent check can have registered the bucket since this one found it unused.
  if (!record.id().empty() || record_.id().empty()) record_ = record;
  is_identity_confirmed_ = true;
  co_return Status();
}

Future<Status> ArchiveGuard::check_identity() {
  // A concurrent check can win the identity's creation or its registration.
  for (int attempt_count = 1;; ++attempt_count) {
    const Status status = co_await try_identity_check();
    if (status) co_return status;
    if (!status.has_error(ErrorCode::kConflict) || attempt_count == kIdentityCheckAttemptCount)
      co_return to_unavailable(status.error());
  }
}

Future<Status> ArchiveGuard::check_conditional_writes() {
  // Not the identity, which this would copy into a bucket that has just been replaced.
  for (int attempt_count = 0; attempt_count < 2; ++attempt_count) {
    const Status status = co_await bucket_->put_object_if_absent(kProbeKey, "");
    if (!status) co_return status.has_error(ErrorCode::kConflict) ? Status() : status;
  }
  co_return Error{ErrorCode::kConflict, "the object store ignores If-None-Match"};
}

Future<Status> ArchiveGuard::check_identity_and_settings() {
  const Time start_time = environment_.scheduler.now();
  Status status = co_await identity_checks_.join_next_run();
  if (status && has_archive_) status = co_await check_conditional_writes();
  const std::string permanent_prefix = has_archive_ ? kArchivePrefix : "";
  if (status) status = co_await bucket_->check_settings(permanent_prefix);
  is_usable_ = status && is_identity_confirmed_;
  next_check_time_ = is_usable_ ? start_time + kBucketCheckInterval : Time::min();
  const std::string error = status ? "" : status.error().message;
  if (std::exchange(logged_error_, error) != error && !status) {
    log_error("{}the object store is unusable: {}",
              has_archive_ ? "takes stay on the stores, because " : "", error);
  }
  co_return status;
}

Future<Status> ArchiveGuard::check_bucket() { return bucket_checks_.join_next_run(); }

Future<Status> ArchiveGuard::check_bucket_if_due() {
  // Also if the record has changed, or the first placement map has appeared, which lacks it.
  const store::MapPointer map = catalog_.get_map();
  if (environment_.scheduler.now() < next_check_time_ &&
      (!map || map->object_store().claim_id() == record_.claim_id()))
    return make_ready_future(Status());
  return check_bucket();
}

Detached ArchiveGuard::check_periodically() {
  // The first check needs etcd, so it must not be left to the first read or removal.
  co_await environment_.scheduler.sleep_for(0s);
  std::ignore = identity_checks_.join_next_run();
  bool was_empty = false;
  for (Duration delay = 1s;; delay = kDueCheckInterval) {
    co_await environment_.scheduler.sleep_for(delay);
    if (!bucket_) {
      if (!is_identity_confirmed_ || !record_.id().empty() || is_other_record_in_map())
        std::ignore = co_await identity_checks_.join_next_run();
      continue;
    }
    // Nothing depends on an empty bucket until a coordinator writes to it, which registers it.
    if (record_.id().empty() && !is_other_record_in_map() && is_usable_ && is_identity_confirmed_) {
      if (was_empty) continue;
      const Result<bool> is_used = co_await has_object("");
      was_empty = is_used && !*is_used;
      if (was_empty) continue;
    }
    std::ignore = co_await check_bucket_if_due();
  }
}

void ArchiveGuard::record_refusal(const Error& error) {
  is_identity_confirmed_ = is_usable_ = false;
  next_check_time_ = Time::min();
  refusal_ = to_unavailable(error);
  refusal_end_time_ = environment_.scheduler.now() + kRefusalDuration;
}

Future<Status> ArchiveGuard::require_identity(bool needs_registration) {
  needs_registration_ |= needs_registration;
  const auto is_confirmed = [&] {
    return is_identity_confirmed_ && (!needs_registration || has_new_claim(record_));
  };
  if (is_confirmed()) co_return Status();
  if (environment_.scheduler.now() < refusal_end_time_) co_return refusal_;
  const Status status = co_await identity_checks_.join_next_run();
  co_return is_confirmed() ? Status() : status;
}

bool ArchiveGuard::is_other_record_in_map() const {
  const store::MapPointer map = catalog_.get_map();
  return map && map->has_object_store() && map->object_store().claim_id() != record_.claim_id();
}

Future<Status> ArchiveGuard::confirm_identity() {
  Status status = co_await require_identity();
  if (!status) co_return status;
  const std::string former_id = record_.id();
  const Result<std::string> bucket_id = co_await id_reads_.join_next_run();
  if (!bucket_id) co_return bucket_id.error();
  const auto is_current = [&] { return *bucket_id == record_.id() && !is_other_record_in_map(); };
  if (is_current()) co_return Status();
  status = co_await identity_checks_.join_next_run();
  // The first adoption of a bucket that is full fails only at the claim, which reads do not need.
  if (former_id.empty() && is_identity_confirmed_ && is_current()) co_return Status();
  // The caller's requests can have gone to another bucket although the right one is back.
  if (status && *bucket_id != record_.id() && !(former_id.empty() && bucket_id->empty()))
    co_return make_other_bucket_error(record_.id());
  co_return status;
}

Future<Status> ArchiveGuard::confirm_removal() {
  Status status = co_await require_identity();
  if (status && !bucket_) {
    if (!record_.id().empty() || is_other_record_in_map())
      status = co_await identity_checks_.join_next_run();
    if (status && !record_.id().empty()) {
      status = Error{ErrorCode::kUnavailable,
                     "the cluster has an object store, which this coordinator's settings lack"};
    }
  } else if (status) {
    auto versioning_check = versioning_checks_.join_next_run();
    Result<bool> has_unreached_takes = false;
    // A copy that starts after this list reads the removal from the stores.
    if (!has_archive_) has_unreached_takes = co_await has_object(kArchivedTakesPrefix);
    status = co_await versioning_check;
    if (!has_unreached_takes) {
      status = has_unreached_takes.error();
    } else if (*has_unreached_takes) {
      status = Error{ErrorCode::kUnavailable,
                     "the object store has archived takes, and this coordinator's settings lack "
                     "`archive`"};
    }
    if (status) status = co_await confirm_identity();
  }
  co_return status ? status : store::to_unknown_outcome(status.error());
}

}  // namespace cuckoo::archive
