#include "archive/state_checker.h"

#include <fmt/core.h>

#include "archive/annotation_files.h"
#include "cluster/keys.h"
#include "coordinator/timeout.h"
#include "store/client/take_annotations.h"

namespace cuckoo::archive {
namespace {

using store::QuorumState;

/// While etcd is silent, this delays the reads of open takes in rooms that are not registered.
constexpr Duration kRoomRecordTimeout = 200ms;

/// True if the bucket has a revision that no archiver has found equal to the stores'.
bool has_uncompared_revision(const pb::TakeState& state, const TakeListing& listing) {
  return !state.is_deleted() && !listing.is_deleted &&
         listing.revisions.upper_bound(state.archive().revision()) != listing.revisions.end();
}

}  // namespace

bool has_newest_revision(const TakeListing& listing, const pb::TakeState& state) {
  return store::is_readable(state) && !listing.is_deleted &&
         listing.revisions.contains(store::get_revision(state));
}

pb::TakeState make_removal_state(const TakeListing& listing) {
  auto state = store::make_take_message<pb::TakeState>(listing.take_id);
  state.set_is_deleted(listing.is_deleted);
  state.mutable_erased_member_ids()->Assign(listing.erased_member_ids.begin(),
                                            listing.erased_member_ids.end());
  return state;
}

pb::TakeState make_marker(const pb::TakeState& state, const store::BlobRuns& chunks) {
  auto marker = store::make_take_message<pb::TakeState>(store::to_take_id(state.take()));
  marker.set_is_deleted(true);
  marker.mutable_archive()->set_is_moved(true);
  marker.mutable_archive()->set_finish_unix_ms(store::get_finish_unix_ms(state));
  *marker.mutable_archive()->mutable_chunks() = chunks;
  for (const pb::TakeState::User& user : state.users()) {
    if (!store::is_moved(state)) marker.mutable_archive()->add_member_ids(user.member_id());
  }
  return store::merge_states(state, marker);
}

Future<Result<pb::Manifest>> read_stored_manifest(store::TakeCatalog& catalog, QuorumState current,
                                                  uint32_t number) {
  pb::ReadManifestRequest request;
  request.set_revision(number);
  return catalog.read_from_replica<pb::Manifest>(std::move(current), request);
}

void erase_members(pb::Manifest& manifest, const std::set<MemberId>& member_ids) {
  store::erase_members(manifest, std::vector(member_ids.begin(), member_ids.end()));
}

bool is_same_revision(pb::Manifest left, pb::Manifest right, const std::set<MemberId>& erased_ids) {
  erase_members(left, erased_ids);
  erase_members(right, erased_ids);
  return left.SerializeAsString() == right.SerializeAsString();
}

Error make_unknown_member_error(MemberId member_id) {
  return {ErrorCode::kConflict,
          fmt::format("the stores have data of member {}, whom the archive lacks", member_id)};
}

Future<Result<bool>> is_superseded(store::TakeCatalog& catalog, ArchiveReader& reader,
                                   QuorumState current, TakeListing listing) {
  if (!has_uncompared_revision(current.state, listing)) co_return false;
  if (store::is_open(current.state) ||
      *listing.revisions.rbegin() > store::get_revision(current.state))
    co_return true;
  for (const uint32_t number : listing.revisions) {
    if (number <= current.state.archive().revision()) continue;
    const Result<Revision> revision = co_await reader.read_revision(listing, number);
    // The move repairs a damaged copy.
    if (revision.has_error(ErrorCode::kDataLoss)) continue;
    if (!revision) co_return revision.error();
    Result<pb::Manifest> stored = co_await read_stored_manifest(catalog, current, number);
    if (stored.has_error(ErrorCode::kDataLoss) && has_newest_revision(listing, current.state))
      co_return true;
    if (!stored && !stored.has_error(ErrorCode::kNotFound)) co_return stored.error();
    // Read last, so that it explains a missing manifest or member.
    const Result<QuorumState> later = co_await catalog.read_state(listing.take_id);
    if (!later) co_return later.error();
    if (!store::is_readable(later->state))
      co_return Error{ErrorCode::kUnavailable, "the take has left the stores during the read"};
    if (!stored) co_return true;
    listing.erased_member_ids.insert(later->state.erased_member_ids().begin(),
                                     later->state.erased_member_ids().end());
    if (!is_same_revision(revision->build_manifest(), *stored, listing.erased_member_ids))
      co_return true;
  }
  co_return false;
}

Future<Result<QuorumState>> StateChecker::correct_state(QuorumState current, TakeListing listing,
                                                        pb::TakeAnnotations annotations) {
  if (has_uncompared_revision(current.state, listing)) {
    Result<QuorumState> later = co_await catalog_.read_confirmed_state(listing.take_id);
    if (!later) co_return later;
    current = std::move(*later);
  }
  const pb::TakeState merged = store::annotate_state(
      store::merge_states(current.state, make_removal_state(listing)), annotations);
  if (store::get_visible_version(current.state) != store::get_visible_version(merged)) {
    const Status status = co_await catalog_.write_state(merged);
    if (!status) co_return status.error();
    current.state = merged;
  }
  const Result<bool> has_diverged = co_await is_superseded(catalog_, reader_, current, listing);
  if (!has_diverged) {
    Result<QuorumState> later = co_await catalog_.read_confirmed_state(listing.take_id);
    co_return later&& store::is_readable(later->state) ? has_diverged.error() : later;
  }
  // Only an archiver writes the marker, after it has verified the archive's copy.
  if (*has_diverged) current.state = make_marker(current.state);
  co_return current;
}

Future<bool> StateChecker::is_open_in_room_record(TakeId take_id) {
  const Environment& environment = catalog_.get_environment();
  auto read = coordinator::limit_duration(
      environment.scheduler,
      environment.key_value_store.get(cluster::get_room_key(take_id.room_id)), kRoomRecordTimeout,
      Error());
  const auto entry = co_await read;
  pb::RoomRecord record;
  if (!entry || !record.ParseFromString(entry->value)) co_return false;
  co_return std::ranges::any_of(record.open_takes(), [&](const pb::TakeDescription& take) {
    return take.number() == take_id.number && !take.is_sealing();
  });
}

Future<Result<QuorumState>> StateChecker::read_checked_state(TakeId take_id) {
  Result<QuorumState> current = co_await catalog_.read_confirmed_state(take_id);
  if (!current || is_registered(*current) || current->state.is_deleted() ||
      is_left_to_archive(*current))
    co_return current;
  auto read = check_state(*current);
  if (current->registration_count != 0)
    read = select_read(std::move(read), catalog_.read_confirmed_state(take_id, true));
  co_return co_await read;
}

Future<Result<QuorumState>> StateChecker::check_state(QuorumState current) {
  const TakeId take_id = store::to_take_id(current.state.take());
  // An old disk or a late chunk can reopen an archived take.
  if (store::is_open(current.state)) {
    const bool is_recording = co_await is_open_in_room_record(take_id);
    if (is_recording) co_return current;
  }
  const Result<ArchivedState> archived = co_await read_archived_state(current.state);
  if (!archived) co_return archived.error();
  co_return co_await correct_state(std::move(current), archived->listing, archived->annotations);
}

Future<Result<StateChecker::ArchivedState>> StateChecker::read_archived_state(pb::TakeState state) {
  const TakeId take_id = store::to_take_id(state.take());
  const Result<TakeListing> listing = co_await reader_.list_take(take_id);
  if (!listing) co_return listing.error();
  Result<pb::TakeAnnotations> annotations = pb::TakeAnnotations();
  if (!listing->is_deleted) annotations = co_await takes_.get_annotations(*listing);
  if (annotations.has_error(ErrorCode::kDataLoss) && store::is_readable(state) &&
      !has_uncompared_revision(state, *listing))
    annotations = co_await write_annotations(bucket_, take_id, state.annotations(), true);
  if (!annotations) co_return annotations.error();
  co_return ArchivedState{*listing, *annotations};
}

}  // namespace cuckoo::archive
