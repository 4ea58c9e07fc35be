#include "coordinator/rooms/event_feed.h"

#include <algorithm>

namespace cuckoo::coordinator {
namespace {

constexpr std::ptrdiff_t kHistoryPageSize = 10'000;
constexpr size_t kMaxErasureCount = 100'000;
/// The oldest and the newest are kept.
constexpr size_t kMaxDetachedHistories = 2;

/// Returns the hash of the user id that the entry has afterwards.
uint32_t remove_user_ids(pb::FeedEntry& entry, const std::set<uint64_t>& erased_hashes) {
  api::Event event;
  if (event.ParseFromString(entry.event()) &&
      erased_hashes.contains(hash_erased_user(event.command().user_id()))) {
    event.mutable_command()->clear_user_id();
    entry.set_event(event.SerializeAsString());
  }
  return hash_event_user(event.command().user_id());
}

/// `user_hashes` has the hash_event_user() of each of `entries`.
void remove_user_id(std::deque<pb::FeedEntry>& entries, std::deque<uint32_t>& user_hashes,
                    uint64_t erased_hash) {
  const auto short_hash = static_cast<uint32_t>(erased_hash);
  const auto end = user_hashes.end();
  for (auto hash = std::find(user_hashes.begin(), end, short_hash); hash != end;
       hash = std::find(hash + 1, end, short_hash))
    *hash = remove_user_ids(entries[hash - user_hashes.begin()], {erased_hash});
}

}  // namespace

void EventFeed::restart_history(cluster::Revision revision, cluster::Revision cursor_offset) {
  if (generation_++ == 0 || cursor_offset != cursor_offset_ || revision < end_revision_) {
    detached_histories_.clear();
  } else {
    if (detached_histories_.size() == kMaxDetachedHistories) detached_histories_.pop_back();
    std::ranges::move(later_entries_, std::back_inserter(entries_));
    std::ranges::copy(later_user_hashes_, std::back_inserter(user_hashes_));
    detached_histories_.push_back(
        {start_revision_, later_end_revision_, std::move(entries_), std::move(user_hashes_)});
  }
  later_entries_.clear();
  later_user_hashes_.clear();
  entries_.clear();
  user_hashes_.clear();
  erasures_.clear();
  start_revision_ = erasure_start_revision_ = later_end_revision_ = revision;
  cursor_offset_ = cursor_offset;
  attach_histories();
  publish_events(revision);
}

bool EventFeed::has_detached_history(cluster::Revision revision) const {
  return std::ranges::any_of(detached_histories_, [&](const DetachedHistory& history) {
    return history.start_revision < revision && revision <= history.end_revision;
  });
}

void EventFeed::attach_histories() {
  for (; !detached_histories_.empty(); detached_histories_.pop_back()) {
    DetachedHistory& history = detached_histories_.back();
    if (history.end_revision < start_revision_) return;
    if (history.start_revision >= start_revision_ || history.end_revision < erasure_start_revision_)
      continue;
    std::set<uint64_t> erased_hashes;
    std::set<uint32_t> short_hashes;
    for (const pb::FeedErasure& erasure : erasures_) {
      erased_hashes.insert(erasure.user_hash());
      short_hashes.insert(static_cast<uint32_t>(erasure.user_hash()));
    }
    for (size_t index = history.entries.size(); index-- > 0;) {
      pb::FeedEntry& entry = history.entries[index];
      if (entry.revision() > start_revision_) continue;
      const uint32_t hash = history.user_hashes[index];
      user_hashes_.push_front(short_hashes.contains(hash) ? remove_user_ids(entry, erased_hashes)
                                                          : hash);
      entries_.push_front(std::move(entry));
    }
    start_revision_ = history.start_revision;
  }
}

void EventFeed::append_event(cluster::Revision revision, const api::Event& event) {
  pb::FeedEntry& entry = entries_.emplace_back();
  user_hashes_.push_back(hash_event_user(event.command().user_id()));
  entry.set_revision(revision);
  entry.set_event(event.SerializeAsString());
}

void EventFeed::erase_user(const std::string& user_id, cluster::Revision revision) {
  pb::FeedErasure& erasure = erasures_.emplace_back();
  erasure.set_revision(revision);
  erasure.set_user_hash(hash_erased_user(user_id));
  apply_erasure(erasure.user_hash());
}

void EventFeed::apply_erasure(uint64_t user_hash) {
  remove_user_id(entries_, user_hashes_, user_hash);
  for (DetachedHistory& history : detached_histories_)
    remove_user_id(history.entries, history.user_hashes, user_hash);
  if (pending_reply_count_ != 0) erased_user_hashes_.insert(user_hash);
}

void EventFeed::publish_events(cluster::Revision revision) {
  end_revision_ = revision;
  later_end_revision_ = std::max(later_end_revision_, revision);
  for (; !later_entries_.empty() && later_entries_.front().revision() <= revision;
       later_entries_.pop_front())
    later_user_hashes_.pop_front();
  for (; entries_.size() > capacity_; entries_.pop_front()) {
    start_revision_ = entries_.front().revision();
    user_hashes_.pop_front();
  }
  for (; erasures_.size() > kMaxErasureCount; erasures_.pop_front())
    erasure_start_revision_ = erasures_.front().revision();
  if (is_full()) detached_histories_.clear();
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
  history.set_erasures_after_revision(std::max(history.after_revision(), erasure_start_revision_));
  for (const pb::FeedErasure& erasure : erasures_) {
    if (erasure.revision() > history.erasures_after_revision() &&
        erasure.revision() <= last_revision)
      *history.add_erasures() = erasure;
  }
  return history;
}

Future<Status> EventFeed::prepend_history(Future<Result<pb::EventHistory>> reply) {
  const std::pair requested_position(generation_, start_revision_);
  ++pending_reply_count_;
  Result<pb::EventHistory> history = co_await reply;
  std::vector<uint32_t> user_hashes;
  if (history) {
    for (pb::FeedEntry& entry : *history->mutable_entries())
      user_hashes.push_back(remove_user_ids(entry, erased_user_hashes_));
  }
  if (--pending_reply_count_ == 0) erased_user_hashes_.clear();
  if (requested_position != std::pair(generation_, start_revision_))
    co_return Error{ErrorCode::kConflict, "the history has changed since the request"};
  if (!history) co_return history.error();
  entries_.insert(entries_.begin(), history->entries().begin(), history->entries().end());
  user_hashes_.insert(user_hashes_.begin(), user_hashes.begin(), user_hashes.end());
  if (erasure_start_revision_ == start_revision_ && history->erasures_after_revision() != 0) {
    erasures_.insert(erasures_.begin(), history->erasures().begin(), history->erasures().end());
    erasure_start_revision_ = std::min(start_revision_, history->erasures_after_revision());
  }
  start_revision_ = history->after_revision();
  attach_histories();
  co_return Status();
}

pb::LaterEventsRequest EventFeed::make_later_events_request() const {
  pb::LaterEventsRequest request;
  request.set_after_revision(later_end_revision_);
  request.set_cursor_offset(cursor_offset_);
  return request;
}

Result<pb::LaterEvents> EventFeed::get_later_events(const pb::LaterEventsRequest& request) const {
  const cluster::Revision after_revision = request.after_revision();
  if (request.cursor_offset() != cursor_offset_ || after_revision >= end_revision_ ||
      after_revision < std::max(start_revision_, erasure_start_revision_))
    return Error{ErrorCode::kNotFound, "this feed does not continue from after_revision"};
  const auto first = find_first_after(after_revision);
  pb::LaterEvents events;
  events.set_last_revision(entries_.end() - first > kHistoryPageSize
                               ? (first + kHistoryPageSize)->revision()
                               : end_revision_);
  events.mutable_entries()->Add(first, find_first_after(events.last_revision()));
  for (const pb::FeedErasure& erasure : erasures_) {
    if (erasure.revision() > after_revision && erasure.revision() <= events.last_revision())
      *events.add_erasures() = erasure;
  }
  return events;
}

void EventFeed::add_later_events(const pb::LaterEventsRequest& request, pb::LaterEvents events) {
  if (request.cursor_offset() != cursor_offset_ ||
      request.after_revision() != later_end_revision_ || later_entries_.size() >= capacity_)
    return;
  auto entry = events.mutable_entries()->begin();
  const auto add_entries_until = [&](cluster::Revision revision) {
    for (; entry != events.mutable_entries()->end() && entry->revision() <= revision; ++entry) {
      later_user_hashes_.push_back(remove_user_ids(*entry, {}));
      later_entries_.push_back(std::move(*entry));
    }
  };
  for (const pb::FeedErasure& erasure : events.erasures()) {
    add_entries_until(erasure.revision());
    apply_erasure(erasure.user_hash());
    remove_user_id(later_entries_, later_user_hashes_, erasure.user_hash());
  }
  add_entries_until(events.last_revision());
  later_end_revision_ = events.last_revision();
}

}  // namespace cuckoo::coordinator
