// The attestation of etcd's history, as in src/cluster/etcd_attestation.cpp. scripts/check-models
// runs the cases below.
//
// etcd can be replaced by a backup of any age, of which no store has evidence. That ends every
// node's period. A node can also restart or lose its connections, and a renewal can commit late.
//
// Always:
//   is_reported   A node answers only after `history_unverified` has followed the last restore.
//
// pass: -E
//
// Planted faults:
// fail "is_reported": -E -DATTESTS_OWN_REVISION
// fail "is_reported": -E -DACCEPTS_EQUAL_REVISION
// fail "is_reported": -E -DRENEWS_UNCONDITIONALLY
// fail "is_reported": -E -DRENEWS_UNCONFIRMED

#define MAX_REVISION 7
#define MAX_RESTORES 2

typedef History { byte revision = 1; byte key_revision; byte attested_revision; bool has_unreported_restore };
History etcd, backup;
// 0 until the node has read etcd in its period.
byte start_revisions[2];
bool is_confirmed[2];
// The key's revision that a renewal in flight has read, or 0.
byte renewed_revision;
byte restore_count;
hidden byte is_reported;

#define COPY(target, source) \
  target.revision = source.revision; target.key_revision = source.key_revision; \
  target.attested_revision = source.attested_revision
#define CAN_WRITE (etcd.revision < MAX_REVISION)
#ifdef ACCEPTS_EQUAL_REVISION
#define IS_CONTINUOUS(node) (start_revisions[node] != 0 && start_revisions[node] <= etcd.attested_revision)
#else
#define IS_CONTINUOUS(node) (start_revisions[node] != 0 && start_revisions[node] < etcd.attested_revision)
#endif
#ifdef RENEWS_UNCONFIRMED
#define MAY_RENEW(node) (start_revisions[node] != 0)
#else
#define MAY_RENEW(node) is_confirmed[node]
#endif
#ifdef RENEWS_UNCONDITIONALLY
#define IS_KEY_UNCHANGED true
#else
#define IS_KEY_UNCHANGED (etcd.key_revision == renewed_revision)
#endif

active [2] proctype run_node() {
  do
  :: atomic { start_revisions[_pid] == 0 -> start_revisions[_pid] = etcd.revision }
  :: atomic { start_revisions[_pid] = 0; is_confirmed[_pid] = false }
  :: atomic { start_revisions[_pid] != 0 && (IS_CONTINUOUS(0) || IS_CONTINUOUS(1)) -> is_confirmed[_pid] = true }
  :: atomic {  // No node has answered in time, so this one adds the event.
       start_revisions[_pid] != 0 && !is_confirmed[_pid] && CAN_WRITE ->
       etcd.revision++; etcd.key_revision = etcd.revision; etcd.attested_revision = etcd.revision;
       etcd.has_unreported_restore = false; is_confirmed[_pid] = true
     }
  :: atomic { MAY_RENEW(_pid) -> renewed_revision = etcd.key_revision }
  :: atomic { is_confirmed[_pid] -> is_reported = !etcd.has_unreported_restore; assert(is_reported) }
  od
}

active proctype run_etcd() {
  do
  :: atomic { CAN_WRITE -> etcd.revision++ }
  :: atomic {
       renewed_revision != 0 && IS_KEY_UNCHANGED && CAN_WRITE ->
       etcd.revision++; etcd.key_revision = etcd.revision;
#ifdef ATTESTS_OWN_REVISION
       etcd.attested_revision = etcd.revision;
#else
       etcd.attested_revision = renewed_revision;
#endif
       renewed_revision = 0
     }
  :: atomic { COPY(backup, etcd) }
  :: atomic {
       restore_count < MAX_RESTORES ->
       restore_count++; COPY(etcd, backup); etcd.has_unreported_restore = true;
       start_revisions[0] = 0; start_revisions[1] = 0; is_confirmed[0] = false; is_confirmed[1] = false
     }
  od
}
