#include "store/replica/archive_queue.h"

namespace cuckoo::store {
namespace {

constexpr char kArchiveQueueTag = 'a';
constexpr int kArchiveQueuePageTakes = 256;
constexpr Duration kStateExpiryInterval = 1min;

std::string make_queue_key(pb::ArchiveQueue queue, uint32_t group_index, int64_t unix_ms) {
  std::string key{kArchiveQueueTag, static_cast<char>(queue), static_cast<char>(group_index)};
  append_big_endian<uint64_t>(key, std::max<int64_t>(unix_ms, 0));
  return key;
}

std::string make_entry_key(pb::ArchiveQueue queue, TakeId take_id, int64_t unix_ms = 0) {
  std::string key = make_queue_key(queue, get_group_index(take_id.room_id), unix_ms);
  append_take_id(key, take_id);
  return key;
}

TakeId parse_entry_key(std::string_view key) {
  key.remove_prefix(key.size() - kEncodedTakeIdBytes);
  return consume_take_id(key);
}

bool is_expired(DiskReader& reader, const pb::TakeState& state) {
  return find_archive_queue(state) == pb::ARCHIVE_QUEUE_EXPIRING &&
         get_finish_unix_ms(state) <= read_expired_unix_ms(reader, state.take().room_id());
}

bool is_recorded(const pb::TakeState& state) {
  const bool names_no_take =
      state.archive().expired_unix_ms() != 0 || !state.erasure_records().empty();
  if (is_open(state) || !state.has_archive() || names_no_take) return false;
  return !is_moved(state) || !state.erased_member_ids().empty() || state.has_annotations();
}

void list_recorded_takes(DiskReader& reader, const pb::ListArchiveQueueRequest& request,
                         pb::ListArchiveQueueResponse& response) {
  TakeQuery query{.groups = to_group_set(request.groups()), .limit = kArchiveQueuePageTakes};
  if (request.start_after().size() == kEncodedTakeIdBytes)
    query.start_after = parse_entry_key(request.start_after());
  const std::vector<pb::TakeState> states = list_states(reader, query);
  for (const pb::TakeState& state : states) {
    if (is_recorded(state)) *response.add_takes() = state.take();
  }
  if (states.size() == query.limit)
    append_take_id(*response.mutable_last_key(), to_take_id(states.back().take()));
}

}  // namespace

void add_archive_queue_keys(const pb::TakeState& state, std::vector<std::string>& keys) {
  const TakeId take_id = to_take_id(state.take());
  if (const std::optional<pb::ArchiveQueue> queue = find_archive_queue(state))
    keys.push_back(make_entry_key(*queue, take_id, get_finish_unix_ms(state)));
  if (has_unarchived_removal(state))
    keys.push_back(make_entry_key(pb::ARCHIVE_QUEUE_REMOVED, take_id));
}

void set_late_chunk_mark(DiskTransaction& transaction, TakeId take_id, bool is_marked) {
  const std::string key = make_entry_key(pb::ARCHIVE_QUEUE_LATE_CHUNKS, take_id);
  if (is_marked == transaction.read_record(key).has_value()) return;
  is_marked ? transaction.write_record(key, "") : transaction.delete_record(key);
}

bool has_late_chunk_marks(DiskReader& reader) {
  const std::string prefix{kArchiveQueueTag, static_cast<char>(pb::ARCHIVE_QUEUE_LATE_CHUNKS)};
  std::vector<TakeId> take_ids;
  reader.scan_keys(prefix, get_prefix_end(prefix), [&](std::string_view key, std::string_view) {
    take_ids.push_back(parse_entry_key(key));
    return take_ids.size() < kArchiveQueuePageTakes;
  });
  // A take with a user whom the archive lacks stays in the queue. An erasure finds that user in the
  // index and the others in the archive's, and then makes the take incomplete until it is
  // rewritten.
  return take_ids.size() == kArchiveQueuePageTakes ||
         std::ranges::any_of(take_ids, [&](TakeId take_id) {
           return read_state(reader, take_id).users().empty() || is_incomplete(reader, take_id);
         });
}

std::vector<std::string> list_unarchived_removals(DiskReader& reader,
                                                  const pb::ListTakesRequest& request) {
  const std::string prefix{kArchiveQueueTag, static_cast<char>(pb::ARCHIVE_QUEUE_REMOVED)};
  std::vector<std::string> sort_keys;
  reader.scan_keys(prefix + request.start_after() + '\0', get_prefix_end(prefix),
                   [&](std::string_view key, std::string_view) {
                     sort_keys.emplace_back(key.substr(prefix.size()));
                     return sort_keys.size() <= request.limit();
                   });
  return sort_keys;
}

int64_t read_expired_unix_ms(DiskReader& reader, RoomId room_id) {
  return read_state(reader, get_expiry_take_id(room_id)).archive().expired_unix_ms();
}

bool has_expired_here(DiskReader& reader, const pb::TakeState& state) {
  return is_expired(reader, state) &&
         !reader.read_record(make_take_key(TakeIndex::kStates, to_take_id(state.take())));
}

ArchiveQueueService::ArchiveQueueService(Replica& replica, ChangeFeed& change_feed)
    : replica_(replica), change_feed_(change_feed) {
  replica.add_handler(*this, &ArchiveQueueService::list_queue);
  expire_states();
}

Detached ArchiveQueueService::expire_states() {
  Scheduler& scheduler = replica_.environment.scheduler;
  while (true) {
    co_await scheduler.sleep_for(kStateExpiryInterval);
    const int64_t end_unix_ms = to_unix_ms(scheduler.get_wall_time() - kUploadEnd);
    const auto held_indexes = to_group_indexes(replica_.get_held_groups());
    std::vector<uint32_t> due_indexes;
    const auto find_due_groups = [&](DiskReader& reader) {
      for (const uint32_t index : held_indexes) {
        reader.scan_keys(make_queue_key(pb::ARCHIVE_QUEUE_EXPIRING, index, 0),
                         make_queue_key(pb::ARCHIVE_QUEUE_EXPIRING, index, end_unix_ms),
                         [&](std::string_view, std::string_view) {
                           due_indexes.push_back(index);
                           return false;
                         });
      }
    };
    Status status = co_await replica_.run_read(find_due_groups);
    for (size_t index = 0; status && index < due_indexes.size(); ++index)
      status = co_await expire_group_states(due_indexes[index], end_unix_ms);
  }
}

Future<Status> ArchiveQueueService::expire_group_states(uint32_t group_index, int64_t end_unix_ms) {
  auto expiry =
      make_take_message<pb::TakeState>(get_expiry_take_id(get_first_room_id(group_index)));
  expiry.set_is_deleted(true);
  pb::ArchiveProgress& progress = *expiry.mutable_archive();
  progress.set_has_tombstone(true);
  std::string first_key = make_queue_key(pb::ARCHIVE_QUEUE_EXPIRING, group_index, 0);
  const std::string end_key = make_queue_key(pb::ARCHIVE_QUEUE_EXPIRING, group_index, end_unix_ms);
  std::vector<std::string> keys;
  const auto list_page = [&](DiskReader& reader) {
    keys.clear();
    reader.scan_keys(first_key, end_key, [&](std::string_view key, std::string_view) {
      keys.emplace_back(key);
      return keys.size() < kArchiveQueuePageTakes;
    });
  };
  const auto expire_page = [&](DiskTransaction& transaction) {
    for (const std::string& key : keys) {
      if (!transaction.read_record(key)) continue;
      const TakeId take_id = parse_entry_key(key);
      const pb::TakeState state = read_state(transaction, take_id);
      if (!is_expired(transaction, state)) {
        progress.set_expired_unix_ms(get_finish_unix_ms(state));
      } else if (list_blobs(transaction, take_id).empty()) {
        remove_take(transaction, take_id);
      }
    }
  };
  do {
    Status status = co_await replica_.run_read(list_page);
    // First, because a read can see the removal before its write job has resolved.
    for (const std::string& key : keys) replica_.rooms.forget_room(parse_entry_key(key).room_id);
    if (status) status = co_await replica_.run_write(expire_page);
    if (!status) co_return status;
    if (!keys.empty()) first_key = keys.back() + '\0';
  } while (keys.size() == kArchiveQueuePageTakes);
  if (progress.expired_unix_ms() == 0) co_return Status();
  co_return co_await change_feed_.publish_state(expiry);
}

Future<Result<pb::ListArchiveQueueResponse>> ArchiveQueueService::list_queue(
    pb::ListArchiveQueueRequest request) {
  pb::ListArchiveQueueResponse response;
  response.set_retention_cutoff_unix_ms(change_feed_.get_retention_cutoff_unix_ms());
  const auto add_take = [&](std::string_view key, std::string_view) {
    *response.add_takes() = to_take_key(parse_entry_key(key));
    if (response.takes_size() == kArchiveQueuePageTakes) response.set_last_key(std::string(key));
    return response.last_key().empty();
  };
  const bool lists_recorded_takes = request.queue() == pb::ARCHIVE_QUEUE_RECORDED;
  if (lists_recorded_takes &&
      (replica_.trust.get_trust() != pb::TRUST_VERIFIED ||
       (to_group_set(request.groups()) & ~replica_.get_held_groups()).any()))
    co_return Error{ErrorCode::kUnavailable, "the store is not a verified replica of the groups"};
  const auto read_page = [&](DiskReader& reader) {
    if (lists_recorded_takes) return list_recorded_takes(reader, request, response);
    for (const uint32_t group_index : to_group_indexes(to_group_set(request.groups()))) {
      const std::string first_key =
          std::max(make_queue_key(request.queue(), group_index, 0), request.start_after() + '\0');
      const std::string end_key =
          make_queue_key(request.queue(), group_index, request.end_unix_ms());
      if (first_key < end_key && response.last_key().empty())
        reader.scan_keys(first_key, end_key, add_take);
    }
  };
  const Status status = co_await replica_.run_read(read_page);
  co_return make_response(status, std::move(response));
}

std::vector<TakeId> list_takes_finished_before(DiskReader& reader, uint32_t group_index,
                                               int64_t end_unix_ms) {
  std::vector<TakeId> take_ids;
  const auto add_take = [&](std::string_view key, std::string_view) {
    key.remove_prefix(key.size() - kEncodedTakeIdBytes);
    take_ids.push_back(consume_take_id(key));
    return true;
  };
  for (const pb::ArchiveQueue queue :
       {pb::ARCHIVE_QUEUE_CHANGED, pb::ARCHIVE_QUEUE_COMPLETE, pb::ARCHIVE_QUEUE_INCOMPLETE}) {
    // Tombstones have the time 0.
    reader.scan_keys(make_queue_key(queue, group_index, 1),
                     make_queue_key(queue, group_index, std::max<int64_t>(end_unix_ms, 1)),
                     add_take);
  }
  return take_ids;
}

}  // namespace cuckoo::store
