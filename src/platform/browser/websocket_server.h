#pragma once

#include "platform/browser/media_router.h"
#include "platform/server/connection_table.h"

namespace cuckoo::platform {

/// Carries one datagram in each binary WebSocket message. It must live as long as the loop runs.
class WebSocketServer {
 public:
  WebSocketServer(Scheduler& scheduler, MediaRouter& router);

  /// Serves a newly accepted connection until it ends.
  Detached serve_stream(StreamPointer stream);
  [[nodiscard]] size_t get_connection_count() const { return connection_count_; }

 private:
  Future<> relay_messages(StreamPointer stream);

  Scheduler& scheduler_;
  MediaRouter& router_;
  ConnectionTable connections_;
  size_t connection_count_ = 0;
};

}  // namespace cuckoo::platform
