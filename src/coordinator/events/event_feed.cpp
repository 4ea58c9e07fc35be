#include "coordinator/events/event_feed.h"

#include <fmt/core.h>

#include "base/log.h"
#include "cluster/keys.h"
#include "protocol/api/target.h"

namespace cuckoo::coordinator {
namespace {

/// etcd visits all remaining keys for each page, and a long outage leaves a key for each command.
constexpr size_t kEventListingPageSize = 5000;
/// Together, these merge up to 9,600 keys a second. The peak writes 2,500.
constexpr Duration kLogMaintenanceInterval = 100ms;
constexpr size_t kMaxConcurrentRewrites = 16;
constexpr Duration kHistoryCompactionInterval = 60s;
constexpr Duration kEventErasureTimeout = 10s;
constexpr size_t kMaxConcurrentErasureRewrites = 256;

Error make_unloaded_error() { return {ErrorCode::kUnavailable, "the events are not loaded yet"}; }

}  // namespace

EventFeed::EventFeed(Environment environment, const cluster::NodeDirectory& directory)
    : environment_(environment),
      directory_(directory),
      barrier_(environment, cluster::kEventBarrierKey) {}

void EventFeed::start_watch() {
  mirror_ = std::make_unique<cluster::PrefixMirror>(
      environment_, cluster::kEventPrefix, std::bind_front(&EventFeed::apply_changes, this),
      cluster::PrefixMirror::Resumption::kReplay, kEventListingPageSize);
  maintain_log();
  compact_history();
}

void EventFeed::apply_changes(const std::vector<cluster::WatchEvent>& changes) {
  log_.apply_changes(changes);
  if (mirror_->is_listing()) incarnation_ = fmt::format("{:x}", mirror_->get_revision_offset());
  end_revision_ = mirror_->get_revision();
  barrier_.record_progress(changes, end_revision_);
  for (const auto& [reader_id, promise] : std::exchange(waiting_readers_, {})) promise.resolve({});
}

Future<> EventFeed::wait_for_change(Time deadline) {
  const uint64_t reader_id = next_reader_id_++;
  environment_.scheduler.schedule_at(deadline, [this, reader_id] {
    if (const auto reader = waiting_readers_.extract(reader_id)) reader.mapped().resolve({});
  });
  return waiting_readers_[reader_id].get_future();
}

EventFeed::Cursor EventFeed::make_cursor(cluster::Revision revision) const {
  const std::optional<uint64_t> history_id = log_.find_history_id(revision);
  return {incarnation_, revision, history_id ? fmt::format("{:x}", *history_id) : ""};
}

// A cursor from after a backup would otherwise skip the event that reports the restore.
bool EventFeed::is_foreign(const Cursor& cursor) const {
  const std::string history_id = make_cursor(cursor.revision).history_id;
  return cursor.incarnation != incarnation_ || cursor.revision > end_revision_ ||
         (!history_id.empty() && cursor.history_id != history_id);
}

bool EventFeed::is_retained(const Cursor& cursor) const {
  return !is_foreign(cursor) && cursor.revision >= log_.get_start_revision();
}

Future<Result<api::EventPage>> EventFeed::read_events(std::string cursor_text, size_t limit,
                                                      Duration wait) {
  using enum IndexBarrier::Scope;
  const Time deadline = environment_.scheduler.now() + wait;
  // The cursor of an earlier release is a number alone, and so of no incarnation.
  const size_t revision_index = cursor_text.rfind('-') + 1;
  const auto revision = api::parse_number<cluster::Revision>(cursor_text.substr(revision_index));
  if (!revision && !cursor_text.empty())
    co_return Error{ErrorCode::kInvalidArgument, "cursor is not from a page of events"};
  if (!is_loaded()) co_return make_unloaded_error();
  const std::string origin = cursor_text.substr(0, std::max<size_t>(revision_index, 1) - 1);
  const size_t history_index = std::min(origin.find('.'), origin.size());
  Cursor cursor{origin.substr(0, history_index), revision.value_or(0),
                origin.substr(std::min(history_index + 1, origin.size()))};
  const auto has_events = [&] {
    return is_retained(cursor) && log_.has_events_after(cursor.revision);
  };
  if (!is_retained(cursor)) {
    const Status status = co_await barrier_.await_watch(kAllWrites);
    if (!status) co_return status.error();
    if (cursor_text.empty()) cursor = make_cursor(end_revision_);
    if (!is_retained(cursor) || environment_.scheduler.now() >= deadline)
      co_return make_page(cursor, limit);
  }
  // Not waiting on a feed that is behind lets the client move to another coordinator.
  while (is_retained(cursor) && !has_events() && !is_behind() &&
         environment_.scheduler.now() < deadline) {
    co_await wait_for_change(deadline);
  }
  // Only an empty page or a conflict makes a statement about the newest writes. Any other must show
  // the completed erasures, each of which ends with a barrier.
  const Status status = co_await barrier_.await_watch(has_events() ? kBarriers : kAllWrites);
  if (!status) co_return status.error();
  co_return make_page(cursor, limit);
}

Result<api::EventPage> EventFeed::make_page(const Cursor& cursor, size_t limit) const {
  if (!is_retained(cursor)) {
    return Error{
        ErrorCode::kConflict,
        fmt::format("the cursor is {}: get a new cursor, then list the rooms",
                    is_foreign(cursor)
                        ? "not of this cluster, or from before its recovery or a restore of etcd"
                        : "older than the retained events")};
  }
  api::EventPage page;
  const cluster::Revision revision = log_.fill_page(cursor.revision, limit, page);
  const Cursor next = make_cursor(log_.has_events_after(revision) ? revision : end_revision_);
  page.set_cursor(fmt::format("{}.{}-{}", next.incarnation, next.history_id, next.revision));
  return page;
}

Future<Status> EventFeed::erase_user(std::string user_id) {
  if (!is_loaded()) return make_ready_future<Status>(make_unloaded_error());
  const Promise<Status> outcome;
  waiting_erasures_.emplace_back(std::move(user_id), outcome);
  run_erasures();
  return outcome.get_future();
}

Detached EventFeed::run_erasures() {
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

Future<Status> EventFeed::erase_users(std::set<std::string> user_ids) {
  const Time deadline = environment_.scheduler.now() + kEventErasureTimeout;
  for (cluster::Revision last_revision = 0; environment_.scheduler.now() < deadline;) {
    const Status status = co_await barrier_.await_watch(IndexBarrier::Scope::kAllWrites);
    if (!status) co_return status;
    if (last_revision == 0) last_revision = end_revision_;
    std::vector<cluster::Transaction> rewrites =
        log_.plan_erasure(user_ids, last_revision, kMaxConcurrentErasureRewrites);
    // Another coordinator's rewrite may be later than the barrier above, so one more follows.
    if (rewrites.empty()) co_return co_await barrier_.await_watch(IndexBarrier::Scope::kAllWrites);
    co_await commit_all(std::move(rewrites));
  }
  co_return Error{ErrorCode::kUnavailable, "etcd did not accept the rewrite of the user's events"};
}

Future<cluster::Revision> EventFeed::commit_all(
    std::vector<cluster::Transaction> transactions) const {
  std::vector<Future<Result<cluster::Revision>>> commits;
  commits.reserve(transactions.size());
  for (cluster::Transaction& transaction : transactions)
    commits.push_back(environment_.key_value_store.commit(std::move(transaction)));
  cluster::Revision last_revision = 0;
  for (auto& commit : commits) {
    const Result<cluster::Revision> revision = co_await commit;
    if (revision) last_revision = std::max(last_revision, *revision);
  }
  co_return last_revision;
}

bool EventFeed::is_first_indexer() {
  const std::vector<std::string>& indexers = roles_.list_indexers();
  return !indexers.empty() && indexers[0] == directory_.get_self().rpc_address();
}

Detached EventFeed::maintain_log() {
  for (;;) {
    co_await environment_.scheduler.sleep_for(kLogMaintenanceInterval);
    if (!is_first_indexer() || !directory_.is_connected() || is_behind()) continue;
    std::vector<cluster::Transaction> transactions = log_.plan_rewrites(kMaxConcurrentRewrites);
    if (auto trim = log_.plan_trim()) transactions.push_back(std::move(*trim));
    if (transactions.empty()) continue;
    const cluster::Revision revision = co_await commit_all(std::move(transactions));
    // A plan from an earlier copy would only conflict, and an etcd that refuses writes gets a
    // pause.
    const Time deadline = environment_.scheduler.now() + IndexBarrier::kHeartbeatInterval;
    while ((revision == 0 || revision > end_revision_) && environment_.scheduler.now() < deadline)
      co_await wait_for_change(deadline);
  }
}

// Every command rewrites a room's record, so etcd's history grows by 8 MB a second at the peak.
Detached EventFeed::compact_history() {
  for (;;) {
    const Cursor previous{incarnation_, end_revision_};
    co_await environment_.scheduler.sleep_for(kHistoryCompactionInterval);
    if (!is_first_indexer() || previous.incarnation != incarnation_ || previous.revision == 0)
      continue;
    const Status status = co_await environment_.key_value_store.compact_history(previous.revision);
    if (!status) log_warning("cannot compact etcd's history: {}", status.error().message);
  }
}

}  // namespace cuckoo::coordinator
