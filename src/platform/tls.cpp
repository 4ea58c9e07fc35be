#include "platform/tls.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/check.h"
#include "base/text.h"

namespace cuckoo::platform {
namespace {

Error make_load_error(std::string_view description, const std::filesystem::path& path) {
  const auto code = ERR_get_error();
  ERR_clear_error();
  const char* reason = ERR_reason_error_string(code);  // Null for a system error.
  return {ErrorCode::kInvalidArgument,
          fmt::format("cannot load the {} {}: {}", description, quote_text(path.string()),
                      reason ? reason : std::generic_category().message(ERR_GET_REASON(code)))};
}

Result<TlsContext> load_certificate(const TlsContext& context, const TlsFiles& files) {
  if (SSL_CTX_use_certificate_chain_file(context.get(), files.certificate_file.c_str()) != 1) {
    return make_load_error("certificate", files.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), files.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_load_error("private key", files.key_file);
  }
  return context;
}

}  // namespace

TlsContext create_empty_tls_context() {
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  CUCKOO_CHECK(context && SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) == 1);
  return context;
}

Result<TlsContext> create_client_tls_context(const TlsFiles& files) {
  const TlsContext context = create_empty_tls_context();
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if (files.ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context.get());
  } else if (SSL_CTX_load_verify_file(context.get(), files.ca_file.c_str()) != 1) {
    return make_load_error("certificate authority", files.ca_file);
  }
  if (files.certificate_file.empty() && files.key_file.empty()) return context;
  return load_certificate(context, files);
}

Result<TlsContext> create_server_tls_context(const TlsFiles& files) {
  return load_certificate(create_empty_tls_context(), files);
}

}  // namespace cuckoo::platform
