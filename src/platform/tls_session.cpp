#include "platform/tls_session.h"

#include <openssl/err.h>

#include "base/check.h"

namespace cuckoo::platform {
namespace {

Error extract_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return {ErrorCode::kUnknownOutcome, reason != nullptr ? reason : "the TLS session failed"};
}

}  // namespace

// Asio's TLS stream copies each byte twice more, and makes a system call for each record.
const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "TlsSession");
    CUCKOO_CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, [](BIO* bio, char* bytes, size_t capacity, size_t* size) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *size = input.copy(bytes, capacity);
      input.remove_prefix(*size);
      BIO_set_retry_read(bio);
      return *size == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(
        method, [](BIO* bio, const char* bytes, size_t size, size_t* written_size) {
          static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(bytes, size);
          *written_size = size;
          return 1;
        });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

TlsSession::TlsSession(TlsContext context, const std::string& server_name)
    : context_(std::move(context)), session_(SSL_new(context_.get()), SSL_free) {
  SSL* session = session_.get();
  BIO* bio = BIO_new(get_bio_method());
  CUCKOO_CHECK(session != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(session, bio, bio);
  if (server_name.empty()) {
    SSL_set_accept_state(session);
    return;
  }
  SSL_set_connect_state(session);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), server_name.c_str()) != 1) {
    SSL_set1_host(session, server_name.c_str());
    SSL_set_tlsext_host_name(session, server_name.c_str());
  }
}

TlsSession& TlsSession::get_owner(const SSL* session) {
  return *static_cast<TlsSession*>(BIO_get_data(SSL_get_rbio(session)));
}

Result<bool> TlsSession::continue_handshake() {
  ERR_clear_error();
  const int error = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
  if (error != SSL_ERROR_NONE && error != SSL_ERROR_WANT_READ) return extract_error();
  return error == SSL_ERROR_NONE;
}

Status TlsSession::encrypt_bytes(std::string_view plaintext) {
  // OpenSSL would repeat the writer's nonces.
  CUCKOO_CHECK(!writer_);
  if (plaintext.empty()) return {};
  output_.reserve(output_.size() + plaintext.size() + plaintext.size() / 256 + 64);
  size_t size = 0;
  if (SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size) == 1) return {};
  return extract_error();
}

size_t TlsSession::decrypt_input(std::span<char> plaintext) {
  size_t total_size = 0;
  if (reader_) {
    while (has_input() && !end_status_) {
      const Result<size_t> size = reader_->decrypt_record(input_, plaintext.data() + total_size);
      if (!size) end_status_ = size.error();
      total_size += size ? *size : 0;
    }
    return total_size;
  }
  ERR_clear_error();
  for (size_t size = 0; has_input() && !end_status_; total_size += std::exchange(size, 0)) {
    const std::span<char> rest = plaintext.subspan(total_size);
    if (SSL_read_ex(session_.get(), rest.data(), rest.size(), &size) == 1) continue;
    const int error = SSL_get_error(session_.get(), 0);
    if (error == SSL_ERROR_WANT_READ) continue;
    end_status_ = error == SSL_ERROR_ZERO_RETURN ? Status() : extract_error();
  }
  return total_size;
}

}  // namespace cuckoo::platform
