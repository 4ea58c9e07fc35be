#include "coordinator/http/request_forwarder.h"

namespace cuckoo::coordinator {
namespace {

/// Above the longest wait for events. The transport detects a silent indexer within seconds.
constexpr Duration kForwardTimeout = 60s;

Future<Result<pb::ForwardedResponse>> encode_response(Future<http::Response> reply) {
  http::Response response = co_await reply;
  pb::ForwardedResponse message;
  message.set_status(response.status);
  message.mutable_headers()->insert(response.headers.begin(), response.headers.end());
  message.set_body(std::move(response.body));
  co_return std::move(message);
}

}  // namespace

Future<Result<http::Response>> forward_request(IndexerClient& indexers, http::Request request) {
  pb::ForwardedRequest message;
  message.set_method(request.method);
  message.set_target(request.target);
  for (const char* name : {"authorization", "accept"})
    (*message.mutable_headers())[name] = http::get_header(request.headers, name);
  auto response = co_await indexers.call_indexer<pb::ForwardedResponse>(message, kForwardTimeout);
  if (!response) {
    const bool may_have_effect = request.method != "GET" && request.method != "HEAD" &&
                                 !response.has_error(ErrorCode::kUnavailable);
    co_return Error{may_have_effect ? ErrorCode::kUnknownOutcome : ErrorCode::kUnavailable,
                    "the indexer failed: " + response.error().message};
  }
  if (response->status() == 503) indexers.select_next_indexer();
  co_return http::Response{response->status(),
                           {response->headers().begin(), response->headers().end()},
                           std::move(*response->mutable_body())};
}

void serve_forwarded_requests(IndexerClient& indexers, const http::Handler& handler) {
  indexers.set_indexer_handler<pb::ForwardedRequest, pb::ForwardedResponse>(
      [handler](const pb::ForwardedRequest& message) {
        const http::Headers headers(message.headers().begin(), message.headers().end());
        return encode_response(handler({message.method(), message.target(), headers}));
      });
}

}  // namespace cuckoo::coordinator
