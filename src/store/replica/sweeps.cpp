#include "store/replica/sweeps.h"

#include "base/log.h"
#include "store/client/concurrency.h"
#include "store/replica/archive_queue.h"
#include "store/replica/take_visitor.h"

namespace cuckoo::store {
namespace {

constexpr Duration kHandOffInterval = 1s;
constexpr Duration kOrphanSweepInterval = 30s;
constexpr Duration kRevisionSweepInterval = 1s;
constexpr Duration kRevisionKeySweepInterval = 5s;
/// Collects an upload's chunks in few revisions. The other replicas wait for the preferred one.
constexpr Duration kRevisionDelay = 2s;
constexpr Duration kFallbackRevisionDelay = 6s;
constexpr size_t kMaxPendingRevisions = 192;
constexpr Duration kMaxRetentionSweepInterval = 10min;
/// The takes of one batch share a commit, which this many blobs, those of a four-minute take, delay
/// by about 10 ms. So do the takes' other keys, which count as kBlobsPerTakeState.
constexpr size_t kBlobsPerRetentionBatch = 1200;
constexpr size_t kBlobsPerTakeState = 20;
/// A page has the expired takes of whole groups.
constexpr size_t kMinRetentionPageTakes = 1024;

/// Returns true once all three replicas have confirmed the same round of offers. Waits for those
/// that are still verifying the take, so that their work on other takes does not accumulate.
Future<bool> offer_take(Replica& replica, std::string own_address, TakeId take_id) {
  const MapPointer map = replica.placement.get_map();
  const pb::PlacementGroup& group = get_group(*map, take_id.room_id);
  auto request = make_take_message<pb::OfferTakeRequest>(take_id);
  request.set_group_epoch(group.epoch());
  request.set_source_address(std::move(own_address));
  for (bool is_first_round = true;; is_first_round = false) {
    std::vector<Future<Result<pb::Empty>>> calls;
    for (const StoreIndex index : get_replicas(group)) {
      calls.push_back(replica.environment.transport.call<pb::Empty>(map->stores(index).address(),
                                                                    request, kStoreCallTimeout));
    }
    size_t confirmed_count = 0;
    size_t pending_count = 0;
    for (Future<Result<pb::Empty>>& call : calls) {
      const Result<pb::Empty> answer = co_await call;
      if (answer) ++confirmed_count;
      if (answer.has_error(ErrorCode::kDataLoss)) replica.damaged_takes.insert(take_id);
      if (answer.has_error(is_first_round ? ErrorCode::kUnknownOutcome : ErrorCode::kRateLimited))
        ++pending_count;
    }
    if (confirmed_count + pending_count < kReplicaCount) co_return false;
    if (pending_count == 0) co_return true;
    co_await replica.environment.scheduler.sleep_for(kHandOffInterval);
  }
}

Future<Status> hand_off_take(Replica& replica, std::string own_address, TakeId take_id) {
  const auto is_held = [&] { return replica.get_held_groups()[get_group_index(take_id.room_id)]; };
  if (is_held() || !replica.check_admitted(take_id.room_id)) co_return Status();
  const uint64_t epoch = get_group(*replica.placement.get_map(), take_id.room_id).epoch();
  const bool is_confirmed = co_await offer_take(replica, own_address, take_id);
  // A refused offer is repeated in the next pass, and does not hold up the other takes.
  if (!is_confirmed || !replica.check_epoch(take_id.room_id, epoch) || is_held())
    co_return Status();
  replica.damaged_takes.erase(take_id);
  const auto remove = [take_id](DiskTransaction& transaction) {
    remove_take(transaction, take_id);
  };
  co_return co_await replica.run_write(remove);
}

Future<Status> seal_if_orphaned(Replica& replica, Sealer& sealer, TakeId take_id) {
  if (!replica.check_admitted(take_id.room_id)) co_return Status();
  const std::string room_key = cluster::get_room_key(take_id.room_id);
  const auto entry = co_await replica.environment.key_value_store.get(room_key);
  if (!entry) co_return entry.error();
  pb::RoomRecord record;
  if (!record.ParseFromString(entry->value)) co_return Status();
  for (const pb::TakeDescription& open_take : record.open_takes()) {
    if (open_take.number() == take_id.number) co_return Status();
  }
  auto attempt = sealer.seal_take(take_id);
  const Status status = co_await attempt;
  if (!status) {
    log_warning("orphaned take {} is not sealed yet: {}", format_take_id(take_id),
                status.error().message);
  }
  co_return Status();
}

/// Finishes the seals that are also in `previous_takes`, and returns the takes with a key now.
Future<std::set<TakeId>> finish_stale_seals(Replica& replica, Sealer& sealer,
                                            std::set<TakeId> previous_takes) {
  std::set<TakeId> takes;
  const cluster::RangeRequest request{.prefix = kSealPrefix};
  const auto page = co_await replica.environment.key_value_store.get_range(request);
  if (!page) co_return takes;
  for (const cluster::KeyValue& entry : page->entries) {
    const Result<TakeId> take_id = parse_take_id(entry.key.substr(kSealPrefix.size()));
    if (!take_id || !replica.get_current_groups()[get_group_index(take_id->room_id)]) continue;
    takes.insert(*take_id);
    if (!previous_takes.contains(*take_id)) continue;
    const Status status = co_await seal_if_orphaned(replica, sealer, *take_id);
    if (!status) break;
  }
  co_return takes;
}

Future<Status> revise_take(Replica& replica, Sealer& sealer, TakeId take_id) {
  if (!replica.check_admitted(take_id.room_id)) co_return Status();
  bool has_late_chunk = false;
  // Copying a chunk that the manifest lists also sets the mark.
  const auto update_mark = [&](DiskTransaction& transaction) {
    const pb::TakeState state = read_state(transaction, take_id);
    if (is_open(state) || !read_sealed_take(transaction, state)) return;
    reconcile_blobs(transaction, state);
    has_late_chunk = is_unrevised(transaction, take_id);
  };
  const Status status = co_await replica.run_write(update_mark);
  if (!status || !has_late_chunk) co_return status;
  auto attempt = sealer.seal_take(take_id);
  co_return co_await attempt;
}

/// Revises the take if it still has late chunks after a delay, and then leaves `busy_takes`.
Detached revise_after_delay(Replica& replica, Sealer& sealer, TakeId take_id,
                            std::set<TakeId>& busy_takes) {
  const bool is_preferred =
      get_preferred_sealer(*replica.placement.get_map(), take_id.room_id).node_id() ==
      replica.node_id;
  co_await replica.environment.scheduler.sleep_for(is_preferred ? kRevisionDelay
                                                                : kFallbackRevisionDelay);
  const Status status = co_await revise_take(replica, sealer, take_id);
  if (!status) {
    log_warning("take {} is not revised yet: {}", format_take_id(take_id), status.error().message);
  }
  busy_takes.erase(take_id);
}

/// Deletes those that are still readable and have finished before `cutoff_unix_ms`.
Future<Status> delete_in_batches(Replica& replica, ChangeFeed& change_feed,
                                 std::vector<TakeId> take_ids, int64_t cutoff_unix_ms) {
  size_t next_index = 0;
  std::vector<pb::TakeState> batch;
  const auto read_batch = [&](DiskReader& reader) {
    batch.clear();
    for (size_t blob_count = 0; next_index < take_ids.size(); ++next_index) {
      pb::TakeState state = read_state(reader, take_ids[next_index]);
      if (!is_readable(state) || get_finish_unix_ms(state) >= cutoff_unix_ms) continue;
      blob_count += kBlobsPerTakeState + list_blobs(reader, take_ids[next_index]).size();
      if (blob_count > kBlobsPerRetentionBatch && !batch.empty()) return;
      state.set_is_deleted(true);
      batch.push_back(std::move(state));
    }
  };
  const auto delete_one = [&](size_t index) { return change_feed.publish_state(batch[index]); };
  Status status;
  while (status && next_index < take_ids.size()) {
    status = co_await replica.run_read(read_batch);
    if (status) status = co_await run_concurrently(batch.size(), batch.size(), delete_one);
  }
  co_return status;
}

}  // namespace

Detached revise_takes(Replica& replica, Sealer& sealer) {
  std::set<TakeId> busy_takes;
  TakeQuery query;
  std::vector<TakeId> take_ids;
  const auto read_page = [&](DiskReader& reader) {
    take_ids = list_takes(reader, TakeIndex::kUnrevised, query);
  };
  while (true) {
    co_await replica.environment.scheduler.sleep_for(kRevisionSweepInterval);
    query.groups = replica.get_current_groups();
    query.limit = kMaxPendingRevisions - busy_takes.size();
    const Status status = co_await replica.run_read(read_page);
    if (!status || query.limit == 0) continue;
    // Continuing after this page keeps takes that cannot be revised from starving the others.
    query.start_after = take_ids.size() < query.limit ? TakeId() : take_ids.back();
    for (const TakeId take_id : take_ids) {
      if (busy_takes.insert(take_id).second)
        revise_after_delay(replica, sealer, take_id, busy_takes);
    }
  }
}

Detached finish_decided_revisions(Replica& replica, Sealer& sealer) {
  const cluster::RangeRequest request{.prefix = cluster::kRevisionPrefix};
  for (cluster::Revision previous_revision = 0;;) {
    co_await replica.environment.scheduler.sleep_for(kRevisionKeySweepInterval);
    const auto page = co_await replica.environment.key_value_store.get_range(request);
    if (!page || !replica.is_loaded()) continue;
    std::vector<TakeId> take_ids;
    for (const cluster::KeyValue& entry : page->entries) {
      const std::string name = entry.key.substr(request.prefix.size());
      const Result<TakeId> take_id = parse_take_id(name.substr(0, name.find('/')));
      if (take_id && entry.revision <= previous_revision &&
          replica.get_current_groups()[get_group_index(take_id->room_id)])
        take_ids.push_back(*take_id);
    }
    previous_revision = page->revision;
    const auto finish_one = [&](size_t index) -> Future<Status> {
      auto attempt = sealer.seal_take(take_ids[index]);
      std::ignore = co_await attempt;
      co_return Status();
    };
    std::ignore = co_await run_concurrently(take_ids.size(), kBackgroundConcurrency, finish_one);
  }
}

Detached hand_off_takes(Replica& replica, std::string own_address) {
  const auto hand_off_one = [&](TakeId take_id) {
    return hand_off_take(replica, own_address, take_id);
  };
  while (true) {
    co_await replica.environment.scheduler.sleep_for(kHandOffInterval);
    const TakeQuery query{~replica.get_held_groups()};
    if (!replica.is_loaded() || query.groups.none()) continue;
    std::ignore = co_await visit_takes(replica, TakeIndex::kStates, query, hand_off_one);
  }
}

Detached seal_orphaned_takes(Replica& replica, BlobService& blob_service, Sealer& sealer) {
  std::set<TakeId> sealing_takes;
  while (true) {
    co_await replica.environment.scheduler.sleep_for(kOrphanSweepInterval);
    const std::set<TakeId> active_takes = blob_service.extract_active_takes();
    const auto seal_if_idle = [&](TakeId take_id) {
      return active_takes.contains(take_id) ? make_ready_future(Status())
                                            : seal_if_orphaned(replica, sealer, take_id);
    };
    const TakeQuery query{replica.get_current_groups()};
    const Status status = co_await visit_takes(replica, TakeIndex::kOpen, query, seal_if_idle);
    if (status) sealing_takes = co_await finish_stale_seals(replica, sealer, sealing_takes);
  }
}

Detached delete_expired_takes(Replica& replica, ChangeFeed& change_feed,
                              const Synchronizer& synchronizer) {
  const Duration interval =
      std::clamp<Duration>(replica.options.retention / 10, 1s, kMaxRetentionSweepInterval);
  while (replica.options.retention != 0s) {
    co_await replica.environment.scheduler.sleep_for(interval);
    const int64_t cutoff_unix_ms =
        synchronizer.get_peers().find_retention_cutoff(change_feed.get_retention_cutoff_unix_ms());
    const auto group_indexes = to_group_indexes(replica.get_current_groups());
    for (int next_index = 0; next_index < group_indexes.size();) {
      std::vector<TakeId> take_ids;
      const auto list_expired = [&](DiskReader& reader) {
        while (next_index < group_indexes.size() && take_ids.size() < kMinRetentionPageTakes) {
          std::ranges::copy(
              list_takes_finished_before(reader, group_indexes[next_index++], cutoff_unix_ms),
              std::back_inserter(take_ids));
        }
      };
      Status status = co_await replica.run_read(list_expired);
      if (status)
        status = co_await delete_in_batches(replica, change_feed, take_ids, cutoff_unix_ms);
      if (!status) break;
    }
  }
}

}  // namespace cuckoo::store
