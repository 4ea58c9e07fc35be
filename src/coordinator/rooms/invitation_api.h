#pragma once

#include "coordinator/rooms/member_reader.h"
#include "coordinator/rooms/room_api.h"

namespace cuckoo::coordinator {

/// The routes that create invitations, and turn one into a guest's ticket. Only creating and
/// revoking write to etcd, as commands of the room.
class InvitationApi {
 public:
  InvitationApi(Environment environment, const Authenticator& authenticator, RoomApi& room_api,
                MemberReader& member_reader);

  void add_routes(ApiRouter& router);

 private:
  ApiReply create_invitation(ApiRequest request);
  ApiReply list_invitations(ApiRequest request);
  ApiReply get_invitation(ApiRequest request);
  ApiReply create_guest(ApiRequest request);

  Future<Result<pb::RoomRecord>> read_record(RoomId room_id);
  /// Fails unless the room is open and lists the invitation.
  Future<Result<pb::RoomRecord>> read_inviting_room(pb::InvitationClaims claims);
  [[nodiscard]] api::Invitation make_view(RoomId room_id, const pb::Invitation& invitation) const;

  Environment environment_;
  const Authenticator& authenticator_;
  RoomApi& room_api_;
  MemberReader& member_reader_;
  RateLimiter invitation_limiter_;
};

}  // namespace cuckoo::coordinator
