#include "coordinator/events/event_eraser.h"

namespace cuckoo::coordinator {
namespace {

constexpr Duration kEventErasureTimeout = 10s;
constexpr size_t kMaxConcurrentErasureRewrites = 256;

}  // namespace

Future<Status> EventEraser::erase_user(std::string user_id) {
  const Promise<Status> outcome;
  waiting_erasures_.emplace_back(std::move(user_id), outcome);
  run_erasures();
  return outcome.get_future();
}

Detached EventEraser::run_erasures() {
  if (std::exchange(is_erasing_, true)) co_return;
  while (!waiting_erasures_.empty()) {
    const auto erasures = std::exchange(waiting_erasures_, {});
    std::set<std::string> user_ids;
    for (const auto& [user_id, outcome] : erasures) user_ids.insert(user_id);
    const Status status = co_await erase_users(std::move(user_ids));
    for (const auto& [user_id, outcome] : erasures) outcome.resolve(status);
  }
  is_erasing_ = false;
}

Future<Status> EventEraser::erase_users(std::set<std::string> user_ids) {
  const Time deadline = environment_.scheduler.now() + kEventErasureTimeout;
  for (cluster::Revision last_revision = 0; environment_.scheduler.now() < deadline;) {
    const Status status = co_await mirror_.await_watch(IndexBarrier::Scope::kAllWrites);
    if (!status) co_return status;
    if (mirror_.get_log().has_unreadable_key() ||
        mirror_.get_archive_index().has_unreadable_key()) {
      co_return Error{ErrorCode::kUnavailable,
                      "etcd has events that may name the user, and that are malformed or that no "
                      "secret in cluster_secret_file decrypts"};
    }
    if (last_revision == 0) last_revision = mirror_.get_end_revision();
    std::vector<cluster::Transaction> rewrites =
        mirror_.get_log().plan_erasure(user_ids, last_revision, kMaxConcurrentErasureRewrites);
    if (!rewrites.empty()) {
      co_await commit_plans(environment_.key_value_store, std::move(rewrites));
      continue;
    }
    // An object that the copy lacks cannot have the ids, because etcd no longer has them.
    if (auto erasure = mirror_.get_archive_index().plan_erasure(user_ids, last_revision,
                                                                environment_.random)) {
      const auto revision = co_await environment_.key_value_store.commit(std::move(*erasure));
      if (!revision) continue;
    }
    // Another coordinator's rewrite may be later than the barrier above, so one more follows.
    co_return co_await mirror_.await_watch(IndexBarrier::Scope::kAllWrites);
  }
  co_return Error{ErrorCode::kUnavailable, "etcd did not accept the rewrite of the user's events"};
}

}  // namespace cuckoo::coordinator
