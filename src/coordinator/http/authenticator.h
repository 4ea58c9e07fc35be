#pragma once

#include "base/ids.h"
#include "base/scheduler.h"
#include "coordinator/coordinator.h"
#include "protocol/ticket.h"

namespace cuckoo::coordinator {

/// Issues and verifies the API's three credentials: the API key, member tickets and take links.
class Authenticator {
 public:
  Authenticator(const Scheduler& scheduler, const CoordinatorOptions& options);

  [[nodiscard]] std::string issue_ticket(const pb::TicketClaims& claims) const;
  [[nodiscard]] std::string issue_link(TakeId take_id, int64_t expires_unix_ms) const;

  Status verify_api_key(const http::Headers& headers) const;
  Result<pb::TicketClaims> verify_ticket(const http::Headers& headers) const;
  /// Fails with kPermissionDenied if the link is valid, but for another take.
  Status verify_link(std::string_view token, TakeId take_id) const;

 private:
  const Scheduler& scheduler_;
  /// The first one signs.
  std::vector<protocol::Key> secrets_;
  /// Hashes, so that a comparison's time reveals nothing about a key's length.
  std::vector<protocol::Key> api_key_hashes_;
};

}  // namespace cuckoo::coordinator
