#include "platform/browser/reloading_tls_context.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include "platform/files.h"

namespace cuckoo::platform {
namespace {

/// Each reader skips the blocks of other types, so the key may be anywhere in `pem`.
Result<TlsContext> parse_tls_identity(std::string_view pem) {
  const auto open_text = [pem] {
    return std::shared_ptr<BIO>(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())),
                                BIO_free);
  };
  const TlsContext context = create_empty_tls_context();
  const std::shared_ptr<BIO> chain = open_text();
  const auto read_certificate = [&] {
    return std::shared_ptr<X509>(PEM_read_bio_X509_AUX(chain.get(), nullptr, nullptr, nullptr),
                                 X509_free);
  };
  std::shared_ptr<X509> certificate = read_certificate();
  bool is_valid = certificate && SSL_CTX_use_certificate(context.get(), certificate.get()) == 1;
  while (is_valid && (certificate = read_certificate()))
    is_valid = SSL_CTX_add1_chain_cert(context.get(), certificate.get()) == 1;
  // A truncated certificate ends the chain with another reason.
  is_valid &= ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const auto refuse_passphrase = [](char*, int, int, void*) { return -1; };
  const std::shared_ptr<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(open_text().get(), nullptr, refuse_passphrase, nullptr),
      EVP_PKEY_free);
  is_valid = is_valid && key && SSL_CTX_use_PrivateKey(context.get(), key.get()) == 1 &&
             SSL_CTX_check_private_key(context.get()) == 1;
  ERR_clear_error();
  if (is_valid) return context;
  return Error{ErrorCode::kInvalidArgument,
               "tls_cert_file and tls_key_file are not a PEM certificate chain and its key"};
}

}  // namespace

ReloadingTlsContext::ReloadingTlsContext() {
  const auto select_context = [](SSL* connection, int* /*alert*/, void* argument) {
    const auto& owner = *static_cast<ReloadingTlsContext*>(argument);
    return SSL_set_SSL_CTX(connection, owner.current_context_.get()) != nullptr
               ? SSL_CLIENT_HELLO_SUCCESS
               : SSL_CLIENT_HELLO_ERROR;
  };
  SSL_CTX_set_client_hello_cb(listening_context_.get(), select_context, this);
}

Status ReloadingTlsContext::load_identity(std::string_view pem) {
  const Result<TlsContext> context = parse_tls_identity(pem);
  if (!context) return context.error();
  current_context_ = *context;
  return {};
}

Result<std::string> read_tls_identity(const TlsFiles& files) {
  constexpr size_t kMaxFileBytes = kMaxTlsIdentityBytes / 2 - 1;
  Result<std::string> chain = read_file(files.certificate_file, kMaxFileBytes);
  if (!chain) return chain;
  // One file that holds both must not list its chain twice.
  Result<std::string> key = files.key_file == files.certificate_file
                                ? std::string()
                                : read_file(files.key_file, kMaxFileBytes);
  if (!key) return key;
  std::string pem = *chain + "\n" + *key;
  if (const Result<TlsContext> context = parse_tls_identity(pem); !context) return context.error();
  return pem;
}

}  // namespace cuckoo::platform
