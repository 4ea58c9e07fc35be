#pragma once

#include "base/ids.h"
#include "base/random.h"
#include "client/api_client/coordinator_pool.h"
#include "protocol/api/api.pb.h"
#include "protocol/api/sharing.pb.h"

namespace cuckoo::api_client {

/// The HTTP API as the app's backend calls it, with the API key. Every call moves to the next
/// coordinator if one does not answer. Copyable; it may be destroyed while calls are pending.
class ApiClient {
 public:
  /// The references must live as long as the event loop runs. `origins` are "http://HOST:PORT".
  ApiClient(Scheduler& scheduler, Random& random, http::Client& http_client,
            std::vector<std::string> origins, const std::string& api_key);

  Future<Result<api::ClusterStatus>> get_status();
  /// Starts the drain, or reports on it: it is complete once the state is NODE_STATE_DRAINED.
  Future<Result<api::Node>> drain_node(const std::string& node_id);
  /// Removes a node that is down from the status.
  Future<Result<api::Node>> retire_node(const std::string& node_id);

  /// Fails with kNoCapacity if the room is refused. Draws `idempotency_key` if it is 0.
  Future<Result<api::Room>> create_room(const api::NewRoom& room, uint64_t idempotency_key = 0);
  Future<Result<api::Room>> get_room(RoomId room_id);
  Future<Result<std::vector<api::Room>>> list_rooms();
  Future<Result<api::Ticket>> create_ticket(RoomId room_id, const api::NewTicket& ticket);
  Future<Result<api::Invitation>> create_invitation(RoomId room_id,
                                                    const pb::NewInvitation& invitation);
  Future<Result<api::InvitationList>> list_invitations(RoomId room_id);
  /// Fails with kNotFound if the coordinator lacks the browser client that the room page loads.
  Future<Result<http::Response>> check_room_page();
  /// Assigns command.id if it is 0. Any error but kUnknownOutcome is a rejection.
  Future<Result<pb::RoomEvent>> send_command(RoomId room_id, pb::Command command);
  /// Waits up to `wait_s` seconds for events after `cursor`. An empty cursor means from now.
  Future<Result<api::EventPage>> list_events(const std::string& cursor, int wait_s);

  /// `track` is the content of an audio file, and `lyrics` that of an LRC file.
  Future<Result<api::StoredSong>> add_song(const std::string& title, std::string track);
  Future<Result<api::StoredSong>> set_lyrics(const std::string& song_id, std::string lyrics);
  Future<Result<api::StoredSong>> get_song(const std::string& song_id);
  Future<Result<std::vector<api::StoredSong>>> list_songs();
  Future<Result<pb::Empty>> delete_song(const std::string& song_id);

  /// Open and finished takes, oldest first. Works after the room is deleted.
  Future<Result<std::vector<api::TakeSummary>>> list_room_takes(RoomId room_id);
  Future<Result<std::vector<api::TakeSummary>>> list_user_takes(const std::string& user_id);
  /// A `revision` of 0 stands for the newest.
  Future<Result<api::Take>> get_take(TakeId take_id, uint32_t revision = 0);
  /// One page of all frames of a finished take, as stored. The first page's token is empty.
  Future<Result<api::FramePage>> list_frames(TakeId take_id, const std::string& page_token,
                                             uint32_t revision = 0);
  /// The frames of one singer within `run`, which spans at most 3,000 positions.
  Future<Result<api::FramePage>> read_frames(TakeId take_id, MemberId member_id,
                                             const api::FrameRun& run, uint32_t revision = 0);
  /// Up to `size` bytes of the take's rendition. Fails unless its ETag is `etag`, or that is empty.
  Future<Result<http::Response>> read_rendition(TakeId take_id, const std::string& format,
                                                uint64_t offset, uint64_t size,
                                                const std::string& etag);
  Future<Result<api::Link>> create_link(TakeId take_id, const api::NewLink& link);
  Future<Result<pb::Empty>> revoke_links(TakeId take_id, const api::Revocation& revocation);
  Future<Result<pb::Empty>> delete_take(TakeId take_id);
  Future<Result<api::Erasure>> erase_user(const std::string& user_id);

  /// True once any coordinator has answered a call, even with an error.
  [[nodiscard]] bool has_received_response() const { return pool_.has_received_response(); }
  /// The coordinator that last answered, which can serve a link's paths.
  [[nodiscard]] const std::string& get_preferred_origin() const {
    return pool_.get_preferred_origin();
  }

 private:
  Random& random_;
  CoordinatorPool pool_;
};

}  // namespace cuckoo::api_client
