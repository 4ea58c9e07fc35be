#include "coordinator/downloads/rendition_api.h"

#include <fmt/format.h>

#include "base/log.h"
#include "coordinator/downloads/kept_file_keys.h"
#include "coordinator/http/api_views.h"
#include "coordinator/timeout.h"

namespace cuckoo::coordinator {
namespace {

/// A slower object store does not delay a rendition that needs no backing.
constexpr Duration kKeptLookupTimeout = 1s;
/// A larger file is rendered only where it is read, and is not kept.
constexpr uint64_t kMaxKeptBytes = 512 << 20;

/// So that the first listener's first chunk does not share the cores with the later ones.
constexpr Duration kBackgroundDelay = 100ms;

bool is_never_abandoned() { return false; }

renditions::RendererPointer make_description_renderer(api::RenditionDescription description,
                                                      const std::string& version) {
  description.set_version(version);
  std::string bytes = description.SerializeAsString();
  return std::make_shared<renditions::ChunkFunctionRenderer>(
      exporting::FileLayout::make_uniform(0, bytes.size(), bytes.size()),
      [bytes](uint32_t) { return Result<std::string>(bytes); });
}

/// Names the file after the song and the singers, as a link shows them.
std::string make_rendition_disposition(pb::TakeDescription description, const std::string& title,
                                       std::string_view extension) {
  redact_for_link(description);
  std::string name = title.empty() ? description.song().id() : title;
  if (name.empty()) name = "Untitled take";
  for (const char* separator = " - "; const pb::Participant& singer : description.participants())
    name += std::exchange(separator, ", ") + singer.name();
  return fmt::format("inline; filename*=UTF-8''{}.{}",
                     api::percent_encode(exporting::sanitize_name(name)), extension);
}

Future<Result<std::string>> read_whole_file(FilePointer file) {
  const Status status = co_await file->produce_all_chunks(RenderQueue::kUrgentRank + 1);
  if (!status) co_return status.error();
  co_return co_await file->read_range(0, UINT64_MAX, RenderQueue::kUrgentRank + 1);
}

ApiReply send_peaks(size_t bucket_count, FilePointer file) {
  const Result<std::string> bytes = co_await read_whole_file(file);
  if (!bytes) co_return bytes.error();
  co_return api::make_json_response(renditions::reduce_peaks(*bytes, bucket_count));
}

ApiReply send_description(FilePointer file) {
  const Result<std::string> bytes =
      co_await file->read_range(0, UINT64_MAX, RenderQueue::kUrgentRank);
  if (!bytes) co_return bytes.error();
  api::RenditionDescription description;
  if (!description.ParseFromString(*bytes))
    co_return Error{ErrorCode::kInternal, "the kept description is damaged"};
  co_return api::make_json_response(description);
}

}  // namespace

RenditionApi::RenditionApi(TakeReader& reader, RenderQueue& queue, FileServer& server,
                           objects::ObjectStore* object_store, KeptFileCleaner& cleaner)
    : reader_(reader),
      queue_(queue),
      server_(server),
      backing_finder_(queue, object_store),
      plans_(queue.get_scheduler(), [](const RenditionPointer&) { return 0; }) {
  if (object_store != nullptr) kept_files_.emplace(queue, reader, *object_store, cleaner);
  // So that the first listener does not wait for the codec libraries to load.
  get_identity();
}

void RenditionApi::add_routes(ApiRouter& router) {
  const auto add_route = [&](const std::string& suffix, auto method,
                             std::vector<std::string> names) {
    names.insert(names.end(), {"revision", "version"});
    router.add_route({"GET", "/v1/takes/{take_id}/rendition" + suffix,
                      std::bind_front(method, this), names, Access::kApiKeyOrAnyLink});
  };
  add_route("", &RenditionApi::get_audio, {"format"});
  add_route("/peaks", &RenditionApi::get_peaks, {"bucket_count"});
  add_route("/description", &RenditionApi::get_description, {});
}

ApiReply RenditionApi::get_audio(ApiRequest request) {
  const auto format = renditions::find_audio_format(
      request.query.contains("format") ? request.get_text("format") : "m4a");
  if (!format) co_return format.error();
  const auto permit = server_.get_limiter().acquire_listener_permit(request.take_id);
  if (!permit) co_return permit.error();
  ApiReply reply = serve_file(&request, *format, [&](const Subject& subject, FilePointer file) {
    return server_.send_file(
        request.http, std::move(file),
        {{"content-type", std::string(subject.format->content_type)},
         {"content-disposition",
          make_rendition_disposition(subject.snapshot->take.description(), subject.title,
                                     subject.format->extension)},
         {"etag", fmt::format("\"{}\"", subject.id.file_hash)}},
        *permit, subject.guard);
  });
  co_return co_await reply;
}

ApiReply RenditionApi::get_peaks(ApiRequest request) {
  const Result<int64_t> bucket_count = request.get_integer("bucket_count", 1, 10'000, 1000);
  if (!bucket_count) co_return bucket_count.error();
  ApiReply reply = serve_file(
      &request, &renditions::kPeaksFormat,
      [&](const Subject&, FilePointer file) { return send_peaks(*bucket_count, std::move(file)); });
  co_return co_await reply;
}

ApiReply RenditionApi::get_description(ApiRequest request) {
  ApiReply reply = serve_file(&request, nullptr, [](const Subject&, FilePointer file) {
    return send_description(std::move(file));
  });
  co_return co_await reply;
}

ApiReply RenditionApi::serve_file(const ApiRequest* request, const renditions::FileFormat* format,
                                  Responder respond) {
  const Result<Subject> subject = co_await find_subject(request, format);
  if (!subject) co_return subject.error();
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    auto pending_file = server_.get_cache().get_or_open(
        subject->id.file_hash, is_never_abandoned, [&](const AbandonmentCheck&) {
          return is_first_attempt ? open_file(*subject) : start_rendering(*subject);
        });
    const Result<FilePointer> file = co_await pending_file;
    if (!file) co_return file.error();
    ApiReply reply = respond(*subject, *file);
    Result<http::Response> response = co_await reply;
    // A kept file that cannot be read is rendered again.
    if (response || !is_first_attempt || !(*file)->is_fetched()) co_return std::move(response);
  }
}

Future<Result<RenditionApi::Subject>> RenditionApi::find_subject(
    const ApiRequest* request, const renditions::FileFormat* format) {
  // Read for every request, so that no file of a deleted take or with an erased voice is served.
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(*request);
  if (!snapshot) co_return snapshot.error();
  const DownloadGuard guard(queue_.get_scheduler(), reader_, *request, (*snapshot)->take);
  const Result<pb::SongEntry> song =
      co_await backing_finder_.find_song((*snapshot)->take.description().song());
  if (!song) co_return song.error();
  const std::string state_hash = hash_take_state(**snapshot);
  const std::string version = hash_file_key(state_hash + song->id() + song->title());
  if (request->query.contains("version") && request->get_text("version") != version) {
    co_return Error{ErrorCode::kConflict,
                    "version is not the current one: the take, its mix or its song has changed"};
  }
  const Result<std::string> identity = co_await get_identity();
  if (!identity) co_return identity.error();
  const std::string file_hash = hash_file_key(
      fmt::format("{} {} {}", *identity, version, format != nullptr ? format->extension : ""));
  co_return Subject{*snapshot,     song->id(),
                    song->title(), version,
                    format,        {request->take_id, state_hash, file_hash, !song->id().empty()},
                    guard};
}

Future<Result<std::string>> RenditionApi::get_identity() {
  if (identity_) return make_ready_future<Result<std::string>>(*identity_);
  if (const Status status = queue_.check_capacity(); !status)
    return make_ready_future<Result<std::string>>(status.error());
  return identity_computations_.join_or_render(
      "", is_never_abandoned, [this](const AbandonmentCheck&) {
        return queue_.run_render_task<Result<std::string>>(RenderQueue::kUrgentRank,
                                                           renditions::compute_rendition_identity);
      });
}

Future<Result<FilePointer>> RenditionApi::open_file(Subject subject) {
  if (kept_files_) {
    auto lookup = limit_duration(queue_.get_scheduler(), kept_files_->open_file(subject.id),
                                 kKeptLookupTimeout, {ErrorCode::kUnavailable});
    Result<FileSource> source = co_await lookup;
    if (source) {
      source->fetch_chunk = [this, subject, kept = *source](uint32_t chunk) {
        const std::vector<uint64_t>& ends = kept.layout.chunk_ends;
        const uint64_t start = chunk == 0 ? 0 : ends[chunk - 1];
        return fetch_or_render(subject, kept.fetch_chunk(chunk), {start, ends[chunk] - start});
      };
      co_return server_.get_cache().create_file(std::move(*source));
    }
  }
  co_return co_await start_rendering(subject);
}

Future<Result<std::string>> RenditionApi::fetch_or_render(Subject subject,
                                                          Future<Result<std::string>> fetch,
                                                          objects::ObjectRange range) {
  Result<std::string> bytes = co_await fetch;
  if (bytes) co_return std::move(bytes);
  auto pending_file = server_.get_cache().get_or_open(
      subject.id.file_hash + " rendered", is_never_abandoned,
      [&](const AbandonmentCheck&) { return start_rendering(subject); });
  const Result<FilePointer> file = co_await pending_file;
  if (!file) co_return file.error();
  co_return co_await (*file)->read_range(range.offset, range.length, RenderQueue::kUrgentRank + 1);
}

Future<Result<FilePointer>> RenditionApi::start_rendering(Subject subject) {
  if (const Status status = queue_.check_capacity(); !status) co_return status.error();
  const auto permit =
      server_.get_limiter().acquire_permit(subject.id.take_id, subject.id.file_hash);
  if (!permit) co_return permit.error();
  auto pending_plan =
      plans_.get_or_render(subject.version, is_never_abandoned,
                           [&](const AbandonmentCheck&) { return plan_rendition(subject); });
  const Result<RenditionPointer> rendition = co_await pending_plan;
  if (!rendition) co_return rendition.error();
  const std::shared_ptr<renditions::DeferredPlan> middle_plan = (*rendition)->middle_plan;
  if (subject.format == nullptr && middle_plan) {
    const Status status = co_await compute_middle_plan(subject.id.take_id, *rendition);
    if (!status) co_return status.error();
  }
  const Result<renditions::RendererPointer> renderer =
      subject.format != nullptr
          ? renditions::open_rendition_file(*rendition, *subject.format)
          : make_description_renderer(
                middle_plan ? middle_plan->get_description() : (*rendition)->description,
                subject.version);
  if (!renderer) co_return renderer.error();
  FileSource source{(*renderer)->get_layout(), *renderer};
  if (subject.format != nullptr) {
    source.prepare_chunk = std::bind_front(&RenditionApi::prepare_chunk, this, subject.id.take_id,
                                           *rendition, source.layout.chunk_count);
  }
  const FilePointer file = server_.get_cache().create_file(std::move(source));
  // FLAC is no larger than WAV.
  if (file->get_size().value_or(4 * (*rendition)->plan.sample_count) <= kMaxKeptBytes)
    finish_and_keep(subject.id, file, *permit);
  co_return file;
}

Future<Result<RenditionApi::RenditionPointer>> RenditionApi::plan_rendition(Subject subject) {
  std::optional<renditions::Track> backing;
  if (!subject.song_id.empty()) {
    Result<renditions::Track> track = co_await backing_finder_.open_track(subject.song_id);
    if (!track) co_return track.error();
    backing = std::move(*track);
  }
  const api::Take& take = subject.snapshot->take;
  auto pending_rendition = queue_.run_render_task<Result<renditions::Rendition>>(
      RenderQueue::kUrgentRank,
      std::bind_front(renditions::plan_rendition,
                      queue_.make_take(take, {exporting::list_passes(take)}, nullptr),
                      subject.snapshot->mix, std::move(backing)));
  Result<renditions::Rendition> rendition = co_await pending_rendition;
  if (!rendition) co_return rendition.error();
  rendition->title = subject.title;
  co_return std::make_shared<const renditions::Rendition>(std::move(*rendition));
}

Future<Status> RenditionApi::prepare_chunk(TakeId take_id, const RenditionPointer& rendition,
                                           uint32_t chunk_count, uint32_t chunk) {
  // The last chunk can be shorter than the others, and an encoder reads beyond its chunk.
  constexpr int64_t kMarginSamples = kSampleRate;
  const int64_t sample_count = rendition->plan.sample_count;
  const int64_t first = sample_count * chunk / chunk_count - kMarginSamples;
  const int64_t end = sample_count * (chunk + 1) / std::max(chunk_count - 1, 1U) + kMarginSamples;
  if (!rendition->needs_middle_plan(first, end - first)) return make_ready_future(Status());
  return compute_middle_plan(take_id, rendition);
}

Future<Status> RenditionApi::compute_middle_plan(TakeId take_id,
                                                 const RenditionPointer& rendition) {
  if (rendition->middle_plan->is_ready()) return make_ready_future(Status());
  const auto compute_plan = [rendition] {
    const Result<renditions::MixPlan> plan = rendition->middle_plan->get_plan();
    return plan ? Status() : plan.error();
  };
  return middle_plans_.join_or_render(
      fmt::to_string(fmt::ptr(rendition.get())), is_never_abandoned,
      [&](const AbandonmentCheck&) { return queue_.run_long_task<Status>(take_id, compute_plan); });
}

Detached RenditionApi::finish_and_keep(KeptFileId id, FilePointer file,
                                       DownloadLimiter::Permit permit) {
  co_await queue_.get_scheduler().sleep_for(kBackgroundDelay);
  Status status = co_await file->produce_all_chunks(RenderQueue::kBackgroundRank);
  if (status && kept_files_) status = co_await kept_files_->keep_file(id, file);
  permit.reset();
  if (!status)
    log_warning("a rendition of take {} is not kept: {}", format_take_id(id.take_id),
                status.error().message);
}

}  // namespace cuckoo::coordinator
