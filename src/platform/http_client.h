#pragma once

#include "base/http/http.h"
#include "platform/event_loop.h"
#include "platform/stream.h"

namespace cuckoo::platform {

/// Returns an HTTP/1.1 client that reuses connections. It verifies https servers against the PEM
/// file `ca_file`, or if that is empty against the system's certificate authorities. Calls that are
/// pending when the client is destroyed still complete.
Result<std::unique_ptr<http::Client>> create_http_client(EventLoop& loop,
                                                         const std::string& ca_file = "");

/// Like the above, with the given connections, and `tls` for https origins.
std::unique_ptr<http::Client> create_http_client(Scheduler& scheduler,
                                                 std::shared_ptr<Connector> connector,
                                                 TlsContext tls);

}  // namespace cuckoo::platform
