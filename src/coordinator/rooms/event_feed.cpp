#include "coordinator/rooms/event_feed.h"

#include <algorithm>

namespace cuckoo::coordinator {
namespace {

constexpr std::ptrdiff_t kHistoryPageSize = 10'000;

/// Returns the hash of the user id that the entry has afterwards.
uint32_t remove_user_ids(pb::FeedEntry& entry, const std::set<std::string>& user_ids) {
  api::Event event;
  if (event.ParseFromString(entry.event()) && user_ids.contains(event.command().user_id())) {
    event.mutable_command()->clear_user_id();
    entry.set_event(event.SerializeAsString());
  }
  return hash_event_user(event.command().user_id());
}

}  // namespace

void EventFeed::restart_history(cluster::Revision revision, cluster::Revision cursor_offset) {
  ++generation_;
  entries_.clear();
  user_hashes_.clear();
  start_revision_ = revision;
  cursor_offset_ = cursor_offset;
  publish_events(revision);
}

void EventFeed::append_event(cluster::Revision revision, const api::Event& event) {
  pb::FeedEntry& entry = entries_.emplace_back();
  user_hashes_.push_back(hash_event_user(event.command().user_id()));
  entry.set_revision(revision);
  entry.set_event(event.SerializeAsString());
}

void EventFeed::erase_user(const std::string& user_id) {
  const std::set<std::string> user_ids = {user_id};
  const uint32_t user_hash = hash_event_user(user_id);
  const auto end = user_hashes_.end();
  for (auto hash = std::find(user_hashes_.begin(), end, user_hash); hash != end;
       hash = std::find(hash + 1, end, user_hash))
    *hash = remove_user_ids(entries_[hash - user_hashes_.begin()], user_ids);
  if (pending_reply_count_ != 0) erased_user_ids_.insert(user_id);
}

void EventFeed::publish_events(cluster::Revision revision) {
  end_revision_ = revision;
  for (; entries_.size() > capacity_; entries_.pop_front()) {
    start_revision_ = entries_.front().revision();
    user_hashes_.pop_front();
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
  std::vector<uint32_t> user_hashes;
  if (history) {
    for (pb::FeedEntry& entry : *history->mutable_entries())
      user_hashes.push_back(remove_user_ids(entry, erased_user_ids_));
  }
  if (--pending_reply_count_ == 0) erased_user_ids_.clear();
  if (requested_position != std::pair(generation_, start_revision_))
    co_return Error{ErrorCode::kConflict, "the history has changed since the request"};
  if (!history) co_return history.error();
  entries_.insert(entries_.begin(), history->entries().begin(), history->entries().end());
  user_hashes_.insert(user_hashes_.begin(), user_hashes.begin(), user_hashes.end());
  start_revision_ = history->after_revision();
  co_return Status();
}

}  // namespace cuckoo::coordinator
