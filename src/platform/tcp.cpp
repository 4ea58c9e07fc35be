#include "platform/tcp.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "base/check.h"
#include "base/log.h"
#include "platform/name_resolution.h"
#include "platform/nat64.h"
#include "platform/native_address.h"
#include "platform/tls_session.h"

namespace cuckoo::platform {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kConnectionAttemptDelay = 250ms;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr size_t kMaxRetainedBufferBytes = 384 << 10;

/// Doubles whenever a read fills it, and halves after many small reads.
class ReadBuffer {
 public:
  /// Invalidates the bytes of earlier reads.
  std::span<char> prepare_input() {
    if (size_ != next_size_) {
      size_ = next_size_;
      bytes_ = std::make_unique_for_overwrite<char[]>(kInputOffset + size_);
    }
    return get_bytes().subspan(kInputOffset);
  }

  std::string_view commit_input(size_t size, size_t max_size) {
    small_read_count_ = size < size_ / 4 ? small_read_count_ + 1 : 0;
    if (size == size_) next_size_ = std::min(2 * size_, max_size);
    if (small_read_count_ == kMaxSmallReadCount) {
      small_read_count_ = 0;
      next_size_ = std::max(size_ / 2, kMinSize);
    }
    return {&bytes_[kInputOffset], size};
  }

  std::span<char> get_bytes() { return {bytes_.get(), kInputOffset + size_}; }

 private:
  /// Leaves space to decrypt the input within the buffer.
  static constexpr size_t kInputOffset = TlsSession::kMaxRecordBytes;
  static constexpr size_t kMinSize = 8 << 10;
  static constexpr size_t kMaxSmallReadCount = 64;

  std::unique_ptr<char[]> bytes_;
  size_t size_ = 0;
  size_t next_size_ = kMinSize;
  size_t small_read_count_ = 0;
};

class TcpStream final : public Stream {
 public:
  explicit TcpStream(EventLoop& loop) : Stream(loop), socket_(loop.get_io_context()) {}

  tcp::socket& get_socket() { return socket_; }

  /// Prepares the connected socket. `server_name` is empty on the accepting side.
  Future<Status> perform_handshake(TlsContext context, std::string server_name,
                                   HandshakeScheduler scheduler = nullptr) {
    error_code error;
    std::ignore = socket_.set_option(tcp::no_delay(true), error);
    if (!context) co_return Status();
    tls_.emplace(std::move(context), server_name);
    while (true) {
      auto step = scheduler && tls_->has_input() ? schedule_handshake_step(scheduler)
                                                 : make_ready_future(tls_->continue_handshake());
      const Result<bool> is_complete = co_await step;
      // After a failure, the output is the alert that tells the peer why.
      auto sending = send_bytes(tls_->extract_output());
      const Status status = co_await sending;
      if (!is_complete) co_return is_complete.error();
      if (!status || *is_complete) co_return status;
      const Result<std::string_view> input = co_await receive_bytes();
      if (!input) co_return input.error();
      tls_->set_input(*input);
    }
  }

  Future<Status> connect(const tcp::endpoint& endpoint) {
    const Completion completion = make_completion();
    socket_.async_connect(endpoint, completion);
    return completion.promise.get_future();
  }

  Future<Result<std::string_view>> read_some() override {
    return tls_ ? receive_plaintext() : receive_bytes();
  }

  Future<Status> write_all(std::string bytes) override {
    if (!tls_) return send_bytes(std::move(bytes));
    if (tls_->get_record_writer() != nullptr) return write_parts({{bytes}});
    const Status status = tls_->encrypt_bytes(bytes);
    return status ? send_bytes(tls_->extract_output()) : make_ready_future(status);
  }

  Future<Status> write_parts(std::span<const std::string_view> parts) override {
    RecordWriter* const writer = tls_ ? tls_->get_record_writer() : nullptr;
    if (writer == nullptr) return Stream::write_parts(parts);
    // A thread's streams share the buffer, so that it stays in the CPU's cache.
    thread_local std::string buffer;
    const std::string_view records = writer->encrypt_parts(parts, buffer);
    const ssize_t sent_size = ::send(socket_.native_handle(), records.data(), records.size(),
                                     MSG_DONTWAIT | MSG_NOSIGNAL);
    // After an error, this repeats the system call and reports its result.
    Future<Status> sending =
        send_bytes(std::string(records.substr(std::max(sent_size, ssize_t{0}))));
    if (buffer.size() > kMaxRetainedBufferBytes) std::string().swap(buffer);
    return sending;
  }

  void close() override {
    error_code error;
    std::ignore = socket_.close(error);
  }

  void abort_connection() override {
    error_code error;
    std::ignore = socket_.set_option(asio::socket_base::linger(true, 0), error);
    close();
  }

  size_t get_send_queue_bytes() override {
    int byte_count = 0;
    ioctl(socket_.native_handle(), SIOCOUTQ, &byte_count);
    return byte_count;
  }

  [[nodiscard]] SocketAddress get_remote_address() const override {
    error_code error;
    return from_endpoint(socket_.remote_endpoint(error));
  }

  bool is_reusable() override {
    pollfd request{.fd = socket_.native_handle(), .events = POLLIN};
    return socket_.is_open() && !has_unread_tls_input() && poll(&request, 1, 0) == 0;
  }

  bool is_closed() override {
    pollfd request{.fd = socket_.native_handle(), .events = POLLRDHUP};
    return !socket_.is_open() || poll(&request, 1, 0) > 0;
  }

 private:
  /// An Asio completion handler that keeps the stream alive and resolves `promise`.
  struct Completion {
    void operator()(error_code error, const auto&... /*results*/) const {
      promise.resolve(error ? Status(stream->convert_error(error)) : Status());
    }
    std::shared_ptr<TcpStream> stream;
    Promise<Status> promise;
  };

  Future<Result<bool>> schedule_handshake_step(const HandshakeScheduler& scheduler) {
    const Promise<Result<bool>> promise;
    const auto run_step = [this, self = shared_from_this(), promise] {
      promise.resolve(socket_.is_open() ? tls_->continue_handshake()
                                        : convert_error(asio::error::operation_aborted));
    };
    if (!scheduler(get_remote_address(), run_step))
      promise.resolve(convert_error(asio::error::no_buffer_space));
    return promise.get_future();
  }

  [[nodiscard]] bool has_unread_tls_input() const {
    return tls_ && (tls_->has_input() || tls_->get_end_status().has_value());
  }

  Future<Status> send_bytes(std::string bytes) {
    auto owner = std::make_unique<std::string>(std::move(bytes));
    const asio::const_buffer buffer = asio::buffer(*owner);
    const Completion completion = make_completion();
    // The default completion condition would send at most 64 KiB per system call.
    asio::async_write(
        socket_, buffer, [](error_code error, size_t) { return error ? 0 : SIZE_MAX; },
        [completion, owner = std::move(owner)](error_code error, size_t) { completion(error); });
    return completion.promise.get_future();
  }

  Future<Result<std::string_view>> receive_bytes() {
    const Promise<Result<std::string_view>> promise;
    auto handler = [this, self = shared_from_this(), promise](error_code error, size_t size) {
      // Only a close_notify record shows that a TLS stream was not truncated.
      if (error && (tls_ || error != asio::error::eof))
        return promise.resolve(convert_error(error));
      promise.resolve(read_buffer_.commit_input(size, get_max_read_bytes()));
    };
    const std::span<char> input = read_buffer_.prepare_input();
    socket_.async_read_some(asio::buffer(input.data(), input.size()), std::move(handler));
    return promise.get_future();
  }

  Future<Result<std::string_view>> receive_plaintext() {
    while (true) {
      if (has_unread_tls_input()) {
        co_await yield_to_loop();
        if (!socket_.is_open()) co_return convert_error(asio::error::operation_aborted);
      } else {
        const Result<std::string_view> input = co_await receive_bytes();
        if (!input) co_return input;
        tls_->set_input(*input);
      }
      const std::span<char> plaintext = read_buffer_.get_bytes();
      const size_t size = tls_->decrypt_input(plaintext);
      const std::optional<Status>& end_status = tls_->get_end_status();
      if (size == 0 && !end_status) continue;
      if (size == 0 && !*end_status) co_return end_status->error();
      co_return std::string_view(plaintext.data(), size);
    }
  }

  Future<> yield_to_loop() {
    const Promise<> promise;
    asio::post(socket_.get_executor(),
               [self = shared_from_this(), promise] { promise.resolve({}); });
    return promise.get_future();
  }

  Completion make_completion() { return {std::static_pointer_cast<TcpStream>(shared_from_this())}; }

  [[nodiscard]] Error convert_error(error_code error) const {
    return {ErrorCode::kUnknownOutcome, has_timed_out() ? "timed out" : error.message()};
  }

  tcp::socket socket_;
  std::optional<TlsSession> tls_;
  ReadBuffer read_buffer_;
};

using Endpoints = Result<std::vector<SocketAddress>>;

/// Returns the host of "HOST:PORT", without the brackets of an IPv6 address.
std::string get_host(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  return host.starts_with('[') && host.size() > 2 ? host.substr(1, host.size() - 2) : host;
}

/// Starts an attempt whenever the previous one fails or is slow, as in RFC 8305.
class ConnectionRace : public std::enable_shared_from_this<ConnectionRace> {
 public:
  ConnectionRace(EventLoop& loop, std::vector<SocketAddress> addresses, Time deadline)
      : loop_(loop), addresses_(std::move(addresses)), deadline_(deadline) {
    // The address families alternate.
    for (auto next = addresses_.begin() + 1; next < addresses_.end(); ++next) {
      const auto other = std::find_if(next, addresses_.end(), [&](const SocketAddress& address) {
        return address.is_ipv4() != (next - 1)->is_ipv4();
      });
      if (other != addresses_.end()) std::rotate(next, other, other + 1);
    }
  }

  /// Resolves with the first stream that connects, or else the last failure.
  Future<Result<StreamPointer>> run() {
    start_attempt();
    return promise_.get_future();
  }

 private:
  void start_attempt() {
    const size_t index = streams_.size();
    if (has_winner_ || index == addresses_.size()) return;
    const auto stream = streams_.emplace_back(std::make_shared<TcpStream>(loop_));
    const auto self = shared_from_this();
    stream->set_deadline(deadline_);
    stream->connect(to_endpoint<tcp::endpoint>(addresses_[index]))
        .then([self, stream](const Status& status) { self->finish_attempt(stream, status); });
    if (index + 1 == addresses_.size()) return;
    loop_.schedule_after(kConnectionAttemptDelay, [self, index] {
      if (self->streams_.size() == index + 1) self->start_attempt();
    });
  }

  void finish_attempt(const std::shared_ptr<TcpStream>& stream, const Status& status) {
    if (has_winner_) return;
    if (!status) {
      if (++failure_count_ == addresses_.size()) promise_.resolve(status.error());
      return start_attempt();
    }
    has_winner_ = true;
    for (const std::shared_ptr<TcpStream>& other : std::exchange(streams_, {})) {
      if (other != stream) other->close();
    }
    stream->set_deadline(Time::max());
    promise_.resolve(StreamPointer(stream));
  }

  EventLoop& loop_;
  std::vector<SocketAddress> addresses_;
  const Time deadline_;
  std::vector<std::shared_ptr<TcpStream>> streams_;
  size_t failure_count_ = 0;
  bool has_winner_ = false;
  Promise<Result<StreamPointer>> promise_;
};

class TcpConnector final : public Connector {
 public:
  explicit TcpConnector(EventLoop& loop) : loop_(loop) {}

  Future<Result<StreamPointer>> connect(std::string address, TlsContext tls,
                                        Time deadline) override {
    const Endpoints endpoints = co_await resolve_address(loop_, address, deadline);
    Result<StreamPointer> stream = endpoints ? Result<StreamPointer>(nullptr) : endpoints.error();
    if (stream) stream = co_await connect_to_any(loop_, *endpoints, deadline);
    Status status = stream ? Status() : stream.error();
    if (status) {
      auto& tcp_stream = static_cast<TcpStream&>(**stream);
      tcp_stream.set_deadline(deadline);
      status = co_await tcp_stream.perform_handshake(tls, get_host(address));
      tcp_stream.set_deadline(Time::max());
      if (status) co_return stream;
    }
    co_return Error{ErrorCode::kUnavailable,
                    fmt::format("cannot connect to {}: {}", address, status.error().message)};
  }

 private:
  EventLoop& loop_;
};

/// The part of a listener that its pending operations keep alive.
struct Acceptor : std::enable_shared_from_this<Acceptor> {
  Acceptor(EventLoop& loop, TlsContext tls, StreamHandler handler)
      : loop(loop), tls(std::move(tls)), handler(std::move(handler)) {}

  void accept_next() {
    const auto stream = std::make_shared<TcpStream>(loop);
    socket.async_accept(
        stream->get_socket(), [this, self = shared_from_this(), stream](error_code error) {
          if (!socket.is_open()) return;
          if (error) {
            log_warning("cannot accept a connection: {}", error.message());
            return loop.schedule_after(kAcceptRetryDelay, [self] { self->accept_next(); });
          }
          accept_next();
          start_stream(stream);
        });
  }

  void start_stream(const std::shared_ptr<TcpStream>& stream) {
    stream->set_deadline(loop.now() + kHandshakeTimeout);
    stream->perform_handshake(tls, "", handshake_scheduler)
        .then([self = shared_from_this(), stream](const Status& status) {
          stream->set_deadline(Time::max());
          if (status && self->socket.is_open()) self->handler(stream);
        });
  }

  EventLoop& loop;
  TlsContext tls;
  StreamHandler handler;
  HandshakeScheduler handshake_scheduler;
  tcp::acceptor socket{loop.get_io_context()};
};

class TcpListener final : public Listener {
 public:
  explicit TcpListener(std::shared_ptr<Acceptor> acceptor) : acceptor_(std::move(acceptor)) {}
  ~TcpListener() override { acceptor_->socket.close(); }

  [[nodiscard]] SocketAddress get_address() const override {
    return from_endpoint(acceptor_->socket.local_endpoint());
  }

 private:
  std::shared_ptr<Acceptor> acceptor_;
};

}  // namespace

Future<Endpoints> resolve_address(EventLoop& loop, std::string address, Time deadline) {
  if (const Result<SocketAddress> literal = parse_socket_address(address)) {
    std::optional<Nat64Prefix> prefix;
    if (needs_nat64(*literal)) prefix = co_await discover_nat64_prefix(loop, deadline);
    co_return std::vector(1, prefix ? prefix->embed_address(*literal) : *literal);
  }
  const Result<SocketAddress> wildcard =
      parse_socket_address("0.0.0.0:" + address.substr(address.rfind(':') + 1));
  if (!wildcard) co_return Error{ErrorCode::kInvalidArgument, "the port is not from 0 to 65535"};
  Future<Endpoints> pending_endpoints = resolve_host(loop, get_host(address), deadline);
  Endpoints endpoints = co_await pending_endpoints;
  if (!endpoints) co_return endpoints;
  for (SocketAddress& endpoint : *endpoints) endpoint.port = wildcard->port;
  co_return endpoints;
}

std::shared_ptr<Connector> create_tcp_connector(EventLoop& loop) {
  return std::make_shared<TcpConnector>(loop);
}

Future<Result<StreamPointer>> connect_to_any(EventLoop& loop, std::vector<SocketAddress> addresses,
                                             Time deadline) {
  return std::make_shared<ConnectionRace>(loop, std::move(addresses), deadline)->run();
}

std::unique_ptr<Listener> accept_tcp(EventLoop& loop, int socket, TlsContext tls,
                                     StreamHandler handler,
                                     HandshakeScheduler handshake_scheduler) {
  // A client could otherwise choose ffdhe8192, which blocks the thread for several ticks.
  if (tls && handshake_scheduler)
    CUCKOO_CHECK(SSL_CTX_set1_groups_list(tls.get(), "X25519:P-256:P-384") == 1);
  const auto acceptor = std::make_shared<Acceptor>(loop, std::move(tls), std::move(handler));
  acceptor->handshake_scheduler = std::move(handshake_scheduler);
  acceptor->socket.assign(get_bound_address(socket).is_ipv4() ? tcp::v4() : tcp::v6(), socket);
  acceptor->accept_next();
  return std::make_unique<TcpListener>(acceptor);
}

Result<std::unique_ptr<Listener>> listen_tcp(EventLoop& loop, const SocketAddress& address,
                                             TlsContext tls, StreamHandler handler) {
  Result<FileDescriptor> socket = bind_socket(IpProtocol::kTcp, address, false);
  if (!socket) return socket.error();
  return accept_tcp(loop, socket->release(), std::move(tls), std::move(handler));
}

}  // namespace cuckoo::platform
