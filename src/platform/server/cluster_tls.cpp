#include "platform/server/cluster_tls.h"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "base/check.h"

namespace cuckoo::platform {
namespace {

struct PreSharedKey {
  /// Sent in clear text. Names the version of the frame format and, by a one-way hash, the secret.
  std::string identity;
  protocol::Key key;
};

struct ClusterTlsState {
  std::vector<PreSharedKey> keys;
  platform::TlsContext context = platform::create_empty_tls_context();
};

const std::vector<PreSharedKey>& get_keys(SSL* session) {
  return static_cast<ClusterTlsState*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)))->keys;
}

unsigned offer_key(SSL* session, const char* /*hint*/, char* identity, unsigned max_identity_size,
                   unsigned char* key, unsigned max_key_size) {
  // A server may ignore the key and present a certificate. With no trusted authority, that fails.
  SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
  const PreSharedKey& offered = get_keys(session).front();
  CUCKOO_CHECK(offered.identity.size() < max_identity_size && offered.key.size() <= max_key_size);
  std::copy_n(offered.identity.c_str(), offered.identity.size() + 1, identity);
  std::ranges::copy(offered.key, key);
  return offered.key.size();
}

unsigned find_key(SSL* session, const char* identity, unsigned char* key, unsigned max_key_size) {
  for (const PreSharedKey& accepted : get_keys(session)) {
    if (accepted.identity != identity || accepted.key.size() > max_key_size) continue;
    std::ranges::copy(accepted.key, key);
    return accepted.key.size();
  }
  return 0;
}

}  // namespace

platform::TlsContext create_cluster_tls_context(const std::vector<protocol::Key>& cluster_secrets) {
  const auto state = std::make_shared<ClusterTlsState>();
  for (const protocol::Key& secret : cluster_secrets) {
    const protocol::Key key_id = protocol::compute_hmac(secret, "rpc key id");
    state->keys.push_back(
        {fmt::format("cuckoo-rpc-1-{:02x}", fmt::join(std::span(key_id).first(8), "")),
         protocol::compute_hmac(secret, "rpc key")});
  }
  SSL_CTX* context = state->context.get();
  SSL_CTX_set_app_data(context, state.get());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  CUCKOO_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_psk_client_callback(context, offer_key);
  SSL_CTX_set_psk_server_callback(context, find_key);
  return {state, context};
}

}  // namespace cuckoo::platform
