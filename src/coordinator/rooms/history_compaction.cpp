#include "coordinator/rooms/history_compaction.h"

#include "base/log.h"
#include "cluster/keys.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kHistoryCompactionInterval = 60s;
}  // namespace

Detached run_history_compaction(Environment environment, const IndexerClient& indexers) {
  const cluster::RangeRequest request{.prefix = cluster::kHistoryIdKey, .limit = 1};
  for (cluster::RangePage previous;;) {
    co_await environment.scheduler.sleep_for(kHistoryCompactionInterval);
    if (indexers.is_delegating()) continue;
    const Result<cluster::RangePage> page = co_await environment.key_value_store.get_range(request);
    if (!page || page->entries.empty()) continue;
    // The revision of an etcd cluster that has been replaced means nothing in this one.
    if (!previous.entries.empty() && previous.entries[0].value == page->entries[0].value) {
      const Status status = co_await environment.key_value_store.compact_history(previous.revision);
      if (!status) log_warning("cannot compact etcd's history: {}", status.error().message);
    }
    previous = *page;
  }
}

}  // namespace cuckoo::coordinator
