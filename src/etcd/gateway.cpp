#include "etcd/gateway.h"

#include <nlohmann/json.hpp>

#include "common/text.h"
#include "metadata/key_value_store.h"

namespace cuckoo::etcd {
namespace {

using nlohmann::json;

constexpr Duration kCallTimeout = metadata::KeyValueStore::kTimeout;
/// etcd sends an idle watch a progress notification every 10 to 22 minutes.
constexpr Duration kStreamReadTimeout = 25min;

http::Request make_gateway_request(std::string path, const json& body) {
  // With this header a member that has no leader refuses the request instead of queueing it.
  return {"POST", std::move(path), {{"grpc-metadata-hasleader", "true"}}, body.dump()};
}

// Any other error leaves a write's outcome open. That includes "database space exceeded", which
// etcd returns after it has applied the write that crossed the quota.
ErrorCode classify_error(int grpc_code, const std::string& message) {
  constexpr int kGrpcInvalidArgument = 3;
  constexpr int kGrpcNotFound = 5;
  if (grpc_code == kGrpcInvalidArgument) return ErrorCode::kInvalidArgument;
  if (grpc_code == kGrpcNotFound || message.ends_with("required revision has been compacted")) {
    return ErrorCode::kNotFound;
  }
  if (message == "etcdserver: no leader" || message == "etcdserver: too many requests" ||
      message == "etcdserver: rpc not supported for learner") {
    return ErrorCode::kUnavailable;
  }
  return ErrorCode::kUnknownOutcome;
}

}  // namespace

Result<json> parse_gateway_message(std::string_view text) {
  json message = json::parse(text, nullptr, false);
  // A unary call's reply is the message or the error itself. A stream wraps each.
  if (message.contains("header")) return message;
  if (message.contains("result") && message["result"].contains("header")) {
    return std::move(message["result"]);
  }
  if (message.contains("error")) {
    const bool is_wrapped = message["error"].is_object();
    json& error = is_wrapped ? message["error"] : message;
    const json& code = error[is_wrapped ? "grpc_code" : "code"];
    if (code.is_number_integer() && error["message"].is_string()) {
      const std::string description = error["message"];
      return Error{classify_error(code, description), description};
    }
  }
  return Error{ErrorCode::kUnknownOutcome,
               "unexpected reply from etcd: " + quote_text(text.substr(0, 200))};
}

Gateway::Gateway(Scheduler& scheduler, http::Client& client, std::vector<std::string> endpoints)
    : client_(client),
      endpoints_(std::move(endpoints)),
      selector_(scheduler, endpoints_.size(), 0, std::bind_front(&Gateway::send_probe, this)) {}

Future<Result<json>> Gateway::send_request(size_t member_index, http::Request request,
                                           Duration timeout) {
  const auto reply =
      co_await client_.send_request(endpoints_[member_index], std::move(request), timeout);
  if (!reply) co_return reply.error();
  co_return parse_gateway_message(reply->body);
}

Future<Status> Gateway::send_probe(size_t member_index, Duration timeout) {
  const http::Request request = make_gateway_request("/v3/kv/range", {{"key", "AA=="}});
  const Result<json> message = co_await send_request(member_index, request, timeout);
  if (!message) co_return message.error();
  co_return Status();
}

Future<Result<json>> Gateway::call(std::string path, const json& body, Idempotency idempotency) {
  return selector_.call<json>(
      [this, request = make_gateway_request(std::move(path), body)](size_t member_index,
                                                                    Duration timeout) {
        return send_request(member_index, request, timeout);
      },
      idempotency);
}

Future<Error> Gateway::follow_stream(std::string path, json body, MessageHandler handler) {
  auto opening = selector_.make_abortable(client_.open_stream(
      endpoints_[selector_.get_member_index()], make_gateway_request(std::move(path), body),
      kCallTimeout, kStreamReadTimeout));
  const auto reply = co_await opening;
  if (!reply) co_return reply.error();
  std::string line;
  while (true) {
    const Result<std::string> part = co_await selector_.make_abortable(reply->body_reader());
    if (!part) co_return part.error();
    if (part->empty()) co_return Error{ErrorCode::kUnavailable, "etcd ended the stream"};
    for (const char character : *part) {
      line.push_back(character);
      if (character != '\n') continue;
      const Result<json> message = parse_gateway_message(std::exchange(line, {}));
      const Status status = message ? handler(*message) : message.error();
      if (!status) co_return status.error();
    }
  }
}

}  // namespace cuckoo::etcd
