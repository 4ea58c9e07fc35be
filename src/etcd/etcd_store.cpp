#include "etcd/etcd_store.h"

#include <google/protobuf/stubs/strutil.h>

#include <nlohmann/json.hpp>

// The gateway writes bytes in base64 and 64-bit integers as strings, omits fields that are zero or
// false, and ignores misspelt fields in requests.

namespace cuckoo::etcd {
namespace {

using namespace metadata;
using nlohmann::json;
using enum Gateway::Idempotency;

std::string encode_bytes(const std::string& bytes) {
  std::string text;
  google::protobuf::Base64Escape(bytes, &text);
  return text;
}

std::string decode_bytes(const json& object, const char* field) {
  std::string bytes;
  if (google::protobuf::Base64Unescape(object.value(field, ""), &bytes)) return bytes;
  throw std::invalid_argument(std::string(field) + " is not base64");
}

int64_t decode_integer(const json& object, const char* field) {
  return std::stoll(object.value(field, "0"));
}

Revision decode_revision(const json& reply) {
  return decode_integer(reply.at("header"), "revision");
}

KeyValue decode_entry(const json& entry) {
  return {decode_bytes(entry, "key"), decode_bytes(entry, "value"),
          decode_integer(entry, "mod_revision")};
}

/// Selects the keys that start with `prefix` and are not below `first_key`.
json encode_range(std::string prefix, const std::string& first_key) {
  const std::string unbounded(1, '\0');
  const std::string key = std::max({prefix, first_key, unbounded});
  prefix.erase(prefix.find_last_not_of('\xff') + 1);
  if (!prefix.empty()) ++prefix.back();
  return {{"key", encode_bytes(key)},
          {"range_end", encode_bytes(prefix.empty() ? unbounded : prefix)}};
}

json encode_transaction(const Transaction& transaction) {
  json body = json::object();
  for (const auto& [key, expected_revision] : transaction.conditions) {
    body["compare"].push_back({{"key", encode_bytes(key)},
                               {"target", "MOD"},
                               {"result", "EQUAL"},
                               {"mod_revision", std::to_string(expected_revision)}});
  }
  for (const auto& [key, value, lease_id] : transaction.puts) {
    body["success"].emplace_back()["request_put"] = {{"key", encode_bytes(key)},
                                                     {"value", encode_bytes(value)},
                                                     {"lease", std::to_string(lease_id)}};
  }
  for (const std::string& key : transaction.deletes) {
    body["success"].emplace_back()["request_delete_range"]["key"] = encode_bytes(key);
  }
  return body;
}

/// Turns the exception that `decode` throws on a message of the wrong shape into an error.
template <typename Decoder>
auto decode_message(const json& message, const Decoder& decode) -> decltype(decode(message)) {
  try {
    return decode(message);
  } catch (const std::exception& error) {
    return Error{ErrorCode::kUnknownOutcome,
                 std::string("malformed reply from etcd: ") + error.what()};
  }
}

template <typename Decoder>
Future<std::invoke_result_t<Decoder, json>> decode_reply(Future<Result<json>> call,
                                                         Decoder decode) {
  const Result<json> reply = co_await call;
  if (!reply) co_return reply.error();
  co_return decode_message(*reply, decode);
}

Result<std::vector<WatchEvent>> decode_watch_message(const json& message) {
  if (message.contains("compact_revision")) {
    return Error{ErrorCode::kNotFound, "the watched revision is compacted"};
  }
  if (message.value("canceled", false)) {
    return Error{ErrorCode::kUnavailable,
                 "etcd cancelled the watch: " + message.value("cancel_reason", "")};
  }
  std::vector<WatchEvent> events;
  for (const json& event : message.value("events", json::array())) {
    events.push_back({decode_entry(event.at("kv")), event.value("type", "PUT") == "DELETE"});
  }
  return events;
}

}  // namespace

Future<Result<KeyValue>> EtcdStore::get(std::string key) {
  return decode_reply(gateway_.call("/v3/kv/range", {{"key", encode_bytes(key)}}, kIdempotent),
                      [key](const json& reply) -> Result<KeyValue> {
                        if (!reply.contains("kvs")) return KeyValue{key};
                        return decode_entry(reply.at("kvs").at(0));
                      });
}

Future<Result<RangePage>> EtcdStore::get_range(RangeRequest request) {
  json body = encode_range(request.prefix, request.start_after + '\0');
  body["limit"] = std::to_string(request.limit);
  body["revision"] = std::to_string(request.revision);
  const auto decode = [revision = request.revision](const json& reply) -> Result<RangePage> {
    // The header holds the newest revision, even if an older one was read.
    RangePage page{.has_more = reply.value("more", false),
                   .revision = revision != 0 ? revision : decode_revision(reply)};
    for (const json& entry : reply.value("kvs", json::array())) {
      page.entries.push_back(decode_entry(entry));
    }
    return page;
  };
  return decode_reply(gateway_.call("/v3/kv/range", std::move(body), kIdempotent), decode);
}

Future<Result<Revision>> EtcdStore::commit(Transaction transaction) {
  return decode_reply(gateway_.call("/v3/kv/txn", encode_transaction(transaction), kAtMostOnce),
                      [](const json& reply) -> Result<Revision> {
                        if (reply.value("succeeded", false)) return decode_revision(reply);
                        return Error{ErrorCode::kConflict, "a key is not at its expected revision"};
                      });
}

Future<Result<LeaseId>> EtcdStore::grant_lease(Duration time_to_live) {
  const json body{{"TTL", std::chrono::ceil<std::chrono::seconds>(time_to_live).count()}};
  // A lease granted by a lost reply holds no key and expires.
  return decode_reply(
      gateway_.call("/v3/lease/grant", body, kIdempotent),
      [](const json& reply) -> Result<LeaseId> { return decode_integer(reply, "ID"); });
}

Future<Status> EtcdStore::renew_lease(LeaseId lease_id) {
  const json body{{"ID", std::to_string(lease_id)}};
  return decode_reply(gateway_.call("/v3/lease/keepalive", body, kIdempotent),
                      [](const json& reply) -> Status {
                        if (decode_integer(reply, "TTL") > 0) return {};
                        return Error{ErrorCode::kNotFound, "the lease has expired"};
                      });
}

Future<Error> EtcdStore::watch(std::string prefix, Revision after_revision, WatchHandler handler) {
  json body;
  json& request = body["create_request"] = encode_range(prefix, "");
  // Starts one revision early, because a watch that starts exactly at the compacted revision is
  // accepted and yet misses a deletion made in that revision.
  request["start_revision"] = std::to_string(std::max<Revision>(after_revision, 1));
  request["progress_notify"] = true;
  const Gateway::MessageHandler handle_message = [&](const json& message) -> Status {
    Result<std::vector<WatchEvent>> events = decode_message(message, decode_watch_message);
    if (!events) return events.error();
    std::erase_if(*events,
                  [&](const auto& event) { return event.entry.revision <= after_revision; });
    if (!events->empty()) handler(*events);
    return {};
  };
  Error error = co_await gateway_.follow_stream("/v3/watch", body, handle_message);
  if (error.code != ErrorCode::kNotFound) error.code = ErrorCode::kUnavailable;
  co_return error;
}

}  // namespace cuckoo::etcd
