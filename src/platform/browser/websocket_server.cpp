#include "platform/browser/websocket_server.h"

#include "base/token_bucket.h"
#include "platform/browser/websocket_codec.h"
#include "platform/http_codec.h"

namespace cuckoo::platform {
namespace {

/// Each takes two file descriptors.
constexpr size_t kMaxWebSocketCount = 8192;
constexpr size_t kMaxQueuedBytes = 8 << 10;
/// A member sends about 100 messages a second at most, and several seconds' worth after a stall.
constexpr double kMaxMessagesPerSecond = 1000;
constexpr double kMaxMessageBurst = 5000;

/// Never blocks, and drops frames while the stream is too far behind for them to be useful.
class FrameWriter : public std::enable_shared_from_this<FrameWriter> {
 public:
  explicit FrameWriter(StreamPointer stream) : stream_(std::move(stream)) {}

  void send_frame(WebSocketOpcode opcode, ByteSpan payload) {
    if (queued_bytes_.size() > kMaxQueuedBytes) return;
    append_websocket_frame(opcode, payload, queued_bytes_);
    write_queued_bytes();
  }

 private:
  Detached write_queued_bytes() {
    if (std::exchange(is_writing_, true)) co_return;
    const auto self = shared_from_this();
    while (!queued_bytes_.empty()) {
      std::string bytes = std::exchange(queued_bytes_, {});
      const Status status = co_await stream_->write_all(std::move(bytes));
      if (!status) co_return stream_->close();
    }
    is_writing_ = false;
  }

  StreamPointer stream_;
  std::string queued_bytes_;
  bool is_writing_ = false;
};

std::string format_rejection(std::string_view status) {
  return "HTTP/1.1 " + std::string(status) + "\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";
}

}  // namespace

WebSocketServer::WebSocketServer(Scheduler& scheduler, MediaRouter& router)
    : scheduler_(scheduler), router_(router), connections_(kMaxWebSocketCount) {}

Detached WebSocketServer::serve_stream(StreamPointer stream) {
  const ConnectionTable::ClientId client_id = get_client_id(stream->get_remote_address());
  if (!connections_.insert_stream(client_id, stream)) co_return stream->close();
  ++connection_count_;
  stream->set_max_read_bytes(kMaxQueuedBytes);
  stream->set_deadline(scheduler_.now() + kBrowserAnswerTimeout);
  co_await relay_messages(stream);
  stream->close();
  connections_.erase_stream(client_id, stream);
  --connection_count_;
}

Future<> WebSocketServer::relay_messages(StreamPointer stream) {
  HttpParser request_parser;
  request_parser.start_message(HttpParser::Kind::kRequest, 0);
  const Status status = co_await request_parser.read_input(*stream);
  const HttpParser::Message& request = request_parser.get_message();
  if (!status || !request.is_complete) co_return Unit();

  const auto writer = std::make_shared<FrameWriter>(stream);
  std::optional<MediaRoute> route = router_.open_route(request.target, [&](ByteSpan datagram) {
    stream->set_deadline(scheduler_.now() + kBrowserAnswerTimeout);
    writer->send_frame(WebSocketOpcode::kBinary, datagram);
  });
  const std::optional<std::string> acceptance = format_websocket_acceptance(request.headers);
  const bool is_accepted = route && acceptance && request.method == "GET";
  std::string response =
      is_accepted ? *acceptance : format_rejection(route ? "400 Bad Request" : "404 Not Found");
  const Status write_status = co_await stream->write_all(std::move(response));
  if (!write_status || !is_accepted) co_return Unit();

  WebSocketParser parser;
  TokenBucket message_limit(kMaxMessagesPerSecond, kMaxMessageBurst);
  bool is_within_limit = true;
  const WebSocketParser::MessageHandler handle_message = [&](WebSocketOpcode opcode,
                                                             ByteSpan payload) {
    is_within_limit = is_within_limit && message_limit.try_consume(scheduler_.now());
    if (!is_within_limit) return;
    if (opcode == WebSocketOpcode::kPing)
      return writer->send_frame(WebSocketOpcode::kPong, payload);
    route->send_uplink(payload);
  };
  while (is_within_limit) {
    const Result<std::string_view> bytes = co_await stream->read_some();
    if (!bytes || bytes->empty() || !parser.parse_input(*bytes, handle_message)) break;
  }
  co_return Unit();
}

}  // namespace cuckoo::platform
