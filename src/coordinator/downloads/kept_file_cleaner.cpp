#include "coordinator/downloads/kept_file_cleaner.h"

#include <fmt/core.h>

#include "base/log.h"
#include "coordinator/downloads/kept_file_keys.h"
#include "coordinator/songs/song_library.h"
#include "store/client/concurrency.h"

namespace cuckoo::coordinator {
namespace {

constexpr size_t kDeletionConcurrency = 4;
/// Sorts after every character of a key.
const std::string kEndOfKeys = "~";

bool has_kept_backing(const std::string& key) {
  return key.find(kKeptBackingSuffix) != std::string::npos;
}

}  // namespace

KeptFileCleaner::KeptFileCleaner(Scheduler& scheduler, const cluster::NodeDirectory& directory,
                                 TakeReader& reader, objects::ObjectStore* object_store)
    : scheduler_(scheduler), directory_(directory), reader_(reader), object_store_(object_store) {
  if (object_store_ != nullptr) sweep_periodically();
}

Future<Status> KeptFileCleaner::visit_keys(std::string prefix, std::string start, std::string end,
                                           KeyVisitor visit) {
  if (object_store_ == nullptr) co_return Status();
  for (std::string after_key = start.empty() ? "" : prefix + start;;) {
    const auto page = co_await object_store_->list_objects(prefix, after_key);
    if (!page) co_return page.error();
    for (const std::string& key : page->keys) {
      if (key >= prefix + end) co_return Status();
      const Status status = co_await visit(key);
      if (!status) co_return status;
    }
    if (!page->has_more) co_return Status();
    after_key = page->keys.back();
  }
}

Future<Result<SnapshotPointer>> KeptFileCleaner::find_take(TakeId take_id) {
  const Result<SnapshotPointer> snapshot =
      co_await reader_.get_snapshot(take_id, store::kNewestRevision);
  co_return snapshot.has_error(ErrorCode::kNotFound) ? SnapshotPointer() : snapshot;
}

Future<Status> KeptFileCleaner::clean_take(TakeId take_id) {
  // Listed before the take is read, so that no listed file is newer than that state.
  const std::string prefix = make_kept_take_prefix(take_id);
  std::vector<std::string> keys;
  const KeyVisitor add_key = [&](std::string key) {
    keys.push_back(std::move(key));
    return make_ready_future(Status());
  };
  const Status status = co_await visit_keys(prefix, "", kEndOfKeys, add_key);
  if (!status || keys.empty()) co_return status;
  const Result<SnapshotPointer> snapshot = co_await find_take(take_id);
  if (!snapshot) co_return snapshot.error();
  if (*snapshot) {
    const std::string current_prefix = prefix + hash_take_state(**snapshot);
    bool is_song_deleted = false;
    if (std::ranges::any_of(keys, has_kept_backing)) {
      SongLibrary library(*object_store_);
      const auto song = co_await library.get_song((*snapshot)->take.description().song().id());
      is_song_deleted = song.has_error(ErrorCode::kNotFound);
    }
    std::erase_if(keys, [&](const std::string& key) {
      return key.starts_with(current_prefix) && !(is_song_deleted && has_kept_backing(key));
    });
  }
  const auto delete_key = [&](size_t index) { return object_store_->delete_object(keys[index]); };
  co_return co_await store::run_concurrently(keys.size(), kDeletionConcurrency, delete_key);
}

Future<Status> KeptFileCleaner::clean_user_entry(std::string key) {
  const Result<TakeId> take_id = parse_take_id(key.substr(key.rfind('/') + 1));
  if (!take_id) co_return Status();
  // Read first, so that the cleaning sees every erasure that this read has seen.
  const Result<SnapshotPointer> snapshot = co_await find_take(*take_id);
  if (!snapshot) co_return snapshot.error();
  const auto has_entry = [&](const pb::Participant& participant) {
    return key.starts_with(make_kept_user_prefix(participant.user_id()));
  };
  if (*snapshot && std::ranges::any_of((*snapshot)->take.description().participants(), has_entry))
    co_return Status();
  const Status status = co_await clean_take(*take_id);
  if (!status) co_return status;
  co_return co_await object_store_->delete_object(key);
}

Future<Status> KeptFileCleaner::clean_user(const std::string& user_id) {
  return visit_keys(make_kept_user_prefix(user_id), "", kEndOfKeys,
                    std::bind_front(&KeptFileCleaner::clean_user_entry, this));
}

Future<Status> KeptFileCleaner::sweep_keys() {
  constexpr size_t kShareCount = 0x10000;
  size_t coordinator_count = 0;
  size_t own_index = 0;
  for (const auto& [node_id, node] : directory_.get_nodes()) {
    if (node_id == directory_.get_self().id()) own_index = coordinator_count;
    if (node.role() == pb::NODE_ROLE_COORDINATOR) ++coordinator_count;
  }
  // Room ids and user hashes start with random hexadecimal digits.
  const auto get_bound = [&](size_t index) {
    return index >= coordinator_count
               ? kEndOfKeys
               : fmt::format("{:04x}", index * kShareCount / coordinator_count);
  };
  const std::string start = own_index == 0 ? "" : get_bound(own_index);
  const std::string end = get_bound(own_index + 1);

  // One unreadable take must not keep the later ones from being swept.
  Status last_failure;
  const auto note_failure = [&](Future<Status> cleaning) -> Future<Status> {
    const Status status = co_await cleaning;
    if (!status) last_failure = status;
    co_return Status();
  };
  TakeId last_take_id;
  const KeyVisitor clean_key_take = [&](const std::string& key) {
    const size_t offset = kKeptTakesPrefix.size();
    const Result<TakeId> take_id =
        parse_take_id(key.substr(offset, key.find('/', offset) - offset));
    if (!take_id || std::exchange(last_take_id, *take_id) == *take_id)
      return make_ready_future(Status());
    return note_failure(clean_take(*take_id));
  };
  const KeyVisitor clean_entry = [&](const std::string& key) {
    return note_failure(clean_user_entry(key));
  };
  Status status = co_await visit_keys(kKeptTakesPrefix, start, end, clean_key_take);
  if (status) status = co_await visit_keys(kKeptUsersPrefix, start, end, clean_entry);
  co_return status ? last_failure : status;
}

Detached KeptFileCleaner::sweep_periodically() {
  for (Duration delay = kFirstSweepDelay;; delay = kSweepInterval) {
    co_await scheduler_.sleep_for(delay);
    const Status status = co_await sweep_keys();
    if (!status)
      log_warning("the sweep of kept renditions is incomplete: {}", status.error().message);
  }
}

}  // namespace cuckoo::coordinator
