#include "store/replica/take_table.h"

#include "store/client/erasure_record.h"
#include "store/replica/archive_queue.h"
#include "store/replica/purge_marks.h"
#include "store/replica/range_digests.h"

namespace cuckoo::store {
namespace {

char get_user_index_tag(bool is_open_take) { return is_open_take ? 'v' : 'u'; }

/// The keys with empty values that follow from `state`.
std::vector<std::string> list_derived_keys(const pb::TakeState& state) {
  const char tag = get_user_index_tag(is_open(state));
  const std::string sort_key =
      make_user_sort_key(state.started_unix_ms(), to_take_id(state.take()));
  std::vector<std::string> keys;
  for (const auto& user : state.users()) keys.push_back(tag + user.user_hash() + sort_key);
  if (is_readable(state)) keys.push_back(tag + kAllUsersHash + sort_key);
  add_archive_queue_keys(state, keys);
  return keys;
}

bool can_retire_blobs(const pb::TakeState& state) {
  return is_moved(state) && state.erased_member_ids().empty();
}

void purge_removed_users(DiskTransaction& transaction, const pb::TakeState& previous_state,
                         const pb::TakeState& state) {
  // Too few to identify a user.
  constexpr size_t kHashPrefixBytes = 2;
  for (const pb::TakeState::User& user : previous_state.users()) {
    if (has_user(state, user.member_id())) continue;
    write_purge_mark(transaction, user.user_hash(), to_take_id(previous_state.take()),
                     can_retire_blobs(state));
    transaction.purge_records(make_take_key(TakeIndex::kStates, to_take_id(previous_state.take())));
    for (const bool is_open_take : {false, true}) {
      transaction.purge_records(get_user_index_tag(is_open_take) +
                                user.user_hash().substr(0, kHashPrefixBytes));
    }
  }
}

/// Returns a state that erases each member of the finished take whom an erasure record covers.
pb::TakeState find_recorded_erasures(DiskReader& reader, const pb::TakeState& state) {
  auto erasures = make_take_message<pb::TakeState>(to_take_id(state.take()));
  const uint32_t group_index = get_group_index(state.take().room_id());
  for (const pb::TakeState::User& user : state.users()) {
    const auto record = find_state(reader, get_erasure_record_id(group_index, user.user_hash()));
    if (record && is_covered_by_record(*record, user.user_hash(), state.end_position()))
      erasures.add_erased_member_ids(user.member_id());
  }
  return erasures;
}

/// Applies a stored erasure record to the finished takes of its group.
void apply_erasure_record(DiskTransaction& transaction, TakeId record_id) {
  const std::string prefix = get_user_index_tag(false) + get_record_hash_prefix(record_id);
  std::set<TakeId> take_ids;
  transaction.scan_keys(
      prefix, get_prefix_end(prefix), [&](std::string_view key, std::string_view) {
        if (key.substr(1).starts_with(kAllUsersHash)) return true;
        key.remove_prefix(key.size() - kEncodedTakeIdBytes);
        const TakeId take_id = consume_take_id(key);
        if (get_group_index(take_id.room_id) == get_group_index(record_id.room_id))
          take_ids.insert(take_id);
        return true;
      });
  for (const TakeId take_id : take_ids)
    apply_state(transaction, find_recorded_erasures(transaction, read_state(transaction, take_id)));
}

pb::TakeState parse_state(std::string_view bytes) {
  pb::TakeState state;
  state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  return state;
}

void scan_takes(DiskReader& reader, TakeIndex index, const TakeQuery& query,
                const std::function<void(TakeId, std::string_view value)>& visitor) {
  size_t visited_count = 0;
  const std::string start_key = make_take_key(index, query.start_after) + '\0';
  for (uint32_t group_index = get_group_index(query.start_after.room_id);
       group_index < kGroupCount && visited_count < query.limit; ++group_index) {
    if (!query.groups[group_index]) continue;
    const std::string first_key = make_take_key(index, {get_first_room_id(group_index), 0});
    while (group_index + 1 < kGroupCount && query.groups[group_index + 1]) ++group_index;
    const TakeId last_take{get_first_room_id(group_index + 1) - 1, UINT32_MAX};
    reader.scan_keys(std::max(first_key, start_key), make_take_key(index, last_take) + '\0',
                     [&](std::string_view key, std::string_view value) {
                       key.remove_prefix(1);
                       visitor(consume_take_id(key), value);
                       return ++visited_count < query.limit;
                     });
  }
}

void set_mark(DiskTransaction& transaction, TakeIndex index, TakeId take_id, bool is_marked) {
  const std::string key = make_take_key(index, take_id);
  if (is_marked == transaction.read_record(key).has_value()) return;
  if (is_marked) {
    transaction.write_record(key, "");
  } else {
    transaction.delete_record(key);
  }
}

BlobKeys list_needed_keys(const SealedTake& sealed, const pb::TakeState& state) {
  return unite_keys(sealed.list_referenced_keys(), {make_manifest_key(state.manifest_id())});
}

BlobKeys select_unreferenced_keys(DiskReader& reader, const pb::TakeState& state,
                                  const SealedTake& sealed, const BlobKeys& stored_keys) {
  BlobKeys keys = subtract_keys(stored_keys, list_needed_keys(sealed, state));
  std::erase_if(keys, [&](const BlobKey& key) {
    return std::ranges::binary_search(sealed.lost_keys, key) &&
           !read_intact_blob(reader, to_take_id(state.take()), key);
  });
  return keys;
}

void delete_blobs(DiskTransaction& transaction, TakeId take_id, const BlobKeys& keys,
                  bool can_retire = false) {
  for (const BlobKey& key : keys) {
    const std::string disk_key = make_disk_key(take_id, key);
    can_retire ? transaction.retire_blob(disk_key) : transaction.delete_blob(disk_key);
  }
  set_mark(transaction, TakeIndex::kUnrevised, take_id, false);
  const std::string prefix = make_take_key(TakeIndex::kQuotas, take_id);
  std::vector<std::string> quota_keys;
  transaction.scan_keys(prefix, get_prefix_end(prefix),
                        [&](std::string_view key, std::string_view) {
                          quota_keys.emplace_back(key);
                          return true;
                        });
  for (const std::string& key : quota_keys) transaction.delete_record(key);
}

}  // namespace

std::string make_take_key(TakeIndex index, TakeId take_id) {
  std::string key(1, static_cast<char>(index));
  append_take_id(key, take_id);
  return key;
}

std::string make_disk_key(TakeId take_id, BlobKey key) {
  std::string disk_key = make_take_key(TakeIndex::kBlobs, take_id);
  append_blob_key(disk_key, key);
  return disk_key;
}

std::optional<std::pair<TakeId, BlobKey>> parse_disk_key(std::string_view disk_key) {
  if (disk_key.size() != kTakePrefixBytes + sizeof(BlobKey)) return std::nullopt;
  disk_key.remove_prefix(1);
  return std::pair{consume_take_id(disk_key), consume_blob_key(disk_key)};
}

bool is_intact_blob(std::string_view disk_key, std::string_view blob) {
  const auto name = parse_disk_key(disk_key);
  return name && open_blob(blob, name->first, name->second);
}

std::string get_prefix_end(std::string_view prefix) {
  constexpr size_t kMaxKeyBytes = 40;
  return std::string(prefix).append(kMaxKeyBytes, '\xff');
}

std::vector<TakeId> list_takes(DiskReader& reader, TakeIndex index, const TakeQuery& query) {
  std::vector<TakeId> take_ids;
  scan_takes(reader, index, query,
             [&](TakeId take_id, std::string_view) { take_ids.push_back(take_id); });
  return take_ids;
}

std::vector<pb::TakeState> list_states(DiskReader& reader, const TakeQuery& query) {
  std::vector<pb::TakeState> states;
  scan_takes(reader, TakeIndex::kStates, query,
             [&](TakeId, std::string_view value) { states.push_back(parse_state(value)); });
  return states;
}

std::vector<pb::TakeState> list_range_states(DiskReader& reader, std::string_view prefix,
                                             TakeId start_after, size_t limit) {
  const std::string range_key = static_cast<char>(TakeIndex::kStates) + std::string(prefix);
  const std::string first_key =
      std::max(range_key, make_take_key(TakeIndex::kStates, start_after) + '\0');
  const std::string end_key = get_prefix_end(range_key);
  std::vector<pb::TakeState> states;
  if (first_key >= end_key) return states;
  reader.scan_keys(first_key, end_key, [&](std::string_view, std::string_view value) {
    states.push_back(parse_state(value));
    return states.size() < limit;
  });
  return states;
}

std::vector<std::string> list_sort_keys(DiskReader& reader, const pb::ListTakesRequest& request) {
  if (request.lists_unarchived_removals()) return list_unarchived_removals(reader, request);
  const bool is_by_user = !request.user_hash().empty();
  // A sort key is the part of a disk key after `prefix`.
  const std::string prefix = (is_by_user ? get_user_index_tag(request.lists_open_takes())
                                         : static_cast<char>(TakeIndex::kStates)) +
                             request.user_hash();
  std::string range_prefix = prefix;
  if (!is_by_user) append_big_endian(range_prefix, request.room_id());
  const auto is_listed = [&](const pb::TakeState& state) {
    if (request.lists_open_takes()) return is_open(state);
    return is_readable(state) || (request.lists_moved_takes() && is_moved(state));
  };
  std::vector<std::string> sort_keys;
  reader.scan_keys(
      std::max(range_prefix, prefix + request.start_after() + '\0'), get_prefix_end(range_prefix),
      [&](std::string_view key, std::string_view value) {
        if (is_by_user || request.lists_all_states() || is_listed(parse_state(value))) {
          sort_keys.emplace_back(key.substr(prefix.size()));
        }
        return sort_keys.size() <= request.limit();
      });
  return sort_keys;
}

bool has_user_takes(DiskReader& reader, const std::string& user_hash) {
  bool has_take = false;
  for (const bool is_open_take : {true, false}) {
    const std::string prefix = get_user_index_tag(is_open_take) + user_hash;
    reader.scan_keys(prefix, get_prefix_end(prefix), [&](std::string_view, std::string_view) {
      has_take = true;
      return false;
    });
  }
  return has_take;
}

BlobKeys list_blobs(DiskReader& reader, TakeId take_id, BlobKey first_key) {
  BlobKeys keys;
  const std::string prefix = make_take_key(TakeIndex::kBlobs, take_id);
  reader.scan_keys(make_disk_key(take_id, first_key), get_prefix_end(prefix),
                   [&](std::string_view key, std::string_view) {
                     key.remove_prefix(kTakePrefixBytes);
                     keys.push_back(consume_blob_key(key));
                     return true;
                   });
  return keys;
}

bool has_blobs(DiskReader& reader, TakeId take_id) {
  bool has_blob = false;
  const std::string prefix = make_take_key(TakeIndex::kBlobs, take_id);
  reader.scan_keys(prefix, get_prefix_end(prefix), [&](std::string_view, std::string_view) {
    has_blob = true;
    return false;
  });
  return has_blob;
}

std::optional<pb::TakeState> find_state(DiskReader& reader, TakeId take_id) {
  const auto bytes = reader.read_record(make_take_key(TakeIndex::kStates, take_id));
  return bytes ? std::optional(parse_state(*bytes)) : std::nullopt;
}

pb::TakeState read_state(DiskReader& reader, TakeId take_id) {
  std::optional<pb::TakeState> state = find_state(reader, take_id);
  return state ? std::move(*state) : make_take_message<pb::TakeState>(take_id);
}

std::optional<std::string> read_intact_blob(DiskReader& reader, TakeId take_id, BlobKey key) {
  std::optional<std::string> blob = reader.read_blob(make_disk_key(take_id, key));
  if (blob && !open_blob(*blob, take_id, key)) blob.reset();
  return blob;
}

std::optional<SealedTake> read_manifest(DiskReader& reader, TakeId take_id, uint64_t manifest_id) {
  const auto blob = reader.read_blob(make_disk_key(take_id, make_manifest_key(manifest_id)));
  return blob ? parse_manifest_blob(*blob, take_id, manifest_id) : std::nullopt;
}

std::optional<SealedTake> read_sealed_take(DiskReader& reader, const pb::TakeState& state) {
  if (!is_readable(state)) return std::nullopt;
  return read_manifest(reader, to_take_id(state.take()), state.manifest_id());
}

std::optional<BlobKeys> list_needed_blobs(DiskReader& reader, const pb::TakeState& state) {
  if (state.is_deleted()) return BlobKeys();
  const std::optional<SealedTake> sealed = read_sealed_take(reader, state);
  if (!sealed) return std::nullopt;
  return list_needed_keys(*sealed, state);
}

BlobKeys list_unreferenced_blobs(DiskReader& reader, const pb::TakeState& state) {
  const std::optional<SealedTake> sealed = read_sealed_take(reader, state);
  BlobKeys keys = list_blobs(reader, to_take_id(state.take()));
  return sealed ? select_unreferenced_keys(reader, state, *sealed, keys) : keys;
}

bool may_keep_blob(const pb::TakeState& state, BlobKey key) {
  if (!state.is_deleted()) return true;
  if (!is_moved(state) || key.is_manifest()) return false;
  const auto get_first_key = [](const pb::BlobRun& run) {
    return BlobKey{run.segment(), run.block_index(), run.first_id()};
  };
  const BlobRuns& runs = state.archive().chunks();
  const auto next_run = std::ranges::upper_bound(runs, key, {}, get_first_key);
  if (next_run == runs.begin()) return true;
  const pb::BlobRun& run = *std::prev(next_run);
  return !key.has_same_block(get_first_key(run)) || key.id - run.first_id() >= run.count();
}

void update_derived_keys(DiskTransaction& transaction, const pb::TakeState& previous_state,
                         const pb::TakeState& state) {
  const std::vector<std::string> previous_keys = list_derived_keys(previous_state);
  const std::vector<std::string> keys = list_derived_keys(state);
  for (const std::string& key : previous_keys) {
    if (std::ranges::count(keys, key) == 0) transaction.delete_record(key);
  }
  for (const std::string& key : keys) {
    if (std::ranges::count(previous_keys, key) == 0) transaction.write_record(key, "");
  }
}

pb::TakeState apply_state(DiskTransaction& transaction, const pb::TakeState& state) {
  const TakeId take_id = to_take_id(state.take());
  const std::string state_key = make_take_key(TakeIndex::kStates, take_id);
  const std::optional<std::string> stored_bytes = transaction.read_record(state_key);
  const auto stored =
      stored_bytes ? parse_state(*stored_bytes) : make_take_message<pb::TakeState>(take_id);
  pb::TakeState merged = merge_states(stored, state);
  std::string merged_bytes = merged.SerializeAsString();
  if (stored_bytes == merged_bytes) return merged;
  if (!is_open(merged)) {
    const pb::TakeState erasures = find_recorded_erasures(transaction, merged);
    if (!erasures.erased_member_ids().empty()) {
      merged = merge_states(merged, erasures);
      merged_bytes = merged.SerializeAsString();
    }
  }

  transaction.write_record(state_key, merged_bytes);
  if (!merged.erasure_records().empty()) apply_erasure_record(transaction, take_id);
  update_digests(transaction, stored_bytes ? &stored : nullptr, &merged);
  update_derived_keys(transaction, stored, merged);
  if ((is_moved(merged) || merged.archive().expired_unix_ms() != 0) &&
      !transaction.read_record(kMovedTakesKey))
    transaction.write_record(kMovedTakesKey, "");
  purge_removed_users(transaction, stored, merged);
  const std::string open_key = make_take_key(TakeIndex::kOpen, take_id);
  if (is_open(merged)) {
    // A replica that has missed the seal can be frozen too.
    transaction.write_record(open_key, merged.archive().is_frozen() ? "frozen" : "");
    return merged;
  }
  if (stored_bytes && is_open(stored)) transaction.delete_record(open_key);
  // An erasure that arrived before the manifest has not been applied yet.
  const bool has_new_erasure =
      merged.erased_member_ids_size() > (is_open(stored) ? 0 : stored.erased_member_ids_size());
  const bool has_all_blobs = reconcile_blobs(transaction, merged);
  if (!has_all_blobs || has_new_erasure) set_incomplete(transaction, take_id, true);
  // Until the new manifest arrives, any stored chunk can be a late one that comparisons must copy.
  if (!has_all_blobs && stored_bytes && stored.manifest_id() != merged.manifest_id() &&
      !read_sealed_take(transaction, merged))
    set_mark(transaction, TakeIndex::kUnrevised, take_id, true);
  return merged;
}

pb::TakeState apply_fence(DiskTransaction& transaction, TakeId take_id, uint64_t seal_id,
                          bool freezes_take) {
  auto state = make_take_message<pb::TakeState>(take_id);
  if (freezes_take) state.mutable_archive()->set_is_frozen(true);
  state.set_is_fenced(true);
  state.set_fenced_seal_id(seal_id);
  return apply_state(transaction, state);
}

bool is_unrevised(DiskReader& reader, TakeId take_id) {
  return reader.read_record(make_take_key(TakeIndex::kUnrevised, take_id)).has_value();
}

bool is_incomplete(DiskReader& reader, TakeId take_id) {
  return reader.read_record(make_take_key(TakeIndex::kIncomplete, take_id)).has_value();
}

void set_incomplete(DiskTransaction& transaction, TakeId take_id, bool needs_repair) {
  set_mark(transaction, TakeIndex::kIncomplete, take_id, needs_repair);
}

void set_unconfirmed(DiskTransaction& transaction, TakeId take_id, bool is_unconfirmed) {
  set_mark(transaction, TakeIndex::kUnconfirmed, take_id, is_unconfirmed);
}

void remove_take(DiskTransaction& transaction, TakeId take_id) {
  const pb::TakeState state = read_state(transaction, take_id);
  update_derived_keys(transaction, state, {});
  purge_removed_users(transaction, state, {});
  delete_blobs(transaction, take_id, list_blobs(transaction, take_id));
  if (is_open(state)) transaction.delete_record(make_take_key(TakeIndex::kOpen, take_id));
  set_incomplete(transaction, take_id, false);
  set_unconfirmed(transaction, take_id, false);
  set_late_chunk_mark(transaction, take_id, false);
  const std::string state_key = make_take_key(TakeIndex::kStates, take_id);
  if (transaction.read_record(state_key)) update_digests(transaction, &state, nullptr);
  transaction.delete_record(state_key);
}

bool reconcile_blobs(DiskTransaction& transaction, const pb::TakeState& state) {
  const TakeId take_id = to_take_id(state.take());
  if (state.is_deleted()) {
    BlobKeys keys = list_blobs(transaction, take_id);
    const size_t kept_count =
        std::erase_if(keys, [&](const BlobKey& key) { return may_keep_blob(state, key); });
    set_late_chunk_mark(transaction, take_id, kept_count != 0);
    delete_blobs(transaction, take_id, keys, can_retire_blobs(state));
    return true;
  }
  const std::optional<SealedTake> sealed = read_sealed_take(transaction, state);
  if (!sealed) return false;
  const BlobKeys stored_keys = list_blobs(transaction, take_id);
  bool has_late_chunk = false;
  for (const BlobKey& key : select_unreferenced_keys(transaction, state, *sealed, stored_keys)) {
    if (!key.is_manifest()) {
      has_late_chunk = true;
      continue;
    }
    const size_t error_count = transaction.get_read_error_count();
    const auto candidate = read_manifest(transaction, take_id, key.id);
    if (candidate ? candidate->manifest_index <= state.manifest_index()
                  : transaction.get_read_error_count() == error_count) {
      transaction.delete_blob(make_disk_key(take_id, key));
    }
  }
  set_mark(transaction, TakeIndex::kUnrevised, take_id, has_late_chunk);
  return std::ranges::includes(stored_keys, sealed->list_referenced_keys());
}

void write_take_blob(DiskTransaction& transaction, const pb::TakeState& state, BlobKey key,
                     std::string_view blob) {
  if (!may_keep_blob(state, key)) return;
  write_referenced_blob(transaction, state, key, blob);
  const TakeId take_id = to_take_id(state.take());
  if (is_readable(state)) set_mark(transaction, TakeIndex::kUnrevised, take_id, true);
  if (is_moved(state)) set_late_chunk_mark(transaction, take_id, true);
}

void write_referenced_blob(DiskTransaction& transaction, const pb::TakeState& state, BlobKey key,
                           std::string_view blob) {
  const TakeId take_id = to_take_id(state.take());
  const auto rewritten = erase_members(blob, take_id, key, get_erased_members(state));
  transaction.write_blob(make_disk_key(take_id, key), rewritten ? *rewritten : blob);
}

bool append_chunk(DiskTransaction& transaction, const pb::Chunk& chunk, std::string_view blob) {
  const TakeId take_id{chunk.room_id(), chunk.take_number()};
  const BlobKey key{chunk.segment(), chunk.block_index(), chunk.id()};
  if (chunk.users().empty() &&
      transaction.read_record(make_take_key(TakeIndex::kOpen, take_id)) == "") {
    transaction.write_blob(make_disk_key(take_id, key), blob);
    return true;
  }
  if (read_state(transaction, take_id).archive().is_frozen()) return false;
  auto state = make_take_message<pb::TakeState>(take_id);
  *state.mutable_users() = chunk.users();
  state = apply_state(transaction, state);
  if (state.is_deleted()) return false;
  write_take_blob(transaction, state, key, blob);
  return true;
}

}  // namespace cuckoo::store
