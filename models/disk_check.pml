// One write on stores 0 and 1 of a placement group, which store 2 misses. Both disks can be wiped
// or restored from backups, every store can restart, and etcd can be lost or restored. It checks
// when a store may vote, as in docs/take-store.md. group_trust.pml covers acknowledgements in flight.
//
// A report lags. A rollback to a backup from after the store's last report is therefore hidden. One
// store may have a hidden rollback, beside any number of other faults.
//
//   is_read   Every quorum has the write, unless an operator has accepted a loss since it was saved.
//
// pass:
// pass: -DHAS_OPERATOR
//
// Planted faults.
// fail "is_read": -DUNCHECKED_DISK_VOTES
// fail "is_read": -DQUORUM_HAS_EMPTY_STORE
// fail "is_read": -DLOST_REPORT_CONFIRMS
// fail "is_read": -DRESTART_RENEWS_VERSION
// fail "is_read": -DHAS_OPERATOR -DFLAG_NAMES_NO_LOSS
//
// The limit: two hidden rollbacks look like a power loss.
// fail "is_read": -DMAX_HIDDEN_COUNT=2

#ifndef MAX_HIDDEN_COUNT
#define MAX_HIDDEN_COUNT 1
#endif
// Of stores 0 and 1 together.
#ifdef HAS_OPERATOR
#define MAX_START_COUNT 2
#else
#define MAX_START_COUNT 3
#endif

#define EMPTY 0
#define RECOVERING 1
#define VERIFIED 2

#define IS_VERIFIED(index) (trust[index] == VERIFIED)
#ifdef QUORUM_HAS_EMPTY_STORE
#define ARE_ALL_A_QUORUM ((trust[0] == EMPTY) + (trust[1] == EMPTY) + (trust[2] == EMPTY) <= 1)
#else
#define ARE_ALL_A_QUORUM (trust[0] != EMPTY && trust[1] != EMPTY && trust[2] != EMPTY)
#endif
#define HAS_ANY_WRITE (disks[0].has_write || disks[1].has_write || disks[2].has_write)
#define PAIR_LACKS_WRITE(first, second) \
  (IS_VERIFIED(first) && IS_VERIFIED(second) && !disks[first].has_write && !disks[second].has_write)
#define MAX(left, right) ((left) > (right) -> (left) : (right))
// As the file loss-id has it. It is not 0.
#define LOSS_ID(version) (1 + has_recovered + 2 * (version))
#ifdef FLAG_NAMES_NO_LOSS
#define IS_FLAG_VALID (disks[_pid].flag != 0)
#else
#define IS_FLAG_VALID (disks[_pid].flag == LOSS_ID(report_versions[_pid]))
#endif

typedef Disk {
  bool has_write;
  bool is_empty;
  byte version;  // A write adds 1, and a start 2.
  byte checked_version;  // The last at which the store counted.
  byte flag  // The content of accept-data-loss, or 0.
}

Disk disks[3];
Disk backups[2];
byte trust[3] = VERIFIED;
bool has_read_report[3] = true;

// In etcd.
byte report_versions[2];
bool is_report_unknown[2];
bool has_recovered;

// Only for the property and the bounds.
byte last_reported_versions[2];
bool has_hidden_rollback[2];
bool is_saved, is_loss_accepted;
byte start_count;
hidden byte is_read;

inline copy_disk(target, source) {
  target.has_write = source.has_write;
  target.is_empty = source.is_empty;
  target.version = source.version;
  target.checked_version = source.checked_version;
  target.flag = source.flag
}

inline start_store() {
#ifdef RESTART_RENEWS_VERSION
  disks[_pid].checked_version = disks[_pid].version;
#endif
  start_count = start_count + 1;
  disks[_pid].version = disks[_pid].version + 2;
  has_read_report[_pid] = false;
#ifdef UNCHECKED_DISK_VOTES
  trust[_pid] = (disks[_pid].is_empty -> EMPTY : RECOVERING)
#else
  trust[_pid] = EMPTY
#endif
}

// The process number that it has from its peers or its report is above every earlier one.
inline raise_trust(new_trust) {
  trust[_pid] = new_trust;
  disks[_pid].is_empty = false;
  if
  :: _pid < 2 ->
     disks[_pid].version = MAX(disks[_pid].version, last_reported_versions[_pid] + 2);
     disks[_pid].checked_version = disks[_pid].version
  :: else
  fi
}

inline copy_write() {
  disks[_pid].version = disks[_pid].version + (_pid < 2 && !disks[_pid].has_write);
  disks[_pid].has_write = true
}

active [3] proctype run_store() {
end:
  do
  :: d_step { _pid < 2 && start_count < MAX_START_COUNT -> start_store() }
  // The disk of store 2 has nothing to lose, so its report is left out.
  :: d_step { _pid == 2 -> trust[2] = RECOVERING }
  :: d_step { _pid < 2 && !is_saved -> copy_disk(backups[_pid], disks[_pid]) }
  :: d_step {
       _pid < 2 && start_count < MAX_START_COUNT ->
       disks[_pid].has_write = false;
       disks[_pid].is_empty = true;
       disks[_pid].version = 0;
       disks[_pid].checked_version = 0;
       disks[_pid].flag = 0;
       start_store()
     }
  :: d_step {
       _pid < 2 && is_saved && start_count < MAX_START_COUNT ->
       has_hidden_rollback[_pid] =
           has_hidden_rollback[_pid] ||
           (!backups[_pid].is_empty &&
            backups[_pid].checked_version >= last_reported_versions[_pid]) ||
           backups[_pid].flag == LOSS_ID(last_reported_versions[_pid]);
       copy_disk(disks[_pid], backups[_pid]);
       start_store()
     }
  // Reads its report.
  :: d_step {
       !has_read_report[_pid] ->
       has_read_report[_pid] = true;
       if
       :: IS_VERIFIED(_pid)
       :: !IS_VERIFIED(_pid) && IS_FLAG_VALID -> raise_trust(RECOVERING)
       :: else ->
          if
          :: disks[_pid].checked_version < report_versions[_pid] ->
             disks[_pid].is_empty = true;
             trust[_pid] = EMPTY
          :: disks[_pid].checked_version >= report_versions[_pid] && !disks[_pid].is_empty &&
             !is_report_unknown[_pid] -> raise_trust(RECOVERING)
          :: else
          fi
       fi;
       disks[_pid].flag = 0
     }
  // Writes its report. One that does not count repeats the previous version.
  :: d_step {
       _pid < 2 && has_read_report[_pid] && trust[_pid] != EMPTY ->
       report_versions[_pid] = disks[_pid].version;
       is_report_unknown[_pid] = false;
       last_reported_versions[_pid] = disks[_pid].version
     }
  // Compares itself with a quorum.
  :: d_step {
       !IS_VERIFIED(_pid) && (_pid == 2 || disks[_pid].flag == 0) &&
       (ARE_ALL_A_QUORUM || (IS_VERIFIED((_pid + 1) % 3) && IS_VERIFIED((_pid + 2) % 3))) ->
       if
       :: HAS_ANY_WRITE -> copy_write()
       :: else
       fi;
       raise_trust(VERIFIED)
     }
#ifdef HAS_OPERATOR
  :: d_step {
       _pid < 2 && has_read_report[_pid] && trust[_pid] == EMPTY ->
       disks[_pid].flag = LOSS_ID(report_versions[_pid]);
       is_loss_accepted = is_saved
     }
  // The word is not needed after all, and the file stays.
  :: d_step {
       _pid < 2 && IS_VERIFIED(_pid) && !is_saved && disks[_pid].flag == 0 ->
       disks[_pid].flag = LOSS_ID(report_versions[_pid])
     }
#endif
  od
}

inline recover_etcd(is_unknown) {
  has_recovered = true;
  report_versions[0] = 0;
  report_versions[1] = 0;
  is_report_unknown[0] = is_unknown;
  is_report_unknown[1] = is_unknown
}

active proctype run_writer_and_etcd() {
end:
  do
  :: d_step {
       !is_saved && trust[0] != EMPTY && trust[1] != EMPTY ->
       is_saved = true;
       disks[0].has_write = true;
       disks[1].has_write = true;
       disks[0].version++;
       disks[1].version++;
       disks[0].checked_version = disks[0].version;
       disks[1].checked_version = disks[1].version
     }
  // etcd is emptied, or restored with the first reports. A recovery follows.
#ifdef LOST_REPORT_CONFIRMS
  :: d_step { !has_recovered -> recover_etcd(false) }
#else
  :: d_step { !has_recovered -> recover_etcd(true) }
#endif
  :: d_step {
       is_saved && !is_loss_accepted &&
       has_hidden_rollback[0] + has_hidden_rollback[1] <= MAX_HIDDEN_COUNT ->
       is_read = !(ARE_ALL_A_QUORUM && !HAS_ANY_WRITE) && !PAIR_LACKS_WRITE(0, 1) &&
                 !PAIR_LACKS_WRITE(0, 2) && !PAIR_LACKS_WRITE(1, 2);
       assert(is_read)
     }
  od
}
