#include "platform/etcd/grpc_connection.h"

#include <fmt/core.h>
#include <nghttp2/nghttp2.h>

#include <charconv>

#include "base/check.h"

namespace cuckoo::etcd {
namespace {

/// A compression flag and a big-endian 32-bit length precede each message.
constexpr size_t kPrefixBytes = 5;
constexpr size_t kMaxGrpcMessageBytes = 256 << 20;
constexpr int32_t kReceiveWindowBytes = 4 << 20;
constexpr Duration kSendQueueSampleInterval = 250ms;
/// A new connection then recovers from a cut network sooner than TCP's backoff does.
constexpr Duration kAcknowledgmentTimeout = 2s;
/// For a peer that acknowledges bytes and never answers, such as a broken proxy.
constexpr Duration kPingTimeout = 60s;

std::string add_length_prefix(const std::string& message) {
  std::string bytes(1, '\0');
  for (const int shift : {24, 16, 8, 0})
    bytes.push_back(static_cast<char>(message.size() >> shift));
  return bytes + message;
}

nghttp2_nv make_header_field(std::string_view name, std::string_view value) {
  return {const_cast<uint8_t*>(as_byte_span(name).data()),
          const_cast<uint8_t*>(as_byte_span(value).data()), name.size(), value.size()};
}

}  // namespace

Status extract_grpc_messages(std::string& buffer,
                             const std::function<Status(std::string_view)>& handler) {
  std::string_view rest = buffer;
  while (rest.size() >= kPrefixBytes) {
    uint64_t size = 0;  // Includes the compression flag, so a compressed message is too large.
    for (const uint8_t byte : rest.substr(0, kPrefixBytes)) size = size << 8 | byte;
    if (size > kMaxGrpcMessageBytes) {
      return Error{ErrorCode::kUnknownOutcome, "a gRPC message is compressed or too large"};
    }
    if (rest.size() < kPrefixBytes + size) break;
    if (Status status = handler(rest.substr(kPrefixBytes, size)); !status) return status;
    rest.remove_prefix(kPrefixBytes + size);
  }
  buffer.erase(0, buffer.size() - rest.size());
  return {};
}

struct GrpcConnection::Callbacks {
  /// Returns nullptr for a call that has ended.
  static Exchange* update_exchange(void* context, int32_t stream_id) {
    GrpcConnection& connection = *static_cast<GrpcConnection*>(context);
    const auto entry = connection.exchanges_.find(stream_id);
    if (entry == connection.exchanges_.end()) return nullptr;
    connection.updated_stream_ids_.push_back(stream_id);
    return &entry->second;
  }

  static ssize_t read_request(nghttp2_session*, int32_t stream_id, uint8_t* buffer, size_t capacity,
                              uint32_t* flags, nghttp2_data_source*, void* context) {
    Exchange* exchange = update_exchange(context, stream_id);
    if (exchange == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    if (exchange->unsent_bytes.empty()) return NGHTTP2_ERR_DEFERRED;
    const size_t size = exchange->unsent_bytes.copy(reinterpret_cast<char*>(buffer), capacity);
    if (exchange->unsent_bytes.erase(0, size).empty() && !exchange->call.reuses_stream)
      *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static int receive_header(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name,
                            size_t name_size, const uint8_t* value, size_t value_size, uint8_t,
                            void* context) {
    if (Exchange* exchange = update_exchange(context, frame->hd.stream_id)) {
      exchange->headers.emplace(as_string_view({name, name_size}),
                                as_string_view({value, value_size}));
    }
    return 0;
  }

  static int receive_data(nghttp2_session*, uint8_t, int32_t stream_id, const uint8_t* data,
                          size_t size, void* context) {
    if (Exchange* exchange = update_exchange(context, stream_id)) {
      exchange->received_bytes += as_string_view({data, size});
    }
    return 0;
  }

  static int close_stream(nghttp2_session*, int32_t stream_id, uint32_t, void* context) {
    if (Exchange* exchange = update_exchange(context, stream_id)) exchange->is_closed = true;
    return 0;
  }
};

GrpcConnection::GrpcConnection(Scheduler& scheduler, http::Origin origin,
                               std::function<uint64_t()> assign_number)
    : scheduler_(scheduler), origin_(std::move(origin)), assign_number_(std::move(assign_number)) {
  nghttp2_session_callbacks* callbacks = nullptr;
  CUCKOO_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, Callbacks::receive_header);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Callbacks::receive_data);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Callbacks::close_stream);
  CUCKOO_CHECK(nghttp2_session_client_new(&session_, callbacks, this) == 0);
  nghttp2_session_callbacks_del(callbacks);
  const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kReceiveWindowBytes};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, &window, 1);
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kReceiveWindowBytes);
}

GrpcConnection::~GrpcConnection() { nghttp2_session_del(session_); }

bool GrpcConnection::accepts_calls() const {
  return !has_failed_ && nghttp2_session_check_request_allowed(session_) != 0;
}

Detached GrpcConnection::run_connection(Future<Result<platform::StreamPointer>> pending_stream) {
  const auto self = shared_from_this();
  const Result<platform::StreamPointer> stream = co_await pending_stream;
  std::string reason =
      stream ? "the connection was closed or is not HTTP/2" : stream.error().message;
  if (stream) stream_ = *stream;
  while (stream_ && nghttp2_session_want_read(session_) != 0) {
    write_output();
    const Result<std::string_view> input = co_await stream_->read_some();
    if (!input) reason = input.error().message;
    if (!input || input->empty() ||
        nghttp2_session_mem_recv(session_, as_byte_span(*input).data(), input->size()) < 0) {
      break;
    }
    if (!number_) number_ = assign_number_();
    ++read_count_;
    for (const int32_t stream_id : std::exchange(updated_stream_ids_, {})) deliver_input(stream_id);
  }
  has_failed_ = true;
  if (stream_) stream_->close();
  while (!exchanges_.empty()) fail_call(exchanges_.begin()->first, reason);
}

int32_t GrpcConnection::open_stream(const GrpcCall& call) {
  if (call.reuses_stream) {
    const auto idle = exchanges_.find(std::exchange(idle_stream_id_, 0));
    if (idle != exchanges_.end() && nghttp2_session_resume_data(session_, idle->first) == 0)
      return idle->first;
  }
  std::vector<nghttp2_nv> fields = {
      make_header_field(":method", "POST"),
      make_header_field(":scheme", origin_.uses_tls ? "https" : "http"),
      make_header_field(":authority", origin_.address),
      make_header_field(":path", call.path),
      make_header_field("content-type", "application/grpc"),
      make_header_field("te", "trailers")};
  for (const auto& [name, value] : call.metadata) fields.push_back(make_header_field(name, value));
  const nghttp2_data_provider body{.read_callback = Callbacks::read_request};
  const int32_t stream_id =
      nghttp2_submit_request(session_, nullptr, fields.data(), fields.size(), &body, nullptr);
  CUCKOO_CHECK(stream_id > 0);
  return stream_id;
}

Future<Result<GrpcStatus>> GrpcConnection::start_call(GrpcCall call) {
  const int32_t stream_id = open_stream(call);
  Exchange& exchange = exchanges_[stream_id];
  exchange.call_number = ++call_count_;
  if (call.timeout) {
    scheduler_.schedule_after(*call.timeout,
                              [weak_self = weak_from_this(), stream_id, call_number = call_count_] {
                                if (const auto self = weak_self.lock())
                                  self->expire_call(stream_id, call_number);
                              });
  }
  exchange.unsent_bytes = add_length_prefix(call.request);
  exchange.call = std::move(call);
  write_output();
  return exchange.promise.get_future();
}

Detached GrpcConnection::write_output() {
  if (!stream_ || is_writing_ || nghttp2_session_want_write(session_) == 0) co_return;
  is_writing_ = true;
  const auto self = shared_from_this();
  // Lets the event loop add more calls to this write, and notice a closed connection before it.
  co_await scheduler_.sleep_for(0s);
  while (!has_failed_) {
    std::string output;
    const uint8_t* data = nullptr;
    for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_, &data)) > 0;) {
      output += as_string_view({data, static_cast<size_t>(size)});
    }
    if (output.empty()) break;
    const Status status = co_await stream_->write_all(std::move(output));
    if (!status) co_return stream_->close();
  }
  is_writing_ = false;
}

void GrpcConnection::deliver_input(int32_t stream_id) {
  const auto entry = exchanges_.find(stream_id);
  if (entry == exchanges_.end()) return;
  Exchange& exchange = entry->second;
  const size_t received_size = exchange.received_bytes.size();
  if (stream_id == idle_stream_id_ && received_size != 0)
    return fail_call(stream_id, "a message arrived between calls");
  const Status delivery = extract_grpc_messages(exchange.received_bytes, exchange.call.handler);
  if (!delivery) return finish_call(stream_id, delivery.error());
  // The server's status does not close a stream whose request side is open.
  if (exchange.call.reuses_stream && !exchange.is_closed &&
      !exchange.headers.contains("grpc-status")) {
    if (exchange.received_bytes.size() == received_size) return;
    if (exchanges_.contains(idle_stream_id_)) return finish_call(stream_id, GrpcStatus());
    idle_stream_id_ = stream_id;
    exchange.call_number = 0;
    return std::exchange(exchange.promise, {}).resolve(GrpcStatus());
  }
  if (!exchange.is_closed && !exchange.call.reuses_stream) return;
  const std::string_view code = exchange.headers["grpc-status"];
  GrpcStatus status{.message = exchange.headers["grpc-message"]};
  if (std::from_chars(code.begin(), code.end(), status.code).ec != std::errc()) {
    return fail_call(stream_id, "the stream ended without a gRPC status");
  }
  finish_call(stream_id, std::move(status));
}

void GrpcConnection::expire_call(int32_t stream_id, uint64_t call_number) {
  const auto entry = exchanges_.find(stream_id);
  if (entry == exchanges_.end() || entry->second.call_number != call_number) return;
  if (stream_ && !is_pinging_) monitor_ping();
  fail_call(stream_id, "timed out");
}

// It counts samples instead of reading the clock, so a pause of this process closes nothing.
Detached GrpcConnection::monitor_ping() {
  const auto self = shared_from_this();
  is_pinging_ = true;
  nghttp2_submit_ping(session_, NGHTTP2_FLAG_NONE, nullptr);
  const uint64_t read_count = read_count_;
  size_t queued_bytes = 0;
  for (Duration silence{}, unacknowledged_duration{}; !has_failed_ && read_count == read_count_;
       silence += kSendQueueSampleInterval) {
    const size_t previous_bytes = std::exchange(queued_bytes, stream_->get_send_queue_bytes());
    const bool is_acknowledged = queued_bytes == 0 || queued_bytes < previous_bytes;
    unacknowledged_duration =
        is_acknowledged ? 0s : unacknowledged_duration + kSendQueueSampleInterval;
    if (unacknowledged_duration >= kAcknowledgmentTimeout || silence >= kPingTimeout) {
      stream_->abort_connection();
      break;
    }
    co_await scheduler_.sleep_for(kSendQueueSampleInterval);
  }
  is_pinging_ = false;
}

void GrpcConnection::finish_call(int32_t stream_id, Result<GrpcStatus> result) {
  const auto entry = exchanges_.extract(stream_id);
  if (!entry.mapped().is_closed) {
    // nghttp2 drops the request instead, if it is still queued.
    nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, stream_id, NGHTTP2_CANCEL);
    write_output();
  }
  entry.mapped().promise.resolve(std::move(result));
}

void GrpcConnection::fail_call(int32_t stream_id, std::string_view reason) {
  const bool was_sent = exchanges_.at(stream_id).unsent_bytes.empty();
  finish_call(stream_id, Error{was_sent ? ErrorCode::kUnknownOutcome : ErrorCode::kUnavailable,
                               fmt::format("no response from {}: {}", origin_.address, reason)});
}

}  // namespace cuckoo::etcd
