#pragma once

#include "platform/tls.h"

namespace cuckoo::platform {

/// Fits in one message of a Unix socket with the default buffer size.
inline constexpr size_t kMaxTlsIdentityBytes = 128 << 10;

/// A server's context whose certificate can be replaced, so that a renewal needs no restart.
class ReloadingTlsContext {
 public:
  ReloadingTlsContext();
  ReloadingTlsContext(const ReloadingTlsContext&) = delete;
  ReloadingTlsContext& operator=(const ReloadingTlsContext&) = delete;

  /// `pem` is a result of read_tls_identity(). On failure, the previous certificate stays. Call it
  /// on the thread that runs the handshakes.
  Status load_identity(std::string_view pem);

  /// It must not start a handshake after this object is destroyed.
  [[nodiscard]] TlsContext get_context() const { return listening_context_; }

 private:
  TlsContext listening_context_ = create_empty_tls_context();
  TlsContext current_context_ = listening_context_;
};

/// Returns the certificate chain and its private key as one PEM text. Fails unless they match.
Result<std::string> read_tls_identity(const TlsFiles& files);

}  // namespace cuckoo::platform
