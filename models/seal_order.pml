// The choice of one revision's manifest while etcd loses its data any number of times, as in
// docs/take-store.md. take_store.pml has the rest of the protocol, with at most one such loss.
//
// Each attempt proposes its own manifest, and can pause for good after any step. A new key gets any
// seal id, because clocks differ, and a new etcd starts its revisions again. No replica ever learns
// a winner, so only proposals carry it from one key to the next.
//
// Always:
//   is_immutable   Every key chooses the same manifest.
//
// pass: -DATTEMPT_COUNT=3
// pass: -DATTEMPT_COUNT=4 -DATTEMPTS_ARE_SERIAL
//
// Planted faults. The first is the design that ordered proposals by ballot alone.
// fail "is_immutable": -DATTEMPT_COUNT=4 -DORDERS_BY_BALLOT -DATTEMPTS_ARE_SERIAL
// fail "is_immutable": -DATTEMPT_COUNT=3 -DACCEPTS_LOWER_SEAL_ID
// fail "is_immutable": -DATTEMPT_COUNT=3 -DIGNORES_INHERITED_PROPOSAL

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define MAX_SEAL_ID 15
#define MAX_INITIAL_SEAL_ID 3

// The merge of two proposals is their maximum.
#ifdef ORDERS_BY_BALLOT
#define PROPOSAL(id, ballot, is_inherited, manifest) ((ballot) << 8 | (id) << 4 | (manifest))
#define SEAL_ID(proposal) ((proposal) >> 4 & 15)
#define ACCEPTS_LOWER_SEAL_ID
#else
#define PROPOSAL(id, ballot, is_inherited, manifest) \
  ((id) << 8 | (ballot) << 4 | (is_inherited) << 3 | (manifest))
#define SEAL_ID(proposal) ((proposal) >> 8)
#endif
#ifdef IGNORES_INHERITED_PROPOSAL
#define IS_INHERITED(proposal) false
#else
#define IS_INHERITED(proposal) (((proposal) & 8) != 0)
#endif
#define MANIFEST(proposal) ((proposal) & 7)

byte fenced_ids[3];
short proposals[3];

byte key_id;            // 0 if there is no key.
byte key_ballot;
byte current_attempts;  // A bit mask of those whose compare-and-swap of the key would succeed.
bool is_key_decided;
short used_ids;         // A bit mask.
byte chosen_manifest;
byte started_count;

hidden byte is_immutable;

#define IS_CURRENT ((current_attempts & 1 << _pid) != 0)

inline write_key() {
  key_ballot++;
  ballot = key_ballot;
  current_attempts = 1 << _pid
}

inline create_seal_id(first_id, last_id) {
  select (key_id : first_id .. last_id);
  do
  :: (used_ids & 1 << key_id) != 0 -> key_id++
  :: else -> break
  od;
  assert(key_id < MAX_SEAL_ID);
  used_ids = used_ids | 1 << key_id;
  seal_id = key_id;
  write_key()
}

inline choose_replica() {
  if
  :: replica = 0
  :: replica = 1
  :: replica = 2
  fi
}

inline choose_second_replica() {
  if
  :: replica = (replica + 1) % 3
  :: replica = (replica + 2) % 3
  fi
}

inline fence_replica() {
  fenced_ids[replica] = MAX(fenced_ids[replica], seal_id);
  highest_id = MAX(highest_id, fenced_ids[replica]);
  proposal = MAX(proposal, proposals[replica])
}

#ifdef ATTEMPTS_ARE_SERIAL
#define IS_SUPERSEDED (started_count > _pid + 1)
#else
#define IS_SUPERSEDED false
#endif

inline propose_to_replica() {
  if
#ifndef ACCEPTS_LOWER_SEAL_ID
  :: fenced_ids[replica] > seal_id -> goto finish
#endif
  :: else ->
     fenced_ids[replica] = MAX(fenced_ids[replica], seal_id);
     proposals[replica] = MAX(proposals[replica], proposal)
  fi
}

active [ATTEMPT_COUNT] proctype run_attempt() {
  byte seal_id, ballot, highest_id, replica;  // The ballot is 0 unless it has written the key.
  short proposal;
end_start:
  atomic {
    started_count == _pid && !is_key_decided ->
    started_count++;
    if
    :: key_id == 0 -> create_seal_id(1, MAX_INITIAL_SEAL_ID)
    :: else -> seal_id = key_id; current_attempts = current_attempts | 1 << _pid
    fi
  }
end_fence:
  atomic { !IS_SUPERSEDED -> choose_replica(); fence_replica() }
end_second_fence:
  atomic { !IS_SUPERSEDED -> choose_second_replica(); fence_replica(); replica = 0 }
end_takeover:
  atomic {
    !IS_SUPERSEDED ->
    if
#ifndef ORDERS_BY_BALLOT
    :: highest_id > seal_id && IS_CURRENT ->
       highest_id++;
       create_seal_id(highest_id, highest_id);
       highest_id = 0;
       proposal = 0;
       goto end_fence
    :: highest_id > seal_id && !IS_CURRENT -> goto finish
#endif
    :: else
    fi;
    if
    :: ballot == 0 && IS_CURRENT -> write_key()
    :: ballot == 0 && !IS_CURRENT -> goto finish
    :: else
    fi;
    if
    :: proposal != 0 && (SEAL_ID(proposal) != seal_id || IS_INHERITED(proposal)) ->
#ifndef ORDERS_BY_BALLOT
       proposal = PROPOSAL(seal_id, ballot, 1, MANIFEST(proposal));
#endif
       skip
    :: else -> proposal = PROPOSAL(seal_id, ballot, 0, _pid + 1)
    fi;
    highest_id = 0;
    ballot = 0
  }
end_proposal:
  atomic { !IS_SUPERSEDED -> choose_replica(); propose_to_replica() }
end_second_proposal:
  atomic { !IS_SUPERSEDED -> choose_second_replica(); propose_to_replica(); replica = 0 }
end_decision:
  atomic {
    IS_CURRENT && !IS_SUPERSEDED ->
    is_key_decided = true;
    current_attempts = 0;
    is_immutable = chosen_manifest == 0 || chosen_manifest == MANIFEST(proposal);
    assert(is_immutable);
    chosen_manifest = MANIFEST(proposal);
finish:
    seal_id = 0;
    ballot = 0;
    highest_id = 0;
    replica = 0;
    proposal = 0
  }
}

active proctype lose_etcd() {
end:
  do
  :: d_step {
       key_id != 0 && started_count < ATTEMPT_COUNT ->
       key_id = 0;
       key_ballot = 0;
       current_attempts = 0;
       is_key_decided = false
     }
  od
}
