#include "coordinator/rooms/history_compaction.h"

#include "base/log.h"
#include "cluster/keys.h"

namespace cuckoo::coordinator {
namespace {

constexpr Duration kHistoryCompactionInterval = 60s;

Future<> compact_history(cluster::KeyValueStore& store, cluster::Revision revision) {
  const Status status = co_await store.compact_history(revision);
  if (!status) log_warning("cannot compact etcd's history: {}", status.error().message);
  co_return Unit();
}

}  // namespace

Detached run_history_compaction(Environment environment, const IndexerClient& indexers,
                                const RoomIndex& index) {
  const cluster::RangeRequest request{.prefix = cluster::kHistoryIdKey, .limit = 1};
  cluster::Revision previous_backlog = 0;
  for (cluster::RangePage previous;;) {
    co_await environment.scheduler.sleep_for(kHistoryCompactionInterval);
    if (indexers.is_delegating()) continue;
    const Result<cluster::RangePage> page = co_await environment.key_value_store.get_range(request);
    if (!page || page->entries.empty()) continue;
    const cluster::Revision backlog = page->revision - index.get_revision();
    const bool is_catching_up =
        index.get_revision() < previous.revision && backlog < previous_backlog;
    // The revision of an etcd cluster that has been replaced means nothing in this one.
    if (!is_catching_up && !previous.entries.empty() &&
        previous.entries[0].value == page->entries[0].value)
      co_await compact_history(environment.key_value_store, previous.revision);
    previous = *page;
    previous_backlog = backlog;
  }
}

Detached compact_to_checkpoint(Environment environment, const RoomIndex& index) {
  cluster::KeyValueStore& store = environment.key_value_store;
  // The index may be replaying the history.
  while (!index.is_loaded() || index.get_barrier().is_behind())
    co_await environment.scheduler.sleep_for(1s);
  const Result<cluster::KeyValue> checkpoint = co_await store.get(cluster::kCheckpointKey);
  const Result<cluster::LeaseId> lease_id = co_await store.grant_lease(kHistoryCompactionInterval);
  if (!checkpoint || !lease_id) co_return;
  const cluster::Transaction update{
      .conditions = {{cluster::kCheckpointKey, checkpoint->revision},
                     {cluster::kCheckpointLeaseKey, 0}},
      .puts = {{cluster::kCheckpointKey}, {cluster::kCheckpointLeaseKey, "", *lease_id}}};
  const Result<cluster::Revision> revision = co_await store.commit(update);
  if (revision && checkpoint->revision != 0) co_await compact_history(store, checkpoint->revision);
}

}  // namespace cuckoo::coordinator
