#include "platform/server/cluster_tls.h"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "base/check.h"
#include "base/log.h"
#include "base/text.h"
#include "platform/event_loop.h"
#include "platform/server/tls_records.h"

namespace cuckoo::platform {
namespace {

constexpr Duration kRefusalLogInterval = 10s;

struct PreSharedKey {
  /// Sent in clear text. Names the protocol version and, by a one-way hash, the secret.
  std::string identity;
  protocol::Key key;
};

struct ClusterTlsState {
  std::vector<PreSharedKey> keys;
  platform::TlsContext context = platform::create_empty_tls_context();
  Time next_log_time = Time::min();
};

ClusterTlsState& get_state(SSL* session) {
  return *static_cast<ClusterTlsState*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
}

/// Logs a refusal of `identity` if it names the secret of `key`, and so another protocol version.
void log_version_mismatch(ClusterTlsState& state, const PreSharedKey& key,
                          std::string_view identity) {
  const Time now = read_monotonic_clock();
  if (!identity.ends_with(key.identity.substr(key.identity.rfind('-'))) ||
      now < state.next_log_time)
    return;
  state.next_log_time = now + kRefusalLogInterval;
  log_error(
      "refused a node with another cluster protocol version: its link is {}, and this node's is "
      "{}; "
      "stop or upgrade every node of the former version",
      quote_text(identity), quote_text(key.identity));
}

unsigned offer_key(SSL* session, const char* /*hint*/, char* identity, unsigned max_identity_size,
                   unsigned char* key, unsigned max_key_size) {
  // A server may ignore the key and present a certificate. With no trusted authority, that fails.
  SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
  const PreSharedKey& offered = get_state(session).keys.front();
  CUCKOO_CHECK(offered.identity.size() < max_identity_size && offered.key.size() <= max_key_size);
  std::copy_n(offered.identity.c_str(), offered.identity.size() + 1, identity);
  std::ranges::copy(offered.key, key);
  return offered.key.size();
}

unsigned find_key(SSL* session, const char* identity, unsigned char* key, unsigned max_key_size) {
  ClusterTlsState& state = get_state(session);
  for (const PreSharedKey& accepted : state.keys) {
    if (accepted.identity != identity || accepted.key.size() > max_key_size) continue;
    std::ranges::copy(accepted.key, key);
    return accepted.key.size();
  }
  for (const PreSharedKey& accepted : state.keys) log_version_mismatch(state, accepted, identity);
  return 0;
}

#ifdef __x86_64__
/// `text` is a line of the SSLKEYLOGFILE format, which is how OpenSSL exports traffic secrets.
void adopt_traffic_secret(const SSL* session, const char* text) {
  const std::string_view line = text;
  const bool is_for_client = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_for_client && !line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  const std::string_view digits = line.substr(line.rfind(' ') + 1);
  protocol::Key secret;
  CUCKOO_CHECK(digits.size() == 2 * secret.size());
  boost::algorithm::unhex(digits.begin(), digits.end(), secret.data());
  TlsSession& owner = TlsSession::get_owner(session);
  if (is_for_client == (SSL_is_server(session) == 1)) {
    owner.set_record_reader(create_record_reader(secret));
  } else {
    owner.set_record_writer(create_record_writer(secret));
  }
}
#endif

}  // namespace

platform::TlsContext create_cluster_tls_context(const std::vector<protocol::Key>& cluster_secrets,
                                                int protocol_version) {
  const auto state = std::make_shared<ClusterTlsState>();
  for (const protocol::Key& secret : cluster_secrets) {
    const protocol::Key key_id = protocol::compute_hmac(secret, "rpc key id");
    state->keys.push_back({fmt::format("cuckoo-rpc-{}-{:02x}", protocol_version,
                                       fmt::join(std::span(key_id).first(8), "")),
                           protocol::compute_hmac(secret, "rpc key")});
  }
  SSL_CTX* context = state->context.get();
  SSL_CTX_set_app_data(context, state.get());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  CUCKOO_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  // A ticket would also use the first nonce of the server's RecordWriter.
  SSL_CTX_set_num_tickets(context, 0);
#ifdef __x86_64__
  SSL_CTX_set_keylog_callback(context, adopt_traffic_secret);
#endif
  SSL_CTX_set_psk_client_callback(context, offer_key);
  SSL_CTX_set_psk_server_callback(context, find_key);
  return {state, context};
}

}  // namespace cuckoo::platform
