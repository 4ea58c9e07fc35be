// Losses and restores of etcd, as in src/cluster/etcd_guard.cpp, src/store/client/etcd_confirmation.cpp
// and src/store/client/cluster_recovery.cpp. scripts/check-models runs the cases below.
//
// etcd can be emptied, or replaced by a backup of any age, at any time. The coordinator can restart
// without its memory, and any store can stay away for any time. A change stands for a command or a
// new placement map. It is `kept` once two stores have it on disk.
//
// Always:
//   is_read_current     An answer has every change that was kept before etcd's last replacement.
//   is_write_current    No write of an earlier incarnation commits.
//   is_map_current      A new incarnation starts from every kept change of the map.
//
// pass: -E
//
// Planted faults:
// fail "is_read_current": -E -DASKS_NO_STORE
// fail "is_read_current": -E -DASKS_ONE_STORE
// fail "is_read_current": -E -DCOMPARES_NO_REVISION
// fail "is_read_current": -E -DPROMISES_NO_INCARNATION
// fail "is_write_current": -E -DWRITES_UNCONDITIONALLY
// fail "_current": -E -DRECOVERS_FROM_ONE_STORE
// fail "is_map_current": -E -DCREATES_CLUSTER_IMPLICITLY

#define MAX_CHANGES 2
#define MAX_FAULTS 2
#define MAX_RECOVERIES 3

// `incarnation` is 0 in an empty etcd. `id` is random in the code, and only compared for equality.
// `change` only rises within one history.
typedef History { byte incarnation; byte id; byte change };
History etcd, backup, disks[3], coordinator;
byte promises[3];
byte recovery_count;
bool needs_recovery;
bool is_confirmed;
byte last_change = 1;
byte kept_change = 1;
byte kept_id;
byte fault_count;
byte first, second;
hidden byte is_read_current, is_write_current, is_map_current;

#define IS_SERVING (etcd.incarnation != 0 && !needs_recovery)
#ifdef COMPARES_NO_REVISION
#define LACKS_CHANGE(memory) false
#else
#define LACKS_CHANGE(memory) (etcd.change < memory.change)
#endif
#define IS_BEHIND(memory) (etcd.incarnation < memory.incarnation || \
  (etcd.incarnation == memory.incarnation && memory.incarnation != 0 && \
   (etcd.id != memory.id || LACKS_CHANGE(memory))))
#define MAX(left, right) (left > right -> left : right)
#define COPY(target, source) \
  target.incarnation = source.incarnation; target.id = source.id; target.change = source.change
#define HAS_CURRENT(index) (disks[index].id == etcd.id && disks[index].change == etcd.change)

inline select_stores() {
  if
  :: first = 0; second = 1
  :: first = 1; second = 2
  :: first = 2; second = 0
  fi
}

init {
  atomic {
    etcd.incarnation = 1; etcd.change = 1;
    COPY(backup, etcd); COPY(disks[0], etcd); COPY(disks[1], etcd); COPY(disks[2], etcd)
  }
  do
  :: atomic {  // A store checks etcd against its disk.
       select_stores();
       if
       :: IS_BEHIND(disks[first]) -> needs_recovery = true
       :: !IS_BEHIND(disks[first]) && IS_SERVING ->
          COPY(disks[first], etcd);
          if
          :: HAS_CURRENT(second) || HAS_CURRENT((second + 1) % 3) ->
             kept_change = MAX(kept_change, etcd.change);
             kept_id = MAX(kept_id, etcd.id)
          :: else
          fi
       :: else
       fi;
       first = 0; second = 0
     }
  :: atomic {  // The coordinator checks etcd against its memory and two stores'.
       IS_SERVING && !is_confirmed ->
       select_stores();
#ifdef ASKS_ONE_STORE
       second = first;
#endif
       if
#ifdef ASKS_NO_STORE
       :: IS_BEHIND(coordinator) -> needs_recovery = true
#else
       :: IS_BEHIND(coordinator) || IS_BEHIND(disks[first]) || IS_BEHIND(disks[second]) ->
          needs_recovery = true
#endif
       :: else -> is_confirmed = true; COPY(coordinator, etcd)
       fi;
       first = 0; second = 0
     }
  :: atomic {  // It answers from etcd.
       IS_SERVING && is_confirmed ->
       is_read_current = etcd.id >= kept_id && etcd.change >= kept_change;
       assert(is_read_current)
     }
  :: atomic {  // It commits a change, conditional on the key of its incarnation.
#ifdef WRITES_UNCONDITIONALLY
       IS_SERVING && is_confirmed && last_change < MAX_CHANGES ->
#else
       IS_SERVING && is_confirmed && last_change < MAX_CHANGES &&
       coordinator.id == etcd.id ->
#endif
       is_write_current = coordinator.id == etcd.id;
       assert(is_write_current);
       last_change++; etcd.change = last_change; COPY(coordinator, etcd)
     }
  :: atomic { is_confirmed = false; coordinator.incarnation = 0; coordinator.id = 0; coordinator.change = 0 }
  :: atomic { IS_SERVING -> COPY(backup, etcd) }
  :: atomic {  // The replacement of etcd disconnects the coordinator.
       fault_count < MAX_FAULTS ->
       fault_count++; needs_recovery = false; is_confirmed = false;
       if
       :: etcd.incarnation = 0; etcd.id = 0; etcd.change = 0
       :: COPY(etcd, backup)
       fi
     }
  :: atomic {  // `cuckoo cluster recover`, with or without --force.
       recovery_count < MAX_RECOVERIES ->
       select_stores();
#ifdef RECOVERS_FROM_ONE_STORE
       second = first;
#endif
       etcd.incarnation =
           1 + MAX(etcd.incarnation, MAX(disks[first].incarnation, disks[second].incarnation));
#ifndef PROMISES_NO_INCARNATION
       etcd.incarnation = MAX(etcd.incarnation, 1 + MAX(promises[first], promises[second]));
       promises[first] = etcd.incarnation; promises[second] = etcd.incarnation;
#endif
       recovery_count++; etcd.id = recovery_count;
       etcd.change = MAX(disks[first].change, disks[second].change);
       needs_recovery = false; first = 0; second = 0;
       is_map_current = etcd.change >= kept_change;
       assert(is_map_current)
     }
#ifdef CREATES_CLUSTER_IMPLICITLY
  :: atomic { etcd.incarnation == 0 -> is_map_current = kept_change == 0; assert(is_map_current) }
#endif
  od
}
