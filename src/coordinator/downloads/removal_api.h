#pragma once

#include "archive/archive_guard.h"
#include "coordinator/downloads/cdn_expiry.h"
#include "coordinator/downloads/kept_file_cleaner.h"
#include "coordinator/http/api_router.h"
#include "coordinator/rooms/room_eraser.h"

namespace cuckoo::coordinator {

/// The routes that delete a take and erase a user.
class RemovalApi {
 public:
  RemovalApi(cluster::KeyValueStore& key_value_store, RoomEraser& room_eraser,
             store::StoreClient& store, TakeReader& reader, KeptFileCleaner& cleaner,
             archive::ArchiveGuard& bucket_guard, CdnExpiry cdn_expiry)
      : key_value_store_(key_value_store),
        room_eraser_(room_eraser),
        store_(store),
        reader_(reader),
        cleaner_(cleaner),
        bucket_guard_(bucket_guard),
        cdn_expiry_(cdn_expiry) {}

  void add_routes(ApiRouter& router);

 private:
  ApiReply delete_take(ApiRequest request);
  /// For a take that neither the stores nor the archive have as a finished one. Returns the error
  /// of its read, unless it has finished meanwhile.
  Future<Status> delete_missing_take(TakeId take_id);
  ApiReply erase_user(ApiRequest request);
  /// Erases the user in every store::CopyLocation, and returns what remains. Nothing else decides
  /// whether an erasure is complete.
  Future<Result<store::UserErasure>> erase_everywhere(std::string user_id);
  /// The steps after the stores', which add to `copies`.
  Future<Status> erase_other_copies(std::string user_id, RoomEraser::UserRooms rooms,
                                    bool restarts_cdn_wait, store::RemainingCopies& copies);

  cluster::KeyValueStore& key_value_store_;
  RoomEraser& room_eraser_;
  store::StoreClient& store_;
  TakeReader& reader_;
  KeptFileCleaner& cleaner_;
  archive::ArchiveGuard& bucket_guard_;
  CdnExpiry cdn_expiry_;
};

}  // namespace cuckoo::coordinator
