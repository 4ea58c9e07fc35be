#include "archive/archive.h"

#include "archive/annotation_files.h"
#include "archive/archived_takes.h"
#include "archive/archiver.h"
#include "archive/state_checker.h"
#include "archive/user_eraser.h"
#include "store/client/blob_format.h"
#include "store/client/concurrency.h"
#include "store/client/take_addition.h"
#include "store/client/take_annotations.h"
#include "store/client/take_reads.h"

namespace cuckoo::archive {
namespace {

using store::QuorumState;
using store::TakePage;

/// `sort_keys` are the archive's, and exceed `limit` if it has more.
store::TakeIdPage unite_pages(const store::TakeIdPage& stored_ids, std::set<std::string> sort_keys,
                              size_t limit) {
  sort_keys.insert(stored_ids.sort_keys.begin(), stored_ids.sort_keys.end());
  store::TakeIdPage ids = store::make_take_id_page(sort_keys, limit);
  if (!stored_ids.last_sort_key.empty()) ids.last_sort_key = ids.sort_keys.back();
  return ids;
}

class LayeredClient final : public ArchivingClient {
 public:
  LayeredClient(Environment environment, const cluster::NodeDirectory& directory,
                store::StoreClient& stores, ArchiveGuard& guard, const ArchiveOptions& options)
      : stores_(stores),
        bucket_(*guard.get_store()),
        catalog_(stores.get_catalog()),
        guard_(guard),
        reader_(bucket_),
        writer_(environment.scheduler, bucket_),
        archived_takes_(environment, bucket_, guard_),
        checker_(catalog_, bucket_, archived_takes_),
        eraser_(stores, bucket_, guard_, options.is_durable),
        archiver_(directory, *this, catalog_, guard_, options) {
    catalog_.enable_archive();
  }

  Future<Result<pb::Manifest>> get_manifest(TakeId take_id, uint32_t revision) override {
    return read_manifest(take_id, revision, "", "");
  }

  Future<Result<pb::StemPage>> read_stem(TakeId take_id, MemberId member_id, Stamp first_stamp,
                                         uint32_t max_frame_count, uint32_t revision) override {
    const auto request =
        store::make_stem_request(member_id, first_stamp, max_frame_count, revision);
    return dispatch_call<pb::StemPage>(
        take_id,
        [=, this](const QuorumState& current) {
          return catalog_.read_from_replica<pb::StemPage>(current, request);
        },
        [=, this](const pb::TakeState& state) {
          return archived_takes_.read_stem(state, request);
        });
  }

  Future<Result<store::TakeVersion>> get_take_version(TakeId take_id) override {
    const Result<QuorumState> current = co_await checker_.read_checked_state(take_id);
    if (!current) co_return current.error();
    if (!is_left_to_archive(*current)) co_return store::make_take_version(current->state);
    co_return co_await archived_takes_.get_version(current->state);
  }

  // The bucket always gets the update, so it does not matter whether the take moves meanwhile.
  Future<Status> annotate_take(TakeId take_id, pb::TakeAnnotations update) override {
    const Result<QuorumState> current = co_await checker_.read_checked_state(take_id);
    if (!current) co_return current.error();
    Status status;
    if (is_left_to_archive(*current)) {
      const auto version = co_await archived_takes_.get_version(current->state);
      if (!version) co_return version.error();
    } else {
      if (!store::is_readable(current->state)) co_return store::make_no_take_error(take_id);
      status = co_await catalog_.write_state(store::annotate_state(current->state, update));
    }
    if (!status) co_return store::to_unknown_outcome(status.error());
    const auto written = co_await write_annotations(
        bucket_, take_id, store::merge_annotations(current->state.annotations(), update),
        !is_left_to_archive(*current));
    if (written.has_error(ErrorCode::kNotFound)) co_return written.error();
    co_return written ? Status() : store::to_unknown_outcome(written.error());
  }

  Future<Status> add_to_take(const store::TakeAddition& addition) override {
    if (const Status status = store::validate_addition(addition); !status)
      return make_ready_future(status);
    pb::StemPage frames;
    for (const store::StemFrame& frame : addition.frames) store::append_stem_frame(frames, frame);
    return save_addition(addition, std::move(frames));
  }

  Future<Result<bool>> is_take_deleted(TakeId take_id) override {
    const Result<QuorumState> current = co_await checker_.read_checked_state(take_id);
    if (!current) co_return current.error();
    if (!is_left_to_archive(*current)) co_return current->state.is_deleted();
    const Result<TakeListing> listing = co_await archived_takes_.list_take(current->state);
    if (!listing) co_return listing.error();
    co_return listing->is_deleted;
  }

  Future<Result<int64_t>> get_sealed_unix_ms(TakeId take_id) override {
    const Result<QuorumState> current = co_await checker_.read_checked_state(take_id);
    if (!current) co_return current.error();
    if (!is_left_to_archive(*current)) co_return current->state.sealed_unix_ms();
    const auto revision =
        co_await archived_takes_.get_revision(current->state, store::kNewestRevision);
    if (revision.has_error(ErrorCode::kNotFound)) co_return int64_t{0};
    if (!revision) co_return revision.error();
    co_return (*revision)->record.sealed_unix_ms();
  }

  Future<Result<TakePage>> list_room_takes(RoomId room_id, std::string page_token,
                                           size_t limit) override {
    pb::ListTakesRequest request;
    request.set_room_id(room_id);
    if (const Status status = store::set_page(request, page_token, limit); !status)
      co_return status.error();
    const Result<store::TakeIdPage> ids = co_await list_room_take_ids(request);
    if (!ids) co_return ids.error();
    const store::ManifestLoader load_manifest = [&](size_t index) {
      return get_manifest(ids->take_ids[index], store::kNewestRevision);
    };
    co_return co_await store::load_take_page(*ids, load_manifest);
  }

  Future<Result<TakePage>> list_user_takes(std::string user_id, std::string page_token,
                                           size_t limit) override {
    return list_indexed_takes(store::hash_user_id(user_id), std::move(page_token), limit);
  }

  Future<Result<TakePage>> list_all_takes(std::string page_token, size_t limit) override {
    return list_indexed_takes(store::kAllUsersHash, std::move(page_token), limit);
  }

  Future<Status> delete_take(TakeId take_id) override {
    const auto delete_from_stores = [this, take_id](const QuorumState&) {
      return stores_.delete_take(take_id);
    };
    const auto check_archive = [this, take_id](pb::TakeState state) -> Future<Status> {
      const Result<TakeListing> listing = co_await archived_takes_.list_take(state);
      // A take that the archive has lost can still be deleted.
      if (!listing && !listing.has_error(ErrorCode::kDataLoss)) co_return listing.error();
      // A cluster that was lost during a take's first copy has left audio without a revision.
      if (listing && listing->files.empty()) co_return store::make_no_take_error(take_id);
      if (!store::is_moved(state)) co_return Status();
      // The stores can have late chunks.
      state.clear_archive();
      const Status status = co_await catalog_.write_state(state);
      co_return status ? status : store::to_unknown_outcome(status.error());
    };
    Status status = co_await dispatch_call<Unit>(take_id, delete_from_stores, check_archive);
    if (!status) co_return status;
    const TakeListing removals{.take_id = take_id, .is_deleted = true};
    const Result<TakeListing> outcome = co_await writer_.remove_data(removals);
    if (!outcome) co_return store::to_unknown_outcome(outcome.error());
    co_return co_await guard_.confirm_removal();
  }

  Future<Result<store::UserErasure>> erase_user(std::string user_id) override {
    return eraser_.erase_user(std::move(user_id));
  }

  Future<Result<bool>> is_take_open(TakeId take_id) override {
    const Result<QuorumState> current = co_await checker_.read_checked_state(take_id);
    if (!current) co_return current.error();
    co_return store::is_open(current->state) && current->has_open_replica;
  }
  Future<Result<std::vector<TakeId>>> list_open_takes(RoomId room_id) override {
    return stores_.list_open_takes(room_id);
  }
  Future<Status> confirm_etcd() override { return stores_.confirm_etcd(); }
  Future<Status> record_etcd_revision() override { return stores_.record_etcd_revision(); }
  Future<Result<bool>> has_take_after(RoomId room_id, uint32_t sequence) override {
    return stores_.has_take_after(room_id, sequence);
  }
  Future<Status> drain_store(std::string node_id, bool is_down) override {
    return stores_.drain_store(std::move(node_id), is_down);
  }
  Future<Result<std::vector<pb::StoreStatus>>> get_store_statuses() override {
    return stores_.get_store_statuses();
  }
  store::TakeCatalog& get_catalog() override { return catalog_; }
  [[nodiscard]] ArchiveStatus get_archive_status() const override { return archiver_.get_status(); }

 private:
  /// Calls `use_stores` or `use_archive`, whichever has the take; both if it moves meanwhile, or is
  /// damaged on the stores.
  template <typename T>
  Future<Result<T>> dispatch_call(
      TakeId take_id, std::function<Future<Result<T>>(const QuorumState&)> use_stores,
      std::function<Future<Result<T>>(const pb::TakeState&)> use_archive) {
    Result<QuorumState> current = co_await checker_.read_checked_state(take_id);
    if (!current) co_return current.error();
    if (!is_left_to_archive(*current)) {
      Result<T> result = co_await use_stores(*current);
      if (result || result.has_error(ErrorCode::kNotFound)) co_return std::move(result);
      current = co_await catalog_.read_confirmed_state(take_id);
      if (!current) co_return std::move(result);
      if (result.has_error(ErrorCode::kDataLoss) && store::is_readable(current->state)) {
        const Result<TakeListing> listing = co_await archived_takes_.list_take(current->state);
        if (!listing) co_return listing.error();
        if (!has_newest_revision(*listing, current->state)) co_return std::move(result);
      } else if (!store::is_moved(current->state)) {
        co_return std::move(result);
      }
    }
    co_return co_await use_archive(current->state);
  }

  /// With a `user_hash`, fails with kNotFound unless the take is listed for it under `sort_key`.
  Future<Result<pb::Manifest>> read_manifest(TakeId take_id, uint32_t number, std::string user_hash,
                                             std::string sort_key) {
    const auto read_from_stores = [&](const QuorumState& current) {
      const pb::TakeState& state = current.state;
      if (!user_hash.empty() &&
          (!store::is_listed_for(state, user_hash) ||
           sort_key != store::make_user_sort_key(state.started_unix_ms(), take_id)))
        return make_ready_future<Result<pb::Manifest>>(store::make_no_take_error(take_id));
      pb::ReadManifestRequest request;
      request.set_revision(number);
      return catalog_.read_from_replica<pb::Manifest>(current, request);
    };
    const auto is_expected_entry = [&](const IndexEntry& entry) {
      return entry.user_hash == user_hash && entry.sort_key == sort_key;
    };
    const auto read_from_archive = [&](pb::TakeState state) -> Future<Result<pb::Manifest>> {
      const auto revision = co_await archived_takes_.get_revision(state, number);
      if (!revision) co_return revision.error();
      if (!user_hash.empty() &&
          std::ranges::none_of((*revision)->list_index_entries(), is_expected_entry))
        co_return store::make_no_take_error(take_id);
      co_return (*revision)->build_manifest();
    };
    co_return co_await dispatch_call<pb::Manifest>(take_id, read_from_stores, read_from_archive);
  }

  Future<Status> save_addition(store::TakeAddition addition, pb::StemPage frames) {
    addition.frames = store::list_stem_frames(frames);
    const auto add_to_stores = [&](const QuorumState&) { return stores_.add_to_take(addition); };
    const auto add_to_archive = [&](const pb::TakeState& state) {
      // The stores do not know an open take of which nothing is saved yet.
      if (!store::is_moved(state) && !addition.is_take_finished)
        return stores_.add_to_take(addition);
      return archived_takes_.add_to_take(state, addition.participant, frames);
    };
    co_return co_await dispatch_call<Unit>(addition.take_id, add_to_stores, add_to_archive);
  }

  Future<Result<store::TakeIdPage>> list_room_take_ids(pb::ListTakesRequest request) {
    // The stores come first: a take that leaves them meanwhile is in the archive.
    const Result<store::TakeIdPage> stored_ids = co_await catalog_.list_take_ids(request);
    if (!stored_ids || is_registered(*stored_ids)) co_return stored_ids;
    auto read = add_archived_room_takes(*stored_ids, request);
    if (stored_ids->registration_count != 0)
      read = select_read(std::move(read), catalog_.list_take_ids(request, true));
    co_return co_await read;
  }

  Future<Result<store::TakeIdPage>> add_archived_room_takes(store::TakeIdPage stored_ids,
                                                            pb::ListTakesRequest request) {
    std::set<std::string> sort_keys;
    const ArchiveReader::TakeVisitor add_takes =
        [&](std::vector<TakeListing> takes) -> Future<Result<bool>> {
      for (const TakeListing& take : takes) {
        std::string sort_key;
        store::append_take_id(sort_key, take.take_id);
        if (!take.is_deleted && !take.revisions.empty() && sort_key > request.start_after())
          sort_keys.insert(sort_key);
      }
      co_return sort_keys.size() <= request.limit();
    };
    std::string after_key;
    if (std::string_view bytes = request.start_after(); bytes.size() == store::kEncodedTakeIdBytes)
      after_key = make_take_prefix(store::consume_take_id(bytes));
    const Status status =
        co_await reader_.visit_takes(make_room_prefix(request.room_id()), after_key, add_takes);
    if (!status) co_return status.error();
    co_return unite_pages(stored_ids, std::move(sort_keys), request.limit());
  }

  Future<Result<TakePage>> list_indexed_takes(std::string user_hash, std::string page_token,
                                              size_t limit) {
    pb::ListTakesRequest request;
    request.set_user_hash(user_hash);
    const Status status = store::set_page(request, page_token, limit);
    if (!status) co_return status.error();
    // The stores come first: a take that leaves them meanwhile is in the archive's index.
    const Result<store::TakeIdPage> stored_ids = co_await catalog_.list_take_ids(request);
    if (!stored_ids) co_return stored_ids.error();
    const auto entries = co_await reader_.list_index(user_hash, request.start_after(), limit + 1);
    if (!entries) co_return entries.error();
    std::set<std::string> sort_keys;
    for (const IndexEntry& entry : *entries) sort_keys.insert(entry.sort_key);
    const store::TakeIdPage ids = unite_pages(*stored_ids, std::move(sort_keys), limit);
    const store::ManifestLoader load_manifest = [&](size_t index) {
      return read_manifest(ids.take_ids[index], store::kNewestRevision, user_hash,
                           ids.sort_keys[index]);
    };
    co_return co_await store::load_take_page(ids, load_manifest);
  }

  store::StoreClient& stores_;
  objects::ObjectStore& bucket_;
  store::TakeCatalog& catalog_;
  ArchiveGuard& guard_;
  ArchiveReader reader_;
  ArchiveWriter writer_;
  ArchivedTakes archived_takes_;
  StateChecker checker_;
  UserEraser eraser_;
  Archiver archiver_;
};

}  // namespace

std::unique_ptr<ArchivingClient> create_archiving_client(Environment environment,
                                                         const cluster::NodeDirectory& directory,
                                                         store::StoreClient& stores,
                                                         ArchiveGuard& guard,
                                                         const ArchiveOptions& options) {
  return std::make_unique<LayeredClient>(environment, directory, stores, guard, options);
}

}  // namespace cuckoo::archive
