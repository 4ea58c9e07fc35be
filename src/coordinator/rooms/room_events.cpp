#include "coordinator/rooms/room_events.h"

#include "base/ids.h"
#include "cluster/keys.h"
#include "protocol/api/target.h"

namespace cuckoo::coordinator {
namespace {

/// Follows one room from a known state, and collects the feed's events.
class EventTranslator {
 public:
  EventTranslator(RoomId room_id, const FeedPosition& position)
      : room_id_(room_id),
        sequence_(position.sequence),
        take_number_(position.take_number),
        is_closed_(position.is_closed) {}

  void add_event(api::EventType type, uint32_t take_number, const pb::Command* command = nullptr) {
    api::Event& event = events_.emplace_back();
    event.set_type(type);
    event.set_room_id(room_id_);
    event.set_sequence(sequence_);
    if (take_number != 0) event.set_take_id(format_take_id({room_id_, take_number}));
    if (command != nullptr) *event.mutable_command() = *command;
  }

  void close_room(const pb::Command* command) {
    stop_take(command);
    if (!std::exchange(is_closed_, true)) add_event(api::EVENT_ROOM_CLOSED, 0, command);
  }

  void translate_event(const pb::RoomEvent& event) {
    if (event.sequence() <= sequence_) return;
    sequence_ = event.sequence();
    const pb::Command* command = &event.command();
    switch (command->kind()) {
      case pb::COMMAND_PLAY: {
        const bool is_resumed = take_number_ == event.segment().take_number();
        take_number_ = event.segment().take_number();
        return add_event(is_resumed ? api::EVENT_PLAYBACK_RESUMED : api::EVENT_TAKE_STARTED,
                         take_number_, command);
      }
      case pb::COMMAND_PAUSE:
        return add_event(api::EVENT_PLAYBACK_PAUSED, take_number_, command);
      case pb::COMMAND_SEEK:
        return add_event(api::EVENT_POSITION_CHANGED, take_number_, command);
      case pb::COMMAND_STOP:
        return stop_take(command);
      case pb::COMMAND_CLOSE:
        return close_room(command);
      case pb::COMMAND_JOIN:
        return add_event(api::EVENT_MEMBER_JOINED, 0, command);
      case pb::COMMAND_LEAVE:
        return add_event(api::EVENT_MEMBER_LEFT, 0, command);
      case pb::COMMAND_REMOVE:
        return add_event(api::EVENT_MEMBER_REMOVED, 0, command);
      case pb::COMMAND_SET_READY:
      case pb::COMMAND_SET_MUTED:
      case pb::COMMAND_SET_GAIN:
        return add_event(api::EVENT_MEMBER_CHANGED, 0, command);
      case pb::COMMAND_SET_SONG:
        return add_event(api::EVENT_SONG_CHANGED, 0, command);
      case pb::COMMAND_PLACE:
        return add_event(api::EVENT_ROOM_MOVED, 0);
      case pb::COMMAND_FINISH_TAKE:
        return add_event(api::EVENT_TAKE_FINISHED, command->take_number());
      default:
        return;
    }
  }

  std::vector<api::Event> release_events() { return std::move(events_); }

 private:
  void stop_take(const pb::Command* command) {
    if (take_number_ == 0) return;
    add_event(api::EVENT_TAKE_STOPPED, std::exchange(take_number_, 0), command);
  }

  RoomId room_id_;
  uint32_t sequence_;
  uint32_t take_number_;
  bool is_closed_;
  std::vector<api::Event> events_;
};

}  // namespace

std::vector<api::Event> derive_events(std::optional<FeedPosition> previous,
                                      const pb::RoomRecord& record) {
  EventTranslator translator(record.state().room_id(), previous.value_or(FeedPosition()));
  if (!previous) translator.add_event(api::EVENT_ROOM_CREATED, 0);
  for (const pb::RoomEvent& event : record.recent_events()) translator.translate_event(event);
  return translator.release_events();
}

// The deletion replaces the write that would have held these events.
std::vector<api::Event> derive_deletion_events(const pb::RoomRecord& last_record) {
  EventTranslator translator(last_record.state().room_id(), get_feed_position(last_record.state()));
  translator.close_room(nullptr);
  for (const pb::TakeDescription& take : last_record.open_takes()) {
    translator.add_event(api::EVENT_TAKE_FINISHED, take.number());
  }
  return translator.release_events();
}

std::optional<api::Event> derive_revision_event(std::string_view key) {
  key.remove_prefix(cluster::kRevisionPrefix.size());
  const size_t separator = key.find('/');
  const Result<TakeId> take_id = parse_take_id(key.substr(0, separator));
  const auto revision = api::parse_number<uint32_t>(key.substr(separator + 1));
  if (!take_id || !revision) return std::nullopt;
  api::Event event;
  event.set_type(api::EVENT_TAKE_REVISED);
  event.set_room_id(take_id->room_id);
  event.set_take_id(format_take_id(*take_id));
  event.set_revision(*revision);
  return event;
}

}  // namespace cuckoo::coordinator
