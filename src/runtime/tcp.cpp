#include "runtime/tcp.h"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>

#include "common/log.h"
#include "runtime/native_address.h"

namespace cuckoo::runtime {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr size_t kReadBufferBytes = 16 << 10;  // The largest TLS record.

class TcpStream final : public Stream {
 public:
  explicit TcpStream(EventLoop& loop) : Stream(loop), socket_(loop.get_io_context()) {}

  tcp::socket& get_socket() { return socket_; }

  /// Prepares the connected socket. `server_name` is empty on the accepting side.
  Future<Status> perform_handshake(const TlsContext& context, const std::string& server_name) {
    error_code error;
    std::ignore = socket_.set_option(tcp::no_delay(true), error);
    if (!context) return make_ready_future(Status());
    tls_context_ = context;
    SSL* session = tls_.emplace(socket_, SSL_new(context.get())).native_handle();
    if (!server_name.empty() &&
        X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), server_name.c_str()) != 1) {
      SSL_set1_host(session, server_name.c_str());
      SSL_set_tlsext_host_name(session, server_name.c_str());
    }
    const Completion completion = make_completion();
    tls_->async_handshake(server_name.empty() ? TlsStream::server : TlsStream::client, completion);
    return completion.promise.get_future();
  }

  Future<Status> connect(const std::vector<tcp::endpoint>& endpoints) {
    const Completion completion = make_completion();
    asio::async_connect(socket_, endpoints, completion);
    return completion.promise.get_future();
  }

  Future<Result<std::string_view>> read_some() override {
    const Promise<Result<std::string_view>> promise;
    auto handler = [this, self = shared_from_this(), promise](error_code error, size_t size) {
      if (error && error != asio::error::eof) return promise.resolve(convert_error(error));
      promise.resolve(std::string_view(read_buffer_.data(), size));
    };
    if (tls_) {
      tls_->async_read_some(asio::buffer(read_buffer_), std::move(handler));
    } else {
      socket_.async_read_some(asio::buffer(read_buffer_), std::move(handler));
    }
    return promise.get_future();
  }

  Future<Status> write_all(std::string bytes) override {
    write_buffer_ = std::move(bytes);
    if (tls_ && !encrypt_write_buffer()) {
      return make_ready_future(Status(Error{ErrorCode::kUnknownOutcome, "the TLS session failed"}));
    }
    const Completion completion = make_completion();
    asio::async_write(socket_, asio::buffer(write_buffer_), completion);
    return completion.promise.get_future();
  }

  void close() override {
    error_code error;
    std::ignore = socket_.close(error);
  }

  [[nodiscard]] SocketAddress get_remote_address() const override {
    error_code error;
    return from_endpoint(socket_.remote_endpoint(error));
  }

  bool is_reusable() override {
    pollfd request{.fd = socket_.native_handle(), .events = POLLIN};
    return socket_.is_open() && poll(&request, 1, 0) == 0;
  }

 private:
  using TlsStream = asio::ssl::stream<tcp::socket&>;

  /// An Asio completion handler that keeps the stream alive and resolves `promise`.
  struct Completion {
    void operator()(error_code error, const auto&... /*results*/) const {
      promise.resolve(error ? Status(stream->convert_error(error)) : Status());
    }
    std::shared_ptr<TcpStream> stream;
    Promise<Status> promise;
  };

  /// Asio would send each 16 kB record with a system call of its own.
  bool encrypt_write_buffer() {
    SSL* session = tls_->native_handle();
    if (SSL_get_wbio(session) == SSL_get_rbio(session))
      SSL_set0_wbio(session, BIO_new(BIO_s_mem()));
    const std::string plaintext = std::exchange(write_buffer_, {});
    write_buffer_.reserve(plaintext.size() + plaintext.size() / 64);
    // Asio enables partial writes, so each call writes one record, whose size the peer can limit.
    for (size_t offset = 0, size = 0; offset < plaintext.size(); offset += size) {
      if (SSL_write_ex(session, &plaintext[offset], plaintext.size() - offset, &size) != 1)
        return false;
      char* record = nullptr;
      const auto record_size = BIO_get_mem_data(SSL_get_wbio(session), &record);
      write_buffer_.append(record, record_size);
      BIO_reset(SSL_get_wbio(session));
    }
    return true;
  }

  Completion make_completion() { return {std::static_pointer_cast<TcpStream>(shared_from_this())}; }

  [[nodiscard]] Error convert_error(error_code error) const {
    return {ErrorCode::kUnknownOutcome, has_timed_out() ? "timed out" : error.message()};
  }

  tcp::socket socket_;
  TlsContext tls_context_;
  std::optional<TlsStream> tls_;
  std::string write_buffer_;
  std::array<char, kReadBufferBytes> read_buffer_;
};

using Endpoints = Result<std::vector<tcp::endpoint>>;

/// Returns the host of "HOST:PORT", without the brackets of an IPv6 address.
std::string get_host(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  return host.starts_with('[') && host.size() > 2 ? host.substr(1, host.size() - 2) : host;
}

Future<Endpoints> resolve_address(EventLoop& loop, const std::string& address, Time deadline) {
  const Promise<Endpoints> promise;
  if (const Result<SocketAddress> literal = parse_socket_address(address)) {
    promise.resolve(std::vector{to_endpoint<tcp::endpoint>(*literal)});
    return promise.get_future();
  }
  const auto resolver = std::make_shared<tcp::resolver>(loop.get_io_context());
  resolver->async_resolve(
      get_host(address), address.substr(address.rfind(':') + 1), tcp::resolver::numeric_service,
      [resolver, promise](error_code error, const tcp::resolver::results_type& results) {
        if (error) return promise.resolve(Error{ErrorCode::kUnavailable, error.message()});
        promise.resolve(std::vector<tcp::endpoint>(results.begin(), results.end()));
      });
  loop.schedule_at(deadline, [promise] {
    promise.resolve(Error{ErrorCode::kUnavailable, "name resolution timed out"});
  });
  return promise.get_future();
}

class TcpConnector final : public Connector {
 public:
  explicit TcpConnector(EventLoop& loop) : loop_(loop) {}

  Future<Result<StreamPointer>> connect(std::string address, TlsContext tls,
                                        Time deadline) override {
    const auto stream = std::make_shared<TcpStream>(loop_);
    const Endpoints endpoints = co_await resolve_address(loop_, address, deadline);
    Status status = endpoints ? Status() : endpoints.error();
    stream->set_deadline(deadline);
    if (status) status = co_await stream->connect(*endpoints);
    if (status) status = co_await stream->perform_handshake(tls, get_host(address));
    stream->set_deadline(Time::max());
    if (status) co_return StreamPointer(stream);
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
    stream->perform_handshake(tls, "").then(
        [self = shared_from_this(), stream](const Status& status) {
          stream->set_deadline(Time::max());
          if (status && self->socket.is_open()) self->handler(stream);
        });
  }

  EventLoop& loop;
  TlsContext tls;
  StreamHandler handler;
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

std::shared_ptr<Connector> create_tcp_connector(EventLoop& loop) {
  return std::make_shared<TcpConnector>(loop);
}

Result<std::unique_ptr<Listener>> listen_tcp(EventLoop& loop, const SocketAddress& address,
                                             TlsContext tls, StreamHandler handler) {
  const auto acceptor = std::make_shared<Acceptor>(loop, std::move(tls), std::move(handler));
  try {
    acceptor->socket = tcp::acceptor(loop.get_io_context(), to_endpoint<tcp::endpoint>(address));
  } catch (const boost::system::system_error& error) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("cannot listen on TCP {}: {}", format_socket_address(address),
                             error.code().message())};
  }
  acceptor->accept_next();
  return std::unique_ptr<Listener>(std::make_unique<TcpListener>(acceptor));
}

}  // namespace cuckoo::runtime
