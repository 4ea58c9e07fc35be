#include "coordinator/rooms/event_feed.h"

#include <algorithm>

namespace cuckoo::coordinator {
namespace {

constexpr std::ptrdiff_t kHistoryPageSize = 10'000;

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

void EventFeed::restart_history(cluster::Revision revision, cluster::Revision cursor_offset) {
  ++generation_;
  entries_.clear();
  start_revision_ = revision;
  cursor_offset_ = cursor_offset;
  publish_events(revision);
}

void EventFeed::append_event(cluster::Revision revision, const api::Event& event) {
  pb::FeedEntry& entry = entries_.emplace_back();
  entry.set_revision(revision);
  entry.set_event(event.SerializeAsString());
}

void EventFeed::erase_user(const std::string& user_id) {
  remove_user_id(entries_, user_id);
  if (pending_reply_count_ != 0) erased_user_ids_.push_back(user_id);
}

void EventFeed::publish_events(cluster::Revision revision) {
  end_revision_ = revision;
  for (; entries_.size() > capacity_; entries_.pop_front()) {
    start_revision_ = entries_.front().revision();
  }
  for (const auto& [reader_id, promise] : std::exchange(waiting_readers_, {})) promise.resolve({});
}

Future<> EventFeed::wait_for_change(Time deadline) {
  const uint64_t reader_id = next_reader_id_++;
  scheduler_.schedule_at(deadline, [this, reader_id] {
    if (const auto reader = waiting_readers_.extract(reader_id)) reader.mapped().resolve({});
  });
  return waiting_readers_[reader_id].get_future();
}

EventFeed::Iterator EventFeed::find_first_after(cluster::Revision revision) const {
  return std::ranges::upper_bound(entries_, revision, {}, &pb::FeedEntry::revision);
}

api::EventPage EventFeed::make_page(cluster::Revision revision, size_t limit) const {
  auto entry = find_first_after(revision);
  api::EventPage page;
  for (; entry != entries_.end(); ++entry) {
    if (std::cmp_greater_equal(page.events_size(), limit) && entry->revision() != revision) break;
    revision = entry->revision();
    page.add_events()->ParseFromString(entry->event());
  }
  if (entry == entries_.end()) revision = end_revision_;
  page.set_cursor(std::to_string(cursor_offset_ + revision));
  return page;
}

pb::EventHistory EventFeed::get_history(cluster::Revision last_revision) const {
  const auto end = find_first_after(last_revision);
  pb::EventHistory history;
  history.set_after_revision(end - entries_.begin() > kHistoryPageSize
                                 ? (end - kHistoryPageSize)->revision()
                                 : start_revision_);
  history.mutable_entries()->Add(find_first_after(history.after_revision()), end);
  return history;
}

Future<Status> EventFeed::prepend_history(Future<Result<pb::EventHistory>> reply) {
  const std::pair requested_position(generation_, start_revision_);
  ++pending_reply_count_;
  Result<pb::EventHistory> history = co_await reply;
  for (const std::string& user_id : erased_user_ids_) {
    if (history) remove_user_id(*history->mutable_entries(), user_id);
  }
  if (--pending_reply_count_ == 0) erased_user_ids_.clear();
  if (requested_position != std::pair(generation_, start_revision_))
    co_return Error{ErrorCode::kConflict, "the history has changed since the request"};
  if (!history) co_return history.error();
  entries_.insert(entries_.begin(), history->entries().begin(), history->entries().end());
  start_revision_ = history->after_revision();
  co_return Status();
}

}  // namespace cuckoo::coordinator
