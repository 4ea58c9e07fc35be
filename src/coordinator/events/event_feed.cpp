#include "coordinator/events/event_feed.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/api/target.h"

namespace cuckoo::coordinator {
namespace {

Error make_unloaded_error() { return {ErrorCode::kUnavailable, "the events are not loaded yet"}; }

}  // namespace

EventFeed::EventFeed(Environment environment, const cluster::NodeDirectory& directory,
                     EventFeedOptions options)
    : environment_(environment),
      archive_(options.object_store == nullptr
                   ? nullptr
                   : std::make_unique<EventArchive>(environment.scheduler, environment.random,
                                                    *options.object_store)),
      mirror_(environment, options.capacity),
      compactor_(environment, directory, mirror_, archive_.get(), options.capacity) {}

void EventFeed::start_watch() {
  mirror_.start_watch();
  compactor_.start_maintenance();
}

EventFeed::Cursor EventFeed::make_cursor(cluster::Revision revision) const {
  std::optional<uint64_t> history_id = mirror_.get_log().find_history_id(revision);
  if (!history_id)
    history_id = mirror_.get_archive_index().find_history_id(
        revision, mirror_.get_log().get_start_revision());
  return {mirror_.get_incarnation(), revision, history_id ? fmt::format("{:x}", *history_id) : ""};
}

// A cursor from after a backup would otherwise skip the event that reports the restore.
bool EventFeed::is_foreign(const Cursor& cursor) const {
  const std::string history_id = make_cursor(cursor.revision).history_id;
  return cursor.incarnation != mirror_.get_incarnation() ||
         cursor.revision > mirror_.get_end_revision() ||
         (!history_id.empty() && cursor.history_id != history_id);
}

bool EventFeed::is_retained(const Cursor& cursor) const {
  return !is_foreign(cursor) && (cursor.revision >= mirror_.get_log().get_start_revision() ||
                                 find_object(cursor.revision) != nullptr);
}

cluster::Revision EventFeed::get_oldest_revision() const {
  const pb::EventObject* object =
      archive_ ? mirror_.get_archive_index().find_next_object(0) : nullptr;
  return object != nullptr ? object->start_revision() : mirror_.get_log().get_start_revision();
}

const pb::EventObject* EventFeed::find_object(cluster::Revision revision) const {
  if (!archive_ || revision >= mirror_.get_log().get_start_revision()) return nullptr;
  const pb::EventObject* object = mirror_.get_archive_index().find_next_object(revision);
  return object != nullptr && object->start_revision() <= revision ? object : nullptr;
}

Future<Result<EventArchive::Content>> EventFeed::prepare_read(
    cluster::Revision revision, std::optional<IndexBarrier::Scope> scope) {
  const auto get_object_name = [&] {
    const pb::EventObject* object = find_object(revision);
    return object != nullptr ? object->name() : "";
  };
  // The events can move to an object, or expire, during either wait.
  for (;;) {
    const std::string name = get_object_name();
    Result<EventArchive::Content> content;
    if (!name.empty()) content = co_await archive_->read_object(*find_object(revision));
    if (content.has_error(ErrorCode::kUnavailable)) co_return content;
    Status status;
    if (scope) status = co_await mirror_.await_watch(*scope);
    if (!status) co_return status.error();
    if (name == get_object_name()) co_return content ? *content : nullptr;
  }
}

pb::EventBatch EventFeed::redact_batch(pb::EventBatch batch) const {
  for (api::Event& event : *batch.mutable_events())
    mirror_.get_archive_index().redact_event(batch.revision(), event);
  return batch;
}

EventFeed::BatchPage EventFeed::collect_batches(cluster::Revision revision, size_t limit,
                                                const EventArchive::Content& object) const {
  BatchPage page;
  if (revision >= mirror_.get_log().get_start_revision()) {
    revision = mirror_.get_log().fill_page(revision, limit, page.content);
    page.last_revision = mirror_.get_log().has_events_after(revision)
                             ? revision
                             : std::max(revision, mirror_.get_end_revision());
    return page;
  }
  const pb::EventObject* entry =
      archive_ ? mirror_.get_archive_index().find_next_object(revision) : nullptr;
  if (entry == nullptr)
    return {.last_revision = mirror_.get_log().get_start_revision(), .is_gap = true};
  if (entry->start_revision() > revision)
    return {.last_revision = entry->start_revision(), .is_gap = true};
  if (!object) return {.last_revision = entry->last_revision(), .is_gap = true};
  size_t event_count = 0;
  auto batch = std::ranges::upper_bound(object->batches(), revision, {}, &pb::EventBatch::revision);
  for (; batch != object->batches().end(); ++batch) {
    if (event_count >= limit && batch->revision() != revision) break;
    revision = batch->revision();
    event_count += batch->events_size();
    *page.content.add_batches() = redact_batch(*batch);
  }
  page.last_revision = batch == object->batches().end() ? entry->last_revision() : revision;
  return page;
}

Future<Status> EventFeed::await_current_copy() {
  return mirror_.await_watch(IndexBarrier::Scope::kAllWrites);
}

Future<Result<EventFeed::BatchPage>> EventFeed::read_batches(cluster::Revision revision,
                                                             size_t limit, Duration wait) {
  const Time deadline = environment_.scheduler.now() + wait;
  if (revision >= mirror_.get_log().get_start_revision() &&
      !mirror_.get_log().has_events_after(revision))
    co_await mirror_.wait_for_change(deadline);
  const Result<EventArchive::Content> object = co_await prepare_read(revision, std::nullopt);
  if (!object) co_return object.error();
  co_return collect_batches(revision, limit, *object);
}

Future<Result<pb::EventBatch>> EventFeed::read_batch(cluster::Revision revision,
                                                     uint64_t batch_id) {
  const auto find_batch = [&](const EventArchive::Content& object) -> Result<pb::EventBatch> {
    if (object) {
      const auto batches =
          std::ranges::equal_range(object->batches(), revision, {}, &pb::EventBatch::revision);
      const auto batch = std::ranges::find(batches, batch_id, &pb::EventBatch::id);
      if (batch != batches.end()) return redact_batch(*batch);
    } else if (auto batch = mirror_.get_log().find_batch(revision, batch_id)) {
      return std::move(*batch);
    }
    return Error{ErrorCode::kNotFound, "the event is no longer retained"};
  };
  Result<EventArchive::Content> object = co_await prepare_read(revision - 1, std::nullopt);
  if (!object) co_return object.error();
  Result<pb::EventBatch> batch = find_batch(*object);
  const auto has_user_id = [](const api::Event& event) {
    return !event.command().user_id().empty();
  };
  if (!batch || std::ranges::none_of(batch->events(), has_user_id)) co_return std::move(batch);
  object = co_await prepare_read(revision - 1, IndexBarrier::Scope::kBarriers);
  if (!object) co_return object.error();
  co_return find_batch(*object);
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
    return is_retained(cursor) && (find_object(cursor.revision) != nullptr ||
                                   mirror_.get_log().has_events_after(cursor.revision));
  };
  if (!is_retained(cursor)) {
    const Status status = co_await mirror_.await_watch(kAllWrites);
    if (!status) co_return status.error();
    if (cursor_text.empty()) cursor = make_cursor(mirror_.get_end_revision());
    const bool is_due = environment_.scheduler.now() >= deadline;
    if (!is_retained(cursor) || (is_due && find_object(cursor.revision) == nullptr))
      co_return make_page(cursor, limit, nullptr);
  }
  // Not waiting on a feed that is behind lets the client move to another coordinator.
  while (is_retained(cursor) && !has_events() && !is_behind() &&
         environment_.scheduler.now() < deadline) {
    co_await mirror_.wait_for_change(deadline);
  }
  // Only an empty page or a conflict makes a statement about the newest writes. Any other must show
  // the completed erasures, each of which ends with a barrier.
  const Result<EventArchive::Content> object =
      co_await prepare_read(cursor.revision, has_events() ? kBarriers : kAllWrites);
  if (!object) co_return object.error();
  co_return make_page(cursor, limit, *object);
}

Result<api::EventPage> EventFeed::make_page(const Cursor& cursor, size_t limit,
                                            const EventArchive::Content& object) const {
  BatchPage batches = collect_batches(cursor.revision, limit, object);
  if (is_foreign(cursor) || batches.is_gap) {
    return Error{
        ErrorCode::kConflict,
        fmt::format("the cursor is {}: get a new cursor, then list the rooms",
                    is_foreign(cursor)
                        ? "not of this cluster, or from before its recovery or a restore of etcd"
                        : "older than the retained events")};
  }
  api::EventPage page;
  for (pb::EventBatch& batch : *batches.content.mutable_batches()) {
    for (api::Event& event : *batch.mutable_events()) *page.add_events() = std::move(event);
  }
  const Cursor next = make_cursor(batches.last_revision);
  page.set_cursor(fmt::format("{}.{}-{}", next.incarnation, next.history_id, next.revision));
  return page;
}

Future<Status> EventFeed::erase_user(std::string user_id) {
  if (!is_loaded()) return make_ready_future<Status>(make_unloaded_error());
  return eraser_.erase_user(std::move(user_id));
}

}  // namespace cuckoo::coordinator
