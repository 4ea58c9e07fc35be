// Conditional saves of a take's mix, as in src/store/client/annotation_writes.cpp. The stores are
// one register whose fields only grow; a quorum read that copies what it finds makes it atomic.
//
// A mix is a set of savers. Each saver adds itself to the mix that it has read, on the condition that
// this is still the saved one. It can pause for good after any step.
//
// Always:
//   keeps_saves   The mix has every saver whose save has succeeded.
//
// pass: -DSAVER_COUNT=3 -DATTEMPT_COUNT=2
//
// Planted faults. Both together are a version number with a random tie-break.
// fail "keeps_saves": -DSAVER_COUNT=2 -DATTEMPT_COUNT=1 -DSKIPS_SECOND_READ
// fail "keeps_saves": -DSAVER_COUNT=2 -DATTEMPT_COUNT=1 -DSKIPS_LAST_READ

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define IS_REPLACEABLE (mix == base || mix == (base | 1 << _pid))

byte promised_ballot;
byte mix_ballot;
byte mix;
byte successful_savers;

inline check_mix() {
  bool keeps_saves = (mix & successful_savers) == successful_savers;
  assert(keeps_saves)
}

active [SAVER_COUNT] proctype saver() {
  byte base, ballot, attempt_count;
  base = mix;
end_attempt:
  atomic {
    attempt_count < ATTEMPT_COUNT && IS_REPLACEABLE;
    attempt_count++;
    // The low bits are the nonce.
    ballot = ((promised_ballot >> 2) + 1) << 2 | _pid
  }
  promised_ballot = MAX(promised_ballot, ballot);
#ifndef SKIPS_SECOND_READ
  if
  :: IS_REPLACEABLE && promised_ballot == ballot
  :: else -> goto end_attempt
  fi;
#endif
  atomic {
    if
    :: ballot > mix_ballot -> mix_ballot = ballot; mix = base | 1 << _pid
    :: else
    fi;
    check_mix()
  }
#ifndef SKIPS_LAST_READ
  if
  :: promised_ballot == ballot
  :: else -> goto end_attempt
  fi;
#endif
  atomic {
    successful_savers = successful_savers | 1 << _pid;
    check_mix()
  }
}
