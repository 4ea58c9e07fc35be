#pragma once

#include "base/http/http.h"
#include "base/scheduler.h"
#include "harness/history/codec.h"
#include "harness/history/records.h"

namespace cuckoo::load {

/// A room that one shard has created, for another to drive.
struct CreatedRoom {
  uint32_t room_index = 0;
  RoomId room_id = 0;  ///< 0 if it was refused.
  history::RequestRecord admission;
  CUCKOO_FIELDS(room_index, room_id, admission)
};

/// The messages between the shards of a run on several hosts, over HTTP. They carry only data:
/// every shard follows its own copy of the workload. Use it on one thread, and keep it for as long
/// as `scheduler` runs.
class ShardGroup {
 public:
  /// `origins` has every shard's server, by index. All shards share the secret `token`.
  ShardGroup(Scheduler& scheduler, http::Client& client, std::vector<std::string> origins,
             size_t own_index, std::string token);

  [[nodiscard]] size_t get_own_index() const { return own_index_; }

  /// The handler of this shard's server.
  Future<http::Response> handle_request(http::Request request);

  /// Waits until every shard has called it with `key`, and returns their values by shard.
  template <typename T>
  Future<Result<std::vector<T>>> gather_values(std::string key, T value, Duration timeout) {
    auto reply = gather_bytes(key, history::encode_value(value), timeout);
    const Result<std::vector<std::string>> parts = co_await reply;
    if (!parts) co_return parts.error();
    std::vector<T> values(parts->size());
    for (size_t index = 0; index < values.size(); ++index) {
      if (!history::decode_value((*parts)[index], values[index])) co_return make_format_error(key);
    }
    co_return values;
  }
  /// Like gather_values(), without values.
  Future<Status> wait_for_shards(std::string key, Duration timeout);
  /// Fails the current and later gatherings of all shards.
  Future<Status> abort_run(std::string reason);

  /// `handler` can be called twice for one room.
  void set_room_handler(std::function<void(const CreatedRoom&)> handler) {
    room_handler_ = std::move(handler);
  }
  Future<Status> send_room(size_t shard_index, CreatedRoom room);

  Future<Status> send_tap_file(size_t shard_index, std::string bytes);
  /// Returns what the other shards have sent with send_tap_file(), by sender.
  std::map<uint32_t, std::string> take_tap_files() { return std::exchange(tap_files_, {}); }

 private:
  /// Shard 0 keeps these.
  struct Gathering {
    std::map<uint32_t, std::string> values;
    std::vector<Promise<http::Response>> waiters;
  };

  static Error make_format_error(const std::string& key);
  Future<Result<std::vector<std::string>>> gather_bytes(std::string key, std::string value,
                                                        Duration timeout);
  /// Repeats the request until it is answered or `timeout` has passed.
  Future<Result<std::string>> send_message(size_t shard_index, std::string target, std::string body,
                                           Duration timeout);
  Future<http::Response> add_value(const std::string& body);
  void fail_gatherings(const std::string& reason);

  Scheduler& scheduler_;
  http::Client& client_;
  std::vector<std::string> origins_;
  size_t own_index_;
  std::string token_;
  std::function<void(const CreatedRoom&)> room_handler_;
  std::map<std::string, Gathering> gatherings_;
  std::map<uint32_t, std::string> tap_files_;
  std::optional<std::string> failure_;
  bool has_reached_shard_ = false;
};

}  // namespace cuckoo::load
