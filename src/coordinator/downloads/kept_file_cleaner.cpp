#include "coordinator/downloads/kept_file_cleaner.h"

#include <fmt/core.h>

#include "base/log.h"
#include "coordinator/downloads/kept_file_keys.h"
#include "coordinator/songs/song_library.h"
#include "store/client/concurrency.h"

namespace cuckoo::coordinator {
namespace {

constexpr size_t kDeletionConcurrency = 8;
constexpr size_t kUserEntryConcurrency = 16;
constexpr Duration kWriterPollInterval = 200ms;
/// Sorts after every character of a key.
const std::string kEndOfKeys = "~";

bool has_kept_backing(const std::string& key) {
  return key.find(kKeptBackingSuffix) != std::string::npos;
}

std::string make_marker_prefix(const pb::NodeRecord& node) {
  return fmt::format("{}{:016x}-", kKeptWriterPrefix, node.incarnation());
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
  if (snapshot.has_error(ErrorCode::kNotFound) || snapshot.has_error(ErrorCode::kDataLoss))
    co_return SnapshotPointer();
  // Here, kConflict stands for a writer.
  if (!snapshot) co_return Error{ErrorCode::kUnavailable, snapshot.error().message};
  co_return snapshot;
}

std::string KeptFileCleaner::create_marker_name() {
  return make_marker_prefix(directory_.get_self()) + std::to_string(++marker_count_);
}

const pb::NodeRecord* KeptFileCleaner::find_writer(const std::string& key) const {
  const std::string_view name = std::string_view(key).substr(key.rfind('/') + 1);
  if (!name.starts_with(kKeptWriterPrefix)) return nullptr;
  for (const auto& [node_id, node] : directory_.get_nodes()) {
    if (name.starts_with(make_marker_prefix(node))) return &node;
  }
  return nullptr;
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
  Status writer_status;
  std::erase_if(keys, [&](const std::string& key) {
    const pb::NodeRecord* writer = find_writer(key);
    if (writer == nullptr) return false;
    writer_status = Error{ErrorCode::kConflict,
                          fmt::format("coordinator {} is still writing a rendition of take {}",
                                      writer->id(), format_take_id(take_id))};
    return true;
  });
  const auto delete_key = [&](size_t index) { return object_store_->delete_object(keys[index]); };
  const Status deletion =
      co_await store::run_concurrently(keys.size(), kDeletionConcurrency, delete_key);
  co_return deletion ? writer_status : deletion;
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

Future<Status> KeptFileCleaner::wait_for_writers(std::function<Future<Status>()> clean,
                                                 Time deadline) {
  while (true) {
    const Status status = co_await clean();
    if (!status.has_error(ErrorCode::kConflict) || scheduler_.now() >= deadline) co_return status;
    co_await scheduler_.sleep_for(kWriterPollInterval);
  }
}

Future<Status> KeptFileCleaner::purge_take(TakeId take_id, Duration timeout) {
  return wait_for_writers([this, take_id] { return clean_take(take_id); },
                          scheduler_.now() + timeout);
}

Future<Result<store::RemainingCopies>> KeptFileCleaner::purge_user(std::string user_id,
                                                                   Duration timeout) {
  const Time deadline = scheduler_.now() + timeout;
  std::vector<std::string> keys;
  const KeyVisitor add_key = [&](std::string key) {
    keys.push_back(std::move(key));
    return make_ready_future(Status());
  };
  Status status = co_await visit_keys(make_kept_user_prefix(user_id), "", kEndOfKeys, add_key);
  store::RemainingCopies copies;
  const auto purge_entry = [&](size_t index) -> Future<Status> {
    auto cleaning = wait_for_writers([&] { return clean_user_entry(keys[index]); }, deadline);
    const Status outcome = co_await cleaning;
    if (!outcome.has_error(ErrorCode::kConflict)) co_return outcome;
    copies.push_back({store::CopyLocation::kRendition, outcome.error().message});
    co_return Status();
  };
  if (status)
    status = co_await store::run_concurrently(keys.size(), kUserEntryConcurrency, purge_entry);
  if (!status) co_return status.error();
  co_return copies;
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
    if (!status && !status.has_error(ErrorCode::kConflict)) last_failure = status;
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
