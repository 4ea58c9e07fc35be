// The creation and deletion of one room id, as in src/cluster/key_claim.h and
// src/coordinator/placement/room_placer.cpp. scripts/check-models runs the cases below.
//
// Three copies of the creation, from hedged offers or resends, reach etcd after any delay. The room
// can close, the coordinator can fence a refused request, and the lease can expire at any time.
//
// Always:
//   is_created_once   The record is created at most once, and never after the fence.
//
// pass: -E
//
// Planted faults:
// fail "is_created_once": -E -DCLAIMS_NO_ID
// fail "is_created_once": -E -DIGNORES_EXPIRED_LEASE

bool has_record;
bool has_id_key;
bool has_lease = true;
bool is_fenced;
bool was_created;
bool is_created_once = true;

#if defined(CLAIMS_NO_ID)
#define CAN_CLAIM true
#elif defined(IGNORES_EXPIRED_LEASE)
#define CAN_CLAIM (!has_id_key)
#else
#define CAN_CLAIM (!has_id_key && has_lease)
#endif

active [3] proctype Creation() {
  atomic {
    !has_record && CAN_CLAIM ->
    is_created_once = !was_created && !is_fenced;
    assert(is_created_once);
    has_record = true;
    has_id_key = true;
    was_created = true
  }
}

active proctype Deletion() {
  atomic { has_record -> has_record = false }
}

active proctype Fence() {
  atomic { !has_id_key && has_lease -> has_id_key = true; is_fenced = true }
}

active proctype LeaseExpiry() {
  atomic { has_lease = false; has_id_key = false }
}
