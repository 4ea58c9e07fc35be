#include "archive/archived_takes.h"

#include <fmt/format.h>

#include "archive/annotation_files.h"
#include "archive/stem_part.h"
#include "store/client/take_annotations.h"
#include "store/replica/completeness.h"
#include "store/replica/manifest_builder.h"
#include "store/replica/member_quota.h"
#include "store/replica/take_description.h"

namespace cuckoo::archive {
namespace {

constexpr int kListingAttemptCount = 4;
/// Each revision stores the changed parts of a stem again. A five-minute stem takes 10 uploads.
constexpr size_t kMaxRevisionsBeforeRefusal = 256;
/// A longer read is usually one of a sequence, for which a whole part needs fewer requests.
constexpr int kMaxRangedFrameCount = 1600;

/// A position that `stored` has keeps its frame. Of two added ones, the one that sorts first
/// counts.
pb::StemPage merge_frames(const pb::StemPage& stored, const pb::StemPage& added) {
  std::vector<store::StemFrame> added_frames = store::list_stem_frames(added);
  std::ranges::sort(added_frames, {},
                    [](const auto& frame) { return std::pair(frame.stamp, frame.payload); });
  std::vector<store::StemFrame> frames;
  std::ranges::merge(store::list_stem_frames(stored), added_frames, std::back_inserter(frames), {},
                     &store::StemFrame::stamp, &store::StemFrame::stamp);
  const auto duplicates = std::ranges::unique(frames, {}, &store::StemFrame::stamp);
  frames.erase(duplicates.begin(), duplicates.end());
  pb::StemPage merged;
  for (const store::StemFrame& frame : frames) store::append_stem_frame(merged, frame);
  return merged;
}

/// Does for one member what a seal does. `frames` is the member's whole stem.
void describe_member(const pb::Manifest& manifest, const pb::Participant& participant,
                     const pb::StemPage& frames, pb::ArchivedMember& member) {
  const MemberId member_id = participant.member_id();
  pb::TakeDescription description = manifest.description();
  store::merge_participant(description, participant);
  store::limit_declared_ranges(description);
  store::ManifestBuilder builder;
  visit_blocks(member_id, frames, std::bind_front(&store::ManifestBuilder::add_block, &builder));
  const pb::Manifest rebuilt = builder.build_manifest(description);
  *member.mutable_stem() = *std::ranges::find(rebuilt.stems(), member_id, &pb::Stem::member_id);
  *member.mutable_participant() =
      *std::ranges::find(description.participants(), member_id, &pb::Participant::member_id);
  store::CompletenessCheck check(*member.mutable_participant(), *member.mutable_stem(),
                                 builder.get_frame_hash_sum(member_id));
  visit_blocks(member_id, frames, std::bind_front(&store::CompletenessCheck::add_block, &check));
  check.write_result(manifest.lost_ranges());
}

}  // namespace

ArchivedTakes::ArchivedTakes(Environment environment, objects::ObjectStore& bucket,
                             ArchiveGuard& guard)
    : bucket_(bucket),
      guard_(guard),
      reader_(bucket),
      writer_(environment.scheduler, bucket),
      notes_(environment, bucket),
      revisions_(environment.scheduler, [](const RevisionPointer&) { return 0; }),
      parts_(environment.scheduler, [](const auto& part) { return part->payloads().size(); }),
      part_indexes_(environment.scheduler, [](const pb::PartIndex&) { return 0; }),
      annotations_(environment.scheduler, [](const pb::TakeAnnotations&) { return 0; }) {}

Future<Result<TakeListing>> ArchivedTakes::list_take(pb::TakeState state) {
  const TakeId take_id = store::to_take_id(state.take());
  const auto lacks_take = [](const Result<TakeListing>& listing) {
    return listing && listing->revisions.empty() && !listing->is_deleted;
  };
  Result<TakeListing> listing = co_await reader_.list_take(take_id);
  if (lacks_take(listing)) {
    Result<bool> is_expected = true;
    if (!store::is_moved(state)) is_expected = co_await reader_.has_copy_record(take_id);
    if (!is_expected) co_return is_expected.error();
    // A list that overlaps a deletion can miss both the tombstone and the revisions.
    if (*is_expected) listing = co_await reader_.list_take(take_id);
    if (*is_expected && lacks_take(listing)) co_return make_lost_take_error(take_id);
  }
  if (!listing) co_return listing;
  listing->erased_member_ids.insert(state.erased_member_ids().begin(),
                                    state.erased_member_ids().end());
  co_return listing;
}

template <typename T>
Future<Result<T>> ArchivedTakes::retry_with_listing(
    pb::TakeState state, std::function<Future<Result<T>>(TakeListing)> attempt) {
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<TakeListing> listing = co_await list_take(state);
    if (!listing) co_return listing.error();
    if (listing->is_deleted || listing->revisions.empty())
      co_return store::make_no_take_error(listing->take_id);
    Result<T> result = co_await attempt(*listing);
    const bool has_conflict = result.has_error(ErrorCode::kConflict);
    if (has_conflict && attempt_count == kListingAttemptCount)
      co_return to_unavailable(result.error());
    if (attempt_count == kListingAttemptCount ||
        (!has_conflict && !result.has_error(ErrorCode::kDataLoss)))
      co_return std::move(result);
  }
}

Future<Result<pb::TakeAnnotations>> ArchivedTakes::get_annotations(const TakeListing& listing) {
  if (listing.annotation_numbers.empty())
    return make_ready_future<Result<pb::TakeAnnotations>>(pb::TakeAnnotations());
  return annotations_.get_or_render(
      fmt::format("{} {}", format_take_id(listing.take_id), *listing.annotation_numbers.rbegin()),
      [] { return false; }, [&](const auto&) { return read_annotations(bucket_, listing); });
}

Future<Result<store::TakeVersion>> ArchivedTakes::get_version(pb::TakeState state) {
  const auto attempt = [&](TakeListing listing) -> Future<Result<store::TakeVersion>> {
    const Result<pb::TakeAnnotations> annotations = co_await get_annotations(listing);
    if (!annotations) co_return annotations.error();
    co_return store::TakeVersion{
        *listing.revisions.rbegin(), 0,
        std::vector(listing.erased_member_ids.begin(), listing.erased_member_ids.end()),
        store::merge_annotations(state.annotations(), *annotations)};
  };
  co_return co_await retry_with_listing<store::TakeVersion>(state, attempt);
}

Future<Result<ArchivedTakes::RevisionPointer>> ArchivedTakes::load_revision(TakeListing listing,
                                                                            uint32_t number) {
  const uint32_t newest_number = *listing.revisions.rbegin();
  if (number == store::kNewestRevision) number = newest_number;
  if (!listing.revisions.contains(number)) {
    return make_ready_future<Result<RevisionPointer>>(
        store::make_no_revision_error(listing.take_id, number, newest_number));
  }
  const auto read_revision = [](Future<Result<Revision>> read) -> Future<Result<RevisionPointer>> {
    Result<Revision> revision = co_await read;
    if (!revision) co_return revision.error();
    co_return std::make_shared<const Revision>(std::move(*revision));
  };
  return revisions_.get_or_render(
      fmt::format("{} {} {}", format_take_id(listing.take_id), number,
                  fmt::join(listing.erased_member_ids, ",")),
      [] { return false; },
      [&](const auto&) { return read_revision(reader_.read_revision(listing, number)); });
}

Future<Result<ArchivedTakes::RevisionPointer>> ArchivedTakes::get_revision(pb::TakeState state,
                                                                           uint32_t number) {
  return retry_with_listing<RevisionPointer>(std::move(state), [this, number](TakeListing listing) {
    return load_revision(std::move(listing), number);
  });
}

Future<Result<ArchivedTakes::PartPointer>> ArchivedTakes::load_part(const TakeListing& listing,
                                                                    std::string file,
                                                                    Stamp first_stamp,
                                                                    int64_t frame_count) {
  const auto share_frames = [](Future<Result<pb::StemPage>> read) -> Future<Result<PartPointer>> {
    Result<pb::StemPage> frames = co_await read;
    if (!frames) co_return frames.error();
    co_return std::make_shared<const pb::StemPage>(std::move(*frames));
  };
  const TakeId take_id = listing.take_id;
  const std::string key = make_take_prefix(take_id) + file;
  if (frame_count <= kMaxRangedFrameCount && !parts_.contains_key(key) &&
      listing.files.contains(make_part_index_file(file))) {
    Future<Result<pb::PartIndex>> index_read = part_indexes_.get_or_render(
        key, [] { return false; },
        [&](const auto&) { return reader_.read_part_index(take_id, file); });
    Result<pb::PartIndex> index = co_await index_read;
    Future<Result<PartPointer>> blocks_read =
        index ? share_frames(reader_.read_part_blocks(take_id, file, std::move(*index), first_stamp,
                                                      static_cast<int>(frame_count)))
              : make_ready_future<Result<PartPointer>>(index.error());
    Result<PartPointer> frames = co_await blocks_read;
    // The part can be intact although its index is not.
    if (!frames.has_error(ErrorCode::kDataLoss)) co_return std::move(frames);
  }
  Future<Result<PartPointer>> part_read = parts_.get_or_render(
      key, [] { return false; },
      [&](const auto&) { return share_frames(reader_.read_part(take_id, file)); });
  co_return co_await part_read;
}

Future<Result<pb::StemPage>> ArchivedTakes::read_frames(TakeListing listing,
                                                        pb::ArchivedMember member,
                                                        Stamp first_stamp, int max_frame_count) {
  pb::StemPage page;
  for (const pb::ArchivedMember::Part& part : member.parts()) {
    if (Stamp{part.last_position().segment(), part.last_position().frame_index()} < first_stamp)
      continue;
    page.set_has_more(page.segments_size() == max_frame_count);
    if (page.has_more()) break;
    // One further frame decides `has_more`.
    const Result<PartPointer> frames = co_await load_part(
        listing, part.file(), first_stamp, int64_t{max_frame_count} - page.segments_size() + 1);
    if (!frames) co_return frames.error();
    for (const store::StemFrame& frame : store::list_stem_frames(**frames)) {
      if (frame.stamp < first_stamp) continue;
      page.set_has_more(page.segments_size() == max_frame_count);
      if (page.has_more()) co_return page;
      store::append_stem_frame(page, frame);
    }
  }
  co_return page;
}

Future<Result<pb::StemPage>> ArchivedTakes::read_stem(pb::TakeState state,
                                                      pb::ReadStemRequest request) {
  const auto attempt = [&](TakeListing listing) -> Future<Result<pb::StemPage>> {
    const Result<RevisionPointer> revision = co_await load_revision(listing, request.revision());
    if (!revision) co_return revision.error();
    const pb::ArchivedMember* member = (*revision)->find_member(request.member_id());
    if (member == nullptr)
      co_return store::make_no_stem_error(listing.take_id, request.member_id());
    const Stamp first_stamp{request.first_segment(), request.first_frame_index()};
    const int max_frame_count = std::clamp(request.max_frame_count(), 1U, store::kMaxFramesPerPage);
    co_return co_await read_frames(listing, *member, first_stamp, max_frame_count);
  };
  co_return co_await retry_with_listing<pb::StemPage>(state, attempt);
}

Future<Status> ArchivedTakes::revise_take(TakeListing listing, pb::Participant participant,
                                          pb::StemPage frames) {
  const TakeId take_id = listing.take_id;
  const MemberId member_id = participant.member_id();
  const Result<RevisionPointer> base = co_await load_revision(listing, store::kNewestRevision);
  if (!base) co_return base.error();
  const pb::ArchivedMember* base_member = (*base)->find_member(member_id);
  // An erasure could miss a new member, whose index entry it has not seen.
  if (base_member == nullptr) co_return store::make_erased_member_error(take_id, member_id);
  const Result<pb::StemPage> stored = co_await read_frames(listing, *base_member, {}, INT_MAX);
  if (!stored) co_return stored.error();
  frames = merge_frames(*stored, frames);

  Revision revision = **base;
  pb::ArchivedMember& member = revision.members[base_member - (*base)->members.data()];
  describe_member((*base)->build_manifest(), participant, frames, member);
  // The attempt that has saved these frames can have ended before this step.
  if (member.SerializeAsString() == base_member->SerializeAsString())
    co_return co_await writer_.acknowledge_revision(listing);
  if (listing.revisions.size() >= kMaxRevisionsBeforeRefusal) {
    co_return Error{ErrorCode::kRateLimited,
                    fmt::format("an archived take accepts uploads until it has {} revisions",
                                kMaxRevisionsBeforeRefusal)};
  }
  co_return co_await write_next_revision(std::move(listing), std::move(revision),
                                         base_member - (*base)->members.data(), std::move(frames));
}

Future<Status> ArchivedTakes::write_next_revision(TakeListing listing, Revision revision,
                                                  size_t member_index, pb::StemPage frames) {
  const TakeId take_id = listing.take_id;
  pb::ArchivedRevision& record = revision.record;
  // Every coordinator chooses the same number, so one of two concurrent writers gets a conflict.
  const uint64_t restore_id = guard_.get_record().restore_id();
  const uint32_t number = record.manifest().revision() +
                          (record.restore_id() == restore_id ? 1 : kRestoredRevisionStep);
  const Result<uint64_t> note_id = co_await notes_.create_note(take_id, number);
  if (!note_id) co_return note_id.error();
  record.mutable_manifest()->set_revision(number);
  record.set_restore_id(restore_id);
  record.set_note_id(*note_id);
  pb::ArchivedMember& member = revision.members[member_index];
  member.clear_parts();
  Status status = co_await writer_.write_parts(listing, member, frames, true);
  if (!status) co_return status;
  // No replica has these frames, so they are read back before the client may drop them.
  status = co_await reader_.verify_stem(take_id, member);
  if (status) status = co_await writer_.write_revision(listing, revision);
  const TakeListing no_removals{take_id};
  Result<TakeListing> later_listing = co_await writer_.remove_data(no_removals);
  // After a failure, the archiver's sweep commits the event.
  std::ignore = co_await notes_.settle_take_notes(take_id);
  if (!status) co_return status;
  if (!later_listing) co_return store::to_unknown_outcome(later_listing.error());
  const std::string file = make_revision_file(number);
  if (!later_listing->is_deleted && !later_listing->files.contains(file))
    co_return make_unlisted_write_error(listing, file);
  status = co_await writer_.acknowledge_revision(*later_listing);
  co_return status ? status : store::to_unknown_outcome(status.error());
}

Future<Status> ArchivedTakes::add_to_take(pb::TakeState state, pb::Participant participant,
                                          pb::StemPage frames) {
  return retry_with_listing<Unit>(std::move(state), [=, this](TakeListing listing) {
    return revise_take(std::move(listing), participant, frames);
  });
}

}  // namespace cuckoo::archive
