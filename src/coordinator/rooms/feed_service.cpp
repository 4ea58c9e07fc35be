#include "coordinator/rooms/feed_service.h"

#include <fmt/core.h>

namespace cuckoo::coordinator {
namespace {

constexpr Duration kHistoryCopyInterval = 200ms;
constexpr Duration kLaterEventsInterval = 1s;
/// Covers the peer's barrier.
constexpr Duration kHistoryCallTimeout = 2s;
/// After this long an absent indexer counts as lost, so that readers can go on with a new cursor.
constexpr Duration kMaxIndexerAbsence = 150s;

Error make_cursor_error(int64_t cursor, std::string_view reason) {
  return {ErrorCode::kConflict,
          fmt::format("cursor {} {}: get a new cursor, then list the rooms", cursor, reason)};
}

}  // namespace

FeedService::FeedService(Environment environment, const cluster::NodeDirectory& directory,
                         const NodeRoster& roster, EventFeed& feed, IndexBarrier& barrier)
    : environment_(environment),
      directory_(directory),
      roster_(roster),
      feed_(feed),
      barrier_(barrier) {
  environment.transport.set_handler<pb::EventHistoryRequest>(
      std::bind_front(&FeedService::serve_history, this));
  environment.transport.set_handler<pb::LaterEventsRequest>(
      [this](const pb::LaterEventsRequest& request) {
        return make_ready_future(feed_.get_later_events(request));
      });
  copy_history();
  copy_later_events();
}

Future<Result<api::EventPage>> FeedService::read_events(std::optional<int64_t> cursor, size_t limit,
                                                        Duration wait) {
  using enum IndexBarrier::Scope;
  const Time deadline = environment_.scheduler.now() + wait;
  const auto is_retained = [&] {
    return cursor >= feed_.get_cursor_offset() + feed_.get_start_revision() &&
           cursor <= feed_.get_cursor_offset() + feed_.get_end_revision();
  };
  const auto has_events = [&] {
    return is_retained() && feed_.has_events_after(*cursor - feed_.get_cursor_offset());
  };
  if (!is_retained() || feed_.get_generation() == 0) {
    const Status status = co_await barrier_.await_watch(kAllWrites);
    if (!status) co_return status.error();
    if (!cursor) cursor = feed_.get_cursor_offset() + feed_.get_end_revision();
    if (!is_retained() || environment_.scheduler.now() >= deadline)
      co_return make_page(*cursor, limit);
  }
  // Not waiting on a feed that is behind lets the client move to another coordinator.
  while (is_retained() && !has_events() && !barrier_.is_behind() &&
         environment_.scheduler.now() < deadline) {
    co_await feed_.wait_for_change(deadline);
  }
  // Only an empty page or a conflict makes a statement about the newest writes.
  const Status status = co_await barrier_.await_watch(has_events() ? kErasures : kAllWrites);
  if (!status) co_return status.error();
  co_return make_page(*cursor, limit);
}

Result<api::EventPage> FeedService::make_page(int64_t cursor, size_t limit) const {
  const cluster::Revision offset = feed_.get_cursor_offset();
  if (cursor < offset || cursor - offset > feed_.get_end_revision())
    return make_cursor_error(cursor, "is not of this cluster");
  if (cursor - offset >= feed_.get_start_revision()) return feed_.make_page(cursor - offset, limit);
  if (!has_earlier_events() || !list_uncopied_peers().empty())
    return Error{ErrorCode::kUnavailable, "earlier events are not loaded yet"};
  if (!feed_.is_full() &&
      (!roster_.is_loaded() || roster_.has_absent_coordinator(kMaxIndexerAbsence)))
    return Error{ErrorCode::kUnavailable, "a coordinator that is down may have the earlier events"};
  return make_cursor_error(cursor, "is older than the retained events");
}

Future<Result<pb::EventHistory>> FeedService::serve_history(pb::EventHistoryRequest request) {
  using enum IndexBarrier::Scope;
  const cluster::Revision last_revision = request.last_revision();
  if (last_revision == 0 && !has_earlier_events())
    co_return Error{ErrorCode::kUnavailable, "earlier events are not loaded yet"};
  if (feed_.has_detached_history(last_revision))
    co_return Error{ErrorCode::kUnavailable, "the events after last_revision are not copied yet"};
  if (feed_.get_generation() == 0 || feed_.get_start_revision() >= last_revision)
    co_return Error{ErrorCode::kNotFound, "no events before last_revision are retained"};
  const Status status = co_await barrier_.await_watch(
      feed_.get_end_revision() >= last_revision ? kErasures : kAllWrites);
  if (!status) co_return status.error();
  if (request.cursor_offset() != feed_.get_cursor_offset() ||
      feed_.get_start_revision() >= last_revision || feed_.get_end_revision() < last_revision)
    co_return Error{ErrorCode::kUnavailable, "last_revision is not of this feed's history"};
  co_return feed_.get_history(last_revision);
}

FeedService::Sources FeedService::get_sources() const {
  Sources sources(feed_.get_generation(), {});
  for (const auto& [node_id, node] : directory_.get_nodes()) {
    if (node.role() == pb::NODE_ROLE_COORDINATOR)
      sources.second.push_back(directory_.find_registration_revision(node_id).value_or(0));
  }
  return sources;
}

std::vector<pb::NodeRecord> FeedService::list_uncopied_peers() const {
  if (feed_.is_full() || copied_sources_ == get_sources()) return {};
  std::vector<pb::NodeRecord> peers;
  for (const auto& [node_id, node] : directory_.get_nodes()) {
    if (node.role() == pb::NODE_ROLE_COORDINATOR && node_id != directory_.get_self().id())
      peers.push_back(node);
  }
  return peers;
}

// It never ends, because a coordinator that has the events can register again at any time.
Detached FeedService::copy_history() {
  for (;;) {
    co_await environment_.scheduler.sleep_for(kHistoryCopyInterval);
    const uint64_t generation = feed_.get_generation();
    if (generation == 0) continue;
    const Sources sources = get_sources();
    bool is_complete = directory_.is_connected();
    bool has_source = false;
    for (const pb::NodeRecord& peer : list_uncopied_peers()) {
      const cluster::Revision start_revision = feed_.get_start_revision();
      const Status status = co_await copy_history_from(peer.rpc_address());
      is_complete &= static_cast<bool>(status);
      has_source |= status && feed_.get_start_revision() < start_revision;
    }
    // A peer that was asked before the history grew may have detached events that it now reaches.
    if (is_complete && !has_source) copied_sources_ = sources;
    if (is_complete || has_source) copied_generation_ = generation;
  }
}

Future<Status> FeedService::copy_history_from(std::string address) {
  pb::EventHistoryRequest request;
  request.set_checksum(1);
  while (!feed_.is_full()) {
    request.set_last_revision(feed_.get_start_revision());
    request.set_cursor_offset(feed_.get_cursor_offset());
    auto copy = feed_.prepend_history(
        environment_.transport.call<pb::EventHistory>(address, request, kHistoryCallTimeout));
    const Status status = co_await copy;
    if (status.has_error(ErrorCode::kNotFound)) break;
    if (!status) co_return status;
  }
  co_return Status();
}

Detached FeedService::copy_later_events() {
  for (;;) {
    co_await environment_.scheduler.sleep_for(kLaterEventsInterval);
    if (feed_.get_generation() == 0 || (directory_.is_connected() && !barrier_.is_behind()))
      continue;
    for (const std::string& address : roster_.list_other_coordinators()) {
      const pb::LaterEventsRequest request = feed_.make_later_events_request();
      Result<pb::LaterEvents> events = co_await environment_.transport.call<pb::LaterEvents>(
          address, request, kHistoryCallTimeout);
      if (events) feed_.add_later_events(request, std::move(*events));
    }
  }
}

}  // namespace cuckoo::coordinator
