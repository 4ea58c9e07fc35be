#include "store/replica/write_marks.h"

#include <algorithm>

#include "store/replica/take_table.h"

namespace cuckoo::store {
namespace {

std::string make_mark_key(uint64_t incarnation) {
  std::string key(kIdentityKey);
  append_big_endian(key, incarnation);
  return key;
}

}  // namespace

void store_write_mark(DiskTransaction& transaction, uint64_t incarnation, uint64_t write_number) {
  std::string value;
  append_big_endian(value, write_number);
  transaction.write_record(make_mark_key(incarnation), value);
}

uint64_t read_write_number(DiskReader& reader, uint64_t incarnation) {
  const std::optional<std::string> record = reader.read_record(make_mark_key(incarnation));
  if (!record) return 0;
  std::string_view value = *record;
  return consume_big_endian<uint64_t>(value);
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
  WitnessedMark& known = witnessed[mark.incarnation()];
  known.mark.set_incarnation(mark.incarnation());
  known.mark.set_write_number(std::max(known.mark.write_number(), mark.write_number()));
  known.mark.set_rebuild_version(std::max(known.mark.rebuild_version(), mark.rebuild_version()));
  known.is_acknowledged |= is_acknowledged;
}

bool WriteMarks::lacks_write(const pb::WriteMark& mark) const {
  const auto entry = stored.find(mark.incarnation());
  return mark.write_number() > (entry == stored.end() ? 0 : entry->second);
}

bool WriteMarks::is_rolled_back(uint64_t rebuild_version) const {
  return std::ranges::any_of(witnessed, [&](const auto& entry) {
    return entry.second.mark.rebuild_version() >= rebuild_version && lacks_write(entry.second.mark);
  });
}

bool WriteMarks::has_acknowledged_mark(uint64_t rebuild_version) const {
  return std::ranges::any_of(witnessed, [&](const auto& entry) {
    return entry.second.mark.rebuild_version() >= rebuild_version && entry.second.is_acknowledged;
  });
}

uint64_t WriteMarks::get_max_rebuild_version() const {
  uint64_t version = 0;
  for (const auto& [incarnation, known] : witnessed)
    version = std::max(version, known.mark.rebuild_version());
  return version;
}

}  // namespace cuckoo::store
