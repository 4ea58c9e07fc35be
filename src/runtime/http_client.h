#pragma once

#include "http/http.h"
#include "runtime/event_loop.h"

namespace cuckoo::runtime {

/// Returns an HTTP/1.1 client that reuses connections. It verifies https servers against the PEM
/// file `ca_file`, or if that is empty against the system's certificate authorities.
Result<std::unique_ptr<http::Client>> create_http_client(EventLoop& loop,
                                                         const std::string& ca_file = "");

}  // namespace cuckoo::runtime
