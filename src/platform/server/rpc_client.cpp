#include "platform/server/rpc_client.h"

#include <fmt/format.h>

#include <deque>

namespace cuckoo::platform {
namespace {

/// Ends an attempt before the kernel's SYN backoff can delay recovery by much.
constexpr Duration kConnectTimeout = 1500ms;
constexpr Duration kLivenessInterval = 500ms;
constexpr std::string_view kSilenceReason = "the peer stopped responding";
constexpr size_t kMaxUnsentBytes = 2 * Transport::kMaxMessageBytes;
/// A batch is encrypted as a whole, and then copied to the kernel.
constexpr size_t kWriteBatchBytes = 64 << 10;

}  // namespace

RpcClient::RpcClient(platform::EventLoop& loop, std::string address, const RpcFrame& hello)
    : loop_(loop), address_(std::move(address)) {
  append_frame(hello, output_);
}

Future<> RpcClient::run_connection(platform::Connector& connector, platform::TlsContext tls,
                                   Duration delay) {
  const auto self = shared_from_this();
  co_await loop_.sleep_for(delay);
  const Result<platform::StreamPointer> stream =
      co_await connector.connect(address_, std::move(tls), loop_.now() + kConnectTimeout);
  if (!stream) {
    close(stream.error().message);
    co_return Unit();
  }
  stream_ = *stream;
  schedule_write();
  monitor_liveness();
  Future<Error> reading = read_frames(stream_, std::bind_front(&RpcClient::handle_frame, this),
                                      std::bind_front(&RpcClient::record_input, this));
  const Error error = co_await reading;
  close("connection lost: " + error.message);
  co_return Unit();
}

Transport::Reply RpcClient::call_method(const std::string& method,
                                        const Transport::RequestParts& parts, Duration timeout) {
  const uint64_t call_id = ++last_call_id_;
  Call call{.unsent_request = Request{.parts = parts}};
  for (const auto& part : parts) call.unsent_request->body_size += part->size();
  Transport::Reply reply = call.promise.get_future();
  std::optional<Error> refusal;
  if (call.unsent_request->body_size > Transport::kMaxMessageBytes ||
      method.size() > kMaxMethodBytes) {
    refusal = {ErrorCode::kInvalidArgument,
               fmt::format("{} exceeds {} bytes", method, Transport::kMaxMessageBytes)};
  } else if (unsent_bytes_ >= kMaxUnsentBytes) {
    refusal = {ErrorCode::kUnavailable, fmt::format("the send queue to {} is full", address_)};
  }
  if (refusal) {
    loop_.post_callback([promise = call.promise, refusal] { promise.resolve(*refusal); });
    return reply;
  }
  append_frame_start({RpcFrame::Kind::kRequest, call_id, method}, call.unsent_request->body_size,
                     call.unsent_request->frame_start);
  unsent_bytes_ += call.unsent_request->get_queued_size();
  last_call_time_ = loop_.now();
  call.deadline = last_call_time_ + timeout;
  deadlines_.emplace(call.deadline, call_id);
  schedule_expiry(call.deadline);
  calls_.emplace_hint(calls_.end(), call_id, std::move(call));
  schedule_write();
  return reply;
}

// A timer cannot be cancelled, so one for each call would wake the thread long after the reply.
void RpcClient::schedule_expiry(Time deadline) {
  if (deadline >= expiry_time_) return;
  expiry_time_ = deadline;
  loop_.schedule_at(deadline, [weak_self = weak_from_this(), deadline] {
    const auto self = weak_self.lock();
    if (self && self->expiry_time_ == deadline) self->expire_calls();
  });
}

void RpcClient::expire_calls() {
  const Time now = loop_.now();
  while (!deadlines_.empty() && deadlines_.begin()->first <= now)
    fail_call(deadlines_.begin()->second, "timed out");
  expiry_time_ = Time::max();
  if (!deadlines_.empty()) schedule_expiry(deadlines_.begin()->first);
}

// Deferred, so that all calls made by the current callback share one write.
void RpcClient::schedule_write() {
  if (!stream_ || std::exchange(is_writing_, true)) return;
  loop_.post_callback([self = shared_from_this()] { self->write_requests(); });
}

Future<Status> RpcClient::write_batch() {
  // The requests own the bytes of `parts`. A deque does not move them.
  std::deque<Request> requests;
  std::vector<std::string_view> parts{output_};
  size_t batch_size = 0;
  for (auto entry = calls_.upper_bound(last_sent_call_id_);
       entry != calls_.end() && batch_size < kWriteBatchBytes && !is_peer_silent(); ++entry) {
    const Request& request =
        requests.emplace_back(*std::exchange(entry->second.unsent_request, std::nullopt));
    parts.emplace_back(request.frame_start);
    for (const auto& part : request.parts) parts.emplace_back(*part);
    batch_size += request.get_queued_size();
    last_sent_call_id_ = entry->first;
  }
  unsent_bytes_ -= batch_size;
  Future<Status> writing = stream_->write_parts(parts);
  output_.clear();
  return writing;
}

Detached RpcClient::write_requests() {
  const auto self = shared_from_this();
  while (!is_closed_ && (!output_.empty() || has_sendable_request())) {
    silent_check_count_ = silent_check_count_.value_or(0);
    Future<Status> writing = write_batch();
    const Status status = co_await writing;
    if (!status) close("connection lost: " + status.error().message);
  }
  is_writing_ = false;
}

void RpcClient::handle_frame(RpcFrame frame) {
  if (frame.call_id > last_sent_call_id_) return close("reply to a request that was not sent");
  const auto call = calls_.extract(frame.call_id);
  if (!call) return;
  deadlines_.erase({call.mapped().deadline, frame.call_id});
  if (frame.kind == RpcFrame::Kind::kError) {
    call.mapped().promise.resolve(
        Error{static_cast<ErrorCode>(frame.body[0]), frame.body.substr(1)});
  } else {
    call.mapped().promise.resolve(std::move(frame.body));
  }
}

void RpcClient::fail_call(uint64_t call_id, std::string_view reason) {
  const auto entry = calls_.extract(call_id);
  if (!entry) return;
  const Call& call = entry.mapped();
  deadlines_.erase({call.deadline, call_id});
  if (call.unsent_request) unsent_bytes_ -= call.unsent_request->get_queued_size();
  call.promise.resolve(
      Error{call.unsent_request ? ErrorCode::kUnavailable : ErrorCode::kUnknownOutcome,
            fmt::format("call to {} failed: {}", address_, reason)});
}

// Counts checks instead of time, so that a pause of this process is not taken for the peer's.
Detached RpcClient::monitor_liveness() {
  const auto self = shared_from_this();
  while (!is_closed_) {
    // Aligned, so that all connections share one wake-up.
    co_await loop_.sleep_for(kLivenessInterval -
                             loop_.now().time_since_epoch() % kLivenessInterval);
    if (silent_check_count_) ++*silent_check_count_;
    if (is_peer_silent()) {
      const Duration silence = kLivenessInterval * *silent_check_count_;
      if (silence > kAcknowledgedSilenceTimeout || stream_->get_send_queue_bytes() != 0)
        co_return close(kSilenceReason);
      if ((silence - kLivenessInterval) % kSilenceTimeout == 0s) fail_calls(kSilenceReason);
    }
    if (silent_check_count_ || !calls_.empty()) {
      append_frame({.kind = RpcFrame::Kind::kKeepAlive}, output_);
      schedule_write();
    } else if (loop_.now() - last_call_time_ > kIdleTimeout) {
      close("idle");
    }
  }
}

void RpcClient::record_input() {
  const bool was_silent = is_peer_silent();
  silent_check_count_.reset();
  if (was_silent) schedule_write();
}

bool RpcClient::is_peer_silent() const {
  return silent_check_count_.value_or(0) > kSilenceTimeout / kLivenessInterval;
}

bool RpcClient::has_sendable_request() const {
  return !is_peer_silent() && calls_.upper_bound(last_sent_call_id_) != calls_.end();
}

// A caller can start another call from its callback.
void RpcClient::fail_calls(std::string_view reason) {
  const uint64_t last_call_id = last_call_id_;
  while (!calls_.empty() && calls_.begin()->first <= last_call_id)
    fail_call(calls_.begin()->first, reason);
}

void RpcClient::close(std::string_view reason) {
  is_closed_ = true;
  if (stream_) stream_->close();
  fail_calls(reason);
}

}  // namespace cuckoo::platform
