#include "tests/upload/upload_fixture.h"

namespace cuckoo::test {

UploadFixture::UploadFixture() {
  world.run_for(10s);
  take_id.room_id = world.wait_for(backend.create_room({}))->room_id();
}

std::string UploadFixture::create_ticket(const std::string& user_id, Duration expires_in,
                                         pb::Role role) {
  api::NewTicket ticket;
  ticket.set_user_id(user_id);
  ticket.set_role(role);
  ticket.set_expires_in_s(expires_in / 1s);
  return world.wait_for(backend.create_ticket(take_id.room_id, ticket))->ticket();
}

pb::RoomEvent UploadFixture::send_command(const pb::Command& command) {
  return *world.wait_for(backend.send_command(take_id.room_id, command));
}

pb::RoomEvent UploadFixture::apply_command(pb::CommandKind kind, const std::string& user_id,
                                           bool flag) {
  pb::Command command;
  command.set_kind(kind);
  command.set_user_id(user_id);
  command.set_flag(flag);
  return send_command(command);
}

pb::RoomEvent UploadFixture::seek_to(uint32_t frame_index) {
  pb::Command command;
  command.set_kind(pb::COMMAND_SEEK);
  command.set_frame_index(frame_index);
  return send_command(command);
}

void UploadFixture::set_song_length(uint32_t frame_count) {
  pb::Command command;
  command.set_kind(pb::COMMAND_SET_SONG);
  command.mutable_song()->set_frame_count(frame_count);
  send_command(command);
}

pb::Segment UploadFixture::start_take() {
  const pb::RoomEvent event = apply_command(pb::COMMAND_PLAY);
  take_id.number = event.sequence();
  return event.segment();
}

api::Take UploadFixture::read_finished_take() {
  world.run_for(30s);
  api::Take take = *world.wait_for(backend.get_take(take_id));
  EXPECT_EQ(take.state(), api::TAKE_STATE_FINISHED);
  return take;
}

const pb::Participant& UploadFixture::get_participant(const api::Take& take,
                                                      const std::string& user_id) {
  const auto& participants = take.description().participants();
  const auto participant = std::ranges::find(participants, user_id, &pb::Participant::user_id);
  CUCKOO_CHECK(participant != participants.end());
  return *participant;
}

std::map<Stamp, std::string> UploadFixture::read_stem(const std::string& user_id) {
  const MemberId member_id =
      get_participant(*world.wait_for(backend.get_take(take_id)), user_id).member_id();
  std::map<Stamp, std::string> payloads;
  api::FramePage page;
  do {
    page = *world.wait_for(backend.list_frames(take_id, page.next_page_token()));
    for (const api::Frame& frame : page.frames()) {
      if (frame.member_id() == member_id)
        payloads[{frame.segment(), frame.frame_index(), take_id.number}] = frame.payload();
    }
  } while (page.has_next_page_token());
  return payloads;
}

}  // namespace cuckoo::test
