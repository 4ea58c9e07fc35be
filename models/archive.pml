// One take with one singer, between its stores and the archive, as in src/archive.
// scripts/check-models runs the cases below.
//
// The stores are one register, because take_store.pml shows that their quorums are. Two archivers,
// a deletion, an erasure and two uploads run at once. Each can stop after any step, and a write to
// the bucket can take effect at any later time. A reader checks after every step.
//   ROLLS_BACK  All three disks return to an earlier state. Once the take's state has expired, one
//               old disk does the same, and the reader's quorum need not have restarted.
//   MISSES      A chunk reaches only a replica that the last seal misses.
//   Otherwise   The cluster can be lost, and replaced with an empty one.
//
// Always:
//   is_kept       While the cluster lives, a take that nobody removed has every acknowledged upload
//                 and the missed chunk, except what a rollback took before the bucket had it.
//   is_removed    After an acknowledged deletion or erasure, no read shows the singer, not even
//                 in a restored cluster.
//   is_monotonic  Without a rollback, a removal that a read has shown is never undone.
//   is_current    No read shows other frames under the number of the bucket's newest revision, or
//                 an earlier revision.
//
// pass: -E -DUPLOADS
// pass: -E -DERASES
// pass: -E -DDELETES
// pass: -E -DMISSES
// pass: -E -DROLLS_BACK -DUPLOADS
// pass: -E -DROLLS_BACK -DERASES
// pass: -E -DROLLS_BACK -DERASES -DDELETES
//
// Planted faults:
// fail "is_kept": -E -DUPLOADS -DSKIPS_READ_BACK
// fail "is_kept": -E -DUPLOADS -DSKIPS_FREEZE
// fail "is_kept": -E -DUPLOADS -DIGNORES_FINAL_REVISION
// fail "is_kept": -E -DUPLOADS -DOVERWRITES_REVISION
// fail "is_kept": -E -DMISSES -DMARKER_DROPS_ALL_CHUNKS
// fail "is_kept": -E -DMISSES -DEXPIRES_WITH_CHUNKS
// fail "is_kept": -E -DROLLS_BACK -DUPLOADS -DCOMPARES_FINAL_NUMBER
// fail "is_kept": -E -DROLLS_BACK -DUPLOADS -DSUPERSEDING_DROPS_CHUNKS
// fail "is_current": -E -DROLLS_BACK -DUPLOADS -DCHECKS_ONLY_REMOVALS
// fail "is_current": -E -DROLLS_BACK -DUPLOADS -DCOMPARES_ONLY_NUMBERS
// fail "is_removed": -E -DERASES -DREADS_BEFORE_INDEXING -DSKIPS_UNARCHIVED_REMOVALS
// fail "is_removed": -E -DERASES -DWRITES_NO_RECORD
// fail "is_removed": -E -DDELETES -DWRITES_NO_RECORD
// fail "is_removed": -E -DROLLS_BACK -DERASES -DSKIPS_UNARCHIVED_REMOVALS
// fail "is_removed": -E -DROLLS_BACK -DERASES -DDELETES -DRECORDS_ONLY_ERASURES
// fail "is_removed": -E -DROLLS_BACK -DERASES -DERASES_ONCE
// fail "is_removed": -E -DROLLS_BACK -DERASES -DIGNORES_RESTART
// fail "is_removed": -E -DROLLS_BACK -DERASES -DIGNORES_EXPIRY
// fail "is_monotonic": -E -DERASES -DMOVE_FORGETS_ERASURE

// A content is a set of frames: bit 0 is the sealed take, and bits 1 and 2 are later chunks.
#define REVISION_COUNT 4

// The stores. Once the take has moved, late_frames are the chunks that its marker does not list.
byte revision = 1;
byte content[REVISION_COUNT + 1];
byte late_frames, missed_frames;
bool is_frozen, is_final, is_moved, is_deleted, is_erased, is_expired;
bool has_expired, has_restarted, was_rolled_back, is_cluster_lost;

// The bucket.
byte archived[REVISION_COUNT + 1];  // The content of each revision object, or 0.
byte audio_frames, delayed_audio_frames;
bool has_index_entry, has_tombstone, has_erasure_record;

byte acknowledged_frames = 1;
bool is_removal_started, is_removal_acknowledged, was_removal_read;
bool is_kept = true, is_removed = true, is_monotonic = true, is_current = true;

#define NEWEST (archived[4] -> 4 : (archived[3] -> 3 : (archived[2] -> 2 : (archived[1] -> 1 : 0))))
#define DIFFERS(number) (archived[number] && archived[number] != content[number])
#define HAS_DIVERGED (DIFFERS(1) || DIFFERS(2) || DIFFERS(3) || DIFFERS(4))
#define IS_ON_STORES (!is_cluster_lost && !is_moved && !is_deleted && !is_expired)
#define HAS_RECORD (has_tombstone || has_erasure_record)

// Without a restart or an expiry, two replicas can have registered the room: room_registration.pml.
#if defined(IGNORES_RESTART)
#define CHECKS_BUCKET has_expired
#elif defined(IGNORES_EXPIRY)
#define CHECKS_BUCKET has_restarted
#else
#define CHECKS_BUCKET (has_restarted || has_expired)
#endif
#if defined(CHECKS_ONLY_REMOVALS)
#define IS_SUPERSEDED false
#elif defined(COMPARES_ONLY_NUMBERS)
#define IS_SUPERSEDED (NEWEST > revision)
#else
#define IS_SUPERSEDED HAS_DIVERGED
#endif

#define READS_BUCKET (!IS_ON_STORES || (CHECKS_BUCKET && IS_SUPERSEDED))
#define IS_MASKED ((!is_cluster_lost && (is_erased || is_deleted)) || \
                   (HAS_RECORD && (READS_BUCKET || CHECKS_BUCKET)))
#define BUCKET_FRAMES (archived[NEWEST] & audio_frames)
#define READ_FRAMES (IS_MASKED -> 0 : (READS_BUCKET -> BUCKET_FRAMES : content[revision]))
#define STORED_FRAMES ((IS_ON_STORES -> content[revision] : 0) | late_frames | missed_frames)
// Only a rollback or a missed chunk may leave a frame of a moved take unreadable until its merge.
#if defined(ROLLS_BACK) || defined(MISSES)
#define KEPT_FRAMES (READ_FRAMES | STORED_FRAMES)
#else
#define KEPT_FRAMES (READ_FRAMES | (READS_BUCKET -> 0 : late_frames))
#endif

inline put_revision(number, frames) {
#ifdef OVERWRITES_REVISION
  archived[number] = frames
#else
  archived[number] = (archived[number] -> archived[number] : frames)
#endif
}

inline seal_late_frames() {
  if
  :: IS_ON_STORES && !is_final && (late_frames & ~content[revision]) ->
     content[revision + 1] = content[revision] | late_frames;
     revision++;
     late_frames = 0
  :: else
  fi
}

// The stores drop the chunks that the marker lists.
inline write_marker(frames) {
  late_frames = STORED_FRAMES & ~frames;
  missed_frames = 0;
  is_moved = true;
  is_expired = false;
#ifdef MOVE_FORGETS_ERASURE
  is_erased = false
#endif
}

// Writes the next revision in the bucket. `frames` becomes 0 if another writer has won.
inline add_to_archive(number, frames) {
  atomic { NEWEST && NEWEST < REVISION_COUNT -> number = NEWEST + 1; frames = archived[NEWEST] | frames };
  audio_frames = audio_frames | frames;
  atomic {
    put_revision(number, frames);
    frames = (archived[number] == frames -> frames : 0);
    number = 0
  }
}

// An erasure's or deletion's record, and then the removal of what it masks.
inline record_removal(record) {
#ifndef WRITES_NO_RECORD
  record = true;
#endif
  audio_frames = 0;
  has_index_entry = false
}

proctype Archiver() {
  byte newest, number, frames;
  do
  :: atomic { IS_ON_STORES && HAS_DIVERGED && BUCKET_FRAMES == archived[NEWEST] };
#ifdef SUPERSEDING_DROPS_CHUNKS
     atomic { write_marker(7) }
#else
     atomic { write_marker(0) }
#endif
  :: atomic { is_moved && !is_deleted && !is_erased && late_frames -> frames = late_frames };
     if
     :: atomic { (BUCKET_FRAMES & frames) == frames }
     :: else -> add_to_archive(number, frames)
     fi;
     atomic { write_marker(frames); frames = 0 }
  :: atomic { IS_ON_STORES && !HAS_DIVERGED -> newest = revision; number = 1 };
#ifndef READS_BEFORE_INDEXING
     has_index_entry = true;
#endif
     do
     :: number <= newest ->
        atomic { IS_ON_STORES && !is_erased && content[number] -> frames = content[number] };
#ifdef READS_BEFORE_INDEXING
        has_index_entry = true;
#endif
        if
        :: audio_frames = audio_frames | frames
        :: delayed_audio_frames = delayed_audio_frames | frames  // Or acknowledged and lost.
        fi;
        atomic { put_revision(number, frames); frames = 0; number++ }
     :: else -> break
     od;
#ifndef SKIPS_READ_BACK
     (audio_frames & content[newest]) == content[newest] && archived[newest] == content[newest];
#endif
#ifndef SKIPS_FREEZE
     is_frozen = true;
#endif
     atomic {
       seal_late_frames();
#ifndef SKIPS_FREEZE
       is_final = true;
#endif
       frames = content[revision];
#if defined(IGNORES_FINAL_REVISION)
       number = true
#elif defined(COMPARES_FINAL_NUMBER)
       number = (revision == newest)
#else
       number = (revision == newest && frames == archived[newest])
#endif
     };
     atomic {
       if
#ifdef MARKER_DROPS_ALL_CHUNKS
       :: number -> write_marker(7)
#else
       :: number -> write_marker(frames)
#endif
       :: else
       fi;
       newest = 0;
       number = 0;
       frames = 0
     }
  od
}

// A mixer's late chunk goes to the stores without a check of the bucket.
proctype Upload(byte frames) {
  byte number;
  if
  :: atomic {
       IS_ON_STORES && !is_frozen -> late_frames = late_frames | frames;
       acknowledged_frames = acknowledged_frames | frames
     };
     atomic { seal_late_frames() }
  :: READS_BUCKET;
     add_to_archive(number, frames);
     acknowledged_frames = acknowledged_frames | frames
  fi
}

proctype MissedChunk() {
  atomic { IS_ON_STORES -> missed_frames = 4; acknowledged_frames = acknowledged_frames | 4 }
}

proctype Erasure() {
  bool has_erased, is_repetition;
  is_removal_started = true;
  do
  :: atomic {
       // A moved or deleted take's state has no users.
       has_erased = IS_ON_STORES && !is_erased;
       is_erased = is_erased || has_erased
     };
     if
     :: has_index_entry -> record_removal(has_erasure_record)
     :: else
     fi;
#ifndef SKIPS_UNARCHIVED_REMOVALS
     if
     :: is_erased && !is_cluster_lost -> record_removal(has_erasure_record)
#ifndef RECORDS_ONLY_ERASURES
     :: is_deleted && !is_cluster_lost -> record_removal(has_tombstone)
#endif
     :: else
     fi;
#endif
#ifdef ERASES_ONCE
     break;
#endif
     if
     :: is_repetition && !has_erased -> break
     :: else -> is_repetition = true
     fi
  od;
  is_removal_acknowledged = true
}

proctype Deletion() {
  is_removal_started = true;
  is_deleted = !is_expired;
  record_removal(has_tombstone);
  is_removal_acknowledged = true
}

proctype Expiry() {
  atomic {
    (is_deleted -> has_tombstone : is_moved && (!is_erased || has_erasure_record)) &&
#ifndef EXPIRES_WITH_CHUNKS
    (is_deleted || !late_frames) &&
#endif
    true ->
    is_expired = true;
    has_expired = true;
    is_moved = false;
    is_deleted = false;
    is_erased = false;
    late_frames = 0
  }
}

proctype Rollback() {
  byte old_revision, old_late_frames;
  atomic {
    IS_ON_STORES && !is_frozen && !is_erased -> old_revision = revision;
    old_late_frames = late_frames
  };
  atomic {
    was_rolled_back = true;
    has_restarted = !is_expired;
    // Three old disks lose the record of the expiry too.
    has_expired = is_expired;
    do
    :: revision > old_revision -> content[revision] = 0; revision--
    :: else -> break
    od;
    late_frames = old_late_frames;
    is_frozen = false;
    is_final = false;
    is_moved = false;
    is_deleted = false;
    is_erased = false;
    is_expired = false;
    acknowledged_frames = acknowledged_frames & (STORED_FRAMES | BUCKET_FRAMES)
  };
  atomic { seal_late_frames() }
}

active proctype DelayedWrites() {
  do
  :: atomic {
       delayed_audio_frames -> audio_frames = audio_frames | delayed_audio_frames;
       delayed_audio_frames = 0
     }
  od
}

proctype Reader() {
  do
  :: atomic {
       is_kept = is_cluster_lost || is_removal_started ||
                 (KEPT_FRAMES & acknowledged_frames) == acknowledged_frames;
       is_removed = !is_removal_acknowledged || READ_FRAMES == 0;
       is_monotonic = is_cluster_lost || was_rolled_back || !was_removal_read || READ_FRAMES == 0;
       was_removal_read = was_removal_read || (is_removal_started && (is_erased || is_deleted));
       // Without a rollback, a revision that the stores have served is the bucket's too.
       is_current = (READS_BUCKET || !HAS_DIVERGED) &&
                    (was_rolled_back || is_cluster_lost || !is_moved || !DIFFERS(revision));
       assert(is_kept);
       assert(is_removed);
       assert(is_monotonic);
       assert(is_current)
     }
  od
}

init {
  atomic {
    content[1] = 1;
    run Reader();
    run Archiver();
    run Expiry();
#ifdef ROLLS_BACK
    run Rollback();
#else
    run Archiver();
#endif
#if !defined(ROLLS_BACK) || defined(UPLOADS)
    run Upload(2);
#endif
#ifdef UPLOADS
    run Upload(4);
#endif
#ifdef MISSES
    run MissedChunk();
#endif
#ifdef ERASES
    run Erasure();
#endif
#ifdef DELETES
    run Deletion();
#endif
  };
#ifndef ROLLS_BACK
  is_cluster_lost = true
#endif
}
