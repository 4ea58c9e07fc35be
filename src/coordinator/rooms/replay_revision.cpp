#include "coordinator/rooms/replay_revision.h"

#include <numeric>

#include "cluster/keys.h"
#include "coordinator/rooms/index_barrier.h"

namespace cuckoo::coordinator {
namespace {

using cluster::Revision;

constexpr Duration kHeartbeatPollInterval = 100ms;
constexpr Duration kHeartbeatTimeout = IndexBarrier::kHeartbeatInterval + 200ms;
/// In revisions before the last heartbeat. Some indexers may have lost etcd before its writer did.
constexpr Revision kReplayOverlap = 3000;
/// etcd reads the whole backlog for each 1,000 revisions that it sends, while writes wait.
constexpr Revision kMaxReplayLength = 20'000;

/// Resolves with false if no indexer writes a heartbeat within kHeartbeatTimeout.
Future<Result<bool>> wait_for_heartbeat(Environment environment) {
  const Result<cluster::KeyValue> first =
      co_await environment.key_value_store.get(cluster::kErasureKey);
  if (!first) co_return first.error();
  const Time deadline = environment.scheduler.now() + kHeartbeatTimeout;
  while (environment.scheduler.now() < deadline) {
    co_await environment.scheduler.sleep_for(kHeartbeatPollInterval);
    const auto entry = co_await environment.key_value_store.get(cluster::kErasureKey);
    if (!entry) co_return entry.error();
    if (entry->revision != first->revision) co_return true;
  }
  co_return false;
}

Future<Result<Revision>> read_replay_revision(Environment environment) {
  const Result<bool> has_heartbeat = co_await wait_for_heartbeat(environment);
  if (!has_heartbeat) co_return has_heartbeat.error();
  if (*has_heartbeat) co_return 0;
  cluster::RangeRequest request{.prefix = cluster::kErasureKey, .limit = 1};
  Result<cluster::RangePage> page = co_await environment.key_value_store.get_range(request);
  if (!page) co_return page.error();
  if (page->entries.empty()) co_return 0;
  Revision revision = std::max<Revision>(page->entries[0].revision - kReplayOverlap, 1);
  if (page->revision - revision > kMaxReplayLength) co_return 0;
  // A binary search for the oldest revision that is not compacted.
  for (Revision retained_revision = page->revision; revision < retained_revision;) {
    request.revision = std::midpoint(revision, retained_revision);
    page = co_await environment.key_value_store.get_range(request);
    if (page) {
      retained_revision = request.revision;
    } else if (page.has_error(ErrorCode::kNotFound)) {
      revision = request.revision + 1;
    } else {
      co_return page.error();
    }
  }
  co_return revision;
}

}  // namespace

Future<Revision> find_replay_revision(Environment environment) {
  for (;;) {
    const Result<Revision> revision = co_await read_replay_revision(environment);
    if (revision) co_return *revision;
    co_await environment.scheduler.sleep_for(kHeartbeatPollInterval);
  }
}

}  // namespace cuckoo::coordinator
