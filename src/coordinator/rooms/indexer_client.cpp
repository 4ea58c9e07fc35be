#include "coordinator/rooms/indexer_client.h"

#include <algorithm>

#include "base/log.h"
#include "coordinator/rooms/replay_revision.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kRegistrationPollInterval = 10ms;
constexpr Duration kRolePollInterval = 250ms;
constexpr Duration kHealthCallTimeout = 200ms;
constexpr Duration kHandoverPollInterval = 50ms;
/// Outlasts the lease of a dead successor, and the next one's copy of the events.
constexpr Duration kHandoverTimeout = 15s;
}  // namespace

IndexerClient::IndexerClient(Environment environment, const cluster::NodeDirectory& directory,
                             const NodeRoster& roster, RoomIndex& index)
    : environment_(environment),
      directory_(directory),
      roster_(roster),
      index_(index),
      roles_(directory),
      selection_(directory.get_self().incarnation()) {
  environment.transport.set_handler<pb::IndexerHealthRequest>(
      [this](const pb::IndexerHealthRequest&) {
        pb::IndexerHealth health;
        health.set_index_revision(index_.get_revision());
        if (!index_.is_loaded() || directory_.is_connected())
          return make_ready_future(Result(health));
        return make_ready_future<Result<pb::IndexerHealth>>(
            Error{ErrorCode::kUnavailable, "this indexer cannot reach etcd"});
      });
  follow_role();
}

Detached IndexerClient::follow_role() {
  const pb::NodeRecord& self = directory_.get_self();
  while (std::ranges::count(roles_.list_indexers(), self.rpc_address()) == 0) {
    // The directory has every earlier registration once it has this one.
    if (directory_.find_registration_revision(self.id()) && !std::exchange(has_delegated_, true))
      await_indexers();
    co_await environment_.scheduler.sleep_for(has_delegated_ ? kRolePollInterval
                                                             : kRegistrationPollInterval);
  }
  if (has_delegated_) log_info("this coordinator is now an indexer");
  while (!roster_.is_loaded()) co_await environment_.scheduler.sleep_for(kRegistrationPollInterval);
  const cluster::Revision first_revision = co_await choose_first_revision();
  index_.start_watch(first_revision);
}

Future<cluster::Revision> IndexerClient::choose_first_revision() {
  bool has_disconnected_indexer = roster_.has_absent_coordinator(Duration::max());
  cluster::Revision peer_revision = 0;
  const pb::IndexerHealthRequest request;
  const std::vector<std::string> addresses = roles_.list_indexers();
  for (const std::string& address : addresses) {
    if (address == directory_.get_self().rpc_address()) continue;
    const Result<pb::IndexerHealth> health =
        co_await environment_.transport.call<pb::IndexerHealth>(address, request,
                                                                kHealthCallTimeout);
    has_disconnected_indexer |= !health;
    if (health) peer_revision = std::max(peer_revision, health->index_revision());
  }
  if (has_disconnected_indexer) {
    const cluster::Revision replay_revision = co_await find_replay_revision(environment_);
    if (replay_revision != 0) co_return replay_revision;
  }
  co_return peer_revision;
}

Detached IndexerClient::await_indexers() {
  while (is_delegating()) {
    have_indexers_started_ = co_await check_indexers();
    if (have_indexers_started_) co_return;
    co_await environment_.scheduler.sleep_for(kRolePollInterval);
  }
}

Future<> IndexerClient::await_successors() {
  const Time deadline = environment_.scheduler.now() + kHandoverTimeout;
  while (directory_.is_connected() && environment_.scheduler.now() < deadline) {
    if (std::ranges::count(roles_.list_indexers(), directory_.get_self().rpc_address()) == 0) {
      const bool have_all_started = co_await check_indexers();
      if (have_all_started) break;
    }
    co_await environment_.scheduler.sleep_for(kHandoverPollInterval);
  }
  co_return Unit();
}

Future<bool> IndexerClient::check_indexers() {
  const pb::EventHistoryRequest request;
  std::vector<Future<Result<pb::EventHistory>>> replies;
  for (const std::string& address : roles_.list_indexers())
    replies.push_back(environment_.transport.call<pb::EventHistory>(address, request, 1s));
  bool have_all_started = true;
  for (auto& reply : replies) {
    const Result<pb::EventHistory> history = co_await reply;
    have_all_started &= history.has_error(ErrorCode::kNotFound);
  }
  co_return have_all_started;
}

}  // namespace cuckoo::coordinator
