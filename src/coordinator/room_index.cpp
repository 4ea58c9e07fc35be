#include "coordinator/room_index.h"

#include "common/log.h"
#include "coordinator/room_events.h"
#include "metadata/keys.h"

namespace cuckoo::coordinator {
namespace {

bool parse_room_record(const std::string& bytes, pb::RoomRecord& record) {
  return record.ParseFromString(bytes) && !record.state().placement().mixers().empty() &&
         !record.state().segments().empty();
}

uint64_t hash_revision(metadata::Revision revision) { return SeededRandom(revision)(); }

}  // namespace

Future<Result<VersionedRecord>> read_room_record(metadata::KeyValueStore& store, RoomId room_id) {
  const Result<metadata::KeyValue> entry = co_await store.get(metadata::get_room_key(room_id));
  if (!entry) co_return Error{ErrorCode::kUnavailable, entry.error().message};
  if (entry->revision == 0) {
    co_return Error{ErrorCode::kNotFound,
                    fmt::format("room {} does not exist or has closed", format_room_id(room_id))};
  }
  VersionedRecord room{.revision = entry->revision};
  if (parse_room_record(entry->value, room.record)) co_return std::move(room);
  co_return Error{ErrorCode::kInternal,
                  fmt::format("the record of room {} is malformed", format_room_id(room_id))};
}

RoomIndex::RoomIndex(Environment environment, EventFeed& feed)
    : scheduler_(environment.scheduler),
      feed_(feed),
      mirror_(
          environment, metadata::kRoomPrefix,
          [this](const auto& changes) { apply_changes(changes); },
          metadata::PrefixMirror::Resumption::kReplay) {}

RoomIndex::Entry* RoomIndex::find_room(RoomId room_id) {
  const auto entry = rooms_.find(room_id);
  return entry == rooms_.end() ? nullptr : &entry->second;
}

void RoomIndex::apply_changes(const std::vector<metadata::WatchEvent>& changes) {
  const bool is_listing = listed_revision_ != mirror_.get_listed_revision();
  listed_revision_ = mirror_.get_listed_revision();
  for (const metadata::WatchEvent& change : changes) apply_change(change, is_listing);
  if (is_listing) {
    feed_.restart_history(mirror_.get_revision(), checksum_);
  } else {
    feed_.publish_events(mirror_.get_revision(), checksum_);
  }
}

void RoomIndex::apply_change(const metadata::WatchEvent& change, bool is_listing) {
  const Result<RoomId> room_id =
      parse_room_id(std::string_view(change.entry.key).substr(metadata::kRoomPrefix.size()));
  // Most of a record is its recent events, which are hundreds of small messages.
  google::protobuf::Arena arena;
  pb::RoomRecord& record = *google::protobuf::Arena::CreateMessage<pb::RoomRecord>(&arena);
  if (!room_id || (!change.is_deleted && !parse_room_record(change.entry.value, record))) {
    log_error("ignoring the malformed room record of etcd revision {}", change.entry.revision);
    return;
  }
  const Entry* previous = find_room(*room_id);
  if (previous != nullptr) checksum_ -= hash_revision(previous->revision);
  if (!is_listing) {
    for (const api::Event& event : derive_events(previous != nullptr ? &previous->record : nullptr,
                                                 change.is_deleted ? nullptr : &record)) {
      feed_.append_event(change.entry.revision, event);
    }
  }
  if (change.is_deleted) {
    rooms_.erase(*room_id);
    return;
  }
  record.clear_recent_events();
  checksum_ += hash_revision(change.entry.revision);
  rooms_[*room_id] = {{record, change.entry.revision}, is_listing ? Time::min() : scheduler_.now()};
}

}  // namespace cuckoo::coordinator
