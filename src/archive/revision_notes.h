#pragma once

#include <map>

#include "archive/archive_reader.h"
#include "cluster/environment.h"

namespace cuckoo::archive {

/// A revision that is written straight to the bucket cannot commit together with its event. So its
/// writer first puts a note in etcd, and names that in the revision's document. Whoever finds both
/// exchanges the note for the event `take_revised`, in one transaction.
class RevisionNotes {
 public:
  RevisionNotes(Environment environment, objects::ObjectStore& bucket)
      : environment_(environment), reader_(bucket) {}

  /// Returns the ArchivedRevision.note_id for one attempt to write the take's revision `number`.
  Future<Result<uint64_t>> create_note(TakeId take_id, uint32_t number);
  /// Commits the events of the take's revisions that are written, oldest first.
  Future<Status> settle_take_notes(TakeId take_id);
  /// Does that for all takes, and deletes the notes whose revision can no longer arrive.
  Future<Status> settle_all_notes();

 private:
  /// Returns the keys of the notes whose revision's document is missing or corrupt.
  Future<Result<std::vector<std::string>>> settle_notes(std::string prefix);

  Environment environment_;
  ArchiveReader reader_;
  /// When settle_all_notes() first found each such key.
  std::map<std::string, Time> first_seen_times_;
};

}  // namespace cuckoo::archive
