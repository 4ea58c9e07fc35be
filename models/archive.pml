// One take with one singer, between its stores and the archive, as in src/archive.
// scripts/check-models runs the cases below.
//
// The stores are one register, because take_store.pml shows that their quorums are: an old disk
// merges an earlier state into it. Two archivers, a deletion, an erasure and two uploads run at
// once. Each can stop after any step, and a write to the bucket can take effect at any later time.
// The cluster can be lost, and replaced with an empty one. A reader checks after every step.
//
// Always:
//   is_kept       While the cluster lives, a take that nobody removed reads with every
//                 acknowledged upload.
//   is_removed    After an acknowledged deletion or erasure, no read shows the singer, not even
//                 in a restored cluster.
//   is_monotonic  While the cluster lives, a removal that a read has shown is never undone.
//
// pass: -E -DUPLOADS
// pass: -E -DERASES
// pass: -E -DDELETES
//
// Planted faults:
// fail "is_kept": -E -DUPLOADS -DSKIPS_READ_BACK
// fail "is_kept": -E -DUPLOADS -DSKIPS_FREEZE
// fail "is_kept": -E -DUPLOADS -DIGNORES_FINAL_REVISION
// fail "is_kept": -E -DUPLOADS -DOVERWRITES_REVISION
// fail "is_removed": -E -DERASES -DREADS_BEFORE_INDEXING
// fail "is_removed": -E -DERASES -DERASES_ARCHIVE_FIRST
// fail "is_removed": -E -DERASES -DWRITES_NO_RECORD
// fail "is_removed": -E -DDELETES -DWRITES_NO_RECORD
// fail "is_monotonic": -E -DERASES -DMOVE_FORGETS_ERASURE

// A content is a set of frames: bit 0 is the sealed take, and bits 1 and 2 are the uploads.
#define REVISION_COUNT 3

// The stores.
byte revision = 1;
byte content[REVISION_COUNT + 1];
byte late_frames;
bool is_frozen, is_final, is_moved, is_deleted, is_erased;
bool is_cluster_lost;

// The bucket.
byte archived[REVISION_COUNT + 1];  // The content of each revision object, or 0.
bool has_audio[REVISION_COUNT + 1];
bool has_index_entry, has_tombstone, has_erasure_record;
bool is_audio_write_delayed[REVISION_COUNT + 1];

byte acknowledged_frames = 1;
bool is_removal_started, is_removal_acknowledged, was_removal_read;
bool is_kept = true, is_removed = true, is_monotonic = true;

#define NEWEST (archived[3] -> 3 : (archived[2] -> 2 : (archived[1] -> 1 : 0)))
#define READS_BUCKET (is_cluster_lost || (is_moved && !is_deleted))
#define IS_MASKED (has_tombstone || has_erasure_record || (!is_cluster_lost && is_erased))
#define BUCKET_FRAMES (IS_MASKED || !has_audio[NEWEST] -> 0 : archived[NEWEST])
#define STORE_FRAMES (is_deleted || is_erased -> 0 : content[revision] | late_frames)
#define READ_FRAMES (READS_BUCKET -> BUCKET_FRAMES : STORE_FRAMES)

inline put_revision(number, frames) {
#ifdef OVERWRITES_REVISION
  archived[number] = frames
#else
  archived[number] = (archived[number] -> archived[number] : frames)
#endif
}

inline seal_late_frames() {
  if
  :: late_frames && !is_final && !is_moved ->
     content[revision + 1] = content[revision] | late_frames;
     revision++;
     late_frames = 0
  :: else
  fi
}

// An erasure's or deletion's record, and then the removal of what it masks.
inline record_removal(record) {
#ifndef WRITES_NO_RECORD
  record = true;
#endif
  atomic { has_audio[1] = false; has_audio[2] = false; has_audio[3] = false };
  has_index_entry = false
}

proctype Archiver() {
  byte newest, number, frames;
  do
  :: atomic { !is_cluster_lost && !is_moved && !is_deleted -> newest = revision; number = 1 };
#ifndef READS_BEFORE_INDEXING
     has_index_entry = true;
#endif
     do
     :: number <= newest ->
        atomic {
          !is_cluster_lost && !is_moved && !is_deleted && !is_erased -> frames = content[number]
        };
#ifdef READS_BEFORE_INDEXING
        has_index_entry = true;
#endif
        if
        :: has_audio[number] = true
        :: is_audio_write_delayed[number] = true  // Or acknowledged and lost.
        fi;
        atomic { put_revision(number, frames); frames = 0; number++ }
     :: else -> break
     od;
#ifndef SKIPS_READ_BACK
     has_audio[newest] && archived[newest] == content[newest];
#endif
#ifndef SKIPS_FREEZE
     is_frozen = true;
#endif
     atomic { seal_late_frames(); is_final = true; number = revision };
#ifdef IGNORES_FINAL_REVISION
     number = newest;
#endif
     if
     :: number == newest -> atomic {
          is_moved = true;
#ifdef MOVE_FORGETS_ERASURE
          is_erased = false;
#endif
        };
        break
     :: else
     fi
  od
}

proctype Upload(byte frame) {
  byte number, frames;
  if
  :: atomic {
       !READS_BUCKET && !is_frozen -> late_frames = late_frames | frame;
       acknowledged_frames = acknowledged_frames | frame
     };
     atomic { seal_late_frames() }
  :: atomic { READS_BUCKET && NEWEST -> number = NEWEST + 1; frames = archived[NEWEST] | frame };
     has_audio[number] = true;
     atomic {
       put_revision(number, frames);
       if
       :: archived[number] == frames -> acknowledged_frames = acknowledged_frames | frame
       :: else
       fi
     }
  fi
}

proctype Erasure() {
  is_removal_started = true;
#ifndef ERASES_ARCHIVE_FIRST
  // A moved take's state has no users.
  is_erased = !is_moved;
#endif
  if
  :: has_index_entry -> record_removal(has_erasure_record)
  :: else
  fi;
#ifdef ERASES_ARCHIVE_FIRST
  is_erased = !is_moved;
#endif
  is_removal_acknowledged = true
}

proctype Deletion() {
  is_removal_started = true;
  is_deleted = !is_moved;
  record_removal(has_tombstone);
  is_removal_acknowledged = true
}

active proctype DelayedWrites() {
  do
  :: atomic { is_audio_write_delayed[1] -> is_audio_write_delayed[1] = false; has_audio[1] = true }
  :: atomic { is_audio_write_delayed[2] -> is_audio_write_delayed[2] = false; has_audio[2] = true }
  :: atomic { is_audio_write_delayed[3] -> is_audio_write_delayed[3] = false; has_audio[3] = true }
  od
}

proctype Reader() {
  do
  :: atomic {
       is_kept = is_cluster_lost || is_removal_started ||
                 (READ_FRAMES & acknowledged_frames) == acknowledged_frames;
       is_removed = !is_removal_acknowledged || READ_FRAMES == 0;
       is_monotonic = is_cluster_lost || !was_removal_read || READ_FRAMES == 0;
       was_removal_read = was_removal_read || (is_removal_started && (is_erased || is_deleted));
       assert(is_kept);
       assert(is_removed);
       assert(is_monotonic)
     }
  od
}

init {
  atomic {
    content[1] = 1;
    run Reader();
    run Archiver();
    run Archiver();
    run Upload(2);
#ifdef UPLOADS
    run Upload(4);
#endif
#ifdef ERASES
    run Erasure();
#endif
#ifdef DELETES
    run Deletion();
#endif
  };
  is_cluster_lost = true
}
