#include "store/disk/write_set.h"

namespace cuckoo::store {

std::string_view WriteSet::copy_bytes(std::string_view bytes) {
  if (bytes.empty()) return "";
  char* const copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
  return {copy, bytes.copy(copy, bytes.size())};
}

void WriteSet::set_value(std::string_view key, Value value) {
  auto write = writes_.lower_bound(key);
  if (write == writes_.end() || write->first != key)
    write = writes_.emplace_hint(write, copy_bytes(key), std::nullopt);
  write->second = value ? Value(copy_bytes(*value)) : std::nullopt;
}

const WriteSet::Value* WriteSet::find_value(std::string_view key) const {
  const auto write = writes_.find(key);
  return write == writes_.end() ? nullptr : &write->second;
}

void WriteSet::scan_keys(rocksdb::Iterator& base, std::string_view first_key,
                         std::string_view end_key, const DiskReader::Visitor& visitor) const {
  auto write = writes_.lower_bound(first_key);
  for (base.Seek(first_key); base.Valid() || base.status().ok(); base.Next()) {
    const std::string_view base_key = base.Valid() ? base.key().ToStringView() : end_key;
    for (; write != writes_.end() && write->first < base_key; ++write) {
      if (write->second && !visitor(write->first, *write->second)) return;
    }
    if (!base.Valid()) return;
    const bool is_overwritten = write != writes_.end() && write->first == base_key;
    if (!is_overwritten && !visitor(base_key, base.value().ToStringView())) return;
  }
}

rocksdb::Status WriteSet::fill_batch(rocksdb::WriteBatch& batch) const {
  for (const auto& [key, value] : writes_) {
    rocksdb::Status status = value ? batch.Put(key, *value) : batch.Delete(key);
    if (!status.ok()) return status;
  }
  return {};
}

}  // namespace cuckoo::store
