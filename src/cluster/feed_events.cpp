#include "cluster/feed_events.h"

#include <fmt/core.h>

#include <algorithm>

#include "cluster/feed_events.pb.h"
#include "cluster/keys.h"
#include "protocol/instance_hash.h"

namespace cuckoo::cluster {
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
    api::Event& event = *batch_.add_events();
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

  pb::EventBatch release_batch() { return std::move(batch_); }

 private:
  void stop_take(const pb::Command* command) {
    if (take_number_ == 0) return;
    add_event(api::EVENT_TAKE_STOPPED, std::exchange(take_number_, 0), command);
  }

  RoomId room_id_;
  uint32_t sequence_;
  uint32_t take_number_;
  bool is_closed_;
  pb::EventBatch batch_;
};

/// `subject` and `replaced_revision` name one revision of one key, which only one transaction can
/// replace. So no two batches have the same key.
void add_batch(const std::string& subject, Revision replaced_revision, pb::EventBatch batch,
               WallTime time, Transaction& transaction) {
  if (batch.events().empty()) return;
  batch.set_unix_ms(to_unix_ms(time));
  pb::EventSegment segment;
  *segment.add_batches() = std::move(batch);
  transaction.puts.push_back(
      {fmt::format("{}{}/{}", kEventSegmentPrefix, subject, replaced_revision),
       segment.SerializeAsString()});
}

}  // namespace

void add_room_events(Revision stored_revision, FeedPosition stored_position,
                     const pb::RoomRecord& record, WallTime time, Transaction& transaction) {
  const RoomId room_id = record.state().room_id();
  EventTranslator translator(room_id, stored_revision == 0 ? FeedPosition() : stored_position);
  if (stored_revision == 0) translator.add_event(api::EVENT_ROOM_CREATED, 0);
  for (const pb::RoomEvent& event : record.recent_events()) translator.translate_event(event);
  add_batch(format_room_id(room_id), stored_revision, translator.release_batch(), time,
            transaction);
}

// The deletion replaces the write that would have held these events.
void add_room_deletion_events(Revision stored_revision, const pb::RoomRecord& stored_record,
                              WallTime time, Transaction& transaction) {
  const RoomId room_id = stored_record.state().room_id();
  EventTranslator translator(room_id, get_feed_position(stored_record.state()));
  translator.close_room(nullptr);
  for (const pb::TakeDescription& take : stored_record.open_takes())
    translator.add_event(api::EVENT_TAKE_FINISHED, take.number());
  add_batch(format_room_id(room_id), stored_revision, translator.release_batch(), time,
            transaction);
}

void add_unverified_history_event(uint64_t id, WallTime time, Transaction& transaction) {
  pb::EventBatch batch;
  batch.add_events()->set_type(api::EVENT_HISTORY_UNVERIFIED);
  // split_prefix() requires a name that starts like a room id.
  add_batch(fmt::format("{:016x}-history", id), 0, std::move(batch), time, transaction);
}

void add_revision_batch(TakeId take_id, uint32_t revision, Revision unique_number, WallTime time,
                        Transaction& transaction) {
  pb::EventBatch batch;
  api::Event& event = *batch.add_events();
  event.set_type(api::EVENT_TAKE_REVISED);
  event.set_room_id(take_id.room_id);
  event.set_take_id(format_take_id(take_id));
  event.set_revision(revision);
  add_batch(format_take_id(take_id), unique_number, std::move(batch), time, transaction);
}

Future<Status> add_revision_event(KeyValueStore& store, TakeId take_id, uint32_t revision,
                                  WallTime time, Transaction& transaction) {
  const std::string key = get_revision_key(take_id, revision);
  const Result<KeyValue> entry = co_await store.get(key);
  if (!entry) co_return entry.error();
  transaction.conditions.push_back({key, entry->revision});
  if (entry->revision == 0) co_return Status();
  transaction.deletes.push_back(key);
  add_revision_batch(take_id, revision, entry->revision, time, transaction);
  co_return Status();
}

// A rewrite of a segment has a condition on its key.
bool is_new_event_batch(const Transaction& transaction, const Transaction::Put& put) {
  return put.key.starts_with(kEventSegmentPrefix) &&
         std::ranges::count(transaction.conditions, put.key, &Transaction::Condition::key) == 0;
}

uint64_t get_event_batch_id(std::string_view key) { return protocol::hash_instance(key, 0); }

bool EventBatchMerger::try_add(const Transaction::Put& put) {
  pb::EventSegment segment;
  if (!segment.ParseFromString(put.value) || segment.batches_size() != 1) return false;
  segment.mutable_batches(0)->set_id(get_event_batch_id(put.key));
  segment.mutable_relayed_batches()->Swap(segment.mutable_batches());
  // The key stays unique, because its transaction commits at most once.
  if (put_.key.empty()) put_.key = put.key;
  return segment.AppendToString(&put_.value);
}

void EventBatchMerger::add_put(Transaction& transaction) {
  if (!put_.key.empty()) transaction.puts.push_back(std::exchange(put_, {}));
}

}  // namespace cuckoo::cluster
