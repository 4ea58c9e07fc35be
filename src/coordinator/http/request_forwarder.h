#pragma once

#include "base/http/http.h"
#include "coordinator/index/indexer_client.h"

namespace cuckoo::coordinator {

/// Has an indexer answer an idempotent request. Neither body can be streamed.
Future<Result<http::Response>> forward_request(IndexerClient& indexers, http::Request request);

/// Answers the requests that other coordinators forward with `handler`.
void serve_forwarded_requests(IndexerClient& indexers, const http::Handler& handler);

}  // namespace cuckoo::coordinator
