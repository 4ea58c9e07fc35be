// Links: cuckoo_store_replica
#include "base/check.h"
#include "store/replica/append_parser.h"

// parse_append_request() must return what protobuf's parser returns, for every request that the
// latter accepts. It may also accept integers with an overlong encoding.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  const std::string_view bytes = as_string_view({data, size});
  std::optional<store::ParsedAppend> parsed = store::parse_append_request(bytes);
  if (parsed) {
    CUCKOO_CHECK(std::ssize(parsed->blobs) == parsed->request.chunks_size());
    for (int index = 0; index < parsed->request.chunks_size(); ++index)
      parsed->request.mutable_chunks(index)->set_blob(std::string(parsed->blobs[index]));
  }
  pb::AppendRequest expected;
  if (expected.ParseFromArray(data, static_cast<int>(size)))
    CUCKOO_CHECK(parsed && parsed->request.SerializeAsString() == expected.SerializeAsString());
  return 0;
}
