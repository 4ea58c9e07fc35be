#pragma once

#include <mutex>
#include <thread>

#include "base/time.h"
#include "platform/tls.h"

namespace cuckoo::platform {

/// A server's context that follows its files, so that a renewed certificate needs no restart. Its
/// own thread reads them. While they are invalid, it keeps the previous certificate.
class ReloadingTlsContext {
 public:
  static Result<std::unique_ptr<ReloadingTlsContext>> create(const TlsFiles& files,
                                                             Duration reload_interval);

  /// It must not start a handshake after this object is destroyed.
  [[nodiscard]] TlsContext get_context() const { return listening_context_; }

 private:
  void reload_files(const std::stop_token& stop_token, const TlsFiles& files, Duration interval);

  TlsContext listening_context_;
  std::mutex mutex_;
  TlsContext current_context_;
  std::jthread thread_;
};

}  // namespace cuckoo::platform
