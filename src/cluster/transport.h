#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/future.h"
#include "base/time.h"

namespace cuckoo {

/// Authenticated, encrypted request-response calls between nodes. A request's protobuf type name
/// selects its handler. Calls to one address are delivered in order, at most once each.
class Transport {
 public:
  /// Holds the manifest of a take whose members have all used up their quotas.
  static constexpr size_t kMaxMessageBytes = 64 << 20;
  using Reply = Future<Result<std::string>>;
  using RequestParts = std::vector<std::shared_ptr<const std::string>>;
  using Handler = std::function<Reply(std::string request)>;

  virtual ~Transport() = default;

  /// Resolves within `timeout`, never before returning, with the handler's value or error;
  /// kUnavailable if the request certainly was not delivered; otherwise kUnknownOutcome.
  /// Bytes queued per address are bounded: past the bound, calls fail with kUnavailable.
  virtual Reply call_method(const std::string& address, const std::string& method,
                            std::string request, Duration timeout) = 0;
  /// The same for a request that is the concatenation of `parts`. A transport that queues requests
  /// keeps the parts instead of a copy, so that calls to several addresses can share them.
  virtual Reply call_with_parts(const std::string& address, const std::string& method,
                                const RequestParts& parts, Duration timeout) {
    std::string request;
    for (const auto& part : parts) request += *part;
    return call_method(address, method, std::move(request), timeout);
  }
  virtual void set_method_handler(const std::string& method, Handler handler) = 0;

  template <typename Response, typename Request>
  Future<Result<Response>> call(const std::string& address, const Request& request,
                                Duration timeout) {
    return parse_reply<Response>(
        call_method(address, request.GetTypeName(), request.SerializeAsString(), timeout));
  }

  /// `handler` is callable as Future<Result<Response>>(Request).
  template <typename Request, typename TypedHandler>
  void set_handler(TypedHandler handler) {
    set_method_handler(Request().GetTypeName(), [handler](const std::string& bytes) -> Reply {
      Request request;
      if (request.ParseFromString(bytes)) return serialize_reply(handler(std::move(request)));
      return make_ready_future<Result<std::string>>(
          Error{ErrorCode::kInvalidArgument, "malformed " + request.GetTypeName()});
    });
  }

 private:
  template <typename Response>
  static Future<Result<Response>> parse_reply(Reply reply) {
    const Result<std::string> bytes = co_await reply;
    if (!bytes) co_return bytes.error();
    Response response;
    if (response.ParseFromString(*bytes)) co_return response;
    co_return Error{ErrorCode::kUnknownOutcome, "malformed " + response.GetTypeName()};
  }

  template <typename Response>
  static Reply serialize_reply(Future<Result<Response>> reply) {
    const Result<Response> response = co_await reply;
    if (!response) co_return response.error();
    co_return response->SerializeAsString();
  }
};

}  // namespace cuckoo
