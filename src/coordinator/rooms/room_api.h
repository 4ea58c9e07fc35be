#pragma once

#include "coordinator/events/event_feed.h"
#include "coordinator/http/api_router.h"
#include "coordinator/http/rate_limiter.h"
#include "coordinator/placement/room_admission.h"
#include "coordinator/rooms/room_router.h"

namespace cuckoo::coordinator {

inline constexpr Duration kDefaultTicketLifetime = 12h;

/// The routes for rooms, tickets, joins, commands and events.
class RoomApi {
 public:
  RoomApi(Environment environment, const Authenticator& authenticator, RoomAdmission& admission,
          RoomRouter& room_router, const RoomIndex& index, const MixerMonitor& monitor,
          EventFeed& feed);

  void add_routes(ApiRouter& router);
  /// Sends `command` to the request's room as its sender, within the sender's rate limits.
  Future<Result<pb::RoomEvent>> submit_command(const ApiRequest& request, pb::Command command,
                                               uint64_t instance_id = 0);

 private:
  ApiReply create_room(ApiRequest request);
  ApiReply list_rooms(ApiRequest request);
  ApiReply get_room(ApiRequest request);
  ApiReply get_member_room(ApiRequest request);
  ApiReply create_ticket(ApiRequest request);
  ApiReply join_room(ApiRequest request);
  ApiReply send_command(ApiRequest request);
  ApiReply list_events(ApiRequest request);

  Status limit_command_rate(const ApiRequest& request);

  Environment environment_;
  const Authenticator& authenticator_;
  RoomAdmission& admission_;
  RoomRouter& room_router_;
  const RoomIndex& index_;
  const MixerMonitor& monitor_;
  EventFeed& feed_;
  RateLimiter member_join_limiter_;
  RateLimiter member_read_limiter_;
  RateLimiter member_command_limiter_;
  RateLimiter room_command_limiter_;
};

}  // namespace cuckoo::coordinator
