#pragma once

#include <map>

#include "base/latency_histogram.h"
#include "cluster/transport.h"
#include "platform/event_loop.h"
#include "platform/server/rpc_frame.h"

namespace cuckoo::platform {

/// Answers the calls on accepted connections. Must live as long as the event loop runs.
class RpcServer {
 public:
  explicit RpcServer(platform::EventLoop& loop) : loop_(loop) {}

  void set_method_handler(const std::string& method, Transport::Handler handler) {
    methods_[method].handler = std::move(handler);
  }
  Detached serve_stream(platform::StreamPointer stream);

  [[nodiscard]] size_t get_connection_count() const { return connections_.size(); }
  /// Of the methods that have been called.
  void collect_metrics(Metrics& metrics) const;

 private:
  struct Method {
    Transport::Handler handler;
    /// Empty before the first reply.
    std::optional<LatencyHistogram> latencies;
  };
  struct Connection;
  using ConnectionPointer = std::shared_ptr<Connection>;

  void handle_frame(const ConnectionPointer& connection, RpcFrame frame);
  void register_connection(const ConnectionPointer& connection, RpcFrame hello);
  void send_reply(const ConnectionPointer& connection, uint64_t call_id, Result<std::string> reply);
  void send_frame(const ConnectionPointer& connection, const RpcFrame& frame);
  static Detached write_frames(ConnectionPointer connection);

  platform::EventLoop& loop_;
  std::map<std::string, Method> methods_;
  /// Each caller's newest connection.
  std::map<std::string, ConnectionPointer> connections_;
};

}  // namespace cuckoo::platform
