#include "mixer/commands/arena_record.h"

namespace cuckoo::mixer {
namespace {

std::unique_ptr<google::protobuf::Arena> create_arena() {
  // With one size, each freed block serves the next record, and the heap does not fragment.
  constexpr size_t kBlockBytes = 4096;
  google::protobuf::ArenaOptions options;
  options.start_block_size = options.max_block_size = kBlockBytes;
  return std::make_unique<google::protobuf::Arena>(options);
}

}  // namespace

ArenaRecord::ArenaRecord()
    : arena_(create_arena()),
      record_(google::protobuf::Arena::CreateMessage<pb::RoomRecord>(arena_.get())) {}

ArenaRecord::ArenaRecord(const pb::RoomRecord& record) : ArenaRecord() {
  record_->MergeFrom(record);
}

}  // namespace cuckoo::mixer
