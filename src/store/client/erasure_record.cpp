#include "store/client/erasure_record.h"

#include "protocol/crypto.h"
#include "store/client/blob_format.h"
#include "store/client/concurrency.h"
#include "store/client/take_catalog.h"

namespace cuckoo::store {
namespace {

constexpr uint32_t kRecordTakeNumber = UINT32_MAX - 1;

std::string derive_record_subject(std::string_view user_hash) {
  const protocol::Key digest = protocol::compute_hmac({}, "erased user", {as_byte_span(user_hash)});
  return std::string(as_string_view(digest).substr(0, kUserHashBytes));
}

bool is_later_position(const pb::ClusterPosition& left, const pb::ClusterPosition& right) {
  return std::pair(left.incarnation(), left.revision()) >
         std::pair(right.incarnation(), right.revision());
}

pb::ClusterPosition get_incarnation_end(pb::ClusterPosition position) {
  position.set_revision(INT64_MAX);
  return position;
}

}  // namespace

TakeId get_erasure_record_id(uint32_t group_index, std::string_view user_hash) {
  std::string bytes(1, static_cast<char>(group_index));
  bytes.append(user_hash.substr(0, kRecordHashPrefixBytes));
  bytes.append(derive_record_subject(user_hash));
  std::string_view input = bytes;
  return {consume_big_endian<RoomId>(input), kRecordTakeNumber};
}

std::string get_record_hash_prefix(TakeId record_id) {
  std::string bytes;
  append_big_endian(bytes, record_id.room_id);
  return bytes.substr(1, kRecordHashPrefixBytes);
}

void merge_erasure_records(const pb::TakeState& left, const pb::TakeState& right,
                           pb::TakeState& merged) {
  std::map<std::pair<std::string_view, uint64_t>, const pb::ErasureRecord*> records;
  for (const pb::TakeState* state : {&left, &right}) {
    for (const pb::ErasureRecord& record : state->erasure_records()) {
      const pb::ErasureRecord*& latest =
          records[{record.subject(), record.position().cluster_id()}];
      if (latest == nullptr || is_later_position(record.position(), latest->position()))
        latest = &record;
    }
  }
  for (const auto& [key, record] : records) *merged.add_erasure_records() = *record;
}

bool is_covered_by_record(const pb::TakeState& record_state, std::string_view user_hash,
                          const pb::ClusterPosition& end_position) {
  return std::ranges::any_of(record_state.erasure_records(), [&](const pb::ErasureRecord& record) {
    const bool is_ordered = end_position.cluster_id() == 0 ||
                            end_position.cluster_id() == record.position().cluster_id();
    return is_ordered && !is_later_position(end_position, record.position()) &&
           record.subject() == derive_record_subject(user_hash);
  });
}

pb::ClusterPosition compute_end_position(const pb::ClusterPosition& origin,
                                         const pb::ClusterPosition& current_position) {
  const bool has_ended =
      origin.incarnation() != 0 && (origin.cluster_id() != current_position.cluster_id() ||
                                    origin.incarnation() < current_position.incarnation());
  return has_ended ? get_incarnation_end(origin) : current_position;
}

Future<Status> write_erasure_records(TakeCatalog& catalog, std::string user_hash) {
  const pb::EtcdWitness& witness = catalog.get_environment().etcd_guard.get_witness();
  pb::TakeState state;
  // A tombstone that the archive has needs no archiver, and does not expire.
  state.set_is_deleted(true);
  state.mutable_archive()->set_has_tombstone(true);
  pb::ErasureRecord& record = *state.add_erasure_records();
  record.set_subject(derive_record_subject(user_hash));
  record.mutable_position()->set_cluster_id(witness.cluster_id());
  record.mutable_position()->set_incarnation(witness.incarnation());
  record.mutable_position()->set_revision(witness.revision());
  const auto write_to_group = [&](size_t group_index) {
    *state.mutable_take() = to_take_key(get_erasure_record_id(group_index, user_hash));
    return catalog.write_state(state);
  };
  co_return co_await run_concurrently(kGroupCount, kGroupCount, write_to_group);
}

Future<Result<bool>> is_user_erased(TakeCatalog& catalog, pb::TakeDescription description,
                                    std::string user_id) {
  if (description.origin().incarnation() == 0) co_return false;
  const std::string user_hash = hash_user_id(user_id);
  const Result<QuorumState> current = co_await catalog.read_state(
      get_erasure_record_id(get_group_index(description.room_id()), user_hash));
  if (!current) co_return current.error();
  if (!is_covered_by_record(current->state, user_hash, get_incarnation_end(description.origin())))
    co_return false;
  const Status status = co_await catalog.write_state(current->state);
  if (!status) co_return status.error();
  co_return true;
}

}  // namespace cuckoo::store
