#include "archive/archive_guard.h"

#include <fmt/core.h>

#include "archive/archive.pb.h"
#include "archive/archive_reader.h"
#include "archive/layout.h"
#include "cluster/keys.h"

namespace cuckoo::archive {
namespace {

constexpr Duration kBucketCheckInterval = 1min;
const std::string kArchiveIdKey = cluster::kKeyPrefix + "archive";
/// An operator puts this in kArchiveIdKey to give up the former archive.
constexpr std::string_view kNewArchiveValue = "new";

}  // namespace

Result<std::string> parse_archive_id(std::string_view text) {
  pb::ArchiveIdentity identity;
  if (!parse_document(text, identity))
    return Error{ErrorCode::kDataLoss, fmt::format("object {} is corrupt", kIdentityKey)};
  if (identity.format_version() == kFormatVersion) return identity.id();
  return Error{ErrorCode::kConflict, fmt::format("the archive has format_version {}, expected {}",
                                                 identity.format_version(), kFormatVersion)};
}

Future<Status> ArchiveGuard::check_no_take_has_moved() {
  pb::ListTakesRequest request;
  request.set_user_hash(store::kAllUsersHash);
  request.set_limit(1);
  const Result<store::TakeIdPage> page = co_await catalog_.list_take_ids(request);
  if (!page) co_return page.error();
  if (!page->has_moved_takes) co_return Status();
  co_return Error{ErrorCode::kUnavailable,
                  fmt::format("the object store is not the cluster's archive: takes have moved, "
                              "and it has no {}",
                              kIdentityKey)};
}

Future<Status> ArchiveGuard::check_identity() {
  const auto entry = co_await environment_.key_value_store.get(kArchiveIdKey);
  if (!entry) co_return entry.error();
  const bool is_registered = entry->revision != 0 && entry->value != kNewArchiveValue;
  Result<std::string> text = co_await bucket_.get_object(kIdentityKey);
  if (text.has_error(ErrorCode::kNotFound) && !is_registered) {
    is_identity_confirmed_ = false;
    pb::ArchiveIdentity identity;
    identity.set_format_version(kFormatVersion);
    identity.set_id(fmt::format("{:016x}", environment_.random()));
    Status status = co_await bucket_.check_settings();
    // A loss of etcd's data has also removed the key.
    if (status && entry->revision == 0) status = co_await check_no_take_has_moved();
    if (status)
      status = co_await bucket_.put_object_if_absent(kIdentityKey, encode_document(identity));
    if (!status) co_return status;
    text = encode_document(identity);
  }
  if (!text && !text.has_error(ErrorCode::kNotFound)) co_return text.error();
  const Result<std::string> id = text ? parse_archive_id(*text) : std::string();
  if (!id && !id.has_error(ErrorCode::kConflict)) co_return id.error();
  is_identity_confirmed_ = id && (!is_registered || entry->value == *id);
  if (!id) co_return to_unavailable(id.error());
  if (!is_identity_confirmed_) {
    co_return Error{
        ErrorCode::kUnavailable,
        fmt::format("the object store is not the cluster's archive, whose {} has the id {}",
                    kIdentityKey, entry->value)};
  }
  const Status probe = co_await bucket_.put_object_if_absent(kIdentityKey, *text);
  if (probe) co_return Error{ErrorCode::kConflict, "the object store ignores If-None-Match"};
  if (!probe.has_error(ErrorCode::kConflict)) co_return probe;
  if (is_registered) co_return Status();
  cluster::Transaction registration;
  registration.conditions.push_back({kArchiveIdKey, entry->revision});
  registration.puts.push_back({kArchiveIdKey, *id});
  const auto revision = co_await environment_.key_value_store.commit(registration);
  co_return revision ? Status() : revision.error();
}

Future<Status> ArchiveGuard::check_bucket() {
  const Time start_time = environment_.scheduler.now();
  Status status = co_await check_identity();
  // A concurrent check can win the identity's creation, and then also its registration.
  for (int retry_count = 0; retry_count < 2 && status.has_error(ErrorCode::kConflict);
       ++retry_count)
    status = co_await check_identity();
  if (status) status = co_await bucket_.check_settings();
  is_usable_ = static_cast<bool>(status);
  next_check_time_ = status ? start_time + kBucketCheckInterval : Time::min();
  co_return status;
}

Future<Status> ArchiveGuard::confirm_identity() {
  if (is_identity_confirmed_) co_return Status();
  const Status status = co_await check_bucket();
  co_return status || is_identity_confirmed_ ? Status() : to_unavailable(status.error());
}

Future<Status> ArchiveGuard::check_bucket_if_due() {
  if (environment_.scheduler.now() < next_check_time_) return make_ready_future(Status());
  return check_bucket();
}

}  // namespace cuckoo::archive
