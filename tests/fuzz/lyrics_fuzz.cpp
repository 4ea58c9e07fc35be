// Links: cuckoo_lyrics
#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "coordinator/lyrics/lyrics.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  const Result<api::Lyrics> lyrics = coordinator::parse_lyrics(std::string(data, data + size));
  if (!lyrics) return 0;
  CUCKOO_CHECK(std::ranges::is_sorted(lyrics->lines(), {}, &api::LyricLine::start_ms));
  for (const api::LyricLine& line : lyrics->lines()) CUCKOO_CHECK(is_valid_utf8(line.text()));
  return 0;
}
