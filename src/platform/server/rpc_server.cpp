#include "platform/server/rpc_server.h"

#include <fmt/format.h>

#include "base/text.h"
#include "platform/server/rpc_client.h"

namespace cuckoo::platform {
namespace {
/// While input arrives, something is sent at least this often, however slow the handlers are.
constexpr Duration kKeepAliveInterval = 400ms;
constexpr size_t kMaxUnsentReplyBytes = 256 << 20;
}  // namespace

struct RpcServer::Connection {
  void close() {
    is_closed = true;
    stream->close();
  }

  platform::StreamPointer stream;
  RpcFrame hello;
  std::string output;
  Time last_send_time;
  bool is_writing = false;
  bool is_closed = false;
};

Detached RpcServer::serve_stream(platform::StreamPointer stream) {
  const auto connection = std::make_shared<Connection>();
  connection->stream = stream;
  const auto extend_deadline = [this, connection] {
    const Time now = loop_.now();
    connection->stream->set_deadline(now + 2 * RpcClient::kIdleTimeout);
    if (now - connection->last_send_time > kKeepAliveInterval) send_frame(connection, {});
  };
  extend_deadline();
  Future<Error> reading =
      read_frames(std::move(stream), std::bind_front(&RpcServer::handle_frame, this, connection),
                  extend_deadline);
  co_await reading;
  connection->close();
  const auto newest = connections_.find(connection->hello.body);
  if (newest != connections_.end() && newest->second == connection) connections_.erase(newest);
}

void RpcServer::handle_frame(const ConnectionPointer& connection, RpcFrame frame) {
  if (connection->is_closed) return;
  if (frame.kind == RpcFrame::Kind::kHello)
    return register_connection(connection, std::move(frame));
  if (frame.kind != RpcFrame::Kind::kRequest) return;
  const auto entry = methods_.find(frame.method);
  if (entry == methods_.end()) {
    return send_reply(
        connection, frame.call_id,
        Error{ErrorCode::kUnavailable, "the node has no handler for " + quote_text(frame.method)});
  }
  Method& method = entry->second;
  const Time start_time = loop_.now();
  method.handler(std::move(frame.body))
      .then([this, connection, &method, start_time,
             call_id = frame.call_id](Result<std::string> reply) {
        if (!method.latencies) method.latencies.emplace();
        method.latencies->add_latency(loop_.now() - start_time);
        send_reply(connection, call_id, std::move(reply));
      });
}

void RpcServer::collect_metrics(Metrics& metrics) const {
  for (const auto& [name, method] : methods_) {
    if (!method.latencies) continue;
    method.latencies->collect_metrics({.name = "cuckoo_rpc_served_seconds",
                                       .help = "Time from another node's request to its reply.",
                                       .labels = {{"method", name}}},
                                      metrics);
  }
}

// Requests still buffered on a connection that the caller gave up must not run after later ones.
void RpcServer::register_connection(const ConnectionPointer& connection, RpcFrame hello) {
  connection->hello = std::move(hello);
  ConnectionPointer& newest = connections_[connection->hello.body];
  if (newest && newest->hello.call_id > connection->hello.call_id) return connection->close();
  if (newest) newest->close();
  newest = connection;
}

void RpcServer::send_reply(const ConnectionPointer& connection, uint64_t call_id,
                           Result<std::string> reply) {
  if (reply && reply->size() > Transport::kMaxMessageBytes) {
    reply = Error{ErrorCode::kInternal,
                  fmt::format("the reply exceeds {} bytes", Transport::kMaxMessageBytes)};
  }
  if (reply)
    return send_frame(connection, {RpcFrame::Kind::kReply, call_id, "", std::move(*reply)});
  const Error& error = reply.error();
  send_frame(connection,
             {RpcFrame::Kind::kError, call_id, "", static_cast<char>(error.code) + error.message});
}

void RpcServer::send_frame(const ConnectionPointer& connection, const RpcFrame& frame) {
  if (connection->output.size() > kMaxUnsentReplyBytes) connection->close();
  if (connection->is_closed) return;
  append_frame(frame, connection->output);
  connection->last_send_time = loop_.now();
  if (std::exchange(connection->is_writing, true)) return;
  loop_.post_callback([connection] { write_frames(connection); });
}

Detached RpcServer::write_frames(ConnectionPointer connection) {
  while (!connection->is_closed && !connection->output.empty()) {
    Future<Status> writing = connection->stream->write_all(std::exchange(connection->output, {}));
    const Status status = co_await writing;
    if (!status) connection->close();
  }
  connection->is_writing = false;
}

}  // namespace cuckoo::platform
