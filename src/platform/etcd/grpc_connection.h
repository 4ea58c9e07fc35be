#pragma once

#include <map>
#include <vector>

#include "base/http/http.h"
#include "platform/stream.h"

struct nghttp2_session;

namespace cuckoo::etcd {

struct GrpcCall {
  /// As in "/package.Service/Method".
  std::string path;
  http::Headers metadata;
  /// The only request message.
  std::string request;
  /// Receives each response message. An error cancels the call and becomes its result.
  std::function<Status(std::string_view)> handler;
  /// Empty: the call lasts as long as the connection.
  std::optional<Duration> timeout;
  /// For a streaming method that answers each request message with one response message. The call
  /// ends at that response, and the next such call, which must have the same path, uses its stream.
  bool reuses_stream = false;
};

struct GrpcStatus {
  int code = 0;
  std::string message;
};

/// Passes each complete length-prefixed message to `handler`, and removes it from `buffer`.
Status extract_grpc_messages(std::string& buffer,
                             const std::function<Status(std::string_view)>& handler);

/// One HTTP/2 connection that carries any number of concurrent gRPC calls. A timeout cancels only
/// its call, so an overloaded server is not also sent new TLS handshakes. A ping follows a timeout,
/// and the connection closes if the server's host acknowledges nothing, as when the network is cut.
/// A stalled server's kernel does acknowledge, so that connection stays.
class GrpcConnection : public std::enable_shared_from_this<GrpcConnection> {
 public:
  /// `assign_number` is called at the server's first bytes, before any call gets its result.
  GrpcConnection(
      Scheduler& scheduler, http::Origin origin,
      std::function<uint64_t()> assign_number = [] { return 0; });
  ~GrpcConnection();
  GrpcConnection(const GrpcConnection&) = delete;

  /// Call once. Calls that start earlier wait for `pending_stream`.
  Detached run_connection(Future<Result<platform::StreamPointer>> pending_stream);

  /// False once the connection has failed or the server has announced its end.
  [[nodiscard]] bool accepts_calls() const;

  /// Empty until the server has sent something.
  [[nodiscard]] std::optional<uint64_t> get_number() const { return number_; }

  /// Requires accepts_calls(). Fails with kUnavailable if the request certainly was not sent, and
  /// otherwise with kUnknownOutcome.
  Future<Result<GrpcStatus>> start_call(GrpcCall call);

 private:
  struct Callbacks;

  struct Exchange {
    GrpcCall call;
    std::string unsent_bytes;
    std::string received_bytes;
    /// The response's headers and trailers.
    http::Headers headers;
    bool is_closed = false;
    uint64_t call_number = 0;
    Promise<Result<GrpcStatus>> promise;
  };

  int32_t open_stream(const GrpcCall& call);
  Detached write_output();
  void deliver_input(int32_t stream_id);
  void expire_call(int32_t stream_id, uint64_t call_number);
  Detached monitor_ping();
  void finish_call(int32_t stream_id, Result<GrpcStatus> result);
  void fail_call(int32_t stream_id, std::string_view reason);

  Scheduler& scheduler_;
  http::Origin origin_;
  std::function<uint64_t()> assign_number_;
  std::optional<uint64_t> number_;
  nghttp2_session* session_ = nullptr;
  platform::StreamPointer stream_;
  std::map<int32_t, Exchange> exchanges_;
  /// Streams that have input to deliver once nghttp2, which is not reentrant, has returned.
  std::vector<int32_t> updated_stream_ids_;
  /// The stream that a call with `reuses_stream` left open, or 0. It still has an exchange.
  int32_t idle_stream_id_ = 0;
  uint64_t call_count_ = 0;
  bool is_writing_ = false;
  uint64_t read_count_ = 0;
  bool is_pinging_ = false;
  bool has_failed_ = false;
};

}  // namespace cuckoo::etcd
