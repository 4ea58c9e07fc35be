#include "coordinator/webhooks/webhook_message.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <google/protobuf/stubs/strutil.h>
#include <nettle/hmac.h>

#include "protocol/api/json.h"
#include "protocol/crypto.h"

namespace cuckoo::coordinator {
namespace {

std::string format_webhook_body(std::string_view type, int64_t unix_ms, std::string_view data) {
  // The upper bound is the last millisecond of the year 9999.
  unix_ms = std::clamp<int64_t>(unix_ms, 0, 253'402'300'799'999);
  return fmt::format(R"({{"type":"{}","timestamp":"{:%FT%T}.{:03}Z","data":{}}})", type,
                     fmt::gmtime(static_cast<std::time_t>(unix_ms / 1000)), unix_ms % 1000, data);
}

std::string sign_webhook_content(const std::string& secret, const std::string& content) {
  hmac_sha256_ctx context;
  hmac_sha256_set_key(&context, secret.size(), as_byte_span(secret).data());
  hmac_sha256_update(&context, content.size(), as_byte_span(content).data());
  protocol::Key digest;
  hmac_sha256_digest(&context, digest.size(), digest.data());
  std::string signature;
  google::protobuf::Base64Escape(std::string(as_string_view(digest)), &signature);
  return "v1," + signature;
}

}  // namespace

Result<std::string> parse_webhook_secret(std::string_view text) {
  constexpr std::string_view kPrefix = "whsec_";
  std::string secret;
  if (text.starts_with(kPrefix) &&
      google::protobuf::Base64Unescape(std::string(text.substr(kPrefix.size())), &secret) &&
      secret.size() >= 24 && secret.size() <= 64)
    return secret;
  return Error{ErrorCode::kInvalidArgument,
               "a secret must be whsec_ and the base64 of 24 to 64 bytes, as from "
               "`echo whsec_$(openssl rand -base64 32)`"};
}

WebhookMessage make_event_message(std::string_view incarnation, const pb::EventBatch& batch,
                                  int event_index, WallTime now) {
  const api::Event& event = batch.events(event_index);
  // After a restore of etcd, another event can have the same position.
  const std::string identity =
      fmt::format("{} {} {} {} {} {}", incarnation, batch.revision(), batch.id(), event_index,
                  batch.unix_ms(), event.command().id());
  const protocol::Key hash = protocol::compute_sha256(as_byte_span(identity));
  return {fmt::format("msg_{:02x}", fmt::join(std::span(hash).first(16), "")),
          format_webhook_body(api::format_enum(event.type()),
                              batch.unix_ms() != 0 ? batch.unix_ms() : to_unix_ms(now),
                              api::format_json(event))};
}

WebhookMessage make_gap_message(uint64_t gap_id, WallTime now) {
  return {fmt::format("msg_{:016x}", gap_id),
          format_webhook_body("events_lost", to_unix_ms(now), "{}")};
}

http::Request make_webhook_request(const WebhookEndpoint& endpoint, WebhookMessage message,
                                   WallTime now) {
  const std::string timestamp = std::to_string(to_unix_ms(now) / 1000);
  const std::string content = fmt::format("{}.{}.{}", message.id, timestamp, message.body);
  std::vector<std::string> signatures;
  signatures.reserve(endpoint.secrets.size());
  for (const std::string& secret : endpoint.secrets)
    signatures.push_back(sign_webhook_content(secret, content));
  return {.method = "POST",
          .target = endpoint.target,
          .headers = {{"content-type", "application/json"},
                      {"user-agent", "cuckoo-stage"},
                      {"webhook-id", std::move(message.id)},
                      {"webhook-timestamp", timestamp},
                      {"webhook-signature", fmt::to_string(fmt::join(signatures, " "))}},
          .body = std::move(message.body)};
}

}  // namespace cuckoo::coordinator
