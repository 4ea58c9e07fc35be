#include "coordinator/http/authenticator.h"

#include <strings.h>

#include <algorithm>

namespace cuckoo::coordinator {
namespace {

constexpr std::string_view kInvitationLabel = "cuckoo invitation 1";
constexpr std::string_view kLinkLabel = "cuckoo link 1";
constexpr std::string_view kUploadLabel = "cuckoo upload 1";

Result<std::string> get_bearer_token(const http::Headers& headers, const std::string& credential) {
  if (std::string token = http::get_bearer_token(headers); !token.empty()) return token;
  return Error{ErrorCode::kUnauthenticated,
               "the header \"Authorization: Bearer " + credential + "\" is required"};
}

/// Returns false unless one of `secrets` signed `token` under `label`.
bool parse_token(std::span<const protocol::Key> secrets, std::string_view label,
                 std::string_view token, google::protobuf::MessageLite& claims) {
  return std::ranges::any_of(secrets, [&](const protocol::Key& secret) {
    const std::optional<std::string> payload = protocol::open_token(secret, label, token);
    return payload && claims.ParseFromString(*payload);
  });
}

}  // namespace

Authenticator::Authenticator(const Scheduler& scheduler, const CoordinatorOptions& options)
    : scheduler_(scheduler),
      secrets_(options.accepted_secrets),
      former_link_secrets_(options.former_link_secrets) {
  secrets_.insert(secrets_.begin(), options.cluster_secret);
  for (const std::string& api_key : options.api_keys) {
    api_key_hashes_.push_back(protocol::compute_sha256(as_byte_span(api_key)));
  }
}

std::string Authenticator::issue_ticket(const pb::TicketClaims& claims) const {
  return protocol::issue_ticket(secrets_.front(), claims);
}

std::string Authenticator::issue_invitation(const pb::InvitationClaims& claims) const {
  return protocol::sign_token(secrets_.front(), kInvitationLabel, claims.SerializeAsString());
}

std::string Authenticator::issue_link(const pb::LinkClaims& claims) const {
  return protocol::sign_token(secrets_.front(), kLinkLabel, claims.SerializeAsString());
}

std::string Authenticator::issue_upload_token(const pb::TicketClaims& ticket, uint64_t instance_id,
                                              WallTime clock_origin, MemberId member_id) const {
  pb::UploadClaims claims;
  claims.set_room_id(ticket.room_id());
  claims.set_user_id(ticket.user_id());
  claims.set_instance_id(instance_id);
  claims.set_clock_origin_unix_ms(to_unix_ms(clock_origin));
  if (member_id != 0) {
    claims.set_member_id(member_id);
    claims.set_name(ticket.name());
    claims.set_is_name_public(ticket.is_name_public());
  }
  return protocol::sign_token(secrets_.front(), kUploadLabel, claims.SerializeAsString());
}

Status Authenticator::verify_api_key(const http::Headers& headers) const {
  const Result<std::string> token = get_bearer_token(headers, "API_KEY");
  if (!token) return token.error();
  const protocol::Key hash = protocol::compute_sha256(as_byte_span(*token));
  for (const protocol::Key& expected_hash : api_key_hashes_) {
    if (protocol::is_equal_in_constant_time(hash, expected_hash)) return {};
  }
  return Error{ErrorCode::kUnauthenticated, "the bearer token is not this cluster's API key"};
}

Result<pb::TicketClaims> Authenticator::verify_ticket(const http::Headers& headers) const {
  const Result<std::string> token = get_bearer_token(headers, "TICKET");
  if (!token) return token.error();
  return parse_ticket(*token);
}

Result<pb::TicketClaims> Authenticator::parse_ticket(std::string_view token) const {
  const auto signer =
      std::ranges::find_if(secrets_.begin(), secrets_.end() - 1, [&](const auto& secret) {
        return static_cast<bool>(protocol::verify_ticket(secret, token));
      });
  return protocol::verify_ticket(*signer, token);
}

Result<pb::InvitationClaims> Authenticator::verify_invitation(const http::Headers& headers) const {
  const Result<std::string> token = get_bearer_token(headers, "INVITATION_TOKEN");
  if (!token) return token.error();
  pb::InvitationClaims claims;
  if (!parse_token(secrets_, kInvitationLabel, *token, claims))
    return Error{ErrorCode::kUnauthenticated, "the invitation was not issued by this cluster"};
  if (to_unix_ms(scheduler_.get_wall_time()) >= claims.invitation().expires_unix_ms())
    return Error{ErrorCode::kUnauthenticated, "the invitation has expired"};
  return claims;
}

Result<pb::LinkClaims> Authenticator::parse_link(std::string_view token, TakeId take_id) const {
  pb::LinkClaims claims;
  if (!parse_token(secrets_, kLinkLabel, token, claims) &&
      !parse_token(former_link_secrets_, kLinkLabel, token, claims)) {
    return Error{ErrorCode::kUnauthenticated, "the link's token was not issued by this cluster"};
  }
  if (TakeId{claims.room_id(), claims.take_number()} != take_id) {
    return Error{ErrorCode::kPermissionDenied, "the link is for another take"};
  }
  if (claims.id() == 0) claims.set_id(claims.expires_unix_ms());
  return claims;
}

Result<pb::LinkClaims> Authenticator::verify_link(std::string_view token, TakeId take_id) const {
  Result<pb::LinkClaims> claims = parse_link(token, take_id);
  if (claims && to_unix_ms(scheduler_.get_wall_time()) >= claims->expires_unix_ms())
    return Error{ErrorCode::kUnauthenticated, "the link has expired"};
  return claims;
}

bool Authenticator::has_own_upload_token(const http::Headers& headers,
                                         const pb::TicketClaims& ticket,
                                         uint64_t instance_id) const {
  pb::UploadClaims claims;
  return parse_token(secrets_, kUploadLabel, http::get_header(headers, "upload-token"), claims) &&
         claims.room_id() == ticket.room_id() && claims.user_id() == ticket.user_id() &&
         claims.instance_id() == instance_id;
}

Result<pb::UploadClaims> Authenticator::verify_upload_token(const http::Headers& headers) const {
  const Result<std::string> token = get_bearer_token(headers, "UPLOAD_TOKEN");
  if (!token) return token.error();
  pb::UploadClaims claims;
  if (parse_token(secrets_, kUploadLabel, *token, claims)) return claims;
  return Error{ErrorCode::kUnauthenticated, "the upload token was not issued by this cluster"};
}

}  // namespace cuckoo::coordinator
