#include "platform/browser/quic_connection.h"

#include <gnutls/crypto.h>
#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include "base/check.h"
#include "platform/browser/http3_codec.h"
#include "platform/browser/quic_frames.h"
#include "platform/native_address.h"

namespace cuckoo::platform {
namespace {

constexpr const char* kTlsPriorities =
    "%DISABLE_TLS13_COMPAT_MODE:NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:"
    "+AES-256-GCM:+CHACHA20-POLY1305:-GROUP-ALL:+GROUP-X25519:+GROUP-SECP256R1";
constexpr Duration kQuicIdleTimeout = 10s;
/// HTTP/3's control stream and QPACK's two.
constexpr uint64_t kUnidirectionalStreamCount = 3;

void fill_random(uint8_t* bytes, size_t size) {
  CUCKOO_CHECK(gnutls_rnd(GNUTLS_RND_RANDOM, bytes, size) == 0);
}

/// A connection has one local address, so that is left unspecified.
class QuicPath {
 public:
  explicit QuicPath(const SocketAddress& remote) : remote_(to_native_address(remote)) {
    local_.generic.sa_family = remote_.generic.sa_family;
  }
  ngtcp2_path get_path() {
    return {{&local_.generic, local_.get_size()}, {&remote_.generic, remote_.get_size()}};
  }

 private:
  NativeAddress local_{};
  NativeAddress remote_;
};

ngtcp2_settings make_quic_settings(Time now) {
  ngtcp2_settings settings;
  ngtcp2_settings_default(&settings);
  settings.initial_ts = to_quic_time(now);
  // The default of 333 ms would repeat a lost handshake packet only after a second.
  settings.initial_rtt = Duration(100ms).count();
  settings.max_tx_udp_payload_size = kMaxQuicPacketBytes;
  settings.no_tx_udp_payload_size_shaping = 1;
  // Path MTU discovery stays on, although its result is unused: with no_pmtud, ngtcp2 0.12 aborts
  // when a client returns to its former address.
  return settings;
}

ngtcp2_transport_params make_transport_parameters() {
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_max_streams_bidi = 1;
  parameters.initial_max_streams_uni = kUnidirectionalStreamCount;
  parameters.initial_max_stream_data_bidi_local = kMaxHttp3StreamBytes;
  parameters.initial_max_stream_data_bidi_remote = kMaxHttp3StreamBytes;
  parameters.initial_max_stream_data_uni = kMaxHttp3StreamBytes;
  parameters.initial_max_data = (1 + kUnidirectionalStreamCount) * kMaxHttp3StreamBytes;
  parameters.max_idle_timeout = kQuicIdleTimeout.count();
  parameters.max_datagram_frame_size = 1500;
  return parameters;
}

int decrypt_frames(uint8_t* frames, const ngtcp2_crypto_aead* cipher,
                   const ngtcp2_crypto_aead_ctx* context, const uint8_t* ciphertext, size_t size,
                   const uint8_t* nonce, size_t nonce_size, const uint8_t* header,
                   size_t header_size) {
  const int error = ngtcp2_crypto_decrypt_cb(frames, cipher, context, ciphertext, size, nonce,
                                             nonce_size, header, header_size);
  if (error != 0) return error;
  return remove_connection_id_frames({frames, size - cipher->max_overhead}) ? 0
                                                                            : NGTCP2_ERR_DECRYPT;
}

/// A client has no TLS message after its Finished, and ngtcp2 0.12 aborts at a KeyUpdate.
int receive_tls_bytes(ngtcp2_conn* connection, ngtcp2_crypto_level level, uint64_t offset,
                      const uint8_t* bytes, size_t size, void* owner) {
  if (level == NGTCP2_CRYPTO_LEVEL_APPLICATION ||
      ngtcp2_conn_get_handshake_completed(connection) != 0)
    return NGTCP2_ERR_CALLBACK_FAILURE;
  return ngtcp2_crypto_recv_crypto_data_cb(connection, level, offset, bytes, size, owner);
}

/// GnuTLS accepts a ClientHello without them, and ngtcp2 0.12 then aborts when it writes.
int check_transport_parameters(ngtcp2_conn* connection, ngtcp2_crypto_level /*level*/,
                               void* /*owner*/) {
  return ngtcp2_conn_get_negotiated_version(connection) != 0 ? 0 : NGTCP2_ERR_CALLBACK_FAILURE;
}

QuicConnection& get_owner(void* user_data) { return *static_cast<QuicConnection*>(user_data); }

}  // namespace

ngtcp2_cid create_connection_id() {
  ngtcp2_cid id{.datalen = kConnectionIdBytes};
  fill_random(id.data, id.datalen);
  return id;
}

QuicConnection::~QuicConnection() {
  ngtcp2_conn_del(connection_);
  if (tls_session_ != nullptr) gnutls_deinit(tls_session_);
}

ngtcp2_callbacks QuicConnection::make_callbacks() {
  return {
      .client_initial = ngtcp2_crypto_client_initial_cb,
      .recv_client_initial = ngtcp2_crypto_recv_client_initial_cb,
      .recv_crypto_data = receive_tls_bytes,
      .handshake_completed =
          [](ngtcp2_conn*, void* owner) {
            return get_owner(owner).on_handshake_completed() ? 0 : NGTCP2_ERR_CALLBACK_FAILURE;
          },
      .encrypt = ngtcp2_crypto_encrypt_cb,
      .decrypt = decrypt_frames,
      .hp_mask = ngtcp2_crypto_hp_mask_cb,
      .recv_stream_data =
          [](ngtcp2_conn*, uint32_t flags, int64_t stream_id, uint64_t, const uint8_t* bytes,
             size_t size, void* owner, void*) {
            const bool is_last = (flags & NGTCP2_STREAM_DATA_FLAG_FIN) != 0;
            return get_owner(owner).on_stream_bytes(stream_id, {bytes, size}, is_last)
                       ? 0
                       : NGTCP2_ERR_CALLBACK_FAILURE;
          },
      .recv_retry = ngtcp2_crypto_recv_retry_cb,
      .rand = [](uint8_t* bytes, size_t size, const ngtcp2_rand_ctx*) { fill_random(bytes, size); },
      .get_new_connection_id =
          [](ngtcp2_conn*, ngtcp2_cid* id, uint8_t* reset_token, size_t, void* owner) {
            *id = create_connection_id();
            std::ranges::copy(get_owner(owner).get_reset_token(*id), reset_token);
            get_owner(owner).on_connection_id(*id, true);
            return 0;
          },
      .remove_connection_id =
          [](ngtcp2_conn*, const ngtcp2_cid* id, void* owner) {
            get_owner(owner).on_connection_id(*id, false);
            return 0;
          },
      .update_key = ngtcp2_crypto_update_key_cb,
      .delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb,
      .delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb,
      .recv_datagram =
          [](ngtcp2_conn*, uint32_t, const uint8_t* bytes, size_t size, void* owner) {
            get_owner(owner).on_datagram({bytes, size});
            return 0;
          },
      .get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb,
      .version_negotiation = ngtcp2_crypto_version_negotiation_cb,
      .recv_tx_key = check_transport_parameters,
  };
}

bool QuicConnection::accept_client(Time now, const SocketAddress& client,
                                   const ngtcp2_pkt_hd& initial, const ngtcp2_cid* original_id,
                                   Credentials credentials) {
  const ngtcp2_callbacks callbacks = make_callbacks();
  ngtcp2_settings settings = make_quic_settings(now);
  ngtcp2_transport_params parameters = make_transport_parameters();
  parameters.original_dcid = original_id != nullptr ? *original_id : initial.dcid;
  if (original_id != nullptr) {
    settings.token = initial.token;
    parameters.retry_scid = initial.dcid;
    parameters.retry_scid_present = 1;
  }
  QuicPath addresses(client);
  const ngtcp2_path path = addresses.get_path();
  const ngtcp2_cid id = create_connection_id();
  std::ranges::copy(get_reset_token(id), parameters.stateless_reset_token);
  parameters.stateless_reset_token_present = 1;
  if (ngtcp2_conn_server_new(&connection_, &initial.scid, &id, &path, initial.version, &callbacks,
                             &settings, &parameters, nullptr, this) != 0) {
    connection_ = nullptr;
    return false;
  }
  on_connection_id(id, true);
  on_connection_id(initial.dcid, true);
  return start_tls(true, std::move(credentials));
}

bool QuicConnection::connect_to_server(Time now, const SocketAddress& server,
                                       Credentials credentials) {
  const ngtcp2_callbacks callbacks = make_callbacks();
  const ngtcp2_settings settings = make_quic_settings(now);
  const ngtcp2_transport_params parameters = make_transport_parameters();
  QuicPath addresses(server);
  const ngtcp2_path path = addresses.get_path();
  const ngtcp2_cid server_id = create_connection_id();
  const ngtcp2_cid id = create_connection_id();
  if (ngtcp2_conn_client_new(&connection_, &server_id, &id, &path, NGTCP2_PROTO_VER_V1, &callbacks,
                             &settings, &parameters, nullptr, this) != 0) {
    connection_ = nullptr;
    return false;
  }
  return start_tls(false, std::move(credentials));
}

bool QuicConnection::start_tls(bool is_server, Credentials credentials) {
  credentials_ = std::move(credentials);
  const unsigned role = is_server ? GNUTLS_SERVER : GNUTLS_CLIENT;
  if (gnutls_init(&tls_session_, role | GNUTLS_NO_TICKETS | GNUTLS_NO_END_OF_EARLY_DATA) != 0) {
    tls_session_ = nullptr;
    return false;
  }
  reference_ = {
      [](ngtcp2_crypto_conn_ref* reference) { return get_owner(reference->user_data).connection_; },
      this};
  gnutls_session_set_ptr(tls_session_, &reference_);
  ngtcp2_conn_set_tls_native_handle(connection_, tls_session_);
  std::array<uint8_t, 2> protocol_name{'h', '3'};
  const gnutls_datum_t protocol{protocol_name.data(), protocol_name.size()};
  const auto configure_session = is_server ? ngtcp2_crypto_gnutls_configure_server_session
                                           : ngtcp2_crypto_gnutls_configure_client_session;
  return gnutls_priority_set_direct(tls_session_, kTlsPriorities, nullptr) == 0 &&
         configure_session(tls_session_) == 0 &&
         gnutls_credentials_set(tls_session_, GNUTLS_CRD_CERTIFICATE, credentials_.get()) == 0 &&
         gnutls_alpn_set_protocols(tls_session_, &protocol, 1, GNUTLS_ALPN_MANDATORY) == 0;
}

int QuicConnection::read_packet(Time now, const SocketAddress& source, ByteSpan packet) {
  QuicPath addresses(source);
  const ngtcp2_path path = addresses.get_path();
  return ngtcp2_conn_read_pkt(connection_, &path, nullptr, packet.data(), packet.size(),
                              to_quic_time(now));
}

ngtcp2_ssize QuicConnection::emit_packet(const auto& write) {
  ngtcp2_path_storage storage;
  ngtcp2_path_storage_zero(&storage);
  std::array<uint8_t, kMaxQuicPacketBytes> packet;
  const ngtcp2_ssize size = write(&storage.path, MutableByteSpan(packet));
  if (size <= 0) return size;
  NativeAddress destination{};
  std::memcpy(&destination, storage.path.remote.addr,
              std::min<size_t>(storage.path.remote.addrlen, sizeof destination));
  send_packet(to_socket_address(destination), std::span(packet).first(size));
  return size;
}

void QuicConnection::queue_stream_bytes(int64_t stream_id, ByteSpan bytes) {
  unsent_bytes_.emplace_back(stream_id, bytes);
}

bool QuicConnection::write_packets(Time now) {
  if (get_expiry() <= now && ngtcp2_conn_handle_expiry(connection_, to_quic_time(now)) != 0)
    return false;
  while (true) {
    const auto [stream_id, bytes] =
        unsent_bytes_.empty() ? std::pair(int64_t{-1}, ByteSpan()) : unsent_bytes_.front();
    const ngtcp2_vec vector{const_cast<uint8_t*>(bytes.data()), bytes.size()};
    ngtcp2_ssize sent_size = -1;
    const ngtcp2_ssize size =
        emit_packet([&, stream_id = stream_id](ngtcp2_path* path, MutableByteSpan packet) {
          return ngtcp2_conn_writev_stream(connection_, path, nullptr, packet.data(), packet.size(),
                                           &sent_size, 0, stream_id, &vector, vector.len > 0,
                                           to_quic_time(now));
        });
    if (size <= 0) return size == 0;
    if (sent_size <= 0) continue;
    unsent_bytes_.front().second = bytes.subspan(sent_size);
    if (unsent_bytes_.front().second.empty()) unsent_bytes_.pop_front();
  }
}

Time QuicConnection::get_expiry() {
  const ngtcp2_tstamp expiry = ngtcp2_conn_get_expiry(connection_);
  return Time(Duration(std::min<ngtcp2_tstamp>(expiry, INT64_MAX)));
}

void QuicConnection::send_datagram(Time now, uint8_t prefix, ByteSpan payload) {
  const std::array<ngtcp2_vec, 2> parts{
      {{&prefix, 1}, {const_cast<uint8_t*>(payload.data()), payload.size()}}};
  int is_accepted = 0;
  const auto write_datagram = [&](ngtcp2_path* path, MutableByteSpan packet) {
    return ngtcp2_conn_writev_datagram(connection_, path, nullptr, packet.data(), packet.size(),
                                       &is_accepted, 0, 0, parts.data(), payload.empty() ? 1 : 2,
                                       to_quic_time(now));
  };
  // A packet can be filled with other frames, such as an acknowledgement.
  while (emit_packet(write_datagram) > 0 && is_accepted == 0) continue;
}

void QuicConnection::send_close(Time now) {
  if (ngtcp2_conn_is_in_draining_period(connection_) != 0 ||
      ngtcp2_conn_get_handshake_completed(connection_) == 0)
    return;
  ngtcp2_connection_close_error error;
  ngtcp2_connection_close_error_default(&error);
  emit_packet([&](ngtcp2_path* path, MutableByteSpan packet) {
    return ngtcp2_conn_write_connection_close(connection_, path, nullptr, packet.data(),
                                              packet.size(), &error, to_quic_time(now));
  });
}

}  // namespace cuckoo::platform
