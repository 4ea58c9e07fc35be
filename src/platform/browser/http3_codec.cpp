#include "platform/browser/http3_codec.h"

#include <nghttp3/nghttp3.h>

#include <map>
#include <memory>

#include "base/check.h"
#include "platform/browser/quic_frames.h"

namespace cuckoo::platform {
namespace {

using namespace std::string_view_literals;

constexpr uint64_t kDataFrameType = 0;
constexpr uint64_t kHeadersFrameType = 1;

std::string release_buffer(nghttp3_rcbuf* buffer) {
  const nghttp3_vec bytes = nghttp3_rcbuf_get_buf(buffer);
  std::string text(as_string_view({bytes.base, bytes.len}));
  nghttp3_rcbuf_decref(buffer);
  return text;
}

/// The server's settings allow no dynamic table, so each field section stands alone.
std::optional<std::map<std::string, std::string>> decode_fields(ByteSpan section) {
  nghttp3_qpack_decoder* decoder = nullptr;
  nghttp3_qpack_stream_context* context = nullptr;
  CUCKOO_CHECK(nghttp3_qpack_decoder_new(&decoder, 0, 0, nghttp3_mem_default()) == 0 &&
               nghttp3_qpack_stream_context_new(&context, 0, nghttp3_mem_default()) == 0);
  const std::shared_ptr<void> decoder_owner(decoder, nghttp3_qpack_decoder_del);
  const std::shared_ptr<void> context_owner(context, nghttp3_qpack_stream_context_del);
  std::map<std::string, std::string> fields;
  while (true) {
    nghttp3_qpack_nv field{};
    uint8_t flags = 0;
    const nghttp3_ssize size = nghttp3_qpack_decoder_read_request(
        decoder, context, &field, &flags, section.data(), section.size(), 1);
    if (size < 0) return std::nullopt;
    if ((flags & NGHTTP3_QPACK_DECODE_FLAG_FINAL) != 0) return fields;
    if ((flags & NGHTTP3_QPACK_DECODE_FLAG_EMIT) == 0) return std::nullopt;
    fields.emplace(release_buffer(field.name), release_buffer(field.value));
    section = section.subspan(size);
  }
}

}  // namespace

ByteSpan get_server_control_stream() {
  return as_byte_span(
      "\x00"                      // The stream's type.
      "\x04\x09"                  // SETTINGS.
      "\x08\x01"                  // Extended CONNECT.
      "\x33\x01"                  // HTTP datagrams.
      "\xAB\x60\x37\x42\x01"sv);  // WebTransport, draft 02.
}

ByteSpan get_session_acceptance() {
  return as_byte_span(
      "\x01\x29\x00\x00"  // HEADERS, without a dynamic table.
      "\xD9"              // :status 200.
      "\x27\x15"
      "sec-webtransport-http3-draft\x07"
      "draft02"sv);
}

Result<std::optional<std::string>> parse_session_request(ByteSpan bytes) {
  while (true) {
    const std::optional<uint64_t> type = consume_quic_integer(bytes);
    const std::optional<uint64_t> size = type ? consume_quic_integer(bytes) : std::nullopt;
    if (type == kDataFrameType || size > kMaxHttp3StreamBytes)
      return Error{ErrorCode::kInvalidArgument, "a frame is too long or precedes HEADERS"};
    if (!size || *size > bytes.size()) return {std::nullopt};
    if (type != kHeadersFrameType) {
      bytes = bytes.subspan(*size);
      continue;
    }
    auto fields = decode_fields(bytes.first(*size));
    if (!fields || (*fields)[":method"] != "CONNECT" || (*fields)[":protocol"] != "webtransport")
      return Error{ErrorCode::kInvalidArgument, "the request is not for a WebTransport session"};
    return {(*fields)[":path"]};
  }
}

}  // namespace cuckoo::platform
