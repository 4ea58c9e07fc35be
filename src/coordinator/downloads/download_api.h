#pragma once

#include "coordinator/downloads/download_limiter.h"
#include "coordinator/downloads/render_cache.h"
#include "coordinator/downloads/render_queue.h"
#include "coordinator/export/output_file.h"
#include "coordinator/http/api_router.h"
#include "coordinator/http/byte_range.h"

namespace cuckoo::coordinator {

/// The routes that render a finished take: its mix, its stems and their peaks.
class DownloadApi {
 public:
  DownloadApi(Scheduler& scheduler, TakeReader& reader, RenderWorkers workers);

  void add_routes(ApiRouter& router);
  void collect_metrics(Metrics& metrics) const;

  Future<Result<std::shared_ptr<exporting::OutputFile>>> receive_file(http::BodyReader read_part);
  RenderQueue& get_queue() { return queue_; }

 private:
  using File = std::shared_ptr<exporting::RenderedFile>;

  /// Serves the stem of request.member_id if `is_stem`, and otherwise the mix.
  ApiReply get_audio(bool is_stem, ApiRequest request);
  /// Serves the mix over the audio file in the request's body.
  ApiReply mix_over_backing(ApiRequest request);
  ApiReply get_peaks(ApiRequest request);
  /// Fails unless the take is finished and a download can start.
  Future<Result<api::Take>> admit_download(const ApiRequest& request);
  http::Response make_file_response(const http::Request& request, const File& file,
                                    http::Headers headers, DownloadLimiter::Permit permit);
  http::BodyReader make_body_reader(const File& file, ByteRange range,
                                    DownloadLimiter::Permit permit);

  TakeReader& reader_;
  RenderQueue queue_;
  DownloadLimiter limiter_;
  RenderCache<File> files_;
  /// JSON bodies.
  RenderCache<std::string> peaks_;
  uint64_t downloaded_bytes_ = 0;
  uint64_t backing_mix_count_ = 0;
};

}  // namespace cuckoo::coordinator
