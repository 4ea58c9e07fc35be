#include "harness/history/block_file.h"

#include <fmt/core.h>

#include <fstream>

#include "harness/history/hash.h"

namespace cuckoo::history {
namespace {

std::string format_header_line(std::string_view kind) {
  return fmt::format("cuckoo {} {}\n", kind, kFormatVersion);
}

void write_word(std::ostream& file, uint32_t word) {
  for (int shift = 0; shift < 32; shift += 8) file.put(static_cast<char>(word >> shift));
}

uint32_t read_word(std::istream& file) {
  uint32_t word = 0;
  for (int shift = 0; shift < 32; shift += 8) word |= static_cast<uint32_t>(file.get()) << shift;
  return word;
}

}  // namespace

Status write_block_file(const std::filesystem::path& path, std::string_view kind,
                        std::span<const std::string> blocks) {
  std::ofstream file(path, std::ios::binary);
  file << format_header_line(kind);
  write_word(file, blocks.size());
  for (const std::string& block : blocks) {
    write_word(file, block.size());
    write_word(file, hash_payload(as_byte_span(block)));
    file << block;
  }
  file.close();
  if (!file) return Error{ErrorCode::kUnavailable, "cannot write " + path.string()};
  return {};
}

Result<std::vector<std::string>> read_block_file(const std::filesystem::path& path,
                                                 std::string_view kind) {
  const auto make_error = [&](const std::string& cause) {
    return Error{ErrorCode::kInvalidArgument, path.string() + ": " + cause};
  };
  std::error_code size_error;
  const uintmax_t file_size = std::filesystem::file_size(path, size_error);
  if (size_error) return make_error(size_error.message());

  std::ifstream file(path, std::ios::binary);
  const std::string expected_header = format_header_line(kind);
  std::string header(expected_header.size(), '\0');
  file.read(header.data(), std::ssize(header));
  if (header != expected_header) {
    return make_error(fmt::format("not a {} file of format version {}", kind, kFormatVersion));
  }
  std::vector<std::string> blocks;
  const uint32_t block_count = std::max(read_word(file), 1U);
  while (blocks.size() < block_count) {
    const uint32_t size = read_word(file);
    const uint32_t hash = read_word(file);
    std::string block(file && size <= file_size ? size : 0, '\0');
    file.read(block.data(), std::ssize(block));
    if (!file || block.size() != size || hash_payload(as_byte_span(block)) != hash) {
      return make_error(fmt::format("block {} is truncated or corrupt", blocks.size()));
    }
    blocks.push_back(std::move(block));
  }
  return blocks;
}

}  // namespace cuckoo::history
