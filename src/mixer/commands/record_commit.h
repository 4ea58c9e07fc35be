#pragma once

#include "cluster/environment.h"

namespace cuckoo::mixer {

/// How long etcd takes to commit a room's record. The rooms of a mixer share one estimate, so that
/// one room's slow commit spares the others a rewrite.
struct CommitEstimate {
  void set_latency(Duration new_latency, Time new_success_time = Time::min()) {
    latency = new_latency;
    success_time = new_success_time;
  }

  Duration latency{};
  /// When a commit of that latency succeeded, unless it is inferred.
  Time success_time = Time::min();
  /// The longest time that standbys have recently taken to consent, and when that was.
  Duration consent_latency{};
  Time consent_time = Time::min();
};

/// A compare-and-swap of a room's record.
struct RecordWrite {
  std::string key;
  cluster::Revision expected_revision = 0;
  std::string value;
  /// If set, reads look for another mixer's write from this long after the start, and report it as
  /// kConflict. That write may have followed this one, so this one may then have committed too.
  std::optional<Duration> conflict_poll_delay;
  /// Until this long after the start, a write that has timed out is taken to be slow, and not lost.
  Duration resend_delay{};
  /// Returns false once the write must not be sent again.
  std::function<bool()> may_resend;
  /// Further conditions and operations of the same commit.
  cluster::Transaction attachment;
};

struct CommitOutcome {
  Result<cluster::Revision> revision;
  /// How long etcd took to commit, or a lower bound on that if `revision` is an error.
  Duration latency{};
};

/// Commits `write`. After a timeout it reads the record and repeats the same write, of which at
/// most one copy can commit. A slow commit is thus recognized when it completes, and costs no
/// second one.
Future<CommitOutcome> commit_record(Environment environment, RecordWrite write);

}  // namespace cuckoo::mixer
