#pragma once

#include "base/result.h"
#include "base/time.h"
#include "protocol/crypto.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::protocol {

/// Returns URL-safe text that carries `payload` and its authentication code under `label`.
std::string sign_token(const Key& secret, std::string_view label, std::string_view payload);

/// Returns the payload, or nothing if `token` was not signed with `secret` under `label`.
std::optional<std::string> open_token(const Key& secret, std::string_view label,
                                      std::string_view token);

/// Clients tell a revoked ticket from other errors with kPermissionDenied by this message.
inline constexpr std::string_view kRevokedTicketMessage =
    "the ticket was revoked when its member was removed from the room";

std::string issue_ticket(const Key& secret, const pb::TicketClaims& claims);

/// Fails with kUnauthenticated if `ticket` is forged. The primary checks revocation.
Result<pb::TicketClaims> verify_ticket(const Key& secret, std::string_view ticket);

/// Fails with kUnauthenticated. Claims that are not from a ticket have no expiry, and pass.
Status check_ticket_expiry(const pb::TicketClaims& claims, WallTime now);

}  // namespace cuckoo::protocol
