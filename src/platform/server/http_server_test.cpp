#include "platform/server/http_server.h"

#include <gmock/gmock.h>

#include "platform/http_client.h"
#include "platform/server/connection_table.h"
#include "platform/test_port_reservation.h"
#include "tests/known_issue.h"

namespace cuckoo::platform {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

/// The parameter is the address to listen on.
class HttpTest : public testing::TestWithParam<const char*> {
 public:
  void SetUp() override {
    options.address = *parse_socket_address(GetParam());
    if (!options.address.is_ipv4() && !platform::listen_tcp(loop, options.address, nullptr, {})) {
      GTEST_SKIP() << "this machine has no IPv6 loopback";
    }
    port_reservation = reserve_tcp_port(options.address);
    start_server();
  }

  void start_server() {
    server.reset();
    server = std::move(*start_http_server(
        loop, options, [this](http::Request request) { return handler(std::move(request)); }));
    options.address = server->get_address();
    origin = "http://" + format_socket_address(options.address);
  }

  void set_response(const http::Response& response) {
    handler = [response](const http::Request&) { return make_ready_future(response); };
  }

  Result<http::Response> send_request(const http::Request& request, Duration timeout = 30s) {
    return loop.run_until_ready(client->send_request(origin, request, timeout));
  }

  /// Returns what the server sends until the reply contains `last_text` or the stream ends.
  std::string exchange_bytes(const std::string& bytes, const std::string& last_text) {
    const auto connector = platform::create_tcp_connector(loop);
    const platform::StreamPointer stream = *loop.run_until_ready(
        connector->connect(format_socket_address(options.address), nullptr, Time::max()));
    EXPECT_TRUE(loop.run_until_ready(stream->write_all(bytes)));
    std::string reply;
    while (reply.find(last_text) == std::string::npos) {
      const Result<std::string_view> part = loop.run_until_ready(stream->read_some());
      if (!part || part->empty()) break;
      reply += *part;
    }
    return reply;
  }

  platform::EventLoop loop;
  FileDescriptor port_reservation;
  HttpServerOptions options{.max_body_bytes = 200000};
  http::Handler handler = [](const http::Request& request) {
    return make_ready_future(http::Response{201,
                                            {{"echo", http::get_header(request.headers, "x-name")}},
                                            request.target + request.body});
  };
  std::unique_ptr<platform::Listener> server;
  std::unique_ptr<http::Client> client = std::move(*platform::create_http_client(loop));
  std::string origin;
};

http::BodyReader create_part_reader(std::vector<Result<std::string>> parts) {
  return [parts = std::move(parts), index = 0]() mutable {
    return make_ready_future(parts.at(index++));
  };
}

TEST_P(HttpTest, ReportsTheAddressThatItListensOn) {
  SocketAddress expected_address = options.address = *parse_socket_address(GetParam());
  ASSERT_EQ(expected_address.port, 0);
  start_server();
  expected_address.port = server->get_address().port;
  EXPECT_NE(expected_address.port, 0);
  EXPECT_EQ(format_socket_address(server->get_address()), format_socket_address(expected_address));
  const auto response = send_request({"GET", "/address"});
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(response->body, "/address");
}

TEST_P(HttpTest, DiscardsTheUnsentBytesOfABodyWhoseAccessHasEnded) {
  // The kernel takes the first body whole, and the server blocks in the second.
  for (const size_t body_bytes : {size_t{1} << 20, size_t{64} << 20}) {
    for (const char* connection : {"close", "keep-alive"}) {
      const Promise<> check_end;
      set_response(
          {.body_reader = create_part_reader({std::string(body_bytes, 'x'), std::string()}),
           .await_access_check = [&](const std::function<bool()>&) -> Future<Status> {
             co_await loop.sleep_for(50ms);
             check_end.resolve({});
             co_return Error{ErrorCode::kPermissionDenied, "revoked"};
           }});
      const auto connector = platform::create_tcp_connector(loop);
      const platform::StreamPointer stream = *loop.run_until_ready(
          connector->connect(format_socket_address(options.address), nullptr, Time::max()));
      ASSERT_TRUE(loop.run_until_ready(stream->write_all(
          std::string("GET / HTTP/1.1\r\nHost: x\r\nConnection: ") + connection + "\r\n\r\n")));
      loop.run_until_ready(check_end.get_future());
      size_t received_bytes = 0;
      while (received_bytes < body_bytes) {
        const Result<std::string_view> part = loop.run_until_ready(stream->read_some());
        if (!part || part->empty()) break;
        received_bytes += part->size();
      }
      // The receive buffer had some of it.
      EXPECT_LT(received_bytes, size_t{1} << 20) << connection;
    }
  }
}

TEST_P(HttpTest, CarriesRequestsOverOneConnection) {
  options.max_connections = 1;
  start_server();
  for (const size_t size : {0, 5, 200000}) {
    const std::string body(size, 'x');
    auto response = send_request({"POST", "/a?b", {{"X-Name", "value"}}, body});
    ASSERT_TRUE(response) << response.error().message;
    EXPECT_EQ(response->status, 201);
    EXPECT_EQ(response->headers["echo"], "value");
    EXPECT_EQ(response->body, "/a?b" + body);
  }
  EXPECT_THAT(exchange_bytes("GET / HTTP/1.1\r\n\r\n", "}}"), StartsWith("HTTP/1.1 503"));
}

TEST_P(HttpTest, ClientSkipsAnInterimResponse) {
  // The server answers the header with 100, because its first read cannot have all of this body.
  const std::string body(options.max_body_bytes, 'x');
  const auto response = send_request({"POST", "/first", {{"expect", "100-continue"}}, body});
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(response->status, 201);
  EXPECT_TRUE(send_request({"GET", "/second"})->body == "/second");
}

TEST_P(HttpTest, StreamsAnAudioBodyWhateverTheCaseOfItsType) {
  handler = [](const http::Request& request) {
    return make_ready_future(http::Response{.body = request.body_reader ? "streamed" : "buffered"});
  };
  EXPECT_EQ(send_request({"POST", "/", {{"content-type", "Audio/MPEG"}}, "x"})->body, "streamed");
}

TEST_P(HttpTest, SendsTheDate) {
  EXPECT_THAT(
      send_request({})->headers["date"],
      testing::MatchesRegex("[A-Z][a-z]{2}, [0-9]{2} [A-Z][a-z]{2} 2[0-9]{3} [0-9:]{8} GMT"));
}

TEST_P(HttpTest, BuffersOnlyASmallBodyByDefault) {
  options.max_body_bytes = HttpServerOptions().max_body_bytes;
  start_server();
  const std::string header = "POST / HTTP/1.1\r\ncontent-length: 1048576\r\n\r\n";
  EXPECT_THAT(exchange_bytes(header + std::string(17 << 10, 'x'), "}}"),
              StartsWith("HTTP/1.1 413"));
}

TEST_P(HttpTest, TellsTheHandlerOfAnAbandonedRequest) {
  const Promise<http::Response> response;
  const Promise<http::Request> received;
  handler = [&](http::Request request) {
    received.resolve(std::move(request));
    return response.get_future();
  };
  const StreamPointer stream = *loop.run_until_ready(create_tcp_connector(loop)->connect(
      format_socket_address(options.address), nullptr, Time::max()));
  ASSERT_TRUE(loop.run_until_ready(stream->write_all("GET / HTTP/1.1\r\n\r\n")));
  const http::Request request = loop.run_until_ready(received.get_future());
  ASSERT_TRUE(loop.run_until_ready(stream->write_all("GET /pipelined HTTP/1.1\r\n\r\n")));
  EXPECT_FALSE(request.is_abandoned());
  stream->close();
  const Time deadline = loop.now() + 30s;
  while (!request.is_abandoned() && loop.now() < deadline)
    loop.run_until_ready(loop.sleep_for(1ms));
  EXPECT_TRUE(request.is_abandoned());
}

TEST_P(HttpTest, ClientWithTheMostConnectionsLosesOneToAnotherClient) {
  ConnectionTable table(3);
  std::vector<StreamPointer> streams;
  const auto insert_stream = [&](const char* client_address) {
    streams.push_back(*loop.run_until_ready(create_tcp_connector(loop)->connect(
        format_socket_address(options.address), nullptr, Time::max())));
    return table.insert_stream(get_client_id(*parse_socket_address(client_address)),
                               streams.back());
  };
  EXPECT_TRUE(insert_stream("[2001:db8::1]:1") && insert_stream("[2001:db8::2]:1") &&
              insert_stream("[2001:db8::3]:1"));
  EXPECT_FALSE(insert_stream("[2001:db8::4]:1"));
  EXPECT_TRUE(insert_stream("192.0.2.1:1"));
  EXPECT_TRUE(streams[0]->is_closed());
  EXPECT_FALSE(streams[1]->is_closed());
  EXPECT_FALSE(insert_stream("192.0.2.1:2"));
}

TEST_P(HttpTest, OmitsTheBodyForHead) {
  auto response = send_request({"HEAD", "/four"});
  EXPECT_EQ(response->headers["content-length"], "5");
  EXPECT_EQ(response->body, "");
  EXPECT_EQ(send_request({})->body, "/");
}

TEST_P(HttpTest, ServesPipelinedAndChunkedRequests) {
  const std::string reply = exchange_bytes(
      "POST /1 HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"
      "GET /2 HTTP/1.1\r\n\r\n",
      "\r\n/2");
  EXPECT_THAT(reply, HasSubstr("\r\n\r\n/1abcHTTP/1.1 201"));
  EXPECT_THAT(reply, testing::EndsWith("/2"));
}

TEST_P(HttpTest, RefusesOversizedAndMalformedRequests) {
  EXPECT_EQ(send_request({"POST", "/", {}, std::string(5000000, 'x')})->status, 413);
  EXPECT_EQ(send_request({"GET", "/" + std::string(20000, 'x')})->status, 413);
  EXPECT_THAT(exchange_bytes("not http\r\n\r\n", "}}"), StartsWith("HTTP/1.1 400"));
}

TEST_P(HttpTest, SendsNoHeaderWithALineBreak) {
  const http::Headers headers{{"name", "a\r\nother: b"}};
  EXPECT_TRUE(send_request({.headers = headers}).has_error(ErrorCode::kInvalidArgument));
  set_response({.headers = headers});
  EXPECT_FALSE(send_request({}));
}

TEST_P(HttpTest, ClosesAStalledRequest) {
  options.io_timeout = 20ms;
  start_server();
  EXPECT_EQ(exchange_bytes("GET / HT", "HTTP"), "");
}

TEST_P(HttpTest, ClosesADownloadOnlyIfItsClientStopsReading) {
  constexpr size_t kBodyBytes = 32 << 20;
  options.io_timeout = 1s;
  start_server();
  set_response({.body = std::string(kBodyBytes, 'x')});
  // At the shorter interval, the socket does not become writable within io_timeout.
  for (const Duration read_interval : {Duration(20ms), Duration(5s)}) {
    const StreamPointer stream = *loop.run_until_ready(create_tcp_connector(loop)->connect(
        format_socket_address(options.address), nullptr, Time::max()));
    stream->set_max_read_bytes(8 << 10);
    ASSERT_TRUE(loop.run_until_ready(stream->write_all("GET / HTTP/1.0\r\n\r\n")));
    size_t byte_count = 0;
    for (Duration slept{};; slept += read_interval) {
      const Result<std::string_view> part = loop.run_until_ready(stream->read_some());
      if (!part || part->empty()) break;
      byte_count += part->size();
      if (slept < 2s) loop.run_until_ready(loop.sleep_for(read_interval));
    }
    EXPECT_EQ(byte_count > kBodyBytes, read_interval < options.io_timeout) << byte_count;
  }
}

// The client reads steadily, so it should get the whole body. Its
// kernel reports no progress, because it reopens the receive window only in steps of 64 KiB or
// more.
TEST_P(HttpTest, CutsADownloadThatIsReadSlowerThanOneWindowUpdatePerTimeout) {
  constexpr size_t kBodyBytes = 32 << 20;
  options.io_timeout = 1s;
  start_server();
  set_response({.body = std::string(kBodyBytes, 'x')});
  const StreamPointer stream = *loop.run_until_ready(create_tcp_connector(loop)->connect(
      format_socket_address(options.address), nullptr, Time::max()));
  stream->set_max_read_bytes(8 << 10);
  ASSERT_TRUE(loop.run_until_ready(stream->write_all("GET / HTTP/1.0\r\n\r\n")));
  size_t byte_count = 0;
  for (int read_count = 0;; ++read_count) {
    const Result<std::string_view> part = loop.run_until_ready(stream->read_some());
    if (!part || part->empty()) break;
    byte_count += part->size();
    if (read_count < 8) loop.run_until_ready(loop.sleep_for(options.io_timeout / 2));
  }
  EXPECT_KNOWN_ISSUE("MISS-21", EXPECT_GE(byte_count, kBodyBytes));
}

TEST_P(HttpTest, TellsTheHandlerIfTheClientNeedsALength) {
  handler = [](const http::Request& request) {
    return make_ready_future(http::Response{.body = request.needs_content_length ? "yes!" : "no!"});
  };
  EXPECT_TRUE(exchange_bytes("GET / HTTP/1.0\r\n\r\n", "!").ends_with("yes!"));
  EXPECT_EQ(send_request({})->body, "no!");
}

TEST_P(HttpTest, ReportsATruncatedStreamedBody) {
  set_response({.body_reader = create_part_reader({{"ab"}, {"c"}, {""}})});
  EXPECT_EQ(send_request({})->body, "abc");
  set_response({.body_reader = create_part_reader({{"ab"}, Error{}})});
  EXPECT_TRUE(send_request({}).has_error(ErrorCode::kUnknownOutcome));
}

TEST_P(HttpTest, DestroysTheReaderOfAnAbandonedStream) {
  const Promise<> destroyed;
  handler = [&](const http::Request&) {
    const std::shared_ptr<void> guard(nullptr, [destroyed](void*) { destroyed.resolve({}); });
    return make_ready_future(http::Response{
        .body_reader = [guard] { return make_ready_future<Result<std::string>>({"part"}); }});
  };
  Result<http::Response> response = loop.run_until_ready(client->open_stream(origin, {}, 30s, 30s));
  EXPECT_THAT(*loop.run_until_ready(response->body_reader()), StartsWith("part"));
  response->body_reader();
  response->body_reader = nullptr;
  loop.run_until_ready(destroyed.get_future());
}

TEST_P(HttpTest, DistinguishesUnsentRequestsFromUnknownOutcomes) {
  EXPECT_TRUE(send_request({}));
  start_server();
  EXPECT_TRUE(send_request({})) << "the closed connection must not be reused";
  const Promise<http::Response> response;
  handler = [&](const http::Request&) { return response.get_future(); };
  EXPECT_TRUE(send_request({}, 50ms).has_error(ErrorCode::kUnknownOutcome));
  server.reset();
  EXPECT_TRUE(send_request({}).has_error(ErrorCode::kUnavailable));
}

INSTANTIATE_TEST_SUITE_P(Families, HttpTest, testing::Values("127.0.0.1:0", "[::1]:0"),
                         [](const auto& info) { return info.index == 0 ? "Ipv4" : "Ipv6"; });

}  // namespace
}  // namespace cuckoo::platform
