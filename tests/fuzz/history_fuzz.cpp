// Links: cuckoo_base

#include "base/bytes.h"
#include "base/check.h"
#include "harness/checker/summary.h"
#include "harness/history/codec.h"

namespace {

template <typename Record>
void check_round_trip(std::string_view bytes) {
  using cuckoo::history::decode_value;
  using cuckoo::history::encode_value;
  Record record;
  if (!decode_value(bytes, record)) return;
  const std::string encoded = encode_value(record);
  Record copy;
  CUCKOO_CHECK(decode_value(encoded, copy) && encode_value(copy) == encoded);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes = cuckoo::as_string_view({data, size});
  check_round_trip<cuckoo::history::RunHistory>(bytes);
  check_round_trip<cuckoo::history::RoomHistory>(bytes);
  check_round_trip<cuckoo::checker::Summary>(bytes);
  return 0;
}
