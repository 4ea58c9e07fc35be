#include "archive/state_checker.h"

#include <fmt/core.h>

#include "cluster/keys.h"
#include "protocol/room_time.h"
#include "store/client/take_annotations.h"

namespace cuckoo::archive {
namespace {

using store::QuorumState;

/// While etcd is silent, this delays the reads of open takes and of rooms' lists.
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

BucketCheck StateChecker::get_check(const QuorumState& current, int64_t start_unix_ms) const {
  // After the expiry of a state, one old disk can give every replica an earlier one.
  if (start_unix_ms <= current.expired_unix_ms ||
      start_unix_ms <= current.min_holding_start_unix_ms)
    return BucketCheck::kRequired;
  return start_unix_ms <= current.max_holding_start_unix_ms && guard_.is_usable()
             ? BucketCheck::kOptional
             : BucketCheck::kNone;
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

Future<Result<pb::RoomRecord>> StateChecker::read_room_record(RoomId room_id) {
  const Environment& environment = catalog_.get_environment();
  auto read = coordinator::limit_duration(
      environment.scheduler, environment.key_value_store.get(cluster::get_room_key(room_id)),
      kRoomRecordTimeout, Error());
  const auto entry = co_await read;
  pb::RoomRecord record;
  if (!entry || !record.ParseFromString(entry->value)) co_return Error();
  co_return record;
}

Future<BucketCheck> StateChecker::get_open_take_check(TakeId take_id) {
  const Result<pb::RoomRecord> record = co_await read_room_record(take_id.room_id);
  if (!record) co_return guard_.is_usable() ? BucketCheck::kOptional : BucketCheck::kNone;
  const bool is_listed =
      std::ranges::count(record->open_takes(), take_id.number, &pb::TakeDescription::number) != 0;
  co_return is_listed ? BucketCheck::kNone : BucketCheck::kRequired;
}

BucketCheck StateChecker::get_take_check(const QuorumState& current) const {
  const pb::TakeState& state = current.state;
  if (!store::is_readable(state)) return BucketCheck::kNone;
  // Disks that are older than the first seal make the stores seal the take again, with later times.
  if (state.is_recovered() && state.archive().revision() == 0) return BucketCheck::kRequired;
  // The earlier time counts, so that one wrong clock hides no restart.
  return get_check(current, std::min(state.started_unix_ms(), state.sealed_unix_ms()));
}

Future<Result<QuorumState>> StateChecker::read_checked_state(TakeId take_id) {
  Result<QuorumState> current = co_await catalog_.read_confirmed_state(take_id);
  if (!current) co_return current;
  BucketCheck check = get_take_check(*current);
  // An old disk or a late chunk can reopen an archived take.
  if (store::is_open(current->state) && current->has_open_replica)
    check = co_await get_open_take_check(take_id);
  if (check == BucketCheck::kNone) co_return current;
  auto read = limit_optional_read(catalog_.get_environment().scheduler, check,
                                  read_archived_state(take_id));
  const Result<ArchivedState> archived = co_await read;
  if (!archived) co_return check == BucketCheck::kOptional ? current : archived.error();
  co_return co_await correct_state(std::move(*current), archived->listing, archived->annotations);
}

Future<Result<StateChecker::ArchivedState>> StateChecker::read_archived_state(TakeId take_id) {
  const Status status = co_await guard_.confirm_identity();
  if (!status) co_return status.error();
  const Result<TakeListing> listing = co_await reader_.list_take(take_id);
  if (!listing) co_return listing.error();
  Result<pb::TakeAnnotations> annotations = pb::TakeAnnotations();
  if (!listing->is_deleted) annotations = co_await takes_.get_annotations(*listing);
  if (!annotations) co_return annotations.error();
  co_return ArchivedState{*listing, *annotations};
}

Future<int64_t> StateChecker::find_clock_origin_unix_ms(RoomId room_id, QuorumState take) {
  if (store::is_readable(take.state) && !take.state.is_recovered()) {
    const auto manifest = co_await read_stored_manifest(catalog_, take, store::kNewestRevision);
    if (manifest && !manifest->description().segments().empty()) {
      const Duration room_age = manifest->description().segments(0).start_tick() * kFrameDuration;
      co_return std::min(take.state.started_unix_ms(), take.state.sealed_unix_ms()) -
          room_age / 1ms;
    }
  }
  const Result<pb::RoomRecord> record = co_await read_room_record(room_id);
  if (!record) co_return 0;
  const int64_t other_unix_ms = record->coordinator_clock_origin_unix_ms();
  co_return std::min(record->clock_origin_unix_ms(),
                     other_unix_ms == 0 ? INT64_MAX : other_unix_ms);
}

Future<BucketCheck> StateChecker::get_room_check(RoomId room_id, std::vector<TakeId> take_ids) {
  const TakeId take_id = take_ids.empty() ? TakeId{room_id, 0} : take_ids.back();
  const Result<QuorumState> take = co_await catalog_.read_state(take_id);
  if (!take) co_return BucketCheck::kRequired;
  const int64_t origin_unix_ms = co_await find_clock_origin_unix_ms(room_id, *take);
  co_return get_check(*take, origin_unix_ms + protocol::kInitialRoomTime / 1ms);
}

}  // namespace cuckoo::archive
