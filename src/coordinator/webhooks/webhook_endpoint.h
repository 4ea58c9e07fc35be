#pragma once

#include <set>
#include <vector>

#include "base/http/http.h"
#include "protocol/api/api.pb.h"

namespace cuckoo::coordinator {

/// A receiver of events, as the operator configures it.
struct WebhookEndpoint {
  /// Names the cursor in etcd.
  std::string name;
  /// As http::Client takes it.
  std::string origin;
  /// The path and query. It can hold a credential, so it is never logged.
  std::string target;
  /// Decoded. Each signs every request, so that one can be rotated.
  std::vector<std::string> secrets;
  /// Empty: all. Gaps and `history_unverified` are always sent.
  std::set<api::EventType> types;
  /// Follows no redirect.
  std::shared_ptr<http::Client> client;
};

}  // namespace cuckoo::coordinator
