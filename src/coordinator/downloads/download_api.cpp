#include "coordinator/downloads/download_api.h"

#include <fmt/format.h>

#include "coordinator/downloads/kept_file_keys.h"
#include "coordinator/export/renderer_identity.h"
#include "coordinator/http/api_views.h"

namespace cuckoo::coordinator {
namespace {

constexpr uint64_t kWriteBytes = 256 << 10;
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
  std::string text = fmt::format("{} {} {} {}", exporting::get_renderer_identity(),
                                 identify_take_audio(take), is_stem, request.member_id);
  for (const auto& [name, value] : request.query) {
    if (name != "token" && name != "revision" && name != "cache_key")
      text += fmt::format("&{}={}", name, api::percent_encode(value));
  }
  return hash_file_key(text);
}

Result<std::shared_ptr<exporting::OutputFile>> render_peaks(const exporting::Take& take,
                                                            size_t bucket_count) {
  const auto peaks = exporting::compute_peaks(take, bucket_count);
  if (!peaks) return peaks.error();
  api::TakePeaks body;
  for (const auto& [member_id, values] : *peaks) {
    api::StemPeaks& stem = *body.add_stems();
    stem.set_member_id(member_id);
    stem.mutable_peaks()->Add(values.begin(), values.end());
  }
  auto file = exporting::OutputFile::create_unnamed();
  if (!file) return file;
  const Status status = (*file)->append_bytes(api::format_json(body));
  return status ? file : status.error();
}

}  // namespace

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

Result<exporting::Take> DownloadApi::prepare_take(const ApiRequest& request, const api::Take& take,
                                                  AbandonmentCheck is_abandoned) {
  if (const Status status = queue_.check_capacity(); !status) return status.error();
  const Result<exporting::PassSelection> passes = parse_passes(request, take);
  if (!passes) return passes.error();
  return queue_.make_take(take, *passes, std::move(is_abandoned));
}

Future<Result<FilePointer>> DownloadApi::render_file(
    TakeId take_id, std::function<Result<std::shared_ptr<exporting::OutputFile>>()> render) {
  if (const Status status = server_.get_cache().check_space(); !status) co_return status.error();
  auto pending_content = queue_.run_long_task(take_id, std::move(render));
  const auto content = co_await pending_content;
  if (!content) co_return content.error();
  co_return server_.get_cache().create_file(*content);
}

Future<Result<FilePointer>> DownloadApi::open_audio(TakeId take_id, Result<exporting::Take> take,
                                                    std::optional<MemberId> member_id,
                                                    exporting::AudioFormat format,
                                                    exporting::MixOptions options) {
  if (!take) return make_ready_future<Result<FilePointer>>(take.error());
  if (format != exporting::AudioFormat::kWav || !options.backing_path.empty()) {
    return render_file(take_id, std::bind_front(exporting::render_whole_file, std::move(*take),
                                                member_id, format, std::move(options)));
  }
  const auto renderer = exporting::open_wav_renderer(std::move(*take), member_id, options);
  if (!renderer) return make_ready_future<Result<FilePointer>>(renderer.error());
  return make_ready_future<Result<FilePointer>>(
      server_.get_cache().create_file(FileSource{(*renderer)->get_layout(), *renderer}));
}

ApiReply DownloadApi::get_audio(bool is_stem, ApiRequest request) {
  const auto format = parse_format(request);
  if (!format) co_return format.error();
  const Result<exporting::MixOptions> options = parse_mix_options(request);
  if (!options) co_return options.error();
  // Read for every request, so that the cache never serves a deleted take or an erased stem.
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(request);
  if (!snapshot) co_return snapshot.error();
  const api::Take& take = (*snapshot)->take;

  const auto member_id = is_stem ? std::optional(request.member_id) : std::nullopt;
  const DownloadGuard guard(queue_.get_scheduler(), reader_, request, take, member_id);
  const std::string key = get_rendering_key(take, request, is_stem);
  const auto permit = server_.get_limiter().acquire_permit(request.take_id, key);
  if (!permit) co_return permit.error();
  auto pending_file = server_.get_cache().get_or_open(
      key, request.http.is_abandoned, [&](AbandonmentCheck is_abandoned) {
        return open_audio(request.take_id, prepare_take(request, take, std::move(is_abandoned)),
                          member_id, *format, *options);
      });
  const Result<FilePointer> file = co_await pending_file;
  if (!file) co_return file.error();

  std::string name = "mix";
  if (is_stem) {
    pb::TakeDescription description = take.description();
    if (request.link) redact_for_link(description);
    name = exporting::assign_stem_names(description)[request.member_id];
  }
  http::Headers headers = make_audio_headers(name, *format);
  headers["etag"] = fmt::format("\"{}\"", key);
  ApiReply reply = server_.send_file(request.http, *file, std::move(headers), *permit, guard);
  co_return co_await reply;
}

ApiReply DownloadApi::mix_over_backing(ApiRequest request) {
  const auto format = parse_format(request);
  if (!format) co_return format.error();
  Result<exporting::MixOptions> options = parse_mix_options(request);
  if (!options) co_return options.error();
  const auto permit = server_.get_limiter().acquire_permit(
      request.take_id, fmt::format("backing {}", ++backing_mix_count_));
  if (!permit) co_return permit.error();
  const auto backing = co_await receive_file(request.http.body_reader);
  if (!backing) co_return backing.error();
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(request);
  if (!snapshot) co_return snapshot.error();
  const DownloadGuard guard(queue_.get_scheduler(), reader_, request, (*snapshot)->take);

  options->backing_path = (*backing)->get_descriptor_path();
  options->backing_name = "in the body";
  const auto warning = std::make_shared<std::string>();
  options->report_timing_warning = [warning](const std::string& text) { *warning = text; };
  auto pending_file = open_audio(
      request.take_id, prepare_take(request, (*snapshot)->take, request.http.is_abandoned),
      std::nullopt, *format, *options);
  const Result<FilePointer> file = co_await pending_file;
  if (!file) co_return file.error();
  http::Headers headers = make_audio_headers("mix", *format);
  if (!warning->empty()) {
    headers["cuckoo-warning"] = fmt::format(
        "the backing file may be off the beat: {}; backing_offset_ms corrects it", *warning);
  }
  ApiReply reply = server_.send_file(request.http, *file, std::move(headers), *permit, guard);
  co_return co_await reply;
}

Future<Result<std::shared_ptr<exporting::OutputFile>>> DownloadApi::receive_file(
    http::BodyReader read_part) {
  Status status = queue_.check_capacity();
  if (!status) co_return status.error();
  auto pending_file = queue_.run_file_task<Result<std::shared_ptr<exporting::OutputFile>>>(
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
    if (buffer.size() < kWriteBytes && !part->empty()) continue;
    Future<Status> written = queue_.run_file_task<Status>(
        std::bind_front(&exporting::OutputFile::append_bytes, *file, std::exchange(buffer, {})));
    status = co_await written;
    if (!status) co_return status.error();
    if (part->empty()) co_return file;
  }
}

ApiReply DownloadApi::get_peaks(ApiRequest request) {
  const Result<int64_t> bucket_count = request.get_integer("bucket_count", 1, 10'000, 1000);
  if (!bucket_count) co_return bucket_count.error();
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(request);
  if (!snapshot) co_return snapshot.error();
  const std::string key = "peaks " + get_rendering_key((*snapshot)->take, request, false);
  const auto permit = server_.get_limiter().acquire_permit(request.take_id, key);
  if (!permit) co_return permit.error();
  auto pending_file = server_.get_cache().get_or_open(
      key, request.http.is_abandoned, [&](AbandonmentCheck is_abandoned) {
        Result<exporting::Take> take =
            prepare_take(request, (*snapshot)->take, std::move(is_abandoned));
        if (!take) return make_ready_future<Result<FilePointer>>(take.error());
        return render_file(request.take_id,
                           std::bind_front(render_peaks, std::move(*take), *bucket_count));
      });
  const Result<FilePointer> file = co_await pending_file;
  if (!file) co_return file.error();
  Result<std::string> body = co_await (*file)->read_range(0, UINT64_MAX, RenderQueue::kUrgentRank);
  if (!body) co_return body.error();
  http::Response response;
  response.headers["content-type"] = api::kJsonContentType;
  response.body = std::move(*body);
  co_return std::move(response);
}

}  // namespace cuckoo::coordinator
