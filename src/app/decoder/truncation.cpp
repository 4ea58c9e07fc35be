#include "app/decoder/truncation.h"

#include <ogg/ogg.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "app/decoder/libav.h"

namespace cuckoo::decoder {
namespace {

constexpr std::string_view kOggTag = "OggS";

Status check_riff_size(int64_t stated_size) {
  // The header of a streamed file states no real size.
  constexpr int64_t kMinPlaceholderSize = 0x7FFF'0000;
  // Some writers count the header in the size.
  constexpr int64_t kToleranceBytes = 64;
  if (stated_size >= kMinPlaceholderSize || stated_size <= get_input_size() + kToleranceBytes)
    return {};
  return make_file_error(
      fmt::format("it is truncated: it has {} of {} bytes", get_input_size(), stated_size));
}

Status check_last_ogg_page() {
  constexpr int64_t kMaxPageBytes = 65'307;
  const int64_t size = std::min(get_input_size(), kMaxPageBytes);
  ogg_sync_state state{};
  ogg_sync_init(&state);
  char* tail = ogg_sync_buffer(&state, size);
  const ssize_t count =
      std::max<ssize_t>(pread(STDIN_FILENO, tail, size, get_input_size() - size), 0);
  ogg_sync_wrote(&state, count);
  std::string_view unparsed(tail, count);
  ogg_page page{};
  while (const long length = ogg_sync_pageseek(&state, &page))
    unparsed.remove_prefix(std::abs(length));
  const bool is_truncated = unparsed.starts_with(kOggTag);
  ogg_sync_clear(&state);
  return is_truncated ? make_file_error("it is truncated within its last page") : Status();
}

}  // namespace

int64_t get_input_size() {
  struct stat attributes = {};
  return fstat(STDIN_FILENO, &attributes) == 0 ? attributes.st_size : -1;
}

Status check_truncation() {
  struct {
    std::array<char, 4> tag;
    uint32_t size;
  } header{};
  if (pread(STDIN_FILENO, &header, sizeof(header), 0) != sizeof(header)) return {};
  const std::string_view tag(header.tag.data(), header.tag.size());
  if (tag == "RIFF") return check_riff_size(int64_t{header.size} + int64_t{sizeof(header)});
  return tag == kOggTag ? check_last_ogg_page() : Status();
}

}  // namespace cuckoo::decoder
