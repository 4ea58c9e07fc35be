#pragma once

#include "base/ids.h"
#include "base/scheduler.h"
#include "coordinator/coordinator.h"
#include "coordinator/coordinator.pb.h"
#include "protocol/capture.pb.h"
#include "protocol/ticket.h"

namespace cuckoo::coordinator {

inline constexpr int64_t kPermanentLinkExpiry = INT64_MAX;

/// Issues and verifies the API's credentials: the API key, tickets, invitations, take links and
/// upload tokens.
class Authenticator {
 public:
  Authenticator(const Scheduler& scheduler, const CoordinatorOptions& options);

  [[nodiscard]] std::string issue_ticket(const pb::TicketClaims& claims) const;
  [[nodiscard]] std::string issue_invitation(const pb::InvitationClaims& claims) const;
  [[nodiscard]] std::string issue_link(const pb::LinkClaims& claims) const;
  /// The token does not expire: each take limits the stamps and the period that it covers.
  [[nodiscard]] std::string issue_upload_token(const pb::TicketClaims& ticket, uint64_t instance_id,
                                               WallTime clock_origin, MemberId member_id = 0) const;

  Status verify_api_key(const http::Headers& headers) const;
  /// Does not check the expiry.
  Result<pb::TicketClaims> verify_ticket(const http::Headers& headers) const;
  /// Does not check the expiry.
  [[nodiscard]] Result<pb::TicketClaims> parse_ticket(std::string_view token) const;
  /// Does not check whether it is revoked.
  Result<pb::InvitationClaims> verify_invitation(const http::Headers& headers) const;
  /// Fails with kPermissionDenied if the link is valid, but for another take.
  Result<pb::LinkClaims> parse_link(std::string_view token, TakeId take_id) const;
  /// Also checks the expiry, but not whether the link is revoked.
  Result<pb::LinkClaims> verify_link(std::string_view token, TakeId take_id) const;
  Result<pb::UploadClaims> verify_upload_token(const http::Headers& headers) const;
  /// True if the header Upload-Token has the token that this run of the ticket's user was granted.
  [[nodiscard]] bool has_own_upload_token(const http::Headers& headers,
                                          const pb::TicketClaims& ticket,
                                          uint64_t instance_id) const;
  /// The secrets that may have signed a capture proof.
  [[nodiscard]] std::span<const protocol::Key> get_secrets() const { return secrets_; }

 private:
  const Scheduler& scheduler_;
  /// The first one signs.
  std::vector<protocol::Key> secrets_;
  std::vector<protocol::Key> former_link_secrets_;
  /// Hashes, so that a comparison's time reveals nothing about a key's length.
  std::vector<protocol::Key> api_key_hashes_;
};

}  // namespace cuckoo::coordinator
