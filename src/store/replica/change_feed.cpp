#include "store/replica/change_feed.h"

namespace cuckoo::store {
namespace {

constexpr size_t kMaxRememberedChanges = 8192;
constexpr size_t kScanPageTakes = 512;

}  // namespace

ChangeFeed::ChangeFeed(Replica& replica, const cluster::NodeDirectory& directory)
    : replica_(replica), directory_(directory) {
  replica.add_handler(*this, &ChangeFeed::merge_state);
  replica.add_handler(*this, &ChangeFeed::poll_changes);
  replica.add_handler(*this, &ChangeFeed::scan_states);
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

Future<Result<pb::MergeStateResponse>> ChangeFeed::merge_state(pb::MergeStateRequest request) {
  Status status = replica_.check_epoch(request.state().take().room_id(), request.group_epoch());
  if (status) status = co_await publish_state(request.state());
  if (status) replica_.record_acknowledgement();
  pb::MergeStateResponse response;
  *response.mutable_write_mark() = replica_.get_write_mark();
  co_return make_response(status, std::move(response));
}

Future<Result<pb::PollChangesResponse>> ChangeFeed::poll_changes(pb::PollChangesRequest request) {
  replica_.check_poll(request);
  pb::PollChangesResponse response;
  *response.mutable_write_mark() = replica_.get_write_mark();
  response.set_trust(replica_.get_trust());
  *response.mutable_verified_groups() =
      to_group_indexes(replica_.get_verified_groups(Comparison::kBlobs));
  response.set_accepts_data_loss(replica_.accepts_data_loss());
  response.set_map_version(replica_.get_placement().get_version());
  response.set_incarnation(replica_.get_incarnation());
  response.set_cursor(first_cursor_ + changes_.size());
  response.set_retention_cutoff_unix_ms(get_retention_cutoff_unix_ms());
  if (response.trust() == pb::TRUST_VERIFIED)
    response.set_intact_duration_ms(replica_.get_intact_duration() / 1ms);
  response.set_damaged_incarnation(replica_.get_damaged_incarnation());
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

Future<Result<pb::ScanStatesResponse>> ChangeFeed::scan_states(pb::ScanStatesRequest request) {
  if (request.map_version() > replica_.get_placement().get_version()) {
    co_return Error{ErrorCode::kConflict, "the store's placement map is older than map_version"};
  }
  pb::ScanStatesResponse response;
  // An empty write job resolves after the appends that were accepted before it.
  const auto write_nothing = [](DiskTransaction&) {};
  Status status;
  if (!request.has_start_after()) status = co_await replica_.run_write(write_nothing);
  const auto read_page = [&](DiskReader& reader) {
    const TakeQuery query{to_group_set(request.groups()), to_take_id(request.start_after()),
                          kScanPageTakes};
    for (pb::TakeState& state : list_states(reader, query))
      *response.add_states() = std::move(state);
    for (const TakeId take_id : list_takes(reader, TakeIndex::kUnrevised, query)) {
      if (response.states().empty() || take_id > to_take_id(response.states().rbegin()->take()))
        break;
      *response.add_unrevised_takes() = to_take_key(take_id);
    }
  };
  if (status) status = co_await replica_.run_read(read_page);
  response.set_incarnation(replica_.get_incarnation());
  co_return make_response(status, std::move(response));
}

}  // namespace cuckoo::store
