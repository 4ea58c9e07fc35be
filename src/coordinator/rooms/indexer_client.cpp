#include "coordinator/rooms/indexer_client.h"

#include <algorithm>

#include "base/log.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kRegistrationPollInterval = 10ms;
constexpr Duration kRolePollInterval = 250ms;
}  // namespace

IndexerClient::IndexerClient(Environment environment, const cluster::NodeDirectory& directory,
                             RoomIndex& index)
    : environment_(environment),
      directory_(directory),
      index_(index),
      roles_(directory),
      selection_(directory.get_self().incarnation()) {
  follow_role();
}

Detached IndexerClient::follow_role() {
  const pb::NodeRecord& self = directory_.get_self();
  while (std::ranges::count(roles_.list_indexers(), self.rpc_address()) == 0) {
    // The directory has every earlier registration once it has this one.
    has_delegated_ |= directory_.find_registration_revision(self.id()).has_value();
    co_await environment_.scheduler.sleep_for(has_delegated_ ? kRolePollInterval
                                                             : kRegistrationPollInterval);
  }
  if (has_delegated_) log_info("this coordinator is now an indexer");
  index_.start_watch();
}

}  // namespace cuckoo::coordinator
