#include "mixer/commands/former_instances.h"

#include <algorithm>
#include <array>

#include "mixer/commands/invitations.h"
#include "protocol/instance_hash.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {
namespace {

/// Of the timed-out runs, and of the ended ones.
constexpr int kMaxFormerInstances = 256;
constexpr int kMaxCancellations = 256;
/// Keeps a user who ends many runs from outdating the tickets of most others.
constexpr int kUserBucketCount = 64;

uint32_t get_user_bucket(const std::string& user_id) {
  return protocol::hash_instance(user_id, 0) % kUserBucketCount;
}

/// Drops the oldest entry of the largest bucket.
void drop_ended_instance(pb::RoomRecord& record) {
  auto& entries = *record.mutable_ended_instances();
  std::array<int, kUserBucketCount> entry_counts{};
  for (const auto& entry : entries) ++entry_counts.at(entry.user_bucket());
  const auto oldest = std::ranges::max_element(
      entries, {}, [&](const auto& entry) { return entry_counts.at(entry.user_bucket()); });
  record.mutable_dropped_instance_sequences()->Resize(kUserBucketCount, 0);
  record.set_dropped_instance_sequences(static_cast<int>(oldest->user_bucket()),
                                        oldest->sequence());
  entries.erase(oldest);
}

void add_ended_instance(pb::RoomRecord& record, uint64_t instance_hash, uint32_t user_bucket) {
  if (record.ended_instances_size() >= kMaxFormerInstances) drop_ended_instance(record);
  pb::RoomRecord::EndedInstance& entry = *record.add_ended_instances();
  entry.set_instance_hash(instance_hash);
  entry.set_sequence(record.state().sequence() + 1);
  entry.set_user_bucket(user_bucket);
}

/// True if a command can still change the run's capture windows.
bool has_capture(const pb::RoomRecord& record, const pb::RoomRecord::TimedOutInstance& entry) {
  const auto has_run = [&](const auto& runs) {
    return std::ranges::any_of(
        runs, [&](const auto& run) { return run.instance_hash() == entry.instance_hash(); });
  };
  const auto is_participant = [&](const pb::Participant& participant) {
    return protocol::is_instance_of_user(entry, participant.user_id());
  };
  return has_run(record.unsettled_captures()) || has_run(record.former_clock_runs()) ||
         std::ranges::any_of(record.open_takes(), [&](const pb::TakeDescription& take) {
           return std::ranges::any_of(take.participants(), is_participant);
         });
}

/// Ends the oldest run without a capture. The limits of takes bound the others.
void end_timed_out_instance(pb::RoomRecord& record) {
  auto& entries = *record.mutable_timed_out_instances();
  const auto oldest =
      std::ranges::find_if(entries, [&](const auto& entry) { return !has_capture(record, entry); });
  if (oldest == entries.end()) return;
  if (oldest->has_user_bucket()) {
    add_ended_instance(record, oldest->instance_hash(), oldest->user_bucket());
  } else {
    record.add_ended_instance_hashes(oldest->instance_hash());
  }
  entries.erase(oldest);
}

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
  if (entries.size() >= kMaxFormerInstances) end_timed_out_instance(record);
  pb::RoomRecord::TimedOutInstance& entry = *entries.Add();
  entry.set_instance_id(member.instance_id());
  entry.set_instance_hash(protocol::hash_instance(member.user_id(), member.instance_id()));
  entry.set_is_muted(member.is_muted());
  entry.set_gain_db(member.gain_db());
  entry.set_user_bucket(get_user_bucket(member.user_id()));
  entry.set_has_outlasted_invitation(member.has_invitation_id() &&
                                     find_invitation(record, member.invitation_id()) == nullptr);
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
  add_ended_instance(record, protocol::hash_instance(command.user_id(), instance_id),
                     get_user_bucket(command.user_id()));
}

const pb::RoomRecord::TimedOutInstance* find_timed_out_instance(const pb::RoomRecord& record,
                                                                const std::string& user_id) {
  const auto entry = find_instance_entry(record.timed_out_instances(), user_id);
  return entry == record.timed_out_instances().end() ? nullptr : &*entry;
}

bool has_instance_ended(const pb::RoomRecord& record, const std::string& user_id,
                        uint64_t instance_id) {
  const auto& hashes = record.ended_instance_hashes();
  const uint64_t hash = protocol::hash_instance(user_id, instance_id);
  return std::count(hashes.begin(), hashes.end(), hash) > 0 ||
         std::ranges::count(record.ended_instances(), hash,
                            &pb::RoomRecord::EndedInstance::instance_hash) > 0;
}

uint32_t get_dropped_instance_sequence(const pb::RoomRecord& record, const std::string& user_id) {
  return record.dropped_instance_sequences().empty()
             ? 0
             : record.dropped_instance_sequences(static_cast<int>(get_user_bucket(user_id)));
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
