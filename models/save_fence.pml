// One singer's capture fence, as in src/mixer/failover/fence_keeper.cpp and
// src/store/client/fence_gate.cpp. scripts/check-models runs the cases below.
//
// A primary mutes and unmutes the singer, and each step of a mute can fail. A removal, a replacement
// and a run's own leave have the steps of a mute. With SEALS, the run's last declaration ends the
// capture: the take's seal then writes the final fence, as does a mute before the take is finished.
// A second mixer has a copy of the record of any age. The singer ignores mutes and sends to that
// mixer, which checks the fence at any two stores and then writes to any store. There are no clocks.
// No step removes a frame from a store, so an acknowledged frame is never dropped.
//
//   stores_no_muted_frame   No store, not even the third, gets a frame that arrived during a mute,
//                           or after the take was finished.
//   holds_no_frame_forever  Once nothing else can happen, the mixer has decided on its frame.
//   saves_without_etcd      With LOSES_ETCD, etcd and any one store are lost for good between two
//                           commands. A mixer with the current record still sends an unmuted frame.
//
// pass: -E
// pass: -E -DROLLS_BACK
// pass: -E -DMOVES
// pass: -E -DSEALS
// pass: -E -DLOSES_ETCD
//
// Planted faults:
// fail "stores_no_muted_frame": -E -DFENCE_QUORUM=1
// fail "stores_no_muted_frame": -E -DCHECK_QUORUM=1
// fail "stores_no_muted_frame": -E -DCOMMITS_BEFORE_FENCE
// fail "stores_no_muted_frame": -E -DCHECKS_AT_THE_STORE
// fail "stores_no_muted_frame": -E -DCHECKS_BEFORE_ARRIVAL
// fail "stores_no_muted_frame": -E -DRELEASES_WITHOUT_FILTER
// fail "stores_no_muted_frame": -E -DCOMMITS_AFTER_LIFT
// fail "stores_no_muted_frame": -E -DROLLS_BACK -DCOUNTS_BEFORE_COMPARISON
// fail "stores_no_muted_frame": -E -DROLLS_BACK -DCOUNTS_REPLACED_PROCESS
// fail "stores_no_muted_frame": -E -DMOVES -DMOVE_COPIES_NO_FENCE
// fail "stores_no_muted_frame": -E -DMOVES -DIGNORES_EPOCH
// fail "stores_no_muted_frame": -E -DLEAVES_WITHOUT_FENCE
// fail "stores_no_muted_frame": -E -DSEALS -DFINISHES_WITHOUT_FENCE
// fail "stores_no_muted_frame": -E -DSEALS -DMUTE_RELIES_ON_SEAL
// fail "holds_no_frame_forever": -E -DNEVER_LIFTS
// fail "saves_without_etcd": -E -DLOSES_ETCD -DCHECK_QUORUM=3
// fail "saves_without_etcd": -E -DLOSES_ETCD -DCHECK_READS_ETCD
// fail "saves_without_etcd": -E -DLOSES_ETCD -DFENCES_WITHOUT_ETCD

#ifndef FENCE_QUORUM
#define FENCE_QUORUM 2
#endif
#ifndef CHECK_QUORUM
#define CHECK_QUORUM 2
#endif
#define MAX_NUMBER 2
#define FINAL_NUMBER 3
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define HAS(set, index) (((set) >> (index) & 1) == 1)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

// A move replaces store 2 with store 3, and raises the epoch from 0 to 1.
byte fence[4];
#define HIGHEST_FENCE MAX(MAX(fence[0], fence[1]), MAX(fence[2], fence[3]))
byte store_epochs = 8;
byte counted_stores = 7;
#define IS_REPLICA(index, epoch) ((index) != 3 - (epoch))
#ifdef IGNORES_EPOCH
#define ANSWERS(index, epoch) (IS_REPLICA(index, epoch) && HAS(counted_stores, index))
#else
#define ANSWERS(index, epoch) (IS_REPLICA(index, epoch) && HAS(counted_stores, index) && \
                               HAS(store_epochs, index) == (epoch))
#endif

// The stores that know of store 0's second process. A set of answers has bit 4 if one is from its
// first process, and bit 5 if one lists the second.
byte informed_stores;
#define ANSWER(index) (1 << (index) | (HAS(informed_stores, index) -> 32 : ((index) == 0 -> 16 : 0)))
#ifdef COUNTS_REPLACED_PROCESS
#define VALID(answers) (answers)
#else
#define VALID(answers) (((answers) & 48) == 48 -> (answers) & 14 : (answers))
#endif

// Whether asking the store would change what the mixer has.
#define HAS_NEW_ANSWER(index) (ANSWERS(index, epoch) && \
                               (fence[index] > seen_number || (answers | ANSWER(index)) != answers))

// The room's record in etcd, and the mixer's copy.
bool has_etcd = true;
byte record_number;
bool is_muted;
bool is_sealing;
byte known_number;
bool knows_mute;
bool knows_seal;

// The frame arrived during a mute that has this fence number, or 0.
byte frame_mute_number;

#ifdef FENCES_WITHOUT_ETCD
#define MAY_WRITE_FENCE true
#else
#define MAY_WRITE_FENCE has_etcd
#endif

active proctype Primary() {
  byte number, acknowledgements, index;
  bit epoch;
  do
  :: atomic {
       MAY_WRITE_FENCE && !is_muted && (is_sealing || record_number < MAX_NUMBER) ->
       number = (is_sealing -> FINAL_NUMBER : record_number + 1);
#ifdef MOVES
       select(epoch : 0 .. 1);
#endif
     }
#ifdef COMMITS_BEFORE_FENCE
     atomic { record_number = number; is_muted = true }
#endif
     do
     :: atomic {
          select(index : 0 .. 3);
          if
          :: ANSWERS(index, epoch) ->
             fence[index] = MAX(fence[index], number);
             acknowledgements = acknowledgements | ANSWER(index)
          :: else -> index = 0; break
          fi;
          index = 0
        }
     :: break
     od;
     atomic {
       if
#ifdef COMMITS_AFTER_LIFT
       :: COUNT(VALID(acknowledgements)) >= FENCE_QUORUM ->
          record_number++;
#else
       :: COUNT(VALID(acknowledgements)) >= FENCE_QUORUM && number == record_number + 1 &&
          !is_sealing && has_etcd ->
          record_number = number;
#endif
          is_muted = true
       // A mute, or the finish_take event.
       :: COUNT(VALID(acknowledgements)) >= FENCE_QUORUM && number == FINAL_NUMBER ->
          record_number = number;
          is_muted = true
       // The stores or etcd did not answer, or the primary died.
       :: skip
       fi;
       acknowledgements = 0; number = 0; epoch = 0
     }
  :: is_muted && !is_sealing -> is_muted = false
#ifdef LOSES_ETCD
  :: atomic {
       has_etcd && !is_muted && !knows_mute && known_number >= HIGHEST_FENCE ->
       has_etcd = false;
       select(index : 0 .. 2);
       counted_stores = counted_stores & ~(1 << index);
       index = 0
     }
#endif
#ifdef LEAVES_WITHOUT_FENCE
  :: atomic { !is_muted && record_number < MAX_NUMBER -> record_number++; is_muted = true }
#endif
#ifdef SEALS
  :: is_sealing = true
#endif
#if defined(FINISHES_WITHOUT_FENCE)
  :: atomic { is_sealing -> record_number = FINAL_NUMBER; is_muted = true }
#elif defined(MUTE_RELIES_ON_SEAL)
  :: atomic { HIGHEST_FENCE == FINAL_NUMBER -> record_number = FINAL_NUMBER; is_muted = true }
#endif
  :: break
  od
}

active proctype Mixer() {
  byte claim, seen_number, answers, index;
  bit epoch;
  bool is_sent = true;
#ifdef MOVES
  select(epoch : 0 .. 1);
#endif
#ifdef LOSES_ETCD
  !has_etcd;
#endif
#ifndef CHECKS_BEFORE_ARRIVAL
  atomic {
    !knows_mute && !knows_seal -> claim = known_number;
    frame_mute_number = (is_muted -> record_number : 0)
  }
#endif
  do
  :: atomic {
       HAS_NEW_ANSWER(0) || HAS_NEW_ANSWER(1) || HAS_NEW_ANSWER(2) || HAS_NEW_ANSWER(3) ->
       select(index : 0 .. 3);
       if
       :: ANSWERS(index, epoch) ->
          seen_number = MAX(seen_number, fence[index]);
          answers = answers | ANSWER(index)
       :: else
       fi;
       index = 0
     }
#ifdef CHECK_READS_ETCD
  :: COUNT(VALID(answers)) >= CHECK_QUORUM && has_etcd -> break
#else
  :: COUNT(VALID(answers)) >= CHECK_QUORUM -> break
#endif
#ifdef LOSES_ETCD
  :: timeout -> is_sent = false; goto decided
#endif
#ifdef CHECKS_AT_THE_STORE
  // Each store refuses a fenced chunk by itself, so the one without the fence accepts it.
  :: answers != 0 && seen_number <= claim -> break
#endif
  od;
#ifdef CHECKS_BEFORE_ARRIVAL
  atomic {
    !knows_mute && !knows_seal -> claim = known_number;
    frame_mute_number = (is_muted -> record_number : 0)
  }
#endif
  if
  :: seen_number > claim ->
     do
     :: known_number >= seen_number || knows_seal -> break
#ifndef NEVER_LIFTS
     // As the primary, which it is only with the newest record.
     :: atomic {
          has_etcd && known_number == record_number && record_number < seen_number && !is_sealing ->
          record_number = seen_number
        }
#endif
     :: timeout ->
        bool holds_no_frame_forever = !has_etcd;
        assert(holds_no_frame_forever);
        is_sent = false;
        goto decided
     od;
#ifndef RELEASES_WITHOUT_FILTER
     // The copy's capture windows have every mute up to its number.
     is_sent = !knows_seal && (frame_mute_number == 0 || frame_mute_number > known_number)
#endif
  :: else
  fi;
decided:
  skip;
  bool stores_no_muted_frame = !is_sent || frame_mute_number == 0;
  assert(stores_no_muted_frame);
  bool saves_without_etcd = has_etcd || is_sent;
  assert(saves_without_etcd)
}

active proctype RecordSync() {
  do
  :: atomic {
       known_number != record_number || knows_mute != is_muted || knows_seal != is_sealing ->
       known_number = record_number; knows_mute = is_muted; knows_seal = is_sealing
     }
#ifndef NEVER_LIFTS
  // Any primary lifts a fence that it has read, even while another one is about to commit it.
  :: atomic {
       has_etcd && !is_sealing && record_number < HIGHEST_FENCE -> record_number = HIGHEST_FENCE
     }
#endif
  od
}

#ifdef ROLLS_BACK
active proctype Rollback() {
  atomic {
    fence[0] = 0;
    informed_stores = 1;
#ifndef COUNTS_BEFORE_COMPARISON
    counted_stores = 6
#endif
  }
  // Its peers register the new process before it copies their take states.
  informed_stores = 3;
  fence[0] = MAX(fence[0], fence[1]);
  informed_stores = 7;
  atomic { fence[0] = MAX(fence[0], fence[2]); counted_stores = 7 }
}
#endif

#ifdef MOVES
active proctype Move() {
  byte scanned_stores, index;
  do
  :: atomic {
       // A scan makes the store adopt the new epoch first.
       select(index : 0 .. 2);
       store_epochs = store_epochs | 1 << index;
#ifndef MOVE_COPIES_NO_FENCE
       fence[3] = MAX(fence[3], fence[index]);
#endif
       scanned_stores = scanned_stores | 1 << index;
       index = 0
     }
  :: atomic { COUNT(scanned_stores) >= 2 -> counted_stores = 15; break }
  od
}
#endif
