#include "store/replica/archive_queue.h"

namespace cuckoo::store {
namespace {

constexpr char kArchiveQueueTag = 'a';
constexpr int kArchiveQueuePageTakes = 256;

std::string make_queue_key(pb::ArchiveQueue queue, uint32_t group_index, int64_t unix_ms) {
  std::string key{kArchiveQueueTag, static_cast<char>(queue), static_cast<char>(group_index)};
  append_big_endian<uint64_t>(key, std::max<int64_t>(unix_ms, 0));
  return key;
}

}  // namespace

std::optional<std::string> make_archive_queue_key(const pb::TakeState& state) {
  const std::optional<pb::ArchiveQueue> queue = find_archive_queue(state);
  if (!queue) return std::nullopt;
  std::string key =
      make_queue_key(*queue, get_group_index(state.take().room_id()), get_finish_unix_ms(state));
  append_take_id(key, to_take_id(state.take()));
  return key;
}

ArchiveQueueService::ArchiveQueueService(Replica& replica, const ChangeFeed& change_feed)
    : replica_(replica), change_feed_(change_feed) {
  replica.add_handler(*this, &ArchiveQueueService::list_queue);
}

Future<Result<pb::ListArchiveQueueResponse>> ArchiveQueueService::list_queue(
    pb::ListArchiveQueueRequest request) {
  pb::ListArchiveQueueResponse response;
  response.set_retention_cutoff_unix_ms(change_feed_.get_retention_cutoff_unix_ms());
  const auto add_take = [&](std::string_view key, std::string_view) {
    std::string_view suffix = key.substr(key.size() - kEncodedTakeIdBytes);
    *response.add_takes() = to_take_key(consume_take_id(suffix));
    if (response.takes_size() == kArchiveQueuePageTakes) response.set_last_key(std::string(key));
    return response.last_key().empty();
  };
  const auto read_page = [&](DiskReader& reader) {
    for (const uint32_t group_index : to_group_indexes(to_group_set(request.groups()))) {
      const std::string first_key =
          std::max(make_queue_key(request.queue(), group_index, 0), request.start_after() + '\0');
      const std::string end_key =
          make_queue_key(request.queue(), group_index, request.end_unix_ms());
      if (first_key < end_key && response.last_key().empty())
        reader.scan_keys(first_key, end_key, add_take);
    }
  };
  const Status status = co_await replica_.run_read(read_page);
  co_return make_response(status, std::move(response));
}

}  // namespace cuckoo::store
