#include "platform/tunnel_stream.h"

namespace cuckoo::platform {
namespace {
constexpr size_t kMaxQueuedTunnelBytes = 8 << 10;
constexpr size_t kLengthBytes = 2;
}  // namespace

bool consume_tunnel_datagrams(std::string& bytes, const std::function<void(ByteSpan)>& handler) {
  ByteSpan remaining = as_byte_span(bytes);
  while (remaining.size() >= kLengthBytes) {
    const size_t size = remaining[0] | remaining[1] << 8;
    if (size == 0 || size > kMaxDatagramBytes) return false;
    if (remaining.size() < kLengthBytes + size) break;
    handler(remaining.subspan(kLengthBytes, size));
    remaining = remaining.subspan(kLengthBytes + size);
  }
  bytes.erase(0, bytes.size() - remaining.size());
  return true;
}

void TunnelStream::send_datagram(ByteSpan datagram) {
  if (is_closed_ || queued_bytes_.size() > kMaxQueuedTunnelBytes) return;
  queued_bytes_ += static_cast<char>(datagram.size() & 0xFF);
  queued_bytes_ += static_cast<char>(datagram.size() >> 8);
  queued_bytes_ += as_string_view(datagram);
  write_queued_bytes();
}

Detached TunnelStream::write_queued_bytes() {
  if (!stream_ || std::exchange(is_writing_, true)) co_return;
  const auto self = shared_from_this();
  while (!is_closed_ && !queued_bytes_.empty()) {
    std::string bytes = std::exchange(queued_bytes_, {});
    const Status status = co_await stream_->write_all(std::move(bytes));
    if (!status) close();
  }
  is_writing_ = false;
}

Future<> TunnelStream::run(StreamPointer stream, std::function<void(ByteSpan)> handler) {
  const auto self = shared_from_this();
  stream_ = std::move(stream);
  stream_->set_max_read_bytes(kMaxQueuedTunnelBytes);
  write_queued_bytes();
  const std::function<void(ByteSpan)> deliver_datagram = [&](ByteSpan datagram) {
    if (!is_closed_) handler(datagram);
  };
  std::string received_bytes;
  while (!is_closed_) {
    const Result<std::string_view> bytes = co_await stream_->read_some();
    if (!bytes || bytes->empty()) break;
    received_bytes += *bytes;
    if (!consume_tunnel_datagrams(received_bytes, deliver_datagram)) break;
  }
  close();
  co_return Unit();
}

void TunnelStream::close() {
  is_closed_ = true;
  if (stream_) stream_->close();
}

}  // namespace cuckoo::platform
