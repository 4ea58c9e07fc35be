#include "mixer/commands/former_instances.h"

#include <algorithm>

#include "protocol/instance_hash.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {
namespace {

/// Bounds each list. The oldest entry is dropped.
constexpr int kMaxFormerInstances = 256;
constexpr int kMaxCancellations = 256;

bool has_cancellation(const pb::RoomRecord& record, uint64_t cancellation_id) {
  const auto& ids = record.rejected_command_ids();
  return std::count(ids.begin(), ids.end(), cancellation_id) > 0;
}

auto find_instance_entry(auto& entries, const std::string& user_id) {
  return std::ranges::find_if(
      entries, [&](const auto& entry) { return protocol::is_instance_of_user(entry, user_id); });
}

void add_timed_out_instance(pb::RoomRecord& record, const pb::Member& member) {
  auto& entries = *record.mutable_timed_out_instances();
  if (entries.size() >= kMaxFormerInstances) entries.erase(entries.begin());
  pb::RoomRecord::TimedOutInstance& entry = *entries.Add();
  entry.set_instance_id(member.instance_id());
  entry.set_instance_hash(protocol::hash_instance(member.user_id(), member.instance_id()));
  entry.set_is_muted(member.is_muted());
  entry.set_gain_db(member.gain_db());
}

}  // namespace

void update_former_instances(pb::RoomRecord& record, const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  const pb::CommandKind kind = command.kind();
  auto& entries = *record.mutable_timed_out_instances();
  const auto entry = find_instance_entry(entries, command.user_id());
  if (kind == pb::COMMAND_SET_MUTED && entry != entries.end()) entry->set_is_muted(command.flag());
  if (kind != pb::COMMAND_JOIN && kind != pb::COMMAND_LEAVE && kind != pb::COMMAND_REMOVE) return;

  const uint64_t instance_id = get_current_instance_id(record, command.user_id());
  if (entry != entries.end()) entries.erase(entry);
  const pb::Member* member = protocol::find_member(record.state(), command.user_id());
  if (kind == pb::COMMAND_LEAVE && command.id() == 0 && member != nullptr)
    return add_timed_out_instance(record, *member);
  if (instance_id == 0 || instance_id == event.member().instance_id()) return;
  auto& hashes = *record.mutable_ended_instance_hashes();
  if (hashes.size() >= kMaxFormerInstances) hashes.erase(hashes.begin());
  hashes.Add(protocol::hash_instance(command.user_id(), instance_id));
}

const pb::RoomRecord::TimedOutInstance* find_timed_out_instance(const pb::RoomRecord& record,
                                                                const std::string& user_id) {
  const auto entry = find_instance_entry(record.timed_out_instances(), user_id);
  return entry == record.timed_out_instances().end() ? nullptr : &*entry;
}

bool has_instance_ended(const pb::RoomRecord& record, const std::string& user_id,
                        uint64_t instance_id) {
  const auto& hashes = record.ended_instance_hashes();
  return std::count(hashes.begin(), hashes.end(), protocol::hash_instance(user_id, instance_id)) >
         0;
}

uint64_t get_cancellation_id(const std::string& user_id, uint64_t instance_id) {
  return protocol::hash_instance(user_id, instance_id);
}

bool can_record_cancellation(const pb::RoomRecord& record) {
  return record.rejected_command_ids_size() < kMaxCancellations;
}

void record_cancellation(pb::RoomRecord& record, uint64_t cancellation_id) {
  if (can_record_cancellation(record) && !has_cancellation(record, cancellation_id))
    record.add_rejected_command_ids(cancellation_id);
}

bool is_join_cancelled(const pb::RoomRecord& record, const std::string& user_id,
                       uint64_t instance_id) {
  return has_cancellation(record, get_cancellation_id(user_id, instance_id));
}

uint64_t get_current_instance_id(const pb::RoomRecord& record, const std::string& user_id) {
  if (const pb::Member* member = protocol::find_member(record.state(), user_id))
    return member->instance_id();
  const auto* entry = find_timed_out_instance(record, user_id);
  return entry == nullptr ? 0 : entry->instance_id();
}

}  // namespace cuckoo::mixer
