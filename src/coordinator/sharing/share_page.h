#pragma once

#include "coordinator/sharing/link_access.h"
#include "coordinator/songs/song_library.h"

namespace cuckoo::coordinator {

/// Serves the share page's HTML, with the Open Graph tags of its take, and the take's song.
class SharePage {
 public:
  SharePage(Scheduler& scheduler, const Authenticator& authenticator, LinkAccess& link_access,
            TakeReader& reader, const CoordinatorOptions& options);

  void add_routes(ApiRouter& router);
  /// Without a valid link the page has no tags of a take, and its script shows the cause.
  Future<std::string> render_page(std::string target);

 private:
  ApiReply get_song(ApiRequest request);
  /// Has only an id unless the song is stored.
  Future<Result<api::StoredSong>> read_song(pb::Song take_song, bool includes_lyrics);
  Future<Result<std::string>> render_tags(std::string target);

  Scheduler& scheduler_;
  const Authenticator& authenticator_;
  LinkAccess& link_access_;
  TakeReader& reader_;
  std::optional<SongLibrary> library_;
  std::string public_url_;
};

}  // namespace cuckoo::coordinator
