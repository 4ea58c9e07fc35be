#pragma once

#include "base/semaphore.h"
#include "coordinator/downloads/frame_reader.h"
#include "coordinator/downloads/kept_file_cleaner.h"
#include "coordinator/http/api_router.h"
#include "coordinator/rooms/room_eraser.h"

namespace cuckoo::coordinator {

/// The routes for takes and their frames, and for users' data.
class TakeApi {
 public:
  TakeApi(Scheduler& scheduler, RoomEraser& room_eraser, store::StoreClient& store,
          TakeReader& reader, FrameReader& frame_reader, KeptFileCleaner& cleaner);

  void add_routes(ApiRouter& router);

 private:
  ApiReply list_room_takes(ApiRequest request);
  /// Of one user, or of all if the path names none.
  ApiReply list_finished_takes(ApiRequest request);
  ApiReply get_take(ApiRequest request);
  ApiReply delete_take(ApiRequest request);
  ApiReply list_frames(ApiRequest request);
  ApiReply read_frames(ApiRequest request);
  ApiReply erase_user(ApiRequest request);

  RoomEraser& room_eraser_;
  store::StoreClient& store_;
  TakeReader& reader_;
  FrameReader& frame_reader_;
  KeptFileCleaner& cleaner_;
  Semaphore frame_reads_;
};

}  // namespace cuckoo::coordinator
