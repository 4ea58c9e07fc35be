#include "cluster/feed_events.h"

#include <gmock/gmock.h>

#include "cluster/feed_events.pb.h"
#include "protocol/api/json.h"
#include "protocol/room_state.h"

namespace cuckoo::cluster {
namespace {

using testing::ElementsAre;

/// Removes the only put of `transaction`.
std::vector<std::string> take_event_names(Transaction& transaction) {
  pb::EventSegment segment;
  EXPECT_TRUE(segment.ParseFromString(std::exchange(transaction, {}).puts.at(0).value));
  std::vector<std::string> names;
  for (const api::Event& event : segment.batches(0).events())
    names.push_back(api::format_enum(event.type()) +
                    (event.has_take_id() ? event.take_id().substr(16) : ""));
  return names;
}

TEST(FeedEventsTest, TranslatesBatchedCommandsAndTheDeletion) {
  pb::RoomRecord record;
  record.mutable_state()->set_room_id(7);
  const auto append_command = [&record](pb::CommandKind kind, uint32_t take_number) {
    pb::RoomEvent& event = *record.add_recent_events();
    event.set_sequence(record.state().sequence() + 1);
    event.mutable_command()->set_kind(kind);
    event.mutable_command()->set_take_number(take_number);
    event.mutable_segment()->set_take_number(take_number);
    protocol::apply_event(*record.mutable_state(), event);
  };
  append_command(pb::COMMAND_PLAY, 1);
  Transaction transaction;
  add_room_events(0, {}, record, {}, transaction);
  EXPECT_THAT(take_event_names(transaction), ElementsAre("room_created", "take_started-1"));

  const FeedPosition previous = get_feed_position(record.state());
  append_command(pb::COMMAND_PAUSE, 0);
  append_command(pb::COMMAND_PLAY, 1);
  append_command(pb::COMMAND_STOP, 0);
  append_command(pb::COMMAND_PLAY, 5);
  append_command(pb::COMMAND_FINISH_TAKE, 1);
  add_room_events(5, previous, record, {}, transaction);
  EXPECT_THAT(take_event_names(transaction),
              ElementsAre("playback_paused-1", "playback_resumed-1", "take_stopped-1",
                          "take_started-5", "take_finished-1"));

  add_room_events(6, get_feed_position(record.state()), record, {}, transaction);
  EXPECT_TRUE(transaction.puts.empty());

  record.add_open_takes()->set_number(5);
  add_room_deletion_events(7, record, {}, transaction);
  EXPECT_THAT(take_event_names(transaction),
              ElementsAre("take_stopped-5", "room_closed", "take_finished-5"));
}

}  // namespace
}  // namespace cuckoo::cluster
