#include "protocol/ticket.h"

#include <google/protobuf/stubs/strutil.h>

namespace cuckoo::protocol {
namespace {
constexpr std::string_view kTicketLabel = "cuckoo ticket 1";
}  // namespace

std::string sign_token(const Key& secret, std::string_view label, std::string_view payload) {
  std::string bytes(as_string_view(compute_hmac(secret, label, {as_byte_span(payload)})));
  bytes.append(payload);
  std::string token;
  google::protobuf::WebSafeBase64Escape(bytes, &token);
  return token;
}

std::optional<std::string> open_token(const Key& secret, std::string_view label,
                                      std::string_view token) {
  std::string bytes;
  if (!google::protobuf::WebSafeBase64Unescape(std::string(token), &bytes) ||
      bytes.size() < sizeof(Key)) {
    return std::nullopt;
  }
  std::string payload = bytes.substr(sizeof(Key));
  // Comparing the text refuses the other spellings that the base64 decoder accepts.
  if (!is_equal_in_constant_time(as_byte_span(sign_token(secret, label, payload)),
                                 as_byte_span(token))) {
    return std::nullopt;
  }
  return payload;
}

std::string issue_ticket(const Key& secret, const pb::TicketClaims& claims) {
  return sign_token(secret, kTicketLabel, claims.SerializeAsString());
}

Result<pb::TicketClaims> verify_ticket(const Key& secret, std::string_view ticket) {
  const auto payload = open_token(secret, kTicketLabel, ticket);
  pb::TicketClaims claims;
  if (!payload || !claims.ParseFromString(*payload)) {
    return Error{ErrorCode::kUnauthenticated, "the ticket was not issued by this cluster"};
  }
  return claims;
}

Status check_ticket_expiry(const pb::TicketClaims& claims, WallTime now) {
  if (claims.expires_unix_ms() == 0 || to_unix_ms(now) < claims.expires_unix_ms()) return {};
  return Error{ErrorCode::kUnauthenticated, "the ticket has expired"};
}

}  // namespace cuckoo::protocol
