#include "store/replica/member_quota.h"

#include <numeric>

#include "protocol/capture.h"

namespace cuckoo::store {
namespace {

constexpr int kMaxDeclaredRangesPerMember = 4 * protocol::kMaxDeclaredRanges;
constexpr int kMaxDeclaredRangesPerTake = 16 * protocol::kMaxDeclaredRanges;

uint32_t read_counter(DiskReader& reader, const std::string& key) {
  const std::string bytes = reader.read_record(key).value_or("");
  std::string_view input = bytes;
  return input.size() == sizeof(uint32_t) ? consume_big_endian<uint32_t>(input) : 0;
}

void write_counter(DiskTransaction& transaction, const std::string& key, uint32_t count) {
  std::string bytes;
  append_big_endian(bytes, count);
  transaction.write_record(key, bytes);
}

int count_declared_ranges(const pb::CaptureDeclaration& declaration) {
  return declaration.ranges_size() + declaration.verified_ranges_size() +
         declaration.unverified_ranges_size();
}

}  // namespace

bool try_charge_upload(DiskTransaction& transaction, MemberId member_id, const pb::Chunk& chunk,
                       size_t blob_size) {
  const TakeId take_id{chunk.room_id(), chunk.take_number()};
  if (transaction.read_record(
          make_disk_key(take_id, {chunk.segment(), chunk.block_index(), chunk.id()})) ||
      read_state(transaction, take_id).is_deleted()) {
    return true;
  }
  std::string member_key = make_take_key(TakeIndex::kQuotas, take_id);
  append_big_endian(member_key, member_id);
  std::string block_key = member_key;
  append_big_endian(block_key, uint64_t{chunk.segment()} << 32 | chunk.block_index());
  const size_t blob_count = read_counter(transaction, member_key) + 1;
  const size_t byte_count = read_counter(transaction, block_key) + blob_size;
  if (blob_count > kMaxBlobsPerMember || byte_count > kMaxUploadedBytesPerBlock) return false;
  write_counter(transaction, member_key, blob_count);
  write_counter(transaction, block_key, byte_count);
  return true;
}

void limit_declared_ranges(pb::TakeDescription& description) {
  std::vector<int> range_counts;
  for (const pb::Participant& participant : description.participants()) {
    int& range_count = range_counts.emplace_back();
    for (const pb::CaptureDeclaration& declaration : participant.declarations())
      range_count += count_declared_ranges(declaration);
  }
  while (!range_counts.empty()) {
    const auto largest_count = std::ranges::max_element(range_counts);
    if (*largest_count <= kMaxDeclaredRangesPerMember &&
        std::reduce(range_counts.begin(), range_counts.end()) <= kMaxDeclaredRangesPerTake)
      return;
    auto& declarations =
        *description.mutable_participants(static_cast<int>(largest_count - range_counts.begin()))
             ->mutable_declarations();
    pb::CaptureDeclaration& declaration =
        *std::ranges::max_element(declarations, {}, count_declared_ranges);
    *largest_count -= count_declared_ranges(declaration);
    pb::CaptureDeclaration undeclared;
    undeclared.set_instance_id(declaration.instance_id());
    declaration = undeclared;
  }
}

}  // namespace cuckoo::store
