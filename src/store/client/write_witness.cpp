#include "store/client/write_witness.h"

namespace cuckoo::store {
namespace {

constexpr Duration kShowMarkInterval = 1s;
constexpr Duration kShowMarkDuration = 1min;
constexpr size_t kMaxConfirmedVersions = 4096;

}  // namespace

Future<Status> WriteWitness::confirm_write(Future<Result<WriteReceipt::Pointer>> write) {
  Scheduler& scheduler = environment_.scheduler;
  const Time deadline = scheduler.now() + kAppendTimeout;
  const Result<WriteReceipt::Pointer> result = co_await write;
  if (!result) co_return result.error();
  const WriteReceipt& receipt = **result;
  co_await receipt.wait_for_third_replica(scheduler);
  const cluster::Transaction transaction{.puts = receipt.list_mark_puts()};
  if (transaction.puts.empty()) co_return Status();
  remember_marks(receipt);
  Future<> copy = receipt.copy_marks_to_keepers(mark_copier_);
  const auto revision = co_await environment_.key_value_store.commit(transaction);
  const bool is_recorded = revision && scheduler.now() <= deadline;
  co_await copy;
  if (is_recorded) co_return Status();
  co_await receipt.wait_for_last_answer();
  if (receipt.has_all_replicas()) co_return Status();
  co_return Error{ErrorCode::kUnknownOutcome,
                  "two replicas have the write, but neither the third nor etcd has confirmed it"};
}

void WriteWitness::remember_marks(const WriteReceipt& receipt) {
  mark_recorder_.observe_map(*placement_.get_map());
  for (const auto& [store, mark] : receipt.get_acknowledgements()) {
    if (mark.incarnation() == 0) continue;
    const auto [entry, is_new] = marks_.try_emplace(store.node_id());
    const pb::WriteMark& known = entry->second.mark;
    if (mark.incarnation() != known.incarnation() || mark.write_number() > known.write_number())
      entry->second = {mark, environment_.scheduler.now() + kShowMarkDuration};
    mark_recorder_.observe_mark(store.node_id(), known);
    if (is_new) show_mark(store.node_id());
  }
}

Future<> WriteWitness::record_marks(std::vector<WriteReceipt::Pointer> receipts) {
  if (receipts.empty()) co_return {};
  std::vector<Future<>> writes;
  for (const WriteReceipt::Pointer& receipt : receipts) {
    remember_marks(*receipt);
    for (const auto& [store, mark] : receipt->get_acknowledgements())
      mark_recorder_.add_mark({store.node_id(), mark});
    writes.push_back(receipt->copy_marks_to_keepers(mark_copier_));
  }
  writes.push_back(mark_recorder_.record_marks());
  for (Future<>& write : writes) co_await write;
  co_return {};
}

Future<> WriteWitness::confirm_state(pb::TakeState state, WriteReceipt::Pointer receipt) {
  const VisibleVersion version = get_visible_version(state);
  // etcd has the decision of a revision until it has its marks.
  const bool has_removal = state.is_deleted() || !state.erased_member_ids().empty();
  if (!(has_removal || mark_copier_.has_keepers()) || confirmed_versions_.contains(version))
    co_return {};
  co_await receipt->wait_for_third_replica(environment_.scheduler);
  if (receipt->has_all_replicas()) co_return {};
  Future<> write =
      has_removal ? record_marks({receipt}) : receipt->copy_marks_to_keepers(mark_copier_);
  co_await write;
  if (confirmed_versions_.size() == kMaxConfirmedVersions) confirmed_versions_.clear();
  confirmed_versions_.insert(version);
  co_return {};
}

Detached WriteWitness::show_mark(std::string node_id) {
  while (true) {
    co_await environment_.scheduler.sleep_for(kShowMarkInterval);
    const MapPointer map = placement_.get_map();
    const std::optional<StoreIndex> index = find_store(*map, node_id);
    if (!index) break;
    mark_recorder_.observe_map(*map);
    pb::PollChangesRequest request;
    *request.mutable_write_mark() = marks_.at(node_id).mark;
    const auto response = co_await environment_.transport.call<pb::PollChangesResponse>(
        map->stores(*index).address(), request, kShowMarkInterval);
    if (!response || response->trust() != pb::TRUST_VERIFIED) continue;
    auto& [mark, expiry_time] = marks_.at(node_id);
    if (environment_.scheduler.now() > expiry_time) break;
    // A rebuilt disk has the write, but not the old disk's mark.
    if (mark.incarnation() == request.write_mark().incarnation() &&
        mark.incarnation() != response->incarnation())
      mark = response->write_mark();
  }
  marks_.erase(node_id);
}

}  // namespace cuckoo::store
