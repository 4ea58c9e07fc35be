// A replaced mixer that a singer still reaches, as in src/mixer/failover/save_fence.cpp.
// scripts/check-models runs the cases below.
//
// The voters are the room's three stores and its third mixer. Each is reachable from the replaced
// mixer, from its successor, from both or from neither, and the replaced mixer's links then return
// in any order. The model assumes that a lease ends before a mute's grace period does.
//
//   saves_no_muted_frame   The replaced mixer gets no lease after a mute that it does not know of.
//   saves_without_etcd     Without a mute, it gets a lease from three verified stores alone.
//
// pass: -E
// pass: -E -DPLACES_AGAIN
// pass: -E -DRESTARTS_STORE
// pass: -E -DRESTARTS_STORE -DHAS_NO_STANDBY
//
// The cases that remain (LOSS-33):
// fail "saves_no_muted_frame": -E -DCUTS_DURING_COMMIT
// fail "saves_no_muted_frame": -E -DSINGER_IGNORES_MUTE
// fail "saves_no_muted_frame": -E -DHAS_PREVIOUS_RELEASE
//
// Planted faults:
// fail "saves_no_muted_frame": -E -DRESTARTS_STORE -DCOUNTS_UNVERIFIED_STORE
// fail "saves_no_muted_frame": -E -DHAS_NO_STANDBY -DMUTE_QUORUM=1
// fail "saves_no_muted_frame": -E -DKEEPS_STANDBY
// fail "saves_no_muted_frame": -E -DHAS_NO_FENCE
// fail "saves_no_muted_frame": -E -DENDS_FENCE_WITHOUT_READ
// fail "saves_no_muted_frame": -E -DSAVE_QUORUM=2
// fail "saves_no_muted_frame": -E -DMUTE_QUORUM=1
// fail "saves_no_muted_frame": -E -DPLACES_AGAIN -DSECOND_STANDBY_VOTES=1
// fail "saves_without_etcd": -E -DSAVE_QUORUM=4

#define STORES 7
#define STANDBY 8
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#ifdef HAS_NO_STANDBY
#define PLACES_AGAIN
#define SAVE_QUORUM 2
#endif
// Neither counts the mixer that asks.
#ifndef SAVE_QUORUM
#define SAVE_QUORUM 3
#endif
#ifndef SECOND_STANDBY_VOTES
#define SECOND_STANDBY_VOTES 0
#endif
#ifndef MUTE_QUORUM
#define MUTE_QUORUM 2
#endif

// Bit sets of voters.
byte reached_voters;
byte successor_voters;
byte informed_voters;
byte unverified_voters;
bool reaches_etcd;
bool is_mute_committed;
bool knows_mute;

#define VOTES (reached_voters & ~informed_voters & ~unverified_voters)
#define READS_OWN_CLAIM (reaches_etcd && knows_mute == is_mute_committed)
#if defined(HAS_NO_FENCE)
#define HAS_LEASE true
#elif defined(KEEPS_STANDBY)
// A mixer that hears a standby asks nobody.
#define HAS_LEASE ((reached_voters & STANDBY) != 0)
#elif defined(HAS_PREVIOUS_RELEASE)
// The successor informs no store.
#define HAS_LEASE (READS_OWN_CLAIM || \
                   ((reached_voters & ~informed_voters & STANDBY) != 0 && \
                    COUNT(reached_voters & STORES) >= 2))
#elif defined(HAS_NO_STANDBY)
#define HAS_LEASE (READS_OWN_CLAIM || \
                   COUNT(VOTES & STORES) >= SAVE_QUORUM)
#elif defined(ENDS_FENCE_WITHOUT_READ)
#define HAS_LEASE (reaches_etcd || COUNT(reached_voters) >= SAVE_QUORUM)
#else
// The reply of an informed voter can come last.
#define HAS_LEASE (READS_OWN_CLAIM || \
                   COUNT(VOTES) + SECOND_STANDBY_VOTES >= SAVE_QUORUM)
#endif

active proctype Room() {
  byte voter;
  select(reached_voters : 0 .. 15);
  select(successor_voters : 0 .. 15);
#ifdef PLACES_AGAIN
  // The successor is none of the former mixers.
  successor_voters = successor_voters & STORES;
#endif
  do
  :: !is_mute_committed && COUNT(successor_voters) >= MUTE_QUORUM ->
     is_mute_committed = true;
#ifdef CUTS_DURING_COMMIT
     // A voter that answered the check misses the announcement.
     select(voter : 0 .. 3);
     successor_voters = successor_voters & ~(1 << voter);
#endif
     informed_voters = successor_voters
#ifdef SINGER_IGNORES_MUTE
  // A recent packet from the singer replaces the quorum.
  :: !is_mute_committed ->
     is_mute_committed = true;
     informed_voters = successor_voters
#endif
#ifdef RESTARTS_STORE
  :: select(voter : 0 .. 2);
#ifndef COUNTS_UNVERIFIED_STORE
     unverified_voters = unverified_voters | 1 << voter;
#endif
     informed_voters = informed_voters & ~(1 << voter)
  // A request of a mixer that has had a lease since the restart.
  :: HAS_LEASE -> unverified_voters = unverified_voters & ~reached_voters
  :: is_mute_committed ->
     informed_voters = informed_voters | successor_voters;
     unverified_voters = unverified_voters & ~successor_voters
#endif
  :: !reaches_etcd -> reaches_etcd = true
  :: reached_voters != 15 ->
     select(voter : 0 .. 3);
     reached_voters = reached_voters | 1 << voter
  :: (reaches_etcd || (reached_voters & STANDBY) != 0) && is_mute_committed && !knows_mute ->
     knows_mute = true
  :: is_mute_committed && HAS_LEASE ->
     bool saves_no_muted_frame = knows_mute;
     assert(saves_no_muted_frame)
  :: !is_mute_committed && (reached_voters & ~unverified_voters & STORES) == STORES ->
#if defined(KEEPS_STANDBY) || defined(HAS_PREVIOUS_RELEASE)
     skip
#else
     bool saves_without_etcd = HAS_LEASE;
     assert(saves_without_etcd)
#endif
  od
}
