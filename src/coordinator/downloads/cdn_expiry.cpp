#include "coordinator/downloads/cdn_expiry.h"

#include <fmt/format.h>

#include "cluster/keys.h"

namespace cuckoo::coordinator {
namespace {

const std::string kCachedKeyName = "cached";
const std::string kFinishedKeyName = "finished";
/// An erasure that is repeated later than this after the CDN's copies expired waits again.
constexpr Duration kFinishedKeyLifetime = 7 * 24h;
constexpr Duration kLeaseSharingPeriod = 24h;

}  // namespace

std::string CdnExpiry::make_key_prefix(const std::string& user_id) const {
  const protocol::Key hash = protocol::compute_hmac(secret_, "cdn expiry", {as_byte_span(user_id)});
  return fmt::format("{}{:02x}/", cluster::kCdnErasurePrefix, fmt::join(hash, ""));
}

Future<Result<bool>> CdnExpiry::begin_erasure(std::string user_id) {
  if (max_age_ == 0s) co_return false;
  const std::string key = make_key_prefix(user_id) + kFinishedKeyName;
  const Result<cluster::KeyValue> entry = co_await environment_.key_value_store.get(key);
  if (!entry) co_return entry.error();
  if (entry->revision == 0) co_return false;
  const cluster::Transaction deletion{.deletes = {key}};
  const auto revision = co_await environment_.key_value_store.commit(deletion);
  if (!revision) co_return Error{ErrorCode::kUnavailable, revision.error().message};
  co_return true;
}

Future<Result<bool>> CdnExpiry::finish_erasure(std::string user_id, bool restarts_wait) {
  if (max_age_ == 0s) co_return false;
  cluster::KeyValueStore& etcd = environment_.key_value_store;
  if (environment_.scheduler.now() >= lease_renewal_time_) {
    const auto lease_id =
        co_await etcd.grant_lease(max_age_ + kFinishedKeyLifetime + kLeaseSharingPeriod);
    if (!lease_id) co_return lease_id.error();
    lease_id_ = *lease_id;
    lease_renewal_time_ = environment_.scheduler.now() + kLeaseSharingPeriod;
  }
  const std::string prefix = make_key_prefix(user_id);
  cluster::Transaction update;
  update.puts.push_back({prefix + kFinishedKeyName, "", lease_id_});
  if (restarts_wait) {
    const auto lease_id = co_await etcd.grant_lease(max_age_);
    if (!lease_id) co_return lease_id.error();
    update.puts.push_back({prefix + kCachedKeyName, "", *lease_id});
  }
  const auto revision = co_await etcd.commit(update);
  if (!revision) {
    // A recovery of etcd ends the lease.
    lease_renewal_time_ = Time::min();
    co_return revision.error();
  }
  const Result<cluster::KeyValue> entry = co_await etcd.get(prefix + kCachedKeyName);
  if (!entry) co_return entry.error();
  co_return entry->revision != 0;
}

}  // namespace cuckoo::coordinator
