#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>

#include "base/result.h"

namespace cuckoo::platform {

using TlsContext = std::shared_ptr<SSL_CTX>;

/// Paths of PEM files.
struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

/// Returns a context for TLS 1.2 or later that has no credentials.
TlsContext create_empty_tls_context();

/// Verifies the server's name and certificate against `files.ca_file`, or if that is empty against
/// the system's authorities. Presents the certificate, if one is given.
Result<TlsContext> create_client_tls_context(const TlsFiles& files);

/// Presents the certificate and does not ask for the client's.
Result<TlsContext> create_server_tls_context(const TlsFiles& files);

}  // namespace cuckoo::platform
