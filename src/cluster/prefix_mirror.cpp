#include "cluster/prefix_mirror.h"

#include <algorithm>

#include "cluster/prefix_split.h"

namespace cuckoo::cluster {
namespace {

constexpr Duration kListingRetryDelay = 150ms;
/// etcd reads the whole backlog for each 1,000 revisions that it replays, while writes wait.
constexpr Revision kMaxReplayLength = 2000;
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
  if (incarnation_id_ == 0) return 0;
  return static_cast<Revision>((1 + incarnation_id_ % kOffsetCount) << kRevisionBits);
}

Detached PrefixMirror::follow_prefix() {
  for (bool can_replay = false;;) {
    const Status verification = co_await environment_.etcd_guard.verify_etcd();
    if (verification) {
      can_replay &=
          environment_.etcd_guard.get_witness().revision() - revision_ <= kMaxReplayLength;
      Future<Error> end =
          can_replay && has_current_incarnation()
              ? environment_.key_value_store.watch(
                    prefix_, revision_, std::bind_front(&PrefixMirror::apply_changes, this))
              : watch_and_list();
      const Error error = co_await end;
      can_replay = resumption_ == Resumption::kReplay && error.code != ErrorCode::kNotFound;
    }
    // Jittered, because the loss of an etcd member breaks many nodes' watches at once.
    co_await environment_.scheduler.sleep_for(
        from_milliseconds(50 + 200 * environment_.random.draw_fraction()));
  }
}

bool PrefixMirror::has_current_incarnation() const {
  return is_loaded_ && incarnation_id_ == environment_.etcd_guard.get_witness().incarnation_id();
}

// The watch starts first. One that started at the listing's revision would be behind from the
// start.
Future<Error> PrefixMirror::watch_and_list() {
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
    end = resolve_at_end(
        environment_.key_value_store.watch(prefix_, KeyValueStore::kCurrentRevision, handler),
        has_started);
    return has_started.get_future();
  }();
  for (const bool has_started = co_await start; has_started && !end->is_ready();) {
    (*early_events)->clear();
    const Status status = co_await list_prefix();
    if (status) {
      apply_changes(*std::exchange(*early_events, std::nullopt));
      co_return co_await *end;
    }
    co_await environment_.scheduler.sleep_for(kListingRetryDelay);
  }
  co_return Error{ErrorCode::kNotFound, "the watch ended before the keys were listed"};
}

// Revisions of different incarnations are not comparable.
Future<Status> PrefixMirror::list_prefix() {
  const bool is_same_incarnation = has_current_incarnation();
  const pb::EtcdWitness& witness = environment_.etcd_guard.get_witness();
  const uint64_t incarnation_id = witness.incarnation_id();
  std::vector<WatchEvent> events;
  auto unlisted_keys = key_revisions_;
  RangeRequest request{.limit = page_size_};
  for (std::vector<std::string> prefixes = split_prefix(prefix_); !prefixes.empty();) {
    if (std::exchange(request.prefix, prefixes.back()) != prefixes.back())
      request.start_after.clear();
    Result<RangePage> page = co_await environment_.key_value_store.get_range(request);
    if (!page) co_return page.error();
    if (witness.incarnation_id() != incarnation_id)
      co_return Error{ErrorCode::kUnavailable, "etcd has been replaced"};
    request.revision = page->revision;
    if (!page->has_more) prefixes.pop_back();
    for (KeyValue& entry : page->entries) {
      request.start_after = entry.key;
      const auto known = unlisted_keys.extract(entry.key);
      if (!known || known.mapped() != entry.revision || !is_same_incarnation)
        events.push_back({std::move(entry), false});
    }
  }
  for (const auto& [key, key_revision] : unlisted_keys) {
    events.push_back({{key, "", request.revision}, true});
  }
  is_listing_ = true;
  is_replacement_ = is_loaded_ && !is_same_incarnation;
  incarnation_id_ = incarnation_id;
  listed_revision_ = request.revision;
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
  if (resumption_ == Resumption::kReplay) apply_events({}, first->entry.revision);
}

void PrefixMirror::apply_events(const std::vector<WatchEvent>& events, Revision revision) {
  for (const WatchEvent& event : events) {
    if (event.is_deleted) {
      key_revisions_.erase(event.entry.key);
    } else {
      key_revisions_[event.entry.key] = event.entry.revision;
    }
  }
  revision_ = revision;
  handler_(events);
}

}  // namespace cuckoo::cluster
