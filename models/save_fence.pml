// A primary that a partition cuts off with a singer, as in src/mixer/failover/save_fence.cpp.
// scripts/check-models runs the cases below.
//
// The primary detects the partition before a successor commits a mute. That is a matter of
// timeouts, which the model assumes. Its links then return in any order.
//
//   saves_no_muted_frame   The primary passes no frame from after the mute to its stores' queue.
//
// pass: -E
//
// The case that remains, and planted faults:
// fail "saves_no_muted_frame": -E -DKEEPS_STANDBY
// fail "saves_no_muted_frame": -E -DHAS_NO_FENCE
// fail "saves_no_muted_frame": -E -DENDS_FENCE_WITHOUT_READ

bool reaches_etcd;
#ifdef KEEPS_STANDBY
bool reaches_standby = true;
#else
bool reaches_standby;
#endif
bool is_fenced;
bool is_mute_committed;
bool knows_mute;
// The singer has captured a frame since the mute, which it resends.
bool has_muted_frame;

active proctype Primary() {
#ifndef HAS_NO_FENCE
  is_fenced = !reaches_etcd && !reaches_standby;
#endif
  if
  :: is_mute_committed = true; has_muted_frame = true
  :: skip
  fi;
  do
  :: !reaches_etcd -> reaches_etcd = true
  :: !reaches_standby -> reaches_standby = true
  :: (reaches_etcd || reaches_standby) && is_mute_committed && !knows_mute -> knows_mute = true
#ifdef ENDS_FENCE_WITHOUT_READ
  :: is_fenced && (reaches_etcd || reaches_standby) -> is_fenced = false
#else
  :: is_fenced && (reaches_etcd || reaches_standby) && knows_mute == is_mute_committed ->
     is_fenced = false
#endif
  :: has_muted_frame && !is_fenced ->
     bool saves_no_muted_frame = knows_mute;
     assert(saves_no_muted_frame);
     has_muted_frame = false
  od
}
