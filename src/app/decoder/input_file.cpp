#include "app/decoder/input_file.h"

#include <endian.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "app/decoder/libav.h"

namespace cuckoo::decoder {

uint64_t read_integer(std::string_view bytes, size_t offset, size_t size, std::endian byte_order) {
  uint64_t value = 0;
  for (size_t step = 0; step < size; ++step) {
    const size_t index = offset + (byte_order == std::endian::big ? step : size - 1 - step);
    value = value << 8 | (index < bytes.size() ? static_cast<uint8_t>(bytes[index]) : 0);
  }
  return value;
}

std::optional<size_t> find_chunk(std::string_view bytes, std::string_view tag,
                                 std::endian byte_order) {
  for (size_t offset = 12; offset + 8 <= bytes.size();) {
    if (bytes.substr(offset, 4) == tag) return offset;
    const uint64_t size = read_integer(bytes, offset + 4, 4, byte_order);
    offset += 8 + size + size % 2;
  }
  return std::nullopt;
}

Result<std::string_view> map_standard_input() {
  constexpr size_t kMaxPipedBytes = size_t{2} << 30;
  struct stat attributes = {};
  const bool is_file = fstat(STDIN_FILENO, &attributes) == 0 && S_ISREG(attributes.st_mode);
  if (is_file && attributes.st_size == 0) return std::string_view();
  // RLIMIT_DATA does not count shared mappings.
  void* mapping = is_file
                      ? mmap(nullptr, attributes.st_size, PROT_READ, MAP_SHARED, STDIN_FILENO, 0)
                      : mmap(nullptr, kMaxPipedBytes, PROT_READ | PROT_WRITE,
                             MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return make_file_error(std::strerror(errno));
  const size_t size = is_file ? attributes.st_size : std::fread(mapping, 1, kMaxPipedBytes, stdin);
  if (std::ferror(stdin) != 0) return make_file_error(std::strerror(errno));
  if (!is_file && size == kMaxPipedBytes) return make_file_error("it is a pipe with 2 GiB or more");
  return std::string_view(static_cast<const char*>(mapping), size);
}

std::string_view skip_id3_tags(std::string_view bytes) {
  constexpr size_t kHeaderBytes = 10;
  while (bytes.starts_with("ID3") && bytes.size() > kHeaderBytes) {
    size_t size = 0;
    for (const char byte : bytes.substr(6, 4)) size = size << 7 | (byte & 0x7F);
    const bool has_footer = (bytes[5] & 0x10) != 0;
    bytes.remove_prefix(std::min(size + (has_footer ? 2 : 1) * kHeaderBytes, bytes.size()));
  }
  return bytes;
}

InputFile::InputFile(std::string_view bytes) : bytes_(bytes) {
  complete_aiff_header();
  complete_rf64_header();
}

bool InputFile::has_placeholder_size() const {
  const bool is_big_endian = bytes_.starts_with("FORM") || bytes_.starts_with("RIFX");
  return (is_big_endian || bytes_.starts_with("RIFF")) &&
         read_integer(bytes_, 4, 4, is_big_endian ? std::endian::big : std::endian::little) >=
             kMinPlaceholderSize;
}

void InputFile::complete_aiff_header() {
  if (!bytes_.starts_with(std::string_view("FORM\0\0\0\0AIF", 11))) return;
  const std::optional<size_t> sound_offset = find_chunk(bytes_, "SSND", std::endian::big);
  if (!sound_offset) return;
  header_ = bytes_.substr(0, *sound_offset + 8);
  for (const size_t offset : {size_t{0}, *sound_offset}) {
    const uint32_t size = htobe32(static_cast<uint32_t>(bytes_.size() - offset - 8));
    std::memcpy(&header_[offset + 4], &size, sizeof size);
  }
}

void InputFile::complete_rf64_header() {
  constexpr size_t kDataSizeOffset = 28;
  if (!bytes_.starts_with("RF64") || find_chunk(bytes_, "ds64", std::endian::little) != 12 ||
      read_integer(bytes_, kDataSizeOffset, 8, std::endian::little) != 0)
    return;
  const std::optional<size_t> data_offset = find_chunk(bytes_, "data", std::endian::little);
  if (!data_offset) return;
  const uint64_t size = htole64(bytes_.size() - *data_offset - 8);
  header_ = bytes_.substr(0, kDataSizeOffset);
  header_.append(reinterpret_cast<const char*>(&size), sizeof size);
}

int InputFile::read_bytes(void* input, uint8_t* buffer, int size) {
  InputFile& file = *static_cast<InputFile*>(input);
  if (file.position_ >= std::ssize(file.bytes_)) return AVERROR_EOF;
  const size_t count = file.bytes_.copy(reinterpret_cast<char*>(buffer), size, file.position_);
  if (file.position_ < std::ssize(file.header_))
    file.header_.copy(reinterpret_cast<char*>(buffer), count, file.position_);
  file.position_ += static_cast<int64_t>(count);
  return static_cast<int>(count);
}

int64_t InputFile::seek_to(void* input, int64_t offset, int whence) {
  InputFile& file = *static_cast<InputFile*>(input);
  if (whence == AVSEEK_SIZE) return std::ssize(file.bytes_);
  whence &= ~AVSEEK_FORCE;
  const int64_t base_offset = whence == SEEK_SET   ? 0
                              : whence == SEEK_CUR ? file.position_
                                                   : std::ssize(file.bytes_);
  if (offset < -base_offset || offset > INT64_MAX - base_offset) return AVERROR(EINVAL);
  return file.position_ = base_offset + offset;
}

}  // namespace cuckoo::decoder
