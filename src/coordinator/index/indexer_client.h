#pragma once

#include "cluster/coordinator_roles.h"
#include "coordinator/events/event_feed.h"
#include "coordinator/index/room_index.h"

namespace cuckoo::coordinator {

/// Starts this coordinator's RoomIndex and EventFeed once it is chosen as an indexer, which it then
/// stays until it exits. Until then, it calls the indexers instead, so that the cluster decodes
/// each write and polls each mixer a constant number of times (journal/coordinator.md).
class IndexerClient {
 public:
  IndexerClient(Environment environment, const cluster::NodeDirectory& directory, RoomIndex& index,
                EventFeed& feed);

  /// True if this coordinator started as no indexer, and has not loaded an index since.
  [[nodiscard]] bool is_delegating() const { return has_delegated_ && !index_.is_loaded(); }
  /// As is_delegating(), but also true before this coordinator's registration if it will probably
  /// be no indexer.
  bool can_delegate();
  /// Returns the indexers' addresses, the one that call_indexer() uses first.
  std::vector<std::string> list_indexers();
  /// True once every indexer has been loaded. This process's predecessor may have been
  /// an indexer, whose successor must be loaded before the next coordinator stops.
  [[nodiscard]] bool have_indexers_started() const { return have_indexers_started_; }

  /// Call once this coordinator is marked as draining. Resolves when the indexers that replace it
  /// are loaded, when etcd is unreachable, or after a timeout.
  Future<> await_successors();

  /// Calls one indexer with an idempotent request. After a failure, the next call uses another.
  template <typename Response, typename Request>
  Future<Result<Response>> call_indexer(const Request& request, Duration timeout) {
    const std::vector<std::string>& addresses = roles_.list_indexers();
    if (addresses.empty()) co_return Error{ErrorCode::kUnavailable, "no indexer is registered"};
    const uint64_t selection = selection_;
    auto reply = environment_.transport.call<Response>(addresses[selection % addresses.size()],
                                                       request, timeout);
    Result<Response> response = co_await reply;
    if (!response && selection == selection_) select_next_indexer();
    co_return std::move(response);
  }

  void select_next_indexer() { ++selection_; }

  /// Answers other coordinators' calls with `handler`, as in Transport::set_handler(), while the
  /// index is loaded.
  template <typename Request, typename Response>
  void set_indexer_handler(std::function<Future<Result<Response>>(const Request&)> handler) {
    environment_.transport.set_handler<Request>(
        [this, handler = std::move(handler)](const Request& request) {
          if (index_.is_loaded()) return handler(request);
          return make_ready_future<Result<Response>>(
              Error{ErrorCode::kUnavailable, "the rooms are not loaded yet"});
        });
  }

 private:
  Detached follow_role();
  Detached await_indexers();
  /// Resolves with true if every indexer is loaded.
  Future<bool> check_indexers();

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  RoomIndex& index_;
  EventFeed& feed_;
  cluster::CoordinatorRoles roles_;
  uint64_t selection_;
  bool has_delegated_ = false;
  bool is_indexer_ = false;
  bool have_indexers_started_ = false;
};

}  // namespace cuckoo::coordinator
