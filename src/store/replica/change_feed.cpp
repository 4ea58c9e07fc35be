#include "store/replica/change_feed.h"

namespace cuckoo::store {
namespace {

constexpr size_t kMaxRememberedChanges = 8192;

}  // namespace

ChangeFeed::ChangeFeed(Replica& replica, const cluster::NodeDirectory& directory)
    : replica_(replica), directory_(directory) {
  replica.add_handler(*this, &ChangeFeed::merge_state);
  replica.add_handler(*this, &ChangeFeed::poll_changes);
}

Future<Status> ChangeFeed::publish_state(pb::TakeState state) {
  const auto merge = [&](DiskTransaction& transaction) { state = apply_state(transaction, state); };
  const Status status = co_await replica_.run_write(merge);
  if (!status) co_return status;
  changes_.push_back(std::move(state));
  if (changes_.size() > kMaxRememberedChanges) {
    changes_.pop_front();
    ++first_cursor_;
  }
  co_return status;
}

int64_t ChangeFeed::get_retention_cutoff_unix_ms() const {
  if (replica_.options.retention == 0s) return 0;
  return to_unix_ms(replica_.environment.scheduler.get_wall_time() - replica_.options.retention);
}

Future<Result<pb::WriteResponse>> ChangeFeed::merge_state(pb::MergeStateRequest request) {
  const RoomId room_id = request.state().take().room_id();
  Status status = replica_.check_epoch(room_id, request.group_epoch());
  if (status) status = co_await publish_state(request.state());
  if (status) status = replica_.check_counted(room_id);
  pb::WriteResponse response;
  *response.mutable_process_numbers() = replica_.list_process_numbers(room_id);
  co_return make_response(status, std::move(response));
}

Future<Result<pb::PollChangesResponse>> ChangeFeed::poll_changes(pb::PollChangesRequest request) {
  replica_.observe_disk_version(request.disk_version());
  replica_.merge_process_numbers(request.process_numbers());
  if (!replica_.is_metadata_current())
    co_return Error{ErrorCode::kUnavailable, "the store is opening its files"};
  pb::PollChangesResponse response;
  *response.mutable_process_numbers() = replica_.get_processes().get_numbers();
  if (const auto version = replica_.get_disk_version()) *response.mutable_disk_version() = *version;
  response.set_trust(replica_.get_trust());
  *response.mutable_verified_groups() =
      to_group_indexes(replica_.get_trust_state().get_verified_groups(Comparison::kBlobs));
  response.set_map_version(replica_.get_placement().get_version());
  response.set_incarnation(replica_.get_incarnation());
  response.set_cursor(first_cursor_ + changes_.size());
  response.set_retention_cutoff_unix_ms(get_retention_cutoff_unix_ms());
  if (response.trust() == pb::TRUST_VERIFIED) {
    response.set_verified_duration_ms(
        (replica_.environment.scheduler.now() - replica_.get_verification_time()) / 1ms);
  }
  response.set_revision_floor(replica_.get_revision_floor());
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
