#pragma once

#include "base/future.h"
#include "protocol/capture.pb.h"

namespace cuckoo::spool {

class UploadChannel {
 public:
  virtual ~UploadChannel() = default;
  /// Resolves in bounded time. `upload_token` replaces the ticket.
  virtual Future<Result<pb::UploadResponse>> send_upload(std::string upload_token,
                                                         pb::UploadRequest request) = 0;
};

}  // namespace cuckoo::spool
