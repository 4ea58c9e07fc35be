#include "platform/http_codec.h"

#include <algorithm>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/text.h"

namespace cuckoo::platform {
namespace {

namespace beast = boost::beast;

constexpr uint32_t kMaxHeaderBytes = 16 << 10;

/// A string body that does not reserve the length that the peer announces.
struct GrowingBody : beast::http::string_body {
  struct reader : beast::http::string_body::reader {  // NOLINT(readability-identifier-naming)
    using beast::http::string_body::reader::reader;
    void init(const boost::optional<uint64_t>& /*length*/, beast::error_code& error) { error = {}; }
  };
};

template <bool kIsRequest>
using BeastParser = beast::http::parser<kIsRequest, GrowingBody>;

std::string normalize_header_value(beast::http::field name, const std::string& value) {
  switch (name) {
    case beast::http::field::accept:
    case beast::http::field::accept_encoding:
    case beast::http::field::content_type:
    case beast::http::field::expect:
    case beast::http::field::range:
      return http::to_lower_case(value);
    default:
      return value;
  }
}

template <bool kIsRequest>
void copy_headers(const BeastParser<kIsRequest>& parser, HttpParser::Message& message) {
  if constexpr (kIsRequest) {
    message.method = parser.get().method_string();
    message.target = parser.get().target();
  } else {
    message.status = parser.get().result_int();
  }
  for (const auto& field : parser.get()) {
    std::string& value = message.headers[http::to_lower_case(field.name_string())];
    value += (value.empty() ? "" : ", ") + normalize_header_value(field.name(), field.value());
  }
  message.is_http_1_1 = parser.get().version() == 11;
  message.keeps_alive = message.is_http_1_1 && parser.keep_alive();
  message.has_headers = true;
}

template <bool kIsRequest>
auto create_parse_step(uint64_t max_body_bytes, bool skips_body) {
  const auto parser = std::make_shared<BeastParser<kIsRequest>>();
  parser->header_limit(kMaxHeaderBytes);
  parser->body_limit(max_body_bytes);
  parser->skip(skips_body);
  return [parser](std::string_view input, HttpParser::Message& message) -> Result<size_t> {
    beast::error_code error;
    size_t used_bytes = 0;
    if (input.empty()) {
      parser->put_eof(error);
    } else {
      used_bytes = parser->put(boost::asio::buffer(input), error);
    }
    if (error == beast::http::error::body_limit || error == beast::http::error::header_limit) {
      return Error{ErrorCode::kNoCapacity, error.message()};
    }
    if (error && error != beast::http::error::need_more) {
      return Error{ErrorCode::kInvalidArgument, "malformed HTTP message: " + error.message()};
    }
    if (parser->is_header_done() && !message.has_headers) copy_headers(*parser, message);
    message.body += parser->get().body();
    parser->get().body().clear();
    message.is_complete = parser->is_done();
    return used_bytes;
  };
}

}  // namespace

void HttpParser::start_message(Kind kind, uint64_t max_body_bytes) {
  message_ = {};
  if (kind == Kind::kRequest) {
    parse_step_ = create_parse_step<true>(max_body_bytes, false);
  } else {
    parse_step_ = create_parse_step<false>(max_body_bytes, kind == Kind::kResponseToHead);
  }
}

Status HttpParser::parse_input(std::string_view bytes) {
  input_ += bytes;
  std::string_view remaining = input_;
  while (!remaining.empty() && !message_.is_complete) {
    const Result<size_t> used_bytes = parse_step_(remaining, message_);
    if (!used_bytes) return used_bytes.error();
    if (*used_bytes == 0) break;
    remaining.remove_prefix(*used_bytes);
  }
  input_.erase(0, input_.size() - remaining.size());
  // Beast does not limit the length of a chunk's header line.
  if (!message_.is_complete && input_.size() > kMaxHeaderBytes) {
    return Error{ErrorCode::kNoCapacity, "header limit exceeded"};
  }
  return {};
}

Future<Status> HttpParser::read_input(Stream& stream) {
  const auto get_progress = [this] {
    return std::tuple(message_.has_headers, message_.body.size(), message_.is_complete);
  };
  const auto initial_progress = get_progress();
  Status status = parse_input("");
  while (status && get_progress() == initial_progress) {
    const Result<std::string_view> bytes = co_await stream.read_some();
    if (!bytes) co_return bytes.error();
    if (!bytes->empty()) {
      status = parse_input(*bytes);
    } else if (!message_.has_headers || !parse_step_("", message_)) {
      status = Error{ErrorCode::kUnknownOutcome, "the peer closed the connection"};
    }
  }
  co_return status;
}

Result<std::string> format_http_header(std::string_view start_line, const http::Headers& headers) {
  const auto is_one_line = [](std::string_view text) {
    return text.find_first_of(std::string_view("\r\n\0", 3)) == std::string_view::npos;
  };
  if (!is_one_line(start_line)) {
    return Error{ErrorCode::kInvalidArgument, "the HTTP request target contains a line break"};
  }
  std::string text(start_line);
  for (const auto& [name, value] : headers) {
    if (!is_one_line(name) || !is_one_line(value)) {
      return Error{ErrorCode::kInvalidArgument,
                   "HTTP header " + quote_text(name) + " contains a line break"};
    }
    text.append("\r\n").append(name).append(": ").append(value);
  }
  return text + "\r\n\r\n";
}

}  // namespace cuckoo::platform
