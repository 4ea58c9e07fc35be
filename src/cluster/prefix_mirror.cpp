#include "cluster/prefix_mirror.h"

#include <algorithm>
#include <charconv>

#include "cluster/keys.h"
#include "cluster/prefix_split.h"

namespace cuckoo::cluster {
namespace {

constexpr Duration kListingRetryDelay = 150ms;
/// etcd reads the whole backlog for each 1,000 revisions that it replays, while writes wait.
constexpr Revision kMaxReplayLength = 2000;
/// A history id without it was written by a release whose event cursors have no offset.
constexpr std::string_view kOffsetHistoryIdPrefix = "offset-";
constexpr int kRevisionBits = 38;
constexpr uint64_t kOffsetCount = (1 << (63 - kRevisionBits)) - 1;

Future<Error> resolve_at_end(Future<Error> watch, Promise<bool> has_started) {
  Error error = co_await watch;
  has_started.resolve(false);
  co_return error;
}

}  // namespace

PrefixMirror::PrefixMirror(Environment environment, std::string prefix,
                           KeyValueStore::WatchHandler handler, Resumption resumption,
                           size_t page_size)
    : environment_(environment),
      prefix_(std::move(prefix)),
      handler_(std::move(handler)),
      resumption_(resumption),
      page_size_(page_size) {
  follow_prefix();
}

Revision PrefixMirror::get_revision_offset() const {
  if (!history_id_.starts_with(kOffsetHistoryIdPrefix)) return 0;
  uint64_t number = 0;
  std::from_chars(history_id_.data() + kOffsetHistoryIdPrefix.size(),
                  history_id_.data() + history_id_.size(), number);
  return static_cast<Revision>((1 + number % kOffsetCount) << kRevisionBits);
}

Detached PrefixMirror::follow_prefix() {
  for (bool can_replay = false;;) {
    const Result<std::string> history_id = co_await read_history_id();
    if (history_id) {
      watch_end_ = {};
      can_replay &= etcd_revision_ - revision_ <= kMaxReplayLength;
      Future<Error> end =
          can_replay && *history_id == history_id_
              ? start_watch(revision_, std::bind_front(&PrefixMirror::apply_changes, this))
              : watch_and_list(*history_id);
      end.then([this, watch_number = watch_count_](Error error) {
        if (watch_number == watch_count_) watch_end_.resolve(std::move(error));
      });
      const Error error = co_await watch_end_.get_future();
      ++watch_count_;
      can_replay = resumption_ == Resumption::kReplay && error.code != ErrorCode::kNotFound;
    }
    // Jittered, because the loss of an etcd member breaks many nodes' watches at once.
    co_await environment_.scheduler.sleep_for(
        from_milliseconds(50 + 200 * environment_.random.draw_fraction()));
  }
}

// A watch cannot be cancelled, so one that follow_prefix() has left is ignored.
Future<Error> PrefixMirror::start_watch(Revision after_revision,
                                        KeyValueStore::WatchHandler handler) {
  return environment_.key_value_store.watch(
      prefix_, after_revision,
      [this, watch_number = watch_count_, handler = std::move(handler)](const auto& events) {
        if (watch_number == watch_count_) handler(events);
      });
}

// The watch starts first. One that started at the listing's revision would be behind from the
// start.
Future<Error> PrefixMirror::watch_and_list(std::string history_id) {
  // Holds the changes that arrive during the listing, and nothing afterwards.
  const auto early_events = std::make_shared<std::optional<std::vector<WatchEvent>>>(std::in_place);
  std::optional<Future<Error>> end;
  Future<bool> start = [&] {
    // Only the watch owns the promise, so that it and this coroutine form no cycle.
    const Promise<bool> has_started;
    const auto handler = [this, early_events, has_started](const std::vector<WatchEvent>& events) {
      if (!*early_events) return apply_changes(events);
      std::ranges::remove_copy_if(events, std::back_inserter(**early_events),
                                  &WatchEvent::is_progress);
      has_started.resolve(true);
    };
    end = resolve_at_end(start_watch(KeyValueStore::kCurrentRevision, handler), has_started);
    return has_started.get_future();
  }();
  for (const bool has_started = co_await start; has_started && !end->is_ready();) {
    (*early_events)->clear();
    const Status status = co_await list_prefix(history_id);
    if (status) {
      apply_changes(*std::exchange(*early_events, std::nullopt));
      co_return co_await *end;
    }
    co_await environment_.scheduler.sleep_for(kListingRetryDelay);
  }
  co_return Error{ErrorCode::kNotFound, "the watch ended before the keys were listed"};
}

// An etcd cluster that restarts empty counts revisions from 1 again, and a watch from an old
// revision would miss its changes. The first mirror to find the key absent marks the new history.
// So does one that has seen a later revision or id, as after the restore of a snapshot.
Future<Result<std::string>> PrefixMirror::read_history_id() {
  const RangeRequest request{.prefix = kHistoryIdKey, .limit = 1};
  const Result<RangePage> page = co_await environment_.key_value_store.get_range(request);
  if (!page) co_return page.error();
  const KeyValue entry = page->entries.empty() ? KeyValue() : page->entries[0];
  history_id_revision_ = entry.revision;
  etcd_revision_ = page->revision;
  if (entry.revision != 0 && !former_history_ids_.contains(entry.value) &&
      (entry.value != history_id_ || page->revision >= std::max(revision_, progress_revision_)))
    co_return entry.value;
  const std::string history_id =
      std::string(kOffsetHistoryIdPrefix) + std::to_string(environment_.random());
  Transaction transaction;
  transaction.conditions.push_back({kHistoryIdKey, entry.revision});
  transaction.puts.push_back({kHistoryIdKey, history_id});
  if (entry.revision != 0)
    transaction.puts.insert(transaction.puts.end(), {{kRestoreKey}, {kEventRestoreKey}});
  const Result<Revision> revision = co_await environment_.key_value_store.commit(transaction);
  if (revision.has_error(ErrorCode::kConflict)) co_return co_await read_history_id();
  if (!revision) co_return revision.error();
  history_id_revision_ = *revision;
  co_return history_id;
}

Future<Status> PrefixMirror::list_prefix(std::string history_id) {
  std::vector<WatchEvent> events;
  auto unlisted_keys = key_revisions_;
  RangeRequest request{.limit = page_size_};
  for (std::vector<std::string> prefixes = split_prefix(prefix_); !prefixes.empty();) {
    if (std::exchange(request.prefix, prefixes.back()) != prefixes.back())
      request.start_after.clear();
    Result<RangePage> page = co_await environment_.key_value_store.get_range(request);
    if (!page) co_return page.error();
    request.revision = page->revision;
    if (!page->has_more) prefixes.pop_back();
    for (KeyValue& entry : page->entries) {
      request.start_after = entry.key;
      const auto known = unlisted_keys.extract(entry.key);
      if (!known || known.mapped() != entry.revision || history_id != history_id_)
        events.push_back({std::move(entry), false});
    }
  }
  for (const auto& [key, key_revision] : unlisted_keys) {
    events.push_back({{key, "", request.revision}, true});
  }
  is_listing_ = true;
  is_replacement_ = history_id_ != history_id && is_loaded_;
  if (is_replacement_) former_history_ids_.insert(history_id_);
  history_id_ = history_id;
  listed_revision_ = progress_revision_ = request.revision;
  apply_events(events, request.revision);
  is_listing_ = is_replacement_ = false;
  is_loaded_ = true;
  co_return Status();
}

void PrefixMirror::apply_changes(const std::vector<WatchEvent>& events) {
  // The listing already has the changes up to its revision.
  const auto first = std::ranges::find_if(
      events, [&](const WatchEvent& event) { return event.entry.revision > listed_revision_; });
  if (first == events.end()) return;
  if (first != events.begin()) return apply_changes({first, events.end()});
  if (!first->is_progress()) return apply_events(events, events.back().entry.revision);
  progress_revision_ = first->entry.revision;
  if (resumption_ == Resumption::kReplay) apply_events({}, first->entry.revision);
}

void PrefixMirror::apply_events(const std::vector<WatchEvent>& events, Revision revision) {
  for (const WatchEvent& event : events) {
    if (event.is_deleted) {
      key_revisions_.erase(event.entry.key);
    } else {
      key_revisions_[event.entry.key] = event.entry.revision;
    }
    if ((event.entry.key == kRestoreKey || event.entry.key == kEventRestoreKey) &&
        !event.is_deleted && event.entry.revision > history_id_revision_) {
      environment_.scheduler.schedule_after(0s, [watch_end = watch_end_] {
        watch_end.resolve({ErrorCode::kNotFound, "the history id has changed"});
      });
    }
  }
  revision_ = revision;
  handler_(events);
}

}  // namespace cuckoo::cluster
