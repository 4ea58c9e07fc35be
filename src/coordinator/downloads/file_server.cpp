#include "coordinator/downloads/file_server.h"

#include <fmt/core.h>

#include "coordinator/http/byte_range.h"

namespace cuckoo::coordinator {
namespace {

/// A download holds one part in memory.
constexpr uint64_t kPartBytes = 128 << 10;

http::Response make_range_refusal(uint64_t size, const std::string& etag) {
  http::Response response = api::make_error_response(
      {ErrorCode::kInvalidArgument, fmt::format("Range is outside the file's {} bytes", size)});
  response.status = 416;
  response.headers["etag"] = etag;
  response.headers["content-range"] = fmt::format("bytes */{}", size);
  return response;
}

}  // namespace

struct FileServer::Transfer {
  FilePointer file;
  DownloadLimiter::Permit permit;
  DownloadGuard guard;
  ByteRange remaining;
  /// Rises with each part, so that the listener who has got the least is served first.
  int rank = RenderQueue::kUrgentRank;
  std::optional<std::string> first_part;
};

ApiReply FileServer::send_file(const http::Request& request, FilePointer file,
                               http::Headers headers, DownloadLimiter::Permit permit,
                               DownloadGuard guard) {
  std::string range_header = http::get_header(request.headers, "range");
  const std::string expected_etag = http::get_header(request.headers, "if-range");
  if (request.method != "GET" || (!expected_etag.empty() && expected_etag != headers["etag"]))
    range_header.clear();
  if (request.method != "POST") headers["accept-ranges"] = "bytes";
  const bool has_body = request.method != "HEAD";
  if (!file->get_size() && !range_header.empty() && range_header != "bytes=0-") {
    const Status status = co_await file->produce_all_chunks(RenderQueue::kUrgentRank + 1);
    if (!status) co_return status.error();
  }

  const auto transfer = std::make_shared<Transfer>(
      Transfer{file, std::move(permit), std::move(guard), {0, UINT64_MAX}});
  http::Response response;
  if (const std::optional<uint64_t> size = file->get_size()) {
    const std::optional<ByteRange> range = parse_byte_range(range_header, *size);
    if (range && range->begin == range->end) co_return make_range_refusal(*size, headers["etag"]);
    if (range) {
      response.status = 206;
      headers["content-range"] = fmt::format("bytes {}-{}/{}", range->begin, range->end - 1, *size);
    }
    transfer->remaining = range.value_or(ByteRange{0, *size});
    headers["content-length"] = std::to_string(transfer->remaining.end - transfer->remaining.begin);
  }
  if (has_body) {
    Result<std::string> part = co_await read_next_part(transfer);
    if (!part) co_return part.error();
    transfer->first_part = std::move(*part);
  }
  response.headers = std::move(headers);
  response.body_reader = std::bind_front(&FileServer::read_next_part, this, transfer);
  co_return std::move(response);
}

Future<Result<std::string>> FileServer::read_next_part(std::shared_ptr<Transfer> transfer) {
  if (transfer->first_part) co_return *std::exchange(transfer->first_part, std::nullopt);
  ByteRange& remaining = transfer->remaining;
  if (remaining.begin == remaining.end) co_return std::string();
  Result<std::string> part = co_await transfer->file->read_part(
      remaining.begin, std::min(kPartBytes, remaining.end - remaining.begin), transfer->rank++);
  if (!part) co_return part.error();
  while (transfer->guard.is_check_due()) {
    const Status status = co_await transfer->guard.check_access();
    if (!status) co_return status.error();
  }
  remaining.begin += part->size();
  downloaded_bytes_ += part->size();
  co_return std::move(part);
}

void FileServer::collect_metrics(Metrics& metrics) const {
  cache_.collect_metrics(metrics);
  metrics.push_back({"cuckoo_coordinator_downloaded_bytes_total", "Bytes of audio files sent",
                     static_cast<double>(downloaded_bytes_)});
}

}  // namespace cuckoo::coordinator
