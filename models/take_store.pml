// One take of one or two chunks on three replicas: append, seal, revise, read, repair and delete,
// as in docs/take-store.md. scripts/check-models runs the cases below.
//
// Any step can be delayed without limit, which covers every silence and every outage of etcd.
// Replica 0 can be wiped, rolled back or corrupted once, and nothing reveals a rollback; the replicas
// are symmetric. Erasure, lists and the repair of manifests are left out, a quorum answers at one
// instant, and a placement move is one step between two seals.
//
// Always:
//   has_saved_chunks   Some replica has each saved chunk, unless the take is deleted.
//   is_finished        When nothing can run any more, all replicas have all saved chunks and one
//                      manifest that lists them. -l shows that every run gets there.
//   covers_saved       A manifest lists every chunk that was saved before its seal.
//   is_monotonic       No read returns an older revision than an earlier one, or a deleted take.
//   is_immutable       A revision has one chunk list.
//
// Proposals are ordered by ballot here, which suffices for one loss of etcd. seal_order.pml has
// the order that the stores use.
//
// pass: -DHAS_DISK_FAULT
// pass: -DCHUNK_COUNT=1 -DHAS_DISK_FAULT -DHAS_MOVE
// pass: -DSEALER_COUNT=2
// pass: -DHAS_ETCD_LOSS -DHAS_SEALER_CRASH
// pass: -DCHUNK_COUNT=1 -DHAS_DISK_FAULT -DHAS_POWER_LOSS -DHAS_DELETION
// pass: -DCHUNK_COUNT=1 -DHAS_PARTIAL_DELETION
// pass: -DCHUNK_COUNT=0 -DHAS_DISK_FAULT -DHAS_DELETION -DHAS_ETCD_LOSS -DHAS_SEALER_CRASH
// pass: -DCHUNK_COUNT=0 -DHAS_DISK_FAULT -DHAS_PARTIAL_DELETION -DHAS_ETCD_LOSS
// pass: -DCHUNK_COUNT=1 -DHAS_DISK_FAULT -DHAS_ETCD_LOSS -DHAS_SEALER_CRASH -l
// pass: -DCHUNK_COUNT=1 -DSEALER_COUNT=2 -DHAS_ETCD_LOSS -DHAS_SEALER_CRASH -l
//
// Planted faults. In the first four, a restarted store compares itself without a silent replica.
// fail "covers_saved": -DCHECKS_ONLY_CHUNKS -DHAS_DISK_FAULT -DCOMPARISON_SKIPS_SILENT_STORE
// fail "is_monotonic": -DCHUNK_COUNT=0 -DHAS_DISK_FAULT -DHAS_DELETION -DCOMPARISON_SKIPS_SILENT_STORE
// fail "is_monotonic": -DCHUNK_COUNT=0 -DHAS_DISK_FAULT -DHAS_PARTIAL_DELETION -DCOMPARISON_SKIPS_SILENT_STORE
// fail "is_monotonic": -DCHUNK_COUNT=0 -DHAS_DISK_FAULT -DCOMPARISON_SKIPS_SILENT_STORE
// fail "has_saved_chunks": -DCHUNK_COUNT=1 -DHAS_DISK_FAULT -DSEAL_DISCARDS -DCOMPARISON_SKIPS_SILENT_STORE
// fail "has_saved_chunks": -DCHUNK_COUNT=1 -DTIMER_WRITES_OFF_TWO -DSEAL_DISCARDS
// fail "covers_saved": -DCHECKS_ONLY_CHUNKS -DTIMER_WRITES_OFF_TWO
// fail "covers_saved": -DCHECKS_ONLY_CHUNKS -DHAS_DISK_FAULT -DREOPENED_STORE_STAYS_VERIFIED
// fail "is_finished": -DCHUNK_COUNT=1 -DNEVER_REVISES
// fail "is_monotonic": -DCHUNK_COUNT=1 -DREAD_SKIPS_WRITE_BACK
// fail "is_monotonic": -DCHUNK_COUNT=0 -DHAS_PARTIAL_DELETION -DREAD_SKIPS_DELETIONS
// fail "is_immutable": -DSEALER_COUNT=2 -DDELETES_KEY_UNCONDITIONALLY
// fail "is_immutable": -DCHUNK_COUNT=1 -DHAS_ETCD_LOSS -DHAS_SEALER_CRASH -DIGNORES_PROPOSALS
// fail "is_immutable": -DCHUNK_COUNT=1 -DSEALER_COUNT=2 -DHAS_ETCD_LOSS -DSEALERS_SHARE_BALLOT
// fail "covers_saved": -DHAS_DISK_FAULT -DSEAL_SKIPS_SILENT_STORE
// fail "has_saved_chunks": -DCHUNK_COUNT=1 -DHAS_DISK_FAULT -DHAS_MOVE -DMOVE_SKIPS_SILENT_STORE

#ifdef SEAL_SKIPS_SILENT_STORE
#define SEAL_SOURCES (ALL_REPLICAS - written_off_replicas | quorum | host)
#else
#define SEAL_SOURCES ALL_REPLICAS
#endif
#ifdef MOVE_SKIPS_SILENT_STORE
#define MOVE_SOURCES (quorum | ~BIT(target))
#else
#define MOVE_SOURCES ALL_REPLICAS
#endif
#ifndef CHUNK_COUNT
#define CHUNK_COUNT 2
#endif
#ifndef SEALER_COUNT
#define SEALER_COUNT 1
#endif

// Sets of chunks and of replicas are bit masks.
#define ALL_CHUNKS 3
#define ALL_REPLICAS 7
#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) & BIT(index)) != 0)
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define SELECT(values, mask, index) (HAS(mask, index) -> values[index] : 0)
#define UNITE(values, mask) \
  (SELECT(values, mask, 0) | SELECT(values, mask, 1) | SELECT(values, mask, 2))

// A take's state is its revision and that revision's chunks. The merge of two is their maximum.
#define OPEN 0
#define DELETED 255
#define REVISION(state) ((state) >> 2)
#define CHUNKS(state) ((state) & ALL_CHUNKS)
#define IS_FORK(left, right) (REVISION(left) == REVISION(right) && (left) != (right))
#define IS_READABLE(state) ((state) != OPEN && (state) != DELETED)

byte states[3];
byte listed_chunks[3];  // In the index.
byte intact_chunks[3];
byte verified_replicas = ALL_REPLICAS;
byte written_off_replicas;  // Only planted faults write off a replica.
byte fenced_replicas;

#define NO_KEY 254
byte seal_key = NO_KEY;   // OPEN until a winner is chosen.
byte current_sealers;     // Those whose compare-and-swap of the key would succeed.
byte active_sealers;
byte state_acks[SEALER_COUNT];
bool is_seal_confirmed;

// A proposal is a state, a ballot and a seal id. The merge of two is their maximum. Proposals matter
// only after a loss of etcd, so the other cases leave them out.
#define PROPOSAL(state, ballot, id) (REVISION(state) << 12 | (ballot) << 7 | CHUNKS(state) << 5 | (id))
#define PROPOSED_STATE(proposal) ((proposal) >> 12 << 2 | CHUNKS((proposal) >> 5))
#define SEAL_ID(proposal) ((proposal) & 31)
#ifdef HAS_ETCD_LOSS
short proposals[3];
byte key_ballot, key_seal_id;
byte proposing_sealers;
#endif

byte chunk_index;
byte chunk_acks;
byte saved_chunks;

bool are_faults_over, has_disk_failed, has_power_failed, has_sealer_crashed, was_etcd_lost, has_moved;
bool is_deletion_confirmed;
byte last_read_state;

// Valid within one atomic step.
hidden byte quorum, merged_state, target, host, loop_index, stored_chunks;
hidden byte has_saved_chunks, is_finished, covers_saved, is_monotonic, is_immutable;

#ifdef CHECKS_ONLY_CHUNKS
#define SKIPS_ORDER_CHECKS true
#else
#define SKIPS_ORDER_CHECKS are_faults_over
#endif
#define IS_DELETION_STARTED (states[0] == DELETED || states[1] == DELETED || states[2] == DELETED)

#ifdef TIMER_WRITES_OFF_TWO
#define IS_QUORUM(mask) \
  (COUNT((mask) & verified_replicas) >= 2 || (mask) == ALL_REPLICAS || \
   COUNT(written_off_replicas) == 2 && (mask) == ALL_REPLICAS - written_off_replicas)
#define MAX_WRITTEN_OFF_COUNT 2
#else
#define IS_QUORUM(mask) (COUNT((mask) & verified_replicas) >= 2 || (mask) == ALL_REPLICAS)
#if defined(COMPARISON_SKIPS_SILENT_STORE) || defined(SEAL_SKIPS_SILENT_STORE)
#define MAX_WRITTEN_OFF_COUNT 1
#else
#define MAX_WRITTEN_OFF_COUNT 0
#endif
#endif

#define MERGE(values, mask) \
  MAX(MAX(SELECT(values, mask, 0), SELECT(values, mask, 1)), SELECT(values, mask, 2))
#define QUORUM_STATE(mask) MERGE(states, mask)

inline choose_quorum() {
  if
  :: IS_QUORUM(3) -> quorum = 3
  :: IS_QUORUM(5) -> quorum = 5
  :: IS_QUORUM(6) -> quorum = 6
#ifdef TIMER_WRITES_OFF_TWO
  :: IS_QUORUM(4) -> quorum = 4
#endif
  :: quorum = ALL_REPLICAS
  fi;
  merged_state = QUORUM_STATE(quorum)
}

inline check_saved_chunks() {
  has_saved_chunks =
      (saved_chunks & ~UNITE(intact_chunks, ALL_REPLICAS)) == 0 || is_deletion_confirmed ||
      IS_DELETION_STARTED;
  assert(has_saved_chunks)
}

// These two are macros because Spin 6.5 cannot parse some of their arguments in an inline.
#define STORE_CHUNKS(replica, chunks) \
  stored_chunks = (states[replica] == DELETED -> 0 : (chunks)); \
  intact_chunks[replica] = intact_chunks[replica] | stored_chunks; \
  listed_chunks[replica] = listed_chunks[replica] | stored_chunks

#ifdef HAS_ETCD_LOSS
#define APPLY_PROPOSAL(replica, proposal) \
  proposals[replica] = MAX(proposals[replica], proposal); \
  proposals[replica] = \
      (proposals[replica] >> 12 > REVISION(states[replica]) -> proposals[replica] : 0)
#else
#define APPLY_PROPOSAL(replica, proposal) skip
#endif

#define APPLY_STATE(replica, state) \
  states[replica] = MAX(states[replica], state); \
  APPLY_PROPOSAL(replica, 0); \
  intact_chunks[replica] = intact_chunks[replica] & KEPT_CHUNKS(states[replica]); \
  listed_chunks[replica] = listed_chunks[replica] & KEPT_CHUNKS(states[replica]); \
  check_saved_chunks()

#ifdef SEAL_DISCARDS
#define KEPT_CHUNKS(state) ((state) == OPEN -> ALL_CHUNKS : ((state) == DELETED -> 0 : (state)))
#else
#define KEPT_CHUNKS(state) ((state) == DELETED -> 0 : ALL_CHUNKS)
#endif

#ifdef SEAL_DISCARDS
#define ACCEPTS_APPENDS(replica) \
  (states[replica] == OPEN && HAS(verified_replicas & ~fenced_replicas, replica))
#else
#define ACCEPTS_APPENDS(replica) (states[replica] != DELETED)
#endif

#ifdef COMPARISON_SKIPS_SILENT_STORE
#define CAN_COMPARE(replica, mask) \
  (IS_QUORUM(mask) || HAS(mask, replica) && (ALL_REPLICAS - (mask) & ~written_off_replicas) == 0)
#else
#define CAN_COMPARE(replica, mask) IS_QUORUM(mask)
#endif

active [3] proctype run_replica() {
end:
  do
  // An append, from a mixer or an upload.
  :: atomic {
       chunk_index < CHUNK_COUNT && !HAS(chunk_acks, _pid) && ACCEPTS_APPENDS(_pid) ->
       STORE_CHUNKS(_pid, BIT(chunk_index));
       chunk_acks = chunk_acks | BIT(_pid);
       if
       :: COUNT(chunk_acks) == 2 ->
          saved_chunks = saved_chunks | BIT(chunk_index);
          chunk_index++;
          chunk_acks = 0
       :: else
       fi;
       skip
     }
  // The comparison after a restart. Its process number voids the acknowledgements from before.
  :: atomic {
       !HAS(verified_replicas, _pid) ->
       if
       :: CAN_COMPARE(_pid, 3) -> quorum = 3
       :: CAN_COMPARE(_pid, 5) -> quorum = 5
       :: CAN_COMPARE(_pid, 6) -> quorum = 6
       :: quorum = ALL_REPLICAS
       fi;
       d_step {
         merged_state = QUORUM_STATE(quorum);
         APPLY_STATE(_pid, merged_state);
         APPLY_PROPOSAL(_pid, MERGE(proposals, quorum));
         STORE_CHUNKS(_pid, UNITE(intact_chunks, quorum) & ~CHUNKS(states[_pid]));
         // The stores seal an open take that no room lists.
         is_seal_confirmed = is_seal_confirmed && states[_pid] != OPEN;
         fenced_replicas = fenced_replicas | ((fenced_replicas & quorum) != 0 -> BIT(_pid) : 0);
         verified_replicas = verified_replicas | BIT(_pid);
         chunk_acks = chunk_acks & ~BIT(_pid);
         for (loop_index : 0 .. SEALER_COUNT - 1) {
           state_acks[loop_index] = (state_acks[loop_index] == BIT(_pid) -> 0 : state_acks[loop_index])
         }
         skip
       }
     }
  // A write-off. Before a disk fault or a restart it would have no effect.
  :: d_step {
       (has_disk_failed || has_power_failed || MAX_WRITTEN_OFF_COUNT > 1) && !are_faults_over &&
       !HAS(written_off_replicas, _pid) && COUNT(written_off_replicas) < MAX_WRITTEN_OFF_COUNT ->
       written_off_replicas = written_off_replicas | BIT(_pid)
     }
  od
}

#if defined(SEAL_DISCARDS) || defined(NEVER_REVISES)
#define HAS_LATE_CHUNK(replica) false
#else
#define HAS_LATE_CHUNK(replica) \
  (IS_READABLE(states[replica]) && (intact_chunks[replica] & ~states[replica]) != 0 && \
   states[replica] == QUORUM_STATE(ALL_REPLICAS))
#endif

#define HAS_ANY_LATE_CHUNK (HAS_LATE_CHUNK(0) || HAS_LATE_CHUNK(1) || HAS_LATE_CHUNK(2))

#ifdef HAS_ETCD_LOSS
// Ballots and seal ids start again once none is in use, which keeps the state space small.
#define ARE_IDS_IN_USE \
  (proposing_sealers != 0 || (proposals[0] | proposals[1] | proposals[2]) != 0)
#define FORGET_PROPOSAL \
  proposal = 0; \
  ballot = 0; \
  seal_id = 0; \
  previous_state = OPEN; \
  proposing_sealers = proposing_sealers & ~BIT(SEALER); \
  key_ballot = (ARE_IDS_IN_USE -> key_ballot : 0); \
  key_seal_id = (ARE_IDS_IN_USE -> key_seal_id : 0)
#else
#define FORGET_PROPOSAL skip
#endif

#define END_ATTEMPT \
  active_sealers = active_sealers & ~BIT(SEALER); \
  current_sealers = current_sealers & ~BIT(SEALER); \
  state_acks[SEALER] = 0; \
  winner = OPEN; \
  FORGET_PROPOSAL; \
  goto end

#ifdef HAS_SEALER_CRASH
#define OR_CRASH \
  :: atomic { !are_faults_over && !has_sealer_crashed -> has_sealer_crashed = true; END_ATTEMPT }
#else
#define OR_CRASH
#endif

inline choose_replica(excluded_replicas) {
  if
  :: !HAS(excluded_replicas, 0) -> target = 0
  :: !HAS(excluded_replicas, 1) -> target = 1
  :: !HAS(excluded_replicas, 2) -> target = 2
  fi
}

#define SEALER (_pid - 3)

active [SEALER_COUNT] proctype run_sealer() {
  byte winner;
#ifdef HAS_ETCD_LOSS
  short proposal;
  byte ballot, seal_id, previous_state;  // The ballot is 0 unless this attempt has written the key.
#endif
end:
  atomic {
    (!is_seal_confirmed || seal_key != NO_KEY && active_sealers == 0 || HAS_ANY_LATE_CHUNK) &&
    (SEALER == 0 || !are_faults_over);
    active_sealers = active_sealers | BIT(SEALER);
    current_sealers = current_sealers | BIT(SEALER);
#ifdef HAS_ETCD_LOSS
    if
    :: seal_key == NO_KEY -> key_ballot++; key_seal_id++; ballot = key_ballot
    :: else
    fi;
    assert(key_ballot < 31 && key_seal_id < 32);
    seal_id = key_seal_id;
    proposing_sealers = proposing_sealers | BIT(SEALER);
#endif
    seal_key = (seal_key == NO_KEY -> OPEN : seal_key);
    winner = seal_key;
    if
    :: winner != OPEN -> FORGET_PROPOSAL; goto commit
    :: else
    fi
  }
  // Lists a quorum's chunks, and reads each from any replica that has it intact.
  atomic {
    if
    :: HAS_LATE_CHUNK(0) -> host = BIT(0)
    :: HAS_LATE_CHUNK(1) -> host = BIT(1)
    :: HAS_LATE_CHUNK(2) -> host = BIT(2)
    :: !is_seal_confirmed || !HAS_ANY_LATE_CHUNK -> host = 0
    fi;
    choose_quorum();
#ifdef SEAL_DISCARDS
    fenced_replicas = fenced_replicas | quorum;
#endif
    winner = (UNITE(listed_chunks, quorum) | UNITE(intact_chunks, host)) &
             UNITE(intact_chunks, SEAL_SOURCES) | CHUNKS(merged_state);
    if
    :: merged_state == DELETED ||
       merged_state != OPEN && (winner & ~merged_state) == 0 ->
       winner = merged_state;
       FORGET_PROPOSAL;
       goto commit
    :: else
    fi;
#ifndef SEAL_DISCARDS
    covers_saved = (saved_chunks & ~winner) == 0 || are_faults_over || IS_DELETION_STARTED;
    assert(covers_saved);
#else
    if
    :: merged_state != OPEN -> winner = merged_state; goto commit
    :: else
    fi;
#endif
    winner = (REVISION(merged_state) + 1) << 2 | winner;
#ifdef HAS_ETCD_LOSS
    previous_state = merged_state;
    proposal = MERGE(proposals, quorum);
    if
#ifndef IGNORES_PROPOSALS
    :: proposal >> 12 == REVISION(winner) && SEAL_ID(proposal) != seal_id &&
       (CHUNKS(PROPOSED_STATE(proposal)) & ~UNITE(intact_chunks, ALL_REPLICAS)) == 0 ->
       winner = PROPOSED_STATE(proposal)
#endif
    :: else -> proposal = 0
    fi;
#endif
    // Proposes to all replicas but `target`. They count a corrupt copy as present.
    choose_replica(0);
    d_step {
      for (loop_index : 1 .. 2) {
        STORE_CHUNKS((target + loop_index) % 3,
                     CHUNKS(winner) & ~listed_chunks[(target + loop_index) % 3])
      }
      skip
    }
#ifdef HAS_ETCD_LOSS
    if
    :: proposal != 0 || ballot != 0 -> goto number_proposal
    :: else
    fi
#endif
  }
#ifdef HAS_ETCD_LOSS
  // Takes over the key. Only timing keeps two sealers from defeating each other in turn, so here
  // only the first defeats the second.
  atomic {
    if
    :: HAS(current_sealers, SEALER) && (SEALER == 0 || !HAS(current_sealers, 0)) ->
#ifndef SEALERS_SHARE_BALLOT
       current_sealers = BIT(SEALER);
       key_ballot++;
#endif
       ballot = key_ballot
    :: !HAS(current_sealers, SEALER) -> END_ATTEMPT
    fi;
number_proposal:
    proposal = (proposal != 0 -> proposal : PROPOSAL(winner, ballot, seal_id));
    ballot = 0;
    seal_id = 0
  }
  atomic {
    choose_replica(0);
    d_step { APPLY_STATE(target, previous_state); APPLY_PROPOSAL(target, proposal) }
    if
    :: target = (target + 1) % 3
    OR_CRASH
    fi;
    skip;
    d_step {
      APPLY_STATE(target, previous_state);
      APPLY_PROPOSAL(target, proposal);
#ifndef HAS_DISK_FAULT
      // Every quorum now has it, so a third copy changes only the number of states.
      APPLY_PROPOSAL((target + 1) % 3, proposal);
#endif
      FORGET_PROPOSAL
    }
    if
    :: !HAS(current_sealers, SEALER) -> END_ATTEMPT
    :: else
    fi
  }
#endif
  atomic {
    if
    :: HAS(current_sealers, SEALER) -> seal_key = winner; current_sealers = BIT(SEALER)
    :: else -> END_ATTEMPT
    OR_CRASH
    fi
  }
commit:
  do
  :: atomic {
       COUNT(state_acks[SEALER]) < 2 ->
       choose_replica(state_acks[SEALER]);
       d_step {
         is_immutable = !IS_FORK(winner, states[0]) && !IS_FORK(winner, states[1]) &&
                        !IS_FORK(winner, states[2]) || SKIPS_ORDER_CHECKS;
         assert(is_immutable);
         APPLY_STATE(target, winner);
         state_acks[SEALER] = state_acks[SEALER] | BIT(target)
       }
     }
  :: atomic {
       COUNT(state_acks[SEALER]) >= 2 ->
       is_seal_confirmed = true;
       if
#ifdef DELETES_KEY_UNCONDITIONALLY
       :: true ->
#else
       :: HAS(current_sealers, SEALER) ->
#endif
          seal_key = NO_KEY;
          current_sealers = 0
       :: else
       fi;
       END_ATTEMPT
     }
  OR_CRASH
  od
}

#ifdef HAS_PARTIAL_DELETION
#define READS_NEW_DELETIONS true
#else
#define READS_NEW_DELETIONS false
#endif
#ifdef READ_SKIPS_DELETIONS
#define IS_WRITTEN_BACK(state) ((state) != DELETED)
#else
#define IS_WRITTEN_BACK(state) true
#endif

#define IS_READ_NEWS(state) \
  (!are_faults_over && (state) > last_read_state && ((state) != DELETED || READS_NEW_DELETIONS) || \
   (state) < last_read_state && !SKIPS_ORDER_CHECKS)

inline read_take(mask) {
  merged_state = QUORUM_STATE(mask);
  is_monotonic = merged_state >= last_read_state;
  assert(is_monotonic);
  last_read_state = merged_state;
#ifndef READ_SKIPS_WRITE_BACK
  for (loop_index : 0 .. 2) {
    APPLY_STATE(loop_index, (HAS(mask, loop_index) && IS_WRITTEN_BACK(merged_state) -> merged_state : OPEN))
  }
#endif
  skip
}

inline damage_disk() {
  if
  // A corrupt chunk.
  :: HAS(intact_chunks[0], 0) -> intact_chunks[0] = intact_chunks[0] & ~1
  :: HAS(intact_chunks[0], 1) -> intact_chunks[0] = intact_chunks[0] & ~2
  // A rollback, of which a wipe is the longest.
  :: select (stored_chunks : 0 .. ALL_CHUNKS);
     intact_chunks[0] = intact_chunks[0] & stored_chunks;
     listed_chunks[0] = listed_chunks[0] & stored_chunks;
     fenced_replicas = fenced_replicas & ~1;
     if
     :: states[0] = OPEN
     :: states[1] < states[0] -> states[0] = states[1]
     :: states[2] < states[0] -> states[0] = states[2]
     :: skip
     fi;
#ifdef HAS_ETCD_LOSS
     if
     :: proposals[0] = 0
     :: proposals[0] != 0
     fi;
#endif
#ifndef REOPENED_STORE_STAYS_VERIFIED
     verified_replicas = verified_replicas & ~1
#endif
  fi;
  has_disk_failed = true;
#ifdef HAS_PARTIAL_DELETION
  // A deletion that no read has shown may vanish with its only copy.
  is_deletion_confirmed = IS_DELETION_STARTED || last_read_state == DELETED;
#endif
  check_saved_chunks()
}

#define REPAIRABLE_CHUNKS(replica) \
  (IS_READABLE(states[replica]) -> states[replica] & UNITE(intact_chunks, ALL_REPLICAS) : 0)
#define NEEDS_REPAIR(replica) ((REPAIRABLE_CHUNKS(replica) & ~intact_chunks[replica]) != 0)

active proctype run_clients_and_faults() {
  do
  // The writer gives up a chunk that one replica has.
  :: d_step { chunk_acks != 0 -> chunk_index++; chunk_acks = 0 }
  // The replicas poll each other. The writes of sealers and readers cover the steps in between.
  :: d_step {
       states[0] != states[1] || states[0] != states[2] ->
       merged_state = QUORUM_STATE(ALL_REPLICAS);
       for (loop_index : 0 .. 2) { APPLY_STATE(loop_index, merged_state) }
       skip
     }
  // Repair only adds copies, so it can wait until the faults are over.
  :: d_step {
       are_faults_over && (NEEDS_REPAIR(0) || NEEDS_REPAIR(1) || NEEDS_REPAIR(2)) ->
       for (loop_index : 0 .. 2) { STORE_CHUNKS(loop_index, REPAIRABLE_CHUNKS(loop_index)) }
       skip
     }
  :: d_step { IS_QUORUM(3) && IS_READ_NEWS(QUORUM_STATE(3)) -> read_take(3) }
  :: d_step { IS_QUORUM(5) && IS_READ_NEWS(QUORUM_STATE(5)) -> read_take(5) }
  :: d_step { IS_QUORUM(6) && IS_READ_NEWS(QUORUM_STATE(6)) -> read_take(6) }
#ifdef HAS_DELETION
  :: atomic {
       is_seal_confirmed && !is_deletion_confirmed && !are_faults_over ->
       choose_replica(0);
       is_deletion_confirmed = true;
       last_read_state = DELETED;
       APPLY_STATE((target + 1) % 3, DELETED);
       APPLY_STATE((target + 2) % 3, DELETED)
     }
#endif
#ifdef HAS_PARTIAL_DELETION
  // A deletion with an unknown outcome. Without a disk fault, it reaches all replicas in the end.
  :: atomic {
       is_seal_confirmed && !is_deletion_confirmed && !are_faults_over ->
       is_deletion_confirmed = true;
       choose_replica(0);
       APPLY_STATE(target, DELETED)
     }
#endif
#ifdef HAS_DISK_FAULT
  :: atomic { !are_faults_over && !has_disk_failed -> damage_disk() }
#endif
#ifdef HAS_MOVE
  // A new store replaces `target`, whose disk no later step reads. The move ends once all three
  // replicas have the chunks that a quorum lists, from any former replica that has them intact.
  // The hand-off of a manifest's chunks, which follows, is part of the same step.
  :: atomic {
       !are_faults_over && !has_moved && verified_replicas == ALL_REPLICAS && chunk_acks == 0 &&
       active_sealers == 0 ->
       has_moved = true;
       choose_quorum();
       choose_replica(0);
       d_step {
         host = UNITE(listed_chunks, quorum) & UNITE(intact_chunks, MOVE_SOURCES) |
                CHUNKS(merged_state) & UNITE(intact_chunks, ALL_REPLICAS);
         states[target] = OPEN;
         listed_chunks[target] = 0;
         intact_chunks[target] = 0;
         written_off_replicas = written_off_replicas & ~BIT(target);
         for (loop_index : 0 .. 2) {
           STORE_CHUNKS(loop_index, host & ~listed_chunks[loop_index]);
           states[loop_index] = MAX(states[loop_index], merged_state)
         }
         check_saved_chunks()
       }
     }
#endif
#ifdef HAS_POWER_LOSS
  :: d_step {
       !are_faults_over && !has_power_failed -> has_power_failed = true; verified_replicas = 0
     }
#endif
#ifdef HAS_ETCD_LOSS
  :: d_step {
       !are_faults_over && !was_etcd_lost && seal_key != NO_KEY ->
       was_etcd_lost = true;
       key_ballot = 0;
       seal_key = NO_KEY;
       current_sealers = 0
     }
#endif
  // Faults are optional, so the runs before this step already cover every safety property. Those
  // after it need only reach is_finished, with one sealer, and forget what that does not depend on.
  :: d_step {
       !are_faults_over && active_sealers == 0 ->
       are_faults_over = true;
       written_off_replicas = 0;
       has_disk_failed = false;
       has_power_failed = false;
       has_sealer_crashed = false;
       was_etcd_lost = false;
       has_moved = false;
#ifdef HAS_ETCD_LOSS
       key_ballot = 0;
       key_seal_id = 1;
       for (loop_index : 0 .. 2) {
         proposals[loop_index] = PROPOSAL(PROPOSED_STATE(proposals[loop_index]), 0, 0)
       }
#endif
       chunk_index = CHUNK_COUNT;
       chunk_acks = 0;
       last_read_state = OPEN
     }
  :: timeout -> break
  od;
  atomic {
    is_finished = states[0] != OPEN && states[0] == states[1] && states[0] == states[2] &&
                  seal_key == NO_KEY && (states[0] == DELETED) == is_deletion_confirmed;
    target = states[0] & intact_chunks[0] & intact_chunks[1] & intact_chunks[2];
    is_finished = is_finished && (states[0] == DELETED -> UNITE(listed_chunks, ALL_REPLICAS) == 0
                                                        : (saved_chunks & ~target) == 0);
    assert(is_finished)
  }
}
