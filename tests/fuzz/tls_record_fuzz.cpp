// Links: cuckoo_platform_server

#include <vector>

#include "base/check.h"
#include "platform/server/tls_records.h"

extern "C" int LLVMFuzzerTestOneInput([[maybe_unused]] const uint8_t* data,
                                      [[maybe_unused]] size_t size) {
#ifdef __x86_64__
  using namespace cuckoo;
  // Valid records with the input as their plaintext, and then the input itself.
  const std::string_view input = as_string_view({data, size});
  std::string buffer;
  std::string bytes(platform::create_record_writer({1})->encrypt_parts(
      {{input.substr(0, size / 2), input.substr(size / 2)}}, buffer));
  bytes += input;
  const auto reader = platform::create_record_reader({1});
  std::vector<char> record(platform::TlsSession::kMaxRecordBytes + 1);
  std::string plaintext;
  const std::string_view stream = bytes;
  bool has_ended = false;
  for (std::string_view part : {stream.substr(0, size / 3), stream.substr(size / 3)}) {
    while (!part.empty() && !has_ended) {
      const Result<size_t> record_size = reader->decrypt_record(part, record.data());
      has_ended = !record_size;
      if (record_size) plaintext.append(record.data(), *record_size);
    }
  }
  CUCKOO_CHECK(plaintext.starts_with(input));
#endif
  return 0;
}
