#pragma once

#include <map>
#include <set>

#include "cluster/transport.h"
#include "platform/event_loop.h"
#include "platform/server/rpc_frame.h"

namespace cuckoo::platform {

/// The calling side of one connection. Once it has closed, it is replaced instead of reopened.
class RpcClient : public std::enable_shared_from_this<RpcClient> {
 public:
  /// If a peer owes a reply and sends nothing for this long, its calls fail, and no request is sent
  /// until it sends again. It is disconnected unless its kernel has acknowledged everything.
  static constexpr Duration kSilenceTimeout = 2s;
  /// Such a peer is slow, and a new handshake would add to its load. But the acknowledgements can
  /// be those of a proxy.
  static constexpr Duration kAcknowledgedSilenceTimeout = 10s;
  static constexpr Duration kIdleTimeout = 60s;

  RpcClient(platform::EventLoop& loop, std::string address, const RpcFrame& hello);

  /// Connects after `delay` and carries calls. Resolves when the client has closed.
  Future<> run_connection(platform::Connector& connector, platform::TlsContext tls, Duration delay);

  /// See Transport::call_with_parts(). Requires !is_closed().
  Transport::Reply call_method(const std::string& method, const Transport::RequestParts& parts,
                               Duration timeout);

  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  struct Request {
    /// The header and the method.
    std::string frame_start;
    Transport::RequestParts parts;
    size_t body_size = 0;

    [[nodiscard]] size_t get_queued_size() const { return sizeof(Request) + body_size; }
  };
  struct Call {
    Promise<Result<std::string>> promise;
    Time deadline;
    /// Reset when it is passed to the stream.
    std::optional<Request> unsent_request;
  };

  void schedule_write();
  Future<Status> write_batch();
  Detached write_requests();
  void handle_frame(RpcFrame frame);
  void schedule_expiry(Time deadline);
  void expire_calls();
  void fail_call(uint64_t call_id, std::string_view reason);
  Detached monitor_liveness();
  void record_input();
  [[nodiscard]] bool is_peer_silent() const;
  [[nodiscard]] bool has_sendable_request() const;
  void fail_calls(std::string_view reason);
  void close(std::string_view reason);

  platform::EventLoop& loop_;
  std::string address_;
  platform::StreamPointer stream_;
  std::map<uint64_t, Call> calls_;
  /// The deadline and id of each of `calls_`.
  std::set<std::pair<Time, uint64_t>> deadlines_;
  uint64_t last_call_id_ = 0;
  uint64_t last_sent_call_id_ = 0;
  size_t unsent_bytes_ = 0;
  /// Frames without a call, for the next write.
  std::string output_;
  Time last_call_time_;
  /// When expire_calls() runs next. No call has an earlier deadline.
  Time expiry_time_ = Time::max();
  /// Liveness checks since the first request that no input has followed; empty if there is none.
  std::optional<int> silent_check_count_;
  bool is_writing_ = false;
  bool is_closed_ = false;
};

}  // namespace cuckoo::platform
