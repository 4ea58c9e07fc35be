#pragma once

#include "archive/archive_reader.h"
#include "base/frame.h"
#include "base/scheduler.h"

namespace cuckoo::archive {

/// For a write that has gone to another bucket, which was in place only briefly.
Error make_unlisted_write_error(const TakeListing& listing, const std::string& file);

/// Writes the bucket. Every call can be repeated, and can run beside any other one.
class ArchiveWriter {
 public:
  ArchiveWriter(Scheduler& scheduler, objects::ObjectStore& bucket)
      : scheduler_(scheduler), bucket_(bucket), reader_(bucket) {}

  /// Must succeed before anything of the entries' users is read for the archive.
  Future<Status> write_index_entries(std::set<IndexEntry> entries);

  // These skip the files that `listing` has, and add the others to it. It must outlive the call.

  /// Writes `frames`, which follow those of `member`'s parts, as further parts. Unless `is_last`,
  /// leaves those in `frames` that do not fill one. All arguments must outlive the call.
  Future<Status> write_parts(TakeListing& listing, pb::ArchivedMember& member, pb::StemPage& frames,
                             bool is_last);
  /// Writes the members' documents, and then the revision's. Fails with kConflict if that exists.
  Future<Status> write_revision(TakeListing& listing, Revision revision);
  /// Acknowledges the newest revision, unless it is the first, for which make_copy_key() stands.
  Future<Status> acknowledge_revision(TakeListing& listing);
  /// Acknowledges the newest annotations, if there are any.
  Future<Status> acknowledge_annotations(TakeListing& listing);

  /// Writes the tombstone and the erasure records of `removals` that the bucket lacks, and then
  /// deletes all that any record masks, among `entries` too. Returns the take's files from before.
  Future<Result<TakeListing>> remove_data(TakeListing removals, std::set<IndexEntry> entries = {});

 private:
  /// `sha256` is as for ObjectStore::put_object().
  Future<Status> write_file(TakeListing& listing, std::string file, std::string content,
                            std::string sha256);
  Future<Result<std::string>> write_member_file(TakeListing& listing, MemberId member_id,
                                                std::string content, std::string extension);
  /// Returns the index entries that the masked documents of `listing` reveal.
  Future<Result<std::set<IndexEntry>>> find_masked_entries(TakeListing listing);
  Future<Status> purge_take(TakeListing listing, std::set<IndexEntry> entries);
  Future<Status> put_empty_objects(std::vector<std::string> keys);
  Future<Status> delete_objects(std::vector<std::string> keys);

  Scheduler& scheduler_;
  objects::ObjectStore& bucket_;
  ArchiveReader reader_;
};

}  // namespace cuckoo::archive
