#pragma once

#include "cluster/node_directory.h"
#include "coordinator/downloads/backing_finder.h"
#include "coordinator/downloads/download_api.h"
#include "coordinator/rooms/member_reader.h"
#include "coordinator/songs/song_library.h"

namespace cuckoo::coordinator {

/// The routes for stored songs.
class SongApi {
 public:
  /// Without an `object_store`, every request gets kConflict.
  SongApi(Random& random, const cluster::NodeDirectory& directory,
          objects::ObjectStore* object_store, DownloadApi& download_api,
          MemberReader& member_reader);

  void add_routes(ApiRouter& router);

 private:
  using Handler = ApiReply (SongApi::*)(ApiRequest);

  /// Authorizes a member, and then calls `handler`.
  ApiReply handle_request(Handler handler, ApiRequest request);
  ApiReply add_song(ApiRequest request);
  ApiReply list_songs(ApiRequest request);
  ApiReply get_song(ApiRequest request);
  ApiReply delete_song(ApiRequest request);
  ApiReply set_lyrics(ApiRequest request);
  ApiReply get_track(ApiRequest request);

  Random& random_;
  const cluster::NodeDirectory& directory_;
  std::optional<SongLibrary> library_;
  BackingFinder backing_finder_;
  DownloadApi& download_api_;
  MemberReader& member_reader_;
  /// Each transfer of a track holds a copy.
  std::shared_ptr<const void> transfer_permit_ = std::make_shared<Unit>();
};

}  // namespace cuckoo::coordinator
