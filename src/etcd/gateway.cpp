#include "etcd/gateway.h"

#include <nlohmann/json.hpp>

#include "common/log.h"
#include "common/text.h"
#include "metadata/key_value_store.h"

namespace cuckoo::etcd {
namespace {

using nlohmann::json;

constexpr Duration kCallTimeout = metadata::KeyValueStore::kTimeout;
constexpr Duration kSlowCallThreshold = 150ms;
constexpr Duration kRetryDelay = 50ms;
/// The delay between probes of one member, and before the first probe of the other members.
constexpr Duration kProbeInterval = 150ms;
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
    : scheduler_(scheduler), client_(client), endpoints_(std::move(endpoints)) {}

template <typename T>
Future<Result<T>> Gateway::make_abortable(Future<Result<T>> operation) {
  const Promise<Result<T>> promise;
  const uint64_t operation_id = ++operation_count_;
  abort_functions_[operation_id] = [promise, &endpoint = endpoints_[member_index_]] {
    promise.resolve(
        Error{ErrorCode::kUnknownOutcome, "etcd member " + endpoint + " is unresponsive"});
  };
  operation.then([this, promise, operation_id](Result<T> result) {
    if (abort_functions_.erase(operation_id) != 0 && !result) probe_members();
    promise.resolve(std::move(result));
  });
  return promise.get_future();
}

Future<Gateway::Reply> Gateway::send_monitored_request(const http::Request& request,
                                                       Duration timeout) {
  scheduler_.schedule_after(kSlowCallThreshold, [this, operation_id = operation_count_ + 1] {
    if (abort_functions_.contains(operation_id)) probe_members();
  });
  return make_abortable(client_.send_request(endpoints_[member_index_], request, timeout));
}

Future<Result<json>> Gateway::call(std::string path, json body, Idempotency idempotency) {
  const Time deadline = scheduler_.now() + kCallTimeout;
  const http::Request request = make_gateway_request(std::move(path), body);
  while (true) {
    const std::shared_ptr<Probe> probe = probe_;
    const Reply reply = co_await send_monitored_request(request, deadline - scheduler_.now());
    Result<json> message = reply ? parse_gateway_message(reply->body) : reply.error();
    if (message && probe && probe == probe_) finish_probe(member_index_);
    const bool is_unknown = message.has_error(ErrorCode::kUnknownOutcome);
    if (!is_unknown && !message.has_error(ErrorCode::kUnavailable)) co_return message;
    if (reply) probe_members();
    if (is_unknown && idempotency == Idempotency::kAtMostOnce) co_return message;
    if (scheduler_.now() + 2 * kRetryDelay > deadline) {
      co_return Error{ErrorCode::kUnavailable, "etcd is unavailable: " + message.error().message};
    }
    co_await scheduler_.sleep_for(kRetryDelay);
  }
}

Future<Error> Gateway::follow_stream(std::string path, json body, MessageHandler handler) {
  Future<Reply> opening = make_abortable(
      client_.open_stream(endpoints_[member_index_], make_gateway_request(std::move(path), body),
                          kCallTimeout, kStreamReadTimeout));
  const Reply reply = co_await opening;
  if (!reply) co_return reply.error();
  std::string line;
  while (true) {
    const Result<std::string> part = co_await make_abortable(reply->body_reader());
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

void Gateway::probe_members() {
  if (probe_) return;
  probe_ = std::make_shared<Probe>();
  for (size_t index = 0; index < endpoints_.size(); ++index) probe_member(index);
}

// A linearizable read succeeds only on a member that is in contact with a quorum.
Detached Gateway::probe_member(size_t index) {
  const std::shared_ptr<Probe> probe = probe_;
  const http::Request request = make_gateway_request("/v3/kv/range", {{"key", "AA=="}});
  if (index != member_index_) co_await scheduler_.sleep_for(kProbeInterval);
  while (probe == probe_) {
    const uint64_t operation_count = operation_count_;
    const Reply reply = co_await client_.send_request(endpoints_[index], request, kCallTimeout);
    if (probe != probe_) co_return;
    if (reply && reply->status == 200) co_return finish_probe(index);
    if (index == member_index_) probe->last_lost_operation_id = operation_count;
    co_await scheduler_.sleep_for(kProbeInterval);
  }
}

void Gateway::finish_probe(size_t healthy_index) {
  uint64_t last_lost_operation_id = std::exchange(probe_, nullptr)->last_lost_operation_id;
  if (std::exchange(member_index_, healthy_index) != healthy_index) {
    log_info("using etcd member {}", endpoints_[healthy_index]);
    last_lost_operation_id = operation_count_;
  }
  while (!abort_functions_.empty() && abort_functions_.begin()->first <= last_lost_operation_id) {
    abort_functions_.extract(abort_functions_.begin()).mapped()();
  }
}

}  // namespace cuckoo::etcd
