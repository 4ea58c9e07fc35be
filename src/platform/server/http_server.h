#pragma once

#include "base/http/http.h"
#include "platform/tcp.h"

namespace cuckoo::platform {

struct HttpServerOptions {
  SocketAddress address;
  /// Null: plain HTTP.
  platform::TlsContext tls;
  /// A longer request is answered with 413. It is buffered before the handler has authenticated the
  /// client. The handler limits an audio body.
  uint64_t max_body_bytes = 16 << 10;
  /// A further connection replaces one of the client that has the most, or is answered with 503 if
  /// it is from that client.
  size_t max_connections = 20000;
  /// Limits the wait for a request's headers, the reading of its body, and each write. It starts
  /// again whenever the client acknowledges bytes of a response.
  Duration io_timeout = 30s;
};

/// Serves HTTP/1.1 with keep-alive. Once the result is destroyed, `handler` is not called again.
Result<std::unique_ptr<platform::Listener>> start_http_server(platform::EventLoop& loop,
                                                              const HttpServerOptions& options,
                                                              http::Handler handler);

}  // namespace cuckoo::platform
