#include "archive/layout.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <boost/algorithm/hex.hpp>

#include "base/check.h"
#include "objects/object_store.h"
#include "protocol/api/target.h"
#include "store/client/blob_format.h"
#include "store/client/take_state.h"

namespace cuckoo::archive {
namespace {

constexpr size_t kSortKeyBytes = sizeof(int64_t) + store::kEncodedTakeIdBytes;
/// These digits of a sort key change every 17 minutes, which bounds the size of a directory.
constexpr size_t kTimeDirectoryDigits = 11;
constexpr std::string_view kAcknowledgementPrefix = "ack-";

/// Returns the number in `text` between `prefix` and `delimiter`, or the end.
std::optional<uint32_t> parse_field(std::string_view text, std::string_view prefix,
                                    char delimiter) {
  if (!text.starts_with(prefix)) return std::nullopt;
  text.remove_prefix(prefix.size());
  return api::parse_number<uint32_t>(text.substr(0, text.find(delimiter)));
}

std::string make_document_header(std::string_view content) {
  return fmt::format(R"({{"sha256":"{}","content":)", objects::hash_content(content));
}

}  // namespace

std::string format_hex(std::string_view bytes) {
  return boost::algorithm::hex_lower(std::string(bytes));
}

std::optional<std::string> parse_hex(std::string_view text) {
  if (text.size() % 2 != 0 || text.find_first_not_of("0123456789abcdef") != std::string_view::npos)
    return std::nullopt;
  return boost::algorithm::unhex(std::string(text));
}

std::string make_claim_key(uint64_t claim_id) {
  return claim_id == 0 ? kIdentityKey : fmt::format("{}claims/{:016x}", kArchivePrefix, claim_id);
}

std::string make_room_prefix(RoomId room_id) {
  return kTakesPrefix + format_room_id(room_id) + "/";
}

std::string make_take_prefix(TakeId take_id) {
  return fmt::format("{}{:010}/", make_room_prefix(take_id.room_id), take_id.number);
}

std::optional<TakeId> parse_take_key(std::string_view key) {
  if (!key.starts_with(kTakesPrefix)) return std::nullopt;
  const Result<RoomId> room_id = parse_room_id(key.substr(kTakesPrefix.size(), 16));
  const auto number = room_id ? parse_field(key, make_room_prefix(*room_id), '/') : std::nullopt;
  if (!number || !key.starts_with(make_take_prefix({*room_id, *number}))) return std::nullopt;
  return TakeId{*room_id, *number};
}

std::string make_copy_key(TakeId take_id) {
  return fmt::format("{}{}/{:010}", kCopiesPrefix, format_room_id(take_id.room_id), take_id.number);
}

std::optional<TakeId> parse_copy_key(std::string_view key) {
  if (!key.starts_with(kCopiesPrefix)) return std::nullopt;
  return parse_take_key(fmt::format("{}{}/", kTakesPrefix, key.substr(kCopiesPrefix.size())));
}

// Tombstones sort last, so a list that has missed a purged file shows the reason.
std::string make_erasure_file(MemberId member_id) {
  return fmt::format("tombstone-member-{}", member_id);
}

std::string make_revision_file(uint32_t revision) {
  return fmt::format("revision-{:010}.json", revision);
}

std::string make_annotations_file(uint32_t number) {
  return fmt::format("annotations-{:010}.json", number);
}

// It sorts first, so a list that has it also has the document.
std::string make_acknowledgement_file(const std::string& file) {
  return std::string(kAcknowledgementPrefix) + file.substr(0, file.rfind('.'));
}

std::string make_member_file(MemberId member_id, std::string_view sha256,
                             std::string_view extension) {
  return fmt::format("member-{}-{}.{}", member_id, sha256, extension);
}

std::string make_part_index_file(const std::string& part_file) { return part_file + ".index"; }

bool matches_member_file(const std::string& file, std::string_view content) {
  return file.find("-" + objects::hash_content(content) + ".") != std::string::npos;
}

std::optional<MemberId> parse_member_file(std::string_view file) {
  return parse_field(file, "member-", '-');
}

void TakeListing::add_file(std::string file) {
  is_deleted |= file == kTombstoneFile;
  if (const auto member_id = parse_field(file, "tombstone-member-", '/'))
    erased_member_ids.insert(*member_id);
  const std::string document = file.starts_with(kAcknowledgementPrefix)
                                   ? file.substr(kAcknowledgementPrefix.size()) + ".json"
                                   : file;
  if (const auto revision = parse_field(document, "revision-", '.');
      revision && document == make_revision_file(*revision))
    revisions.insert(*revision);
  if (const auto number = parse_field(document, "annotations-", '.');
      number && document == make_annotations_file(*number))
    annotation_numbers.insert(*number);
  files.insert(std::move(file));
}

bool TakeListing::is_masked(const std::string& file) const {
  const std::optional<MemberId> member_id = parse_member_file(file);
  if (member_id) return is_deleted || erased_member_ids.contains(*member_id);
  return is_deleted && (file.starts_with("revision-") || file.starts_with("annotations-") ||
                        file.starts_with(kAcknowledgementPrefix));
}

TakeId IndexEntry::get_take_id() const {
  std::string_view bytes = std::string_view(sort_key).substr(sizeof(int64_t));
  return store::consume_take_id(bytes);
}

std::string make_index_prefix(const std::string& user_hash) {
  if (user_hash == store::kAllUsersHash) return "archive/times/";
  return "archive/users/" + format_hex(user_hash) + "/";
}

std::string make_index_key(const IndexEntry& entry) {
  std::string digits = format_hex(entry.sort_key);
  if (entry.user_hash == store::kAllUsersHash && digits.size() > kTimeDirectoryDigits)
    digits.insert(kTimeDirectoryDigits, "/");
  return fmt::format("{}{}-{}", make_index_prefix(entry.user_hash), digits, entry.member_id);
}

std::string make_index_bound(const std::string& user_hash, std::string_view sort_key) {
  if (sort_key.empty()) return "";
  const std::string key =
      make_index_key({user_hash, std::string(sort_key.substr(0, kSortKeyBytes))});
  return key.substr(0, key.rfind('-')) + ".";
}

std::optional<IndexEntry> parse_index_key(const std::string& user_hash, std::string_view key) {
  const size_t prefix_size = make_index_prefix(user_hash).size();
  const size_t separator = key.rfind('-');
  if (separator == std::string_view::npos || separator < prefix_size) return std::nullopt;
  std::string digits(key.substr(prefix_size, separator - prefix_size));
  std::erase(digits, '/');
  const std::optional<std::string> sort_key = parse_hex(digits);
  const auto member_id = api::parse_number<MemberId>(key.substr(separator + 1));
  if (!sort_key || sort_key->size() != kSortKeyBytes || !member_id) return std::nullopt;
  return IndexEntry{user_hash, *sort_key, *member_id};
}

std::string make_purge_key(PurgeEntry entry) {
  return fmt::format("{}{:016}-{}", kPurgesPrefix, std::max<int64_t>(entry.unix_ms, 0),
                     format_take_id(entry.take_id));
}

std::optional<PurgeEntry> parse_purge_key(std::string_view key) {
  if (key.size() <= kPurgesPrefix.size() + 17) return std::nullopt;
  const auto unix_ms = api::parse_number<int64_t>(key.substr(kPurgesPrefix.size(), 16));
  const Result<TakeId> take_id = parse_take_id(key.substr(kPurgesPrefix.size() + 17));
  if (!unix_ms || !take_id) return std::nullopt;
  return PurgeEntry{*unix_ms, *take_id};
}

std::string encode_document(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string content;
  CUCKOO_CHECK(google::protobuf::util::MessageToJsonString(message, &content, options).ok());
  return make_document_header(content) + content + "}";
}

bool parse_document(std::string_view text, google::protobuf::Message& message) {
  static const size_t kHeaderBytes = make_document_header("").size();
  if (text.size() <= kHeaderBytes || text.back() != '}') return false;
  const std::string content(text.substr(kHeaderBytes, text.size() - kHeaderBytes - 1));
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  return text.starts_with(make_document_header(content)) &&
         google::protobuf::util::JsonStringToMessage(content, &message, options).ok();
}

}  // namespace cuckoo::archive
