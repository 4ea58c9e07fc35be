#include "store/client/write_receipt.h"

#include <fmt/core.h>

namespace cuckoo::store {

std::string get_write_mark_prefix(const std::string& node_id) {
  return fmt::format("{}store_marks/{}/", cluster::kKeyPrefix, node_id);
}

cluster::Transaction::Put make_write_mark_put(const std::string& node_id,
                                              const pb::WriteMark& mark) {
  // With one key per store, a delayed writer could replace a later mark.
  return {fmt::format("{}{:016x}-{}", get_write_mark_prefix(node_id), mark.incarnation(),
                      mark.write_number()),
          mark.SerializeAsString()};
}

Future<Result<WriteReceipt::Pointer>> WriteReceipt::write_state(const QuorumCaller& caller,
                                                                const pb::TakeState& state) {
  const RoomId room_id = state.take().room_id();
  pb::MergeStateRequest request;
  *request.mutable_state() = state;
  request.set_group_epoch(get_group(caller.get_map(), room_id).epoch());
  return write_to_replicas<pb::MergeStateResponse>(
      caller, room_id, request, [](const pb::MergeStateResponse&) { return true; });
}

Future<> WriteReceipt::wait_for_third_replica(Scheduler& scheduler) const {
  const Promise<> promise;
  scheduler.schedule_at(scheduler.now() + kThirdReplicaTimeout, [promise] { promise.resolve({}); });
  Future<>(third_answer_).then([promise](Unit) { promise.resolve({}); });
  return promise.get_future();
}

std::vector<cluster::Transaction::Put> WriteReceipt::list_mark_puts() const {
  std::vector<cluster::Transaction::Put> puts;
  for (const auto& [store, mark] : acknowledgements_) {
    if (!has_all_replicas() && mark.incarnation() != 0)
      puts.push_back(make_write_mark_put(store.node_id(), mark));
  }
  return puts;
}

Future<> WriteReceipt::copy_marks_to_keepers(MarkCopier& copier) const {
  if (has_all_replicas()) return make_ready_future(Unit());
  pb::StoreMarks marks;
  for (const auto& [store, mark] : acknowledgements_)
    merge_store_mark(marks, store.node_id(), mark);
  return copier.copy_marks(room_id_, marks);
}

}  // namespace cuckoo::store
