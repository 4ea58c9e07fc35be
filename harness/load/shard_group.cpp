#include "harness/load/shard_group.h"

#include <fmt/format.h>

#include "protocol/crypto.h"

namespace cuckoo::load {
namespace {

constexpr Duration kResendInterval = 250ms;
constexpr Duration kMessageTimeout = 20s;
/// Once a shard has been reached, this many failures in a row mean that it has exited.
constexpr int kMaxFailureCount = 40;

struct GatheredValue {
  std::string key;
  uint32_t shard_index = 0;
  int64_t timeout_ms = 0;
  std::string value;
  CUCKOO_FIELDS(key, shard_index, timeout_ms, value)
};

struct TapMessage {
  uint32_t shard_index = 0;
  std::string bytes;
  CUCKOO_FIELDS(shard_index, bytes)
};

Future<http::Response> make_response(int status, std::string body = {}) {
  return make_ready_future(http::Response{.status = status, .body = std::move(body)});
}

}  // namespace

ShardGroup::ShardGroup(Scheduler& scheduler, http::Client& client, std::vector<std::string> origins,
                       size_t own_index, std::string token)
    : scheduler_(scheduler),
      client_(client),
      origins_(std::move(origins)),
      own_index_(own_index),
      token_(std::move(token)) {}

Error ShardGroup::make_format_error(const std::string& key) {
  return {ErrorCode::kInvalidArgument,
          fmt::format("a shard's value for \"{}\" is malformed; use one build on all hosts", key)};
}

Future<http::Response> ShardGroup::handle_request(http::Request request) {
  if (!protocol::is_equal_in_constant_time(
          as_byte_span(http::get_header(request.headers, "authorization")), as_byte_span(token_))) {
    return make_response(401, "the hosts' secrets differ");
  }
  if (request.target == "/v1/gather") return add_value(request.body);
  if (request.target == "/v1/abort") {
    fail_gatherings(request.body);
    return make_response(200);
  }
  if (TapMessage tap; request.target == "/v1/tap" && history::decode_value(request.body, tap)) {
    tap_files_[tap.shard_index] = std::move(tap.bytes);
    return make_response(200);
  }
  CreatedRoom room;
  if (request.target != "/v1/room" || !room_handler_ || !history::decode_value(request.body, room))
    return make_response(400, "unexpected message");
  room_handler_(room);
  return make_response(200);
}

Future<http::Response> ShardGroup::add_value(const std::string& body) {
  if (failure_) return make_response(409, *failure_);
  GatheredValue message;
  if (!history::decode_value(body, message) || message.shard_index >= origins_.size())
    return make_response(400, "malformed message; use one build and one host list on all hosts");
  Gathering& gathering = gatherings_[message.key];
  if (gathering.values.empty()) {
    scheduler_.schedule_after(message.timeout_ms * 1ms, [this, &gathering, key = message.key] {
      std::vector<uint32_t> missing;
      for (uint32_t index = 0; index < origins_.size(); ++index) {
        if (!gathering.values.contains(index)) missing.push_back(index);
      }
      if (!missing.empty())
        fail_gatherings(
            fmt::format("shards {} did not reach \"{}\"", fmt::join(missing, ", "), key));
    });
  }
  gathering.values.emplace(message.shard_index, std::move(message.value));
  Future<http::Response> response = gathering.waiters.emplace_back().get_future();
  if (gathering.values.size() < origins_.size()) return response;
  std::vector<std::string> values;
  values.reserve(origins_.size());
  for (const auto& [index, value] : gathering.values) values.push_back(value);
  const http::Response complete{.body = history::encode_value(values)};
  for (const auto& waiter : std::exchange(gathering.waiters, {})) waiter.resolve(complete);
  return response;
}

void ShardGroup::fail_gatherings(const std::string& reason) {
  if (!failure_) failure_ = reason;
  for (auto& [key, gathering] : gatherings_) {
    for (const auto& waiter : std::exchange(gathering.waiters, {}))
      waiter.resolve({.status = 409, .body = *failure_});
  }
}

Future<Result<std::string>> ShardGroup::send_message(size_t shard_index, std::string target,
                                                     std::string body, Duration timeout) {
  const http::Request request{"POST", target, {{"authorization", token_}}, body};
  const Time deadline = scheduler_.now() + timeout;
  for (int failure_count = 1;; ++failure_count) {
    const Result<http::Response> response =
        co_await client_.send_request(origins_[shard_index], request, deadline - scheduler_.now());
    has_reached_shard_ |= static_cast<bool>(response);
    if (response && response->status == 200) co_return response->body;
    if (response) co_return Error{ErrorCode::kUnavailable, response->body};
    co_await scheduler_.sleep_for(kResendInterval);
    if (scheduler_.now() >= deadline || (has_reached_shard_ && failure_count == kMaxFailureCount)) {
      co_return Error{ErrorCode::kUnavailable, fmt::format("shard {} does not answer: {}",
                                                           shard_index, response.error().message)};
    }
  }
}

Future<Result<std::vector<std::string>>> ShardGroup::gather_bytes(std::string key,
                                                                  std::string value,
                                                                  Duration timeout) {
  const GatheredValue message{key, static_cast<uint32_t>(own_index_), timeout / 1ms, value};
  // Shard 0 times out first, and names the missing shards.
  auto reply =
      send_message(0, "/v1/gather", history::encode_value(message), timeout + kMessageTimeout);
  const Result<std::string> body = co_await reply;
  if (!body) co_return body.error();
  std::vector<std::string> values;
  if (!history::decode_value(*body, values) || values.size() != origins_.size())
    co_return make_format_error(key);
  co_return values;
}

Future<Status> ShardGroup::wait_for_shards(std::string key, Duration timeout) {
  auto reply = gather_bytes(std::move(key), {}, timeout);
  const Result<std::vector<std::string>> values = co_await reply;
  co_return values ? Status() : values.error();
}

Future<Status> ShardGroup::abort_run(std::string reason) {
  auto reply = send_message(0, "/v1/abort", fmt::format("shard {}: {}", own_index_, reason),
                            kMessageTimeout);
  const Result<std::string> body = co_await reply;
  co_return body ? Status() : body.error();
}

Future<Status> ShardGroup::send_room(size_t shard_index, CreatedRoom room) {
  auto reply = send_message(shard_index, "/v1/room", history::encode_value(room), kMessageTimeout);
  const Result<std::string> body = co_await reply;
  co_return body ? Status() : body.error();
}

Future<Status> ShardGroup::send_tap_file(size_t shard_index, std::string bytes) {
  constexpr Duration kTimeout = 2min;
  const TapMessage message{static_cast<uint32_t>(own_index_), std::move(bytes)};
  auto reply = send_message(shard_index, "/v1/tap", history::encode_value(message), kTimeout);
  const Result<std::string> body = co_await reply;
  co_return body ? Status() : body.error();
}

}  // namespace cuckoo::load
