#include "harness/history/history_file.h"

#include "harness/history/block_file.h"
#include "harness/history/codec.h"
#include "platform/parallel.h"

namespace cuckoo::history {

Status write_history(const History& history, const std::filesystem::path& path,
                     size_t thread_count) {
  std::vector<std::string> blocks(history.rooms.size() + 1);
  blocks[0] = encode_value(history.run);
  platform::run_in_parallel(history.rooms.size(), thread_count,
                            [&](size_t index, size_t /*thread_index*/) {
                              blocks[index + 1] = encode_value(history.rooms[index]);
                            });
  return write_block_file(path, "history", blocks);
}

Result<History> read_history(const std::filesystem::path& path, size_t thread_count) {
  const auto blocks = read_block_file(path, "history");
  if (!blocks) return blocks.error();
  History history;
  history.rooms.resize(blocks->size() - 1);
  std::atomic<bool> is_valid = decode_value(blocks->front(), history.run);
  platform::run_in_parallel(history.rooms.size(), thread_count,
                            [&](size_t index, size_t /*thread_index*/) {
                              if (!decode_value((*blocks)[index + 1], history.rooms[index]))
                                is_valid = false;
                            });
  if (!is_valid) return Error{ErrorCode::kInvalidArgument, path.string() + ": malformed record"};
  return history;
}

}  // namespace cuckoo::history
