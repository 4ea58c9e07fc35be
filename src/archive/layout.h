#pragma once

#include <google/protobuf/message.h>

#include <optional>
#include <set>

#include "base/ids.h"

// The keys and documents of docs/archive.md.

namespace cuckoo::archive {

inline constexpr uint32_t kFormatVersion = 1;
inline const std::string kArchivePrefix = "archive/";
inline const std::string kIdentityKey = "archive/identity.json";
inline const std::string kProbeKey = "archive/probe";
inline const std::string kCopiesPrefix = "archive/copies/";
inline const std::string kTakesPrefix = "archive/takes/";
inline const std::string kPurgesPrefix = "archive/purges/";

/// A restored cluster adds this to a take's revision, to pass those that only the former cluster's
/// stores had. They make at most one every few seconds, for the seven days of uploads.
inline constexpr uint32_t kRestoredRevisionStep = 1'000'000;

std::string format_hex(std::string_view bytes);
std::optional<std::string> parse_hex(std::string_view text);

/// A copy of the identity, for ObjectStoreRecord.claim_id. For 0, that is the identity itself.
std::string make_claim_key(uint64_t claim_id);

std::string make_room_prefix(RoomId room_id);
std::string make_take_prefix(TakeId take_id);
/// Returns the take under whose prefix `key` lies.
std::optional<TakeId> parse_take_key(std::string_view key);
/// An empty object that says that the take has had a revision in the bucket. It lies outside the
/// take's prefix, and sorts as that does.
std::string make_copy_key(TakeId take_id);
std::optional<TakeId> parse_copy_key(std::string_view key);

// A file is a key without its take's prefix.
inline const std::string kTombstoneFile = "tombstone";
std::string make_erasure_file(MemberId member_id);
std::string make_revision_file(uint32_t revision);
std::string make_annotations_file(uint32_t number);
/// An empty file that is written after the document `file`, and so reveals its loss.
std::string make_acknowledgement_file(const std::string& file);
/// `sha256` is objects::hash_content() of the file.
std::string make_member_file(MemberId member_id, std::string_view sha256,
                             std::string_view extension);
/// `part_file` is from make_member_file(), and parse_member_file() accepts the result too.
std::string make_part_index_file(const std::string& part_file);
bool matches_member_file(const std::string& file, std::string_view content);
/// Returns nothing unless `file` is from make_member_file().
std::optional<MemberId> parse_member_file(std::string_view file);

/// The files of one take.
struct TakeListing {
  void add_file(std::string file);
  /// True if a tombstone or an erasure record forbids reading `file`.
  [[nodiscard]] bool is_masked(const std::string& file) const;

  TakeId take_id;
  std::set<std::string> files;
  /// This and `annotation_numbers` include the documents that are acknowledged but missing.
  std::set<uint32_t> revisions;
  std::set<MemberId> erased_member_ids;
  bool is_deleted = false;
  std::set<uint32_t> annotation_numbers;
};

/// An empty object that lists a take under a user, or under store::kAllUsersHash.
struct IndexEntry {
  std::string user_hash;
  /// From store::make_user_sort_key().
  std::string sort_key;
  /// 0 under store::kAllUsersHash.
  MemberId member_id = 0;

  [[nodiscard]] TakeId get_take_id() const;
  auto operator<=>(const IndexEntry&) const = default;
};

std::string make_index_prefix(const std::string& user_hash);
std::string make_index_key(const IndexEntry& entry);
/// Sorts after the entries with `sort_key`, which can be any bytes, and before all later ones.
std::string make_index_bound(const std::string& user_hash, std::string_view sort_key);
std::optional<IndexEntry> parse_index_key(const std::string& user_hash, std::string_view key);

struct PurgeEntry {
  int64_t unix_ms = 0;
  TakeId take_id;
};
std::string make_purge_key(PurgeEntry entry);
std::optional<PurgeEntry> parse_purge_key(std::string_view key);

/// JSON with a checksum.
std::string encode_document(const google::protobuf::Message& message);
/// Returns false if `text` is corrupt.
bool parse_document(std::string_view text, google::protobuf::Message& message);

}  // namespace cuckoo::archive
