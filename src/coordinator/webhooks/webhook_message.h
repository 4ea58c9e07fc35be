#pragma once

#include "cluster/feed_events.pb.h"
#include "coordinator/webhooks/webhook_endpoint.h"

// The format of Standard Webhooks 1.0.0, with symmetric signatures.

namespace cuckoo::coordinator {

struct WebhookMessage {
  /// The same in every attempt, from every coordinator.
  std::string id;
  std::string body;
};

/// Decodes "whsec_" and the base64 of 24 to 64 bytes. The error does not quote `text`.
Result<std::string> parse_webhook_secret(std::string_view text);

/// `now` stands in for the time of a batch that has none.
WebhookMessage make_event_message(std::string_view incarnation, const pb::EventBatch& batch,
                                  int event_index, WallTime now);
/// The message `events_lost`.
WebhookMessage make_gap_message(uint64_t gap_id, WallTime now);

http::Request make_webhook_request(const WebhookEndpoint& endpoint, WebhookMessage message,
                                   WallTime now);

}  // namespace cuckoo::coordinator
