#include "coordinator/downloads/file_server.h"

#include <fmt/core.h>

#include "coordinator/http/byte_range.h"

namespace cuckoo::coordinator {
namespace {

/// A download holds one part in memory.
constexpr uint64_t kPartBytes = 128 << 10;
/// Of a file whose size is not known yet.
constexpr ByteRange kWholeFile{0, UINT64_MAX};

http::Response make_range_refusal(uint64_t size, const std::string& etag) {
  http::Response response = api::make_error_response(
      {ErrorCode::kInvalidArgument, fmt::format("Range is outside the file's {} bytes", size)});
  response.status = 416;
  response.headers["etag"] = etag;
  response.headers["content-range"] = fmt::format("bytes */{}", size);
  return response;
}

/// Waits until the last byte of `range` is rendered, or the size of `file` is known.
Future<Status> wait_for_range(FilePointer file, ByteRange range) {
  constexpr uint64_t kMaxUrgentEnd = 1 << 20;
  // Safari asks for these two bytes only to learn the size.
  if (range == ByteRange{0, 2}) range = kWholeFile;
  const Result<std::string> last_byte = co_await file->read_part(
      range.end - 1, 1, RenderQueue::kUrgentRank + (range.end > kMaxUrgentEnd ? 1 : 0));
  co_return last_byte ? Status() : last_byte.error();
}

}  // namespace

struct FileServer::Transfer {
  FilePointer file;
  DownloadLimiter::Permit permit;
  /// Outlives the transfer while the kernel sends its last bytes.
  std::shared_ptr<DownloadGuard> guard;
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
  std::optional<ByteRange> range = parse_byte_range(range_header, kWholeFile.end);
  const ByteRange requested = range.value_or(kWholeFile);
  if (!file->get_size() &&
      (requested != kWholeFile || (has_body && request.needs_content_length))) {
    const Status status = co_await wait_for_range(file, requested);
    if (!status) co_return status.error();
  }
  const std::optional<uint64_t> size = file->get_size();
  if (size) {
    range = parse_byte_range(range_header, *size);
    if (range && range->begin == range->end) co_return make_range_refusal(*size, headers["etag"]);
  } else if (range == kWholeFile) {
    range.reset();
  }

  const ByteRange body = range.value_or(ByteRange{0, size.value_or(kWholeFile.end)});
  const auto transfer = std::make_shared<Transfer>(
      Transfer{file, std::move(permit), std::make_shared<DownloadGuard>(std::move(guard)), body});
  http::Response response;
  if (range) {
    response.status = 206;
    headers["content-range"] = fmt::format("bytes {}-{}/{}", range->begin, range->end - 1,
                                           size ? std::to_string(*size) : "*");
  }
  if (body != kWholeFile) headers["content-length"] = std::to_string(body.end - body.begin);
  if (has_body) {
    Result<std::string> part = co_await read_next_part(transfer);
    if (!part) co_return part.error();
    transfer->first_part = std::move(*part);
  }
  response.headers = std::move(headers);
  response.body_reader = std::bind_front(&FileServer::read_next_part, this, transfer);
  response.await_access_check = std::bind_front(&DownloadGuard::await_check, transfer->guard);
  co_return std::move(response);
}

Future<Result<std::string>> FileServer::read_next_part(std::shared_ptr<Transfer> transfer) {
  if (transfer->first_part) co_return *std::exchange(transfer->first_part, std::nullopt);
  ByteRange& remaining = transfer->remaining;
  if (remaining.begin == remaining.end) co_return std::string();
  Result<std::string> part = co_await transfer->file->read_part(
      remaining.begin, std::min(kPartBytes, remaining.end - remaining.begin), transfer->rank++);
  if (!part) co_return part.error();
  while (transfer->guard->is_check_due()) {
    const Status status = co_await transfer->guard->check_access();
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
