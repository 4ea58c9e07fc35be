#pragma once

#include "archive/archive.pb.h"
#include "archive/layout.h"
#include "base/frame.h"
#include "objects/object_store.h"

namespace cuckoo::archive {

/// How many requests one operation on one take has in flight.
inline constexpr size_t kObjectConcurrency = 8;

/// A revision with the documents of its members that are not erased.
struct Revision {
  [[nodiscard]] pb::Manifest build_manifest() const;
  [[nodiscard]] const pb::ArchivedMember* find_member(MemberId member_id) const;
  [[nodiscard]] std::set<IndexEntry> list_index_entries() const;

  pb::ArchivedRevision record;
  /// In the order of record.members.
  std::vector<pb::ArchivedMember> members;
};

/// Reads the bucket, without a cache. An object that is missing or corrupt, although a document
/// refers to it, gives kDataLoss; so does one that a concurrent removal has purged. Any other
/// failure gives kUnavailable.
class ArchiveReader {
 public:
  explicit ArchiveReader(objects::ObjectStore& bucket) : bucket_(bucket) {}

  /// Calls `visitor` with each page of keys, until that returns false or fails.
  using PageVisitor = std::function<Future<Result<bool>>(std::vector<std::string> keys)>;
  Future<Status> visit_keys(std::string prefix, std::string after_key, size_t page_size,
                            PageVisitor visitor);
  /// Calls `visitor` with the takes under `prefix`, in order and several at a time.
  using TakeVisitor = std::function<Future<Result<bool>>(std::vector<TakeListing> takes)>;
  Future<Status> visit_takes(std::string prefix, std::string after_key, TakeVisitor visitor);
  Future<Result<TakeListing>> list_take(TakeId take_id);
  /// True if the object of make_copy_key() exists.
  Future<Result<bool>> has_copy_record(TakeId take_id);
  /// Returns the entries of the first `limit` sort keys after `start_after`, or of some more.
  Future<Result<std::vector<IndexEntry>>> list_index(std::string user_hash, std::string start_after,
                                                     size_t limit);

  /// `message` must outlive the call.
  Future<Status> read_document(TakeId take_id, std::string file,
                               google::protobuf::Message& message);
  /// Leaves out the members that `listing` or the revision erases.
  Future<Result<Revision>> read_revision(TakeListing listing, uint32_t number);
  Future<Result<pb::StemPage>> read_part(TakeId take_id, std::string file);
  /// `file` is the part's.
  Future<Result<pb::PartIndex>> read_part_index(TakeId take_id, std::string file);
  /// Reads only the blocks that find_part_blocks() returns for these arguments.
  Future<Result<pb::StemPage>> read_part_blocks(TakeId take_id, std::string file,
                                                pb::PartIndex index, Stamp first_stamp,
                                                int frame_count);

  Future<Status> verify_stem(TakeId take_id, pb::ArchivedMember member);
  /// Reads every revision with all of its audio, and checks each stem's hash and the newest
  /// revision's index entries. Returns the manifests by revision.
  Future<Result<std::map<uint32_t, pb::Manifest>>> verify_take(TakeListing listing);

 private:
  Future<Result<std::string>> read_object(std::string key,
                                          std::optional<objects::ObjectRange> range = {});
  Future<Result<std::string>> read_file(TakeId take_id, std::string file);

  objects::ObjectStore& bucket_;
};

Error make_lost_take_error(TakeId take_id);

/// A failed read has had no effect.
inline Error to_unavailable(const Error& error) { return {ErrorCode::kUnavailable, error.message}; }

}  // namespace cuckoo::archive
