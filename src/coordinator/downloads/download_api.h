#pragma once

#include "coordinator/downloads/file_server.h"

namespace cuckoo::coordinator {

/// The routes for the unprocessed audio of a finished take: its stems, their sum and their peaks.
class DownloadApi {
 public:
  DownloadApi(TakeReader& reader, RenderQueue& queue, FileServer& server)
      : reader_(reader), queue_(queue), server_(server) {}

  void add_routes(ApiRouter& router);

  Future<Result<std::shared_ptr<exporting::OutputFile>>> receive_file(http::BodyReader read_part);
  RenderQueue& get_queue() { return queue_; }

 private:
  /// Serves the stem of request.member_id if `is_stem`, and otherwise the mix.
  ApiReply get_audio(bool is_stem, ApiRequest request);
  /// Serves the mix over the audio file in the request's body.
  ApiReply mix_over_backing(ApiRequest request);
  ApiReply get_peaks(ApiRequest request);
  /// Fails unless a rendering can start.
  Result<exporting::Take> prepare_take(const ApiRequest& request, const api::Take& take,
                                       AbandonmentCheck is_abandoned);
  Future<Result<FilePointer>> open_audio(TakeId take_id, Result<exporting::Take> take,
                                         std::optional<MemberId> member_id,
                                         exporting::AudioFormat format,
                                         exporting::MixOptions options);
  /// Runs `render` as a long task.
  Future<Result<FilePointer>> render_file(
      TakeId take_id, std::function<Result<std::shared_ptr<exporting::OutputFile>>()> render);

  TakeReader& reader_;
  RenderQueue& queue_;
  FileServer& server_;
  uint64_t backing_mix_count_ = 0;
};

}  // namespace cuckoo::coordinator
