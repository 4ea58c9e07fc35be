#include "coordinator/index/room_index.h"

#include <cstring>
#include <ranges>

#include "base/log.h"
#include "cluster/keys.h"
#include "protocol/instance_hash.h"
#include "protocol/record_users.h"
#include "protocol/room_state.h"

namespace cuckoo::coordinator {
namespace {

bool is_valid_state(const pb::RoomState& state) {
  return !state.placement().mixers().empty() && !state.segments().empty();
}

uint32_t hash_event_user(const std::string& user_id) {
  return static_cast<uint32_t>(protocol::hash_instance(user_id, 0));
}

void add_event_user(const std::string& user_id, std::vector<uint32_t>& hashes) {
  if (user_id.empty()) return;
  std::erase(hashes, hash_event_user(user_id));
  if (hashes.size() == protocol::kRecentEventCount) hashes.erase(hashes.begin());
  hashes.push_back(hash_event_user(user_id));
}

}  // namespace

Future<Result<VersionedRecord>> read_room_record(cluster::KeyValueStore& store, RoomId room_id) {
  const Result<cluster::KeyValue> entry = co_await store.get(cluster::get_room_key(room_id));
  if (!entry) co_return Error{ErrorCode::kUnavailable, entry.error().message};
  if (entry->revision == 0) {
    co_return Error{ErrorCode::kNotFound,
                    fmt::format("room {} does not exist or has closed", format_room_id(room_id))};
  }
  VersionedRecord room{.revision = entry->revision};
  if (room.record.ParseFromString(entry->value) && is_valid_state(room.record.state()))
    co_return std::move(room);
  co_return Error{ErrorCode::kInternal,
                  fmt::format("the record of room {} is malformed", format_room_id(room_id))};
}

pb::RoomRecord RoomIndex::Entry::parse_record() const {
  pb::RoomRecord record;
  record.ParseFromString(record_bytes);
  return record;
}

bool RoomIndex::Entry::may_have_user_id(const std::string& user_id) const {
  if (std::ranges::count(event_user_hashes, hash_event_user(user_id)) != 0) return true;
  return memmem(record_bytes.data(), record_bytes.size(), user_id.data(), user_id.size()) !=
             nullptr &&
         protocol::has_user_id(parse_record(), user_id);
}

void RoomIndex::start_watch() {
  mirror_ = std::make_unique<cluster::PrefixMirror>(
      environment_, cluster::kRoomPrefix, std::bind_front(&RoomIndex::apply_changes, this),
      cluster::PrefixMirror::Resumption::kReplay);
}

RoomIndex::Entry* RoomIndex::find_room(RoomId room_id) {
  const auto entry = rooms_.find(room_id);
  return entry == rooms_.end() ? nullptr : &entry->second;
}

void RoomIndex::apply_changes(const std::vector<cluster::WatchEvent>& changes) {
  const bool is_listing = mirror_->is_listing();
  for (const cluster::WatchEvent& change : changes) apply_change(change, is_listing);
  barrier_.record_progress(changes, mirror_->get_revision());
}

// Most of a record is old events, which are hundreds of small messages.
bool RoomIndex::parse_change(const std::string& bytes, uint32_t known_sequence) {
  pb::RoomRecord& record = changed_record_;
  record.clear_recent_events();
  bool is_valid = outline_.ParseFromString(bytes) &&
                  record.mutable_state()->ParseFromString(outline_.state()) &&
                  is_valid_state(record.state());
  int64_t sequence = int64_t{record.state().sequence()} - outline_.recent_events_size();
  for (const std::string& event : outline_.recent_events()) {
    if (++sequence > known_sequence) is_valid &= record.add_recent_events()->ParseFromString(event);
  }
  return is_valid;
}

void RoomIndex::apply_change(const cluster::WatchEvent& change, bool is_listing) {
  // Earlier releases marked a restored etcd with the last of these.
  if (change.entry.key == cluster::kRoomBarrierKey ||
      change.entry.key.starts_with(cluster::kRevisionPrefix) ||
      change.entry.key == cluster::kRoomPrefix + "restore")
    return;
  const Result<RoomId> room_id =
      parse_room_id(std::string_view(change.entry.key).substr(cluster::kRoomPrefix.size()));
  Entry* entry = room_id ? find_room(*room_id) : nullptr;
  const uint32_t known_sequence = entry != nullptr ? entry->position.sequence : 0;
  if (!room_id ||
      (!change.is_deleted && !parse_change(change.entry.value, is_listing ? 0 : known_sequence))) {
    log_error("ignoring the malformed room record of etcd revision {}", change.entry.revision);
    return;
  }
  if (entry != nullptr) seat_count_ -= entry->seat_count;
  if (change.is_deleted) {
    rooms_.erase(*room_id);
    return;
  }
  if (entry == nullptr) entry = &rooms_[*room_id];
  for (const pb::RoomEvent& event : changed_record_.recent_events())
    add_event_user(event.command().user_id(), entry->event_user_hashes);
  outline_.clear_recent_events();
  // Serializing in place would double the capacity of a string that grows.
  outline_.SerializeAsString().swap(entry->record_bytes);
  const pb::RoomState& state = changed_record_.state();
  entry->revision = change.entry.revision;
  entry->position = cluster::get_feed_position(state);
  entry->seat_count = state.is_closed() ? 0 : protocol::get_seat_price(state.settings());
  seat_count_ += entry->seat_count;
  entry->primary_id = state.placement().mixers(0).id();
  entry->primary_node_id = state.placement().mixers(0).node_id();
  entry->standbys.clear();
  for (const pb::MixerEndpoint& standby : state.placement().mixers() | std::views::drop(1))
    entry->standbys.emplace_back(standby.id(), standby.node_id());
  entry->changed_at = environment_.scheduler.now();
  const auto& events = changed_record_.recent_events();
  entry->last_event_tick = events.empty() ? 0 : events.rbegin()->tick();
  entry->confirmed_at = is_listing ? Time::min() : environment_.scheduler.now();
  entry->lost_since.reset();
}

}  // namespace cuckoo::coordinator
