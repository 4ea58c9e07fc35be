#include "store/replica/change_feed.h"

#include "store/replica/take_visitor.h"

namespace cuckoo::store {
namespace {

constexpr size_t kMaxRememberedChanges = 8192;
constexpr Duration kConfirmationInterval = 1s;

}  // namespace

ChangeFeed::ChangeFeed(Replica& replica, const cluster::NodeDirectory& directory)
    : replica_(replica), directory_(directory) {
  replica.add_handler(*this, &ChangeFeed::merge_state);
  replica.environment.transport.set_handler<pb::PollChangesRequest>(
      std::bind_front(&ChangeFeed::poll_changes, this));
  confirm_removals_periodically();
}

Future<Status> ChangeFeed::publish_state(pb::TakeState state) {
  co_return co_await merge_and_publish(state);
}

Future<Status> ChangeFeed::merge_and_publish(pb::TakeState& state) {
  const auto merge = [&](DiskTransaction& transaction) {
    const TakeId take_id = to_take_id(state.take());
    const pb::TakeState stored_state = read_state(transaction, take_id);
    state = apply_state(transaction, state);
    if (has_new_removal(stored_state, state) && state.erasure_records().empty())
      set_unconfirmed(transaction, take_id, true);
  };
  const Status status = co_await replica_.run_write(merge);
  if (!status) co_return status;
  changes_.push_back(state);
  if (changes_.size() > kMaxRememberedChanges) {
    changes_.pop_front();
    ++first_cursor_;
  }
  co_return status;
}

Future<Status> ChangeFeed::confirm_removals(GroupSet groups) {
  return visit_takes(replica_, TakeIndex::kUnconfirmed, {groups},
                     std::bind_front(&ChangeFeed::confirm_removal, this));
}

Future<Status> ChangeFeed::confirm_removal(TakeId take_id) {
  pb::TakeState state;
  const auto read_own_state = [&](DiskReader& reader) { state = read_state(reader, take_id); };
  Status status = co_await replica_.run_read(read_own_state);
  if (status) status = replica_.check_admitted(take_id.room_id);
  const QuorumCaller caller = replica_.make_caller();
  if (status) status = co_await caller.write_state(state);
  if (!status) co_return status;
  // If this fails, the next pass repeats the confirmation.
  std::ignore = replica_.run_write([take_id, state](DiskTransaction& transaction) {
    if (!has_new_removal(state, read_state(transaction, take_id)))
      set_unconfirmed(transaction, take_id, false);
  });
  co_return status;
}

Detached ChangeFeed::confirm_removals_periodically() {
  while (true) {
    co_await replica_.environment.scheduler.sleep_for(kConfirmationInterval);
    if (!replica_.is_loaded()) continue;
    std::ignore =
        co_await confirm_removals(replica_.get_held_groups() & ~replica_.peers.waiting_groups);
  }
}

int64_t ChangeFeed::get_retention_cutoff_unix_ms() const {
  if (replica_.options.retention == 0s) return 0;
  return to_unix_ms(replica_.environment.scheduler.get_wall_time() - replica_.options.retention);
}

Future<Result<pb::WriteResponse>> ChangeFeed::merge_state(pb::MergeStateRequest request) {
  const RoomId room_id = request.state().take().room_id();
  Status status = replica_.check_epoch(room_id, request.group_epoch());
  pb::TakeState merged = request.state();
  if (status) status = co_await merge_and_publish(merged);
  if (status) status = replica_.trust.check_counted(room_id);
  pb::WriteResponse response;
  if (has_new_removal(request.state(), merged)) *response.mutable_state() = std::move(merged);
  *response.mutable_process_numbers() = replica_.list_process_numbers(room_id);
  co_return make_response(status, std::move(response));
}

Future<Result<pb::PollChangesResponse>> ChangeFeed::poll_changes(pb::PollChangesRequest request) {
  if (replica_.can_poll()) replica_.losses.merge_losses(request.accepted_losses());
  if (!replica_.can_poll()) co_return replica_.make_unloaded_error();
  replica_.trust.observe_disk_version(request.disk_version());
  replica_.trust.merge_process_numbers(request.process_numbers());
  if (!replica_.metadata.is_current())
    co_return Error{ErrorCode::kUnavailable, "the store is opening its files"};
  pb::PollChangesResponse response;
  // Those of all stores would make each poll grow with the cluster.
  ProcessNumbers& numbers = *response.mutable_process_numbers();
  numbers = replica_.placement.get_map()
                ? replica_.list_process_numbers(to_group_set(request.groups()) |
                                                replica_.get_held_groups())
                : replica_.processes.get_numbers();
  for (const auto& [node_id, number] : request.process_numbers()) {
    numbers[node_id] = replica_.processes.get_number(node_id);
    const auto version = replica_.peers.disk_versions.find(node_id);
    if (version != replica_.peers.disk_versions.end())
      (*response.mutable_peer_disk_versions())[node_id] = version->second;
  }
  if (const auto version = replica_.trust.get_disk_version())
    *response.mutable_disk_version() = *version;
  *response.mutable_accepted_losses() = replica_.losses.get_losses();
  response.set_trust(replica_.trust.get_trust());
  *response.mutable_verified_groups() =
      to_group_indexes(replica_.trust.get_state().get_verified_groups(Comparison::kBlobs));
  response.set_map_version(replica_.placement.get_version());
  response.set_incarnation(replica_.disk.get_incarnation());
  response.set_cursor(first_cursor_ + changes_.size());
  response.set_retention_cutoff_unix_ms(get_retention_cutoff_unix_ms());
  if (response.trust() == pb::TRUST_VERIFIED) {
    response.set_verified_duration_ms(
        (replica_.environment.scheduler.now() - replica_.trust.get_verification_time()) / 1ms);
  }
  response.set_revision_floor(replica_.metadata.get_revision_floor());
  response.set_is_disconnected_from_etcd(!directory_.is_connected());
  response.set_has_gap(request.incarnation() != response.incarnation() ||
                       request.cursor() < first_cursor_ || request.cursor() > response.cursor());
  if (response.has_gap()) co_return response;
  const GroupSet groups = to_group_set(request.groups());
  for (size_t index = request.cursor() - first_cursor_; index < changes_.size(); ++index) {
    if (groups[get_group_index(changes_[index].take().room_id())])
      *response.add_states() = changes_[index];
  }
  co_return response;
}

}  // namespace cuckoo::store
