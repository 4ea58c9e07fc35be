#pragma once

#include "base/scheduler.h"
#include "objects/object_store.h"

namespace cuckoo::archive {

struct VerificationReport {
  uint64_t intact_take_count = 0;
  uint64_t revision_count = 0;
  uint64_t frame_count = 0;
  uint64_t deleted_take_count = 0;
  /// They have files but no revision, as during their first copy.
  uint64_t unfinished_take_count = 0;
  uint64_t damaged_take_count = 0;
  /// They have files that a tombstone or an erasure record masks.
  uint64_t unpurged_take_count = 0;
};

struct VerificationOptions {
  /// Deletes masked files. Otherwise nothing is written.
  bool purges = false;
  std::function<void(const std::string& message)> report_problem;
  /// `fraction` is an estimate from the room ids, which are random.
  std::function<void(const VerificationReport& report, double fraction)> report_progress;
};

/// Reads every take of the archive. Needs no cluster. Fails if the bucket cannot be read, is no
/// archive or has unsafe settings.
Future<Result<VerificationReport>> verify_archive(Scheduler& scheduler,
                                                  objects::ObjectStore& bucket,
                                                  VerificationOptions options);

}  // namespace cuckoo::archive
