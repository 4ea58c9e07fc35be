#include "coordinator/index/indexer_client.h"

#include <algorithm>

#include "base/log.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kRegistrationPollInterval = 10ms;
constexpr Duration kRolePollInterval = 250ms;
constexpr Duration kHandoverPollInterval = 50ms;
/// Outlasts the lease of a dead successor, and the next one's listing.
constexpr Duration kHandoverTimeout = 15s;
}  // namespace

IndexerClient::IndexerClient(Environment environment, const cluster::NodeDirectory& directory,
                             RoomIndex& index, EventFeed& feed)
    : environment_(environment),
      directory_(directory),
      index_(index),
      feed_(feed),
      roles_(directory),
      selection_(directory.get_self().incarnation()) {
  environment.transport.set_handler<pb::IndexerLoadedRequest>([this](const auto&) {
    if (index_.is_loaded() && feed_.is_loaded()) return make_ready_future(Result(pb::Empty()));
    return make_ready_future<Result<pb::Empty>>(
        Error{ErrorCode::kUnavailable, "the rooms and events are not loaded yet"});
  });
  follow_role();
}

bool IndexerClient::can_delegate() {
  if (is_delegating() || is_indexer_) return is_delegating();
  const std::vector<std::string>& addresses = roles_.list_indexers();
  return addresses.size() == cluster::CoordinatorRoles::kIndexerCount &&
         std::ranges::count(addresses, directory_.get_self().rpc_address()) == 0;
}

std::vector<std::string> IndexerClient::list_indexers() {
  std::vector<std::string> addresses = roles_.list_indexers();
  if (!addresses.empty()) {
    const auto selected_index = static_cast<std::ptrdiff_t>(selection_ % addresses.size());
    std::ranges::rotate(addresses, addresses.begin() + selected_index);
  }
  return addresses;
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
  is_indexer_ = true;
  index_.start_watch();
  feed_.start_watch();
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
  const pb::IndexerLoadedRequest request;
  std::vector<Future<Result<pb::Empty>>> replies;
  for (const std::string& address : roles_.list_indexers())
    replies.push_back(environment_.transport.call<pb::Empty>(address, request, 1s));
  bool have_all_started = true;
  for (auto& reply : replies) {
    const Result<pb::Empty> answer = co_await reply;
    have_all_started &= static_cast<bool>(answer);
  }
  co_return have_all_started;
}

}  // namespace cuckoo::coordinator
