#include "coordinator/downloads/download_api.h"

#include <fmt/format.h>

#include "coordinator/export/renderer_identity.h"
#include "coordinator/http/api_views.h"

namespace cuckoo::coordinator {
namespace {

/// A download holds one part in memory, and waits for a worker once per part.
constexpr uint64_t kPartBytes = 256 << 10;
constexpr uint64_t kMaxBackingBytes = 256 << 20;

/// Reads the query parameter `name`, "MEMBER_ID:VALUE,...", into `field` of the adjustments.
Status parse_adjustments(const ApiRequest& request, const std::string& name,
                         double exporting::SingerAdjustment::* field,
                         exporting::MixOptions& options) {
  const std::string text = request.get_text(name);
  if (text.empty()) return {};
  for (const std::string_view item : api::split_text(text, ',')) {
    const auto parts = api::split_text(item, ':');
    const auto member_id = api::parse_number<MemberId>(parts.front());
    const auto value = api::parse_number<double>(parts.back());
    if (parts.size() != 2 || !member_id || !value) {
      return Error{ErrorCode::kInvalidArgument,
                   name + " must be a comma-separated list of MEMBER_ID:NUMBER"};
    }
    options.adjustments[*member_id].*field = *value;
  }
  return {};
}

Result<exporting::MixOptions> parse_mix_options(const ApiRequest& request) {
  using exporting::SingerAdjustment;
  exporting::MixOptions options;
  Status status = parse_adjustments(request, "gain_db", &SingerAdjustment::gain_db, options);
  if (status) {
    status = parse_adjustments(request, "offset_ms", &SingerAdjustment::offset_ms, options);
  }
  if (!status) return status.error();
  for (const auto& [name, field] : {std::pair{"backing_gain_db", &options.backing_gain_db},
                                    {"backing_offset_ms", &options.backing_offset_ms}}) {
    if (!request.query.contains(name)) continue;
    const auto value = api::parse_number<double>(request.get_text(name));
    if (!value) return Error{ErrorCode::kInvalidArgument, fmt::format("{} must be a number", name)};
    *field = *value;
  }
  return options;
}

Result<exporting::PassSelection> parse_passes(const ApiRequest& request, const api::Take& take) {
  exporting::PassSelection passes{exporting::list_passes(take)};
  const std::string text = request.get_text("pass");
  if (text.empty()) return passes;
  for (const std::string_view item : api::split_text(text, ',')) {
    const size_t separator = item.find(':');
    const auto member_id = api::parse_number<MemberId>(item.substr(0, separator));
    if (!member_id || separator == std::string_view::npos) {
      return Error{ErrorCode::kInvalidArgument,
                   "pass must be a comma-separated list of MEMBER_ID:SEGMENT[:START_S-END_S]"};
    }
    const Status status = exporting::choose_pass(passes, *member_id, item.substr(separator + 1));
    if (!status) return status.error();
  }
  return passes;
}

Result<exporting::AudioFormat> parse_format(const ApiRequest& request) {
  return exporting::parse_audio_format(request.query.contains("format") ? request.get_text("format")
                                                                        : "wav");
}

http::Headers make_audio_headers(const std::string& name, exporting::AudioFormat format) {
  return {{"content-type", std::string(exporting::get_content_type(format))},
          {"content-disposition",
           fmt::format("inline; filename*=UTF-8''{}.{}", api::percent_encode(name),
                       exporting::get_extension(format))}};
}

/// Returns a hash of everything that the bytes of a rendering depend on.
std::string get_rendering_key(const api::Take& take, const ApiRequest& request, bool is_stem) {
  std::string text =
      fmt::format("{} {} {} {} {} {}", exporting::get_renderer_identity(), take.take_id(),
                  take.revision(), take.manifest_revision(), is_stem, request.member_id);
  for (const auto& [name, value] : request.query) {
    if (name != "token" && name != "revision" && name != "cache_key")
      text += fmt::format("&{}={}", name, api::percent_encode(value));
  }
  const protocol::Key digest = protocol::compute_sha256(as_byte_span(text));
  return fmt::format("{:02x}", fmt::join(std::span(digest).first<16>(), ""));
}

Result<std::string> render_peaks(const exporting::Take& take, size_t bucket_count) {
  const auto peaks = exporting::compute_peaks(take, bucket_count);
  if (!peaks) return peaks.error();
  api::TakePeaks body;
  for (const auto& [member_id, values] : *peaks) {
    api::StemPeaks& stem = *body.add_stems();
    stem.set_member_id(member_id);
    stem.mutable_peaks()->Add(values.begin(), values.end());
  }
  return api::format_json(body);
}

}  // namespace

DownloadApi::DownloadApi(Scheduler& scheduler, TakeReader& reader, RenderWorkers workers)
    : reader_(reader),
      queue_(scheduler, reader, std::move(workers)),
      files_(scheduler, [](const File& file) { return file->get_retained_bytes(); }),
      peaks_(scheduler, [](const std::string& body) { return body.size(); }) {}

void DownloadApi::add_routes(ApiRouter& router) {
  router.add_route({"GET",
                    "/v1/takes/{take_id}/mix",
                    std::bind_front(&DownloadApi::get_audio, this, false),
                    {"format", "gain_db", "offset_ms", "pass", "revision", "cache_key"},
                    Access::kApiKeyOrLink});
  router.add_route({.method = "POST",
                    .path = "/v1/takes/{take_id}/mix",
                    .handler = std::bind_front(&DownloadApi::mix_over_backing, this),
                    .query_names = {"format", "gain_db", "offset_ms", "backing_gain_db",
                                    "backing_offset_ms", "pass", "revision"},
                    .has_audio_body = true});
  router.add_route({"GET",
                    "/v1/takes/{take_id}/stems/{member_id}",
                    std::bind_front(&DownloadApi::get_audio, this, true),
                    {"format", "pass", "revision", "cache_key"},
                    Access::kApiKeyOrLink});
  router.add_route({"GET",
                    "/v1/takes/{take_id}/peaks",
                    std::bind_front(&DownloadApi::get_peaks, this),
                    {"bucket_count", "pass", "revision"},
                    Access::kApiKeyOrLink});
}

Future<Result<api::Take>> DownloadApi::admit_download(const ApiRequest& request) {
  // Read for every request, so that the cache never serves a deleted take or an erased stem.
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(request);
  if (!snapshot) co_return snapshot.error();
  const Status capacity = queue_.check_capacity();
  if (!capacity) co_return capacity.error();
  co_return (*snapshot)->take;
}

ApiReply DownloadApi::get_audio(bool is_stem, ApiRequest request) {
  const auto format = parse_format(request);
  if (!format) co_return format.error();
  const Result<exporting::MixOptions> options = parse_mix_options(request);
  if (!options) co_return options.error();
  Result<api::Take> take = co_await admit_download(request);
  if (!take) co_return take.error();
  const Result<exporting::PassSelection> passes = parse_passes(request, *take);
  if (!passes) co_return passes.error();

  const auto member_id = is_stem ? std::optional(request.member_id) : std::nullopt;
  const std::string key = get_rendering_key(*take, request, is_stem);
  const auto permit = limiter_.acquire_permit(request.take_id, key);
  if (!permit) co_return permit.error();
  Future<Result<File>> pending_file =
      files_.get_or_render(key, request.http.is_abandoned, [&](AbandonmentCheck is_abandoned) {
        const std::function<Result<File>()> task =
            std::bind_front(exporting::open_rendered_file,
                            queue_.make_take(*take, *passes, std::move(is_abandoned)), member_id,
                            *format, *options);
        // A WAV file is rendered as it is read.
        return *format == exporting::AudioFormat::kWav
                   ? queue_.run_task(task)
                   : queue_.run_long_task(request.take_id, task);
      });
  const Result<File> file = co_await pending_file;
  if (!file) co_return file.error();

  if (request.query.contains("token")) redact_for_link(*take->mutable_description());
  const std::string name =
      is_stem ? exporting::assign_stem_names(take->description())[request.member_id] : "mix";
  http::Headers headers = make_audio_headers(name, *format);
  headers["etag"] = fmt::format("\"{}\"", key);
  co_return make_file_response(request.http, *file, std::move(headers), *permit);
}

ApiReply DownloadApi::mix_over_backing(ApiRequest request) {
  const auto format = parse_format(request);
  if (!format) co_return format.error();
  Result<exporting::MixOptions> options = parse_mix_options(request);
  if (!options) co_return options.error();
  const auto permit =
      limiter_.acquire_permit(request.take_id, fmt::format("backing {}", ++backing_mix_count_));
  if (!permit) co_return permit.error();
  const auto backing = co_await receive_file(request.http.body_reader);
  if (!backing) co_return backing.error();
  const Result<api::Take> take = co_await admit_download(request);
  if (!take) co_return take.error();
  const Result<exporting::PassSelection> passes = parse_passes(request, *take);
  if (!passes) co_return passes.error();

  options->backing_path = (*backing)->get_descriptor_path();
  options->backing_name = "in the body";
  const auto warning = std::make_shared<std::string>();
  options->report_timing_warning = [warning](const std::string& text) { *warning = text; };
  auto pending_file = queue_.run_long_task<Result<File>>(
      request.take_id, std::bind_front(exporting::open_rendered_file,
                                       queue_.make_take(*take, *passes, request.http.is_abandoned),
                                       std::nullopt, *format, *options));
  const Result<File> file = co_await pending_file;
  if (!file) co_return file.error();
  http::Headers headers = make_audio_headers("mix", *format);
  if (!warning->empty()) {
    headers["cuckoo-warning"] = fmt::format(
        "the backing file may be off the beat: {}; backing_offset_ms corrects it", *warning);
  }
  co_return make_file_response(request.http, *file, std::move(headers), *permit);
}

Future<Result<std::shared_ptr<exporting::OutputFile>>> DownloadApi::receive_file(
    http::BodyReader read_part) {
  Status status = queue_.check_capacity();
  if (!status) co_return status.error();
  auto pending_file = queue_.run_task<Result<std::shared_ptr<exporting::OutputFile>>>(
      exporting::OutputFile::create_unnamed);
  const auto file = co_await pending_file;
  if (!file) co_return file.error();
  std::string buffer;
  for (uint64_t size = 0;;) {
    const Result<std::string> part = co_await read_part();
    if (!part) co_return part.error();
    size += part->size();
    if (size > kMaxBackingBytes) {
      co_return Error{
          ErrorCode::kInvalidArgument,
          fmt::format("the backing file is larger than {} MiB", kMaxBackingBytes >> 20)};
    }
    buffer += *part;
    if (buffer.size() < kPartBytes && !part->empty()) continue;
    Future<Status> written = queue_.run_task<Status>(
        std::bind_front(&exporting::OutputFile::append_bytes, *file, std::exchange(buffer, {})));
    status = co_await written;
    if (!status) co_return status.error();
    if (part->empty()) co_return file;
  }
}

http::Response DownloadApi::make_file_response(const http::Request& request, const File& file,
                                               http::Headers headers,
                                               DownloadLimiter::Permit permit) {
  const uint64_t size = file->get_size();
  auto range = parse_byte_range(http::get_header(request.headers, "range"), size);
  const std::string expected_etag = http::get_header(request.headers, "if-range");
  if (request.method != "GET" || (!expected_etag.empty() && expected_etag != headers["etag"]))
    range.reset();
  if (range && range->begin == range->end) {
    http::Response response = api::make_error_response(
        {ErrorCode::kInvalidArgument, fmt::format("Range is outside the file's {} bytes", size)});
    response.status = 416;
    response.headers["etag"] = headers["etag"];
    response.headers["content-range"] = fmt::format("bytes */{}", size);
    return response;
  }
  if (range) {
    headers["content-range"] = fmt::format("bytes {}-{}/{}", range->begin, range->end - 1, size);
  }
  const ByteRange sent_range = range.value_or(ByteRange{0, size});
  if (request.method != "POST") headers["accept-ranges"] = "bytes";
  headers["content-length"] = std::to_string(sent_range.end - sent_range.begin);
  return {.status = range ? 206 : 200,
          .headers = std::move(headers),
          .body_reader = make_body_reader(file, sent_range, std::move(permit))};
}

http::BodyReader DownloadApi::make_body_reader(const File& file, ByteRange range,
                                               DownloadLimiter::Permit permit) {
  return [this, file, permit = std::move(permit), remaining = std::make_shared<ByteRange>(range)] {
    const uint64_t offset = remaining->begin;
    const uint64_t size = std::min(kPartBytes, remaining->end - offset);
    if (size == 0) return make_ready_future<Result<std::string>>(std::string());
    remaining->begin += size;
    downloaded_bytes_ += size;
    return queue_.run_task<Result<std::string>>(
        [file, offset, size] { return file->read_range(offset, size); });
  };
}

ApiReply DownloadApi::get_peaks(ApiRequest request) {
  const Result<int64_t> bucket_count = request.get_integer("bucket_count", 1, 10'000, 1000);
  if (!bucket_count) co_return bucket_count.error();
  const Result<api::Take> take = co_await admit_download(request);
  if (!take) co_return take.error();
  const Result<exporting::PassSelection> passes = parse_passes(request, *take);
  if (!passes) co_return passes.error();
  const std::string key = get_rendering_key(*take, request, false);
  const auto permit = limiter_.acquire_permit(request.take_id, "peaks " + key);
  if (!permit) co_return permit.error();
  Future<Result<std::string>> pending_body =
      peaks_.get_or_render(key, request.http.is_abandoned, [&](AbandonmentCheck is_abandoned) {
        return queue_.run_long_task<Result<std::string>>(
            request.take_id,
            std::bind_front(render_peaks, queue_.make_take(*take, *passes, std::move(is_abandoned)),
                            *bucket_count));
      });
  Result<std::string> body = co_await pending_body;
  if (!body) co_return body.error();
  http::Response response;
  response.headers["content-type"] = api::kJsonContentType;
  response.body = std::move(*body);
  co_return std::move(response);
}

void DownloadApi::collect_metrics(Metrics& metrics) const {
  metrics.push_back({"cuckoo_coordinator_downloaded_bytes_total", "Bytes of audio files sent",
                     static_cast<double>(downloaded_bytes_)});
}

}  // namespace cuckoo::coordinator
