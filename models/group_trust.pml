// One write in one placement group of four stores, while the group moves any number of times and
// store 0 is wiped once. It checks when that store may count again, as in docs/take-store.md.
// take_store.pml covers seals and reads.
//
// Every store sees a new map at once, because stores refuse requests of another epoch.
//
//   is_read   Every quorum has a write that two replicas have acknowledged.
//
// pass:
//
// Planted faults.
// fail "is_read": -DACK_OUTLIVES_COMPARISON
// fail "is_read": -DCOMPARES_ONLY_CURRENT_SET
// fail "is_read": -DCOMPARISON_SKIPS_SILENT_STORE

// Sets of stores are bit masks. Replica set `index` has every store but `index`.
#define ALL_STORES 15
#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) & BIT(index)) != 0)
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))
#define MEMBERS(index) (ALL_STORES - BIT(index))
#define HOLDERS (COUNT(replica_sets) == 1 -> MEMBERS(current_set) : ALL_STORES)

#define COVERS_SET(voters, sets, index) \
  (!HAS(sets, index) || COUNT((voters) & MEMBERS(index) & verified_stores) >= 2 || \
   ((voters) & MEMBERS(index)) == MEMBERS(index))
#define IS_QUORUM(voters, sets) \
  (COVERS_SET(voters, sets, 0) && COVERS_SET(voters, sets, 1) && COVERS_SET(voters, sets, 2) && \
   COVERS_SET(voters, sets, 3))

#if defined(COMPARES_ONLY_CURRENT_SET)
#define HAS_COMPARED IS_QUORUM(scanned_stores | 1, BIT(current_set))
#elif defined(COMPARISON_SKIPS_SILENT_STORE)
#define HAS_COMPARED (COUNT(HOLDERS & ~(scanned_stores | 1)) <= 1)
#else
#define HAS_COMPARED IS_QUORUM(scanned_stores | 1, replica_sets)
#endif

byte current_set = 3;
byte replica_sets = BIT(3);  // The current one, and those of unfinished moves.
byte synchronized_stores;  // As reported to etcd, so a wipe leaves it unchanged.
byte verified_stores = ALL_STORES;
byte stores_with_write;
byte acks;
bool is_saved;

// Of store 0.
bool is_wiped, have_acks_expired;
byte scanned_stores;

// Valid within one atomic step.
hidden byte is_read;

active [4] proctype run_store() {
  byte voters;
end:
  do
  :: d_step {
       !is_saved && HAS(MEMBERS(current_set) & ~acks, _pid) ->
       stores_with_write = stores_with_write | BIT(_pid);
       acks = acks | BIT(_pid);
       is_saved = COUNT(acks) == 2;
       acks = (is_saved -> 0 : acks)
     }
  // The store leaves the current set.
  :: d_step {
       current_set != _pid ->
       current_set = _pid;
       replica_sets = replica_sets | BIT(_pid);
       synchronized_stores = 0;
       acks = 0
     }
  :: atomic {
       COUNT(replica_sets) > 1 && HAS(MEMBERS(current_set) & verified_stores, _pid) ->
       select (voters : 1 .. ALL_STORES);
       if
       :: HAS(voters, _pid) && IS_QUORUM(voters, replica_sets) ->
          stores_with_write =
              stores_with_write | ((stores_with_write & voters) != 0 -> BIT(_pid) : 0);
          synchronized_stores = synchronized_stores | BIT(_pid)
       :: else
       fi;
       voters = 0
     }
  // Store 0 scans this store. The scan still counts after a move.
  :: d_step {
       have_acks_expired && !HAS(verified_stores, 0) && HAS(HOLDERS, 0) && HAS(HOLDERS, _pid) ->
       stores_with_write = stores_with_write | HAS(stores_with_write, _pid);
       scanned_stores = scanned_stores | BIT(_pid)
     }
  // A former replica drops its copy.
  :: d_step { !HAS(HOLDERS, _pid) -> stores_with_write = stores_with_write & ~BIT(_pid) }
  od
}

active proctype run_placement_and_wipe() {
end:
  do
  :: d_step { synchronized_stores == MEMBERS(current_set) -> replica_sets = BIT(current_set) }
  :: d_step {
       !is_wiped ->
       is_wiped = true;
       stores_with_write = stores_with_write & ~1;
       verified_stores = ALL_STORES - 1
     }
  // Its peers register the new process number, which voids its earlier acknowledgement.
  :: d_step {
       is_wiped && !have_acks_expired ->
       have_acks_expired = true;
#ifndef ACK_OUTLIVES_COMPARISON
       acks = (HAS(acks, 0) -> 0 : acks)
#endif
     }
  :: d_step {
       !HAS(verified_stores, 0) &&
       (!HAS(HOLDERS, 0) || HAS_COMPARED) ->
       verified_stores = ALL_STORES;
       scanned_stores = 0
     }
  :: d_step {
       is_saved ->
       is_read = !IS_QUORUM(ALL_STORES - stores_with_write, replica_sets);
       assert(is_read)
     }
  od
}
