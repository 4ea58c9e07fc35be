#include "client/wasm/host_http_client.h"

namespace cuckoo::wasm {

Future<Result<http::Response>> HostHttpClient::send_request(std::string origin,
                                                            http::Request request,
                                                            Duration timeout) {
  Json fields = Json::object();
  fields["type"] = "fetch";
  fields["url"] = origin + request.target;
  fields["method"] = request.method;
  fields["headers"] = request.headers;
  fields["timeoutMs"] = timeout / 1ms;
  auto pending_reply = loop_.call_host(std::move(fields), request.body);
  Result<HostMessage> reply = co_await pending_reply;
  if (!reply) co_return reply.error();
  http::Response response{.status = reply->fields.at("status"),
                          .headers = reply->fields.at("headers"),
                          .body = std::move(reply->bytes)};
  co_return response;
}

Future<Result<http::Response>> HostHttpClient::open_stream(std::string origin,
                                                           http::Request request, Duration timeout,
                                                           Duration /*read_timeout*/) {
  auto pending_response = send_request(std::move(origin), std::move(request), timeout);
  Result<http::Response> response = co_await pending_response;
  if (!response) co_return response;
  response->body_reader = [body = std::exchange(response->body, {})]() mutable {
    return make_ready_future<Result<std::string>>(std::exchange(body, {}));
  };
  co_return response;
}

}  // namespace cuckoo::wasm
