// Links: cuckoo_store_client
#include "base/check.h"
#include "store/client/blob_format.h"

// The input is the body of a chunk, a participant entry and a manifest, under a valid checksum.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  using namespace cuckoo::store;
  const TakeId take_id{1, 1};
  const std::vector<MemberId> erased_ids{1};
  for (const BlobKey key : {BlobKey{1, 2, 3}, BlobKey{UINT32_MAX, BlobKey::kParticipantBlock, 3},
                            make_manifest_key(3)}) {
    std::vector<ChunkFrame> frames;
    const auto is_valid = [&](std::string_view blob) {
      if (key.is_participant()) return parse_participant_blob(blob, take_id, key).has_value();
      return parse_chunk(blob, take_id, key, frames) || parse_manifest_blob(blob, take_id, key.id);
    };
    std::string blob = start_blob().append(as_string_view({data, size}));
    is_valid(blob);
    finish_blob(blob, take_id, key);
    if (const auto rewritten = erase_members(blob, take_id, key, erased_ids)) {
      CUCKOO_CHECK(is_valid(*rewritten) && !erase_members(*rewritten, take_id, key, erased_ids));
    }
  }
  return 0;
}
