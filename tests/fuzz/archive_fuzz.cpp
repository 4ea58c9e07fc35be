// Links: cuckoo_archive
#include "archive/archive.pb.h"
#include "archive/layout.h"
#include "archive/stem_part.h"
#include "base/check.h"
#include "coordinator/export/ogg_opus_stream.h"

// The input is a key, a document, an Ogg file, its index, and the positions in a well-formed one.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  using namespace cuckoo::archive;
  const std::string text(as_string_view({data, size}));
  parse_take_key(kTakesPrefix + text);
  parse_purge_key(kPurgesPrefix + text);
  const std::string user_hash(store::kUserHashBytes, 'u');
  make_index_bound(store::kAllUsersHash, text);
  if (const auto entry = parse_index_key(user_hash, make_index_prefix(user_hash) + text))
    CUCKOO_CHECK(parse_index_key(user_hash, make_index_key(*entry)) == entry);
  TakeListing listing;
  listing.add_file(text);
  std::ignore = listing.is_masked(text);
  pb::ArchivedMember member;
  parse_document(text, member);

  parse_stem_part(text);
  if (const auto index = parse_part_index("part", objects::hash_content("part" + text) + text))
    parse_part_blocks(*index, find_part_blocks(*index, {1, 60}, 100), text);
  exporting::OggOpusStream stream(1, 3 * kFrameSamples - 1, "CUCKOO_POSITIONS=" + text);
  for (const char* payload : {"a", "", "c"}) stream.append_packet(payload);
  if (const auto frames = parse_stem_part(stream.take_pages()))
    CUCKOO_CHECK(frames->payloads() == "ac" && frames->segments_size() == 3);
  return 0;
}
