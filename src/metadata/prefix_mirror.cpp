#include "metadata/prefix_mirror.h"

namespace cuckoo::metadata {

PrefixMirror::PrefixMirror(Environment environment, std::string prefix,
                           KeyValueStore::WatchHandler handler)
    : environment_(environment), prefix_(std::move(prefix)), handler_(std::move(handler)) {
  follow_prefix();
}

Detached PrefixMirror::follow_prefix() {
  const KeyValueStore::WatchHandler watch_handler = [this](const std::vector<WatchEvent>& events) {
    if (!events.empty()) apply_events(events, events.back().entry.revision);
  };
  for (bool is_listed = false;;) {
    if (!is_listed) {
      const Status status = co_await list_prefix();
      is_listed = static_cast<bool>(status);
    }
    if (is_listed) {
      const Error error =
          co_await environment_.key_value_store.watch(prefix_, revision_, watch_handler);
      is_listed = error.code != ErrorCode::kNotFound;
    }
    // Jittered, because the loss of an etcd member breaks many nodes' watches at once.
    co_await environment_.scheduler.sleep_for(
        from_milliseconds(50 + 200 * environment_.random.draw_fraction()));
  }
}

Future<Status> PrefixMirror::list_prefix() {
  std::vector<WatchEvent> events;
  std::map<std::string, Revision> unlisted_keys = key_revisions_;
  RangeRequest request{.prefix = prefix_};
  for (bool has_more = true; has_more;) {
    Result<RangePage> page = co_await environment_.key_value_store.get_range(request);
    if (!page) co_return page.error();
    request.revision = page->revision;
    has_more = page->has_more;
    for (KeyValue& entry : page->entries) {
      request.start_after = entry.key;
      const auto known = unlisted_keys.extract(entry.key);
      if (!known || known.mapped() != entry.revision) events.push_back({std::move(entry), false});
    }
  }
  for (const auto& [key, revision] : unlisted_keys) {
    events.push_back({{key, "", request.revision}, true});
  }
  listed_revision_ = request.revision;
  apply_events(events, request.revision);
  is_loaded_ = true;
  co_return Status();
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

}  // namespace cuckoo::metadata
