#pragma once

#include <optional>

#include "base/future.h"
#include "protocol/capture.pb.h"

namespace cuckoo::spool {

class UploadChannel {
 public:
  virtual ~UploadChannel() = default;
  /// Resolves in bounded time. `upload_token` replaces the ticket.
  virtual Future<Result<pb::UploadResponse>> send_upload(std::string upload_token,
                                                         pb::UploadRequest request) = 0;
  /// The server's wall clock at the last response, if that stated it.
  [[nodiscard]] virtual std::optional<int64_t> get_server_unix_ms() const { return std::nullopt; }
};

}  // namespace cuckoo::spool
