#pragma once

#include "base/semaphore.h"
#include "coordinator/downloads/frame_reader.h"
#include "coordinator/downloads/take_reader.h"
#include "coordinator/http/api_router.h"

namespace cuckoo::coordinator {

/// The routes that read takes and their frames.
class TakeApi {
 public:
  TakeApi(Scheduler& scheduler, store::StoreClient& store, TakeReader& reader,
          FrameReader& frame_reader);

  void add_routes(ApiRouter& router);

 private:
  ApiReply list_room_takes(ApiRequest request);
  /// Of one user, or of all if the path names none.
  ApiReply list_finished_takes(ApiRequest request);
  ApiReply get_take(ApiRequest request);
  ApiReply list_frames(ApiRequest request);
  ApiReply read_frames(ApiRequest request);

  store::StoreClient& store_;
  TakeReader& reader_;
  FrameReader& frame_reader_;
  Semaphore frame_reads_;
};

}  // namespace cuckoo::coordinator
