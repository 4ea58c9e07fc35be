// Conditional saves of a take's mix, as in src/store/client/annotation_writes.cpp. The stores are
// one register whose fields only grow; a quorum read that copies what it finds makes it atomic.
//
// A mix is a set of savers. Each saver adds itself to the mix that it has read, on the condition that
// this is still the saved one. It can pause for good after any step. `version` counts the saved
// mixes, and stands for their ids. As each mix extends the last, it is also the list of former ids.
//
// Always:
//   keeps_saves     The saved mix has every saver that succeeded, or that a reader could see in it.
//   omits_refused   It has no saver that was refused.
//
// pass: -DSAVER_COUNT=3 -DATTEMPT_COUNT=1
// pass: -DSAVER_COUNT=2 -DATTEMPT_COUNT=3
//
// Planted faults.
// fail "keeps_saves": -DSAVER_COUNT=2 -DATTEMPT_COUNT=1 -DIGNORES_PROPOSAL
// fail "keeps_saves": -DSAVER_COUNT=2 -DATTEMPT_COUNT=1 -DSKIPS_LAST_READ
// fail "omits_refused": -DSAVER_COUNT=2 -DATTEMPT_COUNT=2 -DFORGETS_OWN_PROPOSAL

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define OWN_BIT (1 << _pid)

byte promised_ballot;
byte version, mix;
byte proposal_ballot, proposal_mix;
byte kept_savers, refused_savers;

bool keeps_saves, omits_refused;

inline check_mix() {
  keeps_saves = (mix & kept_savers) == kept_savers;
  assert(keeps_saves);
  omits_refused = (mix & refused_savers) == 0;
  assert(omits_refused)
}

// Ends the call if the saved mix is no longer the one that the saver has read.
inline find_outcome() {
  if
  :: mix == base
#ifndef FORGETS_OWN_PROPOSAL
  :: mix & OWN_BIT -> goto end_call
#endif
  :: else -> refused_savers = refused_savers | OWN_BIT; check_mix(); goto end_call
  fi
}

active [SAVER_COUNT] proctype saver() {
  byte base, base_version, ballot, value, attempt_count;
  atomic { base = mix; base_version = version }
end_attempt:
  atomic {
    attempt_count < ATTEMPT_COUNT;
    attempt_count++;
    find_outcome();
    // The low bits are the nonce.
    ballot = ((promised_ballot >> 2) + 1) << 2 | _pid
  }
  promised_ballot = MAX(promised_ballot, ballot);
  atomic {
    find_outcome();
    if
    :: promised_ballot == ballot
    :: else -> goto end_attempt
    fi;
#ifdef IGNORES_PROPOSAL
    value = base | OWN_BIT
#else
    value = (proposal_ballot != 0 -> proposal_mix : base | OWN_BIT)
#endif
  }
  atomic {
    if
    :: version == base_version && ballot > proposal_ballot ->
      proposal_ballot = ballot;
      proposal_mix = value
    :: else
    fi
  }
#ifndef SKIPS_LAST_READ
  if
  :: promised_ballot == ballot && proposal_ballot == ballot
  :: else -> goto end_attempt
  fi;
#endif
  atomic {
    if
    :: version == base_version -> version++; mix = value; proposal_ballot = 0; proposal_mix = 0
    :: else
    fi;
    kept_savers = kept_savers | value;
    check_mix();
    if
    :: value & OWN_BIT
    :: else -> goto end_attempt
    fi
  }
end_call:
  false
}
