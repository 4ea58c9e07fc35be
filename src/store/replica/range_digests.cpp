#include "store/replica/range_digests.h"

#include "protocol/crypto.h"
#include "store/replica/archive_queue.h"
#include "store/replica/take_table.h"

namespace cuckoo::store {
namespace {

constexpr char kDigestTag = 'h';
/// Exists once every group has digests, and all keys of update_derived_keys(). Version 3 adds
/// ARCHIVE_QUEUE_REMOVED and ARCHIVE_QUEUE_LATE_CHUNKS.
constexpr std::string_view kDigestVersionKey = "h";
constexpr std::string_view kDigestVersion = "3";
/// A transaction of rebuild_digests() starts no further group after this many takes.
constexpr size_t kRebuildBatchTakes = 100'000;

/// The number of states, and the exclusive or of their hashes.
struct Digest {
  uint64_t take_count = 0;
  std::array<uint64_t, 2> hash{};

  void add_digest(const Digest& other) {
    take_count += other.take_count;
    for (size_t index = 0; index < hash.size(); ++index) hash[index] ^= other.hash[index];
  }
};

/// Omits the user hashes, so that a digest's earlier versions reveal nothing after an erasure.
Digest compute_state_digest(pb::TakeState state) {
  for (pb::TakeState::User& user : *state.mutable_users()) user.clear_user_hash();
  const protocol::Key sha256 = protocol::compute_sha256(as_byte_span(state.SerializeAsString()));
  std::string_view bytes = as_string_view(sha256);
  return {1, {consume_big_endian<uint64_t>(bytes), consume_big_endian<uint64_t>(bytes)}};
}

std::string encode_digest(const Digest& digest) {
  std::string bytes;
  append_big_endian(bytes, digest.take_count);
  for (const uint64_t word : digest.hash) append_big_endian(bytes, word);
  return bytes;
}

Digest decode_digest(std::string_view bytes) {
  if (bytes.size() != sizeof(Digest)) return {};
  return {consume_big_endian<uint64_t>(bytes),
          {consume_big_endian<uint64_t>(bytes), consume_big_endian<uint64_t>(bytes)}};
}

/// `prefix` can be shorter than `prefix_size`, which gives the start of a range of keys.
std::string make_digest_key(size_t prefix_size, std::string_view prefix) {
  return std::string{kDigestTag, static_cast<char>(prefix_size)}.append(prefix);
}

std::string make_digest_key(size_t prefix_size, const pb::TakeState& state) {
  std::string room_id;
  append_big_endian<uint64_t>(room_id, state.take().room_id());
  return make_digest_key(prefix_size, std::string_view(room_id).substr(0, prefix_size));
}

void delete_records(DiskTransaction& transaction, std::string_view first_key,
                    std::string_view end_key) {
  std::vector<std::string> keys;
  transaction.scan_keys(first_key, end_key, [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return true;
  });
  for (const std::string& key : keys) transaction.delete_record(key);
}

/// Versions without digests write a key in this range with each transaction.
std::pair<std::string, std::string> get_write_mark_range() {
  return {std::string(kIdentityKey) + '\0', get_prefix_end(kIdentityKey)};
}

/// Returns the number of the group's takes.
size_t rebuild_group_digests(DiskTransaction& transaction, uint32_t group_index) {
  const std::string prefix(1, static_cast<char>(group_index));
  std::map<std::string, Digest> digests;
  TakeQuery query{GroupSet().set(group_index)};
  size_t take_count = 0;
  for (std::vector<pb::TakeState> states; !(states = list_states(transaction, query)).empty();) {
    for (const pb::TakeState& state : states) {
      update_derived_keys(transaction, {}, state);
      if (const TakeId take_id = to_take_id(state.take()); is_moved(state))
        set_late_chunk_mark(transaction, take_id, has_blobs(transaction, take_id));
      const Digest digest = compute_state_digest(state);
      for (size_t size = 1; size <= kMaxRangePrefixBytes; ++size)
        digests[make_digest_key(size, state)].add_digest(digest);
    }
    take_count += states.size();
    query.start_after = to_take_id(states.back().take());
  }
  for (size_t size = 1; size <= kMaxRangePrefixBytes; ++size) {
    const std::string first_key = make_digest_key(size, prefix);
    delete_records(transaction, first_key, get_prefix_end(first_key));
  }
  for (const auto& [key, digest] : digests) transaction.write_record(key, encode_digest(digest));
  return take_count;
}

}  // namespace

void update_digests(DiskTransaction& transaction, const pb::TakeState* previous_state,
                    const pb::TakeState* state) {
  Digest change;
  if (previous_state != nullptr) change = {UINT64_MAX, compute_state_digest(*previous_state).hash};
  if (state != nullptr) change.add_digest(compute_state_digest(*state));
  for (size_t size = 1; size <= kMaxRangePrefixBytes; ++size) {
    const std::string key = make_digest_key(size, state != nullptr ? *state : *previous_state);
    Digest digest = decode_digest(transaction.read_record(key).value_or(""));
    digest.add_digest(change);
    if (digest.take_count == 0) {
      transaction.delete_record(key);
    } else {
      transaction.write_record(key, encode_digest(digest));
    }
  }
}

void list_digests(DiskReader& reader, std::string_view prefix,
                  google::protobuf::RepeatedPtrField<pb::RangeDigest>& digests) {
  const size_t size = prefix.size() + 1;
  const std::string first_key = make_digest_key(size, prefix);
  reader.scan_keys(first_key, get_prefix_end(first_key),
                   [&](std::string_view key, std::string_view value) {
                     pb::RangeDigest& digest = *digests.Add();
                     digest.set_prefix(std::string(key.substr(key.size() - size)));
                     digest.set_take_count(decode_digest(value).take_count);
                     digest.set_hash(std::string(value.substr(sizeof(Digest::take_count))));
                     return true;
                   });
}

bool has_current_digests(DiskReader& reader) {
  bool has_write_mark = false;
  const auto [first_key, end_key] = get_write_mark_range();
  reader.scan_keys(first_key, end_key, [&](std::string_view, std::string_view) {
    has_write_mark = true;
    return false;
  });
  return !has_write_mark && reader.read_record(kDigestVersionKey) == kDigestVersion;
}

uint32_t rebuild_digests(DiskTransaction& transaction, uint32_t first_group) {
  uint32_t group_index = first_group;
  for (size_t take_count = 0; group_index < kGroupCount && take_count < kRebuildBatchTakes;)
    take_count += rebuild_group_digests(transaction, group_index++);
  if (group_index < kGroupCount) return group_index;
  const auto [first_key, end_key] = get_write_mark_range();
  delete_records(transaction, first_key, end_key);
  transaction.write_record(kDigestVersionKey, kDigestVersion);
  return group_index;
}

}  // namespace cuckoo::store
