#include "coordinator/rooms/event_feed.h"

#include <fmt/core.h>

#include <algorithm>

#include "cluster/keys.h"

namespace cuckoo::coordinator {
namespace {

constexpr std::ptrdiff_t kHistoryPageSize = 10'000;
constexpr int kHistoryCopyAttempts = 5;

Error make_cursor_error(cluster::Revision cursor, std::string_view reason) {
  return {ErrorCode::kConflict,
          fmt::format("cursor {} {}: get a new cursor, then list the rooms", cursor, reason)};
}

void remove_user_id(auto& entries, const std::string& user_id) {
  api::Event event;
  for (pb::FeedEntry& entry : entries) {
    if (entry.event().find(user_id) == std::string::npos || !event.ParseFromString(entry.event()) ||
        event.command().user_id() != user_id)
      continue;
    event.mutable_command()->clear_user_id();
    entry.set_event(event.SerializeAsString());
  }
}

}  // namespace

EventFeed::EventFeed(Environment environment, const cluster::NodeDirectory& directory,
                     size_t capacity)
    : environment_(environment), directory_(directory), capacity_(capacity) {
  environment.transport.set_handler<pb::EventHistoryRequest>(
      [this](const pb::EventHistoryRequest& request) {
        return make_ready_future(get_history(request));
      });
}

void EventFeed::restart_history(cluster::Revision revision, uint64_t checksum) {
  ++generation_;
  entries_.clear();
  start_revision_ = revision;
  copy_history(checksum);
  publish_events(revision, checksum);
}

void EventFeed::append_event(cluster::Revision revision, const api::Event& event) {
  pb::FeedEntry& entry = entries_.emplace_back();
  entry.set_revision(revision);
  entry.set_event(event.SerializeAsString());
}

void EventFeed::erase_user(const std::string& user_id) {
  remove_user_id(entries_, user_id);
  if (is_copying_) erased_user_ids_.push_back(user_id);
}

void EventFeed::publish_events(cluster::Revision revision, uint64_t checksum) {
  end_revision_ = revision;
  checksum_ = checksum;
  for (; entries_.size() > capacity_; entries_.pop_front()) {
    start_revision_ = entries_.front().revision();
  }
  for (const auto& [reader_id, promise] : std::exchange(waiting_readers_, {})) promise.resolve({});
}

Future<Result<api::EventPage>> EventFeed::read_events(std::optional<cluster::Revision> cursor,
                                                      size_t limit, Duration wait) {
  if (generation_ == 0) co_return Error{ErrorCode::kUnavailable, "the rooms are not loaded yet"};
  const Time deadline = environment_.scheduler.now() + wait;
  const cluster::Revision revision = cursor.value_or(end_revision_);
  if (revision > end_revision_) {
    // Either this coordinator is behind, or etcd was replaced and its revisions started again.
    const cluster::RangeRequest request{.prefix = cluster::kNodePrefix, .limit = 1};
    const auto page = co_await environment_.key_value_store.get_range(request);
    if (!page) co_return Error{ErrorCode::kUnavailable, page.error().message};
    if (revision > page->revision) co_return make_cursor_error(revision, "is not of this cluster");
  }
  while (revision >= start_revision_ && find_first_after(revision) == entries_.end() &&
         environment_.scheduler.now() < deadline) {
    co_await wait_for_change(deadline);
  }
  co_return make_page(revision, limit);
}

Future<> EventFeed::wait_for_change(Time deadline) {
  const uint64_t reader_id = next_reader_id_++;
  environment_.scheduler.schedule_at(deadline, [this, reader_id] {
    if (const auto reader = waiting_readers_.extract(reader_id)) reader.mapped().resolve({});
  });
  return waiting_readers_[reader_id].get_future();
}

EventFeed::Iterator EventFeed::find_first_after(cluster::Revision revision) const {
  return std::ranges::upper_bound(entries_, revision, {}, &pb::FeedEntry::revision);
}

Result<api::EventPage> EventFeed::make_page(cluster::Revision cursor, size_t limit) const {
  if (cursor < start_revision_) {
    if (is_copying_) return Error{ErrorCode::kUnavailable, "earlier events are not loaded yet"};
    return make_cursor_error(cursor, "is older than the retained events");
  }
  auto entry = find_first_after(cursor);
  if (entry == entries_.end() && !directory_.is_connected()) {
    return Error{ErrorCode::kUnavailable, "this coordinator cannot reach etcd"};
  }
  api::EventPage page;
  for (; entry != entries_.end(); ++entry) {
    if (std::cmp_greater_equal(page.events_size(), limit) && entry->revision() != cursor) break;
    cursor = entry->revision();
    page.add_events()->ParseFromString(entry->event());
  }
  if (entry == entries_.end()) cursor = std::max(cursor, end_revision_);
  page.set_cursor(std::to_string(cursor));
  return page;
}

Result<pb::EventHistory> EventFeed::get_history(const pb::EventHistoryRequest& request) const {
  if (generation_ == 0 || start_revision_ >= request.last_revision()) {
    return Error{ErrorCode::kNotFound, "no events before last_revision are retained"};
  }
  if (end_revision_ < request.last_revision() &&
      (checksum_ != request.checksum() || !directory_.is_connected())) {
    return Error{ErrorCode::kUnavailable, "the watch has not reached last_revision"};
  }
  const auto end = find_first_after(request.last_revision());
  pb::EventHistory history;
  history.set_after_revision(end - entries_.begin() > kHistoryPageSize
                                 ? (end - kHistoryPageSize)->revision()
                                 : start_revision_);
  history.mutable_entries()->Add(find_first_after(history.after_revision()), end);
  return history;
}

Detached EventFeed::copy_history(uint64_t checksum) {
  const uint64_t generation = generation_;
  is_copying_ = true;
  bool is_complete = false;
  for (int attempt = 0; attempt < kHistoryCopyAttempts && !is_complete; ++attempt) {
    co_await environment_.scheduler.sleep_for(200ms);
    is_complete = directory_.is_connected();
    const auto nodes = directory_.get_nodes();  // NOLINT(performance-unnecessary-copy-*): suspends.
    for (const auto& [node_id, node] : nodes) {
      if (generation != generation_) co_return;
      if (node.role() != pb::NODE_ROLE_COORDINATOR || node_id == directory_.get_self().id()) {
        continue;
      }
      const Status status = co_await copy_history_from(node.rpc_address(), checksum);
      if (!status) is_complete = false;
    }
  }
  if (generation != generation_) co_return;
  is_copying_ = false;
  erased_user_ids_.clear();
}

Future<Status> EventFeed::copy_history_from(std::string address, uint64_t checksum) {
  pb::EventHistoryRequest request;
  request.set_checksum(checksum);
  while (entries_.size() < capacity_) {
    request.set_last_revision(start_revision_);
    auto history = co_await environment_.transport.call<pb::EventHistory>(address, request, 1s);
    if (history.has_error(ErrorCode::kNotFound) || start_revision_ != request.last_revision())
      break;
    if (!history) co_return history.error();
    for (const std::string& user_id : erased_user_ids_)
      remove_user_id(*history->mutable_entries(), user_id);
    entries_.insert(entries_.begin(), history->entries().begin(), history->entries().end());
    start_revision_ = history->after_revision();
  }
  co_return Status();
}

}  // namespace cuckoo::coordinator
