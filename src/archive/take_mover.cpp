#include "archive/take_mover.h"

#include <fmt/core.h>

#include "archive/annotation_files.h"
#include "store/client/blob_format.h"
#include "store/client/take_reads.h"

namespace cuckoo::archive {
namespace {

using store::QuorumState;

std::set<IndexEntry> list_index_entries(const pb::TakeState& state) {
  if (!store::is_readable(state)) return {};
  const std::string sort_key =
      store::make_user_sort_key(state.started_unix_ms(), store::to_take_id(state.take()));
  std::set<IndexEntry> entries{{store::kAllUsersHash, sort_key}};
  for (const pb::TakeState::User& user : state.users())
    entries.insert({user.user_hash(), sort_key, user.member_id()});
  return entries;
}

TakeListing list_removals(const pb::TakeState& state) {
  return {.take_id = store::to_take_id(state.take()),
          .erased_member_ids = {state.erased_member_ids().begin(), state.erased_member_ids().end()},
          .is_deleted = state.is_deleted() && !store::is_moved(state)};
}

void erase_members(pb::Manifest& manifest, const std::set<MemberId>& member_ids) {
  store::erase_members(manifest, std::vector(member_ids.begin(), member_ids.end()));
}

/// Splits `manifest` into the documents of the archive, without the stems' parts.
Revision split_manifest(pb::Manifest manifest, const pb::TakeState& state) {
  Revision revision;
  auto& participants = *manifest.mutable_description()->mutable_participants();
  const auto get_participant_index = [&](const pb::Stem& stem) {
    return std::ranges::find(participants, stem.member_id(), &pb::Participant::member_id) -
           participants.begin();
  };
  std::vector<pb::Stem> stems(manifest.stems().begin(), manifest.stems().end());
  std::ranges::stable_sort(stems, {}, get_participant_index);
  for (const pb::Stem& stem : stems) {
    pb::ArchivedMember& member = revision.members.emplace_back();
    *member.mutable_stem() = stem;
    if (const int index = get_participant_index(stem); index < participants.size())
      *member.mutable_participant() = participants[index];
    for (const pb::TakeState::User& user : state.users()) {
      if (user.member_id() == stem.member_id()) member.set_user_hash(format_hex(user.user_hash()));
    }
  }
  participants.Clear();
  manifest.clear_stems();
  *revision.record.mutable_manifest() = std::move(manifest);
  revision.record.set_sealed_unix_ms(state.sealed_unix_ms());
  return revision;
}

bool awaits_uploads(const pb::Manifest& manifest) {
  const pb::TakeDescription& description = manifest.description();
  return description.is_interrupted() || manifest.is_recovered() ||
         !std::ranges::all_of(description.participants(), &pb::Participant::is_complete);
}

}  // namespace

Future<Result<std::vector<uint32_t>>> TakeMover::list_revisions(QuorumState current) {
  if (store::get_revision(current.state) == 1) co_return std::vector<uint32_t>(1, 1);
  const pb::ListRevisionsRequest request;
  const auto response =
      co_await catalog_.read_from_replica<pb::ListRevisionsResponse>(current, request);
  if (!response) co_return response.error();
  co_return std::vector(response->revisions().begin(), response->revisions().end());
}

Future<Result<pb::Manifest>> TakeMover::read_manifest(QuorumState current, uint32_t number) {
  pb::ReadManifestRequest request;
  request.set_revision(number);
  return catalog_.read_from_replica<pb::Manifest>(std::move(current), request);
}

Future<Status> TakeMover::copy_revision(QuorumState current, uint32_t number, TakeListing& listing,
                                        std::map<std::string, pb::ArchivedMember>& stems) {
  Result<pb::Manifest> manifest = co_await read_manifest(current, number);
  if (!manifest) co_return manifest.error();
  erase_members(*manifest, listing.erased_member_ids);
  Revision revision = split_manifest(std::move(*manifest), current.state);
  for (pb::ArchivedMember& member : revision.members) {
    const MemberId member_id = member.stem().member_id();
    const std::string stem_key = member.stem().sha256() + std::to_string(member_id);
    const ArchiveWriter::FrameSource read_frames = [&](Stamp stamp) {
      return catalog_.read_from_replica<pb::StemPage>(
          current, store::make_stem_request(member_id, stamp, store::kMaxFramesPerPage, number));
    };
    if (!stems.contains(stem_key) && member.stem().frame_count() != 0) {
      const auto stem = co_await writer_.write_stem(listing, member_id, read_frames);
      if (!stem) co_return stem.error();
      stems[stem_key] = *stem;
    }
    *member.mutable_parts() = stems[stem_key].parts();
  }
  const Status status = co_await writer_.write_revision(listing, std::move(revision));
  if (status) ++copied_revision_count_;
  // Whoever wrote it, the revision is compared with the stores' before they drop the take.
  co_return status.has_error(ErrorCode::kConflict) ? Status() : status;
}

Future<Result<pb::ArchiveProgress>> TakeMover::copy_revisions(QuorumState current,
                                                              TakeListing listing) {
  Result<std::vector<uint32_t>> numbers = co_await list_revisions(current);
  if (!numbers) co_return numbers.error();
  std::erase_if(*numbers, [&](uint32_t number) { return listing.revisions.contains(number); });
  if (!numbers->empty()) {
    const Status status = co_await writer_.write_index_entries(list_index_entries(current.state));
    if (!status) co_return status.error();
    // An erasure that has missed those entries has reached the stores before this read.
    const Result<QuorumState> later = co_await catalog_.read_confirmed_state(listing.take_id);
    if (!later) co_return later.error();
    if (!store::is_readable(later->state)) co_return pb::ArchiveProgress();
    listing.erased_member_ids.merge(list_removals(later->state).erased_member_ids);
  }
  std::map<std::string, pb::ArchivedMember> stems;
  for (const uint32_t number : *numbers) {
    const Status status = co_await copy_revision(current, number, listing, stems);
    if (!status) co_return status.error();
  }
  const auto manifest = co_await read_manifest(current, store::get_revision(current.state));
  if (!manifest) co_return manifest.error();
  pb::ArchiveProgress progress;
  progress.set_revision(manifest->revision());
  progress.set_awaits_uploads(awaits_uploads(*manifest));
  co_return progress;
}

Future<Result<pb::TakeState>> TakeMover::copy_take_files(QuorumState current, TakeListing listing) {
  Result<pb::ArchiveProgress> progress = pb::ArchiveProgress();
  if (store::is_readable(current.state) && !listing.is_deleted)
    progress = co_await copy_revisions(current, listing);
  // Even after a failure, because a removal during the copy has missed what was written since.
  const Result<QuorumState> later = co_await catalog_.read_confirmed_state(listing.take_id);
  if (!later) co_return later.error();
  if (store::is_open(later->state)) co_return later->state;
  const Result<TakeListing> recorded =
      co_await writer_.remove_data(list_removals(later->state), list_index_entries(current.state));
  if (!recorded) co_return recorded.error();
  if (!progress && store::is_readable(later->state)) co_return progress.error();

  // The bucket can have removals that the stores lack.
  auto update = store::make_take_message<pb::TakeState>(listing.take_id);
  if (progress) *update.mutable_archive() = *progress;
  update.mutable_erased_member_ids()->Assign(recorded->erased_member_ids.begin(),
                                             recorded->erased_member_ids.end());
  update.set_is_deleted(recorded->is_deleted);
  if (later->state.has_annotations() && !recorded->is_deleted) {
    auto annotations =
        co_await write_annotations(bucket_, listing.take_id, later->state.annotations());
    if (!annotations) co_return annotations.error();
    *update.mutable_annotations() = *annotations;
    annotations->clear_mix();
    *update.mutable_archive()->mutable_annotations() = *annotations;
  }
  pb::TakeState state = store::merge_states(later->state, update);
  if (list_removals(state).is_deleted) {
    state.mutable_archive()->set_has_tombstone(true);
  } else {
    state.mutable_archive()->set_erasure_count(state.erased_member_ids_size());
  }
  const Status status = co_await catalog_.write_state(state);
  if (!status) co_return status.error();
  co_return state;
}

Future<Result<pb::TakeState>> TakeMover::copy_take(TakeId take_id) {
  const Result<QuorumState> current = co_await catalog_.read_confirmed_state(take_id);
  if (!current) co_return current.error();
  if (store::is_open(current->state)) co_return current->state;
  const Result<TakeListing> listing = co_await reader_.list_take(take_id);
  if (!listing) co_return listing.error();
  co_return co_await copy_take_files(*current, *listing);
}

Future<Status> TakeMover::verify_copy(QuorumState current, TakeListing listing) {
  listing.erased_member_ids.merge(list_removals(current.state).erased_member_ids);
  const Result<std::vector<uint32_t>> numbers = co_await list_revisions(current);
  if (!numbers) co_return numbers.error();
  auto archived_manifests = co_await reader_.verify_take(listing);
  if (!archived_manifests) co_return archived_manifests.error();
  for (const uint32_t number : *numbers) {
    Result<pb::Manifest> manifest = co_await read_manifest(current, number);
    if (!manifest) co_return manifest.error();
    erase_members(*manifest, listing.erased_member_ids);
    if ((*archived_manifests)[number].SerializeAsString() == manifest->SerializeAsString())
      continue;
    co_return Error{ErrorCode::kDataLoss,
                    fmt::format("object {}{} is missing or differs from the stores' revision",
                                make_take_prefix(listing.take_id), make_revision_file(number))};
  }
  co_return Status();
}

Future<Status> TakeMover::finalize_take(QuorumState current) {
  const auto request =
      store::make_take_message<pb::FinalizeTakeRequest>(store::to_take_id(current.state.take()));
  Result<pb::Empty> response = Error();
  for (const std::string& address : current.addresses) {
    response = co_await catalog_.get_environment().transport.call<pb::Empty>(
        address, request, store::kStoreCallTimeout);
    if (response) co_return Status();
  }
  co_return response.error();
}

Future<Result<bool>> TakeMover::move_take(TakeId take_id, pb::ArchiveQueue queue) {
  const Result<QuorumState> current = co_await catalog_.read_confirmed_state(take_id);
  if (!current) co_return current.error();
  if (store::is_open(current->state)) co_return false;
  if (!store::is_readable(current->state) || store::find_archive_queue(current->state) != queue) {
    // The replica that has listed the take is behind.
    const Status status = co_await catalog_.write_state(current->state);
    if (!status) co_return status.error();
    co_return false;
  }
  if (queue == pb::ARCHIVE_QUEUE_INCOMPLETE) {
    // A disk that has a lost chunk can still return, and only the stores would take that in.
    const auto manifest = co_await read_manifest(*current, store::get_revision(current->state));
    if (!manifest) co_return manifest.error();
    if (!manifest->lost_ranges().empty()) co_return false;
  }
  Result<TakeListing> listing = co_await reader_.list_take(take_id);
  if (!listing) co_return listing.error();
  Status status = Error{ErrorCode::kDataLoss, "the archive has the take's tombstone"};
  if (!listing->is_deleted) status = co_await verify_copy(*current, *listing);
  if (status.has_error(ErrorCode::kDataLoss)) {
    // Writes every file again, except the revisions' documents, which are never replaced.
    listing->files.clear();
    listing->revisions.clear();
    const Result<pb::TakeState> state = co_await copy_take_files(*current, *listing);
    if (!state) co_return state.error();
    if (!store::is_readable(*state)) co_return false;
  }
  // From here on the bucket is not needed, so its failure cannot leave the take frozen.
  if (status) status = co_await finalize_take(*current);
  if (!status) co_return status.error();
  const Result<QuorumState> final = co_await catalog_.read_confirmed_state(take_id);
  if (!final) co_return final.error();
  if (!store::is_readable(final->state) ||
      store::get_revision(final->state) != store::get_revision(current->state))
    co_return false;
  const pb::ListRevisionsRequest request;
  const auto contents =
      co_await catalog_.read_from_replica<pb::ListRevisionsResponse>(*final, request);
  if (!contents) co_return contents.error();
  auto marker = store::make_take_message<pb::TakeState>(take_id);
  marker.set_is_deleted(true);
  marker.mutable_archive()->set_is_moved(true);
  *marker.mutable_archive()->mutable_chunks() = contents->chunks();
  const pb::TakeState state = store::merge_states(final->state, marker);
  status = co_await catalog_.write_state(state);
  if (!status) co_return status.error();
  co_return true;
}

}  // namespace cuckoo::archive
