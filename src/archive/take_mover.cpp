#include "archive/take_mover.h"

#include <fmt/core.h>

#include "archive/annotation_files.h"
#include "archive/state_checker.h"
#include "store/client/blob_format.h"
#include "store/client/concurrency.h"
#include "store/client/take_reads.h"

namespace cuckoo::archive {
namespace {

using store::QuorumState;

/// Each holds up to one part in memory.
constexpr size_t kMaxStemsPerPass = 8;

void append_stem_page(pb::StemPage& frames, pb::StemPage page) {
  if (frames.segments().empty()) return frames.Swap(&page);
  frames.mutable_segments()->MergeFrom(page.segments());
  frames.mutable_frame_indexes()->MergeFrom(page.frame_indexes());
  frames.mutable_payload_sizes()->MergeFrom(page.payload_sizes());
  frames.mutable_payloads()->append(page.payloads());
}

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

Future<Status> TakeMover::copy_stems(QuorumState current, uint32_t number, TakeListing& listing,
                                     std::span<pb::ArchivedMember*> members) {
  pb::ReadStemsRequest request;
  request.set_revision(number);
  for (const pb::ArchivedMember* member : members)
    request.add_member_ids(member->stem().member_id());
  std::vector<pb::StemPage> unwritten_frames(members.size());
  while (true) {
    auto page = co_await catalog_.read_from_replica<pb::ReadStemsResponse>(current, request);
    if (!page) co_return page.error();
    if (page->stems_size() != std::ssize(members))
      co_return Error{ErrorCode::kInternal, "a store returned the wrong number of stems"};
    const auto write_stem = [&](size_t index) {
      append_stem_page(unwritten_frames[index], std::move(*page->mutable_stems(index)));
      return writer_.write_parts(listing, *members[index], unwritten_frames[index],
                                 !page->has_more());
    };
    const Status status =
        co_await store::run_concurrently(members.size(), kObjectConcurrency, write_stem);
    if (!status || !page->has_more()) co_return status;
    request.set_first_segment(page->next_segment());
    request.set_first_block_index(page->next_block_index());
  }
}

Future<Status> TakeMover::copy_revision(QuorumState current, pb::Manifest manifest,
                                        TakeListing& listing,
                                        std::map<std::string, pb::ArchivedMember>& stems) {
  const uint32_t number = manifest.revision();
  erase_members(manifest, listing.erased_member_ids);
  Revision revision = split_manifest(std::move(manifest), current.state);
  revision.record.set_restore_id(guard_.get_record().restore_id());
  const auto get_stem_key = [](const pb::ArchivedMember& member) {
    return member.stem().sha256() + std::to_string(member.stem().member_id());
  };
  std::vector<pb::ArchivedMember*> new_stems;
  for (const pb::ArchivedMember& member : revision.members) {
    const auto [entry, is_new] = stems.try_emplace(get_stem_key(member), member);
    if (is_new && member.stem().frame_count() != 0) new_stems.push_back(&entry->second);
  }
  for (size_t index = 0; index < new_stems.size(); index += kMaxStemsPerPass) {
    const auto members =
        std::span(new_stems).subspan(index, std::min(kMaxStemsPerPass, new_stems.size() - index));
    co_await audio_permits_.acquire_permit();
    const Status status = co_await copy_stems(current, number, listing, members);
    audio_permits_.release_permit();
    if (!status) co_return status;
  }
  for (pb::ArchivedMember& member : revision.members)
    *member.mutable_parts() = stems[get_stem_key(member)].parts();
  const Status status = co_await writer_.write_revision(listing, std::move(revision));
  if (status) ++copied_revision_count_;
  co_return status;
}

Future<Result<pb::ArchiveProgress>> TakeMover::copy_revisions(QuorumState current,
                                                              TakeListing listing) {
  const Result<std::vector<uint32_t>> numbers = co_await list_revisions(current);
  if (!numbers) co_return numbers.error();
  pb::ArchiveProgress progress;
  std::vector<pb::Manifest> manifests;
  for (const uint32_t number : *numbers) {
    const bool is_copied = listing.files.contains(make_revision_file(number));
    if (is_copied && number != numbers->back()) continue;
    Result<pb::Manifest> manifest = co_await read_stored_manifest(catalog_, current, number);
    if (!manifest) co_return manifest.error();
    progress.set_revision(number);
    progress.set_awaits_uploads(awaits_uploads(*manifest));
    if (!is_copied) manifests.push_back(std::move(*manifest));
  }
  if (manifests.empty()) co_return progress;
  const Status index_status =
      co_await writer_.write_index_entries(list_index_entries(current.state));
  if (!index_status) co_return index_status.error();
  // An erasure that has missed those entries has reached the stores before this read.
  const Result<QuorumState> later = co_await catalog_.read_confirmed_state(listing.take_id);
  if (!later) co_return later.error();
  const TakeListing removals = list_removals(later->state);
  if (!store::is_readable(later->state)) co_return pb::ArchiveProgress();
  if (!std::ranges::includes(listing.erased_member_ids, removals.erased_member_ids)) {
    // A revision lacks a member only after the record that says why.
    const Result<TakeListing> outcome = co_await writer_.remove_data(removals);
    if (!outcome) co_return outcome.error();
    listing.erased_member_ids.insert(removals.erased_member_ids.begin(),
                                     removals.erased_member_ids.end());
  }
  std::map<std::string, pb::ArchivedMember> stems;
  for (pb::Manifest& manifest : manifests) {
    const uint32_t number = manifest.revision();
    const Status status = co_await copy_revision(current, std::move(manifest), listing, stems);
    if (!status && !status.has_error(ErrorCode::kConflict)) co_return status.error();
    // The next visit compares it with the stores' revision.
    if (!status && number > current.state.archive().revision()) co_return pb::ArchiveProgress();
  }
  co_return progress;
}

Future<Result<pb::TakeState>> TakeMover::record_progress(TakeId take_id,
                                                         Result<pb::ArchiveProgress> progress,
                                                         std::set<IndexEntry> entries,
                                                         bool writes_annotations) {
  const Result<QuorumState> current = co_await catalog_.read_confirmed_state(take_id);
  if (!current) co_return current.error();
  // The state can have expired since a copy began, so the entries are purged in any case.
  Result<TakeListing> recorded =
      co_await writer_.remove_data(list_removals(current->state), std::move(entries));
  if (!recorded) co_return recorded.error();
  if (store::is_open(current->state)) co_return current->state;
  if (!progress && store::is_readable(current->state)) co_return progress.error();

  // The bucket can have removals that the stores lack.
  pb::TakeState update = make_removal_state(*recorded);
  if (progress) *update.mutable_archive() = *progress;
  Status status;
  if (progress && progress->revision() != 0 && !recorded->is_deleted) {
    const std::string file = make_revision_file(progress->revision());
    if (!recorded->files.contains(file)) co_return make_unlisted_write_error(*recorded, file);
    status = co_await bucket_.put_object(make_copy_key(take_id), "");
    if (status) status = co_await writer_.acknowledge_revision(*recorded);
    if (!status) co_return status.error();
  }
  // A failure here must not keep the removals from being recorded, for which every erasure waits.
  Result<pb::TakeAnnotations> annotations = pb::TakeAnnotations();
  if (writes_annotations && current->state.has_annotations() && !recorded->is_deleted) {
    annotations = co_await write_annotations(bucket_, take_id, current->state.annotations(),
                                             store::is_readable(current->state));
    if (annotations) {
      *update.mutable_annotations() = *annotations;
      annotations->clear_mix();
      *update.mutable_archive()->mutable_annotations() = *annotations;
    }
  }
  pb::TakeState state = store::merge_states(current->state, update);
  pb::ArchiveProgress& archive = *state.mutable_archive();
  if (list_removals(state).is_deleted) {
    archive.set_has_tombstone(true);
    if (is_durable_ && archive.finish_unix_ms() == 0)
      archive.set_finish_unix_ms(to_unix_ms(catalog_.get_environment().scheduler.get_wall_time()));
  } else {
    archive.set_erasure_count(state.erased_member_ids_size());
  }
  status = co_await guard_.confirm_identity();
  if (status) status = co_await catalog_.write_state(state);
  if (!status) co_return status.error();
  if (!annotations) co_return to_unavailable(annotations.error());
  co_return state;
}

Future<Status> TakeMover::verify_records(pb::TakeState state, TakeListing listing,
                                         bool replaces_damage) {
  const TakeListing removals = list_removals(state);
  if (!std::ranges::includes(listing.erased_member_ids, removals.erased_member_ids) ||
      std::ranges::any_of(listing.files, std::bind_front(&TakeListing::is_masked, &listing))) {
    const Result<TakeListing> outcome = co_await writer_.remove_data(removals);
    if (!outcome) co_return outcome.error();
  }
  if (state.has_annotations() || !listing.annotation_numbers.empty()) {
    const auto annotations =
        co_await write_annotations(bucket_, listing.take_id, state.annotations(), replaces_damage);
    if (!annotations) co_return annotations.error();
  }
  co_return co_await guard_.confirm_identity();
}

Future<Result<pb::TakeState>> TakeMover::copy_take_files(QuorumState current, TakeListing listing) {
  Result<pb::ArchiveProgress> progress = pb::ArchiveProgress();
  if (store::is_readable(current.state) && !listing.is_deleted)
    progress = co_await copy_revisions(current, listing);
  // Even after a failure, because a removal during the copy has missed what was written since.
  co_return co_await record_progress(listing.take_id, progress, list_index_entries(current.state));
}

Future<Status> TakeMover::move_superseded_take(pb::TakeState state, TakeListing listing) {
  if (!is_durable_) {
    co_return Error{ErrorCode::kConflict,
                    "the stores have lost a revision that the archive has, which is not durable"};
  }
  const TakeListing bucket_listing = listing;
  listing.erased_member_ids.merge(list_removals(state).erased_member_ids);
  const auto manifests = co_await reader_.verify_take(listing);
  if (!manifests) co_return manifests.error();
  for (const pb::TakeState::User& user : state.users()) {
    const auto& stems = manifests->rbegin()->second.stems();
    if (!listing.erased_member_ids.contains(user.member_id()) &&
        std::ranges::count(stems, user.member_id(), &pb::Stem::member_id) == 0)
      co_return make_unknown_member_error(user.member_id());
  }
  const Status status = co_await verify_records(state, bucket_listing, false);
  if (!status) co_return status;
  co_return co_await catalog_.write_state(make_marker(state));
}

Future<Result<pb::TakeState>> TakeMover::copy_take(TakeId take_id) {
  // No erasure would reach a copy in another bucket.
  Future<Status> identity_check = guard_.confirm_identity();
  const Result<TakeListing> listing = co_await reader_.list_take(take_id);
  if (!listing) co_return listing.error();
  const Result<QuorumState> current = co_await catalog_.read_confirmed_state(take_id);
  if (!current) co_return current.error();
  const Status identity_status = co_await identity_check;
  if (!identity_status) co_return identity_status.error();
  if (store::is_open(current->state)) co_return current->state;
  const Result<bool> has_diverged = co_await is_superseded(catalog_, reader_, *current, *listing);
  if (has_diverged && !*has_diverged) {
    Result<pb::TakeState> state = co_await copy_take_files(*current, *listing);
    if (!state.has_error(ErrorCode::kDataLoss) || !has_newest_revision(*listing, current->state))
      co_return state;
  }
  Status status = has_diverged ? Status() : has_diverged.error();
  if (status) status = co_await move_superseded_take(current->state, *listing);
  Result<pb::ArchiveProgress> progress = pb::ArchiveProgress();
  if (!status) progress = status.error();
  co_return co_await record_progress(take_id, progress, list_index_entries(current->state));
}

Future<Result<std::vector<pb::Manifest>>> TakeMover::read_manifests(QuorumState current) {
  const Result<std::vector<uint32_t>> numbers = co_await list_revisions(current);
  if (!numbers) co_return numbers.error();
  std::vector<pb::Manifest> manifests;
  for (const uint32_t number : *numbers) {
    Result<pb::Manifest> manifest = co_await read_stored_manifest(catalog_, current, number);
    if (!manifest) co_return manifest.error();
    manifests.push_back(std::move(*manifest));
  }
  co_return manifests;
}

Future<Status> TakeMover::verify_copy(pb::TakeState state, std::vector<pb::Manifest> manifests,
                                      TakeListing listing) {
  listing.erased_member_ids.merge(list_removals(state).erased_member_ids);
  const bool has_audio = std::ranges::any_of(manifests.back().stems(), &pb::Stem::frame_count);
  if (has_audio) co_await audio_permits_.acquire_permit();
  auto archived_manifests = co_await reader_.verify_take(listing);
  if (has_audio) audio_permits_.release_permit();
  if (!archived_manifests) co_return archived_manifests.error();
  for (const pb::Manifest& manifest : manifests) {
    const uint32_t number = manifest.revision();
    if (is_same_revision((*archived_manifests)[number], manifest, listing.erased_member_ids))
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
    if (response.has_error(ErrorCode::kDataLoss)) break;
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
  const Result<std::vector<pb::Manifest>> manifests = co_await read_manifests(*current);
  // A disk that has a lost chunk can still return, and only the stores would take that in.
  if (manifests && queue == pb::ARCHIVE_QUEUE_INCOMPLETE &&
      !manifests->back().lost_ranges().empty())
    co_return false;
  Result<TakeListing> listing = co_await reader_.list_take(take_id);
  if (!listing) co_return listing.error();
  const auto handle_store_error = [&](Error error) -> Future<Result<bool>> {
    if (error.code != ErrorCode::kDataLoss || !has_newest_revision(*listing, current->state))
      co_return error;
    const Status outcome = co_await move_superseded_take(current->state, *listing);
    co_return outcome ? Result<bool>(true) : outcome.error();
  };
  if (!manifests && !listing->is_deleted) co_return co_await handle_store_error(manifests.error());
  Status status = Error{ErrorCode::kDataLoss, "the archive has the take's tombstone"};
  if (!listing->is_deleted) status = co_await verify_copy(current->state, *manifests, *listing);
  if (status.has_error(ErrorCode::kDataLoss)) {
    const Status identity_status = co_await guard_.confirm_identity();
    if (!identity_status) co_return identity_status.error();
    // Writes every file again, except the revisions' documents, which are never replaced.
    listing->files.clear();
    listing->revisions.clear();
    const Result<pb::TakeState> state = co_await copy_take_files(*current, *listing);
    if (!state) co_return state.error();
    if (!store::is_readable(*state)) co_return false;
  }
  if (status) status = co_await verify_records(current->state, *listing, true);
  if (!status) co_return status.error();
  // From here on the bucket is not needed, so its failure cannot leave the take frozen.
  status = co_await finalize_take(*current);
  if (!status) co_return co_await handle_store_error(status.error());
  const Result<QuorumState> final = co_await catalog_.read_confirmed_state(take_id);
  if (!final) co_return final.error();
  if (!store::is_readable(final->state)) co_return false;
  // After a rollback of the stores, the same number can stand for other frames.
  auto final_manifest = co_await read_stored_manifest(catalog_, *final, store::kNewestRevision);
  if (!final_manifest) co_return final_manifest.error();
  if (!is_same_revision(*final_manifest, manifests->back(),
                        list_removals(final->state).erased_member_ids))
    co_return false;
  const pb::ListRevisionsRequest request;
  const auto contents =
      co_await catalog_.read_from_replica<pb::ListRevisionsResponse>(*final, request);
  if (!contents) co_return contents.error();
  status = co_await catalog_.write_state(make_marker(final->state, contents->chunks()));
  if (!status) co_return status.error();
  co_return true;
}

}  // namespace cuckoo::archive
