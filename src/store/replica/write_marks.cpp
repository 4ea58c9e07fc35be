#include "store/replica/write_marks.h"

#include <algorithm>

#include "store/replica/take_table.h"

namespace cuckoo::store {

void store_write_mark(DiskTransaction& transaction, uint64_t incarnation, uint64_t write_number) {
  std::string key(kIdentityKey);
  append_big_endian(key, incarnation);
  std::string value;
  append_big_endian(value, write_number);
  transaction.write_record(key, value);
}

WriteNumbers read_write_marks(DiskReader& reader) {
  WriteNumbers numbers;
  reader.scan_keys(std::string(kIdentityKey) + '\0', get_prefix_end(kIdentityKey),
                   [&](std::string_view key, std::string_view value) {
                     key.remove_prefix(kIdentityKey.size());
                     numbers[consume_big_endian<uint64_t>(key)] =
                         consume_big_endian<uint64_t>(value);
                     return true;
                   });
  return numbers;
}

void WriteMarks::add_witnessed_mark(const pb::WriteMark& mark, bool is_acknowledged) {
  uint64_t& write_number = witnessed[mark.incarnation()];
  write_number = std::max(write_number, mark.write_number());
  has_acknowledged_mark |= is_acknowledged;
}

bool WriteMarks::lacks_write(uint64_t incarnation, uint64_t write_number) const {
  const auto mark = stored.find(incarnation);
  return write_number > (mark == stored.end() ? 0 : mark->second);
}

bool WriteMarks::is_rolled_back() const {
  return std::ranges::any_of(
      witnessed, [&](const auto& entry) { return lacks_write(entry.first, entry.second); });
}

}  // namespace cuckoo::store
