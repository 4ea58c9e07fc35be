#include "archive/archiver.h"

#include "archive/acknowledgement_sweep.h"
#include "base/log.h"
#include "store/client/concurrency.h"
#include "store/client/retention.h"

namespace cuckoo::archive {
namespace {

constexpr Duration kQueueInterval = 1s;
constexpr Duration kIncompleteQueueInterval = 1min;
constexpr Duration kLateChunkQueueInterval = 5s;
/// A move waits for about six syncs. This leaves half of one store's concurrent seals to mixers.
constexpr size_t kArchiveConcurrency = 128;
/// Together, these leave a quarter of the S3 back end's threads to readers.
constexpr size_t kMaxArchiverRequests = 88;
constexpr size_t kMaxMergerRequests = 8;
constexpr Duration kNoteSweepInterval = 5s;
constexpr Duration kMaxRetryDelay = 10min;
constexpr Duration kSweepInterval = 1min;
/// By then, a write that was sent before a removal has arrived or is lost.
constexpr Duration kPurgeDelay = 1h;
/// Coordinators of this cluster::kProtocolRevision and later write copy records.
constexpr uint32_t kCopyRecordRevision = 2;

}  // namespace

Archiver::Archiver(const cluster::NodeDirectory& directory, store::StoreClient& client,
                   store::TakeCatalog& catalog, ArchiveGuard& guard, ArchiveOptions options)
    : shares_(catalog.get_environment(), directory),
      client_(client),
      catalog_(catalog),
      scheduler_(catalog.get_environment().scheduler),
      bucket_(scheduler_, *guard.get_unconfirmed_store(), kMaxArchiverRequests),
      confirmed_bucket_(scheduler_, *guard.get_store(), kMaxMergerRequests),
      guard_(guard),
      options_(options),
      mover_(catalog, bucket_, guard, options.is_durable),
      merger_(catalog, confirmed_bucket_, guard),
      comparison_(catalog, [this](TakeId take_id) {
        return archive_take(take_id, pb::ARCHIVE_QUEUE_CHANGED, "");
      }) {
  serve_queue(pb::ARCHIVE_QUEUE_CHANGED, kQueueInterval, 0s);
  if (options.is_durable) {
    serve_queue(pb::ARCHIVE_QUEUE_COMPLETE, kQueueInterval, options.keep_duration);
    serve_queue(pb::ARCHIVE_QUEUE_INCOMPLETE, kIncompleteQueueInterval,
                std::max(options.keep_duration, store::kUploadEnd));
    serve_queue(pb::ARCHIVE_QUEUE_LATE_CHUNKS, kLateChunkQueueInterval, 0s);
  }
  sweep_bucket();
  publish_availability();
  compare_with_bucket();
  acknowledge_earlier_takes(cluster::CoordinatorRoles(directory));
  settle_revision_notes();
}

void collect_metrics(const ArchiveStatus& status, Metrics& metrics) {
  const auto add_metric = [&](const char* name, const char* help, auto value) {
    metrics.push_back({std::string("cuckoo_archive_") + name, help, static_cast<double>(value)});
  };
  add_metric("unavailable",
             "1 while the bucket fails, is another one or has unsafe settings, or the archiver "
             "cannot reach the stores",
             status.is_unavailable);
  add_metric("failing_takes", "Takes whose last copy or move failed", status.failing_take_count);
  add_metric("copied_revisions_total", "Revisions copied to the archive",
             status.copied_revision_count);
  add_metric("moved_takes_total", "Takes that the stores have dropped", status.moved_take_count);
}

bool Archiver::is_cut_off() const {
  const size_t answer_count =
      std::ranges::count_if(store_answers_, [](const auto& entry) { return entry.second; });
  return 2 * answer_count < store_answers_.size();
}

bool Archiver::has_unreachable_group() const {
  const store::MapPointer map = catalog_.get_map();
  const auto is_silent = [&](store::StoreIndex index) {
    const auto entry = store_answers_.find(map->stores(index).address());
    return entry != store_answers_.end() && !entry->second;
  };
  return map && std::ranges::any_of(shares_.list_own_groups(), [&](uint32_t group_index) {
           return std::ranges::all_of(store::get_replicas(map->groups(group_index)), is_silent);
         });
}

void Archiver::record_store_status(const std::string& address, const Status& status) {
  bool& has_answered = store_answers_.try_emplace(address, true).first->second;
  if (std::exchange(has_answered, static_cast<bool>(status)) && !status)
    log_warning("the archiver cannot list the takes of {}: {}", address, status.error().message);
}

Detached Archiver::publish_availability() {
  while (true) {
    co_await scheduler_.sleep_for(kQueueInterval);
    const Status status = co_await guard_.check_bucket_if_due();
    if (const store::MapPointer map = catalog_.get_map()) {
      std::set<std::string> addresses;
      for (const uint32_t group_index : shares_.list_own_groups()) {
        for (const store::StoreIndex index : store::get_replicas(map->groups(group_index)))
          addresses.insert(map->stores(index).address());
      }
      std::erase_if(store_answers_,
                    [&](const auto& entry) { return !addresses.contains(entry.first); });
    }
    co_await shares_.publish_availability(status && !is_cut_off());
  }
}

std::string Archiver::get_bucket_name() const {
  return objects::hash_content(
      fmt::format("{} {}", guard_.get_record().adoption_id(), options_.location));
}

Detached Archiver::compare_with_bucket() {
  while (true) {
    co_await scheduler_.sleep_for(kQueueInterval);
    const Status status = co_await guard_.check_bucket_if_due();
    if (!status || !catalog_.get_map()) continue;
    // Each cause of a failure is logged where it arises, and the next pass repeats the rest.
    std::ignore = co_await comparison_.compare_groups(get_bucket_name(), shares_.list_own_groups());
    std::ignore = co_await comparison_.repeat_comparison(shares_.list_own_groups());
  }
}

Detached Archiver::acknowledge_earlier_takes(cluster::CoordinatorRoles roles) {
  AcknowledgementSweep sweep(scheduler_, catalog_.get_environment().key_value_store,
                             confirmed_bucket_);
  for (Status status;;) {
    co_await scheduler_.sleep_for(status ? kQueueInterval : kSweepInterval);
    // An older coordinator would go on moving takes behind the sweep.
    if (std::ranges::count(shares_.list_own_groups(), 0) == 0 ||
        roles.get_min_protocol_revision() < kCopyRecordRevision)
      continue;
    const Status bucket_status = co_await guard_.check_bucket_if_due();
    if (!bucket_status) continue;
    status = co_await sweep.sweep_page(get_bucket_name());
    if (!status) log_warning("a sweep of the archive failed: {}", status.error().message);
  }
}

Detached Archiver::settle_revision_notes() {
  RevisionNotes notes(catalog_.get_environment(), confirmed_bucket_);
  while (true) {
    co_await scheduler_.sleep_for(kNoteSweepInterval);
    if (std::ranges::count(shares_.list_own_groups(), 0) != 0)
      std::ignore = co_await notes.settle_all_notes();
  }
}

Detached Archiver::serve_queue(pb::ArchiveQueue queue, Duration interval, Duration min_age) {
  // Each pass asks another replica of each group, so one that is down or behind hides nothing.
  for (size_t pass_count = 0;; ++pass_count) {
    co_await scheduler_.sleep_for(interval);
    std::erase_if(failures_, [&](const auto& entry) {
      return scheduler_.now() > entry.second.retry_time + kMaxRetryDelay;
    });
    const Status status = co_await guard_.check_bucket_if_due();
    const store::MapPointer map = catalog_.get_map();
    if (!status || !map) continue;
    std::map<std::string, pb::ListArchiveQueueRequest> requests;
    for (const uint32_t group_index : shares_.list_own_groups()) {
      const auto replicas = store::get_replicas(map->groups(group_index));
      auto& request = requests[map->stores(replicas[pass_count % replicas.size()]).address()];
      request.add_groups(group_index);
      request.set_queue(queue);
      request.set_end_unix_ms(queue == pb::ARCHIVE_QUEUE_CHANGED
                                  ? INT64_MAX
                                  : to_unix_ms(scheduler_.get_wall_time() - min_age));
    }
    for (const auto& [address, request] : requests)
      std::ignore = co_await serve_store(address, request);
  }
}

Future<Status> Archiver::serve_store(std::string address, pb::ListArchiveQueueRequest request) {
  do {
    const auto page =
        co_await catalog_.get_environment().transport.call<pb::ListArchiveQueueResponse>(
            address, request, store::kStoreCallTimeout);
    record_store_status(address, page ? Status() : page.error());
    if (!page) co_return page.error();
    const auto archive_entry = [&](size_t index) -> Future<Status> {
      const Result<bool> is_done =
          co_await archive_take(store::to_take_id(page->takes(index)), request.queue(), address);
      co_return is_done ? Status() : is_done.error();
    };
    const Status status =
        co_await store::run_concurrently(page->takes_size(), kArchiveConcurrency, archive_entry);
    if (!status) co_return status;
    request.set_start_after(page->last_key());
  } while (!request.start_after().empty());
  co_return Status();
}

Future<Result<bool>> Archiver::archive_take(TakeId take_id, pb::ArchiveQueue queue,
                                            std::string address) {
  if (failures_.contains(take_id) && scheduler_.now() < failures_[take_id].retry_time)
    co_return false;
  const Status bucket_status = co_await guard_.check_bucket_if_due();
  if (!bucket_status) co_return bucket_status.error();
  const auto run_steps = [&]() -> Future<Status> {
    if (queue == pb::ARCHIVE_QUEUE_LATE_CHUNKS)
      co_return co_await merger_.merge_chunks(take_id, address);
    if (queue == pb::ARCHIVE_QUEUE_CHANGED) {
      const Result<pb::TakeState> state = co_await mover_.copy_take(take_id);
      if (!state) co_return state.error();
      if (!state->archive().is_frozen()) co_return Status();
      if (!options_.is_durable)
        co_return Error{ErrorCode::kConflict, "its move has begun, but the archive is not durable"};
    }
    const Result<bool> has_moved = co_await mover_.move_take(take_id, queue);
    if (!has_moved) co_return has_moved.error();
    moved_take_count_ += *has_moved ? 1 : 0;
    co_return Status();
  };
  if (!busy_takes_.insert(take_id).second) co_return false;
  const Status status = co_await run_steps();
  busy_takes_.erase(take_id);
  if (status) {
    failures_.erase(take_id);
    co_return true;
  }
  log_warning("take {} is not archived yet: {}", format_take_id(take_id), status.error().message);
  Failure& failure = failures_[take_id];
  failure.delay = std::clamp(2 * failure.delay, kQueueInterval, kMaxRetryDelay);
  failure.retry_time = scheduler_.now() + failure.delay;
  co_return false;
}

Detached Archiver::sweep_bucket() {
  while (true) {
    co_await scheduler_.sleep_for(kSweepInterval);
    if (std::ranges::count(shares_.list_own_groups(), 0) == 0) continue;
    const Status bucket_status = co_await guard_.check_bucket_if_due();
    if (!bucket_status) continue;
    const Status purge_status = co_await repeat_purges();
    const Status expiry_status = co_await delete_expired_takes();
    for (const Status& status : {purge_status, expiry_status}) {
      if (!status) log_warning("a sweep of the archive failed: {}", status.error().message);
    }
  }
}

Future<Status> Archiver::repeat_purges() {
  ArchiveWriter writer(scheduler_, bucket_);
  const int64_t end_unix_ms = to_unix_ms(scheduler_.get_wall_time() - kPurgeDelay);
  const ArchiveReader::PageVisitor purge_page =
      [&](std::vector<std::string> keys) -> Future<Result<bool>> {
    bool has_reached_end = false;
    const auto purge_take = [&](size_t index) -> Future<Status> {
      const std::optional<PurgeEntry> entry = parse_purge_key(keys[index]);
      has_reached_end |= entry && entry->unix_ms >= end_unix_ms;
      if (!entry || entry->unix_ms >= end_unix_ms) co_return Status();
      const TakeListing no_removals{entry->take_id};
      const Result<TakeListing> listing = co_await writer.remove_data(no_removals);
      if (!listing) co_return listing.error();
      co_return co_await bucket_.delete_object(keys[index]);
    };
    const Status status =
        co_await store::run_concurrently(keys.size(), kArchiveConcurrency, purge_take);
    if (!status) co_return status.error();
    co_return !has_reached_end;
  };
  ArchiveReader reader(bucket_);
  co_return co_await reader.visit_keys(kPurgesPrefix, "", objects::kMaxPageKeys, purge_page);
}

Future<int64_t> Archiver::find_retention_cutoff() {
  const store::MapPointer map = catalog_.get_map();
  if (!map) co_return 0;
  const pb::ListArchiveQueueRequest request;
  std::vector<Future<Result<pb::ListArchiveQueueResponse>>> calls;
  for (const pb::PlacedStore& store : map->stores()) {
    calls.push_back(catalog_.get_environment().transport.call<pb::ListArchiveQueueResponse>(
        store.address(), request, store::kStoreCallTimeout));
  }
  std::vector<int64_t> cutoffs;
  for (auto& call : calls) {
    const auto response = co_await call;
    cutoffs.push_back(response ? response->retention_cutoff_unix_ms() : 0);
  }
  co_return store::find_agreed_cutoff(*map, cutoffs);
}

Future<Status> Archiver::delete_expired_takes() {
  const int64_t cutoff_unix_ms = co_await find_retention_cutoff();
  if (cutoff_unix_ms <= 0) co_return Status();
  ArchiveReader reader(bucket_);
  const auto delete_if_expired = [&](IndexEntry entry) -> Future<Status> {
    const TakeId take_id = entry.get_take_id();
    const Result<pb::Manifest> manifest = co_await client_.get_manifest(take_id);
    if (manifest.has_error(ErrorCode::kNotFound)) {
      // An interrupted copy or purge has left the entry, and perhaps audio.
      const Status status = co_await client_.delete_take(take_id);
      if (!status) co_return status.has_error(ErrorCode::kNotFound) ? Status() : status;
      co_return co_await bucket_.delete_object(make_index_key(entry));
    }
    if (manifest.has_error(ErrorCode::kDataLoss)) {
      // The entry says that the take started before the cutoff.
      pb::ArchivedRevision record;
      const Status status = co_await reader.read_document(take_id, make_revision_file(1), record);
      if (!status && !status.has_error(ErrorCode::kDataLoss)) co_return status;
      if (status && record.sealed_unix_ms() >= cutoff_unix_ms) co_return Status();
      const Status outcome = co_await client_.delete_take(take_id);
      if (!outcome) co_return outcome;
      co_return co_await bucket_.delete_object(make_index_key(entry));
    }
    if (!manifest) co_return manifest.error();
    const Result<int64_t> sealed_unix_ms = co_await client_.get_sealed_unix_ms(take_id);
    if (!sealed_unix_ms) co_return sealed_unix_ms.error();
    if (std::max(manifest->description().started_unix_ms(), *sealed_unix_ms) >= cutoff_unix_ms)
      co_return Status();
    co_return co_await client_.delete_take(take_id);
  };
  Status outcome;
  for (std::string start_after = store::make_user_sort_key(cutoff_unix_ms, {});;) {
    const auto entries =
        co_await reader.list_index(store::kAllUsersHash, start_after, store::kMaxTakesPerPage);
    if (!entries) co_return entries.error();
    if (entries->empty()) co_return outcome;
    // A damaged take does not hold up the others.
    const auto visit_entry = [&](size_t index) -> Future<Status> {
      const Status status = co_await delete_if_expired((*entries)[index]);
      if (!status) outcome = status;
      co_return Status();
    };
    std::ignore =
        co_await store::run_concurrently(entries->size(), kArchiveConcurrency, visit_entry);
    start_after = entries->back().sort_key;
  }
}

}  // namespace cuckoo::archive
