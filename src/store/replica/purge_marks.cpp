#include "store/replica/purge_marks.h"

namespace cuckoo::store {
namespace {

constexpr char kPurgeMarkTag = 'e';
constexpr size_t kMarkHashPrefixBytes = 3;
constexpr std::string_view kRetiredMarkValue = "r";

std::string make_purge_mark_prefix(std::string_view user_hash) {
  return kPurgeMarkTag + std::string(user_hash.substr(0, kMarkHashPrefixBytes));
}

}  // namespace

void write_purge_mark(DiskTransaction& transaction, std::string_view user_hash, TakeId take_id,
                      bool is_retired) {
  std::string key = make_purge_mark_prefix(user_hash);
  append_take_id(key, take_id);
  transaction.write_record(key, is_retired ? kRetiredMarkValue : "");
}

std::vector<PurgeMark> list_purge_marks(DiskReader& reader, std::string_view user_hash,
                                        const std::string& start_after, size_t limit) {
  const std::string prefix = make_purge_mark_prefix(user_hash);
  std::vector<PurgeMark> marks;
  reader.scan_keys(
      std::max(prefix, start_after + '\0'), get_prefix_end(prefix),
      [&](std::string_view key, std::string_view value) {
        std::string_view suffix = key.substr(key.size() - kEncodedTakeIdBytes);
        marks.push_back({std::string(key), consume_take_id(suffix), value == kRetiredMarkValue});
        return marks.size() < limit;
      });
  return marks;
}

}  // namespace cuckoo::store
