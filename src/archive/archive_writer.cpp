#include "archive/archive_writer.h"

#include "archive/stem_part.h"
#include "store/client/concurrency.h"

namespace cuckoo::archive {

Error make_unlisted_write_error(const TakeListing& listing, const std::string& file) {
  return {ErrorCode::kUnknownOutcome, "the object store does not list the written object " +
                                          make_take_prefix(listing.take_id) + file};
}

Future<Status> ArchiveWriter::put_empty_objects(std::vector<std::string> keys) {
  const auto put_object = [&](size_t index) { return bucket_.put_object(keys[index], ""); };
  co_return co_await store::run_concurrently(keys.size(), kObjectConcurrency, put_object);
}

Future<Status> ArchiveWriter::delete_objects(std::vector<std::string> keys) {
  const auto delete_object = [&](size_t index) { return bucket_.delete_object(keys[index]); };
  co_return co_await store::run_concurrently(keys.size(), kObjectConcurrency, delete_object);
}

Future<Status> ArchiveWriter::write_index_entries(std::set<IndexEntry> entries) {
  std::vector<std::string> keys;
  std::ranges::transform(entries, std::back_inserter(keys), make_index_key);
  return put_empty_objects(std::move(keys));
}

Future<Status> ArchiveWriter::write_file(TakeListing& listing, std::string file,
                                         std::string content, std::string sha256) {
  if (listing.files.contains(file)) co_return Status();
  const Status status = co_await bucket_.put_object(make_take_prefix(listing.take_id) + file,
                                                    std::move(content), sha256);
  if (status) listing.add_file(file);
  co_return status;
}

Future<Result<std::string>> ArchiveWriter::write_member_file(TakeListing& listing,
                                                             MemberId member_id,
                                                             std::string content,
                                                             std::string extension) {
  const std::string sha256 = objects::hash_content(content);
  const std::string file = make_member_file(member_id, sha256, extension);
  const Status status = co_await write_file(listing, file, std::move(content), sha256);
  if (!status) co_return status.error();
  co_return file;
}

Future<Status> ArchiveWriter::write_parts(TakeListing& listing, pb::ArchivedMember& member,
                                          pb::StemPage& frames, bool is_last) {
  if (!is_last && frames.segments_size() < kMaxPartFrames) co_return Status();
  const std::vector<store::StemFrame> frame_list = store::list_stem_frames(frames);
  std::span remaining_frames(frame_list);
  while (remaining_frames.size() >= (is_last ? 1 : kMaxPartFrames)) {
    const auto part_frames =
        remaining_frames.first(std::min<size_t>(remaining_frames.size(), kMaxPartFrames));
    EncodedPart encoded = encode_stem_part(part_frames);
    const Result<std::string> file = co_await write_member_file(listing, member.stem().member_id(),
                                                                std::move(encoded.content), "opus");
    if (!file) co_return file.error();
    // Only long takes are sampled, so the stem of one song does not pay for this request.
    if (part_frames.size() == kMaxPartFrames || !member.parts().empty()) {
      const Status status = co_await write_file(listing, make_part_index_file(*file),
                                                encode_part_index(*file, encoded.index), "");
      if (!status) co_return status;
    }
    pb::ArchivedMember::Part& part = *member.add_parts();
    part.set_file(*file);
    part.mutable_last_position()->set_segment(part_frames.back().stamp.segment);
    part.mutable_last_position()->set_frame_index(part_frames.back().stamp.frame_index);
    remaining_frames = remaining_frames.subspan(part_frames.size());
  }
  pb::StemPage unwritten_frames;
  for (const store::StemFrame& frame : remaining_frames)
    store::append_stem_frame(unwritten_frames, frame);
  frames = std::move(unwritten_frames);
  co_return Status();
}

Future<Status> ArchiveWriter::write_revision(TakeListing& listing, Revision revision) {
  pb::ArchivedRevision& record = revision.record;
  record.clear_members();
  for (const pb::ArchivedMember& member : revision.members)
    record.add_members()->set_member_id(member.stem().member_id());
  const auto write_member = [&](size_t index) -> Future<Status> {
    pb::ArchivedRevision::Member& entry = *record.mutable_members(index);
    const Result<std::string> file = co_await write_member_file(
        listing, entry.member_id(), encode_document(revision.members[index]), "json");
    if (!file) co_return file.error();
    entry.set_file(*file);
    co_return Status();
  };
  Status status =
      co_await store::run_concurrently(revision.members.size(), kObjectConcurrency, write_member);
  if (!status) co_return status;
  const std::string file = make_revision_file(record.manifest().revision());
  status = co_await bucket_.put_object_if_absent(make_take_prefix(listing.take_id) + file,
                                                 encode_document(record));
  if (status) listing.add_file(file);
  co_return status;
}

Future<Status> ArchiveWriter::acknowledge_revision(TakeListing& listing) {
  if (listing.is_deleted || listing.revisions.empty() || *listing.revisions.rbegin() == 1)
    return make_ready_future(Status());
  const std::string file = make_revision_file(*listing.revisions.rbegin());
  return write_file(listing, make_acknowledgement_file(file), "", "");
}

Future<Status> ArchiveWriter::acknowledge_annotations(TakeListing& listing) {
  if (listing.is_deleted || listing.annotation_numbers.empty()) return make_ready_future(Status());
  const std::string file = make_annotations_file(*listing.annotation_numbers.rbegin());
  return write_file(listing, make_acknowledgement_file(file), "", "");
}

Future<Result<std::set<IndexEntry>>> ArchiveWriter::find_masked_entries(TakeListing listing) {
  // A corrupt document must not prevent a removal.
  const auto is_failure = [](const Status& status) {
    return !status && !status.has_error(ErrorCode::kDataLoss);
  };
  Revision revision;
  for (const std::string& file : listing.files) {
    if (!listing.is_masked(file) || !parse_member_file(file) || !file.ends_with(".json")) continue;
    const Status status =
        co_await reader_.read_document(listing.take_id, file, revision.members.emplace_back());
    if (is_failure(status)) co_return status.error();
  }
  std::set<IndexEntry> entries;
  if (revision.members.empty() && !listing.is_deleted) co_return entries;
  // The start time, which is part of an entry, can differ between revisions.
  for (const uint32_t number : listing.revisions) {
    revision.record.Clear();
    const Status status = co_await reader_.read_document(
        listing.take_id, make_revision_file(number), revision.record);
    if (is_failure(status)) co_return status.error();
    if (status) entries.merge(revision.list_index_entries());
  }
  co_return entries;
}

Future<Status> ArchiveWriter::purge_take(TakeListing listing, std::set<IndexEntry> entries) {
  Result<std::set<IndexEntry>> found_entries = co_await find_masked_entries(listing);
  if (!found_entries) co_return found_entries.error();
  entries.merge(*found_entries);
  std::vector<std::string> entry_keys;
  for (const IndexEntry& entry : entries) {
    const bool is_erased = entry.user_hash != store::kAllUsersHash &&
                           listing.erased_member_ids.contains(entry.member_id);
    if (listing.is_deleted || is_erased) entry_keys.push_back(make_index_key(entry));
  }
  std::vector<std::string> file_keys;
  for (const std::string& file : listing.files) {
    if (listing.is_masked(file)) file_keys.push_back(make_take_prefix(listing.take_id) + file);
  }
  // The entries go last, because a repeated erasure finds the files by them.
  Status status = co_await delete_objects(file_keys);
  if (status) status = co_await delete_objects(entry_keys);
  co_return status;
}

Future<Result<TakeListing>> ArchiveWriter::remove_data(TakeListing removals,
                                                       std::set<IndexEntry> entries) {
  const Result<TakeListing> initial_listing = co_await reader_.list_take(removals.take_id);
  if (!initial_listing) co_return initial_listing;
  std::vector<std::string> record_files;
  if (removals.is_deleted) record_files.push_back(kTombstoneFile);
  for (const MemberId member_id : removals.erased_member_ids)
    record_files.push_back(make_erasure_file(member_id));
  std::vector<std::string> record_keys;
  for (const std::string& file : record_files) {
    if (!initial_listing->files.contains(file))
      record_keys.push_back(make_take_prefix(removals.take_id) + file);
  }
  Result<TakeListing> listing = initial_listing;
  if (!record_keys.empty()) {
    // The purge is repeated later, in case this process dies or a write is delayed.
    const PurgeEntry purge{to_unix_ms(scheduler_.get_wall_time()), removals.take_id};
    Status status = co_await bucket_.put_object(make_purge_key(purge), "");
    if (status) status = co_await put_empty_objects(record_keys);
    if (!status) co_return status.error();
    // A writer lists the records after its writes, so one of the two sees the other.
    listing = co_await reader_.list_take(removals.take_id);
    if (!listing) co_return listing;
    for (const std::string& file : record_files) {
      if (!listing->files.contains(file)) co_return make_unlisted_write_error(*listing, file);
    }
  }
  const Status status = co_await purge_take(*listing, entries);
  if (!status) co_return status.error();
  co_return initial_listing;
}

}  // namespace cuckoo::archive
