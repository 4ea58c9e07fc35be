#pragma once

#include "coordinator/downloads/backing_finder.h"
#include "coordinator/downloads/file_server.h"
#include "coordinator/downloads/kept_files.h"
#include "coordinator/renditions/rendition_files.h"

namespace cuckoo::coordinator {

/// The routes for a take's finished performance. Each file is rendered at its first use, sent
/// while it is rendered, and kept in the object store if there is one.
class RenditionApi {
 public:
  RenditionApi(TakeReader& reader, RenderQueue& queue, FileServer& server,
               objects::ObjectStore* object_store, KeptFileCleaner& cleaner);

  void add_routes(ApiRouter& router);

 private:
  using RenditionPointer = std::shared_ptr<const renditions::Rendition>;

  /// One file of the rendition of one state of a take.
  struct Subject {
    SnapshotPointer snapshot;
    /// Both are empty without a backing.
    std::string song_id;
    std::string title;
    std::string version;
    /// Null for the description.
    const renditions::FileFormat* format = nullptr;
    KeptFileId id;
    DownloadGuard guard;
  };
  using Responder = std::function<ApiReply(const Subject&, FilePointer)>;

  ApiReply get_audio(ApiRequest request);
  ApiReply get_peaks(ApiRequest request);
  ApiReply get_description(ApiRequest request);
  /// `request` must stay valid until the reply.
  ApiReply serve_file(const ApiRequest* request, const renditions::FileFormat* format,
                      Responder respond);
  Future<Result<Subject>> find_subject(const ApiRequest* request,
                                       const renditions::FileFormat* format);
  Future<Result<std::string>> get_identity();
  Future<Result<FilePointer>> open_file(Subject subject);
  /// A kept part can be removed or damaged during a download. A rendering has the same bytes.
  Future<Result<std::string>> fetch_or_render(Subject subject, Future<Result<std::string>> fetch,
                                              objects::ObjectRange range);
  Future<Result<FilePointer>> start_rendering(Subject subject);
  Future<Result<RenditionPointer>> plan_rendition(Subject subject);
  /// Computes the middle plan as one long task if `chunk` needs it, so that no other worker waits.
  Future<Status> prepare_chunk(TakeId take_id, const RenditionPointer& rendition,
                               uint32_t chunk_count, uint32_t chunk);
  Future<Status> compute_middle_plan(TakeId take_id, const RenditionPointer& rendition);
  Detached finish_and_keep(KeptFileId id, FilePointer file, DownloadLimiter::Permit permit);

  TakeReader& reader_;
  RenderQueue& queue_;
  FileServer& server_;
  BackingFinder backing_finder_;
  std::optional<KeptFiles> kept_files_;
  /// By version.
  RenderCache<RenditionPointer> plans_;
  /// By the address of the rendition, which keeps the result.
  SharedRenderings<Unit> middle_plans_{[](const std::string&, const Unit&) {}};
  std::optional<std::string> identity_;
  SharedRenderings<std::string> identity_computations_{
      [this](const std::string&, const std::string& identity) { identity_ = identity; }};
};

}  // namespace cuckoo::coordinator
